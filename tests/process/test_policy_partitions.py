"""Gateways that are cut off, paused, slow or moved lose no confirmed change, and do not serve without one."""

import http.client
import itertools
import json
import os
import re
import signal
import socket
import time
from datetime import datetime

import pytest

from fleet import allocate_address, is_listening
from isolated_network import IsolatedNetwork
from kernel_network import enter_network_namespace, run_ip
from lab import VUORA_BINARY, run_etcdctl, run_program, run_vuora, wait_until
from test_catch_up import kill_gateways, request_renewal, revoke_session
from test_clock_steps import SteppedGateway
from test_policy_durability import (
    assert_starts_catching_up,
    issue_token,
    partition_fleet,
    pause_gateways,
    reload_gateway,
    store_policy_tables,
)


def start_with_stepped_gateway(fleet, peer_count, **settings):
    host = SteppedGateway(fleet, archive="stepped.sqlite", **settings)
    host.gateway.stop_process()
    peers = [fleet.add_gateway(archive=f"archive-{index}.sqlite", **settings) for index in range(peer_count)]
    fleet.start_together(fleet.gateways)
    return host, peers


def read_reconciliation_age(gateway):
    metrics = gateway.send_request("GET", "/metrics")[1]
    return float(re.search(r"^vuora_policy_reconciliation_age\S* (\S+)", metrics, re.MULTILINE)[1])


@pytest.mark.parametrize(("running_count", "silent_count", "status_code"), [(2, 2, 200), (5, 6, 503)])
def test_side_without_a_majority_does_not_admit_and_a_minority_confirms_nothing(
    fleet, running_count, silent_count, status_code
):
    running = fleet.start_hosts(running_count + silent_count)[:running_count]
    token = issue_token(running[0])["token"]
    with pause_gateways(fleet.gateways[running_count:]):
        wait_until(lambda: {request_renewal(gateway, token)[0] for gateway in running} == {503})
        silent_ids = " ".join(str(gateway.gateway_id) for gateway in fleet.gateways[running_count:])
        wait_until(lambda: running[0].get_status()["awaited_gateways"] == silent_ids)
        assert running[0].send_request("POST", "/v1/sessions/8/revoke")[0] == status_code
        assert running[0].send_request("POST", "/v1/keys/rotate")[0] == status_code
        running[1].call_api("POST", "/v1/policy/accept")
        wait_until(lambda: all(gateway.is_serving() for gateway in running), 90)
        running[0].call_api("POST", "/v1/sessions/8/revoke")


def test_change_follows_an_earlier_one_whose_clock_stepped_forward_during_a_partition(fleet):
    host, (neighbor, origin, peer) = start_with_stepped_gateway(fleet, 3)
    fast = host.gateway
    partition_fleet(fleet, [fast, neighbor], [origin, peer])
    host.set_offset("+10m")

    def change_policy(gateway, weight):
        gateway.call_api("POST", "/v1/sessions/7/weight", weight=weight)
        gateway.call_api("POST", "/v1/sessions/8/end")
        return gateway.call_api("POST", "/v1/keys/rotate")[0]["key_id"]

    origin.call_api("POST", "/v1/sessions/9/weight", weight=2)
    change_policy(fast, 5)
    token = fast.call_api("POST", "/v1/tokens", session_id=8)[0]["token"]
    key_id = change_policy(origin, 9)
    fast.call_api("POST", "/v1/sessions/9/weight", weight=3)
    partition_fleet(fleet, fleet.gateways)

    def has_later_changes(gateway):
        return (
            len(gateway.call_api("GET", "/v1/keys")) == 3
            and issue_token(gateway).items() >= {"weight": 9, "key_id": key_id}.items()
            and "session_ended" in request_renewal(gateway, token)[1]
            and gateway.call_api("POST", "/v1/tokens", session_id=9)[0]["weight"] == 3
        )

    wait_until(lambda: all(map(has_later_changes, fleet.gateways)))


