"""Runs variants of the files in scenarios/, and extracts their figures."""

import contextlib
import math
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import tomli_w
from process_samples import ProcessSample, find_first_gateway, sample_process
from run_results import VUORA, Run

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[1] / "scenarios"
SAMPLE_INTERVAL_S = 0.5

Figures = dict[str, float]


def parse_figures(output: str) -> Figures:
    """Parse a benchmark program's `name value` lines."""
    return {name: float(value) for name, value in map(str.split, output.splitlines())}


def load_scenario_file(path: Path) -> dict[str, Any]:
    """Return the scenario with absolute paths of its traces."""
    scenario = tomllib.loads(path.read_text())
    directory = path.resolve().parent
    for group in scenario["groups"]:
        group["trace"] = str(directory / group["trace"])
        if "capacity_trace" in group.get("link", {}):
            group["link"]["capacity_trace"] = str(directory / group["link"]["capacity_trace"])
    return scenario


def load_scenario(name: str, session_count: int | None = None, **cluster_settings: str | int) -> dict[str, Any]:
    """Return scenarios/`name`.toml with other cluster settings, and with `session_count` sessions in each group."""
    scenario = load_scenario_file(SCENARIO_DIRECTORY / f"{name}.toml")
    scenario.setdefault("cluster", {}).update(cluster_settings)
    for group in scenario["groups"]:
        group["session_count"] = session_count or group["session_count"]
    return scenario


def write_scenario(scenario: dict[str, Any], directory: Path) -> Path:
    path = directory / "scenario.toml"
    path.write_text(tomli_w.dumps(scenario))
    return path


def sample_first_gateway(
    runner: subprocess.Popen[bytes], handle_gateway: Callable[[int], None] | None = None
) -> list[ProcessSample]:
    """Sample the runner's oldest gateway process until either ends. `handle_gateway` gets its id once."""
    pid = None
    while runner.poll() is None and not (pid := find_first_gateway(runner.pid)):
        time.sleep(SAMPLE_INTERVAL_S / 10)
    if pid and handle_gateway:
        handle_gateway(pid)
    samples = []
    with contextlib.suppress(OSError):
        while pid and runner.poll() is None:
            time.sleep(SAMPLE_INTERVAL_S)
            samples.append(sample_process(pid))
    return samples


class SampledRun(Run):
    """Runs or simulates a scenario in `directory`."""

    def __init__(
        self,
        scenario: dict[str, Any],
        command: str,
        directory: Path,
        program: Path = VUORA,
        handle_gateway: Callable[[int], None] | None = None,
    ) -> None:
        arguments = [*command.split(), str(write_scenario(scenario, directory)), f"--output={directory}"]
        with subprocess.Popen([program, *arguments], stdout=subprocess.DEVNULL) as runner:
            samples = sample_first_gateway(runner, handle_gateway)
        self.samples = [sample for sample in samples if sample.time_s - samples[0].time_s < scenario["duration_s"] - 1]
        super().__init__(directory, program)

    def get_column(self, table: str, column: str) -> list[float]:
        return [float(row[column]) for row in self.summary[table] if row[column] is not None] or [math.nan]

    def compute_steady_cores(self) -> float:
        first, last = self.samples[len(self.samples) // 2], self.samples[-1]
        return (last.cpu_s - first.cpu_s) / (last.time_s - first.time_s)

    def compute_light_p999_ms(self) -> float:
        """Return the highest of the light groups that have frames. JSON writes an infinite quantile as null."""
        quantiles_ms = [row["p999_ms"] for row in self.summary["frame_delay"] if row["light"] and row["frames"]]
        return max((math.inf if value is None else float(value) for value in quantiles_ms), default=math.nan)

    def compute_admission_ms(self) -> float:
        """Return when the last session captured its first frame, which follows its first keyframe grant."""
        times_ns = [int(row["capture_ns"]) for row in self.export_table("captured") if row["frame_index"] == "0"]
        return max(times_ns) / 1e6 if len(times_ns) == len(self.export_table("sessions")) else math.inf

    def read_figure(self, name: str) -> float:
        """`name` is a key of DERIVED_FIGURES, `table.column` for that column's maximum, or a key of `figures`."""
        if name in DERIVED_FIGURES:
            return DERIVED_FIGURES[name](self)
        if "." in name:
            return max(self.get_column(*name.split(".")))
        value = self.summary["figures"][name]
        return math.nan if value is None else float(value)


DERIVED_FIGURES: dict[str, Callable[[SampledRun], float]] = {
    "exit_code": lambda run: run.summary["exit_code"],
    "light_p999_ms": SampledRun.compute_light_p999_ms,
    "steady_cores": SampledRun.compute_steady_cores,
    "middle_rss_mb": lambda run: run.samples[len(run.samples) // 2].rss_mb,
    "final_rss_mb": lambda run: run.samples[-1].rss_mb,
    "admission_ms": SampledRun.compute_admission_ms,
}


def measure_scenario(
    scenario: dict[str, Any],
    figure_names: str,
    command: str = "run",
    analyses: Sequence[Callable[[SampledRun], Figures]] = (),
    program: Path = VUORA,
) -> Figures:
    """Return the space-separated `figure_names`, the figures of `analyses` and each broken clause's violation count."""
    with tempfile.TemporaryDirectory() as directory:
        run = SampledRun(scenario, command, Path(directory), program)
        figures = {name.split(".")[-1]: run.read_figure(name) for name in ["exit_code", *figure_names.split()]}
        for analyze_run in analyses:
            figures |= analyze_run(run)
    if figures["exit_code"]:
        print("check:", *(failure[:160] for failure in run.summary["failures"][:1]), flush=True)
    return figures | {
        f"broken_{row['clause']}": row["violations"] for row in run.summary["clauses"] if row["violations"]
    }
