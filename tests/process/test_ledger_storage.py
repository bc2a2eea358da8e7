"""The ledger's history through changes of the clock, the disk and the archive."""

import multiprocessing
import os
import shutil
import signal
import types
from pathlib import Path

import pytest

from lab import query_ledger, run_program, run_vuora, wait_until
from live_session import LiveSession
from test_clock_steps import SteppedGateway


def test_clock_step_past_2043_leaves_a_readable_log(fleet, open_session):
    host = SteppedGateway(fleet)
    session = open_session([host.gateway], 1)
    session.wait_for_frames()
    host.set_offset("+15000d")
    wait_until(lambda: host.gateway.get_status()["active_sessions"] == 0)
    host.set_offset("+0d")
    session.close()
    host.gateway.stop_process()
    (row,) = query_ledger("--data-directory", host.gateway.data_directory, "--group-by", "session")
    assert row["sent_datagrams"] > 0
    assert query_ledger("--archive", fleet.directory / "archive.sqlite", "--group-by", "session") == [row]


def test_move_to_postgres_keeps_history_that_only_sqlite_has(postgres, fleet, open_session):
    (gateway,) = fleet.start_gateways(1)
    session = open_session([gateway], 1)
    session.wait_for_frames()
    session.close()
    gateway.stop_process()
    rows = query_ledger("--archive", fleet.directory / "archive.sqlite", "--history")
    shutil.rmtree(gateway.data_directory / "ledger")

    gateway.settings["archive"] = postgres.urls[0]
    gateway.write_config()
    result = run_vuora("ledger", "--config", gateway.config_file, check=False)
    assert result.returncode == 3 and "archive.sqlite" in result.stderr
    gateway.start_process()
    wait_until(lambda: "`archive` has changed" in gateway.log_file.read_text())
    assert run_vuora("ledger", "--archive", postgres.urls[0], check=False).returncode == 3
    run_vuora("archive", "copy", "--from", fleet.directory / "archive.sqlite", "--config", gateway.config_file)
    assert rows and gateway.run_command("ledger", "--history") == rows


def test_start_on_a_read_only_disk_keeps_the_slots_through_a_crash(fleet, open_session):
    unshare = ["unshare", "--mount", "--map-root-user"]
    if run_program(*unshare, "true", check=False).returncode != 0:
        pytest.skip("this user cannot create a mount namespace")
    (gateway,) = fleet.start_gateways(1)
    gateway.stop_process()
    script = 'mount --bind -o ro "$0" "$0" && exec "$@"'
    gateway.command_prefix = [*unshare, "sh", "-c", script, gateway.data_directory]
    gateway.start_process()
    open_session([gateway], 1).wait_for_frames()
    gateway.stop_process(signal.SIGKILL)
    (row,) = query_ledger("--data-directory", gateway.data_directory, "--group-by", "session")
    gateway.start_process()
    query = ("--archive", fleet.directory / "archive.sqlite")
    wait_until(lambda: sum(other["sent_datagrams"] for other in query_ledger(*query)) >= row["sent_datagrams"] > 0)


def run_endpoints_until_killed(tokens, gateways, truncates_state_files):
    session = LiveSession(tokens, gateways, 2_000)
    session.wait_for_frames(15)
    paths = list(Path(os.environ["XDG_STATE_HOME"]).glob("vuora/*.state"))
    for path in paths if truncates_state_files else ():
        os.truncate(path, 0)
    session.wait_for_frames(15)
    os.kill(os.getpid(), signal.SIGKILL)


def run_killed_process(run_endpoints, gateways, *arguments):
    tokens = gateways[0].call_api("POST", "/v1/tokens", session_id=1)
    addresses = [types.SimpleNamespace(settings=gateway.settings, pid=gateway.process.pid) for gateway in gateways]
    process = multiprocessing.get_context("spawn").Process(
        target=run_endpoints, args=(tokens, addresses, *arguments), daemon=True
    )
    process.start()
    process.join(120)
    assert process.exitcode == -signal.SIGKILL


def stream_and_kill_endpoints(gateways, truncates_state_files=False):
    """Both endpoints crash after at least 30 frames of 2,000 bytes."""
    run_killed_process(run_endpoints_until_killed, gateways, truncates_state_files)


def test_truncated_state_files_do_not_kill_the_application(fleet):
    stream_and_kill_endpoints(fleet.start_gateways(1), truncates_state_files=True)
    assert [path.stat().st_size for path in Path(os.environ["XDG_STATE_HOME"]).glob("vuora/*")] == [32_768] * 2


def stream_and_kill_all(tokens, gateways):
    """The primary and both endpoints die together, 90 frames after the 30th frame of 2,000 bytes."""
    session = LiveSession(tokens, gateways, 2_000)
    session.wait_for_frames(120)
    os.kill(gateways[session.desktop.gateway_id].pid, signal.SIGKILL)
    os.kill(os.getpid(), signal.SIGKILL)


def test_host_that_is_lost_with_both_endpoints_leaves_its_counts_on_another(fleet):
    gateways = fleet.start_gateways(2)
    run_killed_process(stream_and_kill_all, gateways)
    wait_until(lambda: any(gateway.process.poll() is not None for gateway in gateways))
    (survivor,) = (gateway for gateway in gateways if gateway.process.poll() is None)

    def read_video_bytes():
        return sum(row["sent_video_bytes"] for row in query_ledger("--data-directory", survivor.data_directory))

    wait_until(lambda: read_video_bytes() >= 60_000)


def test_records_of_crashed_endpoints_reach_another_host(fleet):
    gateways = fleet.start_gateways(2)
    stream_and_kill_endpoints(gateways)

    def read_video_bytes(gateway):
        return sum(row["sent_video_bytes"] for row in query_ledger("--data-directory", gateway.data_directory))

    wait_until(lambda: read_video_bytes(gateways[0]) == read_video_bytes(gateways[1]) >= 60_000)


# A single gateway sends no list of addresses, so only its key identifies the fleet.
@pytest.mark.parametrize("host_count", [1, 2])
def test_restart_with_new_tokens_and_addresses_hands_over_the_state_files(fleet, open_session, host_count):
    gateways = fleet.start_gateways(host_count)
    stream_and_kill_endpoints(gateways)
    old_paths = list(Path(os.environ["XDG_STATE_HOME"]).glob("vuora/*.state"))
    for gateway in gateways:
        gateway.stop_process()
        shutil.rmtree(gateway.data_directory / "ledger")
    for path in fleet.directory.glob("archive.sqlite*"):
        path.unlink()
    fleet.start_together(gateways)

    aliases = {key: str(value).replace("127.0.0.1", "localhost") for key, value in gateways[0].settings.items()}
    open_session([types.SimpleNamespace(settings=aliases, call_api=gateways[0].call_api)], 1, frame_size=0)
    source = ("--data-directory", gateways[0].data_directory)
    wait_until(lambda: sum(row["sent_video_bytes"] for row in query_ledger(*source)) >= 40_000)
    wait_until(lambda: [path.exists() for path in old_paths] == [False, False])
