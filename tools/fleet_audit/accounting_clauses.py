"""Promise 4, and what docs/ledger.md and docs/admin-api.md promise about queries and events."""

from collections.abc import Iterator
from typing import Any

import numpy as np
import pandas as pd

from fleet_record import ACTIVE, HOST_LOSSES, FleetRecord
from ledger_promises import CHALLENGE_WIRE_BYTES, MAX_CHALLENGES_PER_DATAGRAM, SEND_CALL_LIMIT
from placement_clauses import REROUTE_CAUSES
from records import MILLISECOND, SECOND, Finding, judge_cases

FLOW_KEY = ["session_id", "gateway"]
EVENT_KEY = ["connection_id", "type", "epoch"]
STATES = ["delivered", "recovered", "dropped", "in_flight"]
KINDS = ["sent_video", "sent_repair", "sent_probe", "sent_message", "sent_channel", "sent_unclassified"]
SHOWN_COLUMNS = ["call", "account", "session_id", "epoch", "gateway", "record", "sent_bytes"]


def sum_columns(rows: pd.DataFrame, names: list[str], unit: str) -> pd.Series:
    return rows.reindex(columns=[f"{name}_{unit}" for name in names], fill_value=0).sum(axis=1)


def get_final_ledger(run: FleetRecord) -> pd.DataFrame:
    return run.select_rows("ledger_rows", run.select_calls("final_ledger").head(1))


def check_ledger_rows(run: FleetRecord) -> Iterator[Finding]:
    rows = run.tables["ledger_rows"]
    holds = pd.Series(True, rows.index)
    for unit in ("datagrams", "bytes"):
        holds &= rows[f"sent_{unit}"] == sum_columns(rows, STATES, unit)
    yield judge_cases("ledger_balance", rows[SHOWN_COLUMNS], holds)
    ledger = get_final_ledger(run)
    cases = ledger[SHOWN_COLUMNS]
    yield judge_cases(
        "ledger_closed", cases, (ledger.record != "open") & (sum_columns(ledger, ["in_flight"], "bytes") == 0)
    )
    yield judge_cases("ledger_kinds", cases, ledger.sent_bytes == sum_columns(ledger, KINDS, "bytes"))
    ends = run.ends.query("role != 'desktop'").groupby("session_id").first()
    yield judge_cases("ledger_account", cases, ledger.account == ledger.session_id.map(ends.group))
    expected = ledger.sent_bytes.where(ledger.session_id.map(ends.role) == "observer", 0)
    is_client_only = (ledger.sent_to_observers_bytes == 0) & (ledger.record == "may_lack_tail")
    yield judge_cases("ledger_observers", cases, (ledger.sent_to_observers_bytes == expected) | is_client_only)

    calls = run.calls[run.calls.purpose.str.match("final_|ledger_")].drop(columns="response")
    calls = calls.query("purpose not in ['ledger_minute', 'ledger_range']")
    yield judge_cases("final_query_answers", calls, calls.status == 200)
    sources = {
        **{
            f"gateway {row.gateway:.0f}": run.calls.loc[[row.Index]]
            for row in run.select_calls("final_ledger").itertuples()
        },
        **{purpose: run.select_calls(purpose) for purpose in ("ledger_page", "ledger_accounts", "final_archive")},
    }
    if (run.select_calls("ledger_minute", None).status == 200).all():
        sources["minutes"] = run.select_calls("ledger_minute")
    counts = list(ledger.filter(regex="_(bytes|datagrams|frames)$"))
    for source, source_calls in sources.items():
        key = ["account"] if source == "ledger_accounts" else FLOW_KEY
        totals = run.select_rows("ledger_rows", source_calls).groupby(key)[counts].sum()
        differences = totals.sub(ledger.groupby(key)[counts].sum(), fill_value=0)
        cases = differences.loc[:, differences.any()].assign(source=source)
        yield judge_cases("ledger_agreement", cases, ~differences.any(axis=1))


