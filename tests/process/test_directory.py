"""Membership on real etcd."""

import base64
import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from fleet import allocate_address, create_certificate, send_request
from lab import count_registrations, run_etcdctl, run_vuora, wait_until

MEMBERSHIP_LIMIT_S = 5


def register_members(etcd, gateway_ids):
    """Writes one entry per revision, with no lease and no process behind it."""
    addresses = dict.fromkeys(("desktop_address", "client_address", "peer_address"), allocate_address())
    for gateway_id in gateway_ids:
        fields = {"key": f"/vuora/gateways/{gateway_id}", "value": json.dumps({"gateway_id": gateway_id, **addresses})}
        body = json.dumps({name: base64.b64encode(text.encode()).decode() for name, text in fields.items()})
        assert send_request(etcd.urls[0].removeprefix("http://"), "POST", "/v3/kv/put", body)[0] == 200


def count_repeated_listings(gateway):
    return gateway.log_file.read_text().count("will be listed again")


def wait_for_members(gateways, timeout_s=MEMBERSHIP_LIMIT_S):
    expected_ids = [gateway.gateway_id for gateway in gateways]
    wait_until(lambda: all(gateway.get_member_ids() == expected_ids for gateway in gateways), timeout_s)


def test_join_stop_and_crash_are_known_everywhere(etcd, fleet, open_session):
    (first,) = fleet.start_gateways(1, etcd_endpoints=etcd.urls)
    session = open_session([first], 1)
    session.wait_for_frames()
    joined = fleet.start_gateways(3, etcd_endpoints=etcd.urls)
    wait_for_members([first, *joined])
    joined.pop().stop_process()
    wait_for_members([first, *joined])

    wait_until(lambda: first.get_status()["missing_standbys"] == 0)
    first.stop_process(signal.SIGKILL)
    wait_for_members(joined)
    session.wait_for_frames()  # Only the directory has told this session of other gateways.

    duplicate = fleet.add_gateway(etcd_endpoints=etcd.urls)
    result = run_vuora("gateway", "--config", duplicate.config_file, "--gateway-id", 1, check=False)
    assert "gateway_id 1 is registered in etcd with other addresses" in result.stderr


@pytest.mark.sanitizer
def test_outage_and_emptied_directory_never_shrink_the_list(etcd, fleet):
    gateways = fleet.start_gateways(3, etcd_endpoints=etcd.urls)
    wait_for_members(gateways, 30)
    expected_lists = [gateway.call_api("GET", "/v1/members") for gateway in gateways[:2]]

    run_etcdctl(etcd.urls[0], "del", "--prefix", "/vuora/")
    wait_until(lambda: count_registrations(etcd) == 3)
    run_etcdctl(etcd.urls[0], "put", "/vuora/gateways/9", "not JSON")
    wait_until(lambda: "invalid directory entry of gateway 9" in gateways[0].log_file.read_text())

    etcd.apply_action("wipe")
    gateways[2].stop_process()
    gateways[2].start_process()
    assert gateways[2].get_member_ids() == [0, 1, 2]
    assert not gateways[2].get_status()["directory_connected"]

    etcd.apply_action("start")
    wait_until(lambda: count_registrations(etcd) == 3)
    wait_until(lambda: all(gateway.get_status()["directory_connected"] for gateway in gateways))
    # The time of the last change is part of the list, so this also excludes a transient change.
    assert [gateway.call_api("GET", "/v1/members") for gateway in gateways[:2]] == expected_lists


def test_watch_continues_without_a_listing_unless_the_history_is_gone(etcd, fleet):
    (gateway,) = fleet.start_gateways(1, etcd_endpoints=etcd.urls)

    def wait_for_ids(gateway_ids):
        wait_until(lambda: set(gateway_ids) <= set(gateway.get_member_ids()))

    register_members(etcd, range(1, 61))  # A burst, which interrupts the watch.
    etcd.apply_action("stop")
    etcd.apply_action("start")
    register_members(etcd, [61])
    wait_for_ids(range(62))
    assert count_repeated_listings(gateway) == 0

    # The new cluster passes the gateway's last revision before the gateway notices the wipe.
    gateway.suspend_process()
    etcd.apply_action("wipe")
    etcd.apply_action("start")
    register_members(etcd, range(100, 200))
    gateway.process.send_signal(signal.SIGCONT)
    wait_for_ids(range(100, 200))
    assert count_repeated_listings(gateway) == 1

    gateway.suspend_process()
    etcd.apply_action("stop")
    etcd.apply_action("start")
    register_members(etcd, [200, 201])
    revision = json.loads(run_etcdctl(etcd.urls[0], "get", "--write-out=json", "/"))["header"]["revision"]
    run_etcdctl(etcd.urls[0], "compact", revision)
    gateway.process.send_signal(signal.SIGCONT)
    wait_for_ids([200, 201])


