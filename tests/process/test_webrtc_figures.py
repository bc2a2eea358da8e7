"""The figures of the WebRTC comparison, from frames whose results are known."""

import math
import sys

import pytest

from lab import PROJECT_ROOT

sys.path.append(str(PROJECT_ROOT / "benchmarks" / "webrtc"))

from browser_sessions import join_frames
from link_cases import CASES, ShownFrame
from link_figures import compute_figures


def generate_frames(duration_s, get_size=lambda _: 25_000):
    """Each frame is complete 30 ms after its tick, which is 10 ms beyond the one-way delay."""
    return [ShownFrame(index, get_size(index), index / 60, index / 60 + 0.03) for index in range(duration_s * 60)]


def test_figures_cover_only_the_measured_interval():
    frames = generate_frames(42, lambda index: 25_000 if 600 <= index < 2400 else 1)
    assert compute_figures(CASES["clean"], [frames], wire_bytes=49_500_000) == pytest.approx(
        {"mbps": 12, "unshown_%": 0, "freeze_ms": 1000 / 60, "wire_ratio": 1.1}
        | dict.fromkeys(("p99_ms", "shown_p50_ms", "shown_p99_ms"), 10)
    )


@pytest.mark.parametrize(("unshown_count", "expected_p99_ms"), [(18, 10), (19, math.inf)])
def test_an_unshown_frame_has_infinite_delay(unshown_count, expected_p99_ms):
    frames = generate_frames(42)
    del frames[1000 : 1000 + unshown_count]
    figures = compute_figures(CASES["clean"], [frames], wire_bytes=1)
    assert figures["p99_ms"] == pytest.approx(expected_p99_ms)
    assert figures["shown_p99_ms"] == pytest.approx(10)
    assert figures["freeze_ms"] == pytest.approx((unshown_count + 1) * 1000 / 60)


def test_a_session_without_a_picture_is_frozen_throughout():
    figures = compute_figures(CASES["shared"], [generate_frames(42)] * 3 + [[]], wire_bytes=1)
    assert (figures["unshown_%"], figures["freeze_ms"]) == (25, 30_000)


@pytest.mark.parametrize(("recovery_s", "expected_regain_s"), [(25, 0.9), (30, 5.9), (60, math.inf)])
def test_the_rate_is_regained_when_one_second_has_90_percent(recovery_s, expected_regain_s):
    frames = generate_frames(62, lambda index: 0 if 15 <= index / 60 < recovery_s else 25_000)
    figures = compute_figures(CASES["dip"], [frames], wire_bytes=1)
    assert figures["regain_s"] == pytest.approx(expected_regain_s, abs=0.04)


def test_a_browser_frame_waits_for_its_reference_and_counts_only_if_decoded():
    def create_report(times_ms):
        return {"frames": [{"rtpTimestamp": index, "size": 9, "timeMs": time} for index, time in enumerate(times_ms)]}

    receiver = create_report([25, 90, 60, 95]) | {"decodedTimestamps": [0, 1, 2]}
    assert join_frames(create_report([2, 35, 37, 52]), receiver) == [
        ShownFrame(0, 9, 0.002, 0.025),
        ShownFrame(1, 9, 0.035, 0.090),
        ShownFrame(2, 9, 0.037, 0.090),
    ]
