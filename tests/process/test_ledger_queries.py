"""A ledger query is whole, or it fails and names what it lacks."""

import json
import shutil
import signal
import time

import pytest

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


def test_gateway_on_postgres_names_the_peers_on_sqlite(postgres, fleet, open_session):
    stream_session(fleet.start_gateways(2), open_session)
    added = fleet.add_gateway(archive=postgres.urls[0])
    added.write_config(fleet.gateways)
    added.start_process()
    result = run_vuora("ledger", "--config", added.config_file, check=False)
    assert (result.returncode, result.stdout) == (3, "")
    assert "gateway 0 (it uploads to another archive" in result.stderr


def test_query_has_the_current_counts_of_a_running_session(postgres, fleet, open_session):
    gateways = fleet.start_gateways(2, archive=postgres.urls[0])
    session = open_session(gateways, 1)
    for gateway in gateways:
        session.wait_for_frames(10)
        sent_bytes = gateway.run_command("status", "--session", 1)["sent_wire_bytes"]
        session.wait_for_frames(10)
        (row,) = gateway.run_command("ledger", "--group-by", "session")
        assert row["record"] == "open" and row["sent_bytes"] > sent_bytes


def test_ledger_route_pages_through_the_rows_of_the_command(fleet, open_session):
    gateway, peer = gateways = fleet.start_gateways(2)
    for session_id in (1, 2, 3):
        session = open_session(
            gateways, tokens=gateway.call_api("POST", "/v1/tokens", session_id=session_id, account="a&b")
        )
        session.wait_for_frames()
        session.close()
    peer.stop_process()
    gateway.stop_process()
    gateway.start_process()
    rows, cursor = [], ""
    while cursor is not None:
        page = gateway.call_api("GET", f"/v1/ledger?account=a%26b&from=2020-01-01&limit=2&after={cursor}")
        assert len(page["rows"]) == 2 or page["next_cursor"] is None
        rows, cursor = rows + page["rows"], page["next_cursor"]
    assert len(rows) >= 3 and rows == gateway.run_command("ledger")
    by_minute = gateway.call_api("GET", "/v1/ledger?session_id=2&group_by=session,minute")["rows"]
    assert by_minute == gateway.run_command("ledger", "--session", 2, "--group-by", "session", "--history")
    for query in (
        "limit=0",
        "after=zz",
        "after=00",
        "group_by=color",
        "from=never",
        "from=2027-01-02&to=2027-01-01",
        "x=1",
    ):
        assert gateway.send_request("GET", f"/v1/ledger?{query}")[0] == 400, query

    peer.start_process()
    peer.run_command("ledger")
    peer.stop_process(signal.SIGKILL)
    status_code, text = gateway.send_request("GET", "/v1/ledger")
    assert status_code == 503 and "the records of gateway 1 (" in text


def test_broker_sees_a_start_a_move_and_an_end_in_one_order_on_any_gateway(postgres, fleet, open_session):
    gateways = fleet.start_gateways(3, archive=postgres.urls[0])
    events = []

    def wait_for_event(gateway, event_type):
        def poll_events():
            cursor = events[-1]["cursor"] if events else ""
            events.extend(gateway.call_api("GET", f"/v1/events?limit=1&after={cursor}")["events"])
            return events and events[-1]["type"] == event_type and events[-1]

        return wait_until(poll_events)

    session = open_session(gateways, 5)
    session.wait_for_frames()
    primary = gateways[session.desktop.gateway_id]
    first, second = (gateway for gateway in gateways if gateway is not primary)
    start = wait_for_event(first, "start")
    assert (start["session_id"], start["epoch"], start["cause"]) == (5, 1, "session_start")
    primary.stop_process(signal.SIGKILL)
    assert wait_for_event(second, "move")["epoch"] > 1
    first.call_api("POST", "/v1/sessions/5/end")
    assert wait_for_event(first, "end")["cause"] == "session_ended"
    primary.start_process()
    for gateway in gateways:
        assert gateway.call_api("GET", "/v1/events") == {"next_cursor": events[-1]["cursor"], "events": events}

    assert first.send_request("GET", "/v1/events?after=0101")[0] == 410
    assert first.send_request("GET", "/v1/events?after=nonsense")[0] == 400
    postgres.apply_action("stop")
    assert first.send_request("GET", "/v1/events")[0] == 503


