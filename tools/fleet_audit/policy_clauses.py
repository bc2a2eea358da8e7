"""What docs/admin-api.md promises about the policy log and session lists."""

from collections.abc import Iterator

import pandas as pd

from api_clients import REGISTER_COUNT
from fleet_groups import ACCOUNTS, LOGINS
from fleet_record import ACTIVE, CLOSED, CUTS, FAILURES, FleetRecord
from records import SECOND, Finding, judge_cases

MAX_STALENESS_NS = 5 * SECOND
MAX_CHANGE_NS = 7 * SECOND  # "About 6 s"
RECOVERY_S = 6
CLOSE_CAUSES = {"end": "session_ended", "revoke": "session_revoked"}
CALL_COLUMNS = ["purpose", "request", "gateway", "begin_ns", "end_ns", "status", "key"]


def list_reads(run: FleetRecord) -> pd.DataFrame:
    """Returns the value of a policy key that each answer implies."""
    weights, renewals = run.select_calls("weight"), run.select_calls("renew", None).query("status in [200, 403]")
    reads = [
        weights.assign(value=[response[0]["weight"] for response in weights.response], initial=1),
        renewals.assign(value=(renewals.status == 403).astype(int), initial=0),
    ]
    lists = run.select_calls("accounts")
    limits = [{row["account"]: row["max_sessions"] for row in response} for response in lists.response]
    for name in (f"register{index}" for index in range(REGISTER_COUNT)):
        reads.append(lists.assign(key=name, value=[row.get(name, 0) for row in limits], initial=0))
    return pd.concat(reads, ignore_index=True)[[*CALL_COLUMNS, "value", "initial"]]


def join_highest_write(reads: pd.DataFrame, times_ns: pd.Series, writes: pd.DataFrame, column: str) -> pd.Series:
    """Returns the highest value of each read's key among the `writes` whose `column` is before `times_ns`."""
    writes = writes.sort_values(column)
    writes = pd.DataFrame({"key": writes.key, "time_ns": writes[column], "bound": writes.groupby("key").value.cummax()})
    rows = reads[["key"]].assign(time_ns=times_ns).sort_values("time_ns")
    return pd.merge_asof(rows, writes, on="time_ns", by="key").bound.set_axis(rows.index).fillna(reads.initial)


def check_reads(run: FleetRecord) -> Iterator[Finding]:
    reads, writes = list_reads(run), run.select_calls("write", None)
    reads["confirmed"] = join_highest_write(
        reads, reads.begin_ns - MAX_STALENESS_NS, writes.query("status == 200"), "end_ns"
    )
    reads["requested"] = join_highest_write(reads, reads.end_ns, writes, "begin_ns")
    # An unconfirmed change may apply after a later one.
    unconfirmed = writes.query("status != 200")[["key", "value"]].drop_duplicates().assign(is_unconfirmed=True)
    is_unconfirmed = reads.merge(unconfirmed, how="left").is_unconfirmed.notna()
    # A gateway that is cut off from the log still renews the tokens of its own connections.
    is_connected = reads.begin_ns < reads.key.map(run.ends.groupby("key").stop_ns.max()) + 10 * SECOND
    is_cut_off = run.find_faults(reads, run.list_faults(*CUTS, "cut_control", "pause"), 1, by_gateway=True)
    holds = (reads.value >= reads.confirmed) | is_unconfirmed | is_connected & is_cut_off
    yield judge_cases("change_in_force", reads, holds)
    yield judge_cases("change_was_requested", reads, reads.value <= reads.requested)

    lists = run.select_calls("accounts")
    expected = {name: dict.fromkeys(["max_mbps", "max_sessions"]) | fields for name, fields in ACCOUNTS.items()}
    holds = lists.response.map(
        lambda rows: all(fields | {"account": name} in rows for name, fields in expected.items())
    )
    yield judge_cases("accounts_listed", lists[CALL_COLUMNS], holds)

    tokens = run.select_calls("weight")
    key_ids, holds = tokens.response.map(lambda response: response[0]["key_id"]), pd.Series(True, tokens.index)
    for rotation in run.select_calls("rotate").itertuples():
        earlier_ids = [key["key_id"] for key in rotation.response if key["state"] != "signing"]
        holds &= (tokens.begin_ns < rotation.end_ns + MAX_STALENESS_NS) | ~key_ids.isin(earlier_ids)
    yield judge_cases("rotation_in_force", tokens[CALL_COLUMNS], holds)


