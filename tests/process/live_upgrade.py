"""Follows the changelog's upgrade step on a running fleet of release 0.1.0, and prints what its users see.

Usage: VUORA_OLD_BUILD_DIRECTORY=BUILD python3 -m pytest -s tests/process/live_upgrade.py
scripts/test omits it, because it needs a build of that release.
"""

import contextlib
import ctypes
import multiprocessing
import os
import signal
import time
from pathlib import Path
from unittest import mock

import pytest

from lab import query_ledger, wait_until
from live_session import LiveSession

OLD_BUILD_DIRECTORY = Path(os.environ["VUORA_OLD_BUILD_DIRECTORY"])
# The etcd leases of crashed gateways expire in this time.
LONE_GATEWAY_DURATION_S = 6


@contextlib.contextmanager
def use_old_release():
    program = OLD_BUILD_DIRECTORY / "vuora"
    with mock.patch("lab.VUORA_BINARY", program), mock.patch("fleet.VUORA_BINARY", program):
        yield


def run_old_session(gateways, tokens, reports):
    """Reports the number of shown frames once it streams, and again once both ends have got `version_mismatch`."""
    with mock.patch("live_session.load_library", return_value=ctypes.CDLL(str(OLD_BUILD_DIRECTORY / "libvuora.so"))):
        session = LiveSession(tokens, gateways, 2_000)
        session.wait_for_frames(60)
        reports.put(session.shown_count)
        wait_until(lambda: session.desktop.refusal_cause == session.client.refusal_cause == "version_mismatch", 90)
        reports.put(session.shown_count)
        signal.pause()


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL], ids=["clean_stop", "crash"])
@pytest.mark.parametrize("archive", ["shared_sqlite", "sqlite_per_host", "postgres"])
@pytest.mark.parametrize("membership", ["static", "etcd"])
def test_upgrade_keeps_sessions_and_data(request, membership, archive, stop_signal):
    settings = {"etcd_endpoints": request.getfixturevalue("etcd").urls} if membership == "etcd" else {}
    if archive == "postgres":
        settings["archive"] = request.getfixturevalue("postgres").urls[0]
    fleet = request.getfixturevalue("fleet")  # It must stop before the services.
    with use_old_release():
        gateways = (fleet.start_hosts if archive == "sqlite_per_host" else fleet.start_gateways)(3, **settings)
        wait_until(lambda: all(len(gateway.get_member_ids()) == 3 for gateway in gateways))
        tokens = {
            name: gateways[0].call_api("POST", "/v1/tokens", session_id=session_id)
            for session_id, name in enumerate(["running", "session_ended", "session_revoked"], 1)
        }
        reports = multiprocessing.Queue()
        endpoints = multiprocessing.Process(target=run_old_session, args=(gateways, tokens["running"], reports))
        endpoints.start()
        request.addfinalizer(endpoints.kill)
        gateways[0].call_api("POST", "/v1/sessions/1/weight", weight=3)
        gateways[1].call_api("POST", "/v1/sessions/2/end")
        gateways[2].call_api("POST", "/v1/sessions/3/revoke")
        key_ids = [key["key_id"] for key in gateways[0].call_api("POST", "/v1/keys/rotate")]
        reports.get(timeout=60)
        stop_time = time.monotonic()
        for gateway in gateways:
            gateway.process.send_signal(stop_signal)
        for gateway in gateways:
            assert gateway.process.wait(60) == (0 if stop_signal == signal.SIGTERM else -stop_signal)
        stop_duration_s = time.monotonic() - stop_time
        ledger_sources = "--data-directory", *(gateway.data_directory for gateway in gateways)
        old_rows = query_ledger(*ledger_sources)
    assert [{column: row[column] for column in old_rows[0]} for row in query_ledger(*ledger_sources)] == old_rows

    gateways[0].start_process()
    time.sleep(LONE_GATEWAY_DURATION_S)
    assert (gateways[0].is_serving(), gateways[0].get_status()["awaited_gateways"]) == (False, "1 2")
    start_time = time.monotonic()
    for gateway in gateways[1:]:
        gateway.spawn_process()
    for gateway in gateways:
        gateway.wait_until_ready()
        wait_until(gateway.is_serving)
    start_duration_s = time.monotonic() - start_time
    shown_count = reports.get(timeout=60)
    refusal_delay_s = time.monotonic() - start_time
    endpoints.kill()
    endpoints.join()
    restart_time = time.monotonic()
    request.getfixturevalue("open_session")(gateways, tokens=tokens["running"]).wait_for_frames(1)
    print(
        f"\n{request.node.callspec.id}: the stop took {stop_duration_s:.2f} s and the start {start_duration_s:.2f} s;"
        f" version_mismatch after {refusal_delay_s:.2f} s; a picture {time.monotonic() - restart_time:.2f} s after"
        " the ends' restart"
    )

    for gateway in gateways:
        assert [key["key_id"] for key in gateway.call_api("GET", "/v1/keys")] == key_ids
        assert gateway.call_api("POST", "/v1/tokens/renew", token=tokens["running"][1]["token"])["weight"] == 3
    for cause in ("session_ended", "session_revoked"):
        assert request.getfixturevalue("open_session")(gateways, tokens=tokens[cause]).wait_for_close() == {cause}
    last_old_epoch = max(row["epoch"] for row in old_rows)
    rows = [row for row in query_ledger(*ledger_sources) if 0 < row["epoch"] <= last_old_epoch]
    assert sum(row["sent_bytes"] for row in rows) >= shown_count * 2_000
