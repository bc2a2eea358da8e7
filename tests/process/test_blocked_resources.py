"""A gateway whose log, archive, disk, peer, DNS server or etcd stream is blocked, or that cannot start a thread."""

import concurrent.futures
import contextlib
import fcntl
import json
import os
import select
import signal
import socket
import socketserver
import sqlite3
import subprocess
import threading
import time
from pathlib import Path

import pytest

from fleet import is_listening
from isolated_network import IsolatedNetwork
from lab import VUORA_BINARY, run_program, run_vuora, wait_until
from live_session import LiveSession


@pytest.mark.sanitizer
def test_blocked_standard_error_stops_no_request_and_loses_no_audit_line(fleet):
    gateway = fleet.add_gateway()
    command = [VUORA_BINARY, "gateway", "--config", gateway.config_file]
    gateway.process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    with gateway.process.stderr as pipe:
        fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 4096)
        gateway.wait_until_ready()
        for session_id in range(100):
            gateway.call_api("POST", "/v1/tokens", session_id=session_id, role="client")
        gateway.call_api("POST", "/v1/sessions/100/revoke")
        gateway.process.terminate()
        assert gateway.process.wait(20) == 0
        gateway.log_file.write_text(pipe.read())
    gateway.start_process()
    gateway.stop_process()
    lines = [json.loads(line) for line in gateway.log_file.read_text().splitlines()]
    assert [line["session_id"] for line in lines if "event" in line] == list(range(101))


def test_stop_cancels_a_requested_upload_to_a_locked_archive(postgres, fleet):
    (gateway,) = fleet.start_gateways(1)
    peer = fleet.add_gateway(archive=postgres.urls[0])  # As during a change of `archive`.
    peer.write_config(fleet.gateways)
    peer.start_process()
    assert "uploads to another archive" in run_vuora("ledger", "--config", peer.config_file, check=False).stderr
    with contextlib.closing(sqlite3.connect(fleet.directory / gateway.settings["archive"], timeout=30)) as blocker:
        blocker.execute("BEGIN EXCLUSIVE")
        with pytest.raises(subprocess.TimeoutExpired):
            subprocess.run([VUORA_BINARY, "ledger", "--config", peer.config_file], timeout=1, check=False)
        gateway.process.terminate()
        assert gateway.process.wait(15) == 0


def test_gateway_survives_its_thread_limit(fleet):
    if os.geteuid() != 0:
        pytest.skip("only root can run the gateway as another user")
    # RLIMIT_NPROC does not apply to root. The capability gives access to the test's files.
    as_user = ["setpriv", "--reuid=54321", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    gateway, *peers = (fleet.add_gateway() for _ in range(3))
    gateway.command_prefix = as_user
    fleet.start_together([gateway, *peers])
    run_program(*as_user, "prlimit", "--pid", gateway.process.pid, "--nproc=1:")
    assert gateway.call_api("GET", "/v1/fleet")["reachable_gateways"] == 3
    gateway.call_api("POST", "/v1/sessions/1/end")
    peers[0].call_api("POST", "/v1/sessions/2/end")
    wait_until(lambda: [member.get_status()["policy_entries"] for member in fleet.gateways] == [2, 2, 2])


class StallingProxyHandler(socketserver.BaseRequestHandler):
    """Forwards one connection until its event is set. `stalls` has the event of the last request to each path."""

    def handle(self):
        stall = threading.Event()
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as upstream:
            while data := (source := select.select([self.request, upstream], [], [])[0][0]).recv(65536):
                if data.startswith(b"POST /"):
                    self.server.paths.append(path := data.split()[1].decode())
                    self.server.stalls[path] = stall
                    if path == self.server.blocked_path:
                        stall.set()
                if not stall.is_set():
                    (upstream if source is self.request else self.request).sendall(data)


@pytest.fixture
def etcd_proxy(etcd):
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), StallingProxyHandler) as proxy:
        proxy.daemon_threads, proxy.stalls, proxy.url = True, {}, f"http://127.0.0.1:{proxy.server_address[1]}"
        proxy.paths, proxy.blocked_path = [], None
        proxy.target = tuple(etcd.urls[0].removeprefix("http://").split(":"))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        yield proxy
        proxy.shutdown()


def test_stalled_watch_of_etcd_is_restarted(etcd, etcd_proxy, fleet):
    (gateway,) = fleet.start_gateways(1, etcd_endpoints=[etcd_proxy.url])
    (peer,) = fleet.start_gateways(1, etcd_endpoints=etcd.urls)
    wait_until(lambda: gateway.get_member_ids() == [0, 1])
    etcd_proxy.stalls["/v3/watch"].set()
    peer.stop_process()
    wait_until(lambda: gateway.get_member_ids() == [0])


