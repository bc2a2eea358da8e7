"""Sessions leave a gateway that fails halfway, and stay when another one would be no better."""

import signal
import time

import pytest

from failover_cases import (
    GRAY_FAILURES,
    count_moves,
    format_event,
    format_group,
    format_link_change,
    format_scenario,
    get_row,
    simulate_seeds,
    simulate_text,
)
from host_stalls import wait_until_on_quiet_host
from lab import GATEWAY_FAULTS


@pytest.mark.parametrize("failure", GRAY_FAILURES)
def test_sessions_leave_a_gray_failure_once(tmp_path, failure):
    summary = simulate_text(tmp_path, format_scenario(format_group(), format_event(GRAY_FAILURES[failure])))

    recovery = get_row(summary, "faults", time_s=4)
    assert recovery["moved"] == count_moves(summary) == 10
    assert recovery["worst_resume_ms"] <= 3000


@pytest.mark.parametrize("trace", ["office", "static"])
@pytest.mark.parametrize("failure", GRAY_FAILURES)
def test_only_session_of_a_gateway_leaves_a_gray_failure(tmp_path, failure, trace):
    group = format_group(session_count=1, trace=trace)
    summary = simulate_text(tmp_path, format_scenario(group, format_event(GRAY_FAILURES[failure])))

    assert count_moves(summary) == 1
    assert get_row(summary, "faults", time_s=4)["worst_resume_ms"] <= 3000


@pytest.mark.parametrize(
    "keys",
    ["link.jitter_ms = 40", "link.upstream_mbps = 0.5\ninput_hz = 1000\naudio_hz = 50", "link.policer_mbps = 4"],
)
def test_uplink_loss_is_found_behind_queues_and_a_route_change(tmp_path, keys):
    route_change = format_link_change("delay_ms = 60", 3)
    group = format_group(f"gateway = 0\n{keys}", 1, "video")
    summary = simulate_text(
        tmp_path, format_scenario(group, route_change, format_event(GRAY_FAILURES["uplink_loss_10"]))
    )

    assert count_moves(summary) == 1
    assert get_row(summary, "faults")["worst_resume_ms"] <= 3000


@pytest.mark.parametrize("session_count", [1, 10])
def test_uplink_loss_is_found_behind_distant_lossy_links(tmp_path, session_count):
    group = format_group("gateway = 0\nlink = { capacity_mbps = 4, loss_percent = 2, delay_ms = 150 }", session_count)
    event = format_event(GRAY_FAILURES["uplink_loss_10"], 6)
    recovery = get_row(simulate_text(tmp_path, format_scenario(group, event)), "faults")

    assert recovery["moved"] == session_count
    assert recovery["worst_resume_ms"] <= 3000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="20 kbps of probes give too few samples within 3 s")
@pytest.mark.parametrize("link", ["", "capacity_mbps = 4, loss_percent = 2, delay_ms = 150"])
def test_only_static_screen_leaves_uplink_loss_in_time_with_every_seed(tmp_path, link):
    group = format_group(f"gateway = 0\nlink = {{ {link} }}", 1, "static")
    text = format_scenario(group, format_event(GRAY_FAILURES["uplink_loss_10"]))
    for summary in simulate_seeds(tmp_path, text, seed_count=100):
        assert get_row(summary, "faults")["worst_resume_ms"] <= 3000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="TCP hides a tunnel's losses from the health monitor")
@pytest.mark.parametrize("failure", ["uplink_loss_10", "flapping_clients_in", "flapping_clients_out"])
def test_tunnelled_sessions_leave_a_gray_failure(tmp_path, failure):
    group = format_group("gateway = 0\nlink.block_udp = true", 3)
    summary = simulate_text(tmp_path, format_scenario(group, format_event(GRAY_FAILURES[failure])))

    assert count_moves(summary) == 3


@pytest.mark.parametrize("failure", ["uplink_loss_10", "ingest_loss_10"])
def test_emptied_gateway_takes_no_session_while_its_fault_lasts(tmp_path, failure):
    late_group = format_group("start_s = 30", name="late")
    text = format_scenario(
        format_group(""), late_group, format_event(GRAY_FAILURES[failure]), duration_s=36, cluster="gateway_count = 2"
    )
    summary = simulate_text(tmp_path, text)

    assert count_moves(summary, group="users") > 0
    assert count_moves(summary, group="late") == 0


@pytest.mark.parametrize("failure", ["rare_stalls", "short_stalls", "uplink_loss_10", "flapping_clients_out"])
def test_sessions_stay_when_every_gateway_is_degraded_alike(tmp_path, failure):
    events = [format_event(GRAY_FAILURES[failure], 4 + gateway * 0.04, gateway) for gateway in range(3)]

    assert count_moves(simulate_text(tmp_path, format_scenario(format_group("", 20), *events, duration_s=14))) == 0


@pytest.mark.parametrize(("session_count", "trace"), [(1, "call_center"), (60, "call_center"), (20, "designer")])
def test_sessions_stay_when_every_gateway_loses_on_ingest(tmp_path, session_count, trace):
    events = [format_event(GRAY_FAILURES["ingest_loss_10"], gateway=gateway) for gateway in range(3)]
    text = format_scenario(format_group("", session_count, trace), *events, duration_s=14)

    assert count_moves(simulate_text(tmp_path, text)) == 0


def test_loss_on_every_ingest_breaks_no_promise_with_any_seed(tmp_path):
    events = [format_event(GRAY_FAILURES["ingest_loss_10"], gateway=gateway) for gateway in range(3)]
    text = format_scenario(format_group("", 10), *events, duration_s=14)

    assert [count_moves(summary) for summary in simulate_seeds(tmp_path, text, 16)] == [0] * 16


