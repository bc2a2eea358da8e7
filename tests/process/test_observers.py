"""Observers through the C API, the admin API and the commands."""

import contextlib
import json
import signal
from ctypes import byref, c_bool, c_size_t, c_uint32, c_uint64

import pytest

from lab import query_ledger, wait_until
from live_session import load_library
from observed_session import ObservedSession, Observer

ERROR_NOT_PERMITTED = 6


@pytest.fixture
def session(fleet):
    with contextlib.closing(ObservedSession(fleet.start_gateways(2, thread_count=2))) as observed_session:
        yield observed_session


def test_observer_appears_in_status_metrics_audit_and_ledger(session, fleet):
    observer = session.add_observer("--name", "Zoë", "--permissions", "listen,watch")
    assert (observer.claims["role"], observer.claims["observed_session_id"]) == ("observer", 1)
    assert session.changes[0] == (observer.id, "Zoë", 3, True, False)
    gateway = session.gateways[0]
    (row,) = wait_until(lambda: gateway.run_command("status", "--session", 1)["observers"])
    assert (row["session_id"], row["observer_name"], row["permissions"]) == (observer.id, "Zoë", "watch,listen")
    rows = gateway.run_command("session", "list", "--account", "acme")
    assert [row["observed_session_id"] for row in rows] == [None, 1]
    wait_until(
        lambda: any("vuora_active_observers 1" in g.send_request("GET", "/metrics")[1] for g in session.gateways)
    )

    session.close_desktop()
    assert wait_until(lambda: observer.close_cause) == "session_closed"
    observer.close()
    for gateway in session.gateways:
        gateway.stop_process()
    lines = [json.loads(line) for g in session.gateways for line in g.log_file.read_text().splitlines()]
    events = {line["event"] for line in lines if (line.get("role"), line.get("name")) == ("observer", "Zoë")}
    assert events == {"token_issued", "connection_opened", "session_activated", "connection_closed"}
    arguments = "--archive", fleet.directory / "archive.sqlite", "--session", observer.id, "--group-by", "account"
    (totals,) = query_ledger(*arguments)
    assert (totals["account"], totals["shown_frames"]) == ("acme", observer.shown_count)
    rows = query_ledger("--archive", fleet.directory / "archive.sqlite", "--group-by", "session")
    assert {row["session_id"]: row["sent_to_observers_bytes"] for row in rows} == {
        1: 0,
        observer.id: totals["sent_bytes"],
    }


@pytest.mark.parametrize(("action", "cause"), [("end", "session_ended"), ("revoke", "session_revoked")])
def test_broker_ends_one_observer_or_the_session_with_all(action, cause, session):
    first, second = session.add_observer(), session.add_observer()
    second.renew_token(session.gateways[0])
    session.gateways[0].run_command("session", action, first.id)
    assert wait_until(lambda: first.close_cause) == cause
    wait_until(lambda: (first.id, "", 1, False, False) in session.changes)
    second.wait_for_frames()
    session.wait_for_frames()

    session.gateways[0].run_command("session", action, 1)
    assert wait_until(lambda: second.close_cause) == cause
    status_code, _ = session.gateways[0].send_request("POST", "/v1/tokens/renew", json.dumps({"token": second.token}))
    assert status_code == 403


def test_trainer_takes_the_input_after_a_failover_and_a_watcher_cannot(session):
    library = load_library()
    watcher, trainer = session.add_observer(), session.add_observer("--permissions", "watch,input")
    primary = next(gateway for gateway in session.gateways if gateway.gateway_id == trainer.gateway_id)
    primary.stop_process(signal.SIGKILL)
    wait_until(lambda: trainer.gateway_id != primary.gateway_id)
    watcher.wait_for_frames()

    assert library.vuora_request_input(watcher.handle, c_bool(True)) == ERROR_NOT_PERMITTED
    assert library.vuora_send_audio(watcher.handle, b"a", c_size_t(1)) == ERROR_NOT_PERMITTED
    assert library.vuora_write_channel(trainer.handle, 0, b"a", c_size_t(1), None) == ERROR_NOT_PERMITTED
    assert watcher.send_input(b"watcher") == trainer.send_input(b"early") == ERROR_NOT_PERMITTED
    permissions = c_uint32()
    assert (library.vuora_get_permissions(trainer.handle, byref(permissions)), permissions.value) == (0, 5)
    assert library.vuora_request_input(trainer.handle, c_bool(True)) == 0
    wait_until(lambda: trainer.send_input(b"trainer") == 0)
    wait_until(lambda: session.inputs)
    assert library.vuora_set_input_owner(session.desktop.handle, c_uint64(0)) == 0
    session.deliver_input(b"user")
    assert session.inputs == [b"trainer", b"user"]


def test_desktop_without_the_callback_keeps_running_unobserved(fleet, open_session):
    gateways = fleet.start_gateways(1)
    session = open_session(gateways, 1)
    with contextlib.closing(Observer(gateways)) as observer:
        assert wait_until(lambda: observer.refusal_cause) == "observers_disabled"
    session.wait_for_frames()
    assert (observer.shown_count, session.client.close_cause) == (0, None)


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        ({"role": "client", "name": "a"}, "require the role"),
        ({"role": "observer", "permissions": "video"}, "watch, listen and input"),
        ({"role": "observer", "name": "a" * 65}, "at most 64 bytes"),
    ],
)
def test_invalid_token_request_names_its_cause(fields, expected_text, fleet):
    (gateway,) = fleet.start_gateways(1)
    status_code, text = gateway.send_request("POST", "/v1/tokens", json.dumps({"session_id": 1, **fields}))
    assert status_code == 400
    assert expected_text in text