def test_watch_of_etcd_waits_while_renewals_fail(etcd, etcd_proxy, fleet):
    path = "/v3/lease/keepalive"
    (gateway,) = fleet.start_gateways(1, etcd_endpoints=[etcd_proxy.url])
    wait_until(lambda: path in etcd_proxy.paths and gateway.get_status()["directory_connected"])
    etcd_proxy.blocked_path = path
    wait_until(lambda: "it waits until etcd renews the lease" in gateway.log_file.read_text())
    first_index = len(etcd_proxy.paths)
    wait_until(lambda: len(etcd_proxy.paths) >= first_index + 2)
    assert set(etcd_proxy.paths[first_index:]) == {path}

    etcd_proxy.blocked_path = None
    fleet.start_gateways(1, etcd_endpoints=etcd.urls)
    wait_until(lambda: gateway.get_member_ids() == [0, 1])


def test_lease_renewal_skips_silent_etcd_members(etcd_proxy, fleet):
    path = "/v3/lease/keepalive"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        silent_url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        (gateway,) = fleet.start_gateways(1, etcd_endpoints=[etcd_proxy.url, silent_url, silent_url] * 2)
        stall = wait_until(lambda: etcd_proxy.stalls.get(path))
        stall.set()
        wait_until(lambda: etcd_proxy.stalls[path] is not stall)
        assert silent_url + path not in gateway.log_file.read_text()


def test_drain_waits_for_a_paused_peer(fleet, open_session):
    gateways = fleet.start_gateways(2, drain_timeout_s=50)
    session = open_session(gateways, 1)
    session.wait_for_frames()
    primary, peer = gateways[session.desktop.gateway_id], gateways[1 - session.desktop.gateway_id]
    peer.suspend_process()
    primary.process.terminate()
    time.sleep(2)  # Exceeds the timeout of a call to the peer.
    primary.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "reloaded" in primary.log_file.read_text())
    peer.process.send_signal(signal.SIGCONT)
    assert primary.process.wait(60) == 0
    assert "stopping with 0 active sessions" in primary.log_file.read_text()


def test_changes_do_not_queue_behind_a_silent_gateway(postgres, fleet):
    origin, other, silent = fleet.start_gateways(3, archive=postgres.urls[0])
    silent.suspend_process()
    with concurrent.futures.ThreadPoolExecutor(100) as executor:
        requests = []
        for session_id in range(80):
            requests.append(executor.submit(origin.call_api, "POST", f"/v1/sessions/{session_id}/end"))
            time.sleep(0.1)
        # One broadcast at a time would have completed one request for each timeout of 1 s.
        assert sum(request.done() for request in requests) > 20
    assert [request.result()["session_id"] for request in requests] == list(range(80))
    assert other.get_status()["policy_entries"] == origin.get_status()["policy_entries"]


def test_frozen_disk_is_reported(fleet):
    image, mount_point = fleet.directory / "disk.img", fleet.directory / "disk"
    mount_point.mkdir()
    run_program("/usr/sbin/mkfs.ext4", "-q", image, "32M")
    mount = ["unshare", "--mount", "sh", "-c", 'mount -o loop "$0" "$1" && shift && exec "$@"', image, mount_point]
    if run_program(*mount, "true", check=False).returncode != 0:
        pytest.skip("this user cannot mount a loop device")
    gateway = fleet.add_gateway(
        data_directory="disk/data", archive="disk/archive.sqlite", admin_token_file="gateway-0/admin.token"
    )
    gateway.data_directory.mkdir()
    (gateway.data_directory / "admin.token").write_text("0123456789abcdef")
    gateway.command_prefix = mount
    gateway.start_process()
    path = Path(f"/proc/{gateway.process.pid}/root{mount_point}")
    assert path.stat().st_dev != mount_point.stat().st_dev
    wait_until(gateway.is_serving)
    run_program("/usr/sbin/fsfreeze", "--freeze", path)
    try:
        tokens = gateway.call_api("POST", "/v1/tokens", session_id=1)
        session = LiveSession(tokens, [gateway], 2_000)
        wait_until(lambda: "ledger disk is failing: a write has been blocked" in gateway.log_file.read_text())
        assert "blocked" in gateway.get_status()["disk_error"]
        session.wait_for_frames()
    finally:
        run_program("/usr/sbin/fsfreeze", "--unfreeze", path)
    session.close()


def test_peer_calls_try_every_address_and_outlast_a_dns_outage(fleet):
    with IsolatedNetwork(fleet) as network:
        network.dns.addresses["gateway.test"] = ["::1", "127.0.0.1"]
        gateways = [fleet.add_gateway() for _ in range(2)]
        for gateway in gateways:
            gateway.settings["peer_advertise"] = gateway.settings["peer_bind"].replace("127.0.0.1", "gateway.test")
            gateway.write_config(gateways)
            text = gateway.config_file.read_text()
            gateway.config_file.write_text(text.replace('peer_address = "127.0.0.1', 'peer_address = "gateway.test'))
            process = network.start_process(VUORA_BINARY, "gateway", "--config", gateway.config_file)
            network.callback(process.wait)
            network.callback(process.terminate)
        wait_until(lambda: all(is_listening(gateway.settings["admin_bind"]) for gateway in gateways))
        wait_until(lambda: gateways[0].call_api("GET", "/v1/fleet")["reachable_gateways"] == 2)
        network.dns.should_drop = lambda _: True
        assert gateways[0].call_api("GET", "/v1/fleet")["reachable_gateways"] == 2