@pytest.mark.xfail(strict=True, reason="only the running time of both changes' gateways shows their order")
def test_change_follows_an_earlier_one_after_its_gateway_restarts(fleet):
    host, (neighbor, origin, peer) = start_with_stepped_gateway(fleet, 3)
    partition_fleet(fleet, [host.gateway, neighbor], [origin, peer])
    host.set_offset("+10m")
    host.gateway.call_api("POST", "/v1/sessions/7/weight", weight=5)
    origin.call_api("POST", "/v1/sessions/7/weight", weight=9)
    kill_gateways(fleet.gateways)
    fleet.start_together(fleet.gateways)
    assert issue_token(origin)["weight"] == 9


@pytest.mark.skipif(os.geteuid() != 0, reason="creating a network namespace needs root")
@pytest.mark.parametrize("actions", [("unreachable", "unreachable"), ("blackhole", "prohibit")], ids="-".join)
def test_peers_without_a_route_count_as_silent(fleet, actions):
    with enter_network_namespace():
        isolated, *others = fleet.start_hosts(3)
        for gateway, action in zip(others, actions, strict=True):
            run_ip(f"rule add priority 1 dport {gateway.settings['peer_bind'].split(':')[1]} {action}")
        run_ip("rule add priority 2 lookup local", "rule del priority 0")
        wait_until(lambda: not isolated.is_serving())


@pytest.mark.skipif(os.geteuid() != 0, reason="creating a network namespace needs root")
def test_peers_that_a_firewall_rejects_with_icmp_count_as_silent(fleet):
    with enter_network_namespace():
        isolated, *others = fleet.start_hosts(3)
        ports = ", ".join(gateway.settings["peer_bind"].split(":")[1] for gateway in others)
        chain = f"type filter hook input priority 0; tcp dport {{ {ports} }} reject;"
        run_program("nft", f"table inet firewall {{ chain on_input {{ {chain} }}; }}")
        wait_until(lambda: not isolated.is_serving())
        run_program("nft", "flush ruleset")
        wait_until(isolated.is_serving)


@pytest.mark.skipif(os.geteuid() != 0, reason="creating a network namespace needs root")
def test_reset_at_another_address_does_not_hide_that_a_peer_is_unreachable(fleet):
    with IsolatedNetwork(fleet) as network:
        isolated, *others = gateways = [fleet.add_gateway(archive=f"archive-{index}.sqlite") for index in range(3)]
        for gateway in gateways:
            name = f"gateway{gateway.gateway_id}.test"
            network.dns.addresses[name] = ["::1", "127.0.0.1"]
            gateway.settings["peer_advertise"] = gateway.settings["peer_bind"].replace("127.0.0.1", name)
        for gateway in gateways:
            gateway.write_config(gateways)
            text = gateway.config_file.read_text()
            for peer in gateways:
                text = text.replace(
                    'peer_address = "' + peer.settings["peer_bind"],
                    'peer_address = "' + peer.settings["peer_advertise"],
                )
            gateway.config_file.write_text(text)
            network.start_process(VUORA_BINARY, "gateway", "--config", gateway.config_file)
        wait_until(lambda: is_listening(isolated.settings["admin_bind"]) and isolated.is_serving())
        wait_until(lambda: isolated.call_api("GET", "/v1/fleet")["reachable_gateways"] == 3)
        ports = ", ".join(gateway.settings["peer_bind"].split(":")[1] for gateway in others)
        network.add_firewall_rule(f"ip daddr 127.0.0.1 tcp dport {{ {ports} }} reject", "input")
        wait_until(lambda: not isolated.is_serving())


class UnexpectedAdmissionError(Exception):
    """A gateway admits sessions although it reaches no majority."""


@pytest.mark.xfail(strict=True, raises=UnexpectedAdmissionError, reason="such a peer may be another fleet's gateway")
def test_peers_that_share_no_key_count_as_silent(fleet, host_stalls):
    isolated, *others = fleet.start_hosts(3)
    key_file = fleet.directory / "cluster.key"
    # A stall can make the peers time out, so only a refusal in each attempt counts.
    with host_stalls.require_quiet_host():
        for _ in range(3):
            old_lines = key_file.read_text().splitlines(keepends=True)
            run_vuora("key", "generate", key_file)
            lines = key_file.read_text().splitlines(keepends=True)
            for text in "".join(lines), "".join(line for line in lines if line not in old_lines):
                key_file.write_text(text)
                for gateway in others:
                    reload_gateway(gateway)
            wait_until(lambda: read_reconciliation_age(isolated) > 6)
            if isolated.is_serving():
                raise UnexpectedAdmissionError
            reload_gateway(isolated)
            wait_until(isolated.is_serving)
    host_stalls.skip_after_stall("the peers may have timed out in each attempt")


