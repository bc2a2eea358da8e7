"""Real gateways, etcd, PostgreSQL and session ends on one machine. It needs root, and new namespaces.

The gateways and the services share a network namespace, in which each gateway has an address of its own. Each group of
ends has another namespace behind a veth pair, for its ports, and so that the kernel counts its dials.
"""

import collections
import contextlib
import dataclasses
import os
import resource
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

from fleet import Fleet, Gateway
from kernel_network import run_ip
from lab import VUORA_BINARY, ExternalService, run_program, wait_until

SESSION_PROGRAM = VUORA_BINARY.parent / "benchmarks/fleet_sessions"
ZONE_COUNT = 3
# A client holds four descriptors at rest, and a few more while it moves.
MAX_GROUP_SIZE = 2_000
SAMPLE_INTERVAL_S = 0.5
# RLIMIT_NPROC does not apply to root, so the gateways run as another user, with a capability for the rig's files.
GATEWAY_COMMAND_PREFIX = ["setpriv", "--reuid=54322", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
TRAFFIC_COUNTERS = {"dials": "Tcp:ActiveOpens", "segments": "Tcp:OutSegs", "datagrams": "Udp:OutDatagrams"}
FIREWALL_RULES = """
table ip rig {
  set silent { type ipv4_addr; }
  chain input { type filter hook input priority 0; ip daddr @silent drop; }
  chain output { type filter hook output priority 0; oifname != lo ip saddr @silent drop; }
}"""


class Event(NamedTuple):
    time_s: float
    session_id: int
    name: str
    gateway_id: int
    cause: str


@dataclasses.dataclass(frozen=True)
class FleetSize:
    gateway_count: int
    session_count: int
    slot_count: int  # Of each gateway.


def limit_thread_count() -> None:
    """Leaves a quarter of the machine's process ids to other programs. A new PID namespace hides their number."""
    limit = min(int(Path("/proc/sys/kernel/pid_max").read_text()) * 3 // 4, get_max_thread_count())
    resource.setrlimit(resource.RLIMIT_NPROC, (limit, limit))


def get_max_thread_count() -> int:
    limit = resource.getrlimit(resource.RLIMIT_NPROC)[1]
    return sys.maxsize if limit == resource.RLIM_INFINITY else limit


def get_gateway_host(gateway_id: int) -> str:
    return f"10.1.{gateway_id // 250}.{gateway_id % 250 + 1}"


def count_traffic(process_id: int) -> collections.Counter[str]:
    """Returns the TCP connections that the network namespace of the process has tried to open, and its sent packets."""
    rows = [line.split() for line in Path(f"/proc/{process_id}/net/snmp").read_text().splitlines()]
    values = {
        names[0] + name: value
        for names, row in zip(rows[::2], rows[1::2], strict=True)
        for name, value in zip(names, row, strict=True)
    }
    return collections.Counter({name: int(values[key]) for name, key in TRAFFIC_COUNTERS.items()})


def wait_for_program(process_id: int, name: str) -> None:
    wait_until(lambda: Path(f"/proc/{process_id}/comm").read_text().strip() == name)


def list_threads(gateway: Gateway) -> list[int]:
    return [int(path.name) for path in Path(f"/proc/{gateway.process.pid}/task").iterdir()] if gateway.process else []


class UsageMonitor:
    """Samples the cumulative traffic, and the CPU seconds of each kind of process and of the idle cores."""

    def __init__(self, count_all_traffic: Callable[[], collections.Counter[str]]) -> None:
        self.count_all_traffic = count_all_traffic
        self.cpu_times: dict[int, tuple[str, float]] = {}  # By process id, also after its end.
        self.samples: list[tuple[float, dict[str, float]]] = []
        self.stop_event = threading.Event()
        self.take_sample()
        self.thread = threading.Thread(target=self.run_loop)
        self.thread.start()

    def run_loop(self) -> None:
        while not self.stop_event.wait(max(SAMPLE_INTERVAL_S, len(self.cpu_times) / 1_000)):
            self.take_sample()

    def take_sample(self) -> None:
        tick_rate = os.sysconf("SC_CLK_TCK")
        for path in Path("/proc").glob("[0-9]*/stat"):
            with contextlib.suppress(OSError):
                text = path.read_text()
                name, fields = text[text.index("(") + 1 : text.rindex(")")], text.rpartition(")")[2].split()
                kind = {"vuora": "gateways", "fleet_sessions": "ends", "etcd": "etcd", "postgres": "postgres"}.get(name)
                # Each connection to PostgreSQL is a short-lived process, whose time passes to its parent.
                if kind and not (kind == "postgres" and self.cpu_times.get(int(fields[1]), ("",))[0] == kind):
                    ticks = sum(map(int, fields[11 : 15 if kind == "postgres" else 13]))
                    self.cpu_times[int(path.parent.name)] = (kind, ticks / tick_rate)
        totals: dict[str, float] = collections.defaultdict(float, self.count_all_traffic())
        for kind, cpu_s in self.cpu_times.values():
            totals[kind] += cpu_s
        core_names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        for fields in map(str.split, Path("/proc/stat").read_text().splitlines()):
            if fields[0] in core_names:
                totals["idle"] += int(fields[4]) / tick_rate
                totals["stolen"] += int(fields[8]) / tick_rate
        self.samples.append((time.monotonic(), totals))

    def get_rates(self, start_time: float, end_time: float) -> dict[str, float]:
        """Returns the increase of each total for each second, between the samples nearest to both times."""
        first_time, first = min(self.samples, key=lambda sample: abs(sample[0] - start_time))
        last_time, last = min(self.samples, key=lambda sample: abs(sample[0] - end_time))
        return collections.defaultdict(
            float, {name: (last[name] - first[name]) / max(last_time - first_time, 1e-9) for name in last}
        )

    def close(self) -> None:
        self.stop_event.set()
        self.thread.join()


class FleetRig:
    def __init__(self, directory: Path, size: FleetSize) -> None:
        self.directory = directory
        self.size = size
        self.cleanup = contextlib.ExitStack()
        self.end_processes: dict[str, list[subprocess.Popen[bytes]]] = {"desktop": [], "client": []}
        self.read_offsets: collections.Counter[Path] = collections.Counter()
        self.events: dict[str, list[Event]] = {"desktop": [], "client": []}
        directory.mkdir()
        self.cleanup.callback(shutil.rmtree, directory)
        self.fleet = Fleet(directory)
        self.gateways: list[Gateway] = self.fleet.gateways
        self.usage = self.cleanup.enter_context(contextlib.closing(UsageMonitor(self.count_traffic)))

    @staticmethod
    def configure_network() -> None:
        run_ip("link set lo up", "route add local 10.1.0.0/16 dev lo")
        run_program("nft", "-f", "-", input=FIREWALL_RULES)

    def configure_gateways(self) -> None:
        etcd, archive = (
            self.cleanup.enter_context(contextlib.closing(ExternalService(name, self.directory / name)))
            for name in ("directory", "archive")
        )
        self.cleanup.callback(run_program, "nft", "flush", "set", "ip", "rig", "silent")
        self.cleanup.callback(self.kill_gateways, self.gateways)
        for gateway_id in range(self.size.gateway_count):
            host = get_gateway_host(gateway_id)
            gateway = self.fleet.add_gateway(
                zone=f"zone-{gateway_id % ZONE_COUNT}",
                etcd_endpoints=etcd.urls,
                archive=archive.urls[0],
                max_sessions=self.size.slot_count,
                uplink_mbps=10 * self.size.slot_count,
                **{
                    f"{name}_bind": f"{host}:{7400 + index}" for index, name in enumerate(("desktop", "client", "peer"))
                },
            )
            gateway.command_prefix = GATEWAY_COMMAND_PREFIX

    def start_gateways(self, gateways: list[Gateway]) -> None:
        self.change_silent_set("delete", gateways)
        for gateway in gateways:
            gateway.spawn_process()

    def wait_for_gateways(self, gateways: list[Gateway]) -> None:
        for gateway in gateways:
            gateway.wait_until_ready()
        for gateway in gateways:
            wait_until(gateway.is_serving, 120)

    def sum_dial_metrics(self) -> dict[str, int]:
        """Returns the running gateways' dials and failed handshakes since each one's start, by their labels."""
        sums: collections.Counter[str] = collections.Counter()
        for gateway in self.gateways:
            if gateway.process and gateway.process.poll() is None:
                with contextlib.suppress(OSError):
                    for line in gateway.send_request("GET", "/metrics")[1].splitlines():
                        if line.startswith(("vuora_dials_total", 'vuora_rejections_total{reason="handshake')):
                            sums[" ".join(line.split('"')[1::2])] += int(float(line.split()[-1]))
        return dict(+sums)

    def count_threads(self) -> int:
        return sum(len(list_threads(gateway)) for gateway in self.gateways)

    def signal_gateways(self, gateways: Iterable[Gateway], signal_number: int) -> None:
        for gateway in gateways:
            if gateway.process:
                gateway.process.send_signal(signal_number)

    def kill_gateways(self, gateways: list[Gateway], is_silent: bool = False) -> None:
        if is_silent:
            self.signal_gateways(gateways, signal.SIGSTOP)
            self.change_silent_set("add", gateways)
        self.signal_gateways(gateways, signal.SIGKILL)
        for gateway in gateways:
            if gateway.process:
                gateway.process.wait()

    @staticmethod
    def change_silent_set(operation: str, gateways: list[Gateway]) -> None:
        elements = (
            "element ip rig silent { " + ", ".join(get_gateway_host(item.gateway_id) for item in gateways) + " }\n"
        )
        run_program("nft", "-f", "-", input=f"add {elements}{operation} {elements}")

    def set_gateway_cores(self, cores: list[int]) -> None:
        for gateway in self.gateways:
            for thread_id in list_threads(gateway):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread_id, cores)

    def start_sessions(self, login_duration_s: float) -> Callable[[int], float]:
        """Every end knows only gateway 0. Returns the function that gives a session's login time."""
        group_count = max(-(-self.size.session_count // MAX_GROUP_SIZE), len(os.sched_getaffinity(0)) // 2, 1)
        for group in range(group_count):
            name = f"ends{group}"
            run_ip(
                f"netns add {name}",
                f"link add {name} up type veth peer name uplink netns {name}",
                f"address add 10.2.{group}.1/24 dev {name}",
            )
            self.cleanup.callback(run_ip, f"link delete {name}", f"netns delete {name}")
            commands = (
                f"link set uplink up\naddress add 10.2.{group}.2/24 dev uplink\nroute add default via 10.2.{group}.1"
            )
            run_program("ip", "-netns", name, "-batch", "-", input=commands)
        start_time, interval_s = time.monotonic() + 1, login_duration_s / self.size.session_count
        for group in range(group_count):
            for role, processes in self.end_processes.items():
                options = {
                    "key-file": self.directory / "cluster.key",
                    "seed-address": self.gateways[0].settings[f"{role}_bind"],
                    "first-id": group + 1,
                    "id-step": group_count,
                    "end-id": self.size.session_count + 1,
                    "start-time-s": start_time,
                    "login-interval-s": interval_s,
                }
                command = ["nsenter", f"--net=/run/netns/ends{group}", str(SESSION_PROGRAM)]
                command += [f"--{name}={value}" for name, value in options.items()] + ["--desktop"] * (
                    role == "desktop"
                )
                with (self.directory / f"{role}-{group}.events").open("wb") as output:
                    process = self.cleanup.enter_context(subprocess.Popen(command, stdout=output))
                self.cleanup.callback(process.kill)
                wait_for_program(process.pid, SESSION_PROGRAM.name)
                processes.append(process)
        self.cleanup.callback(self.end_processes["client"].clear)
        return lambda session_id: start_time + session_id * interval_s

    def count_traffic(self) -> collections.Counter[str]:
        counts: collections.Counter[str] = collections.Counter()
        for process in self.end_processes["client"]:
            counts += count_traffic(process.pid)
        gateway_counts = count_traffic(os.getpid())
        return counts + collections.Counter({f"gateway {name}": gateway_counts[name] for name in gateway_counts})

    def count_dials(self) -> int:
        return self.count_traffic()["dials"]

    def read_events(self, role: str, name: str, start_time: float = 0) -> list[Event]:
        assert all(process.poll() is None for process in self.end_processes[role]), f"a {role} process has ended"
        for path in self.directory.glob(f"{role}-*.events"):
            with path.open("rb") as file:
                file.seek(self.read_offsets[path])
                text = b"".join(file.read().rpartition(b"\n")[:2])
            self.read_offsets[path] += len(text)
            for time_s, session_id, event_name, gateway_id, cause in map(str.split, text.decode().splitlines()):
                self.events[role].append(Event(float(time_s), int(session_id), event_name, int(gateway_id), cause))
        return [event for event in self.events[role] if event.name == name and event.time_s >= start_time]

    def read_picture_times(self, start_time: float) -> dict[int, float]:
        """Returns when each session first showed a keyframe after `start_time`."""
        return {event.session_id: event.time_s for event in reversed(self.read_events("client", "picture", start_time))}

    def read_primaries(self) -> dict[int, int]:
        return {event.session_id: event.gateway_id for event in self.read_events("desktop", "active")}

    def read_moves(self, start_time: float) -> list[Event]:
        """Omits a session that becomes active again on the gateway that it had."""
        primaries: dict[int, int] = {}
        moves = []
        for event in self.read_events("desktop", "active"):
            if primaries.get(event.session_id, event.gateway_id) != event.gateway_id and event.time_s >= start_time:
                moves.append(event)
            primaries[event.session_id] = event.gateway_id
        return moves

    def save_logs(self, output_directory: Path) -> None:
        output_directory.mkdir(parents=True, exist_ok=True)
        for path in [*self.directory.glob("*.log"), *self.directory.glob("*.events")]:
            shutil.copy(path, output_directory)

    def close(self) -> None:
        self.cleanup.close()
