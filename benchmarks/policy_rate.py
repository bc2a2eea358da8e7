#!/usr/bin/python3
"""Starts gateway processes and a real PostgreSQL server on loopback, with a policy table of release 0.3.0 to import.
Measures revocations on one gateway, and then a shift's ends spread over all, beside a few streaming sessions.
Run `scripts/setup test` first.
$VUORA_BUILD_DIRECTORY selects the build; one of release 0.3.0 needs --session-count 0."""

import argparse
import contextlib
import ctypes
import http.client
import multiprocessing
import os
import shutil
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/process"))

from process_samples import sample_process

from fleet import Fleet, Gateway
from lab import ExternalService, run_program, wait_until
from live_session import LiveSession

TIMEOUT_S = 600
LEGACY_SESSION_BUCKET_COUNT = 61
SESSION_END_KIND = 1


def encode_number(value: int) -> bytes:
    groups = [value >> shift & 0x7F for shift in range(0, max(value.bit_length(), 1), 7)]
    return bytes(group | 0x80 for group in groups[:-1]) + bytes(groups[-1:])


def write_legacy_table(directory: Path, entry_count: int) -> None:
    compute_hash = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    compute_hash.restype = ctypes.c_uint64
    directory.mkdir()
    suffix = encode_number(2 * (time.time_ns() - 3_600 * 10**9)) + bytes(3)
    first_id = LEGACY_SESSION_BUCKET_COUNT * 10**7
    for index in range(min(entry_count, LEGACY_SESSION_BUCKET_COUNT)):
        session_ids = range(first_id + index, first_id + entry_count, LEGACY_SESSION_BUCKET_COUNT)
        entries = [bytes([SESSION_END_KIND]) + encode_number(session_id) + suffix for session_id in session_ids]
        digest = 0
        for entry in entries:
            digest ^= compute_hash(entry, ctypes.c_size_t(len(entry)))
        content = encode_number(digest) + encode_number(len(entries)) + b"".join(entries)
        (directory / f"bucket-{1 + index:02}.v1").write_bytes(content)


def send_changes(address: str, token: str, action: str, session_ids: range, end_time: float) -> list[tuple[int, float]]:
    """Returns the status code and the latency of each request."""
    results = []
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        for session_id in session_ids:
            if (start_time := time.monotonic()) > end_time:
                break
            connection.request("POST", f"/v1/sessions/{session_id}/{action}", b"", {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            response.read()
            results.append((response.status, time.monotonic() - start_time))
    return results


def measure_cpu_s(gateways: list[Gateway]) -> float:
    return sum(sample_process(gateway.process.pid).cpu_s for gateway in gateways)


def read_peak_memory_mb(gateway: Gateway) -> float:
    return int(Path(f"/proc/{gateway.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1e3


def print_phase(
    fleet: Fleet, origins: list[Gateway], action: str, ids: range, caller_count: int, limit_s: float
) -> None:
    with multiprocessing.get_context("forkserver").Pool(caller_count) as pool:
        pool.map(time.sleep, [0.5] * caller_count, 1)
        start_time, start_cpu_s = time.monotonic(), measure_cpu_s(fleet.gateways)
        tasks = []
        for index in range(caller_count):
            origin = origins[index % len(origins)]
            token = (origin.data_directory / "admin.token").read_text().strip()
            tasks.append((origin.settings["admin_bind"], token, action, ids[index::caller_count], start_time + limit_s))
        results = [result for caller_results in pool.starmap(send_changes, tasks, 1) for result in caller_results]
        duration_s = time.monotonic() - start_time
        core_count = (measure_cpu_s(fleet.gateways) - start_cpu_s) / duration_s
    latencies_ms = sorted(latency_s * 1e3 for _, latency_s in results)
    print(
        f"{action} on {len(origins)} gateways: {len(results)} in {duration_s:.1f} s, "
        f"{len(results) / duration_s:.0f}/s; median {latencies_ms[len(results) // 2]:.0f} ms, "
        f"p99 {latencies_ms[len(results) * 99 // 100]:.0f} ms, max {latencies_ms[-1]:.0f} ms; "
        f"status {dict(Counter(code for code, _ in results))}; {core_count:.1f} cores",
        flush=True,
    )


def run_benchmark(fleet: Fleet, archive_url: str, arguments: argparse.Namespace) -> None:
    write_legacy_table(fleet.directory / "policy", arguments.entry_count)
    gateways = [
        fleet.add_gateway(archive=archive_url, log_level="warning", thread_count=1)
        for _ in range(arguments.gateway_count)
    ]
    for gateway in gateways:
        shutil.copytree(fleet.directory / "policy", gateway.data_directory / "policy")
        gateway.write_config(gateways)
    start_time = time.monotonic()
    for gateway in gateways:
        gateway.spawn_process()
    for gateway in gateways:
        gateway.wait_until_ready()
    wait_until(lambda: all(gateway.is_serving() for gateway in gateways), TIMEOUT_S)
    entry_counts = {gateway.get_status()["policy_entries"] for gateway in gateways}
    print(f"{len(gateways)} gateways serve with {entry_counts} entries after {time.monotonic() - start_time:.1f} s")

    time.sleep(5)
    start_cpu_s = measure_cpu_s(gateways)
    time.sleep(5)
    idle_share = (measure_cpu_s(gateways) - start_cpu_s) / 5 / len(gateways)
    query = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'vuora'"
    connection_count = run_program("psql", "-Atc", query, archive_url).stdout.strip()
    print(f"at rest: {idle_share:.2%} of a core for each gateway, {connection_count} database connections", flush=True)

    with contextlib.ExitStack() as stack:
        sessions = []
        for session_id in range(arguments.session_count):
            tokens = gateways[0].call_api("POST", "/v1/tokens", session_id=session_id)
            sessions.append(stack.enter_context(contextlib.closing(LiveSession(tokens, gateways, 2_000))))
            sessions[-1].wait_for_frames()
        print_phase(fleet, gateways[-1:], "revoke", range(10**6, 2 * 10**6), arguments.caller_count, arguments.phase_s)
        shift_ids = range(2 * 10**6, 2 * 10**6 + 30_000)
        print_phase(fleet, gateways, "end", shift_ids, arguments.caller_count, 2 * arguments.phase_s)
        causes = Counter(cause for session in sessions for cause in session.desktop.activation_causes)
        memory_mb = max(read_peak_memory_mb(gateway) for gateway in gateways)
        print(f"activations of the streaming sessions: {dict(causes)}; at most {memory_mb:.0f} MB resident")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateway-count", type=int, default=40)
    parser.add_argument("--entry-count", type=int, default=1_000_000)
    parser.add_argument("--caller-count", type=int, default=64)
    parser.add_argument("--session-count", type=int, default=10)
    parser.add_argument("--phase-s", type=float, default=15, help="for the revocations; the ends get up to twice that")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.closing(ExternalService("archive", Path(directory) / "postgres")) as postgres,
        contextlib.closing(Fleet(Path(directory))) as fleet,
    ):
        os.environ["XDG_STATE_HOME"] = directory
        run_benchmark(fleet, postgres.urls[0], arguments)


if __name__ == "__main__":
    main()
