#!/usr/bin/python3
"""Times the commands that users call, on usual inputs and on ones of ten times the size. Prints the worst wall time of
each, every run in parentheses, and the peak memory. A month of ledger history takes up to 5 GB of disk."""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/process"))

from scenario_runs import load_scenario, write_scenario

from fleet import Fleet, Gateway, is_listening, send_request
from lab import VUORA_BINARY, ExternalService, run_vuora, wait_until

LAB_SCENARIOS = ("demo", "storm", "full_gateway", "soak", "thousand_gateways")
LEDGER_QUERIES = [
    "--session 300 --history",
    "--account account-0",
    "--gateway 3 --group-by session",
    "--gateway 3 --group-by session --format csv",
    "--gateway 3 --group-by session --format json",
    "--account account-0 --group-by minute",
    "--group-by account --from 2027-01-22T09:15 --to 2027-01-22T10:15",
    "--group-by account --from 2027-01-01 --to 2027-02-01",
    "--group-by account",
]


@dataclass
class Timer:
    """Runs each measurement `run_count` times for each of `programs`, alternately."""

    programs: list[Path]
    run_count: int

    def print_times(self, title: str, measure_run: Callable[[Path], tuple[float, float]]) -> None:
        """`measure_run` returns seconds and megabytes."""
        rounds = [[measure_run(program) for program in self.programs] for _ in range(self.run_count)]
        figures = []
        for runs in zip(*rounds, strict=True):
            times_s, sizes_mb = zip(*runs, strict=True)
            figures.append(f"{max(times_s):.3g} s ({' '.join(f'{run:.3g}' for run in times_s)}) {max(sizes_mb):.0f} MB")
        print(f"{title}: {'; baseline '.join(figures)}", flush=True)

    def time_command(self, title: str, *arguments: Any, max_exit_code: int = 0) -> None:
        """An argument that is a function of the program gives each program its own value."""

        def measure_run(program: Path) -> tuple[float, float]:
            values = [str(argument(program) if callable(argument) else argument) for argument in arguments]
            start_time = time.monotonic()
            with subprocess.Popen([program, *values], stdout=subprocess.DEVNULL) as process:
                _, status, usage = os.wait4(process.pid, 0)
            if not 0 <= os.waitstatus_to_exitcode(status) <= max_exit_code:
                sys.exit(f"{title}: {program} exited with {os.waitstatus_to_exitcode(status)}")
            return time.monotonic() - start_time, usage.ru_maxrss / 1e3

        self.print_times(title, measure_run)


def time_lab_commands(timer: Timer, directory: Path, scenario_name: str) -> None:
    """A broken promise does not invalidate these times."""

    def get_output(program: Path) -> Path:
        return directory / f"output-{timer.programs.index(program)}"

    scenario = write_scenario(load_scenario(scenario_name), directory)
    timer.time_command(f"simulate {scenario_name}", "simulate", scenario, "--output", get_output, max_exit_code=1)
    for command, *arguments in (["check"], ["report"], ["export", "wire"], ["export", "sends"]):
        timer.time_command(
            " ".join([command, scenario_name, *arguments]), command, get_output, *arguments, max_exit_code=1
        )


def write_history(archive: str, *data_directory: Path) -> None:
    subprocess.run([VUORA_BINARY.parent / "benchmarks/ledger_history", archive, "1", "22", *data_directory], check=True)


def time_ledger_queries(timer: Timer, name: str, archive: str) -> None:
    write_history(archive)
    for query in LEDGER_QUERIES:
        timer.time_command(f"ledger, {name}, {query}", "ledger", "--archive", archive, *query.split())


def time_sqlite_ledger(timer: Timer, directory: Path) -> None:
    time_ledger_queries(timer, "SQLite", str(directory / "archive.sqlite"))


def time_postgres_ledger(timer: Timer, directory: Path) -> None:
    with contextlib.closing(ExternalService("archive", directory / "postgres")) as postgres:
        time_ledger_queries(timer, "PostgreSQL", postgres.urls[0])


