"""The broker's operations, as real desktops and clients experience them."""

import json
import shutil
import signal
import time

import pytest

from lab import run_vuora, wait_until

PROPAGATION_LIMIT_S = 5
ACCESS_CHECK_INTERVAL_S = 1


def get_session(gateway, session_id):
    return gateway.call_api("GET", f"/v1/sessions/{session_id}")


def request_renewal(gateway, token):
    return gateway.send_request("POST", "/v1/tokens/renew", json.dumps({"token": token}))


def test_revocation_reaches_primary_and_standby_during_an_etcd_outage(etcd, fleet, open_session):
    gateways = fleet.start_gateways(3, etcd_endpoints=etcd.urls)
    wait_until(lambda: all(len(gateway.get_member_ids()) == 3 for gateway in gateways))
    revoked, other = open_session(gateways[:1], 1), open_session(gateways[:1], 2)
    revoked.wait_for_frames()
    wait_until(lambda: get_session(gateways[0], 1).get("has_standby"))
    etcd.apply_action("stop")

    start_time = time.monotonic()
    gateways[revoked.desktop.gateway_id - 1].run_command("session", "revoke", 1)
    assert revoked.wait_for_close() == {"session_revoked"}
    wait_until(lambda: get_session(gateways[0], 1)["gateways"] == [])
    assert time.monotonic() - start_time < PROPAGATION_LIMIT_S
    other.wait_for_frames()


@pytest.mark.sanitizer
def test_revocation_survives_restarts_and_wipes(fleet, open_session):
    first, second, absent = fleet.start_gateways(3)
    tokens = first.run_command("token", "--session", 7)
    absent.stop_process()
    first.call_api("POST", "/v1/sessions/7/revoke")
    for gateway in (first, second):
        gateway.stop_process(signal.SIGKILL)
    first.wipe_data()

    for gateway in (second, first, absent):
        gateway.start_process()
        assert gateway.send_request("POST", "/v1/tokens", '{"session_id": 7}')[0] == 403
        assert "session_revoked" in request_renewal(gateway, tokens[1]["token"])[1]
    assert open_session([first], tokens=tokens).wait_for_close() == {"session_revoked"}


def revoke_session_and_kill_gateways(origin, peer):
    """Return the tokens of a session that `origin` revoked before both gateways were killed."""
    tokens = origin.run_command("token", "--session", 7)
    origin.call_api("POST", "/v1/sessions/7/revoke")
    for gateway in (origin, peer):
        gateway.stop_process(signal.SIGKILL)
    return tokens


def test_wiped_gateway_refuses_every_token_until_it_has_caught_up(fleet, open_session):
    wiped, other = fleet.start_gateways(2)
    tokens = revoke_session_and_kill_gateways(origin=wiped, peer=other)
    wiped.wipe_data()
    (fleet.directory / "archive.sqlite-policy").unlink()
    wiped.start_process()
    wiped.stop_process()
    wiped.start_process()

    session = open_session([wiped], tokens=tokens)
    wait_until(lambda: session.desktop.refusal_cause == session.client.refusal_cause == "gateway_not_ready")
    assert not wiped.is_serving()
    assert request_renewal(wiped, tokens[1]["token"])[0] == 503
    assert wiped.send_request("POST", "/v1/tokens", '{"session_id": 7}')[0] == 503

    other.start_process()
    assert session.wait_for_close() == {"session_revoked"}
    assert session.shown_count == 0
    open_session([wiped], 8).wait_for_frames()


def test_wiped_gateway_without_peers_catches_up_from_the_archive(fleet, open_session):
    wiped, other = fleet.start_gateways(2)
    tokens = revoke_session_and_kill_gateways(origin=other, peer=wiped)
    wiped.wipe_data()
    wiped.start_process()
    assert open_session([wiped], tokens=tokens).wait_for_close() == {"session_revoked"}
    open_session([wiped], 8).wait_for_frames()


