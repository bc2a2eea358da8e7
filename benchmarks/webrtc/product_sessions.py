"""The product's side of a run: two gateways and the desktops on the server host, and the clients on the other."""

import csv
import os
import signal
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path

from link_cases import FRAME_RATE, TAIL_S, Case, ShownFrame
from loopback_link import CLIENT_PORTS

from fleet import Fleet
from kernel_network import Host, Link
from lab import query_ledger, run_vuora


def read_rows(path: Path) -> list[list[str]]:
    return list(csv.reader(path.read_text().splitlines()))


class ProductSessions:
    def __init__(
        self,
        case: Case,
        server: Link,
        client: Link,
        directory: Path,
        stream_end_program: Path,
        extra_settings: Mapping[str, object] | None = None,
    ) -> None:
        self.case, self.directory, self.program = case, directory, stream_end_program
        self.hosts: dict[str, Host] = {"desktop": server.host, "client": client.host}
        self.processes: dict[Path, subprocess.Popen[bytes]] = {}
        with server.host.enter_namespace():
            self.fleet = Fleet(directory)
            settings: dict[str, object] = {"uplink_mbps": 1000, "thread_count": 1, **(extra_settings or {})}
            if case.shared_uplink_mbps:
                settings |= {"uplink_mbps": case.shared_uplink_mbps, "max_sessions": 1000, "thread_count": 4}
            ports = CLIENT_PORTS[:1] if case.shared_uplink_mbps else CLIENT_PORTS
            self.gateways = [
                self.fleet.add_gateway(client_bind=f"{server.address}:{port}", **settings) for port in ports
            ]
            self.fleet.start_together(self.gateways)
        for index in range(case.session_count):
            output_directory = directory / f"session-{index}"
            output_directory.mkdir()
            options = ["--key-file", directory / "cluster.key", "--output-directory", output_directory]
            run_vuora("token", "--session", index + 1, *options)

    def start_end(self, role: str, session_index: int, *arguments: float) -> None:
        path = self.directory / f"session-{session_index}" / f"{role}.log"
        environment = os.environ | {"VUORA_TOKEN": path.with_suffix(".token").read_text().strip()}
        command = [self.program, role, self.gateways[0].settings[f"{role}_bind"], *arguments]
        with path.with_suffix(".csv").open("w") as output, path.open("w") as log:
            self.processes[path] = self.hosts[role].start_process(*command, env=environment, stdout=output, stderr=log)

    def start_streams(self, start_time: float) -> None:
        end_time = start_time + self.case.duration_s + TAIL_S
        content = start_time + self.case.get_static_start_s(), FRAME_RATE, self.case.max_mbps * 1e6
        for index in range(self.case.session_count):
            # The desktop ends last, so that the session is still open when the client reads its statistics.
            self.start_end("desktop", index, start_time + self.case.get_tick_offset_s(index), end_time, *content)
            self.start_client(index, start_time, end_time - 0.01)

    def start_client(self, session_index: int, start_time: float, end_time: float) -> None:
        self.start_end("client", session_index, start_time, end_time)

    def kill_primary_gateway(self) -> None:
        with self.hosts["desktop"].enter_namespace():
            primary = next(gateway for gateway in self.gateways if gateway.get_status()["active_sessions"])
        primary.stop_process(signal.SIGKILL)

    def read_gateway_cpu_s(self) -> float:
        tasks = (task for gateway in self.gateways for task in Path(f"/proc/{gateway.process.pid}/task").glob("*"))
        return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9

    def read_ledger_bytes(self) -> int:
        """Stop the gateways, and return the wire bytes that their ledger has as sent."""
        self.fleet.close()
        return sum(row["sent_bytes"] for row in query_ledger("--archive", self.directory / "archive.sqlite"))

    def collect_frames(self, start_time: float) -> list[list[ShownFrame]]:
        for log_path, process in self.processes.items():
            if process.wait(30) != 0:
                raise RuntimeError(f"stream_end exited with {process.returncode}: {log_path.read_text()}")
            for line in log_path.read_text().splitlines():
                if line.startswith("warning") and ("standby" not in line or len(self.gateways) > 1):
                    print(f"{self.directory.name}: {line}", file=sys.stderr)
        return [self.read_frames(index, start_time) for index in range(self.case.session_count)]

    def read_frames(self, session_index: int, start_time: float) -> list[ShownFrame]:
        directory = self.directory / f"session-{session_index}"
        outcomes = read_rows(directory / "client.csv")
        shown_times = {index: float(time) for index, time, outcome in outcomes if outcome == "shown"}
        return [
            ShownFrame(int(tick_index), int(size), float(time) - start_time, shown_times[index] - start_time)
            for index, tick_index, time, size, _ in read_rows(directory / "desktop.csv")
            if index in shown_times
        ]
