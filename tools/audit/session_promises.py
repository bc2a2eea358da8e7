"""What the README, vuora.h and docs/admin-api.md promise about messages, revocations and processes."""

from collections.abc import Iterator

import numpy as np

from records import FAULTS, MILLISECOND, RESTARTS, SECOND, SESSION_OUTAGES, STATE_CLOSED, Finding, Run, judge_cases

MESSAGE_KEY = ["session_id", "kind", "message_index"]
MAX_FREEZE_NS = 167 * MILLISECOND
MAX_CHANNEL_IDLE_NS = 2 * SECOND
# docs/operations.md: a revocation spreads within about 2 s, and a gateway closes the session within another second.
REVOCATION_LIMIT_NS = 3 * SECOND


def check_messages(run: Run) -> Iterator[Finding]:
    sent, received = (
        run.tables[name]
        .join(run.sessions[["group", "delay_ns", "is_light"]], on="session_id")
        .eval("begin_ns = time_ns\nend_ns = time_ns")
        .drop(columns="gateway")
        for name in ("sent", "received")
    )
    resets, received = received.query("kind == 'channel_reset'"), received.query("kind != 'channel_reset'")
    index_steps = received.groupby(["session_id", "role", "kind"]).message_index.diff().fillna(1)
    # The newest cursor update is sent again after a move.
    yield judge_cases("message_order", received, index_steps >= (received.kind != "cursor"))
    cases = received.join(sent.set_index(MESSAGE_KEY).checksum, on=MESSAGE_KEY, rsuffix="_sent")
    # An end prints a message's row after it has sent the message, and a kill can fall between the two.
    cases = cases[cases.checksum_sent.notna() | ~run.find_overlaps(cases, RESTARTS, 0)]
    yield judge_cases("message_checksum", cases, cases.checksum == cases.checksum_sent)
    yield judge_cases("channel_reset", resets, run.find_overlaps(resets, RESTARTS, 2 * SECOND))

    for name in ("received", "unconfirmed"):
        sent = sent.join(run.tables[name].groupby(MESSAGE_KEY).time_ns.min().rename(f"{name}_ns"), on=MESSAGE_KEY)
    cases = sent[~sent.kind.isin(["cursor", "audio"])].eval(f"end_ns = time_ns + {5 * SECOND}")
    is_interrupted = run.find_overlaps(cases, ("client_restart", "revocation"), REVOCATION_LIMIT_NS)
    is_interrupted |= run.find_overlaps(cases, ("desktop_restart",), 2 * SECOND) & (cases.kind != "input")
    is_reported = cases.unconfirmed_ns.notna() & run.find_overlaps(cases, RESTARTS, 2 * SECOND)
    cases = cases.assign(holds=cases.received_ns.notna() | is_reported)[~is_interrupted]
    # Machine stalls stop the links too. A channel gets only what video leaves, so its tail can miss the close.
    is_tail = cases.groupby(["instance", "kind"]).received_ns.bfill().isna() & (cases.kind != "input")
    has_stalled = run.find_machine_faults(cases.begin_ns, cases.end_ns)
    # Once video has ended, the channel must make progress until the close, except during those stalls.
    (idle_event,) = run.list_events("idle")
    close_ns = cases.session_id.map(run.tables["states"].groupby("session_id").time_ns.max())
    progress_ns = np.fmax(idle_event.begin_ns, cases.groupby(["instance", "kind"]).received_ns.transform("max"))
    cases["idle_ns"] = close_ns - progress_ns - run.measure_stalls(progress_ns, close_ns)
    is_progressing = cases.idle_ns < MAX_CHANNEL_IDLE_NS
    yield judge_cases("reliable_delivery", cases, cases.holds, is_tail & has_stalled & is_progressing)

    cursors = sent.query("kind == 'cursor'")
    cursors = cursors.assign(end_ns=cursors.groupby("session_id").received_ns.bfill())
    cases = cursors[cursors.session_id.map(run.sessions.revoked_ns).isna()].groupby("session_id").tail(1)
    yield judge_cases("cursor_newest", cases, cases.received_ns.notna())
    cases = cursors[cursors.is_light].assign(gateway=lambda rows: run.tables["sent"].gateway[rows.index])
    cases = cases[~run.find_overlaps(cases, (*FAULTS, *SESSION_OUTAGES, "stall"), 0)]
    yield run.judge_durations("cursor_freeze", cases, MAX_FREEZE_NS + cases.delay_ns)


def check_revocations(run: Run) -> Iterator[Finding]:
    states = run.tables["states"]
    for event in run.list_events("revocation"):
        ends = states[states.session_id.map(run.sessions.group) == event.group].groupby("instance")
        cases = ends.last().assign(begin_ns=event.end_ns, start_ns=ends.time_ns.min())
        cases["end_ns"] = cases.time_ns.where((cases.state == STATE_CLOSED) & (cases.cause == "session_revoked"))
        yield run.judge_durations("revocation_closes", cases.query("start_ns < begin_ns"), REVOCATION_LIMIT_NS)
        cases = cases.query("start_ns >= begin_ns")
        yield judge_cases("revocation_persists", cases, ~cases.session_id.isin(run.captured.session_id))


def check_processes(run: Run) -> Iterator[Finding]:
    exits, log = run.tables["exits"], run.tables["log"]
    yield judge_cases("exit_code", exits, exits.exit_code == exits.expected_code)
    yield judge_cases("log_has_no_token", log, ~log.line.str.contains("vuora1_"))


CHECKS = [check_messages, check_revocations, check_processes]
