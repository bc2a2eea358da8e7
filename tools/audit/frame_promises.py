"""Promises 1, 2 and 5: the outcome and the age of each frame, the time to resume, and the age of the picture."""

from collections.abc import Iterator
from typing import Any

import numpy as np
import pandas as pd

from ledger_promises import count_link_traffic
from records import (
    FAULTS,
    FRAME_KEY,
    GRAY_WINDOW_NS,
    MILLISECOND,
    RESTARTS,
    SECOND,
    SESSION_OUTAGES,
    STATE_ACTIVE,
    Finding,
    Run,
    judge_cases,
)

DEADLINE_NS = 250 * MILLISECOND
# No clocks agree, so docs/protocol.md lets a client on a steady path call a frame late from this age.
MIN_LATE_AGE_NS = 221 * MILLISECOND
RESUME_LIMIT_NS = 2 * SECOND
GRAY_RESUME_LIMIT_NS = 3 * SECOND
MAX_PICTURE_AGE_NS = 2 * SECOND
FIRST_PICTURE_LIMIT_NS = 5 * SECOND
MAX_REROUTE_NS = 5 * SECOND
# A stall of this length permits no reroute.
TOLERATED_STALL_NS = 40 * MILLISECOND
# A reroute follows the start of its stall within this time.
MAX_REROUTE_DELAY_NS = 600 * MILLISECOND
REROUTE_CAUSES = ["reroute", "reroute_return"]
PLANNED_CAUSES = ("drain", "overload", "rebalance", "count")
# The causes of a move from a gateway that stalls.
STALL_CAUSES = ["gateway_degraded", "gateway_silent", "client_report"]
# The events of which one must precede a loss with that reason. No workload gives cause for the reasons that have none.
REASON_EVENTS = {
    "gateway_failed": FAULTS,
    "client_restarted": ("client_restart",),
    "desktop_restarted": ("desktop_restart",),
    "session_closed": ("revocation",),
    **dict.fromkeys(["unknown", "encoder_skipped", "encoder_dropped", "authentication_failed", "frame_too_large"], ()),
}


def check_outcomes(run: Run) -> Iterator[Finding]:
    outcomes = run.tables["outcomes"]
    yield judge_cases("1 frame_order", outcomes, outcomes.groupby("instance").frame_index.diff().fillna(1) == 1)
    cases = run.captured.join(outcomes.value_counts(FRAME_KEY).rename("outcome_count"), on=FRAME_KEY)
    cases = cases[~(cases.capture_ns > cases.session_id.map(run.sessions.revoked_ns) - DEADLINE_NS)]
    # No client gets the frames between one that is killed and its successor.
    last_indexes = outcomes.groupby("session_id").frame_index.shift()
    for first in outcomes.assign(last_index=last_indexes).groupby("instance").head(1).itertuples():
        is_in_gap = cases.frame_index.between(first.last_index, first.frame_index)
        cases = cases[~(is_in_gap & (cases.session_id == first.session_id))]
    yield judge_cases("1 has_outcome", cases, cases.outcome_count > 0)
    cases = run.frames.query("size_bytes > 0 or outcome == 'shown'")
    # A desktop prints a frame's row after it has submitted the frame, and a kill can fall between the two.
    intervals = cases.assign(begin_ns=cases.time_ns, end_ns=cases.time_ns)
    cases = cases[cases.capture_ns.notna() | ~run.find_overlaps(intervals, ("desktop_restart",), 0)]
    yield judge_cases(
        "1 checksum", cases, cases.eval("checksum == checksum_captured and keyframe == keyframe_captured")
    )


def check_references(run: Run) -> Iterator[Finding]:
    decode_times_ns = run.decoded.groupby(["instance", "frame_index"]).time_ns.min().rename("reference_time_ns")
    frames = run.frames.dropna(subset="capture_ns").join(decode_times_ns, on=["instance", "reference_index"])
    is_decodable = (frames.reference_time_ns <= frames.time_ns) | (frames.keyframe_captured == 1)
    is_decoded, has_reason = frames.size_bytes > 0, frames.outcome == "reference_lost"
    yield judge_cases("1 reference_decoded", frames[is_decoded], is_decodable[is_decoded])
    yield judge_cases("1 reason_reference_lost", frames[has_reason], ~is_decodable[has_reason])


