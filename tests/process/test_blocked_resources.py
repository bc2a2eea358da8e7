"""A gateway whose log, archive, disk, peer or etcd stream is blocked, or that cannot start a thread."""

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

import pytest

from fleet import allocate_address
from lab import VUORA_BINARY, run_program, wait_until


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


def test_stop_cancels_a_peers_query_of_a_locked_archive(fleet):
    gateway, peer = fleet.start_hosts(2)
    peer.run_command("ledger")
    with contextlib.closing(sqlite3.connect(fleet.directory / gateway.settings["archive"], timeout=30)) as blocker:
        blocker.execute("BEGIN EXCLUSIVE")
        with pytest.raises(subprocess.TimeoutExpired):
            subprocess.run([VUORA_BINARY, "ledger", "--config", peer.config_file], timeout=1, check=False)
        gateway.process.terminate()
        assert gateway.process.wait(24) == 0


def test_gateway_survives_its_thread_limit(fleet):
    if os.geteuid() != 0:
        pytest.skip("only root can run the gateway as another user")
    # RLIMIT_NPROC does not apply to root. The capability gives access to the test's files.
    as_user = ["setpriv", "--reuid=54321", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    gateway, *peers = (fleet.add_gateway(archive=f"archive-{index}.sqlite") for index in range(3))
    gateway.command_prefix = as_user
    fleet.start_together([gateway, *peers])
    run_program(*as_user, "prlimit", "--pid", gateway.process.pid, "--nproc=1:")
    assert gateway.call_api("GET", "/v1/fleet")["reachable_gateways"] == 3
    gateway.call_api("POST", "/v1/sessions/1/end")
    peers[0].call_api("POST", "/v1/sessions/2/end")
    wait_until(lambda: [member.get_status()["policy_entries"] for member in fleet.gateways] == [2, 2, 2])


class StallingProxyHandler(socketserver.BaseRequestHandler):
    """Forwards one connection. One that has carried a watch discards its responses once its event is set."""

    def handle(self):
        stall = threading.Event()
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as upstream:
            while data := (source := select.select([self.request, upstream], [], [])[0][0]).recv(65536):
                if b"POST /v3/watch" in data:
                    self.server.watch_stalls.append(stall)
                if not stall.is_set():
                    (upstream if source is self.request else self.request).sendall(data)


def test_stalled_watch_of_etcd_is_restarted(etcd, fleet):
    host, port = allocate_address().split(":")
    with socketserver.ThreadingTCPServer((host, int(port)), StallingProxyHandler) as proxy:
        proxy.daemon_threads, proxy.watch_stalls = True, []
        proxy.target = tuple(etcd.urls[0].removeprefix("http://").split(":"))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            (gateway,) = fleet.start_gateways(1, etcd_endpoints=[f"http://{host}:{port}"])
            (peer,) = fleet.start_gateways(1, etcd_endpoints=etcd.urls)
            wait_until(lambda: gateway.get_member_ids() == [0, 1])
            proxy.watch_stalls[-1].set()
            peer.stop_process()
            wait_until(lambda: gateway.get_member_ids() == [0])
        finally:
            proxy.shutdown()


def test_drain_waits_for_a_paused_peer(fleet, open_session):
    gateways = fleet.start_gateways(2, drain_timeout_s=50)
    session = open_session(gateways, 1)
    session.wait_for_frames()
    primary, peer = gateways[session.desktop.gateway_id], gateways[1 - session.desktop.gateway_id]
    peer.process.send_signal(signal.SIGSTOP)
    primary.process.terminate()
    time.sleep(2)  # Exceeds the timeout of a call to the peer.
    primary.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "reloaded" in primary.log_file.read_text())
    peer.process.send_signal(signal.SIGCONT)
    assert primary.process.wait(60) == 0
    assert "stopping with 0 active sessions" in primary.log_file.read_text()
