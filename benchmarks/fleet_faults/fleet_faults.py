#!/usr/bin/python3
"""Applies faults of a whole fleet to real gateways, etcd, PostgreSQL and sessions with nearly static screens, and
prints each figure beside its target. Exits with 1 if one is missed. The defaults need root and 32 idle cores.
Run `scripts/setup test` and `cmake --build build --target fleet_sessions` first."""

import argparse
import collections
import contextlib
import math
import os
import signal
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/process"))

from fleet_rig import ZONE_COUNT, FleetRig, FleetSize, get_max_thread_count, limit_thread_count

from fleet import Gateway
from kernel_network import ISOLATION_PREFIX

REST_DURATION_S = 6
# Sessions return their standbys to a restored gateway over about 55 s.
REST_TIMEOUT_S = 70
MAX_REST_DIAL_RATE = 1 / 200  # For each session and second.
# A recovered fleet may use this much more CPU time than before, because a few seconds of either vary.
REST_CPU_TOLERANCE = 1.25
# More moves than for this share of the sessions are a wave.
MAX_MOVED_SHARE = 0.01
BALANCING_CAUSE = "count"
TRAFFIC_NAMES = ("dials", "segments", "datagrams", "gateway segments", "gateway datagrams")
USAGE_NAMES = ("gateways", "ends", "etcd", "postgres", "idle", "stolen")


def sleep_until(end_time: float) -> None:
    time.sleep(max(0, end_time - time.monotonic()))


