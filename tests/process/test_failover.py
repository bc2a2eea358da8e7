"""Failover in a loaded fleet. Time limits are judged on the virtual clock, and correctness also with real processes."""

from functools import partial

import pytest

from failover_cases import (
    count_moves,
    format_event,
    format_group,
    format_scenario,
    get_row,
    simulate_seeds,
    simulate_text,
)
from lab import GATEWAY_FAULTS, PROJECT_ROOT

# The worst link that promise 5 covers without extra round trips.
DISTANT_GROUP = format_group(
    "gateway = 0\nlink = { capacity_mbps = 4, loss_percent = 2, delay_ms = 150 }", 20, "office"
)


def read_scenario(name):
    return (PROJECT_ROOT / f"scenarios/{name}.toml").read_text()


@pytest.fixture
def simulate_scenario(tmp_path):
    """Returns a function that simulates a scenario's text, requires every promise and returns the summary."""
    return partial(simulate_text, tmp_path)


@pytest.mark.parametrize("fault", GATEWAY_FAULTS)
def test_sessions_resume_once_after_gateway_fault(simulate_scenario, fault):
    fleet, _ = read_scenario("failover").split("[[events]]")
    summary = simulate_scenario(f"{fleet}[[events]]\nat_s = 4\ngateway = 0\n{GATEWAY_FAULTS[fault]}\n")

    recovery = get_row(summary, "faults")
    assert recovery["moved"] == recovery["sessions"] > 0
    # Once a fault has ended, sessions may return from the overloaded survivors.
    assert count_moves(summary) - count_moves(summary, cause="load") == recovery["moved"]
    assert all(row["max_moves_per_session"] == 1 for row in summary["moves"])
    assert "kill" not in fault or count_moves(summary, cause="load") == 0
    assert recovery["worst_resume_ms"] <= 2000
    assert recovery["median_resume_ms"] <= 1000
    assert all(gateway["wire_percent"] >= 80 for gateway in summary["gateways"][1:])
    assert get_row(summary, "picture", group="other_agents")["freezes"] == 0


def test_stalls_and_client_outages_move_no_session(simulate_scenario):
    summary = simulate_scenario(read_scenario("no_failover"))

    reroute_count = sum(row["reroutes"] for row in summary["reroutes"])
    assert count_moves(summary) == 0
    assert get_row(summary, "clauses", clause="failover_cause")["judged"] == reroute_count


def test_rolling_restart_keeps_every_picture_under_500_ms_old(simulate_scenario):
    summary = simulate_scenario(read_scenario("rolling_restart"))

    assert [drain["moved"] == drain["sessions"] > 0 for drain in summary["faults"]] == [True] * 4
    assert summary["figures"]["oldest_picture_ms"] <= 500


@pytest.mark.parametrize("name", ["double_fault", "endpoint_restarts"])
def test_sessions_resume_after_combined_faults(simulate_scenario, name):
    summary = simulate_scenario(read_scenario(name))

    assert max(recovery["worst_resume_ms"] for recovery in summary["faults"]) <= 2000


@pytest.mark.parametrize("fault", [name for name in GATEWAY_FAULTS if name.startswith("cut")])
@pytest.mark.parametrize("at_s", [0.4, 2])
def test_ends_meet_when_a_cut_leaves_no_standby(simulate_scenario, fault, at_s):
    fleet = """
        duration_s = 8
        cluster = { gateway_count = 5 }
        groups = [{ name = "agents", session_count = 12, trace = "../data/traces/idle.csv", gateway = 0 }]
    """
    events = [f"[[events]]\nat_s = {at_s}\ngateway = {gateway}\n{GATEWAY_FAULTS[fault]}\n" for gateway in (0, 1, 2)]
    recovery = get_row(simulate_scenario(fleet + "".join(events)), "faults", target="gateway 0")

    assert recovery["moved"] == 12
    assert recovery["worst_resume_ms"] <= 2000


def format_stalls_on_lossy_links(interval_s, duration_s):
    group_keys = "gateway = 0\nlink = { loss_percent = 5, delay_ms = 40 }"
    stalls = f'action = "pause_gateway"\nduration_s = 0.3\nrepeat_every_s = {interval_s}\nrepeat_count = 25'
    return f"""
        duration_s = {duration_s}
        cluster.gateway_count = 2
        {format_group(group_keys, 40, "idle")}
        {format_event(stalls, 3)}
        {format_event(GATEWAY_FAULTS["silent_kill"], duration_s - 0.2)}
    """


def test_lost_notices_and_echoes_cause_no_false_reason_in_a_gray_failure(simulate_scenario):
    recovery = get_row(simulate_scenario(format_stalls_on_lossy_links(1, 30)), "faults", time_s=3)

    assert recovery["moved"] == recovery["sessions"] > 0


def test_lost_notices_and_echoes_cause_no_false_reason_or_move(simulate_scenario):
    summary = simulate_scenario(format_stalls_on_lossy_links(2.1, 57))

    assert get_row(summary, "clauses", clause="true_reason")["judged"] > 10_000
    assert count_moves(summary) == 0


