"""Tests of `vuora simulate` and `vuora search` as commands."""

import os
import signal
import subprocess

import pytest

from kernel_network import ISOLATION_PREFIX
from lab import PROJECT_ROOT, VUORA_BINARY, run_program, run_vuora, wait_until


def test_search_removes_passing_runs(tmp_path):
    result = run_vuora("search", "--output", tmp_path, "--count", "3", "--jobs", "2", check=False)
    assert (result.returncode, result.stdout) == (0, "0 of 3 seeds failed\n")
    assert list(tmp_path.iterdir()) == []


def test_search_reads_a_zero_padded_seed_as_decimal(tmp_path):
    run_vuora("search", "--output", tmp_path, "--first-seed", "010", "--count", "1", "--keep", check=False)
    assert [path.name for path in tmp_path.iterdir()] == ["seed-10"]


def test_search_reports_and_keeps_failing_seed(tmp_path):
    (tmp_path / "seed-1/fault-case/scenario.toml").mkdir(parents=True)
    result = run_vuora("search", "--output", tmp_path, "--count", "1", check=False)
    assert result.returncode == 1
    assert "1 of 1 seeds failed: 1" in result.stdout
    assert (tmp_path / "seed-1").exists()


def test_search_refuses_to_replace_other_files(tmp_path):
    (tmp_path / "seed-1/notes").mkdir(parents=True)
    result = run_vuora("search", "--output", tmp_path, "--count", "1", check=False)
    assert result.returncode == 2
    assert "not from an earlier search" in result.stderr
    assert (tmp_path / "seed-1/notes").exists()


def test_simulate_repeats_summary_across_processes(tmp_path):
    run_vuora("search", "--output", tmp_path, "--count", "1", "--keep")
    scenario_path = tmp_path / "seed-1/fault-case/scenario.toml"
    for name in ("first", "second"):
        result = run_vuora("simulate", scenario_path, "--output", tmp_path / name, check=False)
        assert result.returncode == 0, result.stdout + result.stderr
    assert (tmp_path / "first/summary.json").read_bytes() == (tmp_path / "second/summary.json").read_bytes()


def test_interrupted_search_leaves_no_directory_of_a_passing_seed(tmp_path):
    command = ["env", "--default-signal=INT", VUORA_BINARY, "search", "--output", tmp_path, "--count=20", "--jobs=2"]
    with subprocess.Popen(command, start_new_session=True) as search:
        wait_until(lambda: any(tmp_path.iterdir()))
        os.killpg(search.pid, signal.SIGINT)
    assert search.returncode == -signal.SIGINT
    assert list(tmp_path.iterdir()) == []


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")
@pytest.mark.parametrize("disk_size", ["200k", "600k", "1500k"])
def test_simulate_reports_a_full_disk(tmp_path, disk_size):
    mount_prefix = ["sh", "-ec", 'mount -t tmpfs -o "size=$1" tmpfs "$2"; shift 2; "$@"', "sh", disk_size, tmp_path]
    command = [VUORA_BINARY, "simulate", PROJECT_ROOT / "scenarios/weighted.toml", "--output", tmp_path / "run"]
    result = run_program(*ISOLATION_PREFIX, *mount_prefix, *command, check=False)
    assert result.returncode == 3, result.stderr
    assert "No space left on device" in result.stderr
