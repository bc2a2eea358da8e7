"""Runs the packaged programs on a kernel network under faults, and judges the record with none of the lab's code."""

import argparse
import os
import queue
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd

import frame_promises
import ledger_promises
import rate_promises
import session_promises
from kernel_network import ISOLATION_PREFIX, compile_delay_line, compile_program
from lab import VUORA_BINARY, run_program
from mutations import check_mutations
from records import MILLISECOND, SECOND, Finding, Run
from scenarios import SCENARIOS, SHORT_SCENARIO

AUDIT_DIRECTORY = Path(__file__).resolve().parent
CHECK_MODULES = (frame_promises, rate_promises, ledger_promises, session_promises)
CHECKS = [check for module in CHECK_MODULES for check in module.CHECKS]
CORES_PER_SCENARIO = 4


def prepare_programs(package_directory: Path | None, directory: Path) -> None:
    """Unpacks the packages into `directory`, and compiles the audit's own programs against them."""
    if not package_directory:
        package_directory = directory / "packages"
        components = "CPACK_COMPONENTS_ALL=gateway;library;development"
        run_program("cpack", "-D", components, "-B", package_directory, cwd=VUORA_BINARY.parent)
    for name in ("vuora-gateway", "libvuora0", "libvuora-dev"):
        if len(paths := list(package_directory.glob(f"{name}_*.deb"))) != 1:
            sys.exit(f"audit: expected one package {name} in {package_directory}, found {len(paths)}")
        run_program("dpkg-deb", "--extract", paths[0], directory)
    flags = f"-I{directory}/usr/include", f"-L{directory}/usr/lib", f"-Wl,-rpath,{directory}/usr/lib", "-lvuora"
    compile_program(AUDIT_DIRECTORY / "recording_end.cc", directory, *flags)
    compile_program(AUDIT_DIRECTORY / "stall_monitor.cc", directory)
    compile_delay_line(directory)


def record_scenarios(run_directories: list[Path], program_directory: Path) -> None:
    """Runs as many scenarios at once as can have cores of their own."""
    cores = sorted(os.sched_getaffinity(0))
    free_core_lists: queue.SimpleQueue[str] = queue.SimpleQueue()
    for part in np.array_split(cores, max(len(cores) // CORES_PER_SCENARIO, 1)):
        free_core_lists.put(",".join(map(str, part)))
    environment = os.environ | {"VUORA_BUILD_DIRECTORY": str(program_directory / "usr/bin")}

    def record_scenario(directory: Path) -> None:
        core_list = free_core_lists.get()
        command = ["taskset", "-c", core_list, *ISOLATION_PREFIX, sys.executable, AUDIT_DIRECTORY / "scenarios.py"]
        result = run_program(*command, directory.name, program_directory, directory, env=environment, check=False)
        (directory / "errors.log").write_text(result.stderr)
        print(f"audit: recorded {directory.name}", flush=True)
        free_core_lists.put(core_list)

    with ThreadPoolExecutor(free_core_lists.qsize()) as pool:
        list(pool.map(record_scenario, run_directories))


def compute_figures(run: Run) -> pd.DataFrame:
    frames = frame_promises.compute_picture_intervals(run)
    groups = frames.assign(age_ms=(frames.end_ns - frames.begin_ns) / MILLISECOND).groupby("group")
    duration_s = frames.groupby(["group", "session_id"]).capture_ns.agg(np.ptp).groupby("group").sum() / SECOND
    resumptions = pd.concat([frames.head(0), *frame_promises.list_resumptions(run)])
    figures = {
        "shown_fps": groups.time_ns.count() / duration_s,
        "shown_mbps": run.shown.groupby("group").size_bytes.sum() * 8e-6 / duration_s,
        "p99_picture_age_ms": groups.age_ms.quantile(0.99),
        "oldest_picture_ms": groups.age_ms.max(),
        "worst_resume_ms": (resumptions.end_ns.fillna(np.inf) - resumptions.begin_ns).groupby(resumptions.group).max()
        / MILLISECOND,
    }
    return pd.DataFrame(figures)


def judge_record(directory: Path) -> tuple[pd.DataFrame, pd.DataFrame]:
    """Returns the findings and the figures."""
    is_complete = (directory / "sessions.csv").exists()
    findings = [Finding("run_completes", 1, int(not is_complete), (directory / "errors.log").read_text())]
    if not is_complete:
        return pd.DataFrame(findings), pd.DataFrame()
    run = Run(directory)
    findings += [finding for check in CHECKS for finding in check(run)]
    if directory.name == SHORT_SCENARIO:
        findings += check_mutations(run, CHECKS)
    return pd.DataFrame(findings), compute_figures(run)


def print_verdict(findings: pd.DataFrame, figures: pd.DataFrame) -> None:
    failures = findings.query("violation_count > 0")
    for (run, check), rows in failures.groupby(["run", "check"]):
        print(f"{run}, {check}: {rows.violation_count.sum()} violations\n{''.join(rows.examples.head(3))}")
    print(figures.to_string(float_format="%.1f", na_rep=""), end="\n\n")
    counts = ["case_count", "inconclusive_count", "violation_count"]
    for key in ("check", "run"):
        print(findings.groupby(key)[counts].sum().rename_axis(None).to_string(), end="\n\n")
    print("audit: passed" if failures.empty else f"audit: FAILED {sorted(set(failures.check))}")


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/audit", description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"default: all of {', '.join(SCENARIOS)}")
    parser.add_argument("--short", action="store_true", help=f"run only {SHORT_SCENARIO}")
    parser.add_argument("--packages", type=Path, help="audit the .deb files in this directory, instead of the build")
    parser.add_argument("--output", type=Path, help="keep the records in this new directory")
    parser.add_argument("--judge", type=Path, help="judge the records of an earlier --output, and run nothing")
    options = parser.parse_args()
    names = options.scenarios or ([SHORT_SCENARIO] if options.short else list(SCENARIOS))
    if unknown_names := set(names) - SCENARIOS.keys():
        parser.error(f"unknown scenarios: {', '.join(sorted(unknown_names))}")
    if options.output and options.output.exists():
        parser.error(f"--output {options.output} already exists")
    if not options.judge and os.geteuid() != 0:
        parser.error("the namespaces and real-time priorities need root")
    with tempfile.TemporaryDirectory() as program_directory:
        output_directory = options.judge or options.output or Path(program_directory, "records")
        run_directories = [output_directory.resolve() / name for name in names]
        if not options.judge:
            prepare_programs(options.packages, Path(program_directory))
            for directory in run_directories:
                directory.mkdir(parents=True)
            record_scenarios(run_directories, Path(program_directory))
        with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            results = list(pool.map(judge_record, run_directories))
    findings, figures = (pd.concat(tables, keys=names, names=["run", None]) for tables in zip(*results, strict=True))
    print_verdict(findings, figures)
    return int(findings.violation_count.any())


if __name__ == "__main__":
    sys.exit(main())
