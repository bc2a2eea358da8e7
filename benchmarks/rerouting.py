#!/usr/bin/python3
"""Measures what users see of a gateway's death, stall or drain, and exits with 1 if a run misses a target.

docs/failover.md has the targets and the results.
"""

import argparse
import bisect
import math
import secrets
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

from run_results import print_table
from scenario_runs import SCENARIO_DIRECTORY, Figures, SampledRun

Table = dict[str, Any]

FAULT_TIME_S = 6
# A reroute's keyframe and its return lie within this time of the fault.
WINDOW_S = 3
MESSAGES = {"cursor_hz": 60, "input_hz": 60, "audio_hz": 50}
STORM = {"action": "force_keyframe", "size_bytes": 300_000, "repeat_every_s": 0.08, "repeat_count": 50, "at_s": 5}
SILENT_KILL = {"action": "kill_gateway", "silent": True}
LIGHT_TARGETS: Figures = {"median_freeze_ms": 150, "p99_freeze_ms": 200, "lossy_session_percent": 10}


@dataclass(frozen=True)
class Case:
    scenario: Table
    # The upper limit of each figure, by group.
    targets: dict[str, Figures] = field(default_factory=dict)
    # If set, no group may lose more frames than without rerouting.
    needs_baseline: bool = False


def define_group(name: str, session_count: int, trace: str, gateway: int = 0, **keys: Any) -> Table:
    trace_path = SCENARIO_DIRECTORY.parent / "data" / "traces" / f"{trace}.csv"
    return {"name": name, "session_count": session_count, "trace": str(trace_path), "gateway": gateway, **keys}


def define_scenario(groups: list[Table], events: Iterable[Table], **cluster: int) -> Table:
    return {
        "duration_s": FAULT_TIME_S + WINDOW_S + 1,
        "groups": groups,
        "events": [{"at_s": FAULT_TIME_S} | event for event in events],
        "cluster": cluster,
    }


def define_pause(duration_s: float, gateway: int = 0) -> Table:
    return {"action": "pause_gateway", "gateway": gateway, "duration_s": duration_s}


def define_storm(fault: Table) -> Case:
    """Gateway 0 is at the peak of a storm, and the designers of the others fill 90% of their uplinks."""
    groups = [
        define_group("light", 40, "call_center"),
        define_group("calls", 10, "call_center", **MESSAGES),
        define_group("video", 4, "video"),
        define_group("storm", 4, "window_drag"),
        *(define_group(f"survivors{gateway}", 17, "video", gateway) for gateway in (1, 2, 3)),
    ]
    events = [STORM | {"group": "storm"}, fault | {"gateway": 0}]
    targets: dict[str, Figures] = {
        "light": LIGHT_TARGETS,
        "calls": {"worst_message_gap_ms": 200},
        "video": {"worst_freeze_ms": 300},
        "storm": {"worst_freeze_ms": 550},
    }
    return Case(define_scenario(groups, events, gateway_count=4, uplink_mbps=200), targets)


def define_client_cut() -> Case:
    groups = [define_group(f"rtt{2 * delay}", 12, "office", link={"delay_ms": delay}) for delay in (10, 25, 50)]
    cut = {"action": "partition", "gateway": 0, "side": "clients", "duration_s": WINDOW_S}
    targets: dict[str, Figures] = {group["name"]: {"worst_freeze_ms": 300} for group in groups}
    return Case(define_scenario(groups, [cut], gateway_count=3, uplink_mbps=1000), targets)


def define_full_gateway(session_count: int) -> Case:
    """The survivors' p99 is compared with that of the same run before the kill."""
    groups = [
        define_group("light", session_count, "call_center", ramp_s=2),
        *(define_group(f"own{gateway}", 20, "call_center", gateway) for gateway in (1, 2, 3)),
    ]
    targets: dict[str, Figures] = {f"own{gateway}": {"p99_delay_ratio": 2} for gateway in (1, 2, 3)}
    scenario = define_scenario(groups, [SILENT_KILL | {"gateway": 0}], gateway_count=4)
    return Case(scenario, {"light": dict(LIGHT_TARGETS)} | targets)


def define_drain() -> Case:
    groups = [
        define_group("light", 20, "call_center"),
        define_group("designers", 8, "designer"),
        define_group("fixed", 8, "office", adaptive=False),
        define_group("monitors", 4, "office", monitor_count=3),
    ]
    limits = {"worst_move_gap_ms": 70.0, "lost_frames": 0, "added_keyframes": 0}
    scenario = define_scenario(groups, [{"action": "drain_gateway", "gateway": 0}], gateway_count=3, uplink_mbps=1000)
    return Case(scenario, {group["name"]: limits for group in groups})


