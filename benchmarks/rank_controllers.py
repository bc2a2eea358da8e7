#!/usr/bin/python3
"""Simulate rate controllers on drawn access links of every kind, and print what their users see.

Constants are chosen on the `tuning` half of the links, and results are reported on the `held_out` half.
"""

import argparse
import math
import random
import statistics
import subprocess
import tempfile
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import tomli_w
from run_results import VUORA, Run, print_table

FRAME_TRACE_DIRECTORY = Path(__file__).resolve().parents[1] / "data" / "traces"
TRACE_MBPS = {"idle": 0.5, "call_center": 0.7, "office": 3.4, "window_drag": 6, "video": 10, "designer": 14}
HEAVY_TRACES = ["office", "window_drag", "video", "designer"]
DURATION_S = 23
HALVES = ["tuning", "held_out"]

Table = dict[str, Any]


class LinkGenerator(random.Random):
    """Draws the group and the events of one scenario. Each `draw_KIND` method returns a group."""

    def __init__(self, kind: str, seed: int, directory: Path) -> None:
        super().__init__(f"{kind} {seed}")
        self.directory = directory
        self.events: list[Table] = []

    def choose_mbps(self, low: float, high: float) -> float:
        return round(math.exp(self.uniform(math.log(low), math.log(high))), 3)

    def build_group(self, trace: str, **link: Any) -> Table:
        defaults = {"delay_ms": self.choice([5, 10, 20, 35]), "queue_ms": self.choice([30, 100, 300])}
        defaults["shaper_burst_kb"] = self.choice([0, 3])  # Real shapers pass at least two packets at once.
        trace_path = str(FRAME_TRACE_DIRECTORY / f"{trace}.csv")
        return {
            "name": "users",
            "session_count": 1,
            "trace": trace_path,
            "feedback_lag_frames": self.choice([3, 3, 6]),
            "link": defaults | link,
        }

    def draw_shared(self) -> Table:
        count = self.choice([2, 4, 8, 16, 40])
        trace = self.choice(HEAVY_TRACES if count < 8 else ["call_center", "office"] if count < 40 else ["call_center"])
        capacity_mbps = count * max(TRACE_MBPS[trace] * self.uniform(0.4, 1), self.uniform(0.7, 1.1))
        queue_ms = self.choice([5, 15, 100, 300] if capacity_mbps > 25 else [30, 100, 300])
        group = self.build_group(trace, capacity_mbps=capacity_mbps, sessions_per_link=count, queue_ms=queue_ms)
        return group | {"session_count": count, "ramp_s": self.choice([0, 2])}

    def draw_slow(self) -> Table:
        group = self.build_group(self.choice(["call_center", "office"]), capacity_mbps=self.choose_mbps(0.5, 1.5))
        group["link"]["queue_ms"] = self.choice([100, 300])
        has_call = group["link"]["capacity_mbps"] > 0.8 and self.random() < 0.6
        return group | {"cursor_hz": 30, "input_hz": 10, "audio_hz": 50 * has_call}

    def draw_policer(self) -> Table:
        trace, count = self.choice(HEAVY_TRACES), self.choice([1, 1, 1, 4])
        rate_mbps = count * TRACE_MBPS[trace] * self.uniform(0.3, 1)
        link = {"policer_mbps": rate_mbps, "policer_burst_kb": self.choice([32, 64, 250, 1250])}
        capacity_mbps = rate_mbps * self.choice([2, 10])
        group = self.build_group(trace, capacity_mbps=capacity_mbps, sessions_per_link=count, **link)
        return group | {"session_count": count}

    def draw_shaper(self) -> Table:
        trace = self.choice(HEAVY_TRACES)
        capacity_mbps = TRACE_MBPS[trace] * self.uniform(0.4, 1.5)
        return self.build_group(trace, capacity_mbps=capacity_mbps, shaper_burst_kb=self.choice([8, 32, 64]))

    def draw_jitter(self) -> Table:
        link = {"capacity_mbps": self.choose_mbps(4, 100), "jitter_ms": self.choice([2, 5, 10, 20, 40])}
        if link["capacity_mbps"] > 30 and self.random() < 0.5:
            return self.build_group("office", **link) | {"adaptive": False, "keyframe_bytes": 100_000}
        return self.build_group(self.choice(list(TRACE_MBPS)), **link)

    def draw_holds(self) -> Table:
        hold_ms, interval_ms = self.choice([(90, 102), (50, 102), (20, 50), (100, 2000), (60, 500)])
        link = {"capacity_mbps": self.choose_mbps(20, 150), "hold_ms": hold_ms, "hold_interval_ms": interval_ms}
        return self.build_group(self.choice(HEAVY_TRACES), **link)

    def draw_varying(self) -> Table:
        median_kbps, step_ms = 1000 * self.choose_mbps(4, 20), self.choice([100, 200, 1000])
        deviation, correlation = self.choice([0.3, 0.5, 0.8]), math.exp(-step_ms / 1000)
        lines, level = ["time_ms,capacity_kbps\n"], 0.0
        for time_ms in range(0, DURATION_S * 1000, step_ms):
            lines.append(f"{time_ms},{round(median_kbps * math.exp(level))}\n")
            level = level * correlation + self.gauss(0, deviation * math.sqrt(1 - correlation**2))
        (self.directory / "capacity.csv").write_text("".join(lines))
        return self.build_group("video", capacity_trace="capacity.csv", jitter_ms=self.choice([0, 0, 1, 4]))

    def draw_steps(self) -> Table:
        group = self.build_group("video", capacity_mbps=self.choose_mbps(5, 25), jitter_ms=self.choice([0, 0, 1]))
        for at_s in (6, 11, 17):
            capacity_mbps = self.choose_mbps(5, 25)
            self.events.append({"at_s": at_s, "action": "set_link", "group": "users", "capacity_mbps": capacity_mbps})
        return group | self.choice([{}, {"adaptive": False, "size_scale": 3, "keyframe_bytes": 40_000}])

    def draw_random_loss(self) -> Table:
        link = {"capacity_mbps": self.choose_mbps(5, 25), "loss_percent": self.choice([1, 2, 5, 7, 10])}
        if self.random() < 0.35:
            return self.build_group("video", **link) | {"adaptive": False, "size_scale": 3, "keyframe_bytes": 40_000}
        return self.build_group(self.choice(list(TRACE_MBPS)), **link)

    def draw_bursty_loss(self) -> Table:
        link = {"loss_percent": self.choice([0.5, 1, 2]), "loss_burst_length": self.choice([2, 4, 10])}
        trace = self.choice(["idle", "call_center", "office"])
        return self.build_group(trace, capacity_mbps=self.choose_mbps(8, 100), **link)

    def draw_download(self) -> Table:
        link = {"capacity_mbps": self.choose_mbps(10, 60), "queue_ms": self.choice([20, 50, 100])}
        self.events.append(
            {"at_s": self.choice([0, 5]), "action": "set_link", "group": "users", "cross_traffic_flows": 1}
        )
        return self.build_group(self.choice(["call_center", "office", "video"]), **link)

    def draw_shallow(self) -> Table:
        link = {"capacity_mbps": self.choose_mbps(20, 200), "queue_ms": self.choice([1.5, 2.5, 5])}
        return self.build_group(self.choice(HEAVY_TRACES), **link)

    def draw_distant(self) -> Table:
        link = {"capacity_mbps": self.choose_mbps(4, 40), "delay_ms": self.choice([20, 100, 150, 300])}
        self.events.append(
            {"at_s": 10, "action": "set_link", "group": "users", "delay_ms": self.choice([80, 150, 300])}
        )
        return self.build_group(self.choice(list(TRACE_MBPS)), loss_percent=self.choice([0, 0, 1]), **link)


