"""The scenarios of link_targets.py, one for each kind of access link, and their targets."""

import statistics
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from access_links import Target, build_targets, select_figure
from run_results import Run
from scenario_runs import load_scenario

TRACE_DIRECTORY = Path(__file__).resolve().parents[1] / "data" / "traces"
EVERY_GROUP = ""
SLEW_START_S = 6

Table = dict[str, Any]


@dataclass
class Case:
    """`build_relative_targets` takes a run of the scenario by `peer_estimator`, or else by the baseline program."""

    scenario: Table
    targets: list[Target]
    build_relative_targets: Callable[[Run], list[Target]] | None = None
    peer_estimator: str | None = None


def define_target(figure: str, comparison: str, limit: float, group: str = EVERY_GROUP) -> Target:
    """`figure` is `table.column` of summary.json."""
    table, column = figure.split(".")
    return Target(group, column, comparison, limit, select_figure(table, column))


def define_group(name: str, session_count: int, trace: str | Path, link: Table, **keys: Any) -> Table:
    path = trace if isinstance(trace, Path) else TRACE_DIRECTORY / f"{trace}.csv"
    return {"name": name, "session_count": session_count, "trace": str(path), "link": link, **keys}


def define_case(duration_s: int, groups: list[Table], targets: list[Target], **keys: Any) -> Case:
    return Case({"duration_s": duration_s, "groups": groups, **keys}, targets)


def write_frame_trace(path: Path, frame_size: int, keyframe_size: int | None = None) -> Path:
    """Write one second at 60 fps, which starts with a keyframe if `keyframe_size` is given."""
    rows = [f"{index * 1_000_000 // 60},{frame_size},0\n" for index in range(60)]
    if keyframe_size:
        rows[0] = f"0,{keyframe_size},1\n"
    path.write_text("".join(["timestamp_us,size_bytes,keyframe\n", *rows]))
    return path


def measure_upstream_audio_loss(run: Run, group: str) -> float:
    rows = run.summary["message_delay"]
    return next(float(row["lost_percent"]) for row in rows if (row["group"], row["channel"]) == (group, "audio_up"))


def measure_target_deviation(run: Run, group: str) -> float:
    """Return the largest deviation of a rate target from the median before the slew, in percent."""
    rows = [(int(row["capture_ns"]) / 1e9, float(row["target_mbps"])) for row in run.read_rows(group, "captured")]
    median_mbps = statistics.median(mbps for time_s, mbps in rows if SLEW_START_S - 2 < time_s < SLEW_START_S)
    return max(100 * abs(mbps / median_mbps - 1) for time_s, mbps in rows if time_s >= SLEW_START_S)


def define_shared_cases() -> dict[str, Case]:
    targets = [
        define_target("picture.smooth_percent", ">=", 97),
        define_target("picture.worst_freeze_ms", "<=", 500),
        define_target("picture.oldest_picture_ms", "<=", 500),
        define_target("traffic.queue_loss_percent", "<=", 1),
        define_target("traffic.jain_index", ">=", 0.95),
    ]

    def define_office(duration_s: int, count: int, trace: str, link: Table, **keys: Any) -> Case:
        shared_link = {"delay_ms": 15, "sessions_per_link": count, **link}
        return define_case(duration_s, [define_group("users", count, trace, shared_link, **keys)], targets)

    short_queue = {"capacity_mbps": 200, "queue_ms": 5}
    return {
        "shared_by_2": define_office(30, 2, "video", {"capacity_mbps": 10}, ramp_s=2),
        "shared_by_8": define_office(30, 8, "video", {"capacity_mbps": 12}),
        "branch_office_collapse": define_office(30, 50, "call_center", {"capacity_mbps": 50}, ramp_s=10),
        "large_office": define_office(15, 100, "office", short_queue, ramp_s=2, cursor_hz=60, input_hz=20),
        "shared_by_200": define_office(30, 200, "call_center", {"capacity_mbps": 200}, ramp_s=10),
    }


def define_slow_cases() -> dict[str, Case]:
    def define_agents(kbps: int, delay_ms: int, **keys: Any) -> Table:
        link = {"capacity_mbps": kbps / 1000, "delay_ms": delay_ms}
        return define_group(f"kbps_{kbps}", 3, "call_center", link, **keys)

    silent_groups = [define_agents(kbps, 25, cursor_hz=30, input_hz=10) for kbps in (512, 768, 1000, 1500)]
    call_groups = [
        define_agents(kbps, delay_ms, cursor_hz=60, input_hz=20, audio_hz=50)
        for kbps, delay_ms in ((900, 20), (1000, 20), (1500, 80))
    ]
    thin_link = {"capacity_mbps": 30, "delay_ms": 20, "upstream_mbps": 1}
    mouse_groups = [
        define_group(f"input_{hz}hz_loss_0", 2, "office", thin_link, input_hz=hz, audio_hz=50) for hz in (125, 1000)
    ]
    smooth = [define_target("picture.smooth_percent", ">=", 99)]
    audio_loss = Target("input_1000hz_loss_0", "upstream audio lost, %", "<=", 1, measure_upstream_audio_loss)
    return {
        "slow_link": define_case(40, silent_groups, smooth),
        "slow_link_with_call": define_case(30, call_groups, smooth),
        "thin_upstream": define_case(20, mouse_groups, [audio_loss]),
    }


