"""Promises 1 and 2 for each monitor, observer and camera, and what vuora.h promises about messages and permissions."""

from collections.abc import Iterator

import pandas as pd

from fleet_groups import LOGINS, PERMISSION_BITS
from fleet_record import CLOSED, FAILURES, FleetRecord, mark_instants
from records import MILLISECOND, SECOND, Finding, judge_cases

DEADLINE_NS = 250 * MILLISECOND
# docs/protocol.md shortens a client's deadline of 246 ms by at most 125.
MIN_LATE_AGE_NS = 121 * MILLISECOND
# The namespaces add this to a link's configured propagation delay, at most.
FORWARDING_DELAY_NS = MILLISECOND // 2
FRAME_STREAMS = ["video", "camera"]
CHANNELS = ["channel0", "channel15"]
FRAME_KEY = ["desktop_instance", "stream", "number"]
MESSAGE_KEY = ["origin", "stream", "sequence"]
# No workload gives cause for these.
IMPOSSIBLE_REASONS = [
    *("unknown", "encoder_skipped", "encoder_dropped", "authentication_failed", "frame_too_large"),
    *("desktop_restarted", "client_restarted"),
]


def has_permission(rows: pd.DataFrame, name: str, column: str = "permissions") -> pd.Series:
    return (rows[column].fillna(0).astype(int) & PERMISSION_BITS[name]) > 0


def join_frames(run: FleetRecord) -> pd.DataFrame:
    """Returns each outcome with the frame that was submitted under its index."""
    sent = run.sent[run.sent.stream.isin(FRAME_STREAMS)][[*FRAME_KEY, "time_ns", "value", "keyframe", "monitor"]]
    sent = sent.rename(columns={"time_ns": "begin_ns", "value": "reference"})
    outcomes = run.received[run.received.stream.isin(FRAME_STREAMS)].rename(columns={"time_ns": "end_ns"})
    return outcomes.merge(sent, on=FRAME_KEY, how="left", suffixes=("", "_sent"))


def check_contents(run: FleetRecord) -> Iterator[Finding]:
    fields = ["size_bytes", "checksum", "keyframe", "monitor", "desktop_instance"]
    cases = run.received.query("size_bytes > 0 or label == 'shown'").merge(
        run.sent[[*MESSAGE_KEY, *fields, "number"]], on=MESSAGE_KEY, how="left", suffixes=("", "_sent")
    )
    holds = (cases.number == cases.number_sent) | ~cases.stream.isin(FRAME_STREAMS)
    for field in fields:
        holds &= cases[field] == cases[f"{field}_sent"]
    yield judge_cases("content", cases, holds)


def check_outcomes(run: FleetRecord) -> Iterator[Finding]:
    frames = join_frames(run)
    yield judge_cases("frame_order", frames, frames.groupby("instance").number.diff().fillna(1) == 1)
    cases = frames[frames.role != "observer"].groupby("instance").head(1)
    yield judge_cases("first_outcome", cases, cases.number == 0)
    yield judge_cases("frame_monitor", frames, (frames.monitor == frames.monitor_sent) | (frames.monitor == -1))

    last_sent = run.sent[run.sent.stream.isin(FRAME_STREAMS)].groupby(FRAME_KEY[:2], observed=True).number.max()
    cases = frames.groupby("instance").tail(1).join(last_sent, on=FRAME_KEY[:2], rsuffix="_last")
    cases = cases[cases.group != LOGINS.name]
    yield judge_cases("last_outcome", cases, cases.number == cases.number_last)

    decoded = frames.query("size_bytes > 0").groupby(["instance", "number"]).end_ns.min().rename("reference_ns")
    frames = frames.join(decoded, on=["instance", "reference"])
    is_decodable = (frames.keyframe_sent == 1) | (frames.reference_ns <= frames.end_ns)
    is_decoded, has_reason = frames.size_bytes > 0, frames.label == "reference_lost"
    yield judge_cases("reference_decoded", frames[is_decoded], is_decodable[is_decoded])
    yield judge_cases("reason_reference_lost", frames[has_reason], ~is_decodable[has_reason])