def test_archive_restores_a_revocation_and_a_rotation_to_a_wiped_fleet(postgres, fleet):
    gateways = fleet.start_gateways(3, archive=postgres.urls[0])
    gateways[0].call_api("POST", "/v1/keys/rotate")
    token = gateways[0].run_command("token", "--session", 7)[1]["token"]
    assert gateways[1].call_api("POST", "/v1/sessions/7/revoke")["archived"]
    for gateway in gateways:
        gateway.stop_process(signal.SIGKILL)
        gateway.wipe_data()
    postgres.apply_action("stop")
    for gateway in gateways[:2]:
        gateway.start_process()
    assert [request_renewal(gateway, token)[0] for gateway in gateways[:2]] == [503, 503]
    status = gateways[0].run_command("status")
    assert (status["gateways"][1]["state"], status["tolerated_gateway_failures"]) == ("catching_up", 0)

    postgres.apply_action("start")
    gateways[2].start_process()
    for gateway in gateways:
        wait_until(gateway.is_serving)
        assert "session_revoked" in request_renewal(gateway, token)[1]


def wait_for_resumption_tokens(session):
    session.wait_for_frames()
    time.sleep(ACCESS_CHECK_INTERVAL_S)  # The check sends them.
    session.wait_for_frames()


def wipe_during_archive_outage(gateway, postgres):
    gateway.stop_process(signal.SIGKILL)
    postgres.apply_action("stop")
    gateway.wipe_data()
    gateway.start_process()


@pytest.mark.sanitizer
def test_only_gateway_wiped_in_an_archive_outage_continues_only_its_valid_sessions(postgres, fleet, open_session):
    (gateway,) = fleet.start_gateways(1, archive=postgres.urls[0])
    revoked, valid = open_session([gateway], 1), open_session([gateway], 2)
    unused_tokens = gateway.call_api("POST", "/v1/tokens", session_id=3)
    revoked.wait_for_frames()
    wait_for_resumption_tokens(valid)
    gateway.call_api("POST", "/v1/sessions/1/revoke")
    wipe_during_archive_outage(gateway, postgres)

    valid.wait_for_frames()
    assert revoked.wait_for_close() == {"session_revoked"}
    reopened = open_session([gateway], tokens=[{"token": end.token} for end in (revoked.desktop, revoked.client)])
    new = open_session([gateway], tokens=unused_tokens)
    wait_until(lambda: reopened.client.refusal_cause == new.client.refusal_cause == "gateway_not_ready")
    status_code, text = gateway.send_request("POST", "/v1/sessions/2/revoke")
    assert status_code == 503 and "the archive is unavailable" in text
    valid.wait_for_frames()

    postgres.apply_action("start")
    assert reopened.wait_for_close() == {"session_revoked"}
    assert reopened.shown_count == 0
    new.wait_for_frames()


@pytest.mark.parametrize("overlap_s", [0, 60])
def test_session_of_a_replaced_key_does_not_resume_without_the_table(postgres, fleet, open_session, overlap_s):
    (gateway,) = fleet.start_gateways(1, archive=postgres.urls[0])
    session = open_session([gateway], 1)
    wait_for_resumption_tokens(session)
    gateway.call_api("POST", "/v1/keys/rotate", overlap_s=overlap_s)
    wipe_during_archive_outage(gateway, postgres)
    wait_until(lambda: session.desktop.refusal_cause == session.client.refusal_cause == "gateway_not_ready")


@pytest.mark.parametrize(("old_role", "new_role"), [("client", "desktop"), ("desktop", "client")])
def test_end_admitted_before_its_peers_token_does_not_resume(postgres, fleet, open_session, old_role, new_role):
    """Such an end may belong to an ended session with the same id."""
    (gateway,) = fleet.start_gateways(1, archive=postgres.urls[0])
    session = open_session([gateway], 1)
    old_end, new_end = getattr(session, old_role), getattr(session, new_role)
    wait_for_resumption_tokens(session)
    new_end.token = gateway.call_api("POST", "/v1/tokens", session_id=1, role=new_role)[0]["token"]
    new_end.renew_token(gateway)
    wait_for_resumption_tokens(session)
    wipe_during_archive_outage(gateway, postgres)
    wait_until(lambda: old_end.refusal_cause == "gateway_not_ready")
    assert new_end.refusal_cause is None


