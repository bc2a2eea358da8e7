"""Shows that every check can fail: each must report a small mutation of the short scenario's record."""

import copy
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from records import Finding, Run


class Mutation(NamedTuple):
    """Evaluates `assignment` on the last `row_count` rows of `table` that match `query`."""

    table: str
    query: str
    assignment: str
    row_count: int = 1


ALL_ROWS = 10**9
# Session 1 is light, with 10 ms of delay on 50 Mbps, and session 3 is in the storm. No fault precedes the third second.
FRAME = "session_id == 1 and time_ns < 3e9 and outcome == 'shown'"
INPUT = "session_id == 1 and time_ns < 3e9 and kind == 'input'"
LEDGER = "source == 'ledger-gateway0'"
# This session starts after the last fault, so nothing about it is in doubt.
EXACT_LEDGER = f"{LEDGER} and session_id == 11 and epoch == 1"
MUTATIONS = {
    "1 frame_order": Mutation("outcomes", FRAME, "frame_index = frame_index - 1"),
    "1 has_outcome": Mutation("outcomes", FRAME, "frame_index = frame_index - 1"),
    "1 checksum": Mutation("outcomes", FRAME, "checksum = checksum + 1"),
    "1 reference_decoded": Mutation("outcomes", FRAME, "size_bytes = 0"),
    "1 reason_reference_lost": Mutation("outcomes", FRAME, "outcome = 'reference_lost'"),
    "1 reason_has_event": Mutation("outcomes", FRAME, "outcome = 'gateway_failed'"),
    "1 reason_network_loss": Mutation("outcomes", "session_id == 11", "outcome = 'network_loss'"),
    "1 reason_late": Mutation("outcomes", FRAME, "outcome = 'late'"),
    "2 send_deadline": Mutation("wire", "frame_index == 100", "time_ns = time_ns + 250_000_000"),
    "2 shown_was_sent": Mutation("wire", "frame_index == 100", "frame_index = -1", ALL_ROWS),
    "2 show_deadline": Mutation("outcomes", FRAME, "time_ns = time_ns + 250_000_000"),
    "2 screen_refresh": Mutation("outcomes", "session_id == 1", "outcome = 'shed'"),
    "3 gateway_burst": Mutation("wire", "session_id == 1", "wire_bytes = 18_751"),
    "3 flow_burst": Mutation("wire", "session_id == 1", "wire_bytes = 40_601"),
    "3 link_rate": Mutation("wire", "session_id == 7", "wire_bytes = 4 * wire_bytes", ALL_ROWS),
    "3 fair_share": Mutation("wire", "session_id == 3", "wire_bytes = 0.88 * wire_bytes", ALL_ROWS),
    "3 gateway_rate": Mutation("wire", "session_id > 0", "wire_bytes = 0.88 * wire_bytes", ALL_ROWS),
    "4 capture_complete": Mutation("wire", "session_id == 1", "wire_bytes = wire_bytes + 1"),
    "4 ledger_balance": Mutation("ledgers", LEDGER, "sent_bytes = sent_bytes + 1"),
    "4 ledger_closed": Mutation("ledgers", LEDGER, "in_flight_datagrams = 1"),
    "4 ledger_agreement": Mutation("ledgers", LEDGER, "sent_bytes = sent_bytes + 1"),
    "4 ledger_sent": Mutation("ledgers", EXACT_LEDGER, "sent_bytes = sent_bytes - 1"),
    "4 ledger_delivered": Mutation("ledgers", EXACT_LEDGER, "delivered_bytes = sent_bytes + 1_538"),
    "4 ledger_settled": Mutation("ledgers", EXACT_LEDGER, "delivered_datagrams = 0.5 * delivered_datagrams"),
    "4 ledger_network_loss": Mutation("ledgers", EXACT_LEDGER, "dropped_network_loss_datagrams = 1"),
    "4 ledger_frames": Mutation("ledgers", EXACT_LEDGER, "shown_frames = shown_frames + 1"),
    "4 metrics_sent": Mutation("metrics", "gateway == 0", "wire_bytes = 0.99 * wire_bytes"),
    "5 resume_time": Mutation("events", "action == 'kill'", "begin_ns = begin_ns - 2_000_000_000"),
    "5 resume_keyframe": Mutation("outcomes", "time_ns > 3e9", "keyframe = 0", ALL_ROWS),
    "5 keyframe_size": Mutation("outcomes", "keyframe == 1", "outcome = 'keyframe_too_large'"),
    "5 move_has_cause": Mutation("events", "action == 'kill'", "action = 'stall'"),
    "5 reroute_has_cause": Mutation(
        "states", "role == 'desktop' and session_id == 11 and state == 1", "cause = 'reroute'"
    ),
    "5 picture_age": Mutation("outcomes", FRAME, "outcome = 'shed'", 122),
    "5 first_picture": Mutation("outcomes", "session_id == 1 and time_ns < 5.5e9", "outcome = 'shed'", ALL_ROWS),
    "message_order": Mutation("received", INPUT, "message_index = message_index - 1"),
    "message_checksum": Mutation("received", "kind == 'audio'", "checksum = checksum + 1"),
    "reliable_delivery": Mutation("received", "session_id == 1 and kind == 'channel0'", "kind = 'audio'"),
    "channel_reset": Mutation("received", INPUT, "kind = 'channel_reset'"),
    "cursor_newest": Mutation("received", "session_id == 1 and kind == 'cursor'", "kind = 'audio'", 5),
    "cursor_freeze": Mutation(
        "received", "session_id == 1 and kind == 'cursor' and time_ns < 3e9", "time_ns = time_ns + 167_000_000"
    ),
    "revocation_closes": Mutation("states", "session_id == 9", "time_ns = time_ns + 3_500_000_000"),
    "revocation_persists": Mutation("captured", "session_id == 1", "session_id = 10"),
    "exit_code": Mutation("exits", "exit_code == 0", "exit_code = -6"),
    "log_has_no_token": Mutation("log", "line != ''", "line = 'vuora1_00'"),
}


