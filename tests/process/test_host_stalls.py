"""host_stalls.py excuses only what a measured stall can explain."""

import contextlib
import math
import os
import signal
import time

import pytest

from host_stalls import HostStallMonitor


def create_monitor(*core_stalls):
    """Returns a stopped monitor with one core for each list of stall intervals."""
    with HostStallMonitor() as monitor:
        monitor.fetched_time = math.inf
    monitor.start_time, monitor.core_stalls = 0, core_stalls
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


@pytest.mark.parametrize(
    ("activation", "is_accepted"),
    [
        (("session_start", 1), True),
        (("gateway_degraded", 1), False),
        (("gateway_degraded", 4), True),
        (("drain", 4), False),
    ],
)
def test_unexpected_move_needs_an_earlier_stall_that_can_cause_it(activation, is_accepted):
    with contextlib.nullcontext() if is_accepted else pytest.raises(AssertionError):
        create_monitor([(2, 3)]).assert_moves_follow_stalls([activation], ["session_start"])


def test_stopped_monitor_measures_the_stall(host_stalls):
    stop_time = time.monotonic()
    host_stalls.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, host_stalls.process.pid, os.WSTOPPED | os.WNOWAIT)
    time.sleep(0.5)
    host_stalls.process.send_signal(signal.SIGCONT)
    assert host_stalls.measure_stall_time(stop_time, time.monotonic()) > 0.25


def test_monitor_exits_when_its_parent_closes_stdin(host_stalls):
    host_stalls.process.stdin.close()
    assert host_stalls.process.wait(30) == 0
