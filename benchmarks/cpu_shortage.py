#!/usr/bin/python3
"""Run full_gateway.toml with half of the CPU time that it needs, and one core with twice the sessions that it carries.

The cases with a quota or stolen time need root.
"""

import argparse
import contextlib
import math
import multiprocessing
import os
import random
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from run_results import print_table
from scenario_runs import SampledRun, load_scenario

CGROUP_V1_DIRECTORY = Path("/sys/fs/cgroup/cpu")
QUOTA_PERIOD_US = 100_000
MAX_GAP_S = 0.015
WARMUP_S = 5
DURATION_S = 11
CASES = ("cores", "quota", "quota_threads", "stolen", "bad_host", "sessions")
HEADER = ["case", "cores", "shown Mbps", "light fps", "p99 ms", "video fps", "smooth %", "share error %", "broken"]

Restriction = Callable[[contextlib.ExitStack, int], None]


def apply_quota(core_count: float, stack: contextlib.ExitStack, pid: int) -> None:
    is_version_1 = (CGROUP_V1_DIRECTORY / "cpu.cfs_quota_us").exists()
    cgroup = (CGROUP_V1_DIRECTORY if is_version_1 else CGROUP_V1_DIRECTORY.parent) / f"vuora-{pid}"
    cgroup.mkdir()
    stack.callback(cgroup.rmdir)
    (cgroup / ("cpu.cfs_quota_us" if is_version_1 else "cpu.max")).write_text(str(round(core_count * QUOTA_PERIOD_US)))
    (cgroup / "cgroup.procs").write_text(str(pid))


def occupy_core(core: int, fraction: float) -> None:
    """Take `fraction` of `core` in random gaps, which no other thread can preempt."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    generator = random.Random(core)
    while True:
        end_time = time.monotonic() + generator.uniform(0, MAX_GAP_S)
        while time.monotonic() < end_time:
            pass
        time.sleep(generator.uniform(0, MAX_GAP_S) * (1 - fraction) / fraction)


def steal_time(fraction: float, stack: contextlib.ExitStack, pid: int) -> None:
    for core in os.sched_getaffinity(pid):
        process = multiprocessing.Process(target=occupy_core, args=(core, fraction), daemon=True)
        process.start()
        stack.callback(process.kill)


def load_mix(scale: float, core_count: int | None = None) -> dict[str, Any]:
    scenario = load_scenario("full_gateway")
    scenario.update(duration_s=DURATION_S, warmup_s=WARMUP_S)
    scenario["cluster"]["uplink_mbps"] *= scale
    scenario["cluster"]["max_sessions"] = math.ceil(1000 * scale) + len(scenario["groups"])
    if core_count:
        scenario["cluster"]["gateway_core_count"] = core_count
    for group in scenario["groups"]:
        group["session_count"] = round(group["session_count"] * scale)
    return scenario


def load_logins(session_count: int) -> dict[str, Any]:
    """Return a scenario in which `session_count` call-center sessions log in to one core until the warm-up ends."""
    scenario = load_mix(1, core_count=1)
    scenario.update(events=[], duration_s=DURATION_S + 3, warmup_s=DURATION_S)
    scenario["cluster"]["max_sessions"] = session_count
    agents = next(group for group in scenario["groups"] if group["name"] == "light_agents")
    return scenario | {"groups": [agents | {"session_count": session_count, "ramp_s": DURATION_S - 1}]}


def sum_shown_mbps(run: SampledRun, scenario: dict[str, Any]) -> float:
    session_counts = {group["name"]: group["session_count"] for group in scenario["groups"]}
    return float(sum(row["shown_mbps"] * session_counts[row["group"]] for row in run.summary["picture"]))


def format_violations(run: SampledRun) -> str:
    broken = [f"{row['clause']} {row['violations']}" for row in run.summary["clauses"] if row["violations"]]
    return ", ".join(broken + ["invalid run"] * (run.summary["exit_code"] == 3))


def measure_case(name: str, scenario: dict[str, Any], restrict: Restriction | None = None) -> list[str]:
    """Return a row of HEADER. The pictures' figures are those of the sessions that have started."""
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        run = SampledRun(scenario, "run", Path(directory), handle_gateway=restrict and partial(restrict, stack))
        started_ids = {row["session_id"] for row in run.export_table("states") if row["state"] == "active"}
    started_fraction = len(started_ids) / sum(group["session_count"] for group in scenario["groups"])
    pictures = {row["group"]: row for row in run.summary["picture"]}
    figures = [
        sum_shown_mbps(run, scenario),
        pictures["light_agents"]["shown_fps"] / started_fraction,
        run.read_figure("light_p99_ms"),
        pictures.get("video", {}).get("shown_fps", math.nan),
        min(row["smooth_percent"] for group, row in pictures.items() if group != "storm") / started_fraction,
        run.read_figure("max_share_error_percent"),
    ]
    label = name if started_fraction == 1 else f"{name}, {len(started_ids)} started"
    return [label, f"{run.compute_steady_cores():.2f}", *(f"{value:.1f}" for value in figures), format_violations(run)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the sessions and the uplink")
    parser.add_argument("--case", action="append", choices=CASES, help="default: all")
    arguments = parser.parse_args()
    rows = [measure_case("no limit", load_mix(arguments.scale))]
    needed_cores = float(rows[0][1])
    half_count = max(round(needed_cores / 2), 1)
    full_count = math.ceil(needed_cores)
    few_threads = load_mix(arguments.scale, 2 * full_count)
    few_threads["cluster"]["thread_count"] = math.ceil(needed_cores / 2)  # As docs/operations.md advises for a quota.
    # Whole cores are exactly half of what a scaled load needs.
    cases: dict[str, tuple[dict[str, Any], Restriction | None]] = {
        "cores": (load_mix(arguments.scale * half_count * 2 / needed_cores, half_count), None),
        "quota": (load_mix(arguments.scale, 2 * full_count), partial(apply_quota, needed_cores / 2)),
        "quota_threads": (few_threads, partial(apply_quota, needed_cores / 2)),
        "stolen": (load_mix(arguments.scale, full_count), partial(steal_time, 1 - needed_cores / 2 / full_count)),
        "bad_host": (load_mix(arguments.scale, 2 * full_count), partial(steal_time, 0.3)),
        "sessions": (load_logins(1200), None),
    }
    rows += [measure_case(name, *cases[name]) for name in arguments.case or CASES]
    print_table(HEADER, rows)
    print(f"`cores` ran {half_count * 2 / needed_cores:.2f} times the load.")


if __name__ == "__main__":
    main()