@pytest.mark.parametrize("is_shared", [False, True])
def test_minority_admits_only_with_a_database_that_the_silent_peers_use(postgres, fleet, is_shared):
    archives = postgres.urls[:1] * 3 if is_shared else [postgres.urls[0], "first.sqlite", "second.sqlite"]
    isolated, *others = gateways = [fleet.add_gateway(archive=archive) for archive in archives]
    fleet.start_together(gateways)
    store_policy_tables(gateways)
    with pause_gateways(others):
        wait_until(lambda: read_reconciliation_age(isolated) > 6)
        wait_until(lambda: isolated.is_serving() == is_shared)


@pytest.mark.parametrize("is_shared", [False, True])
def test_minority_that_keeps_etcd_admits_only_with_a_database_that_the_former_peers_use(
    etcd, postgres, fleet, is_shared
):
    archives = postgres.urls[:1] * 3 if is_shared else [postgres.urls[0], "first.sqlite", "second.sqlite"]
    gateways = [fleet.add_gateway(archive=archive, etcd_endpoints=etcd.urls) for archive in archives]
    isolated, *others = fleet.start_together(gateways)
    wait_until(lambda: isolated.get_member_ids() == [0, 1, 2])
    store_policy_tables(gateways)
    token = issue_token(isolated)["token"]
    with pause_gateways(others):
        wait_until(lambda: isolated.get_member_ids() == [0])
        departure_time = time.monotonic()
        wait_until(lambda: time.monotonic() > departure_time + 5)  # The admission timeout is 4 s.
        wait_until(lambda: request_renewal(isolated, token)[0] == (200 if is_shared else 503))
        if is_shared:
            postgres.apply_action("stop")
            wait_until(lambda: request_renewal(isolated, token)[0] == 503)
        isolated.call_api("POST", "/v1/policy/accept")
        wait_until(lambda: request_renewal(isolated, token)[0] == 200)


def test_gateway_without_etcd_and_postgres_does_not_admit_beside_one_silent_peer(etcd, postgres, fleet):
    gateways = [fleet.add_gateway(archive=postgres.urls[0], etcd_endpoints=etcd.urls) for _ in range(2)]
    isolated, peer = fleet.start_together(gateways)
    wait_until(lambda: isolated.get_member_ids() == [0, 1])
    etcd.apply_action("stop")
    postgres.apply_action("stop")
    with pause_gateways([peer]):
        wait_until(lambda: not isolated.is_serving())
    wait_until(isolated.is_serving)


def test_acceptance_that_precedes_the_isolation_lasts(fleet):
    survivor, *lost = fleet.start_hosts(3)
    survivor.stop_process()
    with pause_gateways(lost):
        survivor.start_process()
        survivor.call_api("POST", "/v1/policy/accept")
        wait_until(lambda: read_reconciliation_age(survivor) > 7)
        assert survivor.is_serving()


def test_acceptance_does_not_cover_a_later_partition(fleet):
    gateways = fleet.start_hosts(6)
    with pause_gateways(gateways[3:]):
        wait_until(lambda: not any(gateway.is_serving() for gateway in gateways[:3]))
        gateways[0].call_api("POST", "/v1/policy/accept")
        wait_until(lambda: all(gateway.is_serving() for gateway in gateways[:3]))
        with pause_gateways(gateways[:2]):
            wait_until(lambda: not gateways[2].is_serving())


def test_accepted_peers_stay_gone_after_the_fleet_has_grown(etcd, fleet):
    survivor, *lost = fleet.start_hosts(3, etcd_endpoints=etcd.urls)
    wait_until(lambda: survivor.get_member_ids() == [0, 1, 2])
    with pause_gateways(lost):
        wait_until(lambda: survivor.get_member_ids() == [0] and not survivor.is_serving())
        survivor.call_api("POST", "/v1/policy/accept")
        added = [fleet.add_gateway(archive=f"added-{index}.sqlite", etcd_endpoints=etcd.urls) for index in range(2)]
        fleet.start_together(added)
        wait_until(lambda: survivor.get_member_ids() == [0, 3, 4])
        with pause_gateways(added):
            wait_until(lambda: survivor.get_status()["awaited_gateways"] == "3 4")


