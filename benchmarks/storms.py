#!/usr/bin/python3
"""Measure whole frames and shares in storms, and print each figure with its target and verdict.

A figure is that of the worst group. The exit status is 1 if a target is missed.
"""

import argparse
import math
import operator
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from run_results import VUORA, print_table
from scenario_runs import SampledRun
from storm_cases import Table, define_cases, draw_storm

COMPARISONS = {"<=": operator.le, ">=": operator.ge}


@dataclass(frozen=True)
class Target:
    group_prefix: str
    table: str
    column: str
    comparison: str = "<="
    limit: float = math.inf  # A figure with this limit is only reported.


def define_overload_targets(min_ratio: float, max_freeze_ms: float = math.inf) -> list[Target]:
    return [
        Target("storm", "traffic", "shown_per_wire", ">=", min_ratio),
        Target("storm", "picture", "worst_freeze_ms", "<=", max_freeze_ms),
    ]


LIGHT_DELAY = Target("agents", "frame_delay", "p99_ms")
DESIGNER_DELAY = Target("designers", "frame_delay", "p99_ms")
TARGETS = {
    "overload_most": [*define_overload_targets(0.85, 1000), LIGHT_DELAY],
    "overload_stalls": [*define_overload_targets(0.75), LIGHT_DELAY],
    "overload_9_mbps": [*define_overload_targets(0.75), LIGHT_DELAY],
    "drag_in_storm": [Target("dragger", "frame_delay", "p99_ms", "<=", 10), LIGHT_DELAY, DESIGNER_DELAY],
    "drag_many": [Target("dragger", "frame_delay", "p99_ms", "<=", 25), LIGHT_DELAY, DESIGNER_DELAY],
    "light_turns_heavy": [LIGHT_DELAY, DESIGNER_DELAY],
    "same_tick": [Target("agents", "picture", "worst_freeze_ms", "<=", 400), Target("agents", "picture", "shown_mbps")],
}


def run_scenario(name: str, scenario: Table, arguments: argparse.Namespace) -> Table:
    """Return summary.json, and print the broken clauses."""
    with tempfile.TemporaryDirectory() as directory:
        command = "simulate --threads=1" if arguments.command == "simulate" else arguments.command
        summary: Table = SampledRun(scenario, command, Path(directory), arguments.program).summary
    for failure in summary["failures"]:
        print(f"{name}, seed {scenario['seed']}: {failure}", file=sys.stderr)
    return summary


def read_figure(summary: Table, target: Target) -> float:
    values = [
        float(row[target.column]) for row in summary[target.table] if row["group"].startswith(target.group_prefix)
    ]
    return max(values) if target.comparison == "<=" else min(values)


def format_row(name: str, figure: str, values: list[float], comparison: str, limit: float) -> list[str]:
    texts = ", ".join(f"{round(value, 3):.4g}" for value in values)
    if limit == math.inf:
        return [name, figure, texts, "", ""]
    is_met = all(COMPARISONS[comparison](value, limit) for value in values)
    return [name, figure, texts, f"{comparison} {limit:g}", "met" if is_met else "MISSED"]


def format_case_rows(name: str, summaries: list[Table]) -> list[list[str]]:
    failure_count = sum(summary["exit_code"] != 0 for summary in summaries)
    rows = [format_row(name, f"runs of {len(summaries)} that fail check", [failure_count], "<=", 0)]
    for target in TARGETS.get(name, []):
        values = [read_figure(summary, target) for summary in summaries]
        rows.append(
            format_row(name, f"{target.group_prefix}: {target.column}", values, target.comparison, target.limit)
        )
    return rows


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"of {list(TARGETS)} and random; default: all")
    parser.add_argument("--command", choices=["simulate", "run"], default="simulate")
    parser.add_argument("--first-seed", type=int, default=1001)
    parser.add_argument("--seed-count", type=int, default=3, help="of each fixed case")
    parser.add_argument("--random-count", type=int, default=200)
    parser.add_argument("--scale", type=float, default=1, help="of the fixed cases' 100 sessions and 1,000 Mbps")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--program", type=Path, default=VUORA)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + max(arguments.seed_count, arguments.random_count))
    cases = {
        name: [scenario | {"seed": seed} for seed in seeds[: arguments.seed_count]]
        for name, scenario in define_cases(arguments.scale).items()
    }
    cases["random"] = [draw_storm(seed) for seed in seeds[: arguments.random_count]]
    if unknown_names := set(arguments.cases) - set(cases):
        parser.error(f"unknown cases {sorted(unknown_names)}; expected any of {list(cases)}")
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = {
            name: [executor.submit(run_scenario, name, scenario, arguments) for scenario in cases[name]]
            for name in arguments.cases or cases
        }
        rows = [row for name in futures for row in format_case_rows(name, [run.result() for run in futures[name]])]
    print_table(["Case", "Figure", "Each seed", "Target", "Verdict"], rows)
    return int(any(row[-1] == "MISSED" for row in rows))


if __name__ == "__main__":
    sys.exit(main())
