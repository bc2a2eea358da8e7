"""A confirmed change outlasts restores, key changes and a change of `archive`. tests/unit/core/policy has the search
over partitions, restores and clocks."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from fleet import allocate_address
from lab import run_etcdctl, run_program, run_vuora, wait_until
from test_catch_up import assert_revoked, erase_host_marks, kill_gateways, request_renewal, revoke_session, wipe_host
from test_clock_steps import SteppedGateway
from test_session_control import wait_for_resumption_tokens


def assert_starts_catching_up(gateway):
    """A gateway that can catch up does so before it opens its admin port."""
    gateway.start_process()
    assert not gateway.is_serving()


def reload_gateway(gateway):
    reload_count = gateway.log_file.read_text().count("reloaded ")
    gateway.process.send_signal(signal.SIGHUP)
    wait_until(lambda: gateway.log_file.read_text().count("reloaded ") > reload_count)


def replace_key_file(fleet):
    """Returns the previous content."""
    key_file = fleet.directory / "cluster.key"
    previous_content = key_file.read_text()
    run_vuora("key", "generate", key_file)
    key_file.write_text(key_file.read_text().splitlines()[-1])
    return previous_content


def run_sql(url, statements):
    run_program("psql", "--set=ON_ERROR_STOP=1", url, input=statements)


def test_archive_follows_the_key_file_and_outdates_the_old_key(postgres, fleet):
    (gateway,) = fleet.start_gateways(1, archive=postgres.urls[0])
    revoke_session(gateway)
    query = ("psql", "-Atc", "SELECT key_digest FROM policy_head", postgres.urls[0])
    old_digest = run_program(*query).stdout
    old_content = replace_key_file(fleet)
    reload_gateway(gateway)
    wait_until(lambda: run_program(*query).stdout != old_digest)
    gateway.stop_process()
    gateway.wipe_data()
    gateway.start_process()
    assert gateway.send_request("POST", "/v1/tokens", '{"session_id": 7}')[0] == 403

    gateway.stop_process()
    gateway.wipe_data()
    (fleet.directory / "cluster.key").write_text(old_content)
    assert_starts_catching_up(gateway)


@pytest.mark.parametrize("is_disk_restored", [False, True])
def test_only_gateway_with_a_new_key_serves_if_its_disk_matches_the_archive(fleet, is_disk_restored):
    (gateway,) = fleet.start_gateways(1)
    directory = gateway.data_directory / "policy"
    gateway.call_api("POST", "/v1/sessions/1/end")
    gateway.stop_process()
    snapshot = shutil.copytree(directory, fleet.directory / "snapshot")
    gateway.start_process()
    revoke_session(gateway)
    kill_gateways([gateway])
    if is_disk_restored:
        shutil.rmtree(directory)
        snapshot.rename(directory)
    replace_key_file(fleet)
    # /dev/shm has no record for the archive's new path, as after a reboot.
    for path in list(fleet.directory.glob("archive.sqlite*")):
        path.rename(path.with_name(f"moved-{path.name}"))
    gateway.settings["archive"] = "moved-archive.sqlite"
    gateway.write_config(fleet.gateways)
    gateway.start_process()
    assert gateway.send_request("POST", "/v1/tokens", '{"session_id": 7}')[0] == (503 if is_disk_restored else 403)


def test_copy_of_a_database_has_no_vote(postgres, fleet):
    run_sql(postgres.urls[0], "CREATE DATABASE vuora")
    gateways = fleet.start_gateways(2, archive=postgres.urls[0].replace("/postgres?", "/vuora?"))
    gateways[0].call_api("POST", "/v1/sessions/1/end")
    for gateway in gateways:
        gateway.stop_process()
    run_sql(
        postgres.urls[0],
        "CREATE DATABASE copy TEMPLATE vuora; DROP DATABASE vuora; ALTER DATABASE copy RENAME TO vuora",
    )
    erase_host_marks()
    assert_starts_catching_up(gateways[0])


@contextlib.contextmanager
def pause_gateways(gateways):
    for gateway in gateways:
        gateway.process.send_signal(signal.SIGSTOP)  # Pauses them at the same time.
    for gateway in gateways:
        gateway.suspend_process()
    try:
        yield
    finally:
        for gateway in gateways:
            gateway.process.send_signal(signal.SIGCONT)


def issue_token_on_fast_clock(fleet, host):
    environment = os.environ | {"LD_PRELOAD": host.gateway.environment["LD_PRELOAD"], "FAKETIME": "+1h"}
    arguments = "--key-file", fleet.directory / "cluster.key", "--session", 7, "--format", "json"
    return json.loads(run_vuora("token", *arguments, env=environment).stdout)[1]["token"]


@pytest.mark.xfail(strict=True, reason="the token equals one that a correct clock signs after the end")
def test_end_applies_to_an_unseen_offline_token_from_a_fast_clock(fleet):
    host = SteppedGateway(fleet)
    token = issue_token_on_fast_clock(fleet, host)
    host.gateway.call_api("POST", "/v1/sessions/7/end")
    assert host.get_refusal(token) == "session_ended"


def test_end_after_a_restart_applies_to_an_offline_token_and_its_renewal(fleet):
    host = SteppedGateway(fleet)
    token = issue_token_on_fast_clock(fleet, host)
    renewed_token = host.gateway.call_api("POST", "/v1/tokens/renew", token=token)["token"]
    host.restart_process()
    host.gateway.call_api("POST", "/v1/sessions/7/end")
    assert [host.get_refusal(token), host.get_refusal(renewed_token)] == ["session_ended"] * 2


def test_end_applies_to_a_seen_offline_token_from_a_fast_clock_and_to_its_renewal(fleet):
    host = SteppedGateway(fleet)
    token = issue_token_on_fast_clock(fleet, host)
    renewed_token = host.gateway.call_api("POST", "/v1/tokens/renew", token=token)["token"]
    host.gateway.call_api("POST", "/v1/sessions/7/end")
    wait_until(lambda: host.gateway.get_status()["policy_entries"] == 2)
    host.restart_process()
    assert [host.get_refusal(token), host.get_refusal(renewed_token)] == ["session_ended"] * 2


@pytest.mark.parametrize(("overlap_s", "start_offset", "refusal"), [(2, "+0d", "key_retired"), (3600, "+4d", "")])
def test_overlap_ends_for_good_during_downtime_but_not_by_a_step(fleet, overlap_s, start_offset, refusal):
    host = SteppedGateway(fleet)
    token = host.issue_token()
    host.gateway.call_api("POST", "/v1/keys/rotate", overlap_s=overlap_s)
    kill_gateways([host.gateway])
    time.sleep(2 if refusal else 0)
    host.set_offset(start_offset)
    host.gateway.start_process()
    assert host.get_refusal(token) == "key_retired"
    host.set_offset("-1m")
    host.restart_process()
    assert host.get_refusal(token) == refusal


def test_rotation_on_a_slow_clock_keeps_its_overlap(fleet):
    host, peer = SteppedGateway(fleet), fleet.add_gateway()
    host.gateway.stop_process()
    host.set_offset("-1h")
    fleet.start_together(fleet.gateways)
    wait_for_members(peer, "0 1")
    token = peer.call_api("POST", "/v1/tokens", session_id=7)[0]["token"]
    host.gateway.call_api("POST", "/v1/keys/rotate", overlap_s=600)
    assert request_renewal(peer, token)[0] == 200


def wait_for_members(gateway, ids):
    wait_until(lambda: gateway.get_status()["policy_members"] == ids)


def test_log_follows_a_rolling_change_of_the_archive(postgres, fleet):
    gateways = fleet.start_gateways(3)
    token = revoke_session(gateways[0])
    wait_until(lambda: all(request_renewal(gateway, token)[0] == 403 for gateway in gateways))
    for gateway in gateways:
        gateway.stop_process()
        gateway.settings["archive"] = postgres.urls[0]
        gateway.write_config(gateways)
        gateway.start_process()
        assert_revoked(gateways, token)
    wait_until(lambda: gateways[2].send_request("POST", "/v1/sessions/8/revoke")[0] == 200)
    kill_gateways(gateways)
    gateways[0].wipe_data()
    gateways[0].start_process()
    assert_revoked(gateways[:1], token)


@pytest.mark.parametrize("uses_etcd", [False, True])
def test_gateway_with_an_sqlite_file_of_its_own_exits_and_names_the_upgrade_step(request, fleet, uses_etcd):
    settings = {"etcd_endpoints": request.getfixturevalue("etcd").urls} if uses_etcd else {}
    (running,) = fleet.start_gateways(1, **settings)
    added = fleet.add_gateway(archive="other.sqlite", **settings)
    added.write_config(() if uses_etcd else fleet.gateways)
    added.spawn_process()
    assert added.process.wait(60) == 2
    assert "postgresql://" in added.log_file.read_text() and "vuora archive copy" in added.log_file.read_text()
    assert running.is_serving()


def test_last_host_in_etcd_confirms_alone_and_waits_for_an_operator_after_losing_everything(etcd, fleet):
    last, stopped = fleet.start_gateways(2, etcd_endpoints=etcd.urls)
    wait_for_members(last, "0 1")
    stopped.stop_process()
    token = revoke_session(last)
    key = "/vuora/gateways/policy_holders"
    wait_until(lambda: run_etcdctl(etcd.urls[0], "get", "--print-value-only", key).strip() == "[0]")
    last.stop_process()
    last.start_process()
    assert_revoked([last], token)

    last.stop_process()
    wipe_host(fleet, last)
    assert_starts_catching_up(last)
    assert last.send_request("GET", "/v1/keys")[0] == 503
    last.call_api("POST", "/v1/policy/accept")
    last.call_api("POST", "/v1/sessions/7/revoke")


@pytest.mark.sanitizer
def test_retirement_needs_a_majority_or_force_and_a_returning_gateway_joins_again(fleet):
    survivor, second, third = fleet.start_gateways(3)
    result = run_vuora("gateway", "retire", 1, "--config", survivor.config_file, check=False)
    assert result.returncode == 2 and "is running" in result.stderr
    kill_gateways([third])
    assert "vuora gateway retire" in run_vuora("ledger", "--config", second.config_file, check=False).stderr
    for _ in range(2):
        assert survivor.run_command("gateway", "retire", 2)[0]["policy_members"] == "0 1"
    assert second.run_command("ledger") == []
    assert survivor.send_request("POST", "/v1/gateways/9/retire")[0] == 404
    kill_gateways([second])
    status_code, text = survivor.send_request("POST", "/v1/sessions/8/revoke")
    assert status_code == 503 and "vuora gateway retire ID --force" in text
    assert survivor.run_command("gateway", "retire", 1, "--force")[0]["policy_members"] == "0"
    token = revoke_session(survivor)
    for gateway in (second, third):
        gateway.start_process()
    assert_revoked(fleet.gateways, token)
    wait_for_members(survivor, "0 1 2")


def test_accounts_reach_every_gateway_and_outlast_a_wipe(fleet):
    first, second = fleet.start_gateways(2)
    first.call_api("PUT", "/v1/accounts/7%20S%C3%A3o%2F%7Bid%7D", weight=2, max_sessions=3)
    first.call_api("PUT", "/v1/accounts/acme", weight=9, max_sessions=5)
    second.call_api("PUT", "/v1/accounts/acme", max_mbps=2.5)
    first.call_api("PUT", "/v1/accounts/former", weight=3)
    for _ in range(2):
        assert second.call_api("DELETE", "/v1/accounts/former") == {"account": "former", "deleted": True}
    for path, body in [("", "{}"), ("a" * 65, "{}"), ("%FF", "{}"), ("a", '{"weight": 0}'), ("a", '{"max_mbps": 0}')]:
        assert first.send_request("PUT", "/v1/accounts/" + path, body)[0] == 400
    kill_gateways(fleet.gateways)
    first.wipe_data()
    first.start_process()
    assert first.call_api("GET", "/v1/accounts") == [
        {"account": "7 São/{id}", "weight": 2, "max_mbps": None, "max_sessions": 3},
        {"account": "acme", "weight": 1, "max_mbps": 2.5, "max_sessions": None},
    ]


def test_concurrent_changes_on_every_gateway_leave_one_table(postgres, fleet):
    gateways = fleet.start_gateways(3, archive=postgres.urls[0])

    def change_weight(index):
        gateways[index % 3].call_api("POST", f"/v1/sessions/{index % 5}/weight", weight=1 + index)

    with ThreadPoolExecutor(12) as executor:
        list(executor.map(change_weight, range(60)))

    def read_weights(gateway):
        return tuple(gateway.call_api("POST", "/v1/tokens", session_id=index)[0]["weight"] for index in range(5))

    (weights,) = set(map(read_weights, gateways))
    assert [(weight - 1) % 5 for weight in weights] == list(range(5))


def test_gateway_with_a_blocked_disk_applies_changes(fleet):
    origin, _, blocked = fleet.start_gateways(3)
    origin.call_api("POST", "/v1/sessions/1/end")
    blocked.stop_process()
    path = blocked.data_directory / "policy/log.v1"
    delay = "inject=write:delay_enter=600s"
    blocked.command_prefix = ["strace", "-Dfqq", "--seccomp-bpf", "-o", os.devnull, "-P", path, "-e", delay]
    blocked.start_process()
    content = path.read_bytes()
    origin.call_api("POST", "/v1/sessions/2/end")
    token = revoke_session(origin)
    wait_until(lambda: request_renewal(blocked, token)[0] == 403)
    assert path.read_bytes() == content
    tracer_id = int(re.search(r"TracerPid:\s*(\d+)", Path(f"/proc/{blocked.process.pid}/status").read_text())[1])
    blocked.process.kill()
    os.kill(tracer_id, signal.SIGKILL)  # It holds the blocked thread.
    blocked.process.wait()


def test_peer_with_a_slow_disk_confirms_a_change(fleet):
    origin, slow = fleet.start_gateways(2)
    origin.call_api("POST", "/v1/sessions/1/end")
    slow.stop_process()
    path = slow.data_directory / "policy/log.v1"
    delay = "inject=fsync,fdatasync:delay_enter=1100ms"
    slow.command_prefix = ["strace", "-Dfqq", "--seccomp-bpf", "-o", os.devnull, "-P", path, "-e", delay]
    slow.start_process()
    wait_until(slow.is_serving)
    start_time = time.monotonic()
    revoke_session(origin)
    assert time.monotonic() - start_time > 1.1


def test_emptied_policy_directory_is_reported_and_written_again(fleet):
    (gateway,) = fleet.start_gateways(1)
    token = revoke_session(gateway)
    directory = gateway.data_directory / "policy"
    with gateway.pause_process():
        shutil.rmtree(directory)
        directory.touch()
    assert gateway.send_request("POST", "/v1/sessions/8/revoke")[0] == 503
    assert "policy" in gateway.get_status()["disk_error"]
    directory.unlink()
    gateway.call_api("POST", "/v1/sessions/8/revoke")
    gateway.stop_process()
    (fleet.directory / "archive.sqlite-policy").unlink()
    gateway.start_process()
    assert_revoked([gateway], token)


def test_isolated_gateway_keeps_its_sessions_and_admits_no_others(postgres, fleet, open_session):
    isolated, *others = fleet.start_gateways(3, archive=postgres.urls[0])
    tokens = isolated.call_api("POST", "/v1/tokens", session_id=2)
    running = open_session([isolated], 1)
    wait_for_resumption_tokens(running)
    with pause_gateways(others):
        postgres.apply_action("stop")
        wait_until(lambda: isolated.get_status()["awaited_gateways"] == "1 2")
        assert request_renewal(isolated, tokens[0]["token"])[0] == 503
        new = open_session([isolated], tokens=tokens)
        wait_until(lambda: new.desktop.refusal_cause == new.client.refusal_cause == "gateway_not_ready")
        running.desktop.renew_token(isolated)
        running.client.renew_token(isolated)
        running.wait_for_frames()

        postgres.apply_action("start")
        assert isolated.call_api("POST", "/v1/policy/accept")["skipped_gateways"] == "1 2"
        new.wait_for_frames()


# Just after its start, the peer may have refused the origin's last call.
@pytest.mark.parametrize("uptime_s", [2, 0])
def test_gateway_that_resumes_from_a_pause_signs_no_token_without_the_changes_that_it_missed(postgres, fleet, uptime_s):
    origin, _, paused = fleet.start_gateways(3, archive=postgres.urls[0])
    headers = {"Authorization": "Bearer " + (paused.data_directory / "admin.token").read_text().strip()}
    connection = http.client.HTTPConnection(paused.settings["admin_bind"], timeout=60)
    time.sleep(uptime_s)
    with pause_gateways([paused]):
        origin.call_api("POST", "/v1/sessions/7/end")
        connection.request("POST", "/v1/tokens", '{"session_id": 7}', headers)
    token = json.load(connection.getresponse())[0]["token"]
    connection.close()
    assert request_renewal(origin, token)[0] == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="failover does not wait for a current log")
def test_gateway_that_has_missed_a_revocation_refuses_its_resumption_tokens(postgres, fleet, open_session):
    isolated, *others = fleet.start_gateways(3, archive=postgres.urls[0])
    with pause_gateways(others):
        session = open_session([isolated], 7)
        wait_for_resumption_tokens(session)
        for gateway in others:
            gateway.process.kill()
    # The session's ends cannot reach the others at their new addresses.
    for gateway in others:
        gateway.process.wait()
        gateway.settings |= {key: allocate_address() for key in ("desktop_bind", "client_bind")}
    kill_gateways([isolated])
    for gateway in others:
        gateway.write_config(fleet.gateways)
        gateway.start_process()
    revoke_session(others[0])
    kill_gateways(others)
    postgres.apply_action("stop")
    isolated.start_process()
    wait_until(lambda: session.desktop.refusal_cause or isolated.get_status()["active_sessions"])
    assert isolated.get_status()["active_sessions"] == 0


@pytest.mark.xfail(strict=True, reason="a missing host may have the only copy of a revocation")
def test_fleet_that_reboots_with_its_database_serves_with_one_missing_host(postgres, fleet):
    *survivors, _ = fleet.start_gateways(3, archive=postgres.urls[0])
    kill_gateways(fleet.gateways)
    postgres.apply_action("stop")
    erase_host_marks()
    postgres.apply_action("start")
    for gateway in survivors:
        gateway.start_process()
    assert survivors[-1].is_serving()
