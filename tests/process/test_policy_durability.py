"""A confirmed change is on two hosts, follows every earlier one, and outlasts restores and key changes."""

import contextlib
import functools
import itertools
import json
import os
import shutil
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fleet import allocate_address
from lab import run_etcdctl, run_program, run_vuora, wait_until
from test_broker import parse_address
from test_catch_up import assert_revoked, kill_gateways, request_renewal, revoke_session, wipe_host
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


def partition_fleet(fleet, *sides, keys=("peer_bind",), create_address=allocate_address):
    """Gives each gateway other addresses, by default closed ports, for the `keys` of those on other sides."""
    for side in sides:
        for gateway in side:
            gateway.write_config(fleet.gateways)
            text = gateway.config_file.read_text()
            for other, key in itertools.product(set(fleet.gateways) - set(side), keys):
                text = text.replace(other.settings[key], create_address())
            gateway.config_file.write_text(text)
            reload_gateway(gateway)


def open_silent_listener(exit_stack):
    """Returns an address at which calls time out."""
    address = allocate_address()
    exit_stack.enter_context(socket.create_server(parse_address(address)))
    return address


def replace_key_file(fleet):
    """Returns the previous content."""
    key_file = fleet.directory / "cluster.key"
    previous_content = key_file.read_text()
    run_vuora("key", "generate", key_file)
    key_file.write_text(key_file.read_text().splitlines()[-1])
    return previous_content


def run_sql(url, statements):
    run_program("psql", "--set=ON_ERROR_STOP=1", url, input=statements)


def store_policy_tables(gateways):
    wait_until(lambda: all(gateway.call_api("POST", "/v1/sessions/1/end")["archived"] for gateway in gateways))


@pytest.mark.parametrize("case", ["first_on_empty_database", "first_on_copied_database", "last_on_database"])
def test_archive_that_the_missing_gateways_do_not_use_has_no_vote(postgres, fleet, case):
    """`absent` is the first gateway to move to a PostgreSQL database, or the last to leave it."""
    url = postgres.urls[0]
    is_last = case == "last_on_database"
    absent, *holders = (
        fleet.start_hosts(3) if case == "first_on_empty_database" else fleet.start_gateways(3, archive=url)
    )
    store_policy_tables(fleet.gateways)
    if case == "first_on_copied_database":
        run_sql(url, "CREATE DATABASE copy")
        url = url.replace("/postgres?", "/copy?")
        run_sql(url, run_program("pg_dump", postgres.urls[0]).stdout)
    for gateway in holders if is_last else [absent]:
        gateway.stop_process()
        gateway.settings["archive"] = f"archive-{gateway.gateway_id}.sqlite" if is_last else url
        gateway.write_config(fleet.gateways)
        gateway.start_process()
        wait_until(gateway.is_serving)
        wait_until(lambda gateway=gateway: "holds all history" in gateway.log_file.read_text())
    store_policy_tables([absent])
    absent.stop_process()
    token = revoke_session(holders[0])
    kill_gateways(holders)
    absent.start_process()
    assert request_renewal(absent, token)[0] == 503


def test_database_has_no_vote_beside_one_missing_gateway_that_can_confirm_with_another(etcd, postgres, fleet):
    run_sql(postgres.urls[0], "CREATE DATABASE other")
    absent, last = gateways = [
        fleet.add_gateway(archive=url, etcd_endpoints=etcd.urls)
        for url in (postgres.urls[0], postgres.urls[0].replace("/postgres?", "/other?"))
    ]
    fleet.start_together(gateways)
    wait_until(lambda: absent.get_member_ids() == last.get_member_ids() == [0, 1])
    store_policy_tables(gateways)
    absent.stop_process()
    wait_until(lambda: last.get_member_ids() == [1])
    token = revoke_session(last)
    kill_gateways([last])
    absent.start_process()
    assert request_renewal(absent, token)[0] == 503


def test_database_keeps_its_vote_under_another_uri_and_regains_it_after_a_return(postgres, fleet):
    gateways = fleet.start_gateways(3, archive=postgres.urls[0])
    token = revoke_session(gateways[0])
    for archive in ("other.sqlite", postgres.urls[0], postgres.urls[0] + "&connect_timeout=9"):
        store_policy_tables(gateways)
        for gateway in gateways[1:]:
            gateway.stop_process()
            gateway.log_file.write_text("")
            gateway.settings["archive"] = archive
            gateway.write_config(gateways)
            gateway.start_process()
            wait_until(lambda gateway=gateway: "holds all history" in gateway.log_file.read_text())
    kill_gateways(gateways)
    gateways[0].start_process()
    assert_revoked(gateways[:1], token)