def test_former_member_wiped_during_an_etcd_outage_catches_up(etcd, fleet):
    wiped, other = fleet.start_gateways(2, etcd_endpoints=etcd.urls)
    wait_until(lambda: wiped.get_status()["policy_members"] == "0 1")
    wiped.stop_process()
    wait_until(lambda: other.get_member_ids() == [1])
    other.call_api("POST", "/v1/sessions/7/revoke")
    etcd.apply_action("stop")
    wiped.wipe_data()
    wiped.start_process()
    wait_until(wiped.is_serving)
    assert wiped.send_request("POST", "/v1/tokens", '{"session_id": 7}')[0] == 403


def test_old_disk_without_peers_is_not_trusted_with_or_without_a_restarted_archive(etcd, postgres, fleet):
    first, second, old = fleet.start_gateways(3, etcd_endpoints=etcd.urls, archive=postgres.urls[0])
    wait_until(lambda: old.get_status()["policy_members"] == "0 1 2")
    token = old.run_command("token", "--session", 7)[1]["token"]
    old.stop_process()
    first.call_api("POST", "/v1/sessions/7/revoke")
    for gateway in (first, second):
        gateway.stop_process(signal.SIGKILL)
    postgres.apply_action("stop")
    old.start_process()
    assert request_renewal(old, token)[0] == 503

    postgres.apply_action("start")
    wait_until(lambda: old.get_status()["policy_entries"] == 1)
    assert old.get_status()["awaited_gateways"] == "0 1"  # The restart of the archive may have been a restore.
    old.run_command("policy", "accept")
    assert "session_revoked" in request_renewal(old, token)[1]


def test_restart_logins_and_failover_work_without_etcd_and_the_archive(etcd, postgres, fleet, open_session):
    gateways = fleet.start_gateways(2, etcd_endpoints=etcd.urls, archive=postgres.urls[0])
    wait_until(lambda: all(len(gateway.get_member_ids()) == 2 for gateway in gateways))
    wait_until(lambda: gateways[0].get_status()["policy_members"] == "0 1")
    etcd.apply_action("stop")
    gateways[0].call_api("POST", "/v1/sessions/7/revoke")
    postgres.apply_action("stop")
    assert gateways[1].send_request("POST", "/v1/sessions/9/revoke")[0] == 503
    for gateway in gateways:
        gateway.stop_process(signal.SIGKILL)
    for gateway in gateways:
        gateway.start_process()
    wait_until(lambda: all(gateway.is_serving() for gateway in gateways))

    session = open_session(gateways, 8)
    session.wait_for_frames()
    survivor = gateways[1 - session.desktop.gateway_id]
    gateways[session.desktop.gateway_id].stop_process(signal.SIGKILL)
    wait_until(lambda: session.client.gateway_id == survivor.gateway_id)
    session.wait_for_frames()
    assert survivor.send_request("POST", "/v1/tokens", '{"session_id": 7}')[0] == 403


def test_gateway_wiped_during_an_etcd_outage_catches_up_from_its_peers(etcd, postgres, fleet):
    wiped, other = fleet.start_gateways(2, etcd_endpoints=etcd.urls, archive=postgres.urls[0])
    wait_until(lambda: other.get_status()["policy_members"] == "0 1")
    other.call_api("POST", "/v1/sessions/7/revoke")
    postgres.apply_action("stop")
    etcd.apply_action("stop")
    wiped.stop_process(signal.SIGKILL)
    wiped.wipe_data()
    with other.pause_process():
        wiped.start_process()
        assert not wiped.is_serving()
    wait_until(wiped.is_serving)
    assert wiped.send_request("POST", "/v1/tokens", '{"session_id": 7}')[0] == 403


@pytest.mark.sanitizer
def test_isolated_gateway_reports_an_unconfirmed_change_and_spreads_it_later(postgres, fleet):
    isolated, paused = fleet.start_gateways(2, archive=postgres.urls[0])
    isolated.call_api("POST", "/v1/sessions/7/end")
    with paused.pause_process():
        status_code, text = isolated.send_request("POST", "/v1/sessions/7/revoke")
        assert status_code == 503 and "no majority" in text
        assert isolated.run_command("status")["unreachable_gateways"] == 1
    wait_until(lambda: paused.get_status()["policy_entries"] == 2, PROPAGATION_LIMIT_S)


