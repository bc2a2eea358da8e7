"""Drives the `vuora` program from the process tests."""

import contextlib
import csv
import json
import os
import subprocess
import time
import tomllib
from pathlib import Path

PROJECT_ROOT = Path(__file__).resolve().parents[2]
VUORA_BINARY = Path(os.environ.get("VUORA_BUILD_DIRECTORY", PROJECT_ROOT / "build")) / "vuora"

GATEWAY_FAULTS = {
    "kill": 'action = "kill_gateway"',
    "silent_kill": 'action = "kill_gateway"\nsilent = true',
    "pause": 'action = "pause_gateway"\nduration_s = 5',
} | {
    f"cut_{side}_{direction}": f'action = "partition"\nside = "{side}"\ndirection = "{direction}"\nduration_s = 5'
    for side in ("clients", "desktops")
    for direction in ("in", "out", "both")
}


def run_program(*command, check=True, **options):
    """Runs a program to its end and captures its output. `options` are those of subprocess.run."""
    result = subprocess.run([*map(str, command)], capture_output=True, text=True, timeout=300, check=False, **options)
    assert not check or result.returncode == 0, result.stdout + result.stderr
    return result


def run_vuora(*arguments, **options):
    return run_program(VUORA_BINARY, *arguments, **options)


def run_etcdctl(url, *arguments, **options):
    return run_program("etcdctl", "--command-timeout=30s", "--endpoints", url, *arguments, **options).stdout


def count_registrations(etcd):
    return len(run_etcdctl(etcd.urls[0], "get", "--prefix", "--keys-only", "/vuora/").split())


def query_ledger(*arguments):
    return json.loads(run_vuora("ledger", "--format", "json", *arguments).stdout)


def query_run_archive(output_directory):
    """A finished run has stopped its PostgreSQL server, so this restores a copy of the data on a new one."""
    server_directory = output_directory / "restored"
    with contextlib.closing(ExternalService("archive", server_directory)) as server:
        server.apply_action("wipe")
        backup_paths = [output_directory / "nodes" / name for name in ("postgres", "pgpass")]
        subprocess.run(["cp", "--archive", *backup_paths, server_directory], check=True)
        server.apply_action("start")
        return query_ledger("--archive", server.urls[0])


def read_table(output_directory, name):
    """Returns the rows of `vuora export`, with integer fields converted."""
    rows = csv.DictReader(run_vuora("export", output_directory, name).stdout.splitlines())
    return [{key: int(text) if text.lstrip("-").isdigit() else text for key, text in row.items()} for row in rows]


def wait_until(condition, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_s} s"
        time.sleep(0.02)
    return result


class ScenarioRun:
    """One `vuora run` or `vuora simulate` process. The scenario names the project's traces as "traces/NAME.csv"."""

    def __init__(self, directory, text, *arguments, subcommand="run"):
        directory.mkdir(parents=True)
        (directory / "traces").symlink_to(PROJECT_ROOT / "data/traces")
        (directory / "scenario.toml").write_text(text)
        self.output_directory = directory / "output"
        self.text = text
        self.output = ""
        self.summary = None
        command = [VUORA_BINARY, subcommand, directory / "scenario.toml", "--output", self.output_directory]
        self.process = subprocess.Popen(
            [*command, *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True
        )

    def wait_for_exit(self):
        self.output, _ = self.process.communicate(timeout=180)
        return self.process.returncode

    def wait_for_results(self):
        """Requires a complete run, but no verdict: on a busy machine, timing can break a promise."""
        self.wait_for_exit()
        summary_path = self.output_directory / "summary.json"
        assert summary_path.exists(), self.output
        self.summary = json.loads(summary_path.read_text())
        return self

    def wait_until_started(self):
        wait_until((self.output_directory / "nodes/start_time_ns").exists)

    def get_interval(self):
        """Returns the start and the end of a finished scenario, as times of time.monotonic."""
        start_time = int((self.output_directory / "nodes/start_time_ns").read_text()) / 1e9
        return start_time, start_time + tomllib.loads(self.text)["duration_s"]

    def read_table(self, name):
        return read_table(self.output_directory, name)


class ExternalService:
    """The etcd cluster ("directory") or PostgreSQL server ("archive") that `vuora run` would start."""

    def __init__(self, service, directory):
        command = [VUORA_BINARY, "service", service, "--output", directory]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.urls = self.process.stdout.readline().split()
        assert self.urls, f"the {service} service did not start"

    def apply_action(self, action):
        """Applies "stop", "wipe" (which also stops) or "start", and waits for it to complete."""
        print(action, file=self.process.stdin, flush=True)
        assert self.process.stdout.readline() == "done\n"

    def close(self):
        self.process.communicate(timeout=60)
