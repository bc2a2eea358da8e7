"""Gateways, the `stream` example, a firewall, DNS and a proxy in a network namespace that reaches no other host."""

import collections
import contextlib
import ipaddress
import os
import signal
import socketserver
import struct
import subprocess
import threading
import time

from fleet import is_listening
from host_stalls import HostStallMonitor
from kernel_network import enter_network_namespace, run_ip
from lab import PROJECT_ROOT, VUORA_BINARY, run_program, wait_until

# Clients run in this group, so that a firewall rule can select them.
CLIENT_GROUP_ID = 4242
PROXY_ADDRESS = "127.0.0.1:3128"
PROXY_URL = f"http://staff:s%65cret@{PROXY_ADDRESS}"
RECORD_TYPES = {4: 1, 6: 28}  # A and AAAA, by IP version.


class DnsServer(socketserver.UDPServer):
    """Answers A and AAAA queries from `addresses`, unless `should_drop(query_count)` for that name and type."""

    def __init__(self):
        super().__init__(("127.0.0.1", 53), None)
        self.addresses = {}
        self.query_counts = collections.Counter()
        self.should_drop = lambda _: False

    def finish_request(self, request, client_address):
        query = request[0]
        labels, offset = [], 12
        while size := query[offset]:
            labels.append(query[offset + 1 : offset + 1 + size].decode())
            offset += 1 + size
        name, record_type = ".".join(labels), query[offset + 2]
        self.query_counts[name, record_type] += 1
        if self.should_drop(self.query_counts[name, record_type]):
            return
        answers = [
            struct.pack("!HHHIH", 0xC00C, record_type, 1, 60, len(address.packed)) + address.packed
            for address in map(ipaddress.ip_address, self.addresses.get(name, ()))
            if RECORD_TYPES[address.version] == record_type
        ]
        header = struct.pack("!5H", 0x8180 if name in self.addresses else 0x8183, 1, len(answers), 0, 0)
        self.socket.sendto(query[:2] + header + query[12 : offset + 5] + b"".join(answers), client_address)


class StreamEnd:
    """A process of examples/stream.c. `events` holds each line of its output with the seconds since its start."""

    def __init__(self, process, host_stalls):
        self.process = process
        self.host_stalls = host_stalls
        self.events = []
        self.start_time = time.monotonic()
        self.reader = threading.Thread(target=self.read_events)
        self.reader.start()

    def read_events(self):
        for line in self.process.stdout:
            self.events.append((time.monotonic() - self.start_time, line.strip()))
            if not line.startswith("shown delta"):
                print(self.process.pid, *self.events[-1])

    def list_times(self, prefix):
        return [time_s for time_s, line in self.events if line.startswith(prefix)]

    def wait_for_event(self, prefix):
        """Returns the host's running time from the process's start to the first such event."""
        time_s = wait_until(lambda: self.list_times(prefix))[0]
        return self.host_stalls.measure_running_time(self.start_time, self.start_time + time_s)

    def wait_for_frames(self, frame_count=30):
        expected_count = len(self.list_times("shown")) + frame_count
        wait_until(lambda: len(self.list_times("shown")) >= expected_count)
        assert not self.list_times("corrupt")

    def list_activations(self):
        return [int(line.split()[1]) for _, line in self.events if line.startswith("active")]

    def measure_longest_freeze(self):
        """Returns the host's longest running time between two shown frames."""
        times = [self.start_time + time_s for time_s in self.list_times("shown")]
        return max(map(self.host_stalls.measure_running_time, times, times[1:]))

    def close_session(self):
        self.process.stdin.close()
        assert self.process.wait(30) == 0
        self.reader.join()


