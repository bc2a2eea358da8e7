"""Lists and status while sessions move, and while a gateway has lost etcd or its disk."""

import signal
import time

from lab import run_etcdctl, run_vuora, wait_until


def test_gateway_without_a_registration_is_listed_until_it_stops(etcd, fleet, open_session):
    gateways = fleet.start_gateways(2, etcd_endpoints=etcd.urls)
    wait_until(lambda: all(gateway.get_member_ids() == [0, 1] for gateway in gateways))
    session = open_session(gateways, 1)
    session.wait_for_frames()
    primary, other = gateways[session.desktop.gateway_id], gateways[1 - session.desktop.gateway_id]
    run_etcdctl(etcd.urls[0], "put", f"/vuora/gateways/{primary.gateway_id}", "not JSON")
    wait_until(lambda: other.get_member_ids() == [other.gateway_id])

    assert [row["gateway_id"] for row in other.run_command("session", "list")] == [primary.gateway_id]
    assert other.call_api("GET", f"/v1/gateways/{primary.gateway_id}")["active_sessions"] == 1
    session.close()
    primary.stop_process()
    assert [row["gateway_id"] for row in other.run_command("status")["gateways"]] == [other.gateway_id]


def test_list_names_a_silent_gateway_that_has_left_etcd_until_it_has_stopped(etcd, fleet):
    silent, *others = fleet.start_gateways(3, etcd_endpoints=etcd.urls)
    wait_until(lambda: all(gateway.get_status()["policy_members"] == "0 1 2" for gateway in (silent, *others)))
    silent.suspend_process()
    wait_until(lambda: others[0].get_member_ids() == [1, 2])
    newcomer = fleet.add_gateway(etcd_endpoints=etcd.urls)
    newcomer.start_process()
    wait_until(newcomer.is_serving)

    assert 0 in newcomer.call_api("GET", "/v1/sessions")["unreachable_gateways"]
    assert newcomer.run_command("status")["gateways"][0]["state"] == "unreachable"
    silent.stop_process(signal.SIGKILL)
    wait_until(lambda: newcomer.call_api("GET", "/v1/sessions")["unreachable_gateways"] == [])


def test_list_fails_without_etcd_and_with_a_damaged_member_cache(etcd, fleet):
    gateway, _ = fleet.start_gateways(2, etcd_endpoints=etcd.urls)
    wait_until(lambda: gateway.get_member_ids() == [0, 1])
    gateway.stop_process()
    etcd.apply_action("stop")
    (gateway.data_directory / "members.json").write_text("[")
    gateway.start_process()
    result = run_vuora("session", "list", "--config", gateway.config_file, check=False)
    assert result.returncode == 3 and "etcd" in result.stderr


def test_every_list_has_the_sessions_of_a_draining_gateway(fleet, open_session):
    gateways = fleet.start_gateways(5)
    sessions = [open_session(gateways, session_id, frame_size=200) for session_id in range(10)]
    for session in sessions:
        session.wait_for_frames()
    for drained in gateways[1:]:
        drained.call_api("POST", "/v1/gateways/local/drain")
        deadline = time.monotonic() + 30
        while True:
            rows = gateways[0].call_api("GET", "/v1/sessions")["sessions"]
            assert len(rows) == len(sessions) and time.monotonic() < deadline
            if all(row["gateway_id"] != drained.gateway_id for row in rows):
                break


def test_session_with_two_primaries_counts_once(fleet, open_session):
    first, second, observer = gateways = [fleet.add_gateway() for _ in range(3)]
    for gateway in (first, second):  # Neither lists the other.
        gateway.start_process()
        wait_until(gateway.is_serving)
        open_session([gateway], 1).wait_for_frames()
    observer.write_config(gateways)
    observer.start_process()
    status = observer.run_command("status")
    assert [row["active_sessions"] for row in status["gateways"]] == [1, 1, 0]
    assert status["active_sessions"] == 1


def test_session_is_reported_while_its_gateway_cannot_read_its_log(fleet, open_session):
    gateways = fleet.start_gateways(2)
    session = open_session(gateways, 1)
    session.wait_for_frames()
    primary = gateways[session.desktop.gateway_id]
    primary.run_command("ledger")
    path = primary.data_directory / "ledger"
    path.rename(path.with_name("moved"))
    path.touch()
    try:
        for gateway in gateways:
            report = gateway.call_api("GET", "/v1/sessions/1")
            assert report["gateway_id"] == primary.gateway_id and report["history"]
            assert "history_warning" not in report
    finally:
        path.unlink()
        path.with_name("moved").rename(path)


def test_admin_token_may_have_a_percent_sign_but_no_control_character(fleet, tmp_path):
    (tmp_path / "admin.token").write_text("0123%4f456789+abcdef")
    (gateway,) = fleet.start_gateways(1, admin_token_file="admin.token")
    assert gateway.run_command("status")["reachable_gateways"] == 1
    (tmp_path / "admin.token").write_text("0123456789abcdef", encoding="utf-16")
    assert "save it as UTF-8" in run_vuora("gateway", "--validate", "--config", gateway.config_file, check=False).stderr
