"""Measures the stalls of the host, so that a test does not attribute them to the product."""

import contextlib
import json
import subprocess
import sys
import time
from pathlib import Path

import pytest

# A gateway is its sessions' bottleneck from 5% of stalls, and it remembers them for 2 s.
MAX_QUIET_STALL_FRACTION = 0.04
STALL_WINDOW_S = 2
MAX_TOTAL_WAIT_S = 180
# A frame can miss its deadline, or a gateway can degrade, after this stall time within STALL_WINDOW_S.
MIN_DISRUPTIVE_STALL_S = 0.1
# Gateways and desktops remember such a stall for this long.
RECOVERY_S = 10
STALL_INDEPENDENT_CAUSES = {"drain", "client_changed"}


class HostStallMonitor:
    """Monitors every core that the test may use. All times are those of time.monotonic, and none is in the future."""

    def __init__(self):
        command = [sys.executable, "-I", "-S", Path(__file__).with_name("core_monitor.py")]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.fetched_time = 0
        self.core_stalls = self.fetch_stalls(0)
        self.start_time = time.monotonic()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with self.process:
            self.process.kill()

    def fetch_stalls(self, end_time):
        print(end_time, file=self.process.stdin, flush=True)
        self.fetched_time = end_time
        return json.loads(self.process.stdout.readline())

    def measure_stall_time(self, start_time, end_time):
        """Returns the stall time of the worst core."""
        if end_time > self.fetched_time:
            new_core_stalls = self.fetch_stalls(max(end_time, time.monotonic()))
            for stalls, new_stalls in zip(self.core_stalls, new_core_stalls, strict=True):
                stalls.extend(new_stalls)
        return max(
            sum(max(min(end, end_time) - max(start, start_time), 0) for start, end in stalls)
            for stalls in self.core_stalls
        )

    def measure_running_time(self, start_time, end_time=None):
        end_time = end_time or time.monotonic()
        return end_time - start_time - self.measure_stall_time(start_time, end_time)

    def measure_worst_window(self, start_time, end_time):
        """Returns the most stall time in any STALL_WINDOW_S between the two times."""
        self.measure_stall_time(start_time, end_time)
        window_starts = [
            max(start, start_time) for stalls in self.core_stalls for start, _ in stalls if start < end_time
        ]
        return max(
            (self.measure_stall_time(start, min(start + STALL_WINDOW_S, end_time)) for start in window_starts),
            default=0,
        )

    def assert_moves_follow_stalls(self, activations, expected_causes):
        """Each (cause, time) in `activations` needs an expected cause, or else an earlier stall that can explain it."""
        for cause, activation_time in activations:
            if cause not in expected_causes:
                assert cause not in STALL_INDEPENDENT_CAUSES, activations
                assert self.measure_worst_window(self.start_time, activation_time) >= MIN_DISRUPTIVE_STALL_S, cause

    def skip_after_stall(self, reason, start_time=None, end_time=None):
        stall_s = self.measure_worst_window(start_time or self.start_time, end_time or time.monotonic())
        if stall_s >= MIN_DISRUPTIVE_STALL_S:
            pytest.skip(f"inconclusive: the host stalled for {stall_s:.2f} s within {STALL_WINDOW_S} s: {reason}")

    @contextlib.contextmanager
    def require_quiet_host(self, start_time=None, end_time=None):
        """Encloses assertions whose expected result a stall between the two times legitimately changes.

        If one fails after a measured stall, the test is skipped as inconclusive, like a case of `vuora check`.
        The times default to the monitor's start and to the failure.
        """
        try:
            yield
        except AssertionError as error:
            self.skip_after_stall(error, start_time, end_time)
            raise


def wait_until_on_quiet_host(condition, timeout_s=30):
    """Waits for a `condition` that needs a healthy gateway.

    Stalls and the recovery from them do not count towards `timeout_s`. If they leave less than that of
    MAX_TOTAL_WAIT_S, the test is skipped as inconclusive.
    """
    with HostStallMonitor() as host_stalls:
        quiet_s = 0
        window_start = recovery_time = host_stalls.start_time
        while not (result := condition()):
            while (window_end := window_start + STALL_WINDOW_S) < time.monotonic():
                stall_s = host_stalls.measure_stall_time(window_start, window_end)
                if stall_s >= MIN_DISRUPTIVE_STALL_S:
                    recovery_time = window_end + RECOVERY_S
                if stall_s < MAX_QUIET_STALL_FRACTION * STALL_WINDOW_S and window_start >= recovery_time:
                    quiet_s += STALL_WINDOW_S
                window_start = window_end
            assert quiet_s < timeout_s, f"the condition is still false after {timeout_s} s without stalls"
            if window_start > host_stalls.start_time + MAX_TOTAL_WAIT_S:
                pytest.skip(f"inconclusive: only {quiet_s} s of {MAX_TOTAL_WAIT_S} s were free of the host's stalls")
            time.sleep(0.02)
        return result