def test_last_host_in_etcd_does_not_pass_for_the_whole_fleet(etcd, fleet):
    last, stopped = fleet.start_hosts(2, etcd_endpoints=etcd.urls)

    def read_directory(key):
        return run_etcdctl(etcd.urls[0], "get", "--print-value-only", f"/vuora/gateways/{key}").strip()

    def stop_peer():
        wait_until(lambda: last.get_member_ids() == [0, 1])
        stopped.stop_process()
        wait_until(lambda: (last.data_directory / "policy/synchronized").read_text() == "\n")

    wait_until(lambda: last.get_member_ids() == [0, 1])
    token = revoke_session(last)
    wait_until(lambda: read_directory("policy_holders") == "[0,1]")
    stop_peer()
    assert last.send_request("POST", "/v1/sessions/7/revoke")[0] == 503
    last.stop_process()
    last.start_process()
    assert_revoked([last], token)
    assert "start one of gateways [1]" in last.send_request("POST", "/v1/sessions/7/revoke")[1]

    last.stop_process()
    wipe_host(fleet, last)
    assert_starts_catching_up(last)
    assert last.get_status()["awaited_gateways"] == "1"
    assert last.send_request("GET", "/v1/keys")[0] == 503
    assert last.call_api("POST", "/v1/policy/accept")["skipped_gateways"] == "1"
    last.call_api("POST", "/v1/sessions/7/revoke")


def test_deleted_bucket_file_needs_the_archive(fleet):
    (gateway,) = fleet.start_gateways(1)
    token = revoke_session(gateway)
    (bucket_file,) = gateway.data_directory.glob("policy/bucket-*")
    gateway.call_api("POST", "/v1/sessions/8/end")
    gateway.stop_process()
    bucket_file.unlink()
    archive = fleet.directory / "archive.sqlite"
    moved_archive = archive.rename(fleet.directory / "moved.sqlite")
    archive.mkdir()
    assert_starts_catching_up(gateway)
    gateway.stop_process()
    archive.rmdir()
    moved_archive.rename(archive)
    gateway.start_process()
    assert_revoked([gateway], token)


def test_archive_follows_the_key_file_and_outdates_the_old_key(postgres, fleet):
    (gateway,) = fleet.start_gateways(1, archive=postgres.urls[0])
    revoke_session(gateway)
    old_content = replace_key_file(fleet)
    reload_gateway(gateway)
    query = "SELECT count(*) FROM policy_buckets WHERE digest_tag = -1"
    wait_until(lambda: run_program("psql", "-Atc", query, postgres.urls[0]).stdout.strip() == "1")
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
    fingerprints_file = directory / "archive_fingerprints.v1"
    wait_until(fingerprints_file.exists)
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
    assert_starts_catching_up(gateways[0])


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_change_from_a_slow_clock_follows_one_that_its_gateway_missed(fleet, is_partitioned):
    host = SteppedGateway(fleet, archive="slow.sqlite")
    slow = host.gateway
    slow.stop_process()
    neighbor, *others = [fleet.add_gateway(archive=f"archive-{index}.sqlite") for index in range(3)]
    fleet.start_together(fleet.gateways)
    slow.call_api("POST", "/v1/sessions/1/end")
    host.set_offset("-10m")
    sides = ([slow, neighbor], others) if is_partitioned else ([slow], [neighbor, *others])
    signing_key_ids = []
    for path, name, values in (
        ("/v1/sessions/7/weight", "weight", (5, 9)),
        ("/v1/keys/rotate", "overlap_s", (3600, 0)),
    ):
        partition_fleet(fleet, *sides)
        others[0].call_api("POST", path, **{name: values[0]})
        signing_key_ids.append(others[0].call_api("GET", "/v1/keys")[0]["key_id"])
        if not is_partitioned:
            slow.write_config(fleet.gateways)
            reload_gateway(slow)
        slow.call_api("POST", path, **{name: values[1]})
    partition_fleet(fleet, fleet.gateways)
    for gateway in fleet.gateways:
        wait_until(lambda gateway=gateway: len(gateway.call_api("GET", "/v1/keys")) == 3)
        assert gateway.call_api("GET", "/v1/keys")[0]["key_id"] not in signing_key_ids
        wait_until(lambda gateway=gateway: gateway.call_api("POST", "/v1/tokens", session_id=7)[0]["weight"] == 9)


def issue_token(gateway):
    return gateway.call_api("POST", "/v1/tokens", session_id=7)[0]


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


