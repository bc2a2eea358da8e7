"""Storms, stalls and worker takeovers on a gateway with several threads.

The only real-time limit is the frame deadline, so the sanitizer builds run these tests too.
"""

import contextlib
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from lab import VUORA_BINARY, ScenarioRun, wait_until

pytestmark = pytest.mark.sanitizer

WORKER_COUNT = 4
STORM_SCENARIO = f"""
duration_s = 7
warmup_s = 1
cluster = {{ uplink_mbps = 40, thread_count = {WORKER_COUNT} }}
[[groups]]
name = "light"
session_count = 8
trace = "traces/idle.csv"
cursor_hz = 30
[[groups]]
name = "storm"
session_count = 4
trace = "traces/idle.csv"
adaptive = false
keyframe_bytes = 80000
[[events]]
at_s = 2
action = "force_keyframe"
group = "storm"
size_bytes = 80000
repeat_every_s = 0.04
repeat_count = 120
"""
STALL_EVENTS = """
[[events]]
at_s = 3
action = "pause_gateway"
gateway = 0
duration_s = 0.04
repeat_every_s = 0.7
repeat_count = 5
"""
MIN_IDLE_CORE_COUNT = 0.25
UNTIMED_CLAUSES = ("one_outcome", "frame_order", "checksum", "reference_chain", "ledger_balance")
# Under TSan, the storm needs four cores. With fewer, all frames of a session can miss their deadline.
CAN_MEET_DEADLINES = VUORA_BINARY.parent.name != "build-tsan" or len(os.sched_getaffinity(0)) >= 4


@contextlib.contextmanager
def require_idle_cores(run):
    """Encloses assertions that need CPU time. If one fails while other tasks left none, the test is inconclusive.

    A gateway whose workers stay on a starved thread leaves the other cores idle, and so still fails.
    """
    try:
        yield
    except AssertionError as error:
        samples = [row for row in run.read_table("host_time") if row["start_ns"] >= 0]
        duration_s = sum(row["end_ns"] - row["start_ns"] for row in samples) / 1e9
        idle_s = sum(float(row["idle_s"]) for row in samples)
        if idle_s < duration_s * MIN_IDLE_CORE_COUNT:
            pytest.skip(f"inconclusive: the test's cores were idle for {idle_s:.2f} s in {duration_s:.1f} s: {error}")
        raise


def check_storm_results(run, can_meet_deadlines=CAN_MEET_DEADLINES):
    """Requires that the gateway shed frames, and that every session still saw correct ones."""
    clauses = {row["clause"]: row for row in run.wait_for_results().summary["clauses"]}
    for name in UNTIMED_CLAUSES:
        assert clauses[name]["judged"] > 0, run.output
        assert clauses[name]["violations"] == 0, run.output
    outcomes = run.read_table("outcomes")
    assert any(row["reason"] == "superseded" for row in outcomes)
    if can_meet_deadlines:
        with require_idle_cores(run):
            assert {row["session_id"] for row in outcomes if row["outcome"] == "shown"} == set(range(12))


def find_worker_thread_ids(run):
    """Returns the worker threads of the run's own gateway, in the order of their creation."""
    thread_ids = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if bytes(run.output_directory) in (process / "cmdline").read_bytes():
                threads = (process / "task").iterdir()
                thread_ids += [int(path.name) for path in threads if (path / "comm").read_text() == "vuora-worker\n"]
    return sorted(thread_ids)


@pytest.mark.parametrize("events", ["", STALL_EVENTS], ids=["storm", "stalls"])
def test_every_session_shows_frames_on_the_virtual_clock(tmp_path, events):
    run = ScenarioRun(tmp_path / "run", STORM_SCENARIO + events, subcommand="simulate")
    check_storm_results(run, can_meet_deadlines=True)


def test_storm_is_shed_across_workers(tmp_path):
    check_storm_results(ScenarioRun(tmp_path / "run", STORM_SCENARIO))


def test_stall_in_a_storm_leaves_debt(tmp_path):
    run = ScenarioRun(tmp_path / "run", STORM_SCENARIO + STALL_EVENTS)
    check_storm_results(run)
    assert max(row["debt_bytes"] for row in run.read_table("uplink")) > 100_000


def test_workers_of_a_starved_thread_are_taken_over(tmp_path):
    """The first thread owns every worker of a lightly loaded gateway. Here it gets a few percent of one core.

    In a sanitizer build, that is less than one worker needs, so the thread is preempted inside the worker.
    """
    run = ScenarioRun(tmp_path / "run", STORM_SCENARIO)
    run.wait_until_started()
    wait_until(lambda: len(find_worker_thread_ids(run)) == WORKER_COUNT)  # Each thread sets its own name.
    thread_ids = find_worker_thread_ids(run)
    cores = {min(os.sched_getaffinity(thread_ids[0]))}
    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as busy_loop:
        try:
            os.sched_setaffinity(busy_loop.pid, cores)
            os.sched_setaffinity(thread_ids[0], cores)
            os.setpriority(os.PRIO_PROCESS, thread_ids[0], os.getpriority(os.PRIO_PROCESS, 0) + 12)
            check_storm_results(run)
        finally:
            busy_loop.kill()
    shown_counts = Counter(
        row["session_id"]
        for row in run.read_table("outcomes")
        if row["outcome"] == "shown" and row["time_ns"] >= 5_000_000_000
    )
    if CAN_MEET_DEADLINES:
        with require_idle_cores(run):
            assert min(shown_counts[session_id] for session_id in range(8)) >= 10  # Of the last 120 frames.
