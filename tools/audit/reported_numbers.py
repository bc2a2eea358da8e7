"""Recomputes the numbers of `summary.json` from the tables, and compares the HTML report with them."""

import json
import re
import subprocess
from collections.abc import Iterator
from typing import Any
from xml.etree import ElementTree

import numpy as np
import pandas as pd

from records import COUNTS, MILLISECOND, SECOND, Finding, Run, judge_cases

MAX_SMOOTH_AGE_NS = 150 * MILLISECOND
MIN_FREEZE_NS = 167 * MILLISECOND


def compare_table(name: str, rows: list[dict[str, Any]], computed: pd.DataFrame) -> Finding:
    reported = pd.DataFrame(rows, columns=[*computed.index.names, *computed.columns]).set_index(computed.index.names)
    cases = pd.concat({"reported": reported.astype(float).stack(), "computed": computed.stack()}, axis=1).astype(float)
    return judge_cases(f"summary {name}", cases, np.isclose(cases.reported, cases.computed, rtol=1e-4))


def compute_quantiles(delays_ns: pd.Series) -> dict[str, float]:
    delays_ms = delays_ns.fillna(np.inf) / MILLISECOND
    fractions = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999}
    return {name: np.quantile(delays_ms, fraction, method="inverted_cdf") for name, fraction in fractions.items()}


def count_smooth_seconds(shown: pd.DataFrame, begin_ns: int, end_ns: int) -> int:
    """`shown` holds the frames of one session."""
    replaced_ns = shown.time_ns.shift(-1, fill_value=end_ns)
    stale_ns = np.maximum(shown.time_ns - shown.delay_ns + MAX_SMOOTH_AGE_NS, shown.time_ns)
    return sum(
        shown.time_ns.min() <= second_ns + MAX_SMOOTH_AGE_NS
        and not (stale_ns.clip(lower=second_ns) < replaced_ns.clip(upper=second_ns + SECOND)).any()
        for second_ns in range(begin_ns, end_ns - SECOND + 1, SECOND)
    )


def get_measured_period(run: Run, group: str) -> tuple[int, int]:
    begin_s = max(run.scenario.get("warmup_s", 3), run.groups[group].get("start_s", 0))
    return round(begin_s * SECOND), round(run.groups[group].get("stop_s", run.scenario["duration_s"]) * SECOND)


def compute_group_numbers(run: Run, group: str) -> dict[str, float]:
    begin_ns, end_ns = get_measured_period(run, group)
    settings = run.groups[group]
    join_times_s = settings.get("start_s", 0) + np.linspace(
        0, settings.get("ramp_s", 0), settings["session_count"], endpoint=False
    )
    begins_ns = (
        pd.Series(join_times_s * SECOND, run.sessions.index[run.sessions.group == group]).clip(begin_ns).astype(int)
    )
    session_seconds = (end_ns - begins_ns).sum() / SECOND
    frames = run.frames[run.frames.group == group].copy()
    link_delay_ns = run.get_link_values(group, "delay_ms", frames.capture_ns) * MILLISECOND
    frames["delay_ns"] = (frames.age_ns - link_delay_ns).where(frames.outcome == "shown")
    measured = frames[frames.capture_ns.between(begin_ns, end_ns)]
    shown = frames.dropna(subset="delay_ns")
    replaced_ns = shown.groupby("session_id").time_ns.shift(-1, fill_value=end_ns).clip(upper=end_ns)
    smooth_count = sum(
        count_smooth_seconds(rows, begins_ns[session_id], end_ns) for session_id, rows in shown.groupby("session_id")
    )
    wire = run.tables["wire"].join(run.sessions.group, on="session_id")
    wire_bytes = wire.wire_bytes[(wire.group == group) & wire.time_ns.between(begin_ns, end_ns)].sum()
    return compute_quantiles(measured.delay_ns) | {
        "frames": len(measured),
        "worst_session_p99_ms": max(
            compute_quantiles(rows.delay_ns)["p99_ms"] for _, rows in measured.groupby("session_id")
        ),
        "shown_fps": measured.delay_ns.count() / session_seconds,
        "shown_mbps": measured.size_bytes[measured.outcome == "shown"].sum() * 8e-6 / session_seconds,
        "smooth_percent": 100 * smooth_count / ((end_ns - begins_ns) // SECOND).sum(),
        "freezes": ((replaced_ns - shown.time_ns > MIN_FREEZE_NS) & (replaced_ns > begin_ns)).sum(),
        "wire_mbps": wire_bytes * 8e-6 / session_seconds,
    }


def check_summary(run: Run) -> Iterator[Finding]:
    summary = json.loads((run.directory / "summary.json").read_text())
    groups = pd.DataFrame({group: compute_group_numbers(run, group) for group in run.groups}).T.rename_axis("group")
    for table in ("frame_delay", "picture", "traffic"):
        yield compare_table(table, summary[table], groups.filter(list(summary[table][0])))

    ledger = run.tables["ledger"].fillna({"cause": ""}).groupby(["state", "cause"])[COUNTS].sum()
    yield compare_table("ledger", summary["ledger"], ledger)
    lost = run.frames[
        (run.frames.outcome == "lost") & (run.frames.capture_ns >= run.scenario.get("warmup_s", 3) * SECOND)
    ]
    yield compare_table("losses", summary["losses"], lost.groupby(["group", "reason"]).size().to_frame("frames"))

    messages = run.tables["messages"].join(run.sessions.group, on="session_id")
    for row in summary["message_delay"]:
        is_measured = messages.sent_ns.between(*get_measured_period(run, row["group"]))
        sent = messages[(messages.group == row["group"]) & (messages.channel == row["channel"]) & is_measured]
        link_delay_ns = run.get_link_values(row["group"], "delay_ms", sent.sent_ns) * MILLISECOND
        computed = compute_quantiles(sent.received_ns - sent.sent_ns - link_delay_ns) | {"group": row["group"]}
        yield compare_table("message_delay", [row], pd.DataFrame([computed]).set_index("group"))

    cpu_s = run.tables["processes"].query("role == 'gateway'").cpu_s.sum()
    computed_gbps = run.tables["wire"].wire_bytes.sum() * 8e-9 / cpu_s if cpu_s else None
    cases = pd.DataFrame({"reported": [summary["figures"]["gbps_per_core"]], "computed": [computed_gbps]}, dtype=float)
    yield judge_cases(
        "summary gbps_per_core", cases, np.isclose(cases.reported, cases.computed, rtol=1e-4, equal_nan=True)
    )


def read_report_cells(run: Run) -> pd.DataFrame:
    subprocess.run([run.program, "report", run.directory], check=True, capture_output=True)
    summary = json.loads((run.directory / "summary.json").read_text())
    cells = []
    for markup in re.findall("<table id=.*?</table>", (run.directory / "report.html").read_text(), re.DOTALL):
        table = ElementTree.fromstring(markup)
        if isinstance(rows := summary[table.get("id")], list):
            cells += [
                (table.get("id"), column, value, float(str(cell.text)))
                for row, element in zip(rows, table[1:], strict=True)
                for (column, value), cell in zip(row.items(), element, strict=False)
                if type(value) in (int, float)
            ]
    return pd.DataFrame(cells, columns=["table", "column", "summary", "report"])


def check_report(run: Run) -> Iterator[Finding]:
    if "report" not in run.tables:
        run.tables["report"] = read_report_cells(run)
    cases = run.tables["report"]
    yield judge_cases("summary report", cases, (cases.summary - cases.report).abs() < 0.0051)


CHECKS = [check_summary, check_report]
