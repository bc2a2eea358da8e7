"""Planned moves: drains, and the balancing of sessions that an uplink limits."""

from failover_cases import count_moves, format_event, format_group, format_scenario, get_row, simulate_text

DRAIN = 'action = "drain_gateway"'


def test_drain_leaves_a_short_gap_at_any_distance(tmp_path):
    distant = format_group("gateway = 0\nlink = { capacity_mbps = 4, delay_ms = 150 }", 5, "office", "distant")
    lagging = format_group("gateway = 0\nfeedback_lag_frames = 8", 5, "video", "lagging")
    summary = simulate_text(tmp_path, format_scenario(distant, lagging, format_event(DRAIN, 6)))

    assert count_moves(summary) == 10
    assert max(row["worst_gap_ms"] for row in summary["moves"]) <= 150


def test_drain_fills_the_last_slots_just_after_sessions_joined(tmp_path):
    groups = format_group("") + format_group("start_s = 3.9", 2, name="new")
    text = format_scenario(groups, format_event(DRAIN), cluster="gateway_count = 3, max_sessions = 6")
    summary = simulate_text(tmp_path, text)

    drain = get_row(summary, "faults")
    assert drain["moved"] == drain["sessions"] > 0
    assert drain["worst_resume_ms"] <= 150


def test_limited_sessions_spread_over_empty_gateways(tmp_path):
    group = format_group("gateway = 0\nlink.capacity_mbps = 50", 16, "video")
    summaries = {}
    for uplink_mbps in (100, 1000):
        directory = tmp_path / str(uplink_mbps)
        directory.mkdir()
        text = format_scenario(group, duration_s=35, cluster=f"gateway_count = 4, uplink_mbps = {uplink_mbps}")
        summaries[uplink_mbps] = simulate_text(directory, "warmup_s = 30\n" + text)

    assert count_moves(summaries[1000]) == 0
    assert get_row(summaries[100], "picture")["shown_mbps"] >= 0.95 * get_row(summaries[1000], "picture")["shown_mbps"]
    moves = get_row(summaries[100], "moves")
    assert moves["max_moves_per_session"] == 1
    assert moves["worst_gap_ms"] <= 150


def test_sessions_leave_a_gateway_that_downloads_saturate(tmp_path):
    videos = format_group("gateway = 0\nlink.capacity_mbps = 50", 2, "video", "videos")
    downloads = format_group("gateway = 0\nlink.capacity_mbps = 50\nchannel_mbps = 20", 4, "idle", "downloads")
    text = format_scenario(videos, downloads, duration_s=20, cluster="gateway_count = 2, uplink_mbps = 20")

    assert count_moves(simulate_text(tmp_path, text)) > 0


def test_sessions_stay_when_every_gateway_is_loaded_alike(tmp_path):
    groups = [format_group(f"gateway = {index}", 10 + index % 2, "video", f"group{index}") for index in range(3)]
    text = format_scenario(*groups, duration_s=20, cluster="gateway_count = 3, uplink_mbps = 60")

    assert count_moves(simulate_text(tmp_path, text)) == 0