class FaultBenchmark:
    def __init__(self, rig: FleetRig, is_verbose: bool) -> None:
        self.rig = rig
        self.session_count = rig.size.session_count
        self.is_verbose = is_verbose
        self.missed_count = 0
        self.rest_cores = 0.0  # Of the gateways, after the logins.

    def check_target(self, name: str, value: float, maximum: float) -> None:
        self.missed_count += value > maximum
        print(f"  {'MISSED' if value > maximum else 'met   '} {name}: {value:.5g}, at most {maximum:.5g}")

    def check_delays(self, name: str, delays: Iterable[float], maximum_s: float) -> None:
        ordered = sorted(delays) or [0]
        quantiles = ", ".join(f"{share:.0%} {ordered[int(len(ordered) * share)]:.2f}" for share in (0.5, 0.9, 0.99))
        late_count = sum(delay > maximum_s for delay in ordered)
        self.check_target(f"{name}, s ({quantiles}; {late_count} of {len(ordered)} late)", ordered[-1], maximum_s)

    def print_usage(self, start_time: float, end_time: float) -> None:
        lateness = [event for role in self.rig.events for event in self.rig.read_events(role, "late", start_time)]
        moves = self.rig.read_moves(start_time)
        step_s = max(1, (end_time - start_time) // 15) if self.is_verbose else end_time - start_time
        for index in range(round((end_time - start_time) / step_s)):
            first, last = start_time + index * step_s, start_time + (index + 1) * step_s
            rates = self.rig.usage.get_rates(first, last)
            cores = ", ".join(f"{name} {rates[name]:.1f}" for name in USAGE_NAMES)
            traffic = ", ".join(f"{rates[name]:.0f} {name}" for name in TRAFFIC_NAMES)
            late_ms = max((int(event.cause) for event in lateness if first <= event.time_s < last), default=0)
            causes = collections.Counter(event.cause for event in moves if first <= event.time_s < last)
            print(
                f"    {first - start_time:3.0f}-{last - start_time:3.0f} s: cores: {cores};"
                f" each second: {traffic}; ends up to {late_ms} ms late; moves {dict(causes)}"
            )
        if self.is_verbose:
            for role in self.rig.events:
                results = collections.Counter(event.cause for event in self.rig.read_events(role, "dial", start_time))
                print(f"    {role}s' dials: {dict(sorted(results.items()))}")
            print(f"    dials since each gateway's start: {self.rig.sum_dial_metrics()}")

    def measure_rest(self, duration_s: float = REST_DURATION_S) -> dict[str, float]:
        start_time = time.monotonic()
        time.sleep(duration_s)
        return self.rig.usage.get_rates(start_time, time.monotonic())

    def wait_for_rest(self) -> bool:
        """Returns whether the fleet has stopped dialling, so that the next fault is not added to the last one."""
        deadline = time.monotonic() + REST_TIMEOUT_S
        while (rates := self.measure_rest())["dials"] > MAX_REST_DIAL_RATE * self.session_count:
            if time.monotonic() > deadline:
                self.check_target("dials a second before the fault", rates["dials"], 0)
                return False
        self.rest_cores = self.rest_cores or rates["gateways"]
        return True

    def wait_for_pictures(self, session_ids: set[int], start_time: float, timeout_s: float) -> dict[int, float]:
        """Returns the time from `start_time` to each session's next picture, which is infinite without one."""
        times: dict[int, float] = {}
        while not session_ids <= times.keys() and time.monotonic() < start_time + timeout_s:
            time.sleep(1)
            times = self.rig.read_picture_times(start_time)
        return {session_id: times.get(session_id, math.inf) - start_time for session_id in session_ids}

    def list_moved_ids(self, start_time: float) -> set[int]:
        events = self.rig.read_moves(start_time)
        return {event.session_id for event in events if event.cause != BALANCING_CAUSE}

    def kill_silently(self, victims: list[Gateway]) -> tuple[float, set[int]]:
        """Returns the time of the fault, and the sessions that the victims had."""
        victim_ids = {gateway.gateway_id for gateway in victims}
        affected_ids = {session for session, gateway in self.rig.read_primaries().items() if gateway in victim_ids}
        start_time = time.monotonic()
        self.rig.kill_gateways(victims, is_silent=True)
        return start_time, affected_ids

    def restore_gateways(self, gateways: list[Gateway]) -> None:
        self.rig.start_gateways(gateways)
        self.rig.wait_for_gateways(gateways)

    def run_logins(self, duration_s: float) -> bool:
        """Returns whether nearly every session has a picture, without which a fault would show nothing."""
        get_login_time = self.rig.start_sessions(duration_s)
        start_time = get_login_time(0)
        sleep_until(start_time + duration_s)
        delays = self.wait_for_pictures(set(range(1, self.session_count + 1)), start_time, duration_s + 10)
        time.sleep(4)
        self.print_usage(start_time, time.monotonic())
        login_delays = (start_time + delay - get_login_time(session_id) for session_id, delay in delays.items())
        self.check_delays("login to picture", login_delays, 2)
        self.check_target("dials for each session", self.rig.count_dials() / self.session_count, 6)
        return sum(map(math.isfinite, delays.values())) >= 0.99 * self.session_count

    def run_silent_deaths(self) -> None:
        gateway_count = len(self.rig.gateways)
        victims = self.rig.gateways[1 : 1 + min(8, max(1, gateway_count // 5))]
        start_time, affected_ids = self.kill_silently(victims)
        delays = self.wait_for_pictures(affected_ids, start_time, 10)
        sleep_until(start_time + 8)
        self.print_usage(start_time, time.monotonic())
        self.check_delays(f"resume after {len(victims)} silent deaths", delays.values(), 2)
        self.check_target("other sessions that moved", len(self.list_moved_ids(start_time) - affected_ids), 0)
        self.restore_gateways(victims)

    def run_restart(self) -> None:
        dial_count, start_time = self.rig.count_dials(), time.monotonic()
        self.rig.kill_gateways(self.rig.gateways)
        kill_end_time = time.monotonic()
        self.rig.start_gateways(self.rig.gateways)
        delays = self.wait_for_pictures(set(range(1, self.session_count + 1)), kill_end_time, 30)
        time.sleep(10)  # The standbys follow.
        self.print_usage(start_time, time.monotonic())
        self.check_delays("kill to picture", (delay + kill_end_time - start_time for delay in delays.values()), 10)
        self.check_target(
            "further dials for each session", (self.rig.count_dials() - dial_count) / self.session_count, 8
        )

    def run_zone_loss(self) -> None:
        victims = self.rig.gateways[1::ZONE_COUNT]
        slot_count = (len(self.rig.gateways) - len(victims)) * self.rig.size.slot_count
        start_time, affected_ids = self.kill_silently(victims)
        sleep_until(start_time + 10)
        delays = self.wait_for_pictures(affected_ids, start_time, 11)
        self.print_usage(start_time, time.monotonic())
        placed_count = len(affected_ids) - max(0, self.session_count - slot_count)
        self.check_delays("resume of the sessions for which there is a slot", sorted(delays.values())[:placed_count], 2)
        waiting_ids = {session_id for session_id, delay in delays.items() if math.isinf(delay)}
        report_times = {
            event.session_id: event.time_s
            for name in ("connecting", "refused")
            for event in reversed(self.rig.read_events("desktop", name, start_time))
            if event.cause == "fleet_full"
        }
        self.check_delays("fleet_full", (report_times.get(item, math.inf) - start_time for item in waiting_ids), 5)
        return_time = time.monotonic()
        self.rig.start_gateways(victims)
        delays = self.wait_for_pictures(waiting_ids, return_time, 25)
        self.print_usage(return_time, time.monotonic())
        self.check_delays("the zone's return to picture", delays.values(), 15)
        self.rig.wait_for_gateways(victims)

    def check_recovery(self, start_time: float) -> None:
        time.sleep(5)
        cores = self.measure_rest()["gateways"]
        self.print_usage(start_time, time.monotonic())
        moved_count = len(self.list_moved_ids(start_time))
        self.check_target("sessions that moved", moved_count, MAX_MOVED_SHARE * self.session_count)
        self.check_target("gateway cores from 5 s afterwards", cores, REST_CPU_TOLERANCE * self.rest_cores)

    def run_pause(self) -> None:
        start_time = time.monotonic()
        self.rig.signal_gateways(self.rig.gateways, signal.SIGSTOP)
        time.sleep(3)
        self.rig.signal_gateways(self.rig.gateways, signal.SIGCONT)
        self.check_recovery(start_time)

    def run_cpu_shortage(self) -> None:
        start_time = time.monotonic()
        cores = sorted(os.sched_getaffinity(0))
        core_count = max(1, round(self.rest_cores / 2))
        self.check_target("share of their CPU time that the gateways get", core_count / self.rest_cores, 2 / 3)
        self.rig.set_gateway_cores(cores[:core_count])
        time.sleep(20)
        self.rig.set_gateway_cores(cores)
        self.check_recovery(start_time)

    def run_rolling_restart(self) -> None:
        for gateway in self.rig.gateways:
            gateway.stop_process()
            self.restore_gateways([gateway])
        start_time, mean_count = time.monotonic(), self.session_count / len(self.rig.gateways)
        deviation = math.inf
        while deviation > 0.2 and time.monotonic() < start_time + 300:
            time.sleep(5)
            counts = collections.Counter(self.rig.read_primaries().values())
            deviation = max(abs(counts[gateway.gateway_id] / mean_count - 1) for gateway in self.rig.gateways)
        self.print_usage(start_time, time.monotonic())
        self.check_target("largest deviation from the mean count", deviation, 0.2)
        self.check_target("sessions that moved for another cause", len(self.list_moved_ids(start_time)), 0)
        self.check_target("lost frames", len(self.rig.read_events("client", "lost", start_time)), 0)

    def run_full_fleet(self) -> None:
        time.sleep(10)
        start_time = time.monotonic()
        dial_rate = self.measure_rest(60)["dials"]
        self.print_usage(start_time, time.monotonic())
        self.check_target("dials for each session and minute", dial_rate * 60 / self.session_count, 1)

    def grow_fleet(self) -> bool:
        """Compares the cost of 40 idle gateways with that of all. Returns whether the machine can run them."""
        costs_ms = []
        for gateways in (self.rig.gateways[:40], self.rig.gateways[40:]):
            for index in range(0, len(gateways), 100):
                self.restore_gateways(gateways[index : index + 100])
            time.sleep(15)
            running_count = gateways[-1].gateway_id + 1
            costs_ms.append(1_000 * self.measure_rest(20)["gateways"] / running_count)
            thread_count = self.rig.count_threads() / running_count
            print(f"    {running_count} idle gateways: {costs_ms[-1]:.1f} ms/s and {thread_count:.0f} threads each")
            if (needed_count := thread_count * len(self.rig.gateways)) > get_max_thread_count():
                self.check_target("threads that the fleet needs", needed_count, get_max_thread_count())
                return False
        self.check_target("CPU time of an idle gateway, ms/s", costs_ms[1], REST_CPU_TOLERANCE * costs_ms[0])
        return True


FAULTS: dict[str, Callable[[FaultBenchmark], None]] = {
    "silent": FaultBenchmark.run_silent_deaths,
    "pause": FaultBenchmark.run_pause,
    "cpu": FaultBenchmark.run_cpu_shortage,
    "restart": FaultBenchmark.run_restart,
    "zone": FaultBenchmark.run_zone_loss,
    "rolling": FaultBenchmark.run_rolling_restart,
}
CASE_NAMES = ["login", *FAULTS, "full", "large"]


def run_fleet(
    size: FleetSize,
    faults: dict[str, Callable[[FaultBenchmark], None]],
    options: argparse.Namespace,
    grows: bool = False,
) -> int:
    """Logs the sessions in, and applies the faults in turn. Returns the number of missed targets."""
    print(f"{size.session_count} sessions on {size.gateway_count} gateways of {size.slot_count} slots")
    with contextlib.closing(FleetRig(Path("/dev/shm/fleet"), size)) as rig:
        benchmark = FaultBenchmark(rig, options.verbose)
        rig.configure_gateways()
        if not grows:
            benchmark.restore_gateways(rig.gateways)
            time.sleep(2)
        elif not benchmark.grow_fleet():
            return benchmark.missed_count
        print("login")
        if benchmark.run_logins(options.login_duration_s):
            for name, apply_fault in faults.items():
                print(name)
                if not benchmark.wait_for_rest():
                    break
                apply_fault(benchmark)
        if options.log_directory:
            rig.save_logs(options.log_directory)
        return benchmark.missed_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASE_NAMES, default=CASE_NAMES, help="faults run in this order")
    parser.add_argument("--gateway-count", type=int, default=40)
    parser.add_argument("--session-count", type=int, default=30_000)
    parser.add_argument("--login-duration-s", type=float, default=60)
    parser.add_argument("--large-gateway-count", type=int, default=1_000, help="for `large`; over 40")
    parser.add_argument("--large-session-count", type=int, default=10_000, help="for `large`")
    parser.add_argument("--log-directory", type=Path, help="receives the gateways' logs and the ends' events")
    parser.add_argument("--verbose", action="store_true", help="print the use of the cores over time")
    options = parser.parse_args()
    if os.getpid() != 1:
        limit_thread_count()
        os.execvp(ISOLATION_PREFIX[0], [*ISOLATION_PREFIX, sys.executable, "-u", *sys.argv])
    FleetRig.configure_network()
    mean_count = -(-options.session_count // options.gateway_count)
    missed_count = 0
    faults = {name: FAULTS[name] for name in options.cases if name in FAULTS}
    if faults or "login" in options.cases:
        size = FleetSize(options.gateway_count, options.session_count, mean_count * 4 // 3)
        missed_count += run_fleet(size, faults, options)
    if "full" in options.cases:
        size = FleetSize(options.gateway_count, options.session_count, mean_count)
        missed_count += run_fleet(size, {"full": FaultBenchmark.run_full_fleet}, options)
    if "large" in options.cases:
        slot_count = 5 * -(-options.large_session_count // options.large_gateway_count)
        size = FleetSize(options.large_gateway_count, options.large_session_count, slot_count)
        missed_count += run_fleet(size, {"silent": FaultBenchmark.run_silent_deaths}, options, grows=True)
    print(f"{missed_count} targets missed")
    return int(missed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
