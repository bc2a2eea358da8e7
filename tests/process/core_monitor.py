"""The subprocess of host_stalls.py. It does not share the test's GIL, whose contention is no stall of the host.

For each time.monotonic value on stdin, it prints a JSON list of each core's new stalls up to at least that time.
It exits at the end of stdin.
"""

import collections
import json
import os
import sys
import threading
import time

SLEEP_S = 0.005


class CoreMonitor(threading.Thread):
    """Records the intervals by which a thread that is pinned to `core` wakes late."""

    def __init__(self, core):
        super().__init__(daemon=True)
        self.core = core
        self.stalls = collections.deque()
        self.wake_time = time.monotonic()

    def run(self):
        os.sched_setaffinity(threading.get_native_id(), {self.core})
        while True:
            time.sleep(SLEEP_S)
            due_time, wake_time = self.wake_time + SLEEP_S, time.monotonic()
            if wake_time - due_time > SLEEP_S:
                self.stalls.append((due_time, wake_time))
            self.wake_time = wake_time

    def take_stalls(self, end_time):
        while self.wake_time < end_time and self.is_alive():  # A stall is recorded at its end.
            time.sleep(SLEEP_S)
        return [self.stalls.popleft() for _ in range(len(self.stalls))]


if __name__ == "__main__":
    monitors = [CoreMonitor(core) for core in os.sched_getaffinity(0)]
    for monitor in monitors:
        monitor.start()
    for line in sys.stdin:
        print(json.dumps([monitor.take_stalls(float(line)) for monitor in monitors]), flush=True)
