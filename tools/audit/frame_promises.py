"""Promises 1, 2 and 5: the outcome and the age of each frame, and the time to resume."""

from collections.abc import Iterator

import pandas as pd

from records import FRAME_KEY, KILL_DELAY_NS, MILLISECOND, SECOND, Finding, Run, judge_cases

DEADLINE_NS = 250 * MILLISECOND
RESUME_LIMIT_NS = 2 * SECOND


def check_outcomes(run: Run) -> Iterator[Finding]:
    captured, shown = run.tables["captured"], run.shown
    counts = pd.concat({name: run.tables[name].value_counts(FRAME_KEY) for name in ("captured", "outcomes")}, axis=1)
    yield judge_cases("1 one_outcome", counts, (counts == 1).all(axis=1))
    steps = shown.groupby("session_id")[["frame_index", "time_ns"]].diff().fillna(1)
    yield judge_cases("1 frame_order", shown, (steps.frame_index > 0) & (steps.time_ns >= 0))
    yield judge_cases("1 checksum", shown, shown.checksum == shown.checksum_captured)

    ticks = captured.sort_values(FRAME_KEY).join(run.sessions.group, on="session_id")
    ticks["gap_ns"] = ticks.groupby("session_id").capture_ns.diff().fillna(1)
    is_regular = ticks.gap_ns.between(1, 17 * MILLISECOND)
    for event in run.list_events("restart_desktops"):
        spans_restart = (ticks.capture_ns - event["end_ns"]).between(0, ticks.gap_ns)
        is_regular |= (ticks.group == event["group"]) & spans_restart
    yield judge_cases("1 every_tick_recorded", ticks, is_regular)


def check_references(run: Run) -> Iterator[Finding]:
    decode_times_ns = run.decoded.groupby(FRAME_KEY).time_ns.min().rename("reference_time_ns")
    frames = run.frames.join(decode_times_ns, on=["session_id", "reference_index"])
    has_reference = frames.reference_time_ns <= frames.time_ns
    for event in run.list_events("restart_clients"):
        spans_restart = (frames.reference_time_ns < event["end_ns"]) & (frames.time_ns > event["end_ns"])
        has_reference &= ~((frames.group == event["group"]) & spans_restart)
    is_shown = frames.outcome == "shown"
    yield judge_cases("1 reference_decoded", frames[is_shown], (has_reference | (frames.keyframe == 1))[is_shown])
    has_reason = frames.reason == "reference_lost"
    yield judge_cases(
        "1 reason_reference_lost", frames[has_reason], (~has_reference & (frames.keyframe == 0))[has_reason]
    )


def check_reasons(run: Run) -> Iterator[Finding]:
    lost = run.frames.query("outcome != 'shown'")
    yield judge_cases(
        "1 reason_given", lost, (lost.outcome == "lost") & lost.reason.notna() & (lost.reason != "unknown")
    )
    frames = run.frames
    yield judge_cases(
        "1 reason_encoder_skipped", frames, (frames.size_bytes == 0) == (frames.reason == "encoder_skipped")
    )
    cases = lost.query("reason == 'network_loss'")
    yield judge_cases("1 reason_network_loss", cases, cases.session_id.isin(run.tables["relay_drops"].session_id))
    for group, late in lost.query("reason == 'late'").groupby("group"):
        # Without agreeing clocks, a client knows a frame's age only to within a round trip.
        round_trip_ns = 2 * run.get_link(group)["delay_ms"] * MILLISECOND
        yield judge_cases("1 reason_late", late, late.age_ns >= DEADLINE_NS - round_trip_ns)
    cases = lost.query("reason == 'gateway_failed'")
    is_near_fault = pd.Series(False, index=cases.index)
    for fault in run.list_gateway_faults():
        is_near_fault |= (cases.capture_ns - fault["time_ns"]).between(-SECOND, RESUME_LIMIT_NS)
    yield judge_cases("1 reason_gateway_failed", cases, is_near_fault)


