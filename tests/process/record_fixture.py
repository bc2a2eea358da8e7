"""Writes tests/fixtures/fleet-VERSION: every stored file of a fleet whose processes were all killed while it streamed.

Usage: VUORA_BUILD_DIRECTORY=BUILD python3 tests/process/record_fixture.py OUTPUT_DIRECTORY
Add one for each release that changes a format, and never regenerate one.
"""

import contextlib
import ctypes
import json
import lzma
import multiprocessing
import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path
from unittest import mock

from fleet import Fleet
from lab import VUORA_BINARY, ExternalService, query_ledger, run_program, run_vuora
from live_session import LiveSession


def stream_until_killed(gateways, tokens, is_streaming):
    with mock.patch("live_session.load_library", return_value=ctypes.CDLL(str(VUORA_BINARY.parent / "libvuora.so"))):
        closed, running = (LiveSession(pair, gateways, 2_000) for pair in tokens)
        closed.wait_for_frames(30)
        closed.close()
        running.wait_for_frames(100)
        is_streaming.set()
        signal.pause()


def record_fleet(fleet, output_directory):
    os.environ["XDG_STATE_HOME"] = str(fleet.directory)
    gateways = fleet.start_gateways(2)
    tokens = [gateways[0].run_command("token", "--session", session_id, "--account", "acme") for session_id in (1, 2)]
    is_streaming = multiprocessing.Event()
    endpoints = multiprocessing.Process(target=stream_until_killed, args=(gateways, tokens, is_streaming), daemon=True)
    endpoints.start()
    gateways[0].run_command("session", "revoke", 7)
    keys = gateways[0].run_command("key", "rotate")
    assert is_streaming.wait(60)
    os.kill(endpoints.pid, signal.SIGSTOP)
    for gateway in gateways:
        gateway.stop_process(signal.SIGKILL)
    endpoints.kill()

    for gateway in gateways:
        copy = output_directory / gateway.data_directory.name
        shutil.copytree(gateway.data_directory, copy, ignore=shutil.ignore_patterns("slots", "admin.token"))
        (copy / "slots.xz").write_bytes(
            lzma.compress(bytes(4_096) + (gateway.data_directory / "ledger/slots").read_bytes()[4_096:])
        )
    for path in fleet.directory.glob("vuora/*.state"):
        (output_directory / f"{path.name.split('-')[0]}.state").write_bytes(path.read_bytes())
    for name in ("cluster.key", "archive.sqlite"):
        shutil.copy(fleet.directory / name, output_directory)
    rows = query_ledger("--data-directory", *(gateway.data_directory for gateway in gateways))
    expected = {"ledger": rows, "key_ids": [key["key_id"] for key in keys]}
    (output_directory / "expected.json").write_text(json.dumps(expected) + "\n")
    (output_directory / "client.token").write_text(tokens[1][1]["token"] + "\n")

    with contextlib.closing(ExternalService("archive", fleet.directory / "postgres")) as postgres:
        for gateway in gateways:
            gateway.settings["archive"] = postgres.urls[0]
        for gateway in fleet.start_together(gateways):
            gateway.run_command("session", "end", 8)
        fleet.close()
        run_vuora("archive", "copy", "--from", fleet.directory / "archive.sqlite", "--to", postgres.urls[0])
        dump = run_program("pg_dump", "--no-owner", postgres.urls[0]).stdout
        statements = [line for line in dump.splitlines() if not line.startswith(("--", "\\restrict", "\\unrestrict"))]
        (output_directory / "archive.sql.xz").write_bytes(lzma.compress("\n".join(statements).encode()))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, contextlib.closing(Fleet(Path(directory))) as recorded_fleet:
        record_fleet(recorded_fleet, Path(sys.argv[1]))