def define_calm_case(events: list[Table], **link: int) -> Case:
    groups = [
        define_group("light", 40, "call_center", link=link),
        define_group("calls", 20, "office", link=link, **MESSAGES),
    ]
    targets: dict[str, Figures] = {group["name"]: {"reroutes": 0} for group in groups}
    return Case(define_scenario(groups, events, gateway_count=3, uplink_mbps=1000), targets)


def define_cpu_shortage() -> Case:
    groups = [define_group(f"video{gateway}", 130, "video", gateway, cursor_hz=60) for gateway in range(3)]
    events = [*(STORM | {"group": group["name"]} for group in groups), define_pause(0.3)]
    scenario = define_scenario(groups, events, gateway_count=3, gateway_core_count=1)
    return Case(scenario, {group["name"]: {"reroutes": math.inf} for group in groups}, needs_baseline=True)


CASES: dict[str, Callable[[], Case]] = {
    "death": lambda: define_storm(SILENT_KILL),
    "reset": lambda: define_storm({"action": "kill_gateway"}),
    "stall": lambda: define_storm(define_pause(0.3)),
    "client_cut": define_client_cut,
    "full_gateway": lambda: define_full_gateway(1000),
    "drain": define_drain,
    "short_stalls": lambda: define_calm_case([define_pause(0.04) | {"repeat_every_s": 0.61, "repeat_count": 5}]),
    "radio": lambda: define_calm_case([], hold_ms=150, hold_interval_ms=1100, jitter_ms=10),
    "common_stall": lambda: define_calm_case([define_pause(0.3, gateway) for gateway in range(3)]),
    "cpu_shortage": define_cpu_shortage,
}


def compute_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1] if ordered else math.nan


def group_by_session(rows: list[dict[str, str]]) -> dict[str, list[dict[str, str]]]:
    sessions = defaultdict(list)
    for row in rows:
        sessions[row["session_id"]].append(row)
    return sessions


class Measurement:
    """The tables of one run, and the window from its fault on."""

    def __init__(self, run: SampledRun) -> None:
        self.start_ns = (FAULT_TIME_S - 0.3) * 1e9
        self.end_ns = (FAULT_TIME_S + WINDOW_S) * 1e9
        self.groups = {row["session_id"]: row["group"] for row in run.export_table("sessions")}
        self.captured = group_by_session(run.export_table("captured"))
        self.outcomes = group_by_session(run.export_table("outcomes"))
        self.messages = group_by_session(run.export_table("messages"))
        self.states = group_by_session(run.export_table("states"))

    def list_frames(self, session_id: str) -> list[dict[str, str]]:
        """Return the ticks at which the screen changed, each with its outcome."""
        outcomes = {row["frame_index"]: row for row in self.outcomes[session_id]}
        return [
            row | outcomes[row["frame_index"]]
            for row in self.captured[session_id]
            if (row["size_bytes"] != "0" or row["skipped"] == "1") and row["frame_index"] in outcomes
        ]

    def list_gaps(self, frames: list[dict[str, str]]) -> list[tuple[float, bool]]:
        """Return each gap between shown frames in the window, less the time for which the screen was static, and
        whether the gateway changed in it."""
        gaps = []
        capture_times = [int(row["capture_ns"]) for row in frames]
        for earlier, later in pairwise(row for row in frames if row["outcome"] == "shown"):
            if not self.start_ns < int(later["time_ns"]) or int(earlier["time_ns"]) > self.end_ns:
                continue
            capture_ns = int(earlier["capture_ns"])
            next_index = min(bisect.bisect_right(capture_times, capture_ns), len(frames) - 1)
            static_ns = max(capture_times[next_index] - capture_ns - 1e9 / 60, 0)
            gap_ms = (int(later["time_ns"]) - int(earlier["time_ns"]) - static_ns) / 1e6
            gaps.append((gap_ms, earlier["gateway"] != later["gateway"]))
        return gaps

    def find_message_gap_ms(self, session_id: str) -> float:
        times = defaultdict(list)
        for row in self.messages[session_id]:
            if row["received_ns"] and self.start_ns < int(row["received_ns"]) < self.end_ns:
                times[row["channel"]].append(int(row["received_ns"]))
        gaps_ms = [(later - earlier) / 1e6 for values in times.values() for earlier, later in pairwise(sorted(values))]
        return max(gaps_ms, default=math.nan)

    def measure_group(self, group: str) -> Figures:
        session_ids = [session_id for session_id, name in self.groups.items() if name == group]
        freezes, move_gaps, loss_counts, keyframe_count = [], [], [], 0
        delays: dict[bool, list[float]] = defaultdict(list)
        for session_id in session_ids:
            frames = self.list_frames(session_id)
            gaps = self.list_gaps(frames)
            freezes.append(max((gap_ms for gap_ms, _ in gaps), default=math.inf))
            move_gaps += [gap_ms for gap_ms, has_moved in gaps if has_moved]
            window = [row for row in frames if self.start_ns < int(row["capture_ns"]) < self.end_ns]
            loss_counts.append(sum(row["outcome"] != "shown" for row in window))
            keyframe_count += sum(row["keyframe"] == "1" for row in window)
            for row in frames:
                if self.start_ns - 2e9 < (capture_ns := int(row["capture_ns"])) < self.end_ns:
                    delay = int(row["time_ns"]) - capture_ns if row["outcome"] == "shown" else math.inf
                    delays[capture_ns > self.start_ns].append(delay)
        return {
            "median_freeze_ms": compute_quantile(freezes, 0.5),
            "p99_freeze_ms": compute_quantile(freezes, 0.99),
            "worst_freeze_ms": max(freezes),
            "worst_move_gap_ms": max(move_gaps, default=math.inf),
            "lost_frames": sum(loss_counts),
            "lossy_session_percent": 100 * sum(count > 0 for count in loss_counts) / len(session_ids),
            "keyframes": keyframe_count,
            "worst_message_gap_ms": max(map(self.find_message_gap_ms, session_ids)),
            "p99_delay_ratio": compute_quantile(delays[True], 0.99) / compute_quantile(delays[False], 0.99),
            "reroutes": sum(row["cause"] == "reroute" for key in session_ids for row in self.states[key]),
        }