def test_peers_whose_leases_end_do_not_count_as_answering(etcd, fleet):
    survivor, *lost = fleet.start_hosts(3, etcd_endpoints=etcd.urls)
    wait_until(lambda: survivor.get_member_ids() == [0, 1, 2])
    with pause_gateways(lost):
        wait_until(lambda: survivor.get_member_ids() == [0])
        departure_time = time.monotonic()
        wait_until(lambda: not survivor.is_serving())
        assert time.monotonic() - departure_time < read_reconciliation_age(survivor)


def test_peer_that_stopped_cleanly_does_not_count_as_silent(etcd, fleet):
    survivor, stopped, *others = fleet.start_hosts(4, etcd_endpoints=etcd.urls)
    wait_until(lambda: survivor.get_member_ids() == stopped.get_member_ids() == [0, 1, 2, 3])
    stopped.stop_process()
    host, port = stopped.settings["peer_bind"].split(":")
    # Calls to a listener that accepts no connection time out, like those to a host without power.
    with socket.create_server((host, int(port))), pause_gateways(others):
        wait_until(lambda: survivor.get_member_ids() == [0] and survivor.get_status()["awaited_gateways"] == "2 3")


def test_late_postgres_outage_counts_silent_peers_but_not_a_cleanly_stopped_one(etcd, postgres, fleet, host_stalls):
    gateways = [fleet.add_gateway(archive=postgres.urls[0], etcd_endpoints=etcd.urls) for _ in range(4)]
    survivor, stopped, *others = fleet.start_together(gateways)
    wait_until(lambda: survivor.get_member_ids() == stopped.get_member_ids() == [0, 1, 2, 3])
    store_policy_tables(gateways)
    stopped.stop_process()
    host, port = stopped.settings["peer_bind"].split(":")
    with socket.create_server((host, int(port))), pause_gateways(others):
        wait_until(lambda: survivor.get_member_ids() == [0])
        departure_time = time.monotonic()
        wait_until(lambda: time.monotonic() > departure_time + 10)  # The probes of the former peers end within 7 s.
        postgres.apply_action("stop")
        # The timeout is less than the 1 min between the archive reads of a fleet without silent peers.
        wait_until(lambda: "2 3" in survivor.get_status()["awaited_gateways"], 40)
        with host_stalls.require_quiet_host(end_time=departure_time):  # The stop's announcement has a 1 s timeout.
            assert survivor.get_status()["awaited_gateways"] == "2 3"


def test_change_that_got_503_on_a_fast_clock_does_not_override_its_repetition(fleet):
    host, (origin, peer) = start_with_stepped_gateway(fleet, 2)
    host.set_offset("+10m")
    origin.call_api("POST", "/v1/sessions/1/end")
    partition_fleet(fleet, [host.gateway], [origin, peer])
    assert [host.gateway.send_request("POST", f"/v1/sessions/{path}")[0] for path in ("7/end", "8/revoke")] == [503] * 2
    origin.call_api("POST", "/v1/sessions/7/end")
    token = issue_token(origin)["token"]
    partition_fleet(fleet, fleet.gateways)
    wait_until(lambda: origin.get_status()["policy_entries"] == 3)
    assert request_renewal(origin, token)[0] == 200


@pytest.mark.parametrize("peer_count", [0, 1])
def test_rotation_on_a_slow_clock_keeps_its_overlap(fleet, peer_count):
    host, peers = start_with_stepped_gateway(fleet, peer_count)
    token = host.issue_token()
    host.set_offset("-15m")
    if peers:
        host.restart_process()
        wait_until(host.gateway.is_serving)
    host.gateway.call_api("POST", "/v1/keys/rotate", overlap_s=600)
    host.set_offset("+0d")
    assert {request_renewal(gateway, token)[0] for gateway in fleet.gateways} == {200}