KINDS: dict[str, Callable[[LinkGenerator], Table]] = {
    name.removeprefix("draw_"): method for name, method in vars(LinkGenerator).items() if name.startswith("draw_")
}


@dataclass
class Result:
    smooth_percent: float
    oldest_picture_s: float
    shown_mbps: float
    wire_mbps: float
    queue_loss_percent: float
    failed_clauses: list[str]


def write_scenario(kind: str, seed: int, estimator: str, directory: Path) -> Path:
    generator = LinkGenerator(kind, seed, directory)
    scenario: Table = {"duration_s": DURATION_S, "seed": seed, "cluster": {"estimator": estimator}}
    scenario["groups"] = [KINDS[kind](generator)]
    path = directory / "scenario.toml"
    path.write_text(tomli_w.dumps(scenario | ({"events": generator.events} if generator.events else {})))
    return path


def simulate_link(controller: str, link: tuple[str, int]) -> Result:
    program, _, estimator = controller.partition(":")
    with tempfile.TemporaryDirectory() as directory:
        scenario_path = write_scenario(*link, estimator or "dispersion", Path(directory))
        command = [program, "simulate", str(scenario_path), "--output", f"{directory}/run"]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        if process.returncode not in (0, 1):
            raise RuntimeError(f"link {link} exited with {process.returncode}: {process.stderr}")
        run = Run(f"{directory}/run")
    get_figure = partial(run.get_figure, "users")
    return Result(
        get_figure("picture", "smooth_percent"),
        get_figure("picture", "oldest_picture_ms") / 1000,
        get_figure("picture", "shown_mbps"),
        get_figure("traffic", "wire_mbps"),
        get_figure("traffic", "queue_loss_percent"),
        [row["clause"] for row in run.summary["clauses"] if row["violations"]],
    )


