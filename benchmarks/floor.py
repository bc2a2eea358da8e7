#!/usr/bin/python3
"""Run floor.toml without and with its observers, and compare what the agents get. Exit with 1 if a promise is broken,
or if the observers add more than 1 ms to the agents' p99."""

import argparse
import csv
import math
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from run_results import print_table
from scenario_runs import Figures, SampledRun, load_scenario

FULL_AGENT_COUNT = 1000
MAX_ADDED_DELAY_MS = 1
AGENT_GROUPS = ("agents", "supervised_agents")
P99_NAME = "Agents' p99 of shown frames, ms"


def load_floor(agent_count: int, has_observers: bool) -> dict[str, Any]:
    """Return floor.toml with the sessions and the uplink scaled to `agent_count`."""
    scenario = load_scenario("floor")
    scale = agent_count / FULL_AGENT_COUNT
    scenario["cluster"]["uplink_mbps"] *= scale
    for group in scenario["groups"]:
        group["session_count"] = math.ceil(round(group["session_count"] * scale, 6))
        if not has_observers:
            group.pop("observer_count", None)
            group.pop("observer_link", None)
    return scenario


def stream_table(run: SampledRun, table: str) -> Iterator[dict[str, str]]:
    with subprocess.Popen([run.program, "export", run.directory, table], stdout=subprocess.PIPE, text=True) as process:
        yield from csv.DictReader(process.stdout or [])


def measure_agents(run: SampledRun, scenario: dict[str, Any]) -> Figures:
    """The kill loses over 1% of the frames, so the summary's p99 is infinite. This counts the lost frames apart."""
    delays_ms = {group["name"]: group["link"]["delay_ms"] for group in scenario["groups"]}
    link_delays_ms = {
        row["session_id"]: delays_ms[row["group"]]
        for row in run.export_table("sessions")
        if row["group"] in AGENT_GROUPS
    }
    capture_times_ns = {
        (row["session_id"], row["frame_index"]): int(row["capture_ns"])
        for row in stream_table(run, "captured")
        if row["session_id"] in link_delays_ms
        and int(row["capture_ns"]) >= scenario["warmup_s"] * 1e9
        and row["size_bytes"] != "0"
    }
    frame_delays_ms = [
        (int(row["time_ns"]) - capture_time_ns) / 1e6 - link_delays_ms[row["session_id"]]
        for row in stream_table(run, "outcomes")
        if row["outcome"] == "shown"
        and (capture_time_ns := capture_times_ns.get((row["session_id"], row["frame_index"])))
    ]
    quantiles_ms = statistics.quantiles(frame_delays_ms, n=1000)
    return {
        "Agents' p50 of shown frames, ms": quantiles_ms[499],
        P99_NAME: quantiles_ms[989],
        "Agents' p99.9 of shown frames, ms": quantiles_ms[998],
        "Agents' lost frames, %": 100 * (1 - len(frame_delays_ms) / len(capture_times_ns)),
        "Agents' longest freeze, ms": max(run.get_figure(name, "picture", "worst_freeze_ms") for name in AGENT_GROUPS),
    }


def measure_floor(scenario: dict[str, Any], command: str) -> Figures:
    with tempfile.TemporaryDirectory() as directory:
        run = SampledRun(scenario, command, Path(directory))
        for failure in run.summary["failures"]:
            print("check:", failure[:200], flush=True)
        return measure_agents(run, scenario) | {
            "Slowest resume of any session, ms": run.read_figure("faults.worst_resume_ms"),
            "Exit code of check": run.read_figure("exit_code"),
        }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--command", default="simulate", help="of vuora, with options: 'run' uses real processes")
    parser.add_argument("--agent-count", type=int, default=FULL_AGENT_COUNT)
    parser.add_argument("--run-count", type=int, default=1, help="of each variant, alternately and with other seeds")
    arguments = parser.parse_args()
    baselines: list[Figures] = []
    observed: list[Figures] = []
    for index in range(arguments.run_count):
        for has_observers, runs in ((False, baselines), (True, observed)):
            scenario = load_floor(arguments.agent_count, has_observers) | {"seed": index + 1}
            runs.append(measure_floor(scenario, arguments.command))
    rows = [
        [name, *(", ".join(f"{run[name]:.4g}" for run in runs) for runs in (baselines, observed))]
        for name in baselines[0]
    ]
    print_table([f"{arguments.agent_count} agents", "Without observers", "With observers"], rows)
    baseline_ms, observed_ms = (statistics.median(run[P99_NAME] for run in runs) for runs in (baselines, observed))
    has_failure = any(run["Exit code of check"] for run in baselines + observed)
    return int(has_failure or observed_ms > baseline_ms + MAX_ADDED_DELAY_MS)


if __name__ == "__main__":
    sys.exit(main())