def check_availability(run: FleetRecord) -> Iterator[Finding]:
    """Logins need half of the members or the database, and changes a majority and the database."""
    calls = run.calls[run.calls.purpose.isin(["write", "rotate", "login", "weight"])][CALL_COLUMNS]
    calls = calls[~run.find_faults(calls, run.list_faults(), RECOVERY_S, by_gateway=True)]
    calls = calls[~run.find_faults(calls, run.list_major_faults(), 2 * RECOVERY_S)]
    logins, changes = (calls[calls.purpose.isin(["login", "weight"]) == is_login] for is_login in (True, False))
    yield judge_cases("login_available", logins, logins.status == 200)
    yield run.judge_durations("change_answered", changes, MAX_CHANGE_NS)
    changes = changes[~run.find_faults(changes, run.list_faults(targets=("database",)), RECOVERY_S)]
    yield judge_cases("change_available", changes, changes.status == 200)


def check_logins(run: FleetRecord) -> Iterator[Finding]:
    ends = run.ends.query(f"group == '{LOGINS.name}'")
    writes = run.select_calls("write", None).set_index("key")[["begin_ns", "end_ns", "status"]]
    ends = ends.join(writes[writes.index.isin(ends.key)], on="key")
    ends["active_ns"] = run.states.query(f"value == {ACTIVE}").groupby("instance").time_ns.max()
    ends["shown_ns"] = run.shown.groupby("instance").time_ns.max()
    closes = run.states.query(f"value == {CLOSED}").groupby("instance").last()
    ends["closed_ns"], ends["cause"] = closes.time_ns, closes.label.astype(object)
    expected_causes = ends.key.str.split(":").str[0].map(CLOSE_CAUSES)

    cases = ends.query("status == 200")
    # A gateway that is cut off from the log keeps its connections.
    is_cut_off = run.find_faults(cases.assign(end_ns=cases.stop_ns), run.list_faults("cut_control"), 0)
    is_late = cases[["active_ns", "shown_ns"]].max(axis=1) > cases.end_ns + MAX_STALENESS_NS + SECOND
    yield judge_cases("refused_after_change", cases, ~is_late | is_cut_off & (cases.start_ns < cases.end_ns))
    cases = cases[
        (cases.start_ns < cases.begin_ns) & ~run.find_faults(cases.assign(end_ns=cases.stop_ns), run.list_faults(), 3)
    ]
    yield judge_cases("change_closes", cases, cases.cause == expected_causes[cases.index])
    cases = ends[ends.cause.isin(CLOSE_CAUSES.values())]
    yield judge_cases(
        "close_was_requested", cases, (cases.cause == expected_causes[cases.index]) & (cases.begin_ns < cases.closed_ns)
    )

    cases = ends[(ends.role == "client") & ~(ends.begin_ns < ends.start_ns)]
    cases = cases.assign(begin_ns=cases.start_ns, end_ns=cases.start_ns + 3 * SECOND)
    is_full = cases.desktop_instance.isin(run.states.query("label == 'fleet_full'").desktop_instance)
    cases = cases[~run.find_faults(cases, run.list_faults(), RECOVERY_S) & ~is_full]
    yield judge_cases("login_has_picture", cases, cases.shown_ns.notna())


def check_session_lists(run: FleetRecord) -> Iterator[Finding]:
    shown = run.shown.groupby(["instance", "gateway", "epoch"]).time_ns.agg(["min", "max"]).reset_index()
    shown = shown.join(run.ends.session_id, on="instance")
    last_stops = run.ends.groupby("session_id").stop_ns.max()
    missing, listed = [], []
    for call in run.select_calls("sessions").itertuples():
        rows = {(str(row["session_id"]), row["gateway_id"]) for row in call.response["sessions"]}
        steady = shown[(shown["min"] < call.begin_ns - 2 * SECOND) & (shown["max"] > call.end_ns + SECOND)]
        missing += [
            (call.begin_ns, call.end_ns, call.gateway, *key, key in rows)
            for key in zip(steady.session_id, steady.gateway, strict=True)
            if key[1] not in call.response["unreachable_gateways"]
        ]
        listed += [(call.begin_ns, call.end_ns, call.gateway, *key) for key in rows]
    columns = ["begin_ns", "end_ns", "asked_gateway", "session_id", "gateway"]
    cases = pd.DataFrame(missing, columns=[*columns, "is_listed"])
    cases = cases[~run.find_faults(cases, run.list_faults(*FAILURES), RECOVERY_S, by_gateway=True)]
    yield judge_cases("list_is_complete", cases, cases.is_listed)
    cases = pd.DataFrame(listed, columns=columns)
    # A connection is closed after 10 s of silence.
    cases = cases[~run.find_faults(cases, run.list_faults("pause"), 1, by_gateway=True)]
    yield judge_cases("list_is_current", cases, cases.begin_ns < cases.session_id.map(last_stops) + 22 * SECOND)


CHECKS = [check_reads, check_availability, check_logins, check_session_lists]