def check_reasons(run: FleetRecord) -> Iterator[Finding]:
    frames = join_frames(run)
    lost = frames.query("label != 'shown'")
    holds = ~lost.label.isin(IMPOSSIBLE_REASONS)
    holds &= (lost.label != "gateway_failed") | run.find_faults(lost, run.list_outages(), 2)
    holds &= (lost.label != "late") | (lost.end_ns - lost.begin_ns - lost.delay_ns >= MIN_LATE_AGE_NS)
    yield judge_cases("reason_is_true", lost, holds)

    reports = run.tables["notices"].query("stream == 'frame_lost'")
    yield judge_cases("loss_reported_once", reports, ~reports.duplicated(["instance", "number"]))
    shown = run.shown.query("role == 'client'").groupby(["desktop_instance", "number"]).time_ns.min().rename("shown_ns")
    cases = reports.query("label != 'session_closed'").join(shown, on=["instance", "number"])
    yield judge_cases("reported_loss_is_true", cases, cases.shown_ns.isna())

    cases = frames.query("label == 'shown'").dropna(subset="begin_ns")
    yield run.judge_durations("show_deadline", cases, DEADLINE_NS + cases.delay_ns + FORWARDING_DELAY_NS)


def check_ages(run: FleetRecord) -> Iterator[Finding]:
    """No clocks agree, so an `age_ns` may be wrong by the path's delay, and by what a queue adds to a round trip."""
    cases = run.received[run.received.stream.isin([*FRAME_STREAMS, "audio"]) & (run.received.size_bytes > 0)]
    cases = cases.merge(run.sent[[*MESSAGE_KEY, "time_ns"]].rename(columns={"time_ns": "begin_ns"}), on=MESSAGE_KEY)
    cases = cases.rename(columns={"time_ns": "end_ns"})
    error_ns = (cases.end_ns - cases.begin_ns - cases.value).abs()
    yield run.judge_misses("age_is_true", cases, error_ns - cases.delay_ns - DEADLINE_NS / 2)


def check_send_deadline(run: FleetRecord) -> Iterator[Finding]:
    receivers = run.ends.query(f"role != 'desktop' and transport == 'native' and group != '{LOGINS.name}'")
    fragments = run.tables["wire"].query("frame_index >= 0 and is_udp")
    cases = fragments.groupby(["session_id", "frame_index", "gateway"], observed=True).time_ns.max()
    cases = cases.reset_index(name="end_ns").rename(columns={"frame_index": "number"})
    captures = run.sent.query("stream == 'video'")[["desktop_instance", "number", "time_ns"]]
    cases = cases.merge(receivers[["session_id", "desktop_instance"]]).merge(captures)
    cases = cases.rename(columns={"time_ns": "begin_ns"})
    # SIGSTOP can fall between a gateway's last reading of the clock and its send call.
    pauses = run.list_faults("pause", "stall", "backup")
    is_resumed = run.find_faults(cases.assign(begin_ns=cases.end_ns), pauses, 0.002, by_gateway=True)
    yield run.judge_durations("send_deadline", cases[~is_resumed], DEADLINE_NS)


def check_messages(run: FleetRecord) -> Iterator[Finding]:
    received = run.received[~run.received.stream.isin(FRAME_STREAMS)]
    steps = received.groupby(["instance", "origin", "stream"], observed=True).sequence.diff().fillna(1)
    holds = (steps >= 1) | (steps == 0) & received.stream.isin(["cursor", "cursor_shape"])
    yield judge_cases("message_order", received, holds)
    resets = run.tables["notices"].query("stream == 'channel_reset'")
    sent = run.sent.join(received.groupby(MESSAGE_KEY, observed=True).time_ns.min().rename("end_ns"), on=MESSAGE_KEY)
    cases = sent[sent.stream.isin(CHANNELS)]
    yield judge_cases("channel_delivery", cases, cases.end_ns.notna() & ~cases.instance.isin(resets.instance))

    # The desktop discards the input of an end that does not own it, which it may learn only after an outage.
    notices = run.tables["notices"]
    unconfirmed = notices.query("stream == 'unconfirmed'")
    shared_instances = notices.query("stream == 'ownership'").desktop_instance
    cases = sent[(sent.stream == "input") & ~sent.desktop_instance.isin(shared_instances)]
    cases = cases.join(
        unconfirmed.groupby(["instance", "number"]).time_ns.min().rename("report_ns"), on=["instance", "number"]
    )
    yield judge_cases("input_delivery", cases, cases.end_ns.notna() | cases.report_ns.notna())
    cases = mark_instants(unconfirmed[~unconfirmed.desktop_instance.isin(shared_instances)])
    yield judge_cases("unconfirmed_has_outage", cases, run.find_faults(cases, run.list_faults(*FAILURES, "drain"), 5))

    streams = run.sent[run.sent.stream.isin(["cursor", "cursor_shape"])].groupby(["instance", "stream"], observed=True)
    receivers = run.ends[(run.ends.role != "desktop") & has_permission(run.ends, "watch")]
    cases = streams.tail(1)[["desktop_instance", "stream", "sequence"]].merge(
        receivers[["desktop_instance", "instance"]]
    )
    newest = received.groupby(["instance", "stream"], observed=True).sequence.last().rename("newest")
    cases = cases.join(newest, on=["instance", "stream"])
    yield judge_cases("cursor_newest", cases, cases.newest == cases.sequence)


