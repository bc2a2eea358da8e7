"""Reads the results of a finished run, and prints figures as a Markdown table."""

import csv
import json
import math
import subprocess
import tomllib
from pathlib import Path
from typing import Any

VUORA = Path(__file__).resolve().parents[1] / "build" / "vuora"


class Run:
    """The summary and the tables of a finished run."""

    def __init__(self, directory: str | Path, program: Path = VUORA) -> None:
        self.program = program
        self.directory = Path(directory)
        self.summary = json.loads((self.directory / "summary.json").read_text())

    def get_figure(self, group: str, table: str, column: str) -> float:
        """Return the group's highest value in a summary table; infinity if it has none."""
        values = [row[column] for row in self.summary[table] if row["group"] == group]
        return max((float(value) for value in values if value is not None), default=math.inf)

    def read_link(self, group: str) -> Any:
        scenario = tomllib.loads((self.directory / "inputs" / "scenario.toml").read_text())
        return next(entry["link"] for entry in scenario["groups"] if entry["name"] == group)

    def export_table(self, table: str) -> list[dict[str, str]]:
        text = subprocess.check_output([self.program, "export", self.directory, table], text=True)
        return list(csv.DictReader(text.splitlines()))

    def read_rows(self, group: str, table: str) -> list[dict[str, str]]:
        session_ids = {row["session_id"] for row in self.export_table("sessions") if row["group"] == group}
        return [row for row in self.export_table(table) if row["session_id"] in session_ids]


def print_table(header: list[str], rows: list[list[str]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(row), "|")
