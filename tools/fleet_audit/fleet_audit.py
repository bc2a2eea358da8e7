"""Records native ends, observers, browsers and the admin API while zones and the database fail, and judges that."""

import argparse
import functools
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pandas as pd

import accounting_clauses
import placement_clauses
import policy_clauses
import stream_clauses
from fleet_record import FleetRecord
from kernel_network import ISOLATION_PREFIX, compile_delay_line, compile_program
from lab import PROJECT_ROOT, VUORA_BINARY
from outages import FAULT_NAMES
from planted_faults import check_planted_faults
from records import Finding

SOURCE_DIRECTORY = Path(__file__).resolve().parent
CLAUSE_MODULES = (stream_clauses, placement_clauses, policy_clauses, accounting_clauses)
CHECKS = [check for module in CLAUSE_MODULES for check in module.CHECKS]
# Each has the gateways' `max_sessions`, and its steps.
PLANS = {
    "zones": (
        40,
        "all.backup zone.kill zone.empty_disk database.old_disk zone.pause gateway.old_disk+database.pause zone.cut"
        " zone.drain database.empty_disk zone.cut_control:20 gateway.stall zone.same_disk+database.cut"
        " etcd.empty_disk+gateway.kill",
    ),
    "fleet": (
        40,
        "all.backup gateway.drain zone.cut_clients_in database.same_disk+zone.old_disk fleet.kill"
        " zone.cut_desktops_out etcd.pause+zone.empty_disk fleet.pause all.backup database.old_disk+zone.old_disk"
        " zone.cut_clients_out fleet.same_disk database.empty_disk+zone.cut_control",
    ),
    "reroutes": (
        40,
        "gateway.stall:0.025 zone.stall:0.12 zone.stall:0.25 zone.pause:0.4 zone.pause:0.8 zone.pause:1.5"
        " zone.cut_clients_in:0.7 zone.same_disk zone.cut_clients_out zone.cut_desktops_in zone.stall:0.025"
        " zone.stall:0.2 fleet.stall:0.2 zone.cut_desktops_out:0.6",
    ),
    "long": (
        40,
        "all.backup zone.cut:70 zone.kill+database.cut:65 zone.pause:40 zone.retire:15 fleet.cut_control:15"
        " zone.kill+database.empty_disk:3,20",
    ),
    "compound": (
        40,
        "all.backup zone.lossy_desktops zone.kill zone.no_udp_desktops zone.no_udp_clients+zone.kill zone.lossy_clients"
        " zone.kill+zone.pause zone.old_disk+database.old_disk+zone.cut:12 zone.cut+zone.cut_control+database.cut:12"
        " zone.empty_disk+database.empty_disk fleet.no_udp_clients+zone.same_disk",
    ),
    "full": (
        10,
        "gateway.drain zone.kill zone.empty_disk+database.pause gateway.pause:1.2 zone.pause gateway.kill+gateway.cut"
        " zone.drain database.same_disk+etcd.pause+zone.kill gateway.stall gateway.stall",
    ),
}


def prepare_programs(directory: Path) -> None:
    build_directory = VUORA_BINARY.parent
    shutil.copytree(build_directory / "web/client", directory / "site/client")
    for name in ("index.html", "feature_page.js"):
        shutil.copy(SOURCE_DIRECTORY / name, directory / "site")
    flags = f"-I{PROJECT_ROOT}/include", f"-L{build_directory}", f"-Wl,-rpath,{build_directory}", "-lvuora"
    compile_program(SOURCE_DIRECTORY / "feature_end.cc", directory, *flags)
    compile_program(PROJECT_ROOT / "tools/audit/stall_monitor.cc", directory)
    compile_delay_line(directory)


def record_plan(directory: Path, seed: int, max_sessions: int, steps: list[str]) -> None:
    with tempfile.TemporaryDirectory() as program_directory:
        prepare_programs(Path(program_directory))
        directory.mkdir(parents=True)
        arguments = [SOURCE_DIRECTORY / "fleet_run.py", program_directory, directory.resolve(), seed, max_sessions]
        subprocess.run([*ISOLATION_PREFIX, sys.executable, *map(str, arguments), *steps], check=True)


@functools.cache
def load_record(directory: Path) -> FleetRecord:
    return FleetRecord(directory)


def run_check(directory: Path, plants_faults: bool, check_index: int) -> list[Finding]:
    run, check = load_record(directory), CHECKS[check_index]
    return [*check(run), *(check_planted_faults(run, check) if plants_faults else [])]


def judge_record(directory: Path, plants_faults: bool) -> bool:
    """Prints the verdict, and returns whether every clause holds."""
    load_record(directory)  # The workers inherit it.
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        results = pool.map(functools.partial(run_check, directory, plants_faults), range(len(CHECKS)), 1)
    findings = pd.DataFrame(finding for result in results for finding in result)
    failures = findings.query("violation_count > 0")
    for check, rows in failures.groupby("check"):
        print(f"{check}: {rows.violation_count.sum()} violations\n{''.join(rows.examples)}")
    print(
        findings.groupby("check", sort=False)[["case_count", "inconclusive_count", "violation_count"]].sum().to_string()
    )
    print("fleet-audit: passed" if failures.empty else f"fleet-audit: FAILED {sorted(set(failures.check))}")
    return bool(failures.empty)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/fleet-audit", description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the record, or one to judge again")
    parser.add_argument("--plan", choices=PLANS, default="zones", help="default: zones")
    parser.add_argument("--steps", help="replaces the plan's, such as 'zone.kill zone.pause+database.cut:20'")
    parser.add_argument("--seed", type=int, default=1, help="selects the session ids, the zones and the durations")
    parser.add_argument("--plant-faults", action="store_true", help="also show that each clause can fail")
    options = parser.parse_args()
    max_sessions, plan_steps = PLANS[options.plan]
    steps = (options.steps or plan_steps).split()
    if unknown_names := {name for step in steps for name in step.partition(":")[0].split("+")} - set(FAULT_NAMES):
        parser.error(f"unknown faults: {', '.join(sorted(unknown_names))}; expected {', '.join(FAULT_NAMES)}")
    if not options.directory.exists():
        if os.geteuid() != 0:
            parser.error("the namespaces and real-time priorities need root")
        record_plan(options.directory, options.seed, max_sessions, steps)
    elif not (options.directory / "tables.pickle").exists():
        parser.error(f"{options.directory} exists, but has no complete record")
    return int(not judge_record(options.directory, options.plant_faults))


if __name__ == "__main__":
    sys.exit(main())