def define_radio_cases() -> dict[str, Case]:
    def define_cellular_group(jitter_ms: int, trace: str, **keys: Any) -> Table:
        link = {"capacity_mbps": 70, "delay_ms": 15, "jitter_ms": jitter_ms}
        return define_group(f"jitter_{jitter_ms}", 4, trace, link, adaptive=False, **keys)

    cellular_groups = [
        *(define_cellular_group(jitter_ms, "office", size_scale=0.6, keyframe_bytes=100_000) for jitter_ms in (20, 40)),
        define_cellular_group(30, "window_drag"),
    ]
    held_link = {"capacity_mbps": 100, "hold_ms": 90, "hold_interval_ms": 102}
    held_groups = [define_group(trace, 3, trace, held_link) for trace in ("office", "designer")]
    targets = [define_target("picture.smooth_percent", ">=", 98), define_target("picture.worst_freeze_ms", "<=", 1000)]
    return {
        "cellular_jitter": define_case(60, cellular_groups, targets),
        "wifi_power_save": define_case(40, held_groups, targets),
    }


def define_recorded_case(capacity_trace: Path) -> Case:
    def build_relative_targets(baseline: Run) -> list[Target]:
        # The link limits the rate only if 1.5 times the baseline's is within what the content offers.
        content_mbps = 10
        baseline_mbps = baseline.get_figure("users", "picture", "shown_mbps")
        gain = 1.5 if 1.5 * baseline_mbps < content_mbps else 1
        return [
            define_target("picture.shown_mbps", ">=", gain * baseline_mbps),
            define_target("picture.smooth_percent", ">=", baseline.get_figure("users", "picture", "smooth_percent")),
        ]

    group = define_group("users", 1, "video", {"capacity_trace": str(capacity_trace.resolve()), "delay_ms": 20})
    return Case({"duration_s": 120, "groups": [group]}, [], build_relative_targets)


def define_loss_cases() -> dict[str, Case]:
    backlogged_keys = {"adaptive": False, "size_scale": 3, "keyframe_bytes": 40_000}
    backlogged_groups = [
        define_group(f"loss_{percent}", 2, "video", {"capacity_mbps": 12, "loss_percent": percent}, **backlogged_keys)
        for percent in (5, 7, 10)
    ]
    light_groups = [
        define_group(
            f"{trace}_burst_{length}",
            3,
            trace,
            {"capacity_mbps": 30, "delay_ms": 25, "loss_percent": percent, "loss_burst_length": length},
        )
        for trace, percent, length in (
            ("call_center", 0.5, 1),
            ("call_center", 1, 10),
            ("call_center", 2, 4),
            ("idle", 2, 4),
        )
    ]
    light_targets = [
        define_target("traffic.wire_per_payload", "<=", 2),
        define_target("picture.smooth_percent", ">=", 98),
    ]
    return {
        "random_loss": define_case(20, backlogged_groups, [define_run_target("max_share_error_percent", 10)]),
        "parity_waste": define_case(60, light_groups, light_targets),
    }


def define_run_target(figure: str, limit: float) -> Target:
    return Target("all", figure, "<=", limit, lambda run, _: float(run.summary["figures"][figure]))


def define_queue_cases(directory: Path) -> dict[str, Case]:
    shaped_groups = [
        define_group(f"burst_{kb}", 2, "video", {"capacity_mbps": 8, "shaper_burst_kb": kb}, size_scale=2)
        for kb in (32, 64)
    ]
    deep_link = {"capacity_mbps": 20, "delay_ms": 20, "queue_ms": 300}
    keyframe_trace = write_frame_trace(directory / "keyframes.csv", 37_300, keyframe_size=300_000)
    shallow_groups = [
        define_group(name, 2, keyframe_trace, {"capacity_mbps": 100, "queue_ms": 2.56}, adaptive=name == "adaptive")
        for name in ("adaptive", "fixed")
    ]
    return {
        "shaper": define_case(20, shaped_groups, [define_target("picture.shown_mbps", ">=", 0.85 * 8)]),
        "download_bufferbloat": define_case(
            30,
            [define_group("users", 3, "call_center", deep_link, cursor_hz=60, input_hz=20)],
            [define_target("picture.worst_freeze_ms", "<=", 2000)],
            events=[{"at_s": 5, "action": "set_link", "group": "users", "cross_traffic_flows": 1}],
        ),
        "shallow_buffer": define_case(
            60, shallow_groups, [define_target("traffic.queue_loss_percent", "<=", 0.1)], warmup_s=20
        ),
    }


def define_slew_case(directory: Path) -> Case:
    events = [
        {"at_s": SLEW_START_S, "action": "slew_clock", "group": f"{role}_{name}", "role": role, "offset_ms": offset_ms}
        for role in ("client", "desktop")
        for name, offset_ms in (("fast", 400), ("slow", -400))
    ]
    # Frames of equal size, because a large one also lowers the target while it drains.
    trace = write_frame_trace(directory / "constant.csv", 50_000)
    groups = [define_group(str(event["group"]), 1, trace, {"capacity_mbps": 20}) for event in events]
    target = Target(EVERY_GROUP, "change of the rate target, %", "<=", 10, measure_target_deviation)
    return define_case(16, groups, [target], events=events)


def define_cases(directory: Path, capacity_traces: Sequence[Path]) -> dict[str, Case]:
    """Generated frame traces go to `directory`."""
    shown_rate = Target(
        "all", "shown, % of the uplink", ">=", 75, lambda run, _: run.summary["gateways"][0]["shown_percent"]
    )
    storm_targets = [define_run_target("light_p99_ms", 5), shown_rate]
    return {
        **define_shared_cases(),
        **define_slow_cases(),
        **define_radio_cases(),
        **{path.stem: define_recorded_case(path) for path in capacity_traces},
        **define_loss_cases(),
        **define_queue_cases(directory),
        "clock_slew": define_slew_case(directory),
        "access_links": Case(load_scenario("access_links"), [], build_targets, peer_estimator="delay_gradient"),
        "storm": Case(load_scenario("storm"), storm_targets),
        "weighted": Case(load_scenario("weighted"), [define_run_target("max_share_spread_percent", 5)]),
    }
