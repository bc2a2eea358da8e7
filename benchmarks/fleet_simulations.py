#!/usr/bin/python3
"""Simulates logins and fleet-wide faults with nearly static screens, and prints what each costs in dials, moves and
time without a picture. Exits with 1 if a case misses its target."""

import argparse
import math
import os
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from run_results import VUORA, Run, print_table

ZONE_COUNT = 3
# The fleet has a third more slots than sessions.
OCCUPANCY = 0.75
TRACE = "timestamp_us,size_bytes,keyframe\n0,500,0\n1000000,500,0\n"
RAMP_S = 6
FAULT_S = 12


@dataclass
class Figure:
    name: str
    value: float
    limit: float = math.inf


class FleetRun:
    """The dials, the session events and the shown frames of a finished run. Times are in seconds."""

    def __init__(self, run: Run, session_count: int) -> None:
        self.session_count = session_count
        self.dials = [(int(row["time_ns"]) / 1e9, row["session_id"]) for row in run.export_table("connections")]
        self.states = [row for row in run.export_table("states") if row["role"] == "desktop"]
        self.frames: dict[str, list[tuple[float, int]]] = {str(index): [] for index in range(session_count)}
        self.loss_times = []
        for row in run.export_table("outcomes"):
            if row["outcome"] == "shown":
                self.frames[row["session_id"]].append((int(row["time_ns"]) / 1e9, int(row["gateway"])))
            else:
                self.loss_times.append(int(row["time_ns"]) / 1e9)

    def count_dials(self, start_s: float, end_s: float = math.inf) -> float:
        """Returns the mean for each session."""
        return sum(start_s <= time < end_s for time, _ in self.dials) / self.session_count

    def find_gateways(self, time_s: float) -> dict[str, int]:
        """Returns the gateway of the last frame that each session showed before `time_s`."""
        return {key: gateway for key, frames in self.frames.items() for time, gateway in frames if time < time_s}

    def measure_delay(self, session_id: str, start_s: float) -> float:
        """Returns the time to the next picture, apart from frames that were in transit at `start_s`."""
        return next((time for time, _ in self.frames[session_id] if time > start_s + 0.03), math.inf) - start_s

    def list_moved_sessions(self, start_s: float) -> list[str]:
        active_rows = [row for row in self.states if row["state"] == "active" and int(row["time_ns"]) > start_s * 1e9]
        gateways = self.find_gateways(start_s)
        return [row["session_id"] for row in active_rows if int(row["gateway"]) != gateways.get(row["session_id"])]

    def find_victims(self, is_failed: Callable[[int], bool]) -> set[str]:
        return {session_id for session_id, gateway in self.find_gateways(FAULT_S).items() if is_failed(gateway)}


def format_event(time_s: float, action: str, keys: str) -> str:
    return f'[[events]]\nat_s = {time_s}\naction = "{action}"\n{keys}\n'


def format_zone_events(time_s: float, action: str, keys: str = "") -> str:
    return "".join(format_event(time_s, action, f"zone = {zone}\n{keys}") for zone in range(ZONE_COUNT))


