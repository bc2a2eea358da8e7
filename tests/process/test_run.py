"""`vuora run` with real processes. The assertions are on counts and order, which a busy machine does not change."""

import collections
import contextlib
import os
import signal
import tomllib
from pathlib import Path

import pytest

from lab import run_vuora, wait_until

SECOND_NS = 10**9
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs CAP_NET_RAW")


def format_group(name, keys="", session_count=2):
    return f"""
[[groups]]
name = "{name}"
session_count = {session_count}
trace = "traces/call_center.csv"
keyframe_bytes = 20000
{keys}
"""


def sum_traffic(rows):
    totals = collections.Counter()
    for row in rows:
        for column in ("datagram_count", "wire_bytes"):
            totals[row["session_id"], row["gateway"], column] += row[column]
    return +totals


def assert_ledger_equals_wire(run):
    sent = sum_traffic(row for row in run.read_table("ledger") if row["state"] == "sent")
    assert sent
    assert sent == sum_traffic(run.read_table("wire"))


def find_last_gateways(run, after_s):
    """Maps each session that showed a frame after `after_s` to the gateway of its last frame."""
    shown = [row for row in run.read_table("outcomes") if row["outcome"] == "shown"]
    return {row["session_id"]: row["gateway"] for row in shown if row["time_ns"] > after_s * SECOND_NS}


def find_processes(run):
    """Maps the id of each live process whose arguments name the run's output directory to its first argument."""
    processes = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            command_line = path.read_bytes()
            if bytes(run.output_directory) in command_line:
                processes[int(path.parent.name)] = command_line.split(b"\0")[1].decode()
    return processes


def find_process_id(run, command):
    return next(process_id for process_id, name in find_processes(run).items() if name == command)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs a core for the gateway and one for the rig")
def test_confined_gateway_shares_no_core_and_its_drops_have_causes(start_scenario):
    run = start_scenario(
        "duration_s = 4\ncluster.gateway_core_count = 1\n"
        "events = [{at_s = 0, action = 'set_uplink', gateway = 0, loss_percent = 5},\n"
        "          {at_s = 1, action = 'set_ingest', gateway = 0, loss_percent = 2}]\n"
        + format_group("policed", "adaptive = false\nlink = {policer_mbps = 1, policer_burst_kb = 4}", session_count=4)
    )
    run.wait_until_started()
    gateway_cores = os.sched_getaffinity(find_process_id(run, "gateway"))
    assert len(gateway_cores) == 1
    for role in ("desktop", "relay", "client"):
        assert os.sched_getaffinity(find_process_id(run, role)) == os.sched_getaffinity(0) - gateway_cores
    run.wait_for_results()
    assert_ledger_equals_wire(run)
    assert {"policer", "uplink_loss"} <= {row["cause"] for row in run.read_table("relay_drops")}


@pytest.mark.sanitizer
def test_concurrent_runs_count_every_datagram(start_scenario):
    groups = format_group("lossy", "link = {loss_percent = 5, duplicate_percent = 5, reorder_percent = 5}")
    groups += format_group("tunnelled", "link.block_udp = true")
    runs = [
        start_scenario("duration_s = 4\n" + groups),
        start_scenario("duration_s = 4\ncluster.ipv6 = true\n" + groups, "--no-relay-gro"),
    ]
    for run in runs:
        run.wait_for_results()
        assert_ledger_equals_wire(run)
        assert find_last_gateways(run, after_s=0) == dict.fromkeys(range(4), 0)
        assert {row["cause"] for row in run.read_table("relay_drops")} == {"random_loss"}
        roles = {row["role"] for row in run.read_table("processes") if float(row["cpu_s"]) > 0}
        assert roles == {"gateway", "relay", "desktop", "client"}
        assert not find_processes(run)