@pytest.mark.parametrize("fault", ["silent_kill", "cut_desktops_both"])
def test_sessions_leave_a_failed_gateway_when_every_ingest_has_slight_loss(tmp_path, fault):
    events = [format_event('action = "set_ingest"\nloss_percent = 1', 2, gateway) for gateway in range(3)]
    summary = simulate_text(tmp_path, format_scenario(format_group(), *events, format_event(GATEWAY_FAULTS[fault], 6)))

    recovery = get_row(summary, "faults", time_s=6)
    assert recovery["moved"] == 10
    assert recovery["worst_resume_ms"] <= 2000


@pytest.mark.parametrize("failure", ["long_stalls", "uplink_loss_10"])
def test_herd_does_not_overload_its_target(tmp_path, failure):
    herd = format_group("gateway = 0\nlink.capacity_mbps = 50", 20, "designer", "herd")
    residents = format_group("gateway = 1", name="residents")
    cluster = "gateway_count = 2, uplink_mbps = 400"
    summary = simulate_text(
        tmp_path, format_scenario(herd, residents, format_event(GRAY_FAILURES[failure]), cluster=cluster)
    )

    assert count_moves(summary) == count_moves(summary, group="herd") == 20
    assert get_row(summary, "picture", group="residents")["freezes"] == 0
    assert get_row(summary, "frame_delay", group="residents")["within_100ms_percent"] == 100


@pytest.mark.parametrize("queue_ms", [2, 20])
def test_uplink_that_overflows_until_its_pacing_follows_keeps_its_light_sessions(tmp_path, queue_ms):
    groups = format_group(), format_group("gateway = 0\nlink.capacity_mbps = 50", 10, "designer", "heavy")
    event = format_event('action = "set_uplink"\ncapacity_mbps = 80')
    cluster = f"gateway_count = 2, uplink_mbps = 200, uplink_queue_ms = {queue_ms}"
    summary = simulate_text(tmp_path, format_scenario(*groups, event, duration_s=8, cluster=cluster))

    assert count_moves(summary, group="users") == 0


def test_sessions_do_not_return_to_a_gateway_whose_fault_recurs(tmp_path):
    """The survivor's uplink limits the sessions, so they would leave it for any healthy gateway."""
    groups = [format_group(f"gateway = {index}", 5, "video", f"group{index}") for index in range(2)]
    events = [
        format_event(f'action = "set_uplink"\nloss_percent = {20 * (index % 2)}', 4 * index) for index in range(1, 11)
    ]
    text = format_scenario(*groups, *events, duration_s=45, cluster="gateway_count = 2, uplink_mbps = 60")
    summary = simulate_text(tmp_path, text)

    assert count_moves(summary) == count_moves(summary, group="group0") == 5


@pytest.mark.parametrize("session_count", [1, 10])
@pytest.mark.parametrize("change", ["loss_percent = 6", "loss_percent = 10", "capacity_mbps = 1", "mtu = 600"])
def test_own_link_that_becomes_bad_moves_no_session(tmp_path, session_count, change):
    group = format_group("gateway = 0\nlink = { capacity_mbps = 10, queue_ms = 20 }", session_count, "video")

    assert count_moves(simulate_text(tmp_path, format_scenario(group, format_link_change(change, 4)))) == 0


@pytest.mark.parametrize("session_count", [1, 10])
@pytest.mark.parametrize("link", ["loss_percent = 10", "loss_percent = 5, loss_burst_length = 8"])
def test_own_lossy_link_moves_no_session(tmp_path, session_count, link):
    group = format_group(f"gateway = 0\nlink = {{ {link} }}", session_count)

    assert count_moves(simulate_text(tmp_path, format_scenario(group, duration_s=40))) == 0


def test_stalling_gateway_process_reports_itself_degraded_and_recovers(fleet, open_session, host_stalls):
    gateways = fleet.start_gateways(2)
    session = open_session(gateways, 1)
    session.wait_for_frames()
    stalling = gateways[session.desktop.gateway_id]

    def stall_gateway():
        stalling.process.send_signal(signal.SIGSTOP)
        time.sleep(0.15)
        stalling.process.send_signal(signal.SIGCONT)
        time.sleep(0.15)
        has_moved = session.desktop.gateway_id != stalling.gateway_id and len(session.desktop.activation_causes) > 1
        return has_moved and stalling.get_status()["state"] == "degraded"

    wait_until_on_quiet_host(stall_gateway)
    assert stalling.get_status()["degradation_cause"] == "process_stalls"
    session.wait_for_frames()
    causes, expected_causes = list(session.desktop.activation_causes), ["session_start", "gateway_degraded"]
    host_stalls.assert_moves_follow_stalls(session.desktop.activations, expected_causes)
    move_end_time = time.monotonic()

    placements = []
    for session_id in range(2, 8):
        new_session = open_session(gateways, session_id)
        new_session.wait_for_frames()
        placements.append((new_session.desktop.gateway_id, time.monotonic()))
    wait_until_on_quiet_host(lambda: stalling.get_status()["state"] == "available")

    with host_stalls.require_quiet_host(end_time=move_end_time):  # The host's stalls degrade the other gateway too.
        assert causes == expected_causes
    for gateway_id, placement_time in placements:
        with host_stalls.require_quiet_host(end_time=placement_time):
            assert gateway_id != stalling.gateway_id