def test_membership_changes_arrive_while_one_etcd_member_is_silent(etcd, fleet):
    gateways = fleet.start_gateways(8, etcd_endpoints=etcd.urls)
    wait_for_members(gateways, 30)
    task_files = Path(f"/proc/{etcd.process.pid}/task").glob("*/children")
    process_ids = [int(text) for path in task_files for text in path.read_text().split()]
    member_id = next(pid for pid in process_ids if Path(f"/proc/{pid}/comm").read_text() == "etcd\n")
    os.kill(member_id, signal.SIGSTOP)
    try:
        time.sleep(MEMBERSHIP_LIMIT_S)  # Covers an election, and the expiry of any lease that is no longer renewed.
        wait_for_members(gateways)
        gateways.pop().stop_process()
        wait_for_members(gateways)
    finally:
        os.kill(member_id, signal.SIGCONT)


@pytest.mark.sanitizer
def test_tls_client_certificate_and_password(fleet, tmp_path):
    server_certificate, server_key = create_certificate(tmp_path, "server")
    root = create_certificate(tmp_path, "root")
    intermediate = create_certificate(tmp_path, "intermediate", root)
    client_certificate, client_key = create_certificate(tmp_path, "client", intermediate)
    client_certificate.write_text(client_certificate.read_text() + intermediate[0].read_text())
    # etcd's JSON gateway is a client of etcd too, with the server's certificate.
    (tmp_path / "trusted.crt").write_text(server_certificate.read_text() + root[0].read_text())
    (tmp_path / "password").write_text("test-password\n")
    (tmp_path / "wrong-password").write_text("wrong-password\n")
    url = "https://" + allocate_address()
    command = [
        *("etcd", "--data-dir", tmp_path / "etcd", "--listen-peer-urls", "http://" + allocate_address()),
        *("--listen-client-urls", url, "--advertise-client-urls", url),
        *("--cert-file", server_certificate, "--key-file", server_key),
        *("--client-cert-auth", "--trusted-ca-file", tmp_path / "trusted.crt"),
    ]
    settings = {
        "etcd_endpoints": [url],
        "etcd_ca_file": server_certificate,
        "etcd_certificate_file": client_certificate,
        "etcd_private_key_file": client_key,
        "etcd_user": "vuora",
        "etcd_password_file": "password",
    }

    @contextlib.contextmanager
    def run_server():
        with (tmp_path / "etcd.log").open("a") as log, subprocess.Popen(command, stderr=log) as server:
            try:
                yield
            finally:
                server.kill()

    with run_server():
        options = ["--cacert", server_certificate, "--cert", client_certificate, "--key", client_key]
        for arguments in (
            "role add gateway",
            "role grant-permission gateway --prefix readwrite /vuora/gateways/",
            "user add vuora --interactive=false",
            "user grant-role vuora gateway",
            "user add root --no-password",
            "auth enable",
        ):
            run_etcdctl(url, *options, *arguments.split(), input=(tmp_path / "password").read_text())
        gateways = fleet.start_gateways(2, **settings)
        wait_for_members(gateways, 30)

    with run_server():  # The restart invalidates the gateways' authentication tokens.
        gateways += fleet.start_gateways(1, **settings)
        for override, expected_text in (
            ({"etcd_password_file": "wrong-password"}, "authentication failed"),
            ({"etcd_ca_file": client_certificate}, "certificate"),
        ):
            (refused,) = fleet.start_gateways(1, **settings | override)
            assert not refused.get_status()["directory_connected"]
            wait_until(lambda text=expected_text, path=refused.log_file: text in path.read_text())
            refused.stop_process()
        wait_for_members(gateways, 30)


def test_gateway_with_a_password_registers_in_an_emptied_etcd(fleet, tmp_path):
    url = "http://" + allocate_address()
    command = [
        *("etcd", "--data-dir", tmp_path / "etcd", "--listen-peer-urls", "http://" + allocate_address()),
        *("--listen-client-urls", url, "--advertise-client-urls", url, "--bcrypt-cost", "4"),
    ]
    (tmp_path / "password").write_text("test-password\n")
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(cleanup.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)
        for arguments in ("user add root:test-password", "user grant-role root root", "auth enable"):
            run_etcdctl(url, *arguments.split())
        (gateway,) = fleet.start_gateways(1, etcd_endpoints=[url], etcd_user="root", etcd_password_file="password")
        wait_until(lambda: run_etcdctl(url, "--user=root:test-password", "get", "/vuora/gateways/0"))
        cleanup.close()
        shutil.rmtree(tmp_path / "etcd")
        cleanup.callback(cleanup.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)
        wait_until(lambda: run_etcdctl(url, "get", "/vuora/gateways/0"))
        wait_until(lambda: gateway.get_status()["directory_connected"])
        assert "etcd has authentication disabled" in gateway.log_file.read_text()
