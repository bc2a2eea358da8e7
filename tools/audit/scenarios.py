"""The audit's scenarios. As a program: scenarios.py NAME PROGRAM_DIRECTORY OUTPUT_DIRECTORY records one of them."""

import os
import sys
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

import faults
from deployment import Deployment
from kernel_network import LinkSettings
from scenario import Group, Scenario, Workload

# The time before each step, and after the last.
STEP_INTERVAL_S = 4
SHORT_SCENARIO = "mixed_faults"

AGENT = Workload(0.8, keyframe_bytes=30_000, has_audio=True, channel_mbps=0.1)
DESIGNER = Workload(15, keyframe_bytes=300_000, supports_reference_recovery=True)
STORM = Workload(12, keyframe_bytes=40_000, keyframe_interval=3, ignores_targets=True)
LAN = LinkSettings(capacity_mbps=100)
HOME = LinkSettings(capacity_mbps=50, upstream_mbps=10, delay_ms=10)
WEAK = replace(HOME, capacity_mbps=4, loss_percent=2, upstream_loss_percent=2)

AGENTS = Group("agents", 4, AGENT, HOME, is_light=True)
STORMS = Group("storms", 6, STORM, LAN)
LOSSY = Group("lossy", 2, replace(AGENT, video_mbps=3), WEAK)
# The worst link for which promise 5 holds.
DISTANT = Group("distant", 3, replace(AGENT, video_mbps=3), replace(WEAK, delay_ms=150))
REVOKED = Group("revoked", 1, AGENT, HOME)
REVOKED_LATE = replace(REVOKED, name="revoked_late", starts_late=True)
LATE = replace(AGENTS, name="late", session_count=1, starts_late=True)

LOADED_FLEET = Scenario([AGENTS, STORMS, LOSSY, DISTANT], uplink_mbps=40)
STORM_GATEWAY = Scenario(
    [
        AGENTS,
        STORMS,
        replace(STORMS, name="weighted", session_count=1, weight=2),
        Group("designers", 1, DESIGNER, HOME),
    ],
    gateway_count=1,
    uplink_mbps=60,
    thread_count=2,
)


def make_link_scenario(*groups: Group) -> Scenario:
    return Scenario(list(groups), gateway_count=2, uplink_mbps=500)


def make_designers(name: str, session_count: int = 1, **link_settings: float) -> Group:
    return Group(name, session_count, DESIGNER, replace(HOME, **link_settings), shares_link=True)


SIDES = ("clients", "desktops")
SCENARIOS: dict[str, tuple[Scenario, list[Callable[[Deployment], None]]]] = {
    "service_outages": (
        Scenario([AGENTS, STORMS, REVOKED, REVOKED_LATE, LATE], has_etcd=True),
        [
            partial(faults.forget_revocation, group="revoked_late", has_old_disk=False, crashes_services=True),
            partial(Deployment.start_ends, group="late"),
            faults.start_empty_services,
            partial(faults.revoke_group, group="revoked"),
        ],
    ),
    SHORT_SCENARIO: (
        Scenario(
            [replace(AGENTS, session_count=2), replace(STORMS, session_count=4), LOSSY, REVOKED, REVOKED_LATE, LATE],
            gateway_count=2,
        ),
        [
            partial(faults.revoke_group, group="revoked"),
            faults.kill_gateway,
            partial(faults.cut_gateway, side="desktops", direction="in"),
            partial(faults.forget_revocation, group="revoked_late", has_old_disk=True),
            partial(Deployment.start_ends, group="late"),
        ],
    ),
    "storm": (STORM_GATEWAY, [partial(faults.pause_gateway, duration_s=0.038)] * 2),
    "slow_uplink": (STORM_GATEWAY, [partial(faults.limit_uplink, capacity_mbps=40), faults.keep_streaming]),
    "marginal_uplink": (STORM_GATEWAY, [partial(faults.limit_uplink, capacity_mbps=56.5)]),
    "deaths": (LOADED_FLEET, [faults.kill_gateway, faults.lose_host, partial(faults.lose_host, has_old_disk=True)]),
    "pauses": (LOADED_FLEET, [partial(faults.pause_gateway, duration_s=0.28), faults.pause_gateway]),
    **{
        f"cuts_{side}": (
            LOADED_FLEET,
            [partial(faults.cut_gateway, side=side, direction=key) for key in faults.LOSS_KEYS],
        )
        for side in SIDES
    },
    **{
        f"gray_loss_{side}_{key}": (LOADED_FLEET, [partial(faults.inject_gray_loss, side=side, direction=key)])
        for side in SIDES
        for key in faults.LOSS_KEYS
    },
    "gray_stalls": (LOADED_FLEET, [faults.repeat_outages]),
    "gray_cuts": (LOADED_FLEET, [partial(faults.repeat_outages, cut_side="clients")]),
    "rolling_restart": (LOADED_FLEET, [faults.restart_fleet]),
    "old_disk": (
        Scenario([AGENTS, STORMS, REVOKED_LATE]),
        [partial(faults.forget_revocation, group="revoked_late", has_old_disk=True)],
    ),
    "narrow_links": (
        make_link_scenario(
            make_designers("policed", policer_mbps=10),
            make_designers("policed_shared", 3, policer_mbps=8),
            make_designers("shared", 4, capacity_mbps=4),
            make_designers("bucket", capacity_mbps=10, shaper_burst_kb=200),
            make_designers("slowest", capacity_mbps=0.512),
            make_designers("steps", capacity_mbps=20),
        ),
        [partial(faults.set_capacity, group="steps", capacity_mbps=rate) for rate in (5, 20, 2)],
    ),
    "unusual_paths": (
        make_link_scenario(
            make_designers("satellite", capacity_mbps=10, delay_ms=300),
            make_designers("small_mtu", capacity_mbps=10, mtu=1280),
            make_designers("very_lossy", capacity_mbps=10, loss_percent=10),
            replace(make_designers("no_icmp", capacity_mbps=10, mtu=1200), firewall_rule="ip protocol icmp drop"),
            Group("no_udp", 1, AGENT, HOME, firewall_rule="ip protocol udp drop"),
            Group("transfers", 1, replace(AGENT, channel_mbps=20), replace(HOME, capacity_mbps=20, upstream_mbps=20)),
        ),
        [faults.keep_streaming, faults.lose_host],
    ),
    "endpoint_faults": (
        Scenario([AGENTS, STORMS, Group("faulty", 3, AGENT, HOME), Group("static", 3, AGENT, HOME)]),
        [
            partial(faults.pause_ends, group="static", role="client"),
            partial(faults.pause_ends, group="static", role="desktop"),
            partial(faults.restart_ends, group="faulty", role="client"),
            partial(faults.restart_ends, group="faulty", role="desktop"),
            partial(faults.interrupt_links, group="static", duration_s=2, makes_static=True),
        ],
    ),
}


def record_scenario(name: str, program_directory: Path, output_directory: Path) -> None:
    scenario, steps = SCENARIOS[name]
    # A fault's length must not depend on the machine's load.
    os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(6))
    deployment = Deployment(scenario, program_directory, output_directory)
    for step in [*steps, Deployment.write_record]:
        time.sleep(STEP_INTERVAL_S)
        deployment.log_status()
        step(deployment)


if __name__ == "__main__":
    record_scenario(sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3]))