@pytest.mark.parametrize("silent_count", [1, 2])
def test_pending_change_does_not_pass_the_changes_and_tokens_that_follow_its_effect(fleet, silent_count):
    origin, peer, *others = fleet.start_hosts(1 + 2 * silent_count)
    with pause_gateways(others[:silent_count]), ThreadPoolExecutor() as executor:
        first_token = issue_token(origin)
        request = executor.submit(origin.call_api, "POST", "/v1/sessions/7/end")
        wait_until(lambda: request_renewal(origin, first_token["token"])[0] == 403)
        token = issue_token(origin)["token"]
        request.result()
        assert request_renewal(origin, token)[0] == 200

        request = executor.submit(origin.call_api, "POST", "/v1/sessions/7/weight", weight=7)
        wait_until(lambda: issue_token(peer)["weight"] == 7)
        later_request = executor.submit(peer.call_api, "POST", "/v1/sessions/7/weight", weight=3)
        wait_until(lambda: issue_token(origin)["weight"] == 3)
        request.result()
        assert issue_token(origin)["weight"] == 3
        later_request.result()
        assert [issue_token(gateway)["weight"] for gateway in (origin, peer)] == [3, 3]

        request = executor.submit(origin.call_api, "POST", "/v1/keys/rotate")
        wait_until(lambda: issue_token(origin)["key_id"] != first_token["key_id"])
        token = issue_token(origin)["token"]
        later_request = executor.submit(origin.call_api, "POST", "/v1/keys/rotate", overlap_s=0)
        wait_until(lambda: request_renewal(origin, token)[0] == 403)
        request.result()
        assert request_renewal(origin, token)[0] == 403
        later_request.result()
        assert request_renewal(peer, token)[0] == 403


def test_renewal_on_a_gateway_that_missed_an_end_keeps_the_order_of_offline_tokens(fleet):
    outdated, *others = fleet.start_hosts(3)
    partition_fleet(fleet, [outdated], others)

    def renew_offline_token():
        arguments = "--key-file", fleet.directory / "cluster.key", "--session", 7, "--format", "json"
        token = json.loads(run_vuora("token", *arguments).stdout)[0]["token"]
        return outdated.call_api("POST", "/v1/tokens/renew", token=token)["token"]

    earlier_token = renew_offline_token()
    others[0].call_api("POST", "/v1/sessions/7/end")
    assert [request_renewal(others[0], token)[0] for token in (earlier_token, renew_offline_token())] == [403, 200]


def issue_token_on_fast_clock(fleet, host):
    environment = os.environ | {"LD_PRELOAD": host.gateway.environment["LD_PRELOAD"], "FAKETIME": "+1h"}
    arguments = "--key-file", fleet.directory / "cluster.key", "--session", 7, "--format", "json"
    return json.loads(run_vuora("token", *arguments, env=environment).stdout)[1]["token"]


def test_end_after_a_restart_applies_to_an_offline_token_and_its_renewal(fleet):
    host = SteppedGateway(fleet)
    token = issue_token_on_fast_clock(fleet, host)
    renewed_token = host.gateway.call_api("POST", "/v1/tokens/renew", token=token)["token"]
    host.restart_process()
    host.gateway.call_api("POST", "/v1/sessions/7/end")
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
    host.gateway.stop_process()
    host.set_offset("-1m")
    host.gateway.start_process()
    assert host.get_refusal(token) == refusal


def test_gateway_with_a_blocked_disk_applies_changes(fleet):
    origin, _, blocked = fleet.start_hosts(3)
    log_file = blocked.data_directory / "policy/issue_times.v1"
    blocked.call_api("POST", "/v1/tokens", session_id=1)
    wait_until(log_file.exists)
    os.mkfifo(fleet.directory / "fifo")
    (fleet.directory / "fifo").replace(log_file)
    blocked.call_api("POST", "/v1/tokens", session_id=2)
    origin.call_api("POST", "/v1/sessions/1/end")
    token = revoke_session(origin)
    wait_until(lambda: request_renewal(blocked, token)[0] == 403)
    assert not list(blocked.data_directory.glob("policy/bucket-*"))
    kill_gateways([blocked])


def test_emptied_policy_directory_is_reported_and_written_again(fleet):
    (gateway,) = fleet.start_gateways(1)
    revoke_session(gateway)
    directory = gateway.data_directory / "policy"
    gateway.suspend_process()
    shutil.rmtree(directory)
    directory.touch()
    gateway.process.send_signal(signal.SIGCONT)
    assert gateway.send_request("POST", "/v1/sessions/8/revoke")[0] == 500
    assert "policy" in gateway.get_status()["disk_error"]
    directory.unlink()
    gateway.call_api("POST", "/v1/sessions/8/revoke")
    assert len(list(directory.glob("bucket-*"))) == 2