@pytest.mark.parametrize("fault", GATEWAY_FAULTS)
@pytest.mark.parametrize("failed_count", [1, 2])
def test_distant_sessions_resume(simulate_scenario, fault, failed_count):
    events = [format_event(GATEWAY_FAULTS[fault], 6, gateway) for gateway in range(failed_count)]
    summary = simulate_scenario(format_scenario(DISTANT_GROUP, *events, duration_s=12))

    recovery = get_row(summary, "faults", target="gateway 0")
    assert recovery["moved"] == count_moves(summary) == 20
    assert recovery["worst_resume_ms"] <= 2000


def test_distant_sessions_resume_without_any_standby(simulate_scenario):
    group = format_group("gateway = 0\nlink = { capacity_mbps = 4, delay_ms = 150 }", 20, "office")
    events = [format_event(GATEWAY_FAULTS["silent_kill"], 6, gateway) for gateway in range(4)]
    summary = simulate_scenario(format_scenario(group, *events, cluster="gateway_count = 5"))

    assert get_row(summary, "faults", target="gateway 0")["worst_resume_ms"] <= 2000


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a new connection's four round trips leave no time for a retransmission"
)
def test_distant_lossy_sessions_resume_without_any_standby(tmp_path):
    events = [format_event(GATEWAY_FAULTS["silent_kill"], 6, gateway) for gateway in range(4)]
    text = format_scenario(DISTANT_GROUP, *events, cluster="gateway_count = 5")
    for summary in simulate_seeds(tmp_path, text):
        assert get_row(summary, "faults", target="gateway 0")["worst_resume_ms"] <= 2000


@pytest.mark.parametrize(("first_delay_ms", "second_delay_ms"), [(300, 5), (5, 300), (40, 150)])
def test_distance_and_route_changes_move_no_session(simulate_scenario, first_delay_ms, second_delay_ms):
    group = format_group(f"cursor_hz = 60\nlink = {{ delay_ms = {first_delay_ms}, loss_percent = 0.5 }}")
    event = f'[[events]]\nat_s = 9\naction = "set_link"\ngroup = "users"\ndelay_ms = {second_delay_ms}'

    assert count_moves(simulate_scenario(format_scenario(group, event, duration_s=15))) == 0


@pytest.mark.parametrize("fault", ["silent_kill", "cut_clients_both"])
def test_tunnelled_sessions_resume(simulate_scenario, fault):
    link = "link = { block_udp = true, capacity_mbps = 4, loss_percent = 2, delay_ms = 40 }"
    group = format_group(f"gateway = 0\n{link}", 30, "office")
    recovery = get_row(simulate_scenario(format_scenario(group, format_event(GATEWAY_FAULTS[fault]))), "faults")

    assert recovery["moved"] == 30
    assert recovery["worst_resume_ms"] <= 2000


def test_light_sessions_resume_on_an_uplink_that_they_fill(simulate_scenario):
    group = format_group("cursor_hz = 60\ninput_hz = 20\nramp_s = 3\nlink.delay_ms = 15", 150)
    event = format_event(GATEWAY_FAULTS["kill"], 5)
    summary = simulate_scenario(format_scenario(group, event, cluster="gateway_count = 2, uplink_mbps = 100"))

    assert get_row(summary, "faults")["worst_resume_ms"] <= 2000


def test_newest_client_takes_over_and_the_old_one_is_told_why(fleet, open_session, host_stalls):
    gateways = fleet.start_gateways(3)
    session = open_session(gateways, 1)
    session.wait_for_frames()

    assert session.replace_client(gateways[-1:]) == "replaced"
    session.wait_for_frames()
    expected_causes = ["session_start", "client_changed"]
    host_stalls.assert_moves_follow_stalls(session.desktop.activations, expected_causes)
    with host_stalls.require_quiet_host():  # A session also leaves a degraded gateway.
        assert session.desktop.activation_causes == expected_causes


def test_returning_gateway_process_disturbs_no_session(run_scenario):
    run = run_scenario("""
        duration_s = 8
        cluster = { gateway_count = 3 }
        groups = [{ name = "agents", session_count = 4, trace = "traces/call_center.csv", gateway = 0, input_hz = 50 }]
        events = [{ at_s = 2, action = "pause_gateway", gateway = 0, duration_s = 4 }]
    """)

    # A stall of the host is listed as another pause.
    assert {fault["action"] for fault in run.summary["faults"]} == {"pause_gateway"}
    assert min(run.summary["faults"], key=lambda fault: abs(fault["time_s"] - 2))["moved"] == 4
    for name in ("one_outcome", "frame_order", "reference_chain", "input_order", "ledger_sent", "resume_keyframe"):
        clause = get_row(run.summary, "clauses", clause=name)
        assert clause["judged"] > 0
        assert clause["violations"] == 0, clause
    # On a busy host, `check` counts a missing outcome as inconclusive.
    assert get_row(run.summary, "clauses", clause="one_outcome")["inconclusive"] == 0
