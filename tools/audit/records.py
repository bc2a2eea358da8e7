"""A run as an outside observer sees it: the scenario file and the contractual columns of `vuora export`."""

import io
import subprocess
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pandas as pd

MILLISECOND = 1_000_000
SECOND = 1_000_000_000
# The runner records a kill at most this long before the process dies.
KILL_DELAY_NS = 10 * MILLISECOND
FRAME_KEY = ["session_id", "frame_index"]
COUNTS = ["datagram_count", "wire_bytes"]
TABLE_COLUMNS = {
    "sessions": "session_id group weight",
    "captured": "session_id frame_index capture_ns size_bytes keyframe reference_index checksum",
    "outcomes": "session_id frame_index time_ns outcome reason gateway checksum",
    "wire": "session_id gateway time_ns datagram_count wire_bytes",
    "relay_drops": "session_id gateway cause datagram_count wire_bytes",
    "sends": "session_id gateway frame_index enqueue_ns first_send_ns last_send_ns dequeue_ns pacing_mbps",
    "messages": "session_id channel message_index sent_ns received_ns",
    "ledger": "session_id epoch gateway state cause datagram_count wire_bytes",
    "events": "time_ns action gateway group",
    "processes": "role index cpu_s max_rss_bytes",
}
DEFAULT_LINK = {"capacity_mbps": 100, "delay_ms": 10, "sessions_per_link": 1, "cross_traffic_flows": 0, "hold_ms": 0}


@dataclass
class Finding:
    """The result of one check on one run."""

    check: str
    case_count: int
    violation_count: int
    examples: str


def judge_cases(check: str, cases: pd.DataFrame, holds: pd.Series) -> Finding:
    """Returns a finding whose violations are the rows of `cases` for which `holds` is false."""
    violations = cases[~holds.astype(bool)]
    return Finding(check, len(cases), len(violations), violations.head(3).to_csv(float_format="%.12g"))


def export_table(program: Path, run_directory: Path, table: str) -> pd.DataFrame:
    """Raises ValueError if `table` lacks a column of TABLE_COLUMNS. Extra columns are not read."""
    output = subprocess.run([program, "export", run_directory, table], check=True, capture_output=True).stdout
    types = {"checksum": str, "reason": str} | dict.fromkeys([*FRAME_KEY, *COUNTS, "time_ns"], int)
    return pd.read_csv(io.BytesIO(output), usecols=TABLE_COLUMNS[table].split(), dtype=types)


class Run:
    def __init__(self, program: Path, scenario_path: Path, directory: Path) -> None:
        self.program = program
        self.directory = directory
        self.scenario = tomllib.loads(scenario_path.read_text())
        self.uplink_mbps = self.scenario.get("cluster", {}).get("uplink_mbps", 10000)
        self.tables = {table: export_table(program, directory, table) for table in TABLE_COLUMNS}
        self.sessions = self.tables["sessions"].set_index("session_id")
        self.groups = {group["name"]: group for group in self.scenario["groups"]}
        self.scheduled_events = sorted(
            (
                event | {"at_s": event["at_s"] + repeat * event.get("repeat_every_s", 0)}
                for event in self.scenario.get("events", [])
                for repeat in range(event.get("repeat_count", 1))
            ),
            key=lambda event: event["at_s"],
        )
        self.join_frames()

    def join_frames(self) -> None:
        self.frames = (
            self.tables["outcomes"]
            .merge(self.tables["captured"], on=FRAME_KEY, how="left", suffixes=("", "_captured"))
            .join(self.sessions.group, on="session_id")
            .eval("age_ns = time_ns - capture_ns")
        )
        self.shown = self.frames.query("outcome == 'shown'")
        # A late frame was decoded only if it was complete, which its checksum shows.
        self.decoded = self.frames.query("outcome == 'shown' or (reason == 'late' and checksum == checksum_captured)")

    def list_events(self, *actions: str, **keys: Any) -> list[dict[str, Any]]:
        """Returns the scenario's events that match, each with the `time_ns` at which it was applied and `end_ns`."""
        return [
            event | {"time_ns": time_ns, "end_ns": time_ns + event.get("duration_s", 0) * SECOND}
            for event, time_ns in zip(self.scheduled_events, self.tables["events"].time_ns, strict=True)
            if event["action"] in actions and keys.items() <= event.items()
        ]

    def list_gateway_faults(self, **keys: Any) -> list[dict[str, Any]]:
        """Returns kills, drains, and the cuts and pauses that outlast a frame's deadline."""
        events = self.list_events("kill_gateway", "drain_gateway", "partition", "pause_gateway", **keys)
        return [event for event in events if event.get("duration_s", 1) > 0.25]

    def get_link(self, group: str) -> dict[str, Any]:
        return DEFAULT_LINK | self.groups[group].get("link", {})

    def get_link_values(self, group: str, key: str, times_ns: pd.Series) -> pd.Series:
        """Returns the value of the link's `key` at each time, after the `set_link` events up to that time."""
        values = pd.Series(float(self.get_link(group)[key]), index=times_ns.index)
        for event in self.list_events("set_link", group=group):
            if key in event:
                values[times_ns >= event["time_ns"]] = event[key]
        return values