def measure_case(case: Case, command: str, seed: int, reroutes: bool = True) -> tuple[dict[str, Figures], list[str]]:
    """Return the figures of each group that has targets, and the check's failures."""
    groups = [group | {"reroutes_on_silence": reroutes} for group in case.scenario["groups"]]
    with tempfile.TemporaryDirectory() as directory:
        run = SampledRun(case.scenario | {"seed": seed, "groups": groups}, command, Path(directory))
        measurement = Measurement(run)
    failures = run.summary["failures"][:1] or ["the run is invalid"]
    return {group: measurement.measure_group(group) for group in case.targets}, failures * (
        run.summary["exit_code"] != 0
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--command", choices=("simulate", "run"), default="simulate")
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=secrets.randbelow(10**9), help="random by default")
    parser.add_argument("--baseline", action="store_true", help="alternate with runs that do not reroute on silence")
    arguments = parser.parse_args()
    if unknown_cases := [name for name in arguments.cases if name not in CASES]:
        parser.error(f"unknown CASE {', '.join(unknown_cases)}; choose from {', '.join(CASES)}")
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.run_count)
    rows, miss_count = [], 0
    for name in arguments.cases:
        case = CASES[name]()
        runs, baseline_runs = [], []
        for seed in seeds:
            if arguments.baseline or case.needs_baseline:
                baseline_runs.append(measure_case(case, arguments.command, seed, reroutes=False)[0])
            figures, failures = measure_case(case, arguments.command, seed)
            if any("added_keyframes" in targets for targets in case.targets.values()):
                calm_case = Case(case.scenario | {"events": []}, case.targets)
                calm_figures = measure_case(calm_case, arguments.command, seed)[0]
                for part in (figures, *baseline_runs[-1:]):
                    for group, values in part.items():
                        values["added_keyframes"] = values["keyframes"] - calm_figures[group]["keyframes"]
            runs.append(figures)
            miss_count += len(failures)
            for failure in failures:
                print(f"{name}, seed {seed}: {failure}", flush=True)
        for group, targets in case.targets.items():
            limits = dict(targets)
            if case.needs_baseline:
                limits["lost_frames"] = max(run[group]["lost_frames"] for run in baseline_runs)
            for figure, limit in limits.items():
                is_met = all(run[group][figure] <= limit for run in runs)
                miss_count += not is_met
                cells = [" ".join(f"{run[group][figure]:.5g}" for run in part) for part in (baseline_runs, runs)]
                rows.append([name, group, figure, f"{limit:g}", *cells, "" if is_met else "missed"])
    print(f"`vuora {arguments.command}`, seeds {seeds[0]} to {seeds[-1]}")
    print_table(["Case", "Group", "Figure", "Target", "Baseline", "Runs", ""], rows)
    sys.exit(1 if miss_count else 0)


if __name__ == "__main__":
    main()
