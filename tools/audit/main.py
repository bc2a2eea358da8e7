"""Runs scenarios and judges the five promises from the exported tables, with none of `vuora check`'s code."""

import argparse
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import pandas as pd

import frame_promises
import ledger_promises
import live_counters
import rate_promises
import reported_numbers
from command_interface import check_interface
from mutations import check_mutations
from records import Finding, Run

AUDIT_DIRECTORY = Path(__file__).resolve().parent
CHECK_MODULES = (frame_promises, rate_promises, ledger_promises, reported_numbers, live_counters)
CHECKS = [check for module in CHECK_MODULES for check in module.CHECKS]
# Real runs share a machine only if each has this many cores.
CORES_PER_REAL_RUN = 8


def audit_scenario(program: Path, output_directory: Path, command: str, scenario_path: Path) -> pd.DataFrame:
    directory = output_directory / f"{command}_{scenario_path.stem}"
    arguments: list[str | Path] = [program, command, scenario_path, "--output", directory]
    if command == "run" and live_counters.has_idle_end(scenario_path):
        arguments = live_counters.build_command(program, scenario_path, directory)
    result = subprocess.run(arguments, capture_output=True, text=True)
    last_paragraph = result.stdout.split("\n\n")[-1] or result.stderr
    findings = [Finding("interface exit_code", 1, int(result.returncode != 0), last_paragraph)]
    if result.returncode != 2:
        run = Run(program, scenario_path, directory)
        findings += [finding for check in CHECKS for finding in check(run)]
    return pd.DataFrame(findings).assign(run=directory.name)


def audit_negative_control(program: Path, output_directory: Path) -> Finding:
    """The FIFO baseline breaks promise 3, which both this audit and `vuora check` must report."""
    findings = audit_scenario(program, output_directory, "simulate", AUDIT_DIRECTORY / "fifo_control.toml")
    unreported = {"3 fair_share", "interface exit_code"} - set(findings.query("violation_count > 0").check)
    return Finding("interface negative_control", 2, len(unreported), f"passed: {unreported}\n")


def print_verdict(findings: pd.DataFrame) -> None:
    failures = findings.query("violation_count > 0")
    for (run, check), rows in failures.groupby(["run", "check"]):
        print(f"{run}, {check}: {rows.violation_count.sum()} violations\n{''.join(rows.examples.head(3))}")
    counts = ["case_count", "violation_count"]
    for key in ("check", "run"):
        print(findings.groupby(key)[counts].sum().rename_axis(None).to_string(), end="\n\n")
    print("audit: passed" if failures.empty else f"audit: FAILED {sorted(set(failures.check))}")


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/audit", description=__doc__)
    parser.add_argument("scenarios", nargs="*", type=Path, default=sorted(AUDIT_DIRECTORY.glob("scenarios/*.toml")))
    parser.add_argument("--program", type=Path, default=AUDIT_DIRECTORY.parents[1] / "build/vuora")
    parser.add_argument("--only", choices=["simulate", "run"], help="use one command instead of both")
    parser.add_argument("--output", type=Path, help="keep the runs in this directory")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = options.output or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        interface = [*check_interface(options.program, directory), audit_negative_control(options.program, directory)]
        interface += check_mutations(options.program, directory / "mutations", CHECKS)
        results = [pd.DataFrame(interface).assign(run="interface")]
        for command in [options.only] if options.only else ["simulate", "run"]:
            job_count = len(os.sched_getaffinity(0)) // (CORES_PER_REAL_RUN if command == "run" else 1)
            with ProcessPoolExecutor(max(job_count, 1)) as pool:
                results += pool.map(partial(audit_scenario, options.program, directory, command), options.scenarios)
    findings = pd.concat(results)
    print_verdict(findings)
    return int(findings.violation_count.any())


if __name__ == "__main__":
    sys.exit(main())