@pytest.mark.parametrize("peer_count", [0, 1])
def test_rotation_on_a_corrected_clock_keeps_its_retirement_time_across_a_restart(fleet, peer_count):
    host, _ = start_with_stepped_gateway(fleet, peer_count)
    host.gateway.stop_process()
    (host.gateway.data_directory / "policy/clock.v1").unlink()  # A reboot also invalidates the saved clock offset.
    host.set_offset("+10m")
    host.gateway.start_process()
    wait_until(host.gateway.is_serving)
    host.set_offset("+0d")
    host.gateway.call_api("POST", "/v1/keys/rotate", overlap_s=600)
    rotation_time = time.time()
    kill_gateways(fleet.gateways)
    wait_until(lambda: time.time() > rotation_time + 2)  # retirement_time has a resolution of 1 s.
    fleet.start_together(fleet.gateways)
    wait_until(host.gateway.is_serving)
    retirement_time = host.gateway.call_api("GET", "/v1/keys")[-1]["retirement_time"]
    assert datetime.fromisoformat(retirement_time).timestamp() < rotation_time + 601


# These two are not strict: a stall of the host can cost the reading of the fast clock, which hides the bug.
CRASH_XFAIL = pytest.mark.xfail(strict=False, raises=AssertionError, reason="a listed member may only be cut off")


@pytest.mark.parametrize(
    ("uses_etcd", "signal_number"),
    [(True, signal.SIGTERM), (False, signal.SIGTERM), pytest.param(False, signal.SIGKILL, marks=CRASH_XFAIL)],
)
def test_end_does_not_take_the_time_of_a_stopped_fast_clock(etcd, fleet, uses_etcd, signal_number):
    settings = {"etcd_endpoints": etcd.urls} if uses_etcd else {}
    host, (origin, _) = start_with_stepped_gateway(fleet, 2, **settings)
    wait_until(lambda: origin.get_member_ids() == host.gateway.get_member_ids() == [0, 1, 2])
    host.set_offset("+10m")
    session_ids = itertools.count(1)

    def is_end_postdated():
        end = origin.call_api("POST", f"/v1/sessions/{next(session_ids)}/end")
        return datetime.fromisoformat(end["time"]).timestamp() > time.time() + 300

    origin.call_api("POST", "/v1/sessions/0/end")  # The replies report the clocks.
    host.gateway.stop_process(signal_number)
    wait_until(lambda: not uses_etcd or (origin.get_member_ids() == [1, 2] and not is_end_postdated()))
    assert not all(is_end_postdated() for _ in range(10))


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="only a gateway with a fast clock announces its stop")
def test_end_does_not_take_the_time_of_a_running_fast_clock_after_another_gateway_has_stopped(fleet):
    host, (origin, stopped) = start_with_stepped_gateway(fleet, 2)
    host.set_offset("+10m")
    origin.call_api("POST", "/v1/sessions/0/end")  # The replies report the clocks.
    stopped.stop_process()
    for session_id in range(1, 11):
        end = origin.call_api("POST", f"/v1/sessions/{session_id}/end")
        assert datetime.fromisoformat(end["time"]).timestamp() < time.time() + 300


def restart_without_etcd(fleet, gateway):
    gateway.stop_process()
    gateway.settings["etcd_endpoints"] = ["http://" + allocate_address()]
    gateway.write_config(fleet.gateways)
    gateway.start_process()


def test_peer_that_has_lost_etcd_confirms_a_change(etcd, fleet):
    origin, peer = fleet.start_hosts(2, etcd_endpoints=etcd.urls)
    wait_until(lambda: origin.get_member_ids() == peer.get_member_ids() == [0, 1])
    restart_without_etcd(fleet, peer)
    wait_until(lambda: origin.get_member_ids() == [0])
    wait_until(lambda: origin.send_request("POST", "/v1/sessions/7/revoke")[0] == 200)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="peers do not pass on the members of the fleet")
def test_gateway_without_etcd_gets_a_change_after_its_peers_have_been_replaced(etcd, fleet):
    isolated, replaced = fleet.start_hosts(2, etcd_endpoints=etcd.urls)
    wait_until(lambda: isolated.get_member_ids() == replaced.get_member_ids() == [0, 1])
    restart_without_etcd(fleet, isolated)
    wait_until(lambda: isolated.is_serving() and replaced.get_member_ids() == [1])
    added = [fleet.add_gateway(archive=f"added-{index}.sqlite", etcd_endpoints=etcd.urls) for index in range(2)]
    fleet.start_together(added)
    replaced.stop_process()
    wait_until(lambda: added[0].get_member_ids() == [2, 3])
    token = revoke_session(added[0])
    revocation_time = time.monotonic()
    wait_until(lambda: time.monotonic() > revocation_time + 2)  # Gateways reconcile every second.
    assert request_renewal(isolated, token)[0] == 403