def check_reasons(run: Run) -> Iterator[Finding]:
    frames = run.frames.assign(begin_ns=run.frames.capture_ns.fillna(run.frames.time_ns), end_ns=run.frames.time_ns)
    for reason, actions in REASON_EVENTS.items():
        cases = frames[frames.outcome == reason].drop(columns="gateway")
        yield judge_cases("1 reason_has_event", cases, run.find_overlaps(cases, actions, RESUME_LIMIT_NS))
    traffic = count_link_traffic(run)
    drop_counts = (traffic.kernel_sent - traffic.kernel_received).datagram_count.groupby("address").sum()
    cases = frames.query("outcome == 'network_loss'").join(run.sessions.address, on="session_id")
    yield judge_cases(
        "1 reason_network_loss", cases, cases.groupby("address").cumcount() < cases.address.map(drop_counts)
    )
    cases = frames.query("outcome == 'late'")
    yield judge_cases("1 reason_late", cases, cases.age_ns >= MIN_LATE_AGE_NS)


def check_deadlines(run: Run) -> Iterator[Finding]:
    last_sends = run.tables["wire"].query("frame_index >= 0").groupby([*FRAME_KEY, "gateway"]).time_ns.max()
    cases = last_sends.reset_index(name="end_ns").merge(run.captured).rename(columns={"capture_ns": "begin_ns"})
    yield run.judge_durations("2 send_deadline", cases, DEADLINE_NS)
    # This also fails if a change of the datagram format hides fragments from `send_deadline`.
    sizes = run.tables["wire"].groupby([*FRAME_KEY, "gateway"]).wire_bytes.sum()
    cases = run.shown.join(sizes, on=[*FRAME_KEY, "gateway"])
    # A frame's `gateway` is the primary when it was shown. After a move, the previous one finishes earlier frames.
    previous_gateways = cases.groupby("session_id").gateway.shift()
    is_change = previous_gateways.notna() & (previous_gateways != cases.gateway)
    change = cases[["session_id"]].assign(
        gateway=previous_gateways.where(is_change), change_ns=cases.time_ns.where(is_change)
    )
    change = change.groupby("session_id").ffill().fillna(-1).astype("int64")
    previous_sizes = cases[FRAME_KEY].assign(gateway=change.gateway).join(sizes, on=[*FRAME_KEY, "gateway"]).wire_bytes
    cases["wire_bytes"] = np.fmax(cases.wire_bytes, previous_sizes.where(cases.capture_ns < change.change_ns))
    cases = cases[~cases.session_id.map(run.sessions.address).isin(run.tables["tunnels"].address)]
    yield judge_cases("2 shown_was_sent", cases, cases.wire_bytes > cases.size_bytes)
    cases = run.shown.rename(columns={"capture_ns": "begin_ns", "time_ns": "end_ns"}).dropna(subset="begin_ns")
    yield run.judge_durations("2 show_deadline", cases, DEADLINE_NS + cases.delay_ns)
    cases = run.frames.groupby("session_id").tail(1).join(run.sessions.revoked_ns, on="session_id")
    cases = cases[cases.revoked_ns.isna()]
    yield judge_cases("2 screen_refresh", cases, cases.outcome == "shown")


def list_affected_sessions(run: Run, fault: Any) -> pd.DataFrame:
    """Returns the sessions that the gateway of `fault` carried at its start, each with its time to resume."""
    states = (
        run.tables["states"].query(f"role == 'desktop' and time_ns <= {fault.begin_ns}").groupby("session_id").last()
    )
    sessions = run.sessions.loc[states.query(f"state == {STATE_ACTIVE} and gateway == {fault.gateway}").index]
    limit_ns = GRAY_RESUME_LIMIT_NS if fault.action == "gray" else RESUME_LIMIT_NS
    limits_ns = limit_ns + 8 * sessions.delay_ns.where(sessions.delay_ms > 150, 0)
    return sessions[["group"]].assign(
        action=fault.action, gateway=fault.gateway, begin_ns=fault.begin_ns, limit_ns=limits_ns
    )


def list_resumptions(run: Run) -> Iterator[pd.DataFrame]:
    for fault in run.list_events(*FAULTS):
        keyframes = run.shown.query(f"keyframe == 1 and gateway != {fault.gateway} and time_ns > {fault.begin_ns}")
        yield list_affected_sessions(run, fault).join(keyframes.groupby("session_id").time_ns.min().rename("end_ns"))


