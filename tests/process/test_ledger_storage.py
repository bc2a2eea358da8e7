"""The ledger's history through changes of the clock, the disk and the archive."""

import shutil
import signal

import pytest

from lab import query_ledger, run_program, run_vuora, wait_until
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
    wait_until(lambda: run_vuora("ledger", "--config", gateway.config_file, check=False).returncode == 0)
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
