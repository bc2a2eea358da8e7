"""The cases of link_targets.py in which a link misleads the rate controller, or defeats repair."""

import statistics
from collections.abc import Callable, Sequence
from pathlib import Path

from access_links import Target, measure_estimate_error
from link_target_cases import EVERY_GROUP, Case, Table, define_case, define_group, define_target, write_frame_trace
from run_results import Run

STREAM_MBPS = 25
DOWNLOAD_START_S = 5


def write_stream_trace(directory: Path, mbps: float) -> Path:
    return write_frame_trace(directory / f"stream_{mbps}.csv", round(mbps * 1e6 / 8 / 60))


def measure_outcomes(run: Run, group: str, is_counted: Callable[[dict[str, str]], bool]) -> float:
    """Return the percentage of the group's outcomes after the download's start that `is_counted` accepts."""
    rows = [row for row in run.read_rows(group, "outcomes") if int(row["time_ns"]) > DOWNLOAD_START_S * 1e9]
    return 100 * statistics.fmean(map(is_counted, rows))


def measure_lost_percent(run: Run, group: str) -> float:
    return measure_outcomes(run, group, lambda row: row["outcome"] != "shown")


def measure_decoded_percent(run: Run, group: str) -> float:
    return measure_outcomes(run, group, lambda row: row["decoded"] == "1")


def define_reordering_case(directory: Path) -> Case:
    """Half of the datagrams take a longer path: toward the client alone, or in both directions."""
    groups = [
        define_group(
            f"{name}_{skew_ms}ms",
            2,
            write_stream_trace(directory, STREAM_MBPS),
            {
                "capacity_mbps": 100,
                "reorder_percent": 50,
                "reorder_ms": skew_ms,
                "upstream_reorder_ms": factor * skew_ms,
            },
        )
        for name, factor in (("down", 0), ("both", 1))
        for skew_ms in (2, 5, 10, 20)
    ]
    targets = [
        define_target("picture.shown_mbps", ">=", 20),
        define_target("traffic.wire_per_payload", "<=", 1.3),
        Target(EVERY_GROUP, "error of the estimate, %", "<=", 20, measure_estimate_error),
    ]
    return define_case(15, groups, targets, warmup_s=5)


def define_download_case(queue_ms: int, target: Target) -> Case:
    link = {"capacity_mbps": 50, "delay_ms": 10, "queue_ms": queue_ms}
    groups = [
        define_group(trace, 2, trace, link, audio_hz=50, cursor_hz=60, input_hz=10)
        for trace in ("call_center", "designer")
    ]
    events = [
        {"at_s": DOWNLOAD_START_S, "action": "set_link", "group": group["name"], "cross_traffic_flows": 1}
        for group in groups
    ]
    return define_case(45, groups, [target], warmup_s=DOWNLOAD_START_S, events=events)


def define_frame_size_case() -> Case:
    """Clean home links, with encoders that obey the frame size limit."""
    keys = {"limits_frame_size": True, "audio_hz": 50, "cursor_hz": 60, "input_hz": 10}
    groups = [
        define_group(f"{trace}_{mbps}", 1, trace, {"capacity_mbps": mbps, "delay_ms": 15}, **keys)
        for mbps in (5, 10, 25)
        for trace in ("call_center", "office", "window_drag", "designer")
    ]
    return define_case(40, groups, [define_target("frame_delay.p99_ms", "<=", 25)])