def time_admin_commands(timer: Timer, title: str, config_file: Path) -> None:
    def measure_scrape(_program: Path) -> tuple[float, float]:
        start_time = time.monotonic()
        status_code, text = send_request(address, "GET", "/metrics")
        if status_code != HTTPStatus.OK:
            sys.exit(f"/metrics answered {status_code}: {text}")
        return time.monotonic() - start_time, len(text) / 1e6

    for options in ("", " --gateway 0", " --session 1", " --session 1 --minutes 44640"):
        timer.time_command(f"status{options}, {title}", "status", "--config", config_file, *options.split())
    address = tomllib.loads(config_file.read_text())["admin_bind"]
    timer.print_times(f"GET /metrics, {title}", measure_scrape)
    for command in ("token --session 2", "session weight 2 1", "session end 2"):
        timer.time_command(f"{command}, {title}", *command.split(), "--config", config_file)


def time_start(timer: Timer, title: str, gateway: Gateway) -> None:
    def measure_run(program: Path) -> tuple[float, float]:
        start_time = time.monotonic()
        with subprocess.Popen([program, "gateway", "--config", gateway.config_file]) as process:
            try:
                wait_until(lambda: is_listening(gateway.settings["admin_bind"]))
            finally:
                process.terminate()
            return time.monotonic() - start_time, os.wait4(process.pid, 0)[2].ru_maxrss / 1e3

    gateway.stop_process()
    timer.print_times(f"gateway start, {title}", measure_run)


def time_idle_fleets(timer: Timer, directory: Path) -> None:
    timer.time_command("--version", "--version")
    for count in (1, 40, 400):
        (directory / str(count)).mkdir()
        with contextlib.closing(Fleet(directory / str(count))) as fleet:
            gateway = fleet.start_gateways(count, log_level="error")[0]
            time_admin_commands(timer, f"{count} gateways", gateway.config_file)
            time_start(timer, f"{count} gateways", gateway)


def time_gateway_with_log(timer: Timer, directory: Path) -> None:
    title = "a month of log"
    with contextlib.closing(Fleet(directory)) as fleet:
        gateway = fleet.add_gateway(log_level="error", max_sessions=1000)
        write_history(str(directory / gateway.settings["archive"]), gateway.data_directory)
        gateway.start_process()
        time_admin_commands(timer, title, gateway.config_file)
        timer.time_command(f"ledger --session 1, {title}", "ledger", "--config", gateway.config_file, "--session", 1)
        timer.time_command(f"ledger without the archive, {title}", "ledger", "--data-directory", gateway.data_directory)
        time_start(timer, title, gateway)


def time_full_gateway_status(timer: Timer, directory: Path) -> None:
    scenario = write_scenario(load_scenario("idle") | {"duration_s": 600}, directory)
    config_file = directory / "output/nodes/gateway-0.toml"
    with subprocess.Popen(
        [VUORA_BINARY, "run", scenario, "-o", directory / "output"], stdout=subprocess.DEVNULL
    ) as run:
        try:
            query = ["status", "--config", config_file, "--format", "json"]
            wait_until(lambda: '"active_sessions": 1000,' in run_vuora(*query, check=False).stdout)
            time_admin_commands(timer, "1,000 sessions", config_file)
        finally:
            run.terminate()


GROUPS: dict[str, Callable[[Timer, Path], None]] = {
    **{name: partial(time_lab_commands, scenario_name=name) for name in LAB_SCENARIOS},
    "sqlite": time_sqlite_ledger,
    "postgres": time_postgres_ledger,
    "fleets": time_idle_fleets,
    "log": time_gateway_with_log,
    "sessions": time_full_gateway_status,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", nargs="+", default=GROUPS, choices=GROUPS)
    parser.add_argument("--run-count", type=int, default=3, choices=range(1, 11))
    parser.add_argument("--baseline", type=Path, help="another build of vuora with these commands, timed alternately")
    arguments = parser.parse_args()
    timer = Timer([VUORA_BINARY, *filter(None, [arguments.baseline])], arguments.run_count)
    for name in arguments.groups:
        with tempfile.TemporaryDirectory() as directory:
            GROUPS[name](timer, Path(directory))


if __name__ == "__main__":
    main()