def test_ended_session_refuses_old_tokens_and_accepts_new_ones(fleet, open_session):
    gateways = fleet.start_gateways(2)
    session = open_session(gateways, 1)
    session.wait_for_frames()
    gateways[0].run_command("session", "end", 1)
    assert session.wait_for_close() == {"session_ended"}
    assert "session_ended" in request_renewal(gateways[1], session.client.token)[1]
    open_session(gateways, 1).wait_for_frames()


def test_repeated_renewals_at_half_life_never_let_a_token_expire(fleet, open_session):
    (gateway,) = fleet.start_gateways(1)
    desktop_tokens = gateway.run_command("token", "--session", 1, "--role", "desktop")
    client_tokens = gateway.run_command("token", "--session", 1, "--role", "client", "--lifetime-s", 4)
    session = open_session([gateway], tokens=desktop_tokens + client_tokens)
    for _ in range(4):
        running_s = 0  # Excludes the host's stalls.
        step_time = time.monotonic()
        while not session.client.renewal_requests.acquire(timeout=0.05):
            running_s += min(time.monotonic() - step_time, 0.1)
            step_time = time.monotonic()
            assert running_s < 2.8, "the renewal request is 0.8 s later than the token's half-life"
        session.client.renew_token(gateway, lifetime_s=4)
    session.wait_for_frames()
    assert session.desktop.activation_causes == ["session_start"]


def test_weight_change_divides_the_uplink_and_survives_a_failover(fleet, open_session):
    first, second = fleet.start_gateways(2, uplink_mbps=20)
    second.stop_process()
    sessions = [open_session([first], session_id, frame_size=80_000) for session_id in (1, 2)]

    def measure_byte_ratio(gateway):
        before = [get_session(gateway, session_id)["sent_wire_bytes"] for session_id in (1, 2)]
        sessions[1].wait_for_frames(15)
        after = [get_session(gateway, session_id)["sent_wire_bytes"] for session_id in (1, 2)]
        return (after[0] - before[0]) / (after[1] - before[1])

    wait_until(lambda: first.get_status()["active_sessions"] == 2)
    second.start_process()
    first.run_command("session", "weight", 1, 2)
    wait_until(second.is_serving)
    wait_until(lambda: json.loads(request_renewal(second, sessions[0].client.token)[1]).get("weight") == 2)
    # An idle gateway would take one of the two sessions within seconds, and they would no longer share an uplink.
    second.stop_process()
    wait_until(lambda: first.get_status()["active_sessions"] == 2)
    wait_until(lambda: measure_byte_ratio(first) == pytest.approx(2, rel=0.15))

    second.start_process()
    wait_until(second.is_serving)
    first.stop_process(signal.SIGKILL)
    wait_until(lambda: second.get_status()["active_sessions"] == 2)
    assert [session["weight"] for session in second.get_status()["sessions"]] == [2, 1]
    wait_until(lambda: measure_byte_ratio(second) == pytest.approx(2, rel=0.15))
    assert json.loads(request_renewal(second, sessions[0].client.token)[1])["weight"] == 2


def test_renewal_of_a_new_token_with_an_unknown_rotated_key_may_be_repeated(fleet):
    """To a gateway that has just missed a rotation, such a token looks like another fleet's."""
    issuer, other = (fleet.add_gateway(archive=f"archive-{index}.sqlite") for index in range(2))
    for gateway in (issuer, other):
        gateway.start_process()
        wait_until(gateway.is_serving)
    issuer.run_command("key", "rotate")
    status_code, text = request_renewal(other, issuer.run_command("token", "--session", 1)[0]["token"])
    assert (status_code, "does not have the token's key" in text) == (503, True)