@pytest.mark.parametrize("are_peers_silent", [False, True])
def test_last_registered_host_waits_for_peers_that_may_still_run(etcd, fleet, are_peers_silent):
    last, *peers = fleet.start_hosts(3, etcd_endpoints=etcd.urls)
    wait_until(lambda: last.get_member_ids() == [0, 1, 2])
    for peer in () if are_peers_silent else peers:
        restart_without_etcd(fleet, peer)
    with pause_gateways(peers if are_peers_silent else ()):
        wait_until(lambda: last.get_member_ids() == [0])
        if are_peers_silent:
            wait_until(lambda: last.get_status()["awaited_gateways"] == "1 2")
        else:
            wait_until(lambda: last.call_api("GET", "/v1/fleet")["reachable_gateways"] == 3)
        wait_until(lambda: (last.data_directory / "policy/synchronized").read_text() == "1 2\n")
        last.stop_process()
        kill_gateways(peers)
    assert_starts_catching_up(last)


def test_acceptance_of_an_empty_table_outlasts_a_restart(etcd, fleet):
    key = "/vuora/gateways/policy_holders"
    run_etcdctl(etcd.urls[0], "put", key, "[8,9]")
    (gateway,) = fleet.start_gateways(1, etcd_endpoints=etcd.urls)
    wait_until(lambda: gateway.get_status()["awaited_gateways"] == "8 9")
    gateway.call_api("POST", "/v1/policy/accept")
    wait_until(lambda: run_etcdctl(etcd.urls[0], "get", "--print-value-only", key).strip() == "[]")
    gateway.stop_process()
    gateway.start_process()
    wait_until(gateway.is_serving)


def test_gateway_that_resumes_from_a_pause_signs_no_token_without_the_changes_that_it_missed(fleet):
    origin, _, paused = fleet.start_hosts(3)
    headers = {"Authorization": "Bearer " + (paused.data_directory / "admin.token").read_text().strip()}
    connection = http.client.HTTPConnection(paused.settings["admin_bind"], timeout=60)
    with pause_gateways([paused]):
        origin.call_api("POST", "/v1/sessions/7/end")
        connection.request("POST", "/v1/tokens", '{"session_id": 7}', headers)
    token = json.load(connection.getresponse())[0]["token"]
    connection.close()
    assert request_renewal(origin, token)[0] == 200


def test_peer_with_a_slow_disk_confirms_a_change(fleet):
    origin, slow = [fleet.add_gateway(archive=f"archive-{index}.sqlite") for index in range(2)]
    fleet.start_together(fleet.gateways)
    slow.stop_process()
    path = slow.data_directory / "policy"
    delay = "inject=fsync:delay_enter=1100ms"
    slow.command_prefix = ["strace", "-Dfqq", "--seccomp-bpf", "-o", os.devnull, "-P", path, "-e", "fsync", "-e", delay]
    slow.start_process()
    wait_until(slow.is_serving)
    revoke_session(origin)
    assert list(path.glob("bucket-*.v1"))


def test_gateway_that_left_the_host_is_awaited_like_any_other(fleet):
    remaining, moved = fleet.start_gateways(2)
    moved.stop_process()
    moved.settings["archive"] = "moved.sqlite"
    moved.write_config(fleet.gateways)
    moved.start_process()
    wait_until(lambda: "gateway 1 has left this host's archive" in remaining.log_file.read_text())
    kill_gateways(fleet.gateways)
    assert_starts_catching_up(remaining)


def test_rotation_reports_whether_it_is_archived(postgres, fleet):
    gateway, _ = fleet.start_gateways(2, archive=postgres.urls[0])
    wait_until(lambda: gateway.run_command("key", "rotate")[0]["archived"])
    postgres.apply_action("stop")
    assert gateway.run_command("key", "rotate")[0]["archived"] is False
