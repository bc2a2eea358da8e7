"""No wiped or restored disk or archive lets a starting gateway accept a revoked token."""

import json
import shutil
import signal
import time
from pathlib import Path

import pytest

from lab import run_etcdctl, run_program, wait_until

# A gateway that catches up asks its peers and the archive at least twice in this time.
CATCH_UP_S = 2.5


def revoke_session(gateway):
    """Returns a token of the revoked session."""
    token = gateway.call_api("POST", "/v1/tokens", session_id=7)[1]["token"]
    gateway.call_api("POST", "/v1/sessions/7/revoke")
    return token


def request_renewal(gateway, token):
    return gateway.send_request("POST", "/v1/tokens/renew", json.dumps({"token": token}))


def kill_gateways(gateways):
    for gateway in gateways:
        gateway.stop_process(signal.SIGKILL)


def wipe_host(fleet, gateway):
    gateway.wipe_data()
    for path in fleet.directory.glob(gateway.settings["archive"] + "*"):
        path.unlink()


def erase_host_marks():
    """Has a reboot's effect on the test's own /dev/shm."""
    for path in Path("/dev/shm").glob("vuora-policy-*"):
        path.unlink()


def assert_catching_up(gateways, token, awaited_ids):
    for gateway in gateways:
        wait_until(lambda gateway=gateway: gateway.get_status()["awaited_gateways"] == awaited_ids)
    time.sleep(CATCH_UP_S)
    assert {request_renewal(gateway, token)[0] for gateway in gateways} == {503}


def assert_revoked(gateways, token):
    for gateway in gateways:
        wait_until(gateway.is_serving)
        assert "session_revoked" in request_renewal(gateway, token)[1]


def test_archive_that_has_kept_running_replaces_a_missing_gateway(postgres, fleet):
    wiped, other = fleet.start_gateways(2, archive=postgres.urls[0])
    token = revoke_session(other)
    kill_gateways([wiped, other])
    wiped.wipe_data()
    wiped.start_process()
    assert_revoked([wiped], token)


@pytest.mark.parametrize("backup_kind", ["dump", "snapshot"])
def test_restored_postgres_archive_has_no_vote(postgres, fleet, backup_kind):
    first, second, absent = fleet.start_gateways(3, archive=postgres.urls[0])
    first.call_api("POST", "/v1/sessions/1/end")
    absent.stop_process()
    data_directory, snapshot_directory = (
        fleet.directory / "postgres-service/postgres/data",
        fleet.directory / "snapshot",
    )
    dump = run_program("pg_dump", "--clean", postgres.urls[0]).stdout
    if backup_kind == "snapshot":
        postgres.apply_action("stop")
        run_program("cp", "--archive", data_directory, snapshot_directory)
        postgres.apply_action("start")
    token = revoke_session(first)
    kill_gateways([first, second])
    if backup_kind == "snapshot":
        postgres.apply_action("stop")
        shutil.rmtree(data_directory)
        snapshot_directory.rename(data_directory)
        postgres.apply_action("start")
    else:
        run_program("psql", "--set=ON_ERROR_STOP=1", postgres.urls[0], input=dump)

    absent.start_process()
    assert_catching_up([absent], token, "0 1")
    for gateway in (first, second):
        gateway.start_process()
    assert_revoked(fleet.gateways, token)


@pytest.mark.parametrize("uses_etcd", [False, True])
def test_majority_of_empty_disks_waits_for_the_last_copy(request, fleet, uses_etcd):
    settings = {"etcd_endpoints": request.getfixturevalue("etcd").urls} if uses_etcd else {}
    *wiped, holder = fleet.start_gateways(3, **settings)
    wait_until(lambda: all(len(gateway.get_member_ids()) == 3 for gateway in fleet.gateways))
    wait_until(lambda: holder.get_status()["policy_members"] == "0 1 2")
    token = revoke_session(holder)

    def read_directory(key):
        return run_etcdctl(settings["etcd_endpoints"][0], "get", "--print-value-only", f"/vuora/gateways/{key}").strip()

    if uses_etcd:
        wait_until(lambda: read_directory("policy_holders") == "[0,1,2]")
    kill_gateways(fleet.gateways)
    if uses_etcd:
        wait_until(lambda: not any(map(read_directory, range(3))))
    for gateway in wiped:
        wipe_host(fleet, gateway)
    for gateway in wiped:
        gateway.start_process()
    assert_catching_up(wiped, token, "2")
    holder.start_process()
    assert_revoked(fleet.gateways, token)


@pytest.mark.parametrize("is_restored", [False, True])
def test_only_gateway_restarts_without_its_archive_only_on_a_current_disk(postgres, fleet, is_restored):
    (gateway,) = fleet.start_gateways(1, archive=postgres.urls[0])
    policy_directory = gateway.data_directory / "policy"
    with gateway.pause_process():
        snapshot_directory = shutil.copytree(policy_directory, fleet.directory / "snapshot")
    token = revoke_session(gateway)
    kill_gateways([gateway])
    postgres.apply_action("stop")
    if is_restored:
        shutil.rmtree(policy_directory)
        snapshot_directory.rename(policy_directory)
    gateway.start_process()
    if is_restored:
        assert_catching_up([gateway], token, "")
        postgres.apply_action("start")
    assert_revoked([gateway], token)


@pytest.mark.sanitizer
def test_operator_ends_the_wait_for_a_lost_host(postgres, fleet, open_session):
    *survivors, _ = fleet.start_gateways(3, archive=postgres.urls[0])
    token = revoke_session(survivors[0])
    kill_gateways(fleet.gateways)
    postgres.apply_action("stop")
    erase_host_marks()
    postgres.apply_action("start")
    for gateway in survivors:
        gateway.start_process()
    assert_catching_up(survivors, token, "2")
    assert survivors[1].run_command("policy", "accept") == [{"skipped_gateways": "2", "policy_entries": 1}]
    assert_revoked(survivors, token)
    open_session(survivors, 8).wait_for_frames()
