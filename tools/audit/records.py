"""The record of one run, as tables."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

MILLISECOND = 1_000_000
SECOND = 1_000_000_000
FRAME_KEY = ["session_id", "frame_index"]
COUNTS = ["datagram_count", "wire_bytes"]
STATE_ACTIVE, STATE_CLOSED = 1, 3
FAULTS = ("kill", "host_loss", "pause", "cut", "gray")
# docs/promises.md: stalls of over MAX_HARMLESS_STALL_NS within GRAY_WINDOW_NS degrade a gateway.
MAX_HARMLESS_STALL_NS = 300 * MILLISECOND
GRAY_WINDOW_NS = 2 * SECOND
RESTARTS = ("client_restart", "desktop_restart")
SESSION_OUTAGES = (*RESTARTS, "end_pause", "link_outage")
# The columns that recording_end.cc prints, and their names in each of its tables.
END_COLUMNS = ["table", "time_ns", "gateway", "name", "message_index", "size_bytes", "checksum", "keyframe", "value"]
END_TABLES = {
    "captured": {"time_ns": "capture_ns", "message_index": "frame_index", "value": "reference_index"},
    "outcomes": {"name": "outcome", "message_index": "frame_index", "value": "reported_age_ns"},
    "states": {"name": "cause", "message_index": "epoch", "value": "state"},
    **{table: {"name": "kind"} for table in ("sent", "received", "unconfirmed")},
}
FILE_TABLES = [
    "sessions",
    "cores",
    "events",
    "exits",
    "metrics",
    "wire",
    "tunnels",
    "tunnel_arrivals",
    "kernel_sent",
    "kernel_received",
]


@dataclass
class Finding:
    """The result of one check on one run."""

    check: str
    case_count: int
    violation_count: int
    examples: str
    inconclusive_count: int = 0
    violation_hash: int = 0


def judge_cases(
    check: str, cases: pd.DataFrame, holds: pd.Series, is_inconclusive: pd.Series | bool = False
) -> Finding:
    """Returns a finding whose violations are the rows of `cases` with neither `holds` nor `is_inconclusive`."""
    violations = cases[~(holds.astype(bool) | is_inconclusive)]
    inconclusive_count = (~holds.astype(bool)).sum() - len(violations)
    examples = violations.head(3).to_csv(float_format="%.6g")
    violation_hash = hash(tuple(pd.util.hash_pandas_object(violations)))
    return Finding(check, len(cases), len(violations), examples, inconclusive_count, violation_hash)


def read_end_rows(path: Path) -> pd.DataFrame:
    _, session_id, role, instance = path.stem.split("-")
    rows = pd.read_csv(path, names=END_COLUMNS, dtype=dict.fromkeys(END_COLUMNS, int) | {"table": str, "name": str})
    return rows.assign(session_id=int(session_id), role=role, instance=int(instance))


class Run:
    def __init__(self, directory: Path) -> None:
        self.tables = {name: pd.read_csv(directory / f"{name}.csv") for name in FILE_TABLES}
        rows = pd.concat(map(read_end_rows, directory.glob("end-*.csv")), ignore_index=True)
        rows = rows.sort_values("time_ns", kind="stable")
        for name, columns in END_TABLES.items():
            self.tables[name] = rows[rows.table == name].drop(columns="table").rename(columns=columns)
        self.tables["ledgers"] = pd.concat(
            (pd.read_csv(path).assign(source=path.stem) for path in directory.glob("ledger-*.csv")), ignore_index=True
        )
        lines = [line for path in directory.glob("gateway-*.log") for line in path.read_text().splitlines()]
        self.tables["log"] = pd.DataFrame({"line": lines})
        self.tables["stalls"] = pd.read_csv(directory / "stalls.csv", names=["begin_ns", "end_ns", "core"], dtype=int)
        # Every time counts from the first row of an end.
        for table in self.tables.values():
            for column in table.columns.intersection(["time_ns", "capture_ns", "start_ns", "begin_ns", "end_ns"]):
                table[column] -= rows.time_ns.iat[0]
        self.join_tables()

    def join_tables(self) -> None:
        self.sessions = self.tables["sessions"].set_index("session_id").eval(f"delay_ns = delay_ms * {MILLISECOND}")
        self.uplink_mbps = self.sessions.uplink_mbps.iat[0]
        self.sessions["revoked_ns"] = self.sessions.group.map(
            {event.group: event.begin_ns for event in self.list_events("revocation")}
        )
        captured = self.tables["captured"][[*FRAME_KEY, "capture_ns", "reference_index", "checksum", "keyframe"]]
        # A restarted desktop reuses the indexes of which its client has not heard.
        self.captured = captured.drop_duplicates(FRAME_KEY, keep="last")
        self.frames = (
            self.tables["outcomes"]
            .merge(self.captured, on=FRAME_KEY, how="left", suffixes=("", "_captured"))
            .join(self.sessions[["group", "delay_ns"]], on="session_id")
            .eval("age_ns = time_ns - capture_ns - delay_ns")
        )
        self.shown = self.frames.query("outcome == 'shown'")
        self.decoded = self.frames.query("size_bytes > 0")
        self.ledger = self.tables["ledgers"].query("source == 'ledger-gateway0'")

    def list_events(self, *actions: str) -> list[Any]:
        events = self.tables["events"]
        return list(events[events.action.isin(actions)].itertuples())

    def find_overlaps(self, cases: pd.DataFrame, actions: tuple[str, ...], margin_ns: int) -> pd.Series:
        """Returns whether each case's `begin_ns` to `end_ns` overlaps an event of its gateway or group, or the
        `margin_ns` after one. If `cases` has no gateway column, the events of all gateways count."""
        has_overlap = pd.Series(False, index=cases.index)
        for event in self.list_events(*actions):
            is_affected = (cases.group == event.group) | (cases.get("gateway", event.gateway) == event.gateway)
            has_overlap |= is_affected & (cases.end_ns >= event.begin_ns) & (cases.begin_ns <= event.end_ns + margin_ns)
        return has_overlap

    def measure_stalls(self, begin_ns: Any, end_ns: Any, core: int | None = None) -> Any:
        """Returns the time within each interval for which the machine withheld `core`, or any of the run's cores."""
        stalls = self.tables["stalls"].sort_values("begin_ns")
        stalls = stalls if core is None else stalls[stalls.core == core]
        ends = stalls.end_ns.cummax()
        begins = np.fmax(stalls.begin_ns, ends.shift())
        totals = (ends - begins).cumsum()
        times = [-np.inf, *np.column_stack([begins, ends]).ravel()]
        values = [0, *np.column_stack([totals.shift(fill_value=0), totals]).ravel()]
        return np.interp(end_ns, times, values) - np.interp(begin_ns, times, values)

    def find_machine_faults(self, begin_ns: pd.Series, end_ns: pd.Series) -> pd.Series:
        """Returns whether the machine's own stalls amounted to a fault of its nodes at any time in each interval."""
        times_ns = np.sort(self.tables["stalls"].end_ns)
        times_ns = times_ns[self.measure_stalls(times_ns - GRAY_WINDOW_NS, times_ns) > MAX_HARMLESS_STALL_NS]
        return pd.Series(times_ns.searchsorted(begin_ns) < times_ns.searchsorted(end_ns), index=begin_ns.index)

    def find_common_faults(self, end_ns: pd.Series, duration_ns: int) -> pd.Series:
        """Returns whether every core stalled for twice the harmless time throughout the `duration_ns` before each
        `end_ns`. No gateway was then healthier than another."""
        times_ns = np.subtract.outer(end_ns.to_numpy(), np.arange(0, duration_ns, 10 * MILLISECOND))
        stalls_ns = [
            self.measure_stalls(times_ns - GRAY_WINDOW_NS, times_ns, core) for core in self.tables["cores"].core
        ]
        return pd.Series(np.min(stalls_ns, axis=(0, 2)) > 2 * MAX_HARMLESS_STALL_NS, index=end_ns.index)

    def judge_misses(self, check: str, cases: pd.DataFrame, miss_ns: pd.Series) -> Finding:
        """A positive `miss_ns` is a violation. It is inconclusive if the machine stalled for at least as long between
        the case's `begin_ns` and `end_ns`."""
        cases = cases.assign(miss_ns=miss_ns.fillna(np.inf)).sort_values("miss_ns", ascending=False)
        cases["stall_ns"] = self.measure_stalls(cases.begin_ns.astype(float), cases.end_ns.astype(float))
        return judge_cases(check, cases, cases.miss_ns <= 0, cases.miss_ns <= cases.stall_ns)

    def judge_durations(self, check: str, cases: pd.DataFrame, limit_ns: pd.Series | int) -> Finding:
        """Judges the time from each case's `begin_ns` to its `end_ns`, which is infinite if that is absent."""
        return self.judge_misses(check, cases, cases.end_ns - cases.begin_ns - limit_ns)