def list_activations(run: Run) -> pd.DataFrame:
    """Returns the desktops' `active` states, each with the previous and the next one of its process."""
    states = run.tables["states"].query(f"role == 'desktop' and state == {STATE_ACTIVE}")
    neighbors = states.groupby("instance")[["time_ns", "gateway", "cause"]]
    states = states.join(neighbors.shift().add_prefix("previous_")).join(neighbors.shift(-1).add_prefix("next_"))
    return states.assign(origin_gateway=neighbors.shift(2).gateway).join(run.sessions.group, on="session_id")


def has_required_keyframe(run: Run, activations: pd.DataFrame, first: Any) -> bool:
    """`first` is the first frame that a session decoded with a new primary. Frames may continue until that gateway's
    keyframe. Only a reroute that returns needs none, and a drain or a balancing move that lost no frame."""
    if first.keyframe == 1:
        return True
    frames = run.frames[run.frames.session_id == first.session_id]
    earlier = frames[(frames.time_ns <= first.time_ns) & (frames.frame_index < first.frame_index)]
    matches = activations.query(f"session_id == {first.session_id} and gateway == {first.gateway}")
    matches = matches[(matches.gateway != matches.previous_gateway) & (matches.time_ns <= first.time_ns + DEADLINE_NS)]
    if not (earlier.size_bytes > 0).any() or matches.empty:
        return False
    activation = matches.loc[(matches.time_ns - first.time_ns).abs().idxmin()]
    # `resume_time` requires the keyframe after a fault, even if the session returns.
    if activation.cause == "reroute_return" or (activation.cause, activation.next_cause) == tuple(REROUTE_CAUSES):
        return True
    # Either gateway may have had the frames up to the activation.
    handover = frames[frames.frame_index >= earlier.frame_index.iat[-1]]
    handover = handover[(handover.frame_index <= first.frame_index) | (handover.capture_ns < activation.time_ns)]
    if activation.cause in PLANNED_CAUSES and (handover.outcome == "shown").all():
        return True
    limit_ns = GRAY_RESUME_LIMIT_NS if activation.next_cause == "gateway_degraded" else RESUME_LIMIT_NS
    later = frames[frames.time_ns.between(first.time_ns, first.time_ns + limit_ns)]
    if activation.cause == "reroute" and pd.isna(activation.next_cause):
        return bool(frames.time_ns.max() < activation.time_ns + MAX_REROUTE_NS)
    return bool(((later.outcome == "shown") & (later.keyframe == 1) & (later.gateway == first.gateway)).any())


def check_resumption(run: Run) -> Iterator[Finding]:
    for cases in list_resumptions(run):
        yield run.judge_durations("5 resume_time", cases, cases.limit_ns)
    cases = run.decoded[run.decoded.groupby("session_id").gateway.diff() != 0]
    activations = list_activations(run)
    verdicts = [has_required_keyframe(run, activations, case) for case in cases.itertuples()]
    yield judge_cases("5 resume_keyframe", cases, pd.Series(verdicts, cases.index, dtype=bool))
    cases = run.frames.query("keyframe_captured == 1")
    yield judge_cases("5 keyframe_size", cases, cases.outcome != "keyframe_too_large")


def check_reroutes(run: Run, activations: pd.DataFrame) -> Finding:
    cases = activations[activations.cause == "reroute"]
    cases = cases.assign(gateway=cases.previous_gateway, begin_ns=cases.time_ns, end_ns=cases.time_ns)
    has_event = run.find_overlaps(cases, FAULTS, MAX_REROUTE_DELAY_NS)
    for stall in run.list_events("stall"):
        if stall.end_ns - stall.begin_ns > TOLERATED_STALL_NS:
            is_recent = cases.time_ns.between(stall.begin_ns, stall.end_ns + MAX_REROUTE_DELAY_NS)
            has_event |= is_recent & (cases.gateway == stall.gateway)
    # It must end in time: with a return, with a move that `move_has_cause` judges, or with its desktop's frames.
    last_capture_times_ns = run.tables["captured"].groupby("instance").capture_ns.max()
    is_brief = cases.next_time_ns.fillna(cases.instance.map(last_capture_times_ns)) - cases.time_ns <= MAX_REROUTE_NS
    has_stalled = run.measure_stalls(cases.time_ns - MAX_REROUTE_DELAY_NS, cases.time_ns) > TOLERATED_STALL_NS
    return judge_cases("5 reroute_has_cause", cases, has_event & is_brief, is_brief & has_stalled)