@pytest.mark.sanitizer
def test_sessions_on_several_gateway_threads_survive_a_kill(run_scenario, host_stalls):
    run = run_scenario(
        """
duration_s = 8
cluster = {gateway_count = 2, thread_count = 3}
events = [{at_s = 3, action = "kill_gateway", gateway = 0}, {at_s = 5, action = "start_gateway", gateway = 0}]
"""
        + format_group("lossy", "gateway = 0\ninput_hz = 20\ncursor_hz = 20\nlink.loss_percent = 2", 6)
        + format_group("tunnelled", "gateway = 0\nlink.block_udp = true")
    )
    shown = [row for row in run.read_table("outcomes") if row["outcome"] == "shown" and row["time_ns"] > 3 * SECOND_NS]
    assert {row["session_id"] for row in shown if row["gateway"] == 1} == set(range(8))
    # The sessions of a gateway that the host's stalls have degraded return to the restarted one.
    start_time, end_time = run.get_interval()
    returned = [row for row in shown if row["gateway"] == 0 and row["time_ns"] > 5 * SECOND_NS]
    return_time = min((start_time + row["time_ns"] / SECOND_NS for row in returned), default=end_time)
    with host_stalls.require_quiet_host(start_time, return_time):
        assert find_last_gateways(run, after_s=3) == dict.fromkeys(range(8), 1)


@pytest.mark.parametrize("network", ["relay", pytest.param("direct", marks=needs_root)])
def test_sessions_survive_every_action(run_scenario, network):
    run = run_scenario(
        """
duration_s = 10
cluster.gateway_count = 2
events = [
  {at_s = 0.5, action = "set_trace", group = "a", trace = "traces/idle.csv"},
  {at_s = 0.5, action = "set_link", group = "a", delay_ms = 20},
  {at_s = 1, action = "force_keyframe", group = "a", size_bytes = 30000},
  {at_s = 1, action = "rebind", group = "a"},
  {at_s = 1.5, action = "pause_clients", group = "a", duration_s = 0.3},
  {at_s = 1.5, action = "pause_gateway", gateway = 0, duration_s = 0.3},
  {at_s = 2, action = "kill_gateway", gateway = 0, silent = true},
  {at_s = 3.5, action = "start_gateway", gateway = 0, wipe = true},
  {at_s = 4, action = "restart_clients", group = "a", duration_s = 0.2},
  {at_s = 5, action = "restart_desktops", group = "a", duration_s = 0.2},
  {at_s = 6, action = "partition", gateway = 1, side = "all", direction = "both", duration_s = 0.2},
  {at_s = 7, action = "drain_gateway", gateway = 1},
]"""
        + format_group("a", "gateway = 0"),
        f"--network={network}",
    )
    events = {row["action"]: row["time_ns"] for row in run.read_table("events")}
    assert len(events) == 12
    assert find_last_gateways(run, after_s=8) == {0: 0, 1: 0}
    start_counts = collections.Counter(row["role"] for row in run.read_table("processes"))
    assert start_counts == {"gateway": 3, "relay" if network == "relay" else "tap": 1, "desktop": 2, "client": 2}
    for action, table in (("pause_gateway", "wire"), ("pause_clients", "outcomes")):
        offsets_ns = [row["time_ns"] - events[action] for row in run.read_table(table) if row["gateway"] == 0]
        assert not [offset for offset in offsets_ns if 0.15 * SECOND_NS < offset < 0.3 * SECOND_NS]


@pytest.mark.parametrize("network", ["relay", "direct"])
def test_observers_survive_a_kill_and_restarts_of_both_ends(run_scenario, network):
    run = run_scenario(
        """
duration_s = 9
cluster.gateway_count = 2
events = [
  {at_s = 2, action = "kill_gateway", gateway = 0},
  {at_s = 3.5, action = "restart_clients", group = "a.observers", duration_s = 0.2},
  {at_s = 4.5, action = "restart_desktops", group = "a", duration_s = 0.2},
]"""
        + format_group("a", "gateway = 0\naudio_hz = 50\nobserver_count = 2"),
        f"--network={network}",
    )
    assert [row["group"] for row in run.read_table("sessions")] == ["a"] * 2 + ["a.observers"] * 4
    assert find_last_gateways(run, after_s=5) == dict.fromkeys(range(6), 1)


@pytest.mark.parametrize("network", ["relay", "direct"])
def test_silent_kill_is_detected_only_by_timeout(run_scenario, host_stalls, network):
    run = run_scenario(
        "duration_s = 5\ncluster.gateway_count = 2\n"
        "events = [{at_s = 2, action = 'kill_gateway', gateway = 0, silent = true}]"
        + format_group("a", "gateway = 0\nreroutes_on_silence = false"),
        f"--network={network}",
    )
    assert find_last_gateways(run, after_s=2) == {0: 1, 1: 1}
    start_time, _ = run.get_interval()
    with host_stalls.require_quiet_host(start_time, start_time + 2.3):  # Sessions leave a degraded gateway earlier.
        assert min(row["enqueue_ns"] for row in run.read_table("sends") if row["gateway"] == 1) > 2.3 * SECOND_NS


