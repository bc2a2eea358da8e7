#!/usr/bin/python3
"""Print one gateway's CPU time, memory, shown rate and light delay under each named load, with real processes."""

import argparse
import math
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from cpu_shortage import format_violations, load_mix, sum_shown_mbps
from run_results import VUORA, print_table
from scenario_runs import SampledRun, load_scenario

FRAMES_PER_SECOND = 60
# The ends' CPU time is for each frame, and includes the lab's encoder and records.
HEADER = ["load", "cores", "MB", "shown Mbps", "fps", "p99 ms", "share error %", "desktop µs", "client µs"]
HEADER += ["wire per payload", "broken"]


def load_light(session_count: int) -> dict[str, Any]:
    return load_scenario("idle", session_count, max_sessions=session_count)


def load_agents(session_count: int) -> dict[str, Any]:
    """Return call-center sessions without a cursor, with a warm-up that covers the probes of their links."""
    scenario = load_light(session_count)
    scenario.update(duration_s=20, warmup_s=6)
    scenario["groups"][0]["trace"] = scenario["groups"][0]["trace"].replace("idle.csv", "call_center.csv")
    return scenario


def load_two_cores() -> dict[str, Any]:
    """Return full_gateway.toml on about half of the cores that it takes, with a warm-up that covers the logins."""
    return load_scenario("full_gateway", gateway_core_count=2) | {"duration_s": 16, "warmup_s": 7}


def load_agents_in_storm(session_count: int) -> dict[str, Any]:
    """Return full_gateway.toml's storm beside `session_count` call-center sessions."""
    scenario = load_mix(1)
    groups = {group["name"]: group for group in scenario["groups"]}
    scenario["groups"] = [groups["light_agents"] | {"session_count": session_count, "ramp_s": 3}, groups["storm"]]
    scenario["cluster"]["max_sessions"] = session_count + groups["storm"]["session_count"]
    return scenario


LOADS: dict[str, Callable[[], dict[str, Any]]] = {
    **{f"light_{count}": partial(load_light, count) for count in (250, 1500, 3000)},
    "agents_1000": partial(load_agents, 1000),
    "full_gateway": partial(load_scenario, "full_gateway"),
    "two_cores": load_two_cores,
    "agents_5000": partial(load_agents_in_storm, 5000),
    "mix_3000": partial(load_mix, 3),
}


def measure_load(name: str, program: Path) -> list[str]:
    scenario = LOADS[name]()
    with tempfile.TemporaryDirectory() as directory:
        run = SampledRun(scenario, "run", Path(directory), program)
    costs_ms = {row["role"]: row["ms_per_session_second"] for row in run.summary.get("cpu", [])}
    figures = [
        run.read_figure("final_rss_mb"),
        sum_shown_mbps(run, scenario),
        run.get_figure(scenario["groups"][0]["name"], "picture", "shown_fps"),
        run.read_figure("light_p99_ms"),
        run.read_figure("max_share_error_percent"),
        *(costs_ms.get(role, math.nan) * 1_000 / FRAMES_PER_SECOND for role in ("desktop", "client")),
    ]
    wire_ratio = run.get_figure(scenario["groups"][0]["name"], "traffic", "wire_per_payload")
    cells = [f"{run.compute_steady_cores():.3f}", *(f"{value:.1f}" for value in figures), f"{wire_ratio:.2f}"]
    return [name, *cells, format_violations(run)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--load", action="append", choices=LOADS, help="default: all")
    parser.add_argument("--program", type=Path, default=VUORA, help="another build's vuora, which runs its own rig")
    arguments = parser.parse_args()
    print_table(HEADER, [measure_load(name, arguments.program) for name in arguments.load or LOADS])


if __name__ == "__main__":
    main()