def check_moves(run: Run) -> Iterator[Finding]:
    activations = list_activations(run)
    yield check_reroutes(run, activations)
    follows_reroute = activations.previous_cause == "reroute"
    has_changed = activations.previous_gateway.notna() & (activations.previous_gateway != activations.gateway)
    is_return = follows_reroute & (activations.gateway == activations.origin_gateway)
    is_return &= activations.cause == "reroute_return"
    moves = activations[(has_changed | follows_reroute) & (activations.cause != "reroute") & ~is_return]
    # A reroute that becomes a move has left its gateway earlier.
    moves = moves[["session_id", "cause", "group"]].assign(
        begin_ns=moves.time_ns.where(has_changed, moves.previous_time_ns),
        end_ns=moves.time_ns,
        gateway=moves.previous_gateway.where(has_changed, moves.origin_gateway),
    )
    has_event = run.find_overlaps(moves, (*FAULTS, *RESTARTS, "drain", "slow_uplink"), RESUME_LIMIT_NS)
    is_for_load = moves.cause.isin(["overload", "rebalance"]) & (run.sessions.video_mbps.sum() > run.uplink_mbps)
    has_stalled = run.find_machine_faults(moves.begin_ns - GRAY_RESUME_LIMIT_NS, moves.end_ns)
    # Sessions must stay on a degraded gateway if the others are degraded alike.
    has_stalled &= ~(run.find_common_faults(moves.end_ns, GRAY_WINDOW_NS) & (moves.cause == "gateway_degraded"))
    yield judge_cases("5 move_has_cause", moves, has_event | is_for_load, has_stalled & moves.cause.isin(STALL_CAUSES))


def compute_picture_intervals(run: Run) -> pd.DataFrame:
    """Returns, for each frame, the time from its earliest possible arrival until it or a newer frame was shown."""
    frames = run.captured[[*FRAME_KEY, "capture_ns"]].join(
        run.sessions[["group", "delay_ns", "revoked_ns"]], on="session_id"
    )
    frames = frames.join(run.shown.groupby(FRAME_KEY).time_ns.min(), on=FRAME_KEY)
    end_ns = frames.groupby("session_id").time_ns.bfill().fillna(run.list_events("idle")[0].end_ns)
    frames = frames.assign(begin_ns=frames.capture_ns + frames.delay_ns, end_ns=end_ns)
    return frames[~(frames.begin_ns > frames.revoked_ns - DEADLINE_NS)]


def check_pictures(run: Run) -> Iterator[Finding]:
    cases = compute_picture_intervals(run)
    cases = cases[~cases.session_id.map(run.sessions.ignores_targets)].assign(exempt_ns=0)
    exemptions = [
        (event.begin_ns, cases.group.map({event.group: event.end_ns})) for event in run.list_events(*SESSION_OUTAGES)
    ]
    exemptions += [
        (fault.begin_ns, fault.begin_ns + cases.session_id.map(list_affected_sessions(run, fault).limit_ns))
        for fault in run.list_events(*FAULTS)
    ]
    for begin_ns, end_ns in exemptions:
        cases["exempt_ns"] += (np.minimum(cases.end_ns, end_ns) - cases.begin_ns.clip(begin_ns)).clip(0).fillna(0)
    yield run.judge_durations("5 picture_age", cases, MAX_PICTURE_AGE_NS + cases.exempt_ns)
    cases = run.sessions[["group"]].assign(
        begin_ns=run.tables["states"].groupby("session_id").time_ns.min(),
        end_ns=run.shown.groupby("session_id").time_ns.min(),
    )
    yield run.judge_durations("5 first_picture", cases[run.sessions.revoked_ns.isna()], FIRST_PICTURE_LIMIT_NS)


CHECKS = [
    check_outcomes,
    check_references,
    check_reasons,
    check_deadlines,
    check_resumption,
    check_moves,
    check_pictures,
]
