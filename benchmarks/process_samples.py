"""Finds running gateway processes, and reads their resource use from /proc."""

import os
import subprocess
import time
from pathlib import Path
from typing import NamedTuple


class ProcessSample(NamedTuple):
    time_s: float
    cpu_s: float
    rss_mb: float
    thread_count: int


def sample_process(pid: int) -> ProcessSample:
    """Raise OSError if the process has ended."""
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return ProcessSample(
        time_s=time.monotonic(),
        cpu_s=(int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"),
        rss_mb=int(fields[23]) * os.sysconf("SC_PAGE_SIZE") / 1e6,
        thread_count=int(fields[19]),
    )


def find_first_gateway(runner_pid: int) -> int | None:
    """Return the id of the oldest running gateway process that `vuora run` started."""
    command = ["pgrep", "--oldest", f"--parent={runner_pid}", "--full", " gateway --"]
    output = subprocess.run(command, capture_output=True, check=False).stdout
    return int(output) if output else None