class Cases:
    """Each `run_` method simulates one case."""

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.program = options.program
        self.gateway_count = options.gateway_count
        self.session_count = options.session_count
        self.thread_count = options.thread_count
        self.directory = directory

    def simulate(self, duration_s: float, events: str = "", occupancy: float = OCCUPANCY, keys: str = "") -> FleetRun:
        (self.directory / "trace.csv").write_text(TRACE)
        (self.directory / "scenario.toml").write_text(
            f"duration_s = {duration_s}\n[cluster]\ngateway_count = {self.gateway_count}\nzone_count = {ZONE_COUNT}\n"
            f"max_sessions = {math.ceil(self.session_count / self.gateway_count / occupancy)}\n"
            f'gateway_core_count = 2\nservices = "external"\n{keys}\n'
            f'[[groups]]\nname = "users"\nsession_count = {self.session_count}\ntrace = "trace.csv"\n'
            f"keyframe_bytes = 18000\nramp_s = {RAMP_S}\n{events}"
        )
        arguments = [self.program, "simulate", self.directory / "scenario.toml", "--output", self.directory / "run"]
        arguments += ["--threads", str(self.thread_count)]
        with (self.directory / "report.txt").open("w") as report:
            result = subprocess.run(arguments, stdout=report, stderr=subprocess.STDOUT, check=False)
        if result.returncode > 1:
            sys.exit((self.directory / "report.txt").read_text())
        return FleetRun(Run(self.directory / "run", self.program), self.session_count)

    def run_login(self) -> list[Figure]:
        run = self.simulate(RAMP_S + 4, keys="seed_gateway = 0")
        delays = [run.measure_delay(key, RAMP_S * int(key) / self.session_count) for key in run.frames]
        return [Figure("dials", run.count_dials(0), 6), Figure("last picture, s", max(delays), 2)]

    def run_silent_kills(self) -> list[Figure]:
        failed_ids = range(self.gateway_count // 5)
        events = [format_event(FAULT_S, "kill_gateway", f"gateway = {index}\nsilent = true") for index in failed_ids]
        run = self.simulate(FAULT_S + 6, "".join(events))
        victims = run.find_victims(lambda gateway: gateway in failed_ids)
        return [
            Figure("dials", run.count_dials(FAULT_S)),
            Figure("last picture, s", max(run.measure_delay(key, FAULT_S) for key in victims), 2),
            Figure("other moves", len(set(run.list_moved_sessions(FAULT_S)) - victims), 0),
        ]

    def run_restart(self) -> list[Figure]:
        events = format_zone_events(FAULT_S, "kill_gateway") + format_zone_events(FAULT_S + 2, "start_gateway")
        run = self.simulate(FAULT_S + 12, events)
        return [
            Figure("dials", run.count_dials(FAULT_S), 8),
            Figure("last picture, s", max(run.measure_delay(key, FAULT_S) for key in run.frames), 10),
        ]

    def run_zone_loss(self) -> list[Figure]:
        return_s = FAULT_S + 8
        events = format_event(FAULT_S, "kill_gateway", "zone = 1\nsilent = true")
        run = self.simulate(return_s + 8, events + format_event(return_s, "start_gateway", "zone = 1"))
        delays = {key: run.measure_delay(key, FAULT_S) for key in run.find_victims(lambda index: index % 3 == 1)}
        waiting_ids = {key for key, delay in delays.items() if delay > return_s - FAULT_S}
        reported_ids = {
            row["session_id"]
            for row in run.states
            if row["cause"] == "fleet_full" and int(row["time_ns"]) < (FAULT_S + 5) * 1e9
        }
        return [
            Figure("dials", run.count_dials(FAULT_S)),
            Figure("last resume, s", max(delays[key] for key in delays.keys() - waiting_ids), 2),
            Figure("without a slot", len(waiting_ids)),
            Figure("not told in 5 s", len(waiting_ids - reported_ids), 0),
            Figure("last picture after the return, s", max(delays.values()) + FAULT_S - return_s, 15),
        ]

    def run_full_fleet(self) -> list[Figure]:
        run = self.simulate(FAULT_S + 20, occupancy=1)
        return [
            Figure("dials a minute", run.count_dials(FAULT_S) * 3, 1),
            Figure("without a picture", sum(not frames for frames in run.frames.values()), 0),
        ]

    def measure_slowdown(self, events: str, end_s: float) -> list[Figure]:
        run = self.simulate(end_s + 7, events)
        return [
            Figure("dials", run.count_dials(FAULT_S)),
            Figure("moves, %", 100 * len(run.list_moved_sessions(FAULT_S)) / self.session_count, 1),
            Figure("dials a minute, from 5 s after the end", run.count_dials(end_s + 5) * 30, 1),
        ]

    def run_pause(self) -> list[Figure]:
        return self.measure_slowdown(format_zone_events(FAULT_S, "pause_gateway", "duration_s = 3"), FAULT_S + 3)

    def run_slow_hosts(self) -> list[Figure]:
        """Each gateway runs half of the time, in periods of its own length."""
        events = ""
        for index in range(self.gateway_count):
            period_s = 0.1 + 0.3 * index / self.gateway_count
            keys = f"duration_s = {period_s / 2}\nrepeat_every_s = {period_s}\nrepeat_count = {int(20 / period_s)}"
            events += format_event(FAULT_S, "pause_gateway", f"gateway = {index}\n{keys}")
        return self.measure_slowdown(events, FAULT_S + 20)

    def run_balancing(self) -> list[Figure]:
        """The three zones fail in turn. The survivors of each loss have room for every session."""
        events = ""
        for zone in range(ZONE_COUNT):
            events += format_event(FAULT_S + 10 * zone, "kill_gateway", f"zone = {zone}")
            events += format_event(FAULT_S + 10 * zone + 4, "start_gateway", f"zone = {zone}")
        return_s = FAULT_S + 24
        run = self.simulate(return_s + 300, events, occupancy=0.5)
        counts = Counter(run.find_gateways(math.inf).values())
        mean_count = self.session_count / self.gateway_count
        deviation = max(abs(counts[index] / mean_count - 1) for index in range(self.gateway_count))
        return [
            Figure("largest deviation, %", 100 * deviation, 20),
            Figure("moves", sum(row["cause"] == "count" and row["state"] == "active" for row in run.states)),
            Figure("lost frames", sum(time > return_s for time in run.loss_times), 0),
            Figure("dials a minute", run.count_dials(return_s) / 5),
        ]


def main() -> None:
    names = [name.removeprefix("run_") for name in vars(Cases) if name.startswith("run_")]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"any of {', '.join(names)}; by default, all")
    parser.add_argument("--program", type=Path, default=VUORA)
    parser.add_argument("--gateway-count", type=int, default=40)
    parser.add_argument("--session-count", type=int, default=30_000)
    parser.add_argument("--thread-count", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--output", type=Path, help="keeps the last case's run in this directory")
    options = parser.parse_args()
    if unknown_names := set(options.cases) - set(names):
        parser.error(f"CASE must be one of {', '.join(names)}, got {unknown_names.pop()}")
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = options.output or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        cases = Cases(options, directory)
        results = [(name, figure) for name in options.cases or names for figure in getattr(cases, f"run_{name}")()]
    rows = [
        [name, figure.name, f"{figure.value:.4g}", f"{figure.limit:g}" if figure.limit < math.inf else ""]
        for name, figure in results
    ]
    print_table(["Case", "Figure", "Value", "Target"], rows)
    sys.exit(any(figure.value > figure.limit for _, figure in results))


if __name__ == "__main__":
    main()