class WireCounts:
    """Bounds on the wire bytes of each native client and gateway, from the capture and nftables."""

    def __init__(self, run: FleetRecord) -> None:
        clients = run.ends.query("role != 'desktop' and transport == 'native'")
        wire = run.tables["wire"]
        self.datagrams = wire[wire.is_udp & wire.session_id.isin(clients.session_id)]
        self.flows = {
            key: (rows.time_ns.to_numpy(), np.append(0, rows.wire_bytes.cumsum()))
            for key, rows in self.datagrams.groupby(FLOW_KEY, observed=True)
        }
        self.session_ids = set(clients.session_id)
        streams = run.tables["kernel_sent"].query("protocol == 'tcp'")
        streams = streams.merge(wire.loc[~wire.is_udp, ["gateway", "address"]].drop_duplicates())
        challenges = run.tables["tunnel_arrivals"].eval(
            f"wire_bytes = arrival_count * {MAX_CHALLENGES_PER_DATAGRAM * CHALLENGE_WIRE_BYTES}"
        )
        tunnels = pd.concat([streams, challenges]).merge(clients[["session_id", "address"]].drop_duplicates())
        self.tunnelled = tunnels.groupby(FLOW_KEY).wire_bytes.sum()

    def count_bytes(self, key: tuple[str, int], times_ns: pd.Series | float) -> Any:
        times, totals = self.flows.get(key, (np.zeros(0), np.zeros(1, int)))
        return totals[times.searchsorted(times_ns)]

    def compare_answers(self, rows: pd.DataFrame, calls: pd.DataFrame) -> pd.DataFrame:
        """Returns each flow's `sent_bytes` in each of `calls`, and the wire's before its `lower_ns` and `upper_ns`."""
        rows = rows[rows.session_id.isin(self.session_ids)].assign(is_lower_bound=rows.record == "may_lack_tail")
        answers = dict(
            list(rows.groupby([*FLOW_KEY, "call"])[["sent_bytes", "is_lower_bound"]].sum().groupby(FLOW_KEY))
        )
        tables = []
        for key in sorted(self.flows.keys() | answers.keys()):
            answer = (
                answers[key].droplevel(FLOW_KEY) if key in answers else rows[["sent_bytes", "is_lower_bound"]].head(0)
            )
            table = answer.reindex(calls.index, fill_value=0).assign(
                session_id=key[0],
                gateway=key[1],
                begin_ns=calls.begin_ns,
                lower_bytes=self.count_bytes(key, calls.lower_ns),
                upper_bytes=self.count_bytes(key, calls.upper_ns) + self.tunnelled.get(key, 0),
            )
            tables.append(table)
        return pd.concat(tables).rename_axis("call").reset_index()


def check_sent_bytes(run: FleetRecord) -> Iterator[Finding]:
    wire, ledger = WireCounts(run), get_final_ledger(run)
    calls = run.select_calls("final_ledger").head(1).assign(lower_ns=np.inf, upper_ns=np.inf)
    cases = wire.compare_answers(ledger, calls).assign(doubt_bytes=0)
    for fault in run.list_faults("kill", *HOST_LOSSES).itertuples():
        recent = wire.datagrams.query(f"gateway == {fault.gateway} and time_ns < {fault.begin_ns + SECOND}")
        recent = recent[recent.time_ns > recent.groupby("session_id").time_ns.transform("max") - 100 * MILLISECOND]
        doubts = cases.session_id.map(recent.groupby("session_id").wire_bytes.sum()).fillna(0)
        doubts = doubts.clip(upper=SEND_CALL_LIMIT["wire_bytes"]) if fault.action == "kill" else doubts
        cases["doubt_bytes"] += doubts * (cases.gateway == fault.gateway)
    # A connection of which the ledger has no row cannot say that it lacks its tail.
    may_lack = cases.doubt_bytes * ((cases.is_lower_bound > 0) | (cases.sent_bytes == 0))
    yield judge_cases("ledger_sent", cases, cases.sent_bytes.between(cases.lower_bytes - may_lack, cases.upper_bytes))
    missing = (cases.lower_bytes - cases.sent_bytes).clip(0).set_axis(pd.MultiIndex.from_frame(cases[FLOW_KEY]))

    pauses = run.list_faults("pause")

    def judge_answers(check: str, calls: pd.DataFrame) -> Finding:
        cases = wire.compare_answers(run.select_rows("ledger_rows", calls), calls).query("upper_bytes + sent_bytes > 0")
        cases = cases.join(missing.rename("missing_bytes"), on=FLOW_KEY)
        is_whole = (cases.sent_bytes + cases.missing_bytes >= cases.lower_bytes) | (cases.is_lower_bound > 0)
        # A gateway that is paused across the end of a range settles its datagrams on both sides of that.
        times_ns = cases.call.map(calls.upper_ns)
        is_paused = run.find_faults(cases.assign(begin_ns=times_ns, end_ns=times_ns), pauses, 1, by_gateway=True)
        return judge_cases(check, cases, is_whole & (cases.sent_bytes <= cases.upper_bytes), is_paused)

    calls = run.select_calls("ledger")
    yield judge_answers("query_is_current", calls.assign(lower_ns=calls.begin_ns - SECOND, upper_ns=calls.end_ns))
    # A datagram counts in the minute in which it is settled, which a silent client delays by up to 10 s.
    calls = pd.concat(map(run.select_calls, ["archive", "ledger_range"]))
    range_ends_ns = calls.key.map(run.convert_time)
    calls = calls.assign(lower_ns=range_ends_ns - 12 * SECOND, upper_ns=range_ends_ns + SECOND)
    yield judge_answers("range_is_whole", calls)

    # QUIC's handshake is in no record, and a tunnelled datagram counts 66 bytes where its segment has 78 or more.
    browsers = run.ends.query("role != 'desktop' and transport != 'native'")
    cases = browsers[["session_id", "address", "transport"]].assign(
        sent_bytes=browsers.session_id.map(ledger.groupby("session_id").sent_bytes.sum()),
        udp_bytes=browsers.address.map(
            run.tables["kernel_sent"].query("protocol == 'udp'").groupby("address").wire_bytes.sum()
        ),
        kernel_bytes=browsers.address.map(run.tables["kernel_sent"].groupby("address").wire_bytes.sum()),
        payload_bytes=run.received.groupby("instance").size_bytes.sum(),
    )
    lower_bytes = np.fmax(cases.payload_bytes, 0.98 * cases.udp_bytes)
    yield judge_cases("ledger_browsers", cases, cases.sent_bytes.between(lower_bytes, cases.kernel_bytes))
    is_over_udp = cases.udp_bytes > cases.kernel_bytes / 2
    yield judge_cases("browser_transport", cases, is_over_udp == (cases.transport == "webtransport"))