class IsolatedNetwork(contextlib.ExitStack):
    """Gateway N serves clients at 192.0.2.(10 + N):443, which DNS names gatewayN.test."""

    def __init__(self, fleet):
        super().__init__()
        self.fleet = fleet
        self.directory = fleet.directory
        self.environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        self.stream_command = None

    def __enter__(self):
        self.host_stalls = self.enter_context(HostStallMonitor())
        self.enter_context(enter_network_namespace())
        (self.directory / "resolv.conf").write_text("nameserver 127.0.0.1\n")
        self.dns = self.enter_context(DnsServer())
        threading.Thread(target=self.dns.serve_forever, args=(0.02,)).start()
        self.callback(self.dns.shutdown)
        return self

    def start_process(self, *command, environment=None, **options):
        """The process uses the DNS server."""
        script = 'mount --bind "$0" /etc/resolv.conf && exec "$@"'
        prefix = ["unshare", "--mount", "sh", "-c", script, self.directory / "resolv.conf"]
        process = subprocess.Popen(
            [*prefix, *command], env=self.environment | (environment or {}), text=True, **options
        )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start_gateways(self, count, domain="test"):
        for index in range(count):
            name, ip_address = f"gateway{index}.{domain}", f"192.0.2.{10 + index}"
            run_ip(f"address add {ip_address} dev lo")
            self.dns.addresses[name] = [ip_address]
            self.fleet.add_gateway(client_bind=f"{ip_address}:443", client_advertise=f"{name}:443", thread_count=1)
        for gateway in self.fleet.gateways:
            gateway.write_config(self.fleet.gateways)
            text = gateway.config_file.read_text()
            for name, (ip_address,) in self.dns.addresses.items():
                text = text.replace(f'client_address = "{ip_address}:', f'client_address = "{name}:')
            gateway.config_file.write_text(text)
            gateway.start_process()
        wait_until(lambda: all(gateway.is_serving() for gateway in self.fleet.gateways))

    def issue_token(self, role, session_id=1):
        key_file = self.directory / "cluster.key"
        directory = self.directory / f"session-{session_id}"
        if not directory.exists():
            directory.mkdir()
            run_program(
                VUORA_BINARY, "token", "--key-file", key_file, "--session", session_id, "--output-directory", directory
            )
        return (directory / f"{role}.token").read_text().strip()

    def start_end(self, role, address, session_id=1, **environment):
        self.stream_command = self.stream_command or [self.build_stream_example()]
        environment["VUORA_TOKEN"] = self.issue_token(role, session_id)
        options = {
            "stdin": subprocess.PIPE,
            "stdout": subprocess.PIPE,
            "group": CLIENT_GROUP_ID if role == "client" else None,
        }
        process = self.start_process(*self.stream_command, role, address, environment=environment, **options)
        return StreamEnd(process, self.host_stalls)

    def start_desktop(self, session_id=1, **environment):
        return self.start_end("desktop", self.fleet.gateways[0].settings["desktop_bind"], session_id, **environment)

    def start_client(self, address="gateway0.test:443", session_id=1, **environment):
        return self.start_end("client", address, session_id, **environment)

    def build_stream_example(self):
        path, library_directory = self.directory / "stream", VUORA_BINARY.parent
        flags = [f"-I{PROJECT_ROOT}/include", f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lvuora"]
        run_program("cc", PROJECT_ROOT / "examples/stream.c", "-o", path, *flags)
        return path

    def add_firewall_rule(self, rule, hook="output"):
        run_program(
            "nft", f"table inet firewall {{ chain on_{hook} {{ type filter hook {hook} priority 0; {rule}; }}; }}"
        )

    def restrict_clients(self, *allowed_matches):
        for match in allowed_matches:
            self.add_firewall_rule(f"{match} accept")
        self.add_firewall_rule(f"meta skgid {CLIENT_GROUP_ID} drop")

    def start_proxy(self):
        """Starts Tinyproxy, which requires the credentials in PROXY_URL and connects only to port 443."""
        host, port = PROXY_ADDRESS.split(":")
        path = self.directory / "tinyproxy.conf"
        path.write_text(f"Listen {host}\nPort {port}\nBasicAuth staff secret\nConnectPort 443\nLogLevel Critical\n")
        process = self.start_process("tinyproxy", "-d", "-c", path)
        wait_until(lambda: is_listening(PROXY_ADDRESS))
        return process

    def fail_primary(self, client, signal_number=signal.SIGKILL):
        """Kills or pauses the client's gateway, and waits for frames from another one."""
        gateway = self.fleet.gateways[client.list_activations()[-1]]
        if signal_number == signal.SIGKILL:
            gateway.stop_process(signal_number)
        else:
            gateway.process.send_signal(signal_number)
        wait_until(lambda: client.list_activations()[-1] != gateway.gateway_id)
        client.wait_for_frames()
