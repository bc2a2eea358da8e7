#!/usr/bin/python3
"""Compare vuora-media with TigerVNC on one X desktop, and print each figure's range. It needs root.

The systems run alternately, one run at a time.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "benchmarks" / "webrtc"))
sys.path.append(str(Path(__file__).resolve().parents[2] / "tests" / "process"))

from compare_webrtc import format_range
from desktop_run import CASES, TIGERVNC, create_video

from kernel_network import ISOLATION_PREFIX, compile_delay_line
from lab import VUORA_BINARY


def measure_run(system: str, case_name: str, program_directory: Path) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as directory:
        script = Path(__file__).with_name("desktop_run.py")
        command = [sys.executable, script, system, case_name, program_directory, directory]
        output = subprocess.check_output(
            ["setpriv", "--pdeathsig=KILL", *ISOLATION_PREFIX, *map(str, command)],
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "VUORA_BUILD_DIRECTORY": system},
        )
    return json.loads(output)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    default_systems = [str(VUORA_BINARY.parent), TIGERVNC]
    parser.add_argument("--systems", nargs="+", default=default_systems, help=f"build directories, or {TIGERVNC}")
    parser.add_argument("--cases", nargs="+", choices=list(CASES), default=list(CASES))
    parser.add_argument("--run-count", type=int, default=3, choices=range(1, 11))
    arguments = parser.parse_args()
    if os.geteuid() != 0:
        parser.error("creating network namespaces needs root")
    with tempfile.TemporaryDirectory() as directory:
        compile_delay_line(directory)
        create_video(Path(directory))
        for case_name in arguments.cases:
            rounds = [
                {system: measure_run(system, case_name, Path(directory)) for system in arguments.systems}
                for _ in range(arguments.run_count)
            ]
            for system, figures in rounds[0].items():
                ranges = [f"{name} {format_range([runs[system][name] for runs in rounds])}" for name in figures]
                print(case_name, system, *ranges, flush=True)


if __name__ == "__main__":
    main()
