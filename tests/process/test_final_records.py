"""However a session ends, its final ledger record must survive the loss of its gateway's host."""

import signal

import pytest

from host_stalls import wait_until_on_quiet_host
from lab import query_ledger, wait_until


@pytest.mark.parametrize("reason", ["session_ended", "session_revoked", "replaced", "token_expired", "key_retired"])
def test_standby_holds_the_final_record(fleet, open_session, reason):
    gateways = fleet.start_gateways(2)
    tokens = gateways[0].run_command("token", "--session", 1, "--lifetime-s", 6 if reason == "token_expired" else 600)
    session = open_session(gateways, tokens=tokens)
    session.wait_for_frames(30)
    primary, standby = gateways[session.desktop.gateway_id], gateways[1 - session.desktop.gateway_id]
    wait_until(lambda: primary.get_status()["missing_standbys"] == 0)

    if reason in ("session_ended", "session_revoked"):
        standby.call_api("POST", "/v1/sessions/1/" + ("end" if reason == "session_ended" else "revoke"))
        assert session.wait_for_close() == {reason}
    elif reason == "replaced":
        assert session.replace_client(gateways) == reason
    else:
        if reason == "key_retired":
            standby.run_command("key", "rotate", "--overlap-s", 1)
        wait_until(lambda: session.desktop.refusal_cause == reason)

    def read_first_epoch(gateway):
        return [row for row in query_ledger("--data-directory", gateway.data_directory) if row["epoch"] == 1]

    def has_two_final_copies():
        rows = read_first_epoch(standby)
        return rows and rows[0]["record"] == "complete" and rows == read_first_epoch(primary)

    wait_until(has_two_final_copies)
    assert read_first_epoch(standby)[0]["sent_bytes"] > 30 * 2_000


@pytest.mark.parametrize("action", ["end", "revoke"])
def test_session_that_is_closed_without_a_standby_hands_its_record_to_another_gateway(fleet, open_session, action):
    gateways = fleet.start_gateways(3)
    session = open_session(gateways, 1)
    session.wait_for_frames(30)
    primary = gateways[session.desktop.gateway_id]

    def find_only_standby():
        rows = primary.call_api("GET", "/v1/sessions/1")["gateways"]
        standbys = {gateways[row["gateway_id"]] for row in rows} - {primary}
        return len(standbys) == 1 and standbys.pop()

    standby = wait_until_on_quiet_host(find_only_standby)
    (other,) = set(gateways) - {primary, standby}
    standby.suspend_process()
    other.call_api("POST", f"/v1/sessions/1/{action}")
    assert session.wait_for_close() == {"session_ended" if action == "end" else "session_revoked"}
    primary.stop_process(signal.SIGKILL)

    def read_rows(gateway):
        return [row for row in query_ledger("--data-directory", gateway.data_directory) if row["epoch"] == 1]

    (row,) = wait_until(lambda: read_rows(other))
    assert (row["record"], row["frame_record"], row["shown_frames"]) == ("complete", "complete", session.shown_count)
    assert row["sent_bytes"] == read_rows(primary)[0]["sent_bytes"]
