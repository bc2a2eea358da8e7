"""`vuora drain` and SIGTERM, with real sessions."""

import signal
import time

import pytest

from lab import query_ledger, run_vuora, wait_until


@pytest.mark.parametrize("trigger", ["command", "signal"])
def test_drain_moves_every_session(fleet, open_session, host_stalls, trigger):
    gateways = fleet.start_gateways(2)
    sessions = [open_session(gateways, session_id) for session_id in range(4)]
    for session in sessions:
        session.wait_for_frames()
    drained, survivor = gateways[sessions[0].desktop.gateway_id], gateways[1 - sessions[0].desktop.gateway_id]
    tolerated_failure_count = survivor.run_command("status")["tolerated_gateway_failures"]
    status_time = time.monotonic()
    assert tolerated_failure_count <= 1

    if trigger == "command":
        assert survivor.run_command("drain", "--gateway", drained.gateway_id)[0]["active_sessions"] == 0
        assert drained.send_request("GET", "/readyz") == (503, "draining\n")
    else:
        drained.stop_process()
        assert "stopping with 0 active sessions: the drain is complete" in drained.log_file.read_text()
    for session in sessions:
        session.wait_for_frames()
    assert survivor.get_status()["active_sessions"] == len(sessions)
    assert survivor.run_command("status")["tolerated_gateway_failures"] == 0
    host_stalls.assert_moves_follow_stalls(sessions[0].desktop.activations[-1:], ["drain"])
    with host_stalls.require_quiet_host(end_time=status_time):  # A degraded gateway is no reserve.
        assert tolerated_failure_count == 1
    with host_stalls.require_quiet_host():  # Sessions leave a degraded gateway by themselves.
        assert sessions[0].desktop.activation_causes[-1] == "drain"


def test_last_gateway_keeps_its_session_through_a_drain_and_stops_without_waiting(fleet, open_session):
    last, stopped = fleet.start_gateways(2, drain_timeout_s=3600)
    stopped.stop_process()
    session = open_session([last], 1)
    session.wait_for_frames()
    result = run_vuora("drain", "--config", last.config_file, "--timeout-s", 1, check=False)
    assert result.returncode == 3 and "1 sessions are still active" in result.stderr
    session.wait_for_frames()
    last.stop_process()
    assert "stopping with 1 active sessions: no other gateway has room" in last.log_file.read_text()


@pytest.mark.parametrize(("timeout_s", "expected_reason"), [(3600, "a second signal"), (0.5, "drain_timeout_s")])
def test_incomplete_drain_still_closes_the_ledger(fleet, open_session, tmp_path, timeout_s, expected_reason):
    gateway, other = fleet.add_gateway(drain_timeout_s=timeout_s), fleet.add_gateway()
    other.start_process()
    # The other gateway has room, but nothing listens on the desktop address that the list gives for it.
    other.settings["desktop_bind"] = fleet.add_gateway().settings["desktop_bind"]
    gateway.write_config([gateway, other])
    gateway.start_process()
    open_session([gateway], 1).wait_for_frames()

    gateway.process.terminate()
    if expected_reason == "a second signal":
        wait_until(lambda: gateway.send_request("GET", "/readyz")[0] == 503)
        gateway.process.send_signal(signal.SIGINT)
    assert gateway.process.wait(30) == 0
    assert f"stopping with 1 active sessions: {expected_reason}" in gateway.log_file.read_text()
    # The client's standby connection to the other gateway is still open, and can already be in the archive.
    rows = query_ledger("--archive", tmp_path / "archive.sqlite", "--gateway", gateway.gateway_id)
    assert {row["record"] for row in rows} == {"complete"}
    assert sum(row["shown_frames"] for row in rows) >= 5
