"""Runs a scenario's gateways, desktops and clients on a kernel network, injects faults and writes the record."""

import contextlib
import dataclasses
import json
import os
import secrets
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pandas as pd

from gateway_host import GatewayHost
from kernel_network import Host, KernelNetwork, Link
from lab import run_vuora, wait_until
from scenario import Group, Scenario
from services import ARCHIVE_URL, ETCD_URL, start_services

EVENT_COLUMNS = ["action", "gateway", "group", "begin_ns", "end_ns", "capacity_mbps"]
# docs/ledger.md gives a wiped archive 80 s.
ARCHIVE_TIMEOUT_S = 80
CLOSE_TIMEOUT_S = 12


@dataclasses.dataclass
class Session:
    session_id: int
    group: Group
    link: Link
    tokens: dict[str, str]
    secret: str = dataclasses.field(default_factory=secrets.token_hex)
    processes: dict[str, subprocess.Popen[bytes]] = dataclasses.field(default_factory=dict)


class Deployment:
    """Nodes have real-time priorities, so that other work on the machine does not delay them."""

    def __init__(self, scenario: Scenario, program_directory: Path, directory: Path) -> None:
        self.scenario, self.program_directory, self.directory = scenario, program_directory, directory
        self.events: list[dict[str, Any]] = []
        self.exits: list[dict[str, Any]] = []
        self.sessions: list[Session] = []
        self.end_count = 0
        self.network = KernelNetwork(program_directory / "delay_line", directory / "delay_line.csv")
        cores = sorted(os.sched_getaffinity(0))
        pd.DataFrame({"core": cores}).to_csv(directory / "cores.csv", index=False)
        for core in cores:
            with (directory / "stalls.csv").open("a") as output:
                command = ["taskset", "-c", core, "chrt", "--fifo", 20, program_directory / "stall_monitor"]
                self.network.router.start_process(*command, stdout=output)
        self.services = start_services(self.network.router, directory, scenario.has_etcd)
        self.start_gateways()
        for group in scenario.groups:
            self.add_sessions(group)
        for group in scenario.groups:
            if not group.starts_late:
                self.start_ends(group.name)

    def start_gateways(self) -> None:
        run_vuora("key", "generate", self.directory / "cluster.key")
        settings: dict[str, Any] = {
            "uplink_mbps": self.scenario.uplink_mbps,
            "max_sessions": 100,
            "thread_count": self.scenario.thread_count,
            "archive": ARCHIVE_URL,
        }
        if self.scenario.has_etcd:
            settings["etcd_endpoints"] = [ETCD_URL]
        self.gateways = [
            GatewayHost(self.network, self.directory, index, settings) for index in range(self.scenario.gateway_count)
        ]
        for gateway in self.gateways:
            gateway.write_config(() if self.scenario.has_etcd else self.gateways)
            gateway.start_process()
        wait_until(lambda: all(gateway.is_serving() for gateway in self.gateways))

    def add_sessions(self, group: Group) -> None:
        for index in range(group.session_count):
            session_id = len(self.sessions) + 1
            if index == 0 or not group.shares_link:
                link = self.network.add_link(Host(f"client{session_id}"), group.link)
                chain = f"chain rules {{ type filter hook postrouting priority 0; {group.firewall_rule}; }}"
                link.middle.run_program("nft", f"table ip firewall {{ {chain}; }}")
            tokens = self.gateways[0].call_api("POST", "/v1/tokens", session_id=session_id, weight=group.weight)
            self.sessions.append(Session(session_id, group, link, {token["role"]: token["token"] for token in tokens}))

    def list_sessions(self, group: str) -> list[Session]:
        return [session for session in self.sessions if session.group.name == group]

    def start_ends(self, group: str, roles: tuple[str, ...] = ("desktop", "client")) -> None:
        """Each end is told the address of gateway 0 only."""
        for session in self.list_sessions(group):
            for role in roles:
                self.end_count += 1
                settings = {key: float(value) for key, value in dataclasses.asdict(session.group.workload).items()} | {
                    "role": role,
                    "token": session.tokens[role],
                    "secret": session.secret,
                    "address": self.gateways[0].settings[f"{role}_bind"],
                    "seed": self.end_count,
                    "XDG_STATE_HOME": f"/run/state/{role}",
                }
                environment = os.environ | {key: str(value) for key, value in settings.items()}
                host = session.link.host if role == "client" else self.network.router
                with (self.directory / f"end-{session.session_id}-{role}-{self.end_count}.csv").open("a") as output:
                    command = ["chrt", "--rr", 3, self.program_directory / "recording_end"]
                    session.processes[role] = host.start_process(*command, env=environment, stdout=output)

    def signal_ends(self, group: str, role: str, signal_number: int) -> None:
        for session in self.list_sessions(group):
            session.processes[role].send_signal(signal_number)

    def change_links(self, group: str, **settings: float) -> None:
        for session in self.list_sessions(group):
            session.link.change_settings(**settings)

    def find_busiest_gateway(self) -> GatewayHost:
        sessions = self.gateways[0].call_api("GET", "/v1/sessions")["sessions"]
        return self.gateways[Counter(session["gateway_id"] for session in sessions).most_common(1)[0][0]]

    @contextlib.contextmanager
    def record_event(self, action: str, gateway: GatewayHost | None = None, **columns: Any) -> Iterator[None]:
        """Records the interval of the `with` block."""
        event = {"action": action, "gateway": gateway and gateway.gateway_id, "begin_ns": time.monotonic_ns()}
        yield
        self.events.append(event | columns | {"end_ns": time.monotonic_ns()})

    def stop_processes(self, processes: dict[str, Any], signal_number: int = signal.SIGTERM) -> None:
        """Records the exit code of each process under its key."""
        for process in processes.values():
            process.send_signal(signal_number)
        expected_code = -signal.SIGKILL if signal_number == signal.SIGKILL else 0
        self.exits += [
            {"process": name, "exit_code": process.wait(60), "expected_code": expected_code}
            for name, process in processes.items()
        ]

    def stop_gateway(self, gateway: GatewayHost, signal_number: int = signal.SIGTERM) -> None:
        self.stop_processes({gateway.host.name: gateway.process}, signal_number)

    def stop_ends(self, sessions: list[Session], role: str, signal_number: int = signal.SIGTERM) -> None:
        processes = {f"{role}{session.session_id}": session.processes[role] for session in sessions}
        self.stop_processes(processes, signal_number)

    def log_status(self) -> None:
        """Keeps each gateway's own view, which helps to explain a violation. No check reads it."""
        with (self.directory / "status.log").open("a") as log:
            for gateway in self.gateways:
                print(json.dumps({"time_ns": time.monotonic_ns()} | gateway.get_status()), file=log)

    def close_sessions(self) -> None:
        with self.record_event("idle"):
            for session in self.sessions:
                for process in session.processes.values():
                    process.send_signal(signal.SIGUSR1)
            time.sleep(3)
        for role in ("desktop", "client"):
            self.stop_ends(self.sessions, role)

    def read_ledgers(self) -> dict[str, str]:
        """Returns each source's answer to the same query, once they agree and are final, or else at the timeout."""
        deadline = time.monotonic() + (ARCHIVE_TIMEOUT_S if self.scenario.has_etcd else CLOSE_TIMEOUT_S)
        while True:
            time.sleep(1)
            answers = {gateway.host.name: gateway.query_ledger() for gateway in self.gateways}
            if self.scenario.has_etcd:
                answers["archive"] = self.gateways[0].query_ledger("--archive", ARCHIVE_URL)
            if (len(set(answers.values())) == 1 and ",open," not in answers["gateway0"]) or time.monotonic() > deadline:
                return answers

    def write_record(self) -> None:
        """Ends the run."""
        self.close_sessions()
        for source, text in self.read_ledgers().items():
            (self.directory / f"ledger-{source}.csv").write_text(text)
        metrics = [gateway.read_metrics() for gateway in self.gateways]
        self.stop_processes({gateway.host.name: gateway.process for gateway in self.gateways})
        time.sleep(1.1)  # tcpdump reads a partial buffer after 1 s.
        gateway_ids = {gateway.links["clients"].address: gateway.gateway_id for gateway in self.gateways}
        counts = {
            "kernel_sent": [row for gateway in self.gateways for row in gateway.links["clients"].read_sent_counts()],
            "kernel_received": [
                row for link in {session.link for session in self.sessions} for row in link.read_received_counts()
            ],
        }
        tables = {
            name: pd.DataFrame(
                row | {"gateway": gateway_ids[row["source"]]} for row in rows if row["source"] in gateway_ids
            ).rename(columns={"destination": "address", "packet_count": "datagram_count"})
            for name, rows in counts.items()
        }
        packets = pd.concat(gateway.finish_capture() for gateway in self.gateways).sort_values("time_ns")
        tables |= {
            "wire": packets[packets.is_udp].drop(columns=["is_udp", "address"]),
            "tunnels": packets.loc[~packets.is_udp, ["gateway", "address"]].drop_duplicates(),
            "tunnel_arrivals": pd.concat(gateway.count_tunnel_arrivals() for gateway in self.gateways),
            "events": pd.DataFrame(self.events, columns=EVENT_COLUMNS).sort_values("begin_ns"),
            "exits": pd.DataFrame(self.exits),
            "metrics": pd.DataFrame(metrics),
            "sessions": pd.DataFrame(map(describe_session, self.sessions)).assign(
                uplink_mbps=self.scenario.uplink_mbps
            ),
        }
        for name, table in tables.items():
            table.to_csv(self.directory / f"{name}.csv", index=False)


def describe_session(session: Session) -> dict[str, Any]:
    columns = dataclasses.asdict(session.group)
    identity = {"session_id": session.session_id, "group": columns.pop("name"), "address": session.link.address}
    return identity | columns.pop("workload") | columns.pop("link") | columns
