"""Shows that every check can fail: each must report a small mutation of a run that it otherwise passes."""

import copy
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pandas as pd

from records import COUNTS, Finding, Run

SCENARIO_PATH = Path(__file__).resolve().parent / "mutation_control.toml"
FRAME = "session_id == 0 and frame_index == 30"
# By check: a table, a query whose first row is mutated, a column, and the expression of its new value.
MUTATIONS = {
    "interface events": ("events", "time_ns > 0", "time_ns", "time_ns + 251_000_000"),
    "1 one_outcome": ("outcomes", FRAME, "frame_index", "frame_index - 1"),
    "1 frame_order": ("outcomes", FRAME, "frame_index", "frame_index + 2"),
    "1 checksum": ("outcomes", FRAME, "checksum", "'1'"),
    "1 every_tick_recorded": ("captured", FRAME, "capture_ns", "capture_ns + 1_000_000"),
    "1 reference_decoded": ("outcomes", FRAME, "outcome", "'lost'"),
    "1 reason_reference_lost": ("outcomes", FRAME, "reason", "'reference_lost'"),
    "1 reason_given": ("outcomes", "outcome == 'lost'", "reason", "'unknown'"),
    "1 reason_encoder_skipped": ("outcomes", "reason == 'gateway_failed'", "reason", "'encoder_skipped'"),
    "1 reason_network_loss": ("outcomes", "outcome == 'lost' and session_id == 2", "reason", "'network_loss'"),
    "1 reason_late": ("outcomes", "outcome == 'lost' and session_id == 2", "reason", "'late'"),
    "1 reason_gateway_failed": ("outcomes", "outcome == 'lost' and time_ns > 5e9", "reason", "'gateway_failed'"),
    "1 message_order": ("messages", "message_index == 9", "received_ns", "received_ns + 200_000_000"),
    "2 one_send_row": ("sends", FRAME, "frame_index", "frame_index - 1"),
    "2 send_times_ordered": ("sends", FRAME, "first_send_ns", "enqueue_ns - 1"),
    "2 send_deadline": ("sends", FRAME, "last_send_ns", "enqueue_ns + 250_000_001"),
    "2 queue_time": ("sends", FRAME, "dequeue_ns", "enqueue_ns + 250_000_001"),
    "2 show_deadline": ("outcomes", FRAME, "time_ns", "time_ns + 240_000_000"),
    "2 shown_was_sent": ("sends", FRAME, "frame_index", "frame_index - 1"),
    "3 gateway_burst": ("wire", "time_ns > 1e9", "wire_bytes", "12_501"),
    "3 flow_burst": ("wire", "time_ns > 4e9 and session_id == 0", "wire_bytes", "9_400"),
    "3 pacing_rate": ("sends", "first_send_ns > 3e9 and session_id == 0", "pacing_mbps", "12.51"),
    "3 wire_rate": ("wire", "time_ns > 4e9 and session_id == 0", "wire_bytes", "9_400"),
    "3 fair_share": ("wire", "time_ns > 4e9 and session_id == 2", "wire_bytes", "300_000"),
    "4 ledger_rows": ("ledger", "state == 'delivered'", "state", "'in_flight'"),
    "4 ledger_balance": ("ledger", "state == 'sent'", "wire_bytes", "wire_bytes + 1"),
    "4 ledger_sent": ("ledger", "state == 'sent' and gateway == 1", "wire_bytes", "wire_bytes - 1"),
    "4 ledger_delivered": ("ledger", "state == 'delivered' and gateway == 1", "wire_bytes", "wire_bytes + 1_538"),
    "4 ledger_network_loss": ("ledger", "state == 'delivered' and gateway == 1", "cause", "'network_loss'"),
    "4 ledger_settled": ("ledger", "state == 'delivered' and epoch == 1", "state", "'dropped'"),
    "5 resume_keyframe": ("captured", "keyframe == 1 and capture_ns > 2e9 and session_id == 0", "keyframe", "0"),
    "5 resume_time": ("captured", "keyframe == 1 and capture_ns > 2e9 and session_id == 0", "keyframe", "0"),
    "5 move_has_cause": ("outcomes", FRAME, "gateway", "1 - gateway"),
    "counters kernel": ("wire", "time_ns > 0", "wire_bytes", "wire_bytes + 1"),
    "counters metrics": ("wire", "time_ns > 0", "datagram_count", "datagram_count + 1"),
    "counters status": ("outcomes", FRAME, "outcome", "'lost'"),
    "summary frame_delay": ("captured", "capture_ns > 4e9", "capture_ns", "0"),
    "summary picture": ("outcomes", "time_ns > 4e9 and outcome == 'shown'", "outcome", "'lost'"),
    "summary traffic": ("wire", "time_ns > 4e9", "wire_bytes", "wire_bytes + 1_538"),
    "summary ledger": ("ledger", "state == 'sent'", "datagram_count", "datagram_count + 10"),
    "summary losses": ("outcomes", "outcome == 'lost' and time_ns > 5e9", "reason", "'late'"),
    "summary message_delay": ("messages", "sent_ns > 4e9", "received_ns", "received_ns + 200_000_000"),
    "summary gbps_per_core": ("processes", "role == 'gateway'", "cpu_s", "cpu_s + 1"),
    "summary report": ("report", "summary > 0", "report", "report + 0.02"),
}


def mutate_run(run: Run, table: str, query: str, column: str, expression: str) -> Run:
    rows = run.tables[table].copy()
    row = rows.query(query).head(1)
    rows.loc[row.index, column] = row.eval(expression)
    mutated = copy.copy(run)
    mutated.tables = run.tables | {table: rows}
    mutated.join_frames()
    return mutated


def write_exact_counters(run: Run) -> None:
    """A simulation has no counters of its own, so these are the relay's and the clients' counts."""
    counts = run.tables["wire"].groupby("gateway")[COUNTS].sum().assign(shown_frames=run.shown.gateway.value_counts())
    sources = dict.fromkeys(["kernel", "metrics", "status"], counts)
    pd.concat(sources, names=["source"]).to_csv(run.directory / "counters.csv")


def check_mutations(program: Path, directory: Path, checks: list[Callable[[Run], Iterator[Finding]]]) -> list[Finding]:
    subprocess.run([program, "simulate", SCENARIO_PATH, "--output", directory], check=True, capture_output=True)
    run = Run(program, SCENARIO_PATH, directory)
    run.tables["processes"] = pd.DataFrame({"role": ["gateway"], "cpu_s": 0.0})  # A simulation has no row to mutate.
    write_exact_counters(run)
    results = [(check, finding) for check in checks for finding in check(run)]
    findings = [finding for _, finding in results if finding.violation_count]
    checks_by_name = {finding.check: [check] for check, finding in results}
    for name in sorted(checks_by_name.keys() | MUTATIONS.keys()):
        mutated = mutate_run(run, *MUTATIONS[name])
        mutated_findings = [finding for check in checks_by_name.get(name, checks) for finding in check(mutated)]
        is_reported = any(finding.check == name and finding.violation_count for finding in mutated_findings)
        findings.append(Finding("interface mutations", 1, int(not is_reported), f"{name} passed its mutation\n"))
    return findings
