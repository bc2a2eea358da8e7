#!/usr/bin/python3
"""Simulate each capacity estimator, or each repair mode, on the same links, and print the results side by side."""

import argparse
import math
import random
import tempfile
from pathlib import Path
from typing import Any

from run_results import Run, print_table
from scenario_runs import SampledRun

FRAME_TRACE_DIRECTORY = Path(__file__).resolve().parents[1] / "data" / "traces"
DURATION_S = 120
VARIANTS = {
    "estimator": ["dispersion", "delay_gradient"],
    "repair": ["adaptive_parity", "retransmission", "fixed_parity", "burst_parity"],
}
FIGURES = [
    ("picture", "smooth_percent"),
    ("picture", "shown_mbps"),
    ("frame_delay", "p90_ms"),
    ("frame_delay", "p99_ms"),
    ("frame_delay", "within_100ms_percent"),
    ("traffic", "overhead_percent"),
]


Group = dict[str, Any]


def build_group(name: str, frame_trace: str, **link: str | float) -> Group:
    return {"name": name, "session_count": 3, "trace": str(FRAME_TRACE_DIRECTORY / f"{frame_trace}.csv"), "link": link}


def draw_link_group(seed: int, directory: Path) -> Group:
    """Return a group on a link with random delay, jitter, queue and loss, whose capacity changes in random steps."""
    generator = random.Random(seed)
    median_kbps = generator.choice([6_000, 12_000, 25_000])
    step_ms = generator.choice([200, 1_000, 5_000])
    steps = [
        f"{time_ms},{round(generator.lognormvariate(math.log(median_kbps), 0.6))}\n"
        for time_ms in range(0, DURATION_S * 1_000, step_ms)
    ]
    trace_path = directory / f"random_{seed}.csv"
    trace_path.write_text("".join(["time_ms,capacity_kbps\n", *steps]))
    return build_group(
        trace_path.stem,
        "video",
        capacity_trace=str(trace_path),
        delay_ms=generator.choice([5, 15, 30]),
        jitter_ms=generator.choice([0, 1, 4]),
        queue_ms=generator.choice([30, 100, 500]),
        loss_percent=generator.choice([0, 0.3, 2]),
    )


def build_estimator_groups(link_traces: list[Path], directory: Path) -> list[Group]:
    groups = [build_group(path.stem, "video", capacity_trace=str(path.resolve())) for path in link_traces]
    return groups + [draw_link_group(seed, directory) for seed in range(1, 7)]


def build_repair_groups() -> list[Group]:
    return [
        build_group("clean_designers", "designer", delay_ms=15),
        build_group("agents_2_percent", "call_center", capacity_mbps=30, delay_ms=20, loss_percent=2),
        build_group("designers_1_percent", "designer", delay_ms=15, loss_percent=1),
        build_group("designers_bursts", "designer", delay_ms=15, loss_percent=1, loss_burst_length=3),
        build_group("distant_video_1_percent", "video", delay_ms=70, loss_percent=1),
    ]


def simulate_variant(key: str, variant: str, groups: list[Group], directory: Path) -> Run:
    (directory / variant).mkdir()
    scenario = {"duration_s": DURATION_S, "cluster": {key: variant}, "groups": groups}
    return SampledRun(scenario, "simulate", directory / variant)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("key", choices=VARIANTS)
    parser.add_argument("link_traces", nargs="*", type=Path, help="capacity traces to add to the estimators' links")
    arguments = parser.parse_args()
    variants = VARIANTS[arguments.key]
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        is_repair = arguments.key == "repair"
        groups = build_repair_groups() if is_repair else build_estimator_groups(arguments.link_traces, directory)
        runs = [simulate_variant(arguments.key, variant, groups, directory) for variant in variants]

    print("Each cell:", " / ".join(variants))
    group_names = [row["group"] for row in runs[0].summary["picture"]]
    rows = [
        [name, *(" / ".join(f"{run.get_figure(name, *figure):.1f}" for run in runs) for figure in FIGURES)]
        for name in group_names
    ]
    print_table(["Group", *(column for _, column in FIGURES)], rows)
    for variant, run in zip(variants, runs, strict=True):
        for failure in run.summary["failures"]:
            print(f"{variant}: {failure}")


if __name__ == "__main__":
    main()