def remove_stalls(run: Run) -> Run:
    """Returns a copy of `run` in which no miss is inconclusive."""
    result = copy.copy(run)
    result.tables = run.tables | {"stalls": run.tables["stalls"].head(0)}
    return result


def mutate_run(run: Run, mutation: Mutation) -> Run:
    mutated = remove_stalls(run)
    rows = mutated.tables[mutation.table] = run.tables[mutation.table].copy()
    selected = rows.query(mutation.query).tail(mutation.row_count)
    column, expression = mutation.assignment.split(" = ")
    rows.loc[selected.index, column] = selected.eval(expression)
    mutated.join_tables()
    return mutated


def summarize_violations(findings: Iterable[Finding], name: str) -> tuple[int, list[int]]:
    """Returns the count and the hashes of the violations of the check `name`."""
    selected = [finding for finding in findings if finding.check == name]
    return sum(finding.violation_count for finding in selected), [finding.violation_hash for finding in selected]


def check_mutations(run: Run, checks: list[Callable[[Run], Iterator[Finding]]]) -> Iterator[Finding]:
    baselines = {check: list(check(remove_stalls(run))) for check in checks}
    checks_by_name = {finding.check: check for check, findings in baselines.items() for finding in findings}
    for name in sorted(checks_by_name.keys() | MUTATIONS.keys()):
        check = checks_by_name[name]
        baseline_count, baseline_hashes = summarize_violations(baselines[check], name)
        mutated_count, mutated_hashes = summarize_violations(check(mutate_run(run, MUTATIONS[name])), name)
        is_missed = mutated_count <= baseline_count
        # A mutation of a case that the machine's stalls have already broken changes a violation, and adds none.
        inconclusive_count = int(is_missed and mutated_hashes != baseline_hashes)
        yield Finding(
            "mutations", 1, is_missed - inconclusive_count, f"{name} passed its mutation\n", inconclusive_count
        )
