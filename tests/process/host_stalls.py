"""Timeouts that leave out the seconds in which the host stalls."""

import threading
import time

from lab import wait_until

SLEEP_S = 0.005
# A gateway is its sessions' bottleneck from 5% of stalls, and it remembers them for 2 s.
MAX_QUIET_STALL_FRACTION = 0.04
STALL_WINDOW_S = 2
MAX_TOTAL_WAIT_S = 180


def measure_stall_fraction(stop_event):
    """Returns the fraction of the next STALL_WINDOW_S by which this thread wakes late."""
    stall_s = 0
    end_time = time.monotonic() + STALL_WINDOW_S
    while (start_time := time.monotonic()) < end_time and not stop_event.wait(SLEEP_S):
        if (delay_s := time.monotonic() - start_time - SLEEP_S) > SLEEP_S:
            stall_s += delay_s
    return stall_s / STALL_WINDOW_S


def wait_until_on_quiet_host(condition, timeout_s=30):
    """Waits for a `condition` that needs a healthy gateway. Only time without stalls counts towards `timeout_s`."""
    quiet_s = 0
    stop_event = threading.Event()

    def count_quiet_time():
        nonlocal quiet_s
        while not stop_event.is_set():
            quiet_s += STALL_WINDOW_S * (measure_stall_fraction(stop_event) < MAX_QUIET_STALL_FRACTION)

    def check_condition():
        assert quiet_s < timeout_s, f"the condition is still false after {timeout_s} s without stalls"
        return condition()

    threading.Thread(target=count_quiet_time).start()
    try:
        return wait_until(check_condition, MAX_TOTAL_WAIT_S)
    finally:
        stop_event.set()
