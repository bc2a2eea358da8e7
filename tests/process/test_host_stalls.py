"""host_stalls.py excuses only what a measured stall can explain."""

import os
import subprocess
import sys
import time

import pytest

from host_stalls import CoreMonitor, HostStallMonitor


def create_monitor(*core_stalls):
    """Returns a stopped monitor with one core for each list of stall intervals."""
    with HostStallMonitor() as monitor:
        pass
    monitor.cores = [CoreMonitor(0, monitor.stop_event) for _ in core_stalls]
    for core, stalls in zip(monitor.cores, core_stalls, strict=True):
        core.stalls = stalls
    return monitor


def test_running_time_leaves_out_the_worst_cores_stalls():
    monitor = create_monitor([(0.5, 1.25), (1.5, 1.75), (3, 4)], [(1.25, 1.5)])
    assert monitor.measure_running_time(1, 2) == 0.5


@pytest.mark.parametrize(
    ("stalls", "expected_type"),
    [
        ([], AssertionError),
        ([(1, 1.06), (3.5, 3.56)], AssertionError),
        ([(0, 1.05), (4.95, 6)], AssertionError),
        ([(2, 2.06), (3.5, 3.56)], pytest.skip.Exception),
    ],
)
def test_failure_is_inconclusive_only_after_a_disruptive_stall(stalls, expected_type):
    with (
        pytest.raises((AssertionError, pytest.skip.Exception)) as result,
        create_monitor(stalls).require_quiet_host(1, 5),
    ):
        raise AssertionError
    assert result.type is expected_type


def test_stopped_process_measures_the_stall():
    assert float(subprocess.check_output([sys.executable, __file__])) > 0.25


if __name__ == "__main__":
    with HostStallMonitor() as host_stalls:
        subprocess.run(f"kill -STOP {os.getpid()}; sleep 0.5; kill -CONT {os.getpid()}", shell=True, check=True)
        print(host_stalls.measure_stall_time(host_stalls.start_time, time.monotonic()))
