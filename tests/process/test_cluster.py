"""`vuora cluster`, as a new user runs it."""

import contextlib
import json
import os
import shlex
import signal
import subprocess
import tomllib
from pathlib import Path
from types import SimpleNamespace

import pytest

from fleet import CANDIDATE_PORTS, is_listening
from lab import VUORA_BINARY, query_ledger, run_vuora, wait_until


@contextlib.contextmanager
def run_cluster(directory, *arguments):
    """Yields the process and the lines that it printed."""
    command = [VUORA_BINARY, "cluster", "--directory", directory, *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            lines = []
            while "is ready" not in (line := process.stdout.readline()):
                assert line
                lines.append(line)
            yield process, lines
        finally:
            process.send_signal(signal.SIGINT)
        assert process.wait(60) == 0


def read_gateway(directory):
    return SimpleNamespace(settings=tomllib.loads((directory / "gateway-0.toml").read_text()))


def read_printed_tokens(lines):
    commands = [shlex.split(line) for line in lines if "--token-file" in line]
    return [{"token": Path(words[words.index("--token-file") + 1]).read_text()} for words in commands]


@pytest.mark.parametrize("arguments", [(), ("--etcd", "--postgres")])
def test_restart_keeps_the_key_addresses_settings_revocations_and_ledger(tmp_path, open_session, arguments):
    directory = tmp_path / "user's cluster"
    config = directory / "gateway-0.toml"
    with run_cluster(directory, *arguments) as (_, first_lines):
        assert "in use" in run_vuora("cluster", "--directory", directory, check=False).stderr
        old_tokens = read_printed_tokens(first_lines)
        session = open_session([read_gateway(directory)], tokens=old_tokens)
        session.wait_for_frames()
        session.close()
        run_vuora("session", "revoke", 1, "--config", config)
    assert not is_listening(read_gateway(directory).settings["admin_bind"])
    config.write_text(config.read_text().replace("uplink_mbps = 1000", "uplink_mbps = 50"))

    with run_cluster(directory) as (_, lines):
        assert lines == first_lines
        assert query_ledger("--config", config, "--group-by", "account")[0]["shown_frames"] == session.shown_count
        status = json.loads(run_vuora("status", "--config", config, "--format", "json").stdout)
        assert [row["uplink_mbps"] for row in status["gateways"]] == [50, 1000, 1000]
        assert open_session([read_gateway(directory)], tokens=old_tokens).wait_for_close() == {"session_revoked"}
        open_session([read_gateway(directory)], tokens=read_printed_tokens(lines)).wait_for_frames()


def test_restart_keeps_a_gateways_zone(tmp_path):
    config = tmp_path / "gateway-0.toml"
    with run_cluster(tmp_path):
        pass
    config.write_text('zone = "west"\n' + config.read_text().replace("zone = ''", "zone = 'west'", 1))

    with run_cluster(tmp_path):
        members = tomllib.loads((tmp_path / "gateway-1.toml").read_text())["gateways"]
        assert [member["zone"] for member in members] == ["west", "", ""]


def test_killed_gateway_is_restarted(tmp_path, open_session):
    with run_cluster(tmp_path / "cluster", "--gateway-count", "1") as (process, lines):
        session = open_session([read_gateway(tmp_path / "cluster")], tokens=read_printed_tokens(lines))
        session.wait_for_frames()
        os.kill(int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()), signal.SIGKILL)
        wait_until(lambda: len(session.desktop.activation_causes) > 1)
        session.wait_for_frames()


def test_ports_are_not_among_those_of_concurrent_tests(tmp_path):
    with run_cluster(tmp_path, "--gateway-count", "1"):
        addresses = tomllib.loads((tmp_path / "cluster.toml").read_text())["addresses"]
    assert {int(address.split(":")[1]) for address in addresses}.isdisjoint(CANDIDATE_PORTS)


def test_directory_with_other_files_is_refused(tmp_path):
    (tmp_path / "gateway-0.toml").write_text("# the user's own")
    assert run_vuora("cluster", "--directory", tmp_path, check=False).returncode == 2
    assert [path.read_text() for path in tmp_path.iterdir()] == ["# the user's own"]