def check_deadlines(run: Run) -> Iterator[Finding]:
    sends = run.tables["sends"].merge(run.tables["captured"][[*FRAME_KEY, "capture_ns"]], on=FRAME_KEY, how="left")
    yield judge_cases("2 one_send_row", sends, ~sends.duplicated([*FRAME_KEY, "gateway"]))
    sent = sends.dropna(subset="first_send_ns")
    yield judge_cases(
        "2 send_times_ordered", sent, sent.eval("capture_ns <= enqueue_ns <= first_send_ns <= last_send_ns")
    )
    yield judge_cases("2 send_deadline", sent, sent.last_send_ns - sent.capture_ns <= DEADLINE_NS)
    queued = sends.dropna(subset="dequeue_ns")
    queue_ns = queued.dequeue_ns - queued.enqueue_ns
    for pause in run.list_gateway_faults(action="pause_gateway"):
        # A stopped process cannot empty its queue. `send_deadline` shows that it sends none of it afterwards.
        queue_ns = queue_ns.mask(
            (queued.gateway == pause["gateway"])
            & (queued.enqueue_ns < pause["end_ns"])
            & (queued.dequeue_ns > pause["time_ns"]),
            0,
        )
    yield judge_cases("2 queue_time", queued, queue_ns <= DEADLINE_NS)
    yield judge_cases("2 show_deadline", run.shown, run.shown.age_ns.between(0, DEADLINE_NS))
    shown = run.shown.merge(sent[[*FRAME_KEY, "gateway", "first_send_ns"]], how="left")
    for kill in run.list_events("kill_gateway"):
        # A gateway writes a frame's row after the send call, and a kill can fall between the two.
        is_open = (kill["time_ns"] - shown.capture_ns).between(-KILL_DELAY_NS, DEADLINE_NS)
        is_open &= shown.time_ns > kill["time_ns"]
        shown = shown[~(is_open & (shown.gateway == kill["gateway"]))]
    yield judge_cases("2 shown_was_sent", shown, shown.first_send_ns <= shown.time_ns)


def check_resumption(run: Run) -> Iterator[Finding]:
    shown = run.shown.assign(previous_gateway=run.shown.groupby("session_id").gateway.shift())
    moves = shown.dropna(subset="previous_gateway").query("gateway != previous_gateway")
    # A late keyframe is decoded, so frames after it may be shown. Only a shown keyframe ends the resume time.
    decoded = run.decoded
    visit_indexes = decoded.groupby("session_id").gateway.transform(lambda gateways: gateways.diff().ne(0).cumsum())
    has_keyframe = decoded.groupby(["session_id", visit_indexes]).keyframe.cummax()
    yield judge_cases("5 resume_keyframe", moves, has_keyframe[moves.index] == 1)
    has_cause = pd.Series(False, index=moves.index)
    for fault in run.list_gateway_faults():
        last_shown = shown[shown.time_ns <= fault["time_ns"]].groupby("session_id")[["gateway", "group"]].last()
        is_departure = (moves.previous_gateway == fault["gateway"]) & (moves.time_ns > fault["time_ns"])
        keyframes = shown.query(f"keyframe == 1 and gateway != {fault['gateway']} and time_ns > {fault['time_ns']}")
        resume_ns = keyframes.groupby("session_id").time_ns.min() - fault["time_ns"]
        affected = last_shown.assign(fault_s=fault["at_s"], resume_ns=resume_ns)[last_shown.gateway == fault["gateway"]]
        yield judge_cases("5 resume_time", affected, affected.resume_ns <= RESUME_LIMIT_NS)
        has_cause |= is_departure & (moves.time_ns <= fault["time_ns"] + RESUME_LIMIT_NS)
    for event in run.list_events("restart_clients", "restart_desktops"):
        has_cause |= (moves.group == event["group"]) & (moves.time_ns - event["end_ns"]).between(0, RESUME_LIMIT_NS)
    yield judge_cases("5 move_has_cause", moves, has_cause)


def check_messages(run: Run) -> Iterator[Finding]:
    messages = run.tables["messages"].dropna(subset="received_ns").sort_values("message_index")
    step_ns = messages.groupby(["session_id", "channel"]).received_ns.diff().fillna(0)
    yield judge_cases("1 message_order", messages, (step_ns >= 0) & (messages.received_ns >= messages.sent_ns))


def check_event_times(run: Run) -> Iterator[Finding]:
    cases = run.tables["events"].join(
        pd.DataFrame(run.scheduled_events, columns=["at_s", "action"]), rsuffix="_planned"
    )
    is_on_time = (cases.time_ns - cases.at_s * SECOND).between(-1, DEADLINE_NS)
    yield judge_cases("interface events", cases, is_on_time & (cases.action == cases.action_planned))


CHECKS = [
    check_event_times,
    check_outcomes,
    check_references,
    check_reasons,
    check_messages,
    check_deadlines,
    check_resumption,
]
