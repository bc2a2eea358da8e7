"""Shows that every clause can fail: each must report one small fault that is planted in a record."""

import copy
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import pandas as pd

from fleet_record import FleetRecord
from records import Finding

Check = Callable[[FleetRecord], Iterator[Finding]]
ALL_ROWS = 10**9


class PlantedFault(NamedTuple):
    """Sets `column` in the last `row_count` rows of `table` that match `query`, or removes them if it is empty."""

    table: str
    query: str
    column: str = ""
    change: Callable[[Any], Any] = lambda value: value + 1
    row_count: int = 1


def add_seconds(seconds: float) -> Callable[[Any], Any]:
    return lambda time_ns: time_ns + int(seconds * 1e9)


def set_to(value: Any) -> Callable[[Any], Any]:
    return lambda _: value


EARLY = "0 < time_ns < 6e9"
FRAME = f"{EARLY} and group == 'agents' and stream == 'video' and label == 'shown'"
AGENT = "group == 'agents' and stream =="
# A table with the column `call` also has that call's `purpose`.
FINAL = "purpose == 'final_ledger' and account == 'agents' and record == 'complete' and shown_frames > 0"
CALM = "2e9 < begin_ns < 6e9 and status == 200 and purpose =="
PLANTED_FAULTS = {
    "content": PlantedFault("received", f"{AGENT} 'camera' and size_bytes > 0", "checksum"),
    "frame_order": PlantedFault("received", FRAME),
    "first_outcome": PlantedFault("received", f"{AGENT} 'video' and number == 0"),
    "last_outcome": PlantedFault("received", f"{AGENT} 'camera'"),
    "frame_monitor": PlantedFault("received", FRAME, "monitor"),
    "reference_decoded": PlantedFault("received", FRAME, "size_bytes", set_to(0)),
    "reason_reference_lost": PlantedFault("received", FRAME, "label", set_to("reference_lost")),
    "reason_is_true": PlantedFault("received", FRAME, "label", set_to("gateway_failed")),
    "loss_reported_once": PlantedFault("notices", "stream == 'frame_lost'", "number", set_to(10**6), 50),
    "reported_loss_is_true": PlantedFault("received", "label == 'superseded'", "label", set_to("shown"), 50),
    "show_deadline": PlantedFault("received", FRAME, "time_ns", add_seconds(0.251)),
    "age_is_true": PlantedFault("received", FRAME, "value", add_seconds(0.15)),
    "send_deadline": PlantedFault("wire", f"{EARLY} and frame_index > 0", "time_ns", add_seconds(0.25), 20),
    "message_order": PlantedFault("received", f"{AGENT} 'input'", "sequence", lambda value: value - 1),
    "channel_delivery": PlantedFault("received", f"{AGENT} 'channel15'"),
    "input_delivery": PlantedFault("received", f"{EARLY} and {AGENT} 'input'"),
    "unconfirmed_has_outage": PlantedFault(
        "notices", f"time_ns < 0 and {AGENT} 'state'", "stream", set_to("unconfirmed")
    ),
    "cursor_newest": PlantedFault("received", f"{AGENT} 'cursor'", row_count=5),
    "audio_loss": PlantedFault("received", f"{EARLY} and {AGENT} 'audio'", row_count=40),
    "audio_index": PlantedFault("received", f"{AGENT} 'audio'", "number"),
    "observer_receives": PlantedFault("received", "permissions == 1 and stream == 'cursor'", "stream", set_to("audio")),
    "observer_named": PlantedFault("notices", "stream == 'observer'", "time_ns", add_seconds(60), ALL_ROWS),
    "observer_sends": PlantedFault("ends", "permissions == 7", "permissions", set_to(3)),
    "input_owner": PlantedFault("notices", "label == 'has_input' and group == 'trained'", row_count=3),
    "gateway_exit_code": PlantedFault("exits", "exit_code == 0", "exit_code"),
    "end_exit_code": PlantedFault("ends", "exit_code == 0", "exit_code"),
    "stays_open": PlantedFault("notices", f"{AGENT} 'state' and value == 3", "label", set_to("session_ended")),
    "resume_time": PlantedFault("events", "target == 'zone'", "begin_ns", add_seconds(-2), ALL_ROWS),
    "picture_age": PlantedFault("received", FRAME, "label", set_to("shed"), 110),
    "fleet_return": PlantedFault("events", "target == 'fleet'", "end_ns", add_seconds(1000), ALL_ROWS),
    "move_has_cause": PlantedFault("notices", "label == 'overload'", "label", set_to("gateway_silent"), ALL_ROWS),
    "drain_loses_nothing": PlantedFault(
        "received", "stream == 'video' and role == 'client'", "label", set_to("shed"), ALL_ROWS
    ),
    "reroute_has_cause": PlantedFault("notices", "label == 'session_start'", "label", set_to("reroute")),
    "reroute_returns": PlantedFault("notices", "label == 'reroute_return'", "label", set_to("drain"), ALL_ROWS),
    "gateway_slots": PlantedFault("ends", "max_sessions > 0", "max_sessions", set_to(5), ALL_ROWS),
    "account_slots": PlantedFault("received", f"{EARLY} and group == 'limited'", "gateway", set_to(0), ALL_ROWS),
    "fleet_full_is_true": PlantedFault(
        "notices", "group == 'limited' and value == 1 and gateway == 0", row_count=ALL_ROWS
    ),
    "standby_zone": PlantedFault("wire", EARLY, "gateway", lambda gateway: gateway // 3 * 3, ALL_ROWS),
    "fair_share": PlantedFault("wire", "gateway == 0 and frame_index % 5 == 0", row_count=ALL_ROWS),
    "account_rate": PlantedFault("wire", "gateway < 3", "wire_bytes", lambda size: size * 21 // 20, ALL_ROWS),
    "change_in_force": PlantedFault("calls", "purpose == 'renew' and status == 403", "status", set_to(200)),
    "change_was_requested": PlantedFault("calls", "purpose == 'renew' and status == 200", "status", set_to(403)),
    "accounts_listed": PlantedFault("calls", f"{CALM} 'accounts'", "response", lambda rows: rows[1:]),
    "rotation_in_force": PlantedFault("calls", "purpose == 'rotate' and status == 200", "end_ns", add_seconds(-10)),
    "login_available": PlantedFault("calls", f"{CALM} 'weight'", "status", set_to(503)),
    "change_available": PlantedFault("calls", "end_ns < 5e9 and purpose == 'write'", "status", set_to(503)),
    "change_answered": PlantedFault("calls", f"{CALM} 'write'", "begin_ns", add_seconds(-7)),
    "refused_after_change": PlantedFault("notices", "label == 'session_revoked'", "value", set_to(1), 20),
    "change_closes": PlantedFault("notices", "group == 'logins' and value == 3", "label", set_to("replaced"), ALL_ROWS),
    "close_was_requested": PlantedFault("notices", "label == 'session_revoked'", "label", set_to("session_ended")),
    "login_has_picture": PlantedFault("received", "group == 'logins'", "label", set_to("shed"), ALL_ROWS),
    "list_is_complete": PlantedFault(
        "calls", f"{CALM} 'sessions'", "response", lambda body: body | {"sessions": body["sessions"][3:]}
    ),
    "list_is_current": PlantedFault("calls", f"{CALM} 'sessions'", "begin_ns", add_seconds(1000)),
    "ledger_balance": PlantedFault("ledger_rows", FINAL, "delivered_bytes"),
    "ledger_closed": PlantedFault("ledger_rows", FINAL, "record", set_to("open"), ALL_ROWS),
    "ledger_kinds": PlantedFault("ledger_rows", FINAL, "sent_video_bytes", row_count=ALL_ROWS),
    "ledger_account": PlantedFault("ledger_rows", FINAL, "account", set_to("storms"), ALL_ROWS),
    "ledger_observers": PlantedFault("ledger_rows", FINAL, "sent_to_observers_bytes", row_count=ALL_ROWS),
    "final_query_answers": PlantedFault("calls", "purpose == 'final_ledger'", "status", set_to(503)),
    "ledger_agreement": PlantedFault("ledger_rows", FINAL, "sent_bytes"),
    "ledger_sent": PlantedFault("ledger_rows", FINAL, "sent_bytes", lambda size: size - 1, ALL_ROWS),
    "query_is_current": PlantedFault(
        "ledger_rows", "purpose == 'ledger' and account == 'storms' and record == 'open'", row_count=9
    ),
    "range_is_whole": PlantedFault(
        "calls", "purpose == 'archive' and status == 200", "key", set_to("2100-01-01T00:00Z"), ALL_ROWS
    ),
    "ledger_browsers": PlantedFault(
        "ledger_rows", "account == 'webtransport'", "sent_bytes", lambda size: size * 19 // 20, ALL_ROWS
    ),
    "browser_transport": PlantedFault("ends", "transport == 'websocket'", "transport", set_to("webtransport")),
    "ledger_frames": PlantedFault("received", FRAME),
    "ledger_audio": PlantedFault("received", f"{AGENT} 'audio'", row_count=10_000),
    "events_agree": PlantedFault("api_events", "purpose == 'final_events'"),
    "event_is_unique": PlantedFault("api_events", "type == 'end'", "type", set_to("start"), ALL_ROWS),
    "follower_no_repeat": PlantedFault("api_events", "purpose == 'follow'", "connection_id", set_to("0"), 9),
    "follower_misses_none": PlantedFault("api_events", "purpose == 'follow' and type == 'end'"),
    "event_survives": PlantedFault(
        "api_events", "purpose == 'follow' and type == 'start'", "connection_id", set_to("0")
    ),
    "move_has_event": PlantedFault("api_events", "account == 'agents' and type == 'start'", row_count=ALL_ROWS),
    "event_is_true": PlantedFault("api_events", "type == 'start'", "account", set_to("storms"), ALL_ROWS),
    "session_has_end": PlantedFault("api_events", "account == 'agents' and type == 'end'", row_count=ALL_ROWS),
    "end_follows_start": PlantedFault("api_events", "account == 'agents' and type != 'end'", row_count=ALL_ROWS),
    "final_end_is_true": PlantedFault("api_events", "account == 'agents'", "cause", set_to("session_ended"), ALL_ROWS),
    "end_is_true": PlantedFault(
        "api_events", "account == 'agents' and type == 'start'", "type", set_to("end"), ALL_ROWS
    ),
}


def plant_fault(run: FleetRecord, fault: PlantedFault | None) -> FleetRecord:
    """Returns a copy of `run` without stalls, so that no miss is inconclusive."""
    result = copy.copy(run)
    result.tables = run.tables | {"stalls": run.tables["stalls"].head(0)}
    if fault:
        rows = run.tables[fault.table].reset_index(drop=True)
        purposes = {"purpose": rows.call.map(run.calls.purpose)} if "call" in rows else {}
        index = rows.assign(**purposes).query(fault.query).tail(fault.row_count).index
        if fault.column:
            values = rows[fault.column].astype(object)
            values[index] = values[index].map(fault.change)
            rows = rows.assign(**{fault.column: values.infer_objects()})
        result.tables[fault.table] = rows if fault.column else rows.drop(index)
    result.join_tables()
    return result


def count_violations(run: FleetRecord, check: Check) -> pd.DataFrame:
    return pd.DataFrame(check(run)).groupby("check")[["case_count", "violation_count"]].sum()


def check_planted_faults(run: FleetRecord, check: Check) -> Iterator[Finding]:
    """A clause that has no case in this run, such as one about drains, is inconclusive."""
    for clause, baseline in count_violations(plant_fault(run, None), check).iterrows():
        changed = count_violations(plant_fault(run, PLANTED_FAULTS[clause]), check)
        is_missed = changed.violation_count[clause] <= baseline.violation_count
        is_inconclusive = is_missed and baseline.case_count == 0
        message = f"{clause} did not report its planted fault\n" * int(is_missed)
        yield Finding("planted_faults", 1, int(is_missed and not is_inconclusive), message, int(is_inconclusive))