def test_isolated_gateway_keeps_its_sessions_and_admits_no_others(fleet, open_session):
    isolated, *others = fleet.start_hosts(3)
    tokens = isolated.call_api("POST", "/v1/tokens", session_id=2)
    running = open_session([isolated], 1)
    wait_for_resumption_tokens(running)
    for gateway in others:
        gateway.suspend_process()
    wait_until(lambda: not isolated.is_serving())
    assert request_renewal(isolated, tokens[0]["token"])[0] == 503
    new = open_session([isolated], tokens=tokens)
    wait_until(lambda: new.desktop.refusal_cause == new.client.refusal_cause == "gateway_not_ready")
    running.desktop.renew_token(isolated)
    running.client.renew_token(isolated)
    running.wait_for_frames()

    assert isolated.call_api("POST", "/v1/policy/accept")["skipped_gateways"] == "1 2"
    new.wait_for_frames()
    for gateway in others:
        gateway.process.send_signal(signal.SIGCONT)


@pytest.mark.xfail(strict=True, reason="a firewall that resets the peers' calls looks like stopped gateways")
def test_two_gateways_that_are_cut_off_from_a_revocation_refuse_its_token(fleet):
    isolated, neighbor, *others = fleet.start_hosts(4)
    partition_fleet(fleet, [isolated, neighbor], others)
    assert request_renewal(isolated, revoke_session(others[0]))[0] != 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="until their calls time out, the peers may only be slow")
def test_gateway_refuses_a_revoked_token_in_the_first_seconds_of_a_partition(fleet):
    isolated, *others = fleet.start_hosts(3)
    # A stall can use up those seconds, so only a refusal in each attempt counts.
    for session_id in range(3):
        token = isolated.call_api("POST", "/v1/tokens", session_id=session_id)[0]["token"]
        with contextlib.ExitStack() as stack:
            partition_fleet(fleet, others)
            partition_fleet(fleet, [isolated], create_address=functools.partial(open_silent_listener, stack))
            others[0].call_api("POST", f"/v1/sessions/{session_id}/revoke")
            assert request_renewal(isolated, token)[0] != 200
        partition_fleet(fleet, fleet.gateways)
        wait_until(isolated.is_serving)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the other gateways may have died before any revocation")
def test_gateway_that_is_cut_off_from_a_revocation_refuses_its_resumption_tokens(fleet, open_session):
    isolated, *others = fleet.start_hosts(3)
    partition_fleet(fleet, [isolated], others, keys=("peer_bind", "desktop_bind", "client_bind"))
    session = open_session([isolated], 7)
    wait_for_resumption_tokens(session)
    revoke_session(others[0])
    kill_gateways([isolated])
    isolated.start_process()
    wait_until(lambda: session.desktop.refusal_cause or isolated.get_status()["active_sessions"])
    assert isolated.get_status()["active_sessions"] == 0


@pytest.mark.xfail(strict=True, reason="a missing host may have the only copy of a revocation")
def test_restarted_fleet_serves_with_one_missing_host(fleet):
    first, _ = fleet.start_hosts(2)
    kill_gateways(fleet.gateways)
    first.start_process()
    assert first.is_serving()


@pytest.mark.xfail(strict=True, reason="the token equals one that a correct clock signs after the end")
def test_end_applies_to_an_unseen_offline_token_from_a_fast_clock(fleet):
    host = SteppedGateway(fleet)
    token = issue_token_on_fast_clock(fleet, host)
    host.gateway.call_api("POST", "/v1/sessions/7/end")
    assert host.get_refusal(token) == "session_ended"


@pytest.mark.xfail(
    strict=True, reason="an archive that missed a change, or was restored with its memory, looks current"
)
def test_running_archive_without_a_confirmed_revocation_has_no_vote(postgres, fleet):
    run_sql(postgres.urls[0], "CREATE DATABASE vuora")
    *holders, absent = fleet.start_gateways(3, archive=postgres.urls[0].replace("/postgres?", "/vuora?"))
    store_policy_tables(fleet.gateways)
    kill_gateways([absent])
    run_sql(postgres.urls[0], "ALTER DATABASE vuora ALLOW_CONNECTIONS false")
    run_sql(postgres.urls[0], "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = 'vuora'")
    token = revoke_session(holders[0])
    kill_gateways(holders)
    run_sql(postgres.urls[0], "ALTER DATABASE vuora ALLOW_CONNECTIONS true")
    absent.start_process()
    assert request_renewal(absent, token)[0] != 200
