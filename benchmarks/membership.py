#!/usr/bin/python3
"""Starts idle gateway processes on three real etcd members, all on loopback, and measures how long the whole fleet
takes to learn of a join, a leave, a crash and a revocation, and to recover from an outage of etcd.
Run `scripts/setup test` first."""

import argparse
import contextlib
import os
import signal
import sys
import tempfile
import time
from pathlib import Path
from statistics import fmean

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/process"))

from process_samples import sample_process

from fleet import Fleet, Gateway
from lab import ExternalService, count_registrations, wait_until

# The gateways record when they learned of a change, so nothing polls them until the 5 s target has passed.
QUIET_PERIOD_S = 6
TIMEOUT_S = 300
# Longer than a lease, and long enough for every gateway to reach its longest back-off.
OUTAGE_DURATION_S = 8


def measure_membership_delay(gateways: list[Gateway], start_time: float) -> float:
    """Returns the time from `start_time` to the last change of any gateway's list."""
    time.sleep(QUIET_PERIOD_S)
    expected_ids = [gateway.gateway_id for gateway in gateways]

    def get_change_time(gateway: Gateway) -> float:
        def read_expected_list() -> float | None:
            reply = gateway.call_api("GET", "/v1/members")
            is_expected = [member["gateway_id"] for member in reply["members"]] == expected_ids
            return reply["change_time_ns"] / 1e9 if is_expected else None

        return wait_until(read_expected_list, TIMEOUT_S)

    return max(map(get_change_time, gateways)) - start_time


def measure_revocation_delay(gateways: list[Gateway], origin: Gateway, session_id: int) -> float:
    """Returns the time from the request until the revocation is on the last gateway's disk."""
    start_time = time.time()
    origin.call_api("POST", f"/v1/sessions/{session_id}/revoke")
    time.sleep(QUIET_PERIOD_S)
    paths = [gateway.data_directory / "policy/log.v1" for gateway in gateways]
    wait_until(lambda: all(path.stat().st_mtime > start_time for path in paths), TIMEOUT_S)
    return max(path.stat().st_mtime for path in paths) - start_time


def print_outage_recovery(gateways: list[Gateway], etcd: ExternalService, action: str) -> None:
    """Prints the time from etcd's return until every gateway is connected to it, and how many lists changed."""
    stop_time_ns = time.time_ns()
    etcd.apply_action(action)
    time.sleep(OUTAGE_DURATION_S)
    etcd.apply_action("start")
    start_time = time.time()
    for gateway in gateways:
        wait_until(lambda gateway=gateway: gateway.get_status()["directory_connected"], TIMEOUT_S)
    wait_until(lambda: count_registrations(etcd) == len(gateways), TIMEOUT_S)
    recovery_s = time.time() - start_time
    changed_count = sum(gateway.call_api("GET", "/v1/members")["change_time_ns"] > stop_time_ns for gateway in gateways)
    print(f"etcd {action} and start: recovered in {recovery_s:.2f} s; {changed_count} lists changed", flush=True)


def print_idle_cost(gateways: list[Gateway], duration_s: float = 10) -> None:
    start_cpu_s = fmean(sample_process(gateway.process.pid).cpu_s for gateway in gateways)
    time.sleep(duration_s)
    samples = [sample_process(gateway.process.pid) for gateway in gateways]
    core_share = (fmean(sample.cpu_s for sample in samples) - start_cpu_s) / duration_s
    thread_count = fmean(sample.thread_count for sample in samples)
    resident_mb = fmean(sample.rss_mb for sample in samples)
    print(f"idle gateway: {core_share:.2%} of a core, {thread_count:.0f} threads, {resident_mb:.0f} MB resident")


def run_benchmark(fleet: Fleet, etcd: ExternalService, gateway_count: int, repeat_count: int) -> None:
    settings = {"etcd_endpoints": etcd.urls, "log_level": "warning"}
    start_time = time.time()
    gateways = fleet.start_gateways(gateway_count, **settings)
    start_s = measure_membership_delay(gateways, start_time)
    print(f"{gateway_count} gateways on {os.cpu_count()} cores started and converged in {start_s:.2f} s", flush=True)
    print_idle_cost(gateways)

    for action in ("stop", "wipe") * repeat_count:
        print_outage_recovery(gateways, etcd, action)

    for _ in range(repeat_count):
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            start_time = time.time()
            gateways += fleet.start_gateways(1, **settings)
            join_s = measure_membership_delay(gateways, start_time)
            start_time = time.time()
            gateways.pop().stop_process(signal_number)
            leave_s = measure_membership_delay(gateways, start_time)
            print(f"join: {join_s:.2f} s; leave by {signal_number.name}: {leave_s:.2f} s", flush=True)

    etcd.apply_action("stop")
    for index in range(repeat_count):
        print(f"revocation with etcd down: {measure_revocation_delay(gateways, gateways[0], index):.2f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateway-count", type=int, default=30)
    parser.add_argument("--repeat-count", type=int, default=3, choices=range(1, 11))
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.closing(ExternalService("directory", Path(directory) / "etcd")) as etcd,
        contextlib.closing(Fleet(Path(directory))) as fleet,
    ):
        run_benchmark(fleet, etcd, arguments.gateway_count, arguments.repeat_count)


if __name__ == "__main__":
    main()
