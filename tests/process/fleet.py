"""Starts gateway processes on loopback, outside a scenario, and calls their admin API."""

import base64
import collections
import contextlib
import hashlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
from pathlib import Path

from lab import VUORA_BINARY, run_program, run_vuora, wait_until

# `vuora cluster` allocates from these, and binds the same ports again after a restart.
LOCAL_CLUSTER_PORTS = range(20_480, 29_696)


def list_candidate_ports():
    """Returns ports that no outgoing connection, `vuora` command or other pytest-xdist worker takes."""
    first_port, last_port = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    if first_port < LOCAL_CLUSTER_PORTS.stop:
        last_port += 512  # `vuora cluster` then continues its search above the ephemeral range.
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    # `vuora run` and `vuora service` allocate upward from 10240.
    ports = [port for port in range(12_000 + worker_index, 65_536, worker_count) if not first_port <= port <= last_port]
    ports = [port for port in ports if port not in LOCAL_CLUSTER_PORTS]
    return random.sample(ports, len(ports))


CANDIDATE_PORTS = collections.deque(list_candidate_ports())


def allocate_address():
    """Returns the free address that was allocated least recently."""
    for _ in range(len(CANDIDATE_PORTS)):
        port = CANDIDATE_PORTS.popleft()
        CANDIDATE_PORTS.append(port)
        with contextlib.suppress(OSError), socket.socket() as probe:
            probe.bind(("127.0.0.1", port))
            return f"127.0.0.1:{port}"
    raise RuntimeError("no free port is left")


def send_request(address, method, path, body=None, headers=None):
    """Returns the status code and the text of the response."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read().decode()


def is_listening(address):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", int(address.split(":")[1]))) == 0


def format_toml(settings):
    return "".join(f"{key} = {json.dumps(value, default=str)}\n" for key, value in settings.items())


def create_certificate(directory, name, issuer=None, host="IP:127.0.0.1", common_name=None):
    """Returns the paths of a certificate and of its private key. `issuer` is such a pair."""
    certificate, private_key = directory / f"{name}.crt", directory / f"{name}.key"
    command = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -addext subjectAltName={host}"
    issuer_options = ("-CA", issuer[0], "-CAkey", issuer[1]) if issuer else ()
    subject = f"/O={name}/CN={common_name}" if common_name else f"/O={name}"
    run_program(*command.split(), *issuer_options, "-subj", subject, "-out", certificate, "-keyout", private_key)
    return certificate, private_key


def hash_public_key(private_key):
    """Returns the value by which Chromium's --ignore-certificate-errors-spki-list names the key."""
    public_key = subprocess.check_output(["openssl", "pkey", "-in", private_key, "-pubout", "-outform", "der"])
    return base64.b64encode(hashlib.sha256(public_key).digest()).decode()


class Gateway:
    def __init__(self, directory, gateway_id, settings):
        self.gateway_id = gateway_id
        self.config_file = directory / f"gateway-{gateway_id}.toml"
        self.log_file = directory / f"gateway-{gateway_id}.log"
        self.data_directory = directory / f"gateway-{gateway_id}"
        self.settings = {
            "gateway_id": gateway_id,
            "data_directory": self.data_directory,
            "key_file": "cluster.key",
            "archive": "archive.sqlite",
            "uplink_mbps": 200,
            "max_sessions": 10,
            **{f"{name}_bind": allocate_address() for name in ("desktop", "client", "peer", "admin")},
            **settings,
        }
        self.process = None
        self.environment = {}
        self.command_prefix = []

    def write_config(self, static_members=()):
        text = format_toml(self.settings)
        for member in static_members:
            addresses = {f"{name}_address": member.settings[f"{name}_bind"] for name in ("desktop", "client", "peer")}
            text += "[[gateways]]\n" + format_toml({"id": member.gateway_id, **addresses})
        self.config_file.write_text(text)

    def spawn_process(self, **options):
        with self.log_file.open("a") as log:
            command = [*self.command_prefix, VUORA_BINARY, "gateway", "--config", self.config_file]
            self.process = subprocess.Popen(command, stderr=log, **{"env": os.environ | self.environment, **options})

    def wait_until_ready(self):
        wait_until(lambda: self.process.poll() is not None or is_listening(self.settings["admin_bind"]))
        assert self.process.poll() is None, self.log_file.read_text()

    def is_serving(self):
        return self.send_request("GET", "/readyz")[0] == 200

    def start_process(self):
        self.spawn_process()
        self.wait_until_ready()

    def stop_process(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        expected_code = -signal.SIGKILL if signal_number == signal.SIGKILL else 0
        assert self.process.wait(60) == expected_code, self.log_file.read_text()

    def suspend_process(self):
        """Returns once every thread has stopped. The others run on until the one that gets SIGSTOP is scheduled."""
        self.process.send_signal(signal.SIGSTOP)
        if self.process.returncode is None:
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    @contextlib.contextmanager
    def pause_process(self):
        try:
            self.suspend_process()
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)

    def wipe_data(self):
        shutil.rmtree(self.data_directory)

    def send_request(self, method, path, body=None, headers=None):
        token = (self.data_directory / "admin.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", **(headers or {})} if path.startswith("/v1") else headers
        return send_request(self.settings["admin_bind"], method, path, body, headers)

    def call_api(self, method, path, **fields):
        status_code, text = self.send_request(method, path, json.dumps(fields) if fields else None)
        assert status_code == 200, text
        return json.loads(text)

    def run_command(self, *arguments):
        return json.loads(run_vuora(*arguments, "--config", self.config_file, "--format", "json").stdout)

    def get_status(self):
        return self.call_api("GET", "/v1/gateways/local")

    def get_member_ids(self):
        return [member["gateway_id"] for member in self.call_api("GET", "/v1/members")["members"]]


class Fleet:
    def __init__(self, directory):
        self.directory = directory
        self.gateways = []
        run_vuora("key", "generate", directory / "cluster.key")

    def add_gateway(self, **settings):
        """Configures a gateway with no static list, and does not start it."""
        self.gateways.append(Gateway(self.directory, len(self.gateways), settings))
        self.gateways[-1].write_config()
        return self.gateways[-1]

    def start_gateways(self, count, **settings):
        return self.start_together([self.add_gateway(**settings) for _ in range(count)])

    def start_together(self, gateways):
        """Starts gateways that find each other through `etcd_endpoints`, or else through a static list."""
        for gateway in gateways:
            gateway.write_config(() if "etcd_endpoints" in gateway.settings else gateways)
            gateway.spawn_process()
        for gateway in gateways:
            gateway.wait_until_ready()
        if len(gateways) > 1:
            wait_until(lambda: all(gateway.is_serving() for gateway in gateways))
        return gateways

    def close(self):
        """Stops every gateway in order, so that a sanitizer's finding fails the test."""
        running = [gateway for gateway in self.gateways if gateway.process and gateway.process.returncode is None]
        with contextlib.ExitStack() as cleanup:
            for gateway in running:
                cleanup.callback(gateway.process.kill)
                gateway.process.send_signal(signal.SIGCONT)
                gateway.process.terminate()
            for gateway in running:
                gateway.stop_process()