def check_audio(run: FleetRecord) -> Iterator[Finding]:
    """docs/repair.md: at 2% of independent loss, under 0.1% of the audio is lost while no gateway fails."""
    sent = mark_instants(run.sent.query("stream == 'audio' and role != 'observer' and time_ns > 0"))
    sent = sent[~run.find_faults(sent.assign(end_ns=sent.end_ns + SECOND), run.list_faults(), 4)]
    # A tunnel hides the loss, which the sender then has to measure again.
    sent = sent[~run.find_faults(sent, run.list_faults("no_udp_clients"), 10)]
    sent = sent[run.measure_stalls(sent.time_ns - 100 * MILLISECOND, sent.time_ns + DEADLINE_NS) < 20 * MILLISECOND]
    received = run.received.query("stream == 'audio' and label == 'other_end' and role != 'observer'")
    sent = sent.join(
        received.groupby(["origin", "sequence"]).time_ns.min().rename("received_ns"), on=["origin", "sequence"]
    )
    cases = sent.groupby(["group", "role"]).received_ns.agg(sent_count="size", received_count="count").reset_index()
    yield judge_cases("audio_loss", cases, cases.received_count >= 0.999 * cases.sent_count - 2)
    cases = run.received.query("stream == 'audio'").eval("offset = number - sequence")
    yield judge_cases("audio_index", cases, cases.groupby(["instance", "origin"]).offset.diff().fillna(0) == 0)


def check_permissions(run: FleetRecord) -> Iterator[Finding]:
    cases = run.received.query("role == 'observer' and size_bytes > 0")
    holds = cases.stream.isin(["video", "cursor", "cursor_shape"]) & has_permission(cases, "watch")
    holds |= (cases.stream == "audio") & has_permission(cases, "listen")
    yield judge_cases("observer_receives", cases, holds)
    notices = run.tables["notices"].query("stream == 'observer'").sort_values("time_ns")
    first_rows = cases.groupby("instance").head(1).join(run.ends.name, on="instance")
    first_rows = first_rows.join(notices.groupby("number").first()[["time_ns", "value"]], on="name", rsuffix="_named")
    holds = (first_rows.time_ns_named < first_rows.time_ns + MILLISECOND) & (
        first_rows.value_named == first_rows.permissions
    )
    yield judge_cases("observer_named", first_rows, holds)

    received = run.received.query("size_bytes > 0").join(
        run.ends[["role", "permissions", "name"]], on="origin", rsuffix="_origin"
    )
    cases = received.query("role_origin == 'observer'")
    is_own_stream = (cases.stream == "input") | (cases.stream == "audio") & (cases.label == "observer")
    holds = (cases.role == "desktop") & has_permission(cases, "input", "permissions_origin") & is_own_stream
    yield judge_cases("observer_sends", cases, holds)

    # Each session has at most one observer with the permission.
    owners = notices[has_permission(notices, "input", "value")]
    owners = owners[["time_ns", "instance"]].assign(owner=owners.number.where(owners.label == "has_input", 0))
    inputs = received.query("stream == 'input'").sort_values("time_ns")
    cases = pd.merge_asof(inputs, owners, on="time_ns", by="instance").fillna({"owner": 0})
    yield judge_cases("input_owner", cases, cases.owner == cases["name"])


def check_processes(run: FleetRecord) -> Iterator[Finding]:
    exits = run.tables["exits"]
    yield judge_cases("gateway_exit_code", exits, exits.exit_code == exits.expected_code)
    yield judge_cases("end_exit_code", run.ends, run.ends.exit_code == 0)
    cases = run.states.query(f"value == {CLOSED} and group != '{LOGINS.name}'")
    yield judge_cases("stays_open", cases, (cases.time_ns > run.idle_ns) & (cases.label == "session_closed"))


CHECKS = [
    *(check_contents, check_outcomes, check_reasons, check_ages, check_send_deadline),
    *(check_messages, check_audio, check_permissions, check_processes),
]