def test_range_fails_if_its_boundary_is_within_the_minutes_of_a_lost_host(postgres, fleet, open_session):
    """The host is lost while the archive is down, and the endpoints hand over to its replacement 20 minutes later."""
    host = SteppedGateway(fleet, archive=postgres.urls[0])
    gateway = host.gateway
    wait_until(gateway.is_serving)
    session = open_session([gateway], 1)
    session.wait_for_frames()
    gateway.run_command("ledger")
    postgres.apply_action("stop")
    session.wait_for_frames(10)
    slot_path = (gateway.data_directory / "ledger/slots").readlink()
    gateway.stop_process(signal.SIGKILL)
    shutil.rmtree(gateway.data_directory / "ledger")
    slot_path.unlink()
    postgres.apply_action("start")
    host.set_offset("+20m")
    gateway.start_process()
    wait_until(lambda: any(row["record"] == "may_lack_tail" for row in gateway.run_command("ledger")))
    boundary = time.strftime("%FT%R", time.gmtime(time.time() + 600))
    for option in ("--from", "--to"):
        result = run_vuora("ledger", "--config", gateway.config_file, option, boundary, check=False)
        assert (result.returncode, result.stdout) == (3, "")
        assert "traffic of gateway 0 from" in result.stderr and "minutes were lost" in result.stderr


@pytest.mark.parametrize("damage", [lambda data: data[: len(data) // 2], lambda data: bytes(len(data))])
def test_log_that_is_damaged_before_its_upload_fails_queries(postgres, fleet, open_session, damage):
    (gateway,) = fleet.start_gateways(1, archive=postgres.urls[0])
    gateway.run_command("ledger")
    postgres.apply_action("stop")
    stream_session([gateway], open_session)
    gateway.stop_process()
    segment = next(gateway.data_directory.glob("ledger/history-*"))
    segment.write_bytes(damage(segment.read_bytes()))
    postgres.apply_action("start")
    for _ in range(2):
        gateway.start_process()
        result = run_vuora("ledger", "--config", gateway.config_file, check=False)
        assert (result.returncode, result.stdout) == (3, "") and segment.name in result.stderr
        gateway.stop_process()
    assert segment.name in run_vuora("archive", "discard", "--config", gateway.config_file, "--damaged-logs", 0).stdout
    gateway.start_process()
    gateway.run_command("ledger")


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


def test_wiped_archive_alone_names_a_gateway_that_is_down(postgres, fleet):
    survivor, stopped = fleet.start_gateways(2, archive=postgres.urls[0])
    stopped.stop_process()
    postgres.apply_action("wipe")
    postgres.apply_action("start")
    wait_until(lambda: "gateway 1" in survivor.send_request("GET", "/v1/ledger")[1])

    def query_archive():
        return run_vuora("ledger", "--archive", postgres.urls[0], "--to", time.strftime("%FT%R%z"), check=False)

    wait_until(lambda: "records of gateway 1" in query_archive().stderr)
    stopped.start_process()
    wait_until(lambda: query_archive().returncode == 0)


def assert_query_is_whole_or_fails(gateway):
    result = run_vuora("ledger", "--config", gateway.config_file, "--format", "json", check=False)
    assert result.returncode == 3 or [row["session_id"] for row in json.loads(result.stdout)] == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the wiped disks named the previous archive")
def test_query_notices_a_change_of_archive_while_every_disk_is_wiped(fleet, open_session):
    (gateway,) = fleet.start_gateways(1)
    stream_session([gateway], open_session)
    gateway.stop_process()
    gateway.wipe_data()
    gateway.settings["archive"] = "other.sqlite"
    fleet.start_together([gateway])
    assert_query_is_whole_or_fails(gateway)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the wiped disk knew of the records")
def test_query_notices_a_directory_that_is_wiped_before_its_upload(postgres, fleet, open_session):
    (gateway,) = fleet.start_gateways(1, archive=postgres.urls[0])
    gateway.run_command("ledger")
    postgres.apply_action("stop")
    stream_session([gateway], open_session)
    gateway.stop_process()
    gateway.wipe_data()
    postgres.apply_action("start")
    gateway.start_process()
    assert_query_is_whole_or_fails(gateway)