def check_reported_counts(run: FleetRecord) -> Iterator[Finding]:
    ledger = get_final_ledger(run)
    received = run.received.join(run.ends.session_id, on="instance")
    frames, audio = received.query("stream == 'video'"), received.query("stream == 'audio' and role != 'observer'")
    for check, column, record, rows in [
        ("ledger_frames", "shown_frames", "frame_record", frames.query("label == 'shown'")),
        ("ledger_frames", "lost_frames", "frame_record", frames.query("label != 'shown'")),
        ("ledger_audio", "downstream_audio_received", "audio_record", audio.query("role == 'client'")),
        (
            "ledger_audio",
            "upstream_audio_received",
            "audio_record",
            audio.query("role == 'desktop' and label == 'other_end'"),
        ),
    ]:
        counts = {
            "reported": ledger.groupby("session_id")[column].sum(),
            "recorded": rows.value_counts("session_id"),
            "is_lower_bound": (ledger[record] == "may_lack_tail").groupby(ledger.session_id).sum(),
        }
        cases = pd.concat(counts, axis=1).fillna(0).assign(column=column)
        if check == "ledger_audio":
            cases = cases[cases.index.isin(run.ends.user_session_id)]
        yield judge_cases(
            check,
            cases,
            (cases.reported == cases.recorded) | (cases.is_lower_bound > 0) & (cases.reported < cases.recorded),
        )