def define_fall_case() -> Case:
    """The only target is that every promise holds, also for an encoder that ignores its target."""
    links: dict[str, Table] = {
        "long_queue": {"capacity_mbps": 100},
        "short_queue": {"capacity_mbps": 20, "queue_ms": 10, "jitter_ms": 1, "shaper_burst_kb": 3},
        "jitter": {"capacity_mbps": 10, "jitter_ms": 5},
        "shaper": {"capacity_mbps": 50, "queue_ms": 30, "shaper_burst_kb": 32},
    }
    groups = [
        define_group(f"{encoder}_{name}", 1, "video", link, size_scale=0.6, keyframe_bytes=30_000, adaptive=is_adaptive)
        for name, link in links.items()
        for encoder, is_adaptive in (("adaptive", True), ("fixed", False))
    ]
    events = [
        {"at_s": at_s, "action": "set_link", "group": group["name"], "capacity_mbps": mbps}
        for group in groups
        for at_s, mbps in ((6, 2), (16, group["link"]["capacity_mbps"]))
    ]
    return define_case(17, groups, [], events=events)


def define_burst_loss_case(repair_mode: str) -> Case:
    link = {"capacity_mbps": 50, "delay_ms": 20, "loss_percent": 1, "loss_burst_length": 4}
    groups = [define_group(trace, 3, trace, link, cursor_hz=60) for trace in ("call_center", "office")]
    return define_case(40, groups, [define_target("frame_delay.p99_ms", "<=", 10)], cluster={"repair": repair_mode})


def define_rate_case(duration_s: int, groups: list[Table], possible_mbps: float) -> Case:
    return define_case(duration_s, groups, [define_target("picture.shown_mbps", ">=", possible_mbps * 2 / 3)])


def define_tunnel_case(directory: Path, loss_percent: float) -> Case:
    link = {"capacity_mbps": 50, "block_udp": True, "loss_percent": loss_percent}
    trace = write_stream_trace(directory, STREAM_MBPS)
    groups = [
        define_group(
            f"delay_{delay_ms}_jitter_{jitter_ms}", 2, trace, link | {"delay_ms": delay_ms, "jitter_ms": jitter_ms}
        )
        for delay_ms in (5, 20)
        for jitter_ms in (0, 2)
    ]
    return define_rate_case(25, groups, STREAM_MBPS)


def compute_possible_mbps(capacity_trace: Path, content_mbps: float) -> float:
    """Return the mean payload rate of a sender that knows the capacity. The trace's bins have equal lengths."""
    rates_mbps = [float(line.split(",")[1]) / 1000 for line in capacity_trace.read_text().splitlines()[1:]]
    return statistics.fmean(min(mbps / 1.08, content_mbps) for mbps in rates_mbps)


def define_hard_cases(directory: Path, capacity_traces: Sequence[Path]) -> dict[str, Case]:
    """Generated frame traces go to `directory`."""
    designer_mbps = 14.2

    def define_radio_case(duration_s: int, link: Table, possible_mbps: float) -> Case:
        return define_rate_case(duration_s, [define_group("designer", 3, "designer", link)], possible_mbps)

    lost_frames = Target(EVERY_GROUP, "lost frames, %", "<=", 0.5, measure_lost_percent)
    decoded_frames = Target(EVERY_GROUP, "decoded frames, %", ">=", 90, measure_decoded_percent)
    return {
        "two_paths": define_reordering_case(directory),
        "download_300": define_download_case(300, decoded_frames),
        "download_150": define_download_case(150, lost_frames),
        "slow_links": define_frame_size_case(),
        "fall_to_2": define_fall_case(),
        "burst_loss": define_burst_loss_case("adaptive_parity"),
        "burst_parity": define_burst_loss_case("burst_parity"),
        "tunnel": define_tunnel_case(directory, 0),
        "lossy_tunnel": define_tunnel_case(directory, 2),
        "power_save_rate": define_radio_case(
            40, {"capacity_mbps": 100, "hold_ms": 90, "hold_interval_ms": 102}, 100 * 12 / 102 / 1.08
        ),
        **{
            f"{path.stem}_rate": define_radio_case(
                120,
                {"capacity_trace": str(path.resolve()), "delay_ms": 20, "queue_ms": 200},
                compute_possible_mbps(path, designer_mbps),
            )
            for path in capacity_traces
        },
    }
