"""A ledger query is whole, or it fails and names what it lacks."""

import signal
import time

from lab import query_ledger, run_etcdctl, run_vuora, wait_until
from test_clock_steps import SteppedGateway


def stream_session(gateways, open_session):
    """Returns the session's primary gateway."""
    session = open_session(gateways, 1)
    session.wait_for_frames()
    primary = gateways[session.desktop.gateway_id]
    session.close()
    return primary


def test_new_gateway_names_a_host_that_left_before_it_joined(etcd, fleet, open_session):
    departed = stream_session(fleet.start_gateways(2, etcd_endpoints=etcd.urls), open_session)
    wait_until(lambda: run_etcdctl(etcd.urls[0], "get", f"/vuora/gateways/ledger_peers/{departed.gateway_id}"))
    departed.stop_process(signal.SIGKILL)
    added = fleet.add_gateway(etcd_endpoints=etcd.urls)
    added.start_process()
    gap = f"the records of gateway {departed.gateway_id} ("
    wait_until(lambda: gap in added.call_api("GET", "/v1/sessions/1")["history_warning"])
    for command in (["ledger"], ["status", "--session", 1, "--format", "csv"]):
        result = run_vuora(*command, "--config", added.config_file, check=False)
        assert result.returncode == 3 and gap in result.stderr


def test_shared_archive_covers_a_stopped_gateway_but_not_a_killed_one(fleet, open_session):
    gateways = fleet.start_gateways(2)
    session = open_session(gateways, 1)
    session.wait_for_frames()
    primary = gateways[session.desktop.gateway_id]
    local = gateways[1 - primary.gateway_id]
    primary.stop_process(signal.SIGKILL)
    result = run_vuora("ledger", "--config", local.config_file, check=False)
    assert (result.returncode, result.stdout) == (3, "")
    assert f"the records of gateway {primary.gateway_id} (" in result.stderr
    session.close()
    primary.start_process()
    for gateway in (local, primary):
        gateway.stop_process()
    assert local.run_command("ledger") == query_ledger("--data-directory", primary.data_directory, local.data_directory)


def test_orderly_stop_does_not_cover_a_later_run_without_the_shared_archive(postgres, fleet):
    local, peer = gateways = fleet.start_gateways(2)
    run_list = local.data_directory / "gateway_runs.v1"
    wait_until(lambda: run_list.exists() and run_list.read_bytes()[0] == len(gateways))
    peer.stop_process()
    assert local.run_command("ledger") == []
    first_runs = run_list.read_bytes()
    peer.settings["archive"] = postgres.urls[0]
    peer.write_config(gateways)
    peer.start_process()
    wait_until(lambda: run_list.read_bytes() != first_runs)
    peer.stop_process()
    result = run_vuora("ledger", "--config", local.config_file, check=False)
    assert result.returncode == 3 and "the records of gateway 1 (" in result.stderr


def test_gateway_on_postgres_includes_the_peers_on_sqlite(postgres, fleet, open_session):
    gateways = fleet.start_gateways(2)
    primary = stream_session(gateways, open_session)
    wait_until(lambda: {row["record"] for row in primary.run_command("ledger")} == {"complete"})
    added = fleet.add_gateway(archive=postgres.urls[0])
    added.write_config(fleet.gateways)
    added.start_process()
    assert added.run_command("ledger") == primary.run_command("ledger")


def test_unsaved_entries_keep_their_minute(postgres, fleet, open_session):
    host = SteppedGateway(fleet, archive=postgres.urls[0])
    gateway = host.gateway
    wait_until(gateway.is_serving)
    directory = gateway.data_directory / "ledger"
    slot_path = (directory / "slots").readlink()
    backlog_path = slot_path.with_name(slot_path.name.replace("ledger", "backlog"))
    postgres.apply_action("stop")
    moved_directory = directory.rename(fleet.directory / "moved")
    directory.touch()
    stream_session([gateway], open_session)
    wait_until(lambda: gateway.get_status()["active_sessions"] == 0)
    backlog_path.unlink(missing_ok=True)
    host.set_offset("+20m")
    wait_until(backlog_path.exists)
    gateway.stop_process()
    directory.unlink()
    moved_directory.rename(directory)

    query = ("--data-directory", gateway.data_directory, "--group-by", "session")
    boundary = time.strftime("%FT%R", time.gmtime(time.time() + 600))
    for _ in range(2):
        (total,), (earlier,) = query_ledger(*query), query_ledger(*query, "--to", boundary)
        assert earlier["sent_video_bytes"] == total["sent_video_bytes"] > 0
        gateway.start_process()
        gateway.stop_process()


def test_session_status_warns_until_the_previous_archive_is_discarded(fleet):
    (gateway,) = fleet.start_gateways(1)
    gateway.stop_process()
    previous_archive = fleet.directory / gateway.settings["archive"]
    previous_archive.write_bytes(b"x" * 4_096)
    gateway.settings["archive"] = "new.sqlite"
    gateway.write_config([gateway])
    gateway.start_process()
    command = ("status", "--session", 1, "--format", "csv", "--config", gateway.config_file)
    result = run_vuora(*command, check=False)
    assert result.returncode == 3 and "lacks the history in the previous archive" in result.stderr
    result = run_vuora("archive", "copy", "--from", previous_archive, "--config", gateway.config_file, check=False)
    assert result.returncode == 3 and "not a database" in result.stderr
    wait_until(lambda: "discarded" in run_vuora("archive", "discard", "--config", gateway.config_file).stdout)
    assert "history_warning" not in gateway.call_api("GET", "/v1/sessions/1")
