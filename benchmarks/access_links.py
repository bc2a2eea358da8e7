#!/usr/bin/python3
"""Print each target of scenarios/access_links.toml with the figure that each given run reached."""

import argparse
import math
import operator
import sys
from collections.abc import Callable
from dataclasses import dataclass

from run_results import Run, print_table

IP_AND_UDP_HEADER_SIZE = 28
FRAGMENT_OVERHEAD = 44
WIRE_OVERHEAD = 66
COMPARISONS = {"<=": operator.le, ">=": operator.ge}


Measure = Callable[[Run, str], float]


@dataclass
class Target:
    group: str
    description: str
    comparison: str
    limit: float
    measure: Measure


def select_figure(table: str, column: str) -> Measure:
    return lambda run, group: run.get_figure(group, table, column)


def measure_extra_bytes(run: Run, group: str) -> float:
    """Return the wire bytes beyond one copy of each frame, in percent of the payload.

    They include probes and messages, so this is an upper bound of the repair bytes.
    """
    fragment_size = run.read_link(group).get("mtu", 1500) - IP_AND_UDP_HEADER_SIZE - FRAGMENT_OVERHEAD
    sizes = [int(row["size_bytes"]) for row in run.read_rows(group, "captured")]
    fragment_count: int = sum(math.ceil(size / fragment_size) for size in sizes)
    wire_size = sum(int(row["wire_bytes"]) for row in run.read_rows(group, "wire"))
    return 100 * ((wire_size - fragment_count * (FRAGMENT_OVERHEAD + WIRE_OVERHEAD)) / sum(sizes) - 1)


def measure_estimate_error(run: Run, group: str) -> float:
    capacity_mbps = float(run.read_link(group)["capacity_mbps"])
    return 100 * abs(run.get_figure(group, "traffic", "estimate_mbps") / capacity_mbps - 1)


def measure_ledger_error(run: Run, group: str) -> float:
    lost_rows = [row for row in run.read_rows(group, "ledger") if row["state"] in ("recovered", "dropped")]
    dropped_count = sum(int(row["datagram_count"]) for row in run.read_rows(group, "relay_drops"))
    return abs(sum(int(row["datagram_count"]) for row in lost_rows) - dropped_count)


def measure_unsmooth_seconds(run: Run, group: str) -> float:
    return 100 - run.get_figure(group, "picture", "smooth_percent")


def build_targets(peer_run: Run) -> list[Target]:
    p99 = select_figure("frame_delay", "p99_ms")
    within_100ms = select_figure("frame_delay", "within_100ms_percent")
    link_use = select_figure("traffic", "link_use_percent")
    shown_rate = select_figure("picture", "shown_mbps")
    peer_unsmooth_percent = measure_unsmooth_seconds(peer_run, "wifi")
    return [
        Target("lossy_agents", "p99 frame delay, ms", "<=", 15, p99),
        Target("lossy_agents", "frames within 100 ms, %", ">=", 99.95, within_100ms),
        Target("lossy_agents", "freezes over 167 ms", "<=", 0, select_figure("picture", "freezes")),
        Target("lossy_designers", "frames within 100 ms, %", ">=", 99.9, within_100ms),
        Target("lossy_designers", "extra bytes, % of payload", "<=", 10, measure_extra_bytes),
        Target("steps", "delay settled, ms", "<=", 700, select_figure("link_changes", "worst_settling_ms")),
        Target("steps", "rate recovered, ms", "<=", 1500, select_figure("link_changes", "worst_rate_recovery_ms")),
        Target("bufferbloat", "link use, %", ">=", 80, link_use),
        Target("bufferbloat", "p99 frame delay, ms", "<=", 80, p99),
        Target("bufferbloat", "estimate error, %", "<=", 5, measure_estimate_error),
        Target("shallow", "queue loss, %", "<=", 1, select_figure("traffic", "queue_loss_percent")),
        Target("reordered", "ledger loss minus relay drops", "<=", 0, measure_ledger_error),
        Target("reordered", "extra bytes, % of payload", "<=", 1, measure_extra_bytes),
        Target("office", "link use, %", ">=", 80, link_use),
        Target("office", "p99 frame delay, ms", "<=", 100, p99),
        Target("office", "Jain's index", ">=", 0.95, select_figure("traffic", "jain_index")),
        Target("download", "shown Mbps", ">=", 4, shown_rate),
        Target("download", "unsmooth seconds, %", "<=", 5, measure_unsmooth_seconds),
        Target("wifi", "unsmooth seconds, %", "<=", peer_unsmooth_percent / 2, measure_unsmooth_seconds),
        Target("wifi", "shown Mbps", ">=", shown_rate(peer_run, "wifi"), shown_rate),
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="The exit status is 1 if a run misses a target.")
    parser.add_argument("runs", nargs="+", type=Run, metavar="RUN_DIRECTORY")
    parser.add_argument("--peer-run", required=True, type=Run, help='a run with estimator = "delay_gradient"')
    arguments = parser.parse_args()

    exit_code = Target("all", "exit status of check", "<=", 0, lambda run, _: run.summary["exit_code"])
    rows = []
    miss_count = 0
    for target in [exit_code, *build_targets(arguments.peer_run)]:
        rows.append([target.group, target.description, f"{target.comparison} {target.limit:.4g}"])
        for run in arguments.runs:
            value = target.measure(run, target.group)
            is_met = COMPARISONS[target.comparison](value, target.limit)
            miss_count += not is_met
            rows[-1].append(f"{value:.2f}" + ("" if is_met else " (miss)"))
    print_table(["Group", "Figure", "Target", *(f"Seed {run.summary['seed']}" for run in arguments.runs)], rows)
    return 1 if miss_count else 0


if __name__ == "__main__":
    sys.exit(main())
