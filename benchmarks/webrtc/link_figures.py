"""Computes a run's figures from its shown frames, in the same way for both systems."""

import itertools
import math
import statistics

from link_cases import FRAME_RATE, WARM_UP_S, CapacityDip, Case, ShownFrame


def compute_percentile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1] if values else math.inf


def compute_longest_freeze_s(frames: list[ShownFrame], end_s: float) -> float:
    times = [WARM_UP_S, *(frame.complete_s for frame in frames if WARM_UP_S < frame.complete_s < end_s), end_s]
    return max(later - earlier for earlier, later in itertools.pairwise(times))


def compute_regain_s(frames: list[ShownFrame], dip: CapacityDip, end_s: int) -> float:
    """Return the time from the dip's end until the preceding second has shown 90% of the rate before the dip."""

    def compute_rate(first_s: float, last_s: float) -> float:
        return sum(frame.size for frame in frames if first_s < frame.complete_s <= last_s) / (last_s - first_s)

    min_rate = 0.9 * compute_rate(WARM_UP_S, dip.start_s)
    times = (frame.complete_s for frame in frames if dip.end_s <= frame.complete_s <= end_s)
    return next((time - dip.end_s for time in times if compute_rate(time - 1, time) >= min_rate > 0), math.inf)


def compute_share_figures(
    case: Case, browser_sessions: list[list[ShownFrame]], native_sessions: list[list[ShownFrame]]
) -> dict[str, float]:
    """Return the payload of the browsers' worst second and of their mean second, relative to the native mean."""

    def list_second_sizes(sessions: list[list[ShownFrame]]) -> list[int]:
        seconds = range(WARM_UP_S, case.duration_s)
        return [
            sum(frame.size for frame in frames if int(frame.complete_s) == second)
            for frames in sessions
            for second in seconds
        ]

    native_size = statistics.mean(list_second_sizes(native_sessions))
    sizes = list_second_sizes(browser_sessions)
    return {"worst_share_%": 100 * min(sizes) / native_size, "mean_share_%": 100 * statistics.mean(sizes) / native_size}


def compute_figures(case: Case, sessions: list[list[ShownFrame]], wire_bytes: int) -> dict[str, float]:
    """`wire_bytes` is what both hosts sent in the measured interval."""
    interval_s = case.duration_s - WARM_UP_S
    if case.is_static:
        if not all(sessions):
            raise RuntimeError("a session showed no frame before its screen became static")
        return {"wire_kbps": wire_bytes * 8 / interval_s / 1e3}
    ticks = range(WARM_UP_S * FRAME_RATE, case.duration_s * FRAME_RATE)
    tick_count = len(ticks) * case.session_count
    frames = [frame for session in sessions for frame in session if frame.tick_index in ticks]
    unshown_count = tick_count - len(frames)
    payload_bytes = sum(frame.size for frame in frames)
    delays_ms = [(frame.complete_s - frame.encoded_s) * 1e3 - case.link.delay_ms for frame in frames]
    figures = {
        "mbps": payload_bytes * 8 / interval_s / 1e6,
        "p99_ms": compute_percentile(delays_ms + [math.inf] * unshown_count, 0.99),
        "shown_p50_ms": compute_percentile(delays_ms, 0.5),
        "shown_p99_ms": compute_percentile(delays_ms, 0.99),
        "unshown_%": 100 * unshown_count / tick_count,
        "freeze_ms": max(compute_longest_freeze_s(session, case.duration_s) for session in sessions) * 1e3,
        "wire_ratio": wire_bytes / payload_bytes if payload_bytes else math.inf,
    }
    if case.dip:
        figures["regain_s"] = max(compute_regain_s(session, case.dip, case.duration_s) for session in sessions)
    return figures