def summarize_results(results: list[Result]) -> list[str]:
    shown_mbps = sum(result.shown_mbps for result in results)
    failures = Counter(clause for result in results for clause in result.failed_clauses)
    return [
        f"{statistics.mean(result.smooth_percent for result in results):.1f}",
        f"{max(result.oldest_picture_s for result in results):.2f}",
        f"{shown_mbps / len(results):.2f}",
        f"{sum(result.wire_mbps for result in results) / max(shown_mbps, 1e-9):.2f}",
        f"{statistics.mean(result.queue_loss_percent for result in results):.2f}",
        ", ".join(f"{clause} {count}" for clause, count in sorted(failures.items())),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("controllers", nargs="*", default=[str(VUORA)], metavar="PROGRAM[:ESTIMATOR]")
    parser.add_argument("--half", choices=HALVES, default="held_out")
    parser.add_argument("--link-count", type=int, default=16, help="of each kind")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=list(KINDS))
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--each-link", action="store_true", help="also print a row for each link")
    arguments = parser.parse_args()
    seeds = range(1 + HALVES.index(arguments.half), 1 + 2 * arguments.link_count, 2)
    links = [(kind, seed) for kind in arguments.kinds for seed in seeds]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = {
            controller: dict(zip(links, executor.map(partial(simulate_link, controller), links), strict=True))
            for controller in arguments.controllers
        }
    selections = {f"{kind} {seed}": [(kind, seed)] for kind, seed in links if arguments.each_link}
    selections |= {kind: [(kind, seed) for seed in seeds] for kind in arguments.kinds} | {"all": links}
    rows = [
        [name, controller, *summarize_results([results[controller][link] for link in selection])]
        for name, selection in selections.items()
        for controller in arguments.controllers
    ]
    header = ["Smooth %", "Worst freeze s", "Shown Mbps", "Wire / shown", "Queue loss %", "Links that fail a clause"]
    print_table(["Links", "Controller", *header], rows)


if __name__ == "__main__":
    main()
