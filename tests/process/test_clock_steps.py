"""Steps of one gateway's wall clock, through libfaketime."""

import json
import signal
import time
from pathlib import Path

import pytest

from lab import query_ledger, run_vuora, wait_until

MAINTENANCE_S = 2.5


class SteppedGateway:
    def __init__(self, fleet, **settings):
        self.offset_file = fleet.directory / "clock-offset"
        self.set_offset("+0d")
        self.gateway = fleet.add_gateway(**settings)
        self.gateway.environment = {
            "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
            "FAKETIME_TIMESTAMP_FILE": str(self.offset_file),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
        self.gateway.start_process()

    def set_offset(self, offset):
        self.offset_file.with_suffix(".new").write_text(offset)
        self.offset_file.with_suffix(".new").replace(self.offset_file)

    def restart_process(self):
        self.gateway.stop_process()
        self.gateway.start_process()

    def issue_token(self):
        return self.gateway.call_api("POST", "/v1/tokens", session_id=7)[1]["token"]

    def get_refusal(self, token):
        text = self.gateway.send_request("POST", "/v1/tokens/renew", json.dumps({"token": token}))[1]
        return json.loads(text).get("error", "").removeprefix("token is refused: ")


@pytest.mark.parametrize("restarts", [False, True])
def test_revocation_survives_a_forward_step(fleet, restarts):
    host = SteppedGateway(fleet)
    token = host.issue_token()
    host.gateway.call_api("POST", "/v1/sessions/7/revoke")
    host.set_offset("+4d")
    if restarts:
        host.restart_process()
    time.sleep(MAINTENANCE_S)
    host.set_offset("+0d")
    assert host.get_refusal(token) == "session_revoked"


def test_revocation_during_a_backward_step_lasts(fleet):
    host = SteppedGateway(fleet)
    token = host.issue_token()
    host.set_offset("-4d")
    host.gateway.call_api("POST", "/v1/sessions/7/revoke")
    host.set_offset("+0d")
    time.sleep(MAINTENANCE_S)
    assert host.get_refusal(token) == "session_revoked"


@pytest.mark.parametrize("offsets", [("+0d", "-1h", "-2h"), ("+4d", "+0d", "+0d"), ("+0d", "+4d", "+0d")])
def test_end_and_weight_apply_to_exactly_the_earlier_tokens(fleet, offsets):
    """`offsets` are those of the first token, the changes and the later tokens."""
    host = SteppedGateway(fleet)

    def call_at_offset(offset, path, **fields):
        host.set_offset(offset)
        host.restart_process()
        return host.gateway.call_api("POST", path, **fields)

    def read_weight(token):
        return host.gateway.call_api("POST", "/v1/tokens/renew", token=token)["weight"]

    tokens = [call_at_offset(offsets[0], "/v1/tokens", session_id=7)[1]["token"]]
    call_at_offset(offsets[1], "/v1/sessions/7/weight", weight=3)
    tokens.append(call_at_offset(offsets[2], "/v1/tokens", session_id=7, weight=5)[1]["token"])
    assert [read_weight(token) for token in tokens] == [3, 5]
    call_at_offset(offsets[1], "/v1/sessions/7/end")
    issued = call_at_offset(offsets[2], "/v1/tokens", session_id=7)[1]
    assert [host.get_refusal(token) for token in [*tokens, issued["token"]]] == ["session_ended", "session_ended", ""]
    host.set_offset("+13h")
    assert host.get_refusal(issued["token"]) == "token_expired"


def test_gateway_with_a_slow_clock_ends_an_offline_token_that_only_its_peer_has_seen(fleet):
    host, peer = SteppedGateway(fleet), fleet.add_gateway()
    peer.start_process()
    host.gateway.write_config(fleet.gateways)
    host.gateway.process.send_signal(signal.SIGHUP)
    wait_until(lambda: host.gateway.get_member_ids() == [0, 1])
    host.set_offset("-1h")

    def issue_offline_token():
        result = run_vuora("token", "--key-file", fleet.directory / "cluster.key", "--session", 7, "--format", "json")
        return json.loads(result.stdout)[1]["token"]

    token = issue_offline_token()
    peer.call_api("POST", "/v1/tokens/renew", token=token)
    host.gateway.call_api("POST", "/v1/sessions/7/end")
    wait_until(lambda: host.get_refusal(token) == "session_ended", timeout_s=5)
    assert host.get_refusal(issue_offline_token()) == ""


@pytest.mark.parametrize(("rotation_offset", "later_offset"), [("+0d", "-1h"), ("+4d", "+0d")])
def test_retired_key_stays_retired_after_a_backward_step(fleet, rotation_offset, later_offset):
    host = SteppedGateway(fleet)
    token = host.issue_token()
    host.set_offset(rotation_offset)
    host.gateway.call_api("POST", "/v1/keys/rotate", overlap_s=1)
    time.sleep(1 + MAINTENANCE_S)
    host.set_offset(later_offset)
    host.restart_process()
    assert host.get_refusal(token) == "key_retired"


def test_forward_step_does_not_end_an_overlap_for_good(fleet):
    host = SteppedGateway(fleet)
    token = host.issue_token()
    host.gateway.call_api("POST", "/v1/keys/rotate")
    host.set_offset("+4d")
    time.sleep(MAINTENANCE_S)
    host.set_offset("+0d")
    assert host.get_refusal(token) == ""


def test_forward_step_deletes_no_ledger_history(fleet, open_session):
    host = SteppedGateway(fleet, archive_retention_days=30)
    session = open_session([host.gateway], 1)
    session.wait_for_frames()
    session.close()
    host.gateway.stop_process()
    rows = host.gateway.run_command("ledger")
    segments = set(host.gateway.data_directory.glob("ledger/history-*"))

    host.set_offset("+400d")
    host.gateway.start_process()
    time.sleep(MAINTENANCE_S)
    host.gateway.stop_process()
    assert rows and query_ledger("--archive", fleet.directory / "archive.sqlite") == rows
    assert set(host.gateway.data_directory.glob("ledger/history-*")) == segments
