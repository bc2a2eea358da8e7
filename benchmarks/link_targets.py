#!/usr/bin/python3
"""Measure the rate control on each kind of access link, and print each figure with its target and verdict.

A figure is that of the worst group. The exit status is 1 if a target is missed.
"""

import argparse
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from access_links import COMPARISONS, Target
from hard_link_cases import define_hard_cases
from link_target_cases import EVERY_GROUP, TRACE_DIRECTORY, Case, define_cases
from run_results import VUORA, Run, print_table
from scenario_runs import SampledRun, load_scenario_file

PROMISES = Target("all", "exit status of check", "<=", 0, lambda run, _: run.summary["exit_code"])


@dataclass
class Measurement:
    target: Target
    value: float

    def is_met(self) -> bool:
        return bool(COMPARISONS[self.target.comparison](self.value, self.target.limit))


def measure_target(run: Run, target: Target) -> Measurement:
    groups = [row["group"] for row in run.summary["picture"]] if target.group == EVERY_GROUP else [target.group]
    select_worst = max if target.comparison == "<=" else min
    return Measurement(target, select_worst(target.measure(run, group) for group in groups))


def measure_case(name: str, case: Case, seed: int, arguments: argparse.Namespace) -> list[Measurement]:
    scenario = case.scenario | {"seed": seed}
    targets = [PROMISES, *case.targets]
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryDirectory() as peer_directory:
        peer_program = arguments.program if case.peer_estimator else arguments.baseline_program
        if case.build_relative_targets and peer_program:
            cluster = case.scenario.get("cluster", {}) | {"estimator": case.peer_estimator or "dispersion"}
            peer_run = SampledRun(scenario | {"cluster": cluster}, "simulate", Path(peer_directory), peer_program)
            targets += case.build_relative_targets(peer_run)
        run = SampledRun(scenario, arguments.command, Path(directory), arguments.program)
        for failure in run.summary["failures"]:
            print(f"{name}, seed {seed}: {failure}", file=sys.stderr)
        return [measure_target(run, target) for target in targets]


def format_row(name: str, measurements: tuple[Measurement, ...]) -> list[str]:
    target = measurements[0].target
    limits = dict.fromkeys(f"{measurement.target.limit:.4g}" for measurement in measurements)
    return [
        name if target.group in (EVERY_GROUP, "all") else f"{name}: {target.group}",
        target.description,
        ", ".join(f"{round(measurement.value, 3):.4g}" for measurement in measurements),
        f"{target.comparison} {', '.join(limits)}",
        "met" if all(measurement.is_met() for measurement in measurements) else "MISSED",
    ]


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help="default: all")
    parser.add_argument("--command", choices=["simulate", "run"], default="simulate")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--program", type=Path, default=VUORA)
    parser.add_argument("--baseline-program", type=Path, help="a release whose simulations set the traces' targets")
    parser.add_argument("--capacity-traces", nargs="+", type=Path, default=[TRACE_DIRECTORY / "synthetic_wifi.csv"])
    parser.add_argument("--scenario-directory", type=Path, help="a CASE.toml under it replaces that case's scenario")
    return parser


def main() -> int:
    parser = build_parser()
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(arguments.jobs) as executor:
        cases = define_cases(Path(directory), arguments.capacity_traces)
        cases |= define_hard_cases(Path(directory), arguments.capacity_traces)
        if unknown_names := set(arguments.cases) - set(cases):
            parser.error(f"unknown cases {sorted(unknown_names)}; expected any of {list(cases)}")
        for path in arguments.scenario_directory.rglob("*.toml") if arguments.scenario_directory else []:
            if path.stem in cases:
                cases[path.stem].scenario = load_scenario_file(path)
        futures = {
            name: [executor.submit(measure_case, name, cases[name], seed, arguments) for seed in arguments.seeds]
            for name in arguments.cases or cases
        }
        rows = [
            format_row(name, measurements)
            for name, seed_futures in futures.items()
            for measurements in zip(*(future.result() for future in seed_futures), strict=True)
        ]
    print_table(["Case", "Figure", "Each seed", "Target", "Verdict"], rows)
    return int(any(row[-1] != "met" for row in rows))


if __name__ == "__main__":
    sys.exit(main())
