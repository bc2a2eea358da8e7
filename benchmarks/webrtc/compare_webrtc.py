#!/usr/bin/python3
"""Compare the product with Chromium's WebRTC on links that the kernel shapes, and print each figure's range.

It needs root. With --browser, it compares the browser client with the native one instead.
Runs execute in parallel, each on cores of its own. $VUORA_BUILD_DIRECTORY selects another build.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests" / "process"))

from link_cases import ALL_CASES, BROWSER_CASES, CASES

from kernel_network import ISOLATION_PREFIX, compile_delay_line, compile_program
from lab import PROJECT_ROOT, VUORA_BINARY

CORE_COUNTS = {"webrtc": 3, "vuora": 1, "native": 3, "webtransport": 3, "websocket": 3, "mixed": 3}
# These run BROWSER_CASES. `mixed` has every second client in a browser, with WebTransport.
BROWSER_SYSTEMS = ["native", "webtransport", "websocket", "mixed", "webrtc"]
COLUMNS = ["mbps", "p99_ms", "shown_p99_ms", "unshown_%", "freeze_ms", "wire_ratio", "rig_late_%"]
# Figures that only some cases have.
EXTRA_FIGURES = [
    "regain_s",
    "wire_kbps",
    "first_frame_s",
    "gateway_cpu_ms",
    "link_to_ledger",
    "worst_share_%",
    "mean_share_%",
]


def compile_programs(output_directory: Path) -> None:
    compile_delay_line(output_directory)
    library_directory = VUORA_BINARY.parent.resolve()
    flags = [f"-I{PROJECT_ROOT}/include", f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lvuora"]
    compile_program(Path(__file__).with_name("stream_end.cc"), output_directory, *flags)


def start_run(
    system: str, case_name: str, cores: list[int], program_directory: Path, output_directory: Path
) -> subprocess.Popen[bytes]:
    directory = tempfile.mkdtemp(prefix=f"{case_name}-{system}-", dir=output_directory)
    command = [sys.executable, Path(__file__).with_name("link_run.py"), system, case_name, program_directory, directory]
    prefix = ["setpriv", "--pdeathsig=KILL", "taskset", "--cpu-list", ",".join(map(str, cores)), *ISOLATION_PREFIX]
    return subprocess.Popen([*prefix, *map(str, command)], env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})


def execute_runs(runs: list[tuple[str, str]], program_directory: Path, output_directory: Path) -> int:
    """Start each (system, case) as soon as enough cores are free. Return the number of runs that failed."""
    free_cores = sorted(os.sched_getaffinity(0))
    host_core_count = len(free_cores)
    running: dict[int, tuple[subprocess.Popen[bytes], list[int]]] = {}
    exit_codes = []

    def wait_for_free_cores(core_count: int) -> None:
        while len(free_cores) < core_count:
            process_id, status = os.wait()
            free_cores.extend(running.pop(process_id)[1])
            exit_codes.append(os.waitstatus_to_exitcode(status))

    for system, case_name in sorted(runs, key=lambda run: (-ALL_CASES[run[1]].duration_s, -CORE_COUNTS[run[0]])):
        core_count = min(CORE_COUNTS[system] + ALL_CASES[case_name].session_count // 10, host_core_count)
        wait_for_free_cores(core_count)
        cores = [free_cores.pop() for _ in range(core_count)]
        process = start_run(system, case_name, cores, program_directory, output_directory)
        running[process.pid] = process, cores
    wait_for_free_cores(host_core_count)
    return len(exit_codes) - exit_codes.count(0)


def format_range(values: list[float]) -> str:
    limits = (f"{value:.0f}" if value >= 100 else f"{round(value, 2):.3g}" for value in (min(values), max(values)))
    return "-".join(dict.fromkeys(limits))


def print_table(output_directory: Path) -> None:
    rows, extra_lines = [["case", "system", "runs", *COLUMNS]], []
    for case_name in ALL_CASES:
        for system in CORE_COUNTS:
            paths = output_directory.glob(f"{case_name}-{system}-*/figures.json")
            if not (runs := [json.loads(path.read_text()) for path in paths]):
                continue
            ranges = {name: format_range([run[name] for run in runs]) for name in runs[0]}
            if extra_figures := [f"{name} {ranges[name]}" for name in EXTRA_FIGURES if name in ranges]:
                extra_lines.append(f"{case_name} {system} {' '.join(extra_figures)}")
            if not ALL_CASES[case_name].is_static:
                rows.append([case_name, system, str(len(runs)), *(ranges.get(name, "") for name in COLUMNS)])
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    print(*(" ".join(map(str.ljust, row, widths)).rstrip() for row in rows), *extra_lines, sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--browser", action="store_true", help="needs the output of scripts/build-web")
    parser.add_argument("--systems", nargs="+", choices=list(CORE_COUNTS))
    parser.add_argument("--cases", nargs="+", choices=list(ALL_CASES))
    parser.add_argument("--run-count", type=int, default=3, choices=range(1, 11))
    parser.add_argument(
        "--output-directory", type=Path, help="keeps each run's records; the table includes the runs already there"
    )
    arguments = parser.parse_args()
    if os.geteuid() != 0:
        parser.error("creating network namespaces needs root")
    systems = arguments.systems or (BROWSER_SYSTEMS if arguments.browser else ["webrtc", "vuora"])
    case_names = arguments.cases or (BROWSER_CASES if arguments.browser else CASES)
    runs = [(system, name) for name in case_names for system in systems if (system == "mixed") == (name == "overload")]
    if arguments.browser:
        runs = [(system, name) for system, name in runs if system != "webrtc" or name == "loss_12"]
    runs *= arguments.run_count
    with tempfile.TemporaryDirectory() as temporary_directory:
        program_directory = Path(temporary_directory)
        output_directory = (arguments.output_directory or program_directory).resolve()
        output_directory.mkdir(parents=True, exist_ok=True)
        compile_programs(program_directory)
        failure_count = execute_runs(runs, program_directory, output_directory)
        print_table(output_directory)
    if failure_count:
        sys.exit(f"{failure_count} of {len(runs)} runs failed, and are not in the table")


if __name__ == "__main__":
    main()