def check_events(run: FleetRecord) -> Iterator[Finding]:
    final_calls = run.select_calls("final_events")
    answers = run.select_rows("api_events", final_calls)
    events = answers[answers.call == final_calls.index[0]].drop(columns=["call", "cursor"]).reset_index(drop=True)
    answers = answers.assign(position=answers.groupby("call").cumcount())
    counts = answers.groupby(["position", "cursor", *EVENT_KEY]).call.transform("size")
    yield judge_cases("events_agree", answers, counts == len(final_calls))
    yield judge_cases("event_is_unique", events, ~events.duplicated(EVENT_KEY))

    for _, calls in run.select_calls("follow").groupby("key"):
        # A pass starts with a request without a cursor, as after a 410.
        seen = run.select_rows("api_events", calls).join((~calls.has_cursor).cumsum().rename("pass_index"), on="call")
        yield judge_cases("follower_no_repeat", seen, ~seen.duplicated([*EVENT_KEY, "pass_index"]))
        cases = events.merge(seen[EVENT_KEY].drop_duplicates().assign(is_seen=True), how="left")
        yield judge_cases("follower_misses_none", cases, cases.is_seen.notna())
        # An end after which the session resumed is not derived again for a restored archive.
        seen = seen[(seen.type != "end") | seen.cause.isin(["session_ended", "session_revoked"])]
        cases = seen.merge(events[EVENT_KEY].drop_duplicates().assign(is_kept=True), how="left")
        yield judge_cases("event_survives", cases, cases.is_kept.notna())

    key = ["session_id", "epoch", "gateway"]
    activations = events.query("type != 'end'").rename(columns={"gateway_id": "gateway"})
    shown = run.shown.query("role == 'client'").join(run.ends.session_id, on="instance")
    cases = shown.groupby([*key, "instance"]).time_ns.min().reset_index()
    announced = run.tables["api_events"].query("type != 'end'").rename(columns={"gateway_id": "gateway"})
    cases = cases.join(announced.value_counts(key).rename("event_count"), on=key)
    states = run.states.query(f"value == {ACTIVE} and role == 'desktop'").join(run.ends.session_id, on="instance")
    cases = cases.merge(states.loc[~states.label.isin(REROUTE_CAUSES), key].drop_duplicates())
    yield judge_cases("move_has_event", cases, cases.event_count > 0)
    cases = activations.reset_index().merge(states[[*key, "label", "time_ns", "group"]], how="left")
    cases["error_ns"] = (cases.time.map(run.convert_time) - cases.time_ns).abs()
    # A desktop does not report an activation that is overtaken before its client confirms it.
    is_unreported = cases.label.isna() & cases.session_id.isin(run.ends.user_session_id)
    holds = (
        (cases.account == cases.group)
        & (cases.error_ns < 60 * SECOND)
        & ((cases.type == "start") == (cases.cause == "session_start"))
    )
    holds &= (cases.cause == cases.label.astype(object)) | cases.label.isin(REROUTE_CAUSES)
    # A reused session id can have several activations with one epoch and gateway.
    yield judge_cases("event_is_true", cases, (holds | is_unreported).groupby(cases["index"]).transform("any"))

    cases = activations.groupby("session_id").last().join(events.groupby("session_id").type.last().rename("last_type"))
    # A restored archive gets its events in any order.
    is_restored = len(run.list_faults("old_disk", "empty_disk", targets=("database",))) > 0
    has_end = cases.index.isin(events.query("type == 'end'").session_id)
    yield judge_cases("session_has_end", cases, (cases.last_type == "end") | has_end & is_restored)
    cases = events.query("type == 'end'")
    positions = activations.reset_index().groupby("connection_id")["index"].min()
    yield judge_cases("end_follows_start", cases, cases.connection_id.map(positions) < cases.index)
    cases = (
        run.tables["api_events"]
        .query("type == 'end'")
        .drop_duplicates("cursor")
        .rename(columns={"gateway_id": "gateway"})
    )
    cases = cases.join(run.calls.end_ns.rename("read_ns"), on="call").reset_index(drop=True)
    is_final = cases.cause.isin(["session_ended", "session_revoked"])
    keys = cases.cause.map({"session_ended": "end:", "session_revoked": "revoke:"}) + cases.session_id
    yield judge_cases("final_end_is_true", cases[is_final], keys[is_final].isin(run.select_calls("write", None).key))
    # Any other end needs 30 s without a gateway, which a session that lasts has only if it is refused a slot.
    is_lasting = cases.session_id.isin(run.ends[run.ends.key.isna() & (run.ends.group != "limited")].session_id)
    is_lasting &= ~cases.session_id.isin(run.states.query("label == 'fleet_full'").instance.map(run.ends.session_id))
    cases = cases[is_lasting].join(activations.groupby("session_id").epoch.max().rename("last_epoch"), on="session_id")
    has_long_outage = (run.list_faults(targets=("fleet",)).eval("end_ns - begin_ns") > 20 * SECOND).any()
    yield judge_cases(
        "end_is_true", cases, (cases.read_ns > run.idle_ns) & (cases.epoch >= cases.last_epoch) | has_long_outage
    )


CHECKS = [check_ledger_rows, check_sent_bytes, check_reported_counts, check_events]
