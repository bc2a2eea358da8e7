"""The record of one run, as tables. Session ids are text, because a double would round them."""

import json
from pathlib import Path
from typing import Any

import pandas as pd

from fleet_groups import GATEWAY_COUNT
from records import MAX_HARMLESS_STALL_NS, SECOND, Run

# The columns that feature_end.cc prints. `origin` and `sequence` are the first bytes of a payload.
END_COLUMNS = [
    *("time_ns", "action", "stream", "label", "number", "value", "keyframe", "monitor"),
    *("origin", "sequence", "size_bytes", "checksum", "gateway", "epoch"),
]
END_ATTRIBUTES = ["desktop_instance", "role", "group", "permissions", "delay_ns"]
CONNECTING, ACTIVE, REFUSED, CLOSED = range(4)
CUTS = ("cut", "cut_clients_in", "cut_clients_out", "cut_desktops_in", "cut_desktops_out")
HOST_LOSSES = ("same_disk", "old_disk", "empty_disk", "retire")
# These make a gateway fail in the sense of promise 5.
FAILURES = ("kill", "pause", *HOST_LOSSES, *CUTS)
GRAY_FAILURES = ("lossy_clients", "lossy_desktops", "no_udp_clients", "no_udp_desktops")


def read_end_rows(directory: Path, instance: int) -> pd.DataFrame:
    types = dict.fromkeys(END_COLUMNS, int) | dict.fromkeys(["action", "stream", "label"], str)
    rows = pd.read_csv(directory / f"end-{instance}.csv", names=END_COLUMNS, dtype=types, na_filter=False)
    return rows.assign(instance=instance)


def list_ledger_rows(calls: pd.DataFrame) -> pd.DataFrame:
    """Returns the rows of all responses. `call` is the index of each one's call."""
    rows = pd.DataFrame(
        row | {"call": index, "session_id": str(row.get("session_id", ""))}
        for index, response in calls.response.items()
        for row in response.get("rows", [])
    )
    return rows.fillna(0).astype(dict.fromkeys(rows.select_dtypes("number"), int))


class FleetRecord(Run):
    """Shares only Run's methods that judge a duration beside the machine's stalls."""

    def __init__(self, directory: Path) -> None:
        self.tables: dict[str, Any] = pd.read_pickle(directory / "tables.pickle")
        calls = pd.DataFrame(json.loads((directory / "calls.json").read_text()))
        rows = pd.concat(read_end_rows(directory, instance) for instance in self.tables["ends"].instance)
        rows = rows.astype(dict.fromkeys(["action", "stream", "label"], "category"))
        rows = rows.join(self.tables["ends"].set_index("instance")[END_ATTRIBUTES], on="instance")
        rows = rows.reset_index(drop=True)
        self.tables |= {action: rows[rows.action == action].drop(columns="action") for action in ("sent", "received")}
        self.tables |= {
            "notices": rows[rows.action == "event"].drop(columns="action"),
            "calls": calls.drop(columns="cursor").assign(has_cursor=calls.cursor.fillna("") != ""),
            "ledger_rows": list_ledger_rows(calls[calls.purpose.str.contains("ledger|archive")]),
            "api_events": pd.DataFrame(
                event | {"call": index, "session_id": str(event["session_id"])}
                for index, response in calls[calls.purpose.isin(["follow", "final_events"])].response.items()
                for event in response.get("events", [])
            ),
            "stalls": pd.read_csv(directory / "stalls.csv", names=["begin_ns", "end_ns", "core"], dtype=int),
        }
        wire = self.tables["wire"]
        wire["session_id"] = wire.session_id.astype("category").map(str)
        start = self.tables["events"].iloc[0]
        self.wall_clock_offset_ns = int(start.clock_offset_ns) + start.begin_ns
        for name, table in self.tables.items():
            columns = table.columns.intersection(["time_ns", "start_ns", "stop_ns", "begin_ns", "end_ns"])
            self.tables[name] = table.assign(**{column: table[column] - start.begin_ns for column in columns})
        self.join_tables()

    def join_tables(self) -> None:
        self.ends = self.tables["ends"].set_index("instance", drop=False).rename_axis(None)
        self.calls, self.events = self.tables["calls"], self.tables["events"]
        self.states = self.tables["notices"].query("stream == 'state'")
        self.idle_ns = self.list_events("idle")[0].begin_ns
        self.sent, self.received = self.tables["sent"], self.tables["received"]
        self.shown = self.received.query("stream == 'video' and label == 'shown'")

    def convert_time(self, text: str) -> int:
        return int(pd.Timestamp(text).value - self.wall_clock_offset_ns)

    def select_calls(self, purpose: str, status: int | None = 200) -> pd.DataFrame:
        return self.calls[(self.calls.purpose == purpose) & ((self.calls.status == status) | (status is None))]

    def select_rows(self, table: str, calls: pd.DataFrame) -> pd.DataFrame:
        return self.tables[table][self.tables[table].call.isin(calls.index)]

    def list_faults(self, *actions: str, targets: tuple[str, ...] = ("gateway", "zone", "fleet")) -> pd.DataFrame:
        """Returns one row for each affected gateway. Without `actions`, it has every kind."""
        return self.events[self.events.target.isin(targets) & (self.events.action.isin(actions) | (not actions))]

    def list_major_faults(self) -> pd.DataFrame:
        """Returns the faults of each step that affects half of the gateways or more."""
        faults = self.list_faults()
        return faults[faults.groupby("step_ns").gateway.transform("nunique") >= GATEWAY_COUNT / 2]

    def list_outages(self) -> pd.DataFrame:
        """Returns the faults that may have interrupted sessions. That includes a stall that took too long."""
        faults = self.list_faults()
        is_long = faults.action.isin(["stall", "backup"]) & (faults.end_ns - faults.begin_ns > MAX_HARMLESS_STALL_NS)
        return faults[faults.action.isin([*FAILURES, *GRAY_FAILURES]) | is_long]

    def find_faults(
        self, cases: pd.DataFrame, faults: pd.DataFrame, margin_s: float, by_gateway: bool = False
    ) -> pd.Series:
        """Returns whether each case's `begin_ns` to `end_ns` overlaps one of `faults`, or the `margin_s` after it."""
        has_overlap = pd.Series(False, index=cases.index)
        for fault in faults.itertuples():
            is_during = (cases.end_ns >= fault.begin_ns) & (cases.begin_ns <= fault.end_ns + margin_s * SECOND)
            has_overlap |= is_during & (cases.gateway == fault.gateway if by_gateway else True)
        return has_overlap


def mark_instants(rows: pd.DataFrame) -> pd.DataFrame:
    return rows.assign(begin_ns=rows.time_ns, end_ns=rows.time_ns)