def test_rotation_keeps_renewed_sessions_and_refuses_the_others(fleet, open_session, host_stalls):
    gateways = fleet.start_gateways(2, log_level="debug")
    renewed, stale = open_session(gateways, 1), open_session(gateways, 2)
    renewed.wait_for_frames()
    stale.wait_for_frames()
    keystrokes = b"typed-password"
    renewed.deliver_input(keystrokes)

    keys = gateways[0].run_command("key", "rotate", "--overlap-s", 3)
    assert [(key["source"], key["state"]) for key in keys] == [("rotation", "signing"), ("key_file", "accepted")]
    renewed.desktop.renew_token(gateways[1])
    renewed.client.renew_token(gateways[1])
    wait_until(lambda: stale.desktop.refusal_cause == stale.client.refusal_cause == "key_retired")
    renewed.wait_for_frames()
    causes, rotation_end_time = list(renewed.desktop.activation_causes), time.monotonic()
    host_stalls.assert_moves_follow_stalls(renewed.desktop.activations, ["session_start"])
    assert gateways[0].run_command("status")["active_sessions"] == 1

    # The wiped gateway has only the retired key in its key file, yet it must serve the session after a failover.
    primary, standby = gateways[renewed.desktop.gateway_id], gateways[1 - renewed.desktop.gateway_id]
    standby.stop_process()
    standby.wipe_data()
    standby.start_process()
    primary.stop_process(signal.SIGKILL)
    wait_until(lambda: renewed.client.gateway_id == standby.gateway_id)
    renewed.wait_for_frames()
    assert [key["state"] for key in standby.run_command("key", "list")] == ["signing", "retired"]

    secrets = [(fleet.directory / "cluster.key").read_text().split()[-1], renewed.client.token[-64:], "vuora1_"]
    secrets += [keystrokes.decode(), keystrokes.hex()]
    assert not any(secret in gateway.log_file.read_text() for secret in secrets for gateway in gateways)
    with host_stalls.require_quiet_host(end_time=rotation_end_time):  # A session leaves a degraded gateway.
        assert causes == ["session_start"]


@pytest.mark.sanitizer
def test_key_file_is_replaced_without_a_restart(fleet, tmp_path):
    gateways = fleet.start_gateways(2)
    key_file = tmp_path / "cluster.key"
    run_vuora("token", "--key-file", key_file, "--session", "010", "--output-directory", tmp_path)
    token_file = tmp_path / "client.token"
    assert token_file.stat().st_mode & 0o077 == 0
    assert gateways[0].run_command("token", "--renew", token_file)[0]["session_id"] == 10
    assert request_renewal(gateways[0], token_file.read_text().strip()[:-8] + "00000000")[0] == 403

    run_vuora("key", "generate", key_file)
    key_file.write_text(key_file.read_text().splitlines()[-1])
    for gateway, expected_unreachable_count in zip(gateways, (1, 0), strict=True):
        gateway.process.send_signal(signal.SIGHUP)
        wait_until(lambda gateway=gateway: gateway.call_api("GET", "/v1/keys")[0]["key_id"] == 2)
        assert gateways[1].run_command("status")["unreachable_gateways"] == expected_unreachable_count
    assert request_renewal(gateways[0], token_file.read_text())[0] == 403


def test_restored_disk_and_an_absent_gateway_wait_for_the_one_that_has_the_revocation(fleet):
    restored, failed, absent = fleet.start_gateways(3)
    token = restored.run_command("token", "--session", 7)[1]["token"]
    for gateway in fleet.gateways:
        gateway.call_api("POST", "/v1/sessions/1/end")
    absent.stop_process()
    archive = fleet.directory / "archive.sqlite-policy"
    with restored.pause_process():
        snapshot = shutil.copytree(restored.data_directory, fleet.directory / "snapshot", symlinks=True)
    archive_snapshot = archive.read_bytes()
    restored.call_api("POST", "/v1/sessions/7/revoke")
    for gateway in (restored, failed):
        gateway.stop_process(signal.SIGKILL)
    restored.wipe_data()
    snapshot.rename(restored.data_directory)
    archive.write_bytes(archive_snapshot)

    for gateway in (restored, absent):
        gateway.start_process()
    time.sleep(2 * ACCESS_CHECK_INTERVAL_S)
    assert [request_renewal(gateway, token)[0] for gateway in (restored, absent)] == [503, 503]
    failed.start_process()
    wait_until(lambda: all(gateway.is_serving() for gateway in fleet.gateways))
    assert all("session_revoked" in request_renewal(gateway, token)[1] for gateway in fleet.gateways)