@pytest.mark.parametrize("kill", [os.kill, os.killpg])
def test_killed_run_leaves_no_process_or_shared_memory(start_scenario, kill):
    run = start_scenario("duration_s = 60" + format_group("a"))
    run.wait_until_started()
    mappings = Path(f"/proc/{find_process_id(run, 'gateway')}/maps").read_text().split()
    segments = [Path(word) for word in mappings if word.startswith("/dev/shm/")]
    assert segments

    kill(run.process.pid, signal.SIGKILL)
    wait_until(lambda: not find_processes(run))
    assert not any(segment.exists() for segment in segments)


@pytest.mark.parametrize("role", ["gateway", "relay", "client"])
def test_node_that_dies_fails_the_run(start_scenario, role):
    run = start_scenario("duration_s = 60" + format_group("a"))
    run.wait_until_started()
    os.kill(find_process_id(run, role), signal.SIGKILL)

    assert run.wait_for_exit() == 3
    assert f"{role}-0 was ended by signal 9" in run.output
    assert not find_processes(run)
    assert run_vuora("check", run.output_directory, check=False).returncode == 3


def test_failover_works_while_external_services_are_down(run_scenario):
    run = run_scenario(
        """
duration_s = 5
cluster = {gateway_count = 2, services = "external"}
events = [
  {at_s = 1, action = "stop_service", service = "directory", duration_s = 3},
  {at_s = 1, action = "stop_service", service = "archive", duration_s = 2, wipe = true},
  {at_s = 2, action = "kill_gateway", gateway = 0},
]"""
        + format_group("a", "gateway = 0")
    )
    assert find_last_gateways(run, after_s=3) == {0: 1, 1: 1}
    assert [row["action"] for row in run.read_table("events")].count("stop_service") == 2
    assert {row["gateway"] for row in run.read_table("ledger") if row["epoch"] > 0} == {0, 1}
    assert not find_processes(run)


@pytest.mark.sanitizer
def test_clients_count_every_datagram_without_a_relay(run_scenario):
    run = run_scenario(
        "duration_s = 5\ncluster.gateway_count = 2\n"
        "events = [{at_s = 2, action = 'partition', gateway = 0, duration_s = 1.5}]"
        + format_group("lossy", "gateway = 0\nlink = {loss_percent = 5, duplicate_percent = 5}", 6),
        "--network=direct",
    )
    assert_ledger_equals_wire(run)
    assert {"random_loss", "partition"} <= {row["cause"] for row in run.read_table("relay_drops")}
    assert {row["role"] for row in run.read_table("processes")} == {"gateway", "desktop", "client"}
    assert {row["session_id"] for row in run.read_table("outcomes") if row["gateway"] == 1} == set(range(6))


def test_direct_network_refuses_what_only_the_relay_models(start_scenario):
    run = start_scenario("duration_s = 1" + format_group("a", "link.block_udp = true"), "--network=direct")
    assert run.wait_for_exit() == 2
    assert "block_udp needs --network relay" in run.output


def test_kill_of_a_zone_hits_its_gateways(run_scenario):
    run = run_scenario(
        "duration_s = 5\ncluster = {gateway_count = 4, zone_count = 2}\n"
        "events = [{at_s = 2, action = 'kill_gateway', zone = 1, silent = true}]" + format_group("a", "gateway = 3"),
        "--network=direct",
    )
    configs = [tomllib.loads((run.output_directory / f"nodes/gateway-{index}.toml").read_text()) for index in range(4)]
    assert [config["zone"] for config in configs] == ["zone-0", "zone-1"] * 2
    assert {row["gateway"] for row in run.read_table("events")} == {1, 3}
    last_gateways = find_last_gateways(run, after_s=3)
    assert len(last_gateways) == 2
    assert set(last_gateways.values()) <= {0, 2}
    assert {row["role"] for row in run.read_table("connections") if row["result"] == "opened"} == {"desktop", "client"}
    assert sum(row["dials"] for row in run.summary["dials"]) == len(run.read_table("connections"))
