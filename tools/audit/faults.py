"""The steps of scenarios. Each injects a fault from outside the nodes, and removes it before it returns."""

import signal
import time

from deployment import Deployment
from gateway_host import GatewayHost
from lab import wait_until

# Each outlasts promise 5's limit, so that only a move can keep the promise.
FAULT_S = 3
GRAY_FAILURE_S = 5
LOSS_KEYS = {"in": "loss_percent", "out": "upstream_loss_percent"}


def keep_streaming(_: Deployment, duration_s: float = 5) -> None:
    time.sleep(duration_s)


def kill_gateway(deployment: Deployment) -> None:
    gateway = deployment.find_busiest_gateway()
    with deployment.record_event("kill", gateway):
        deployment.stop_gateway(gateway, signal.SIGKILL)
        time.sleep(FAULT_S)
        gateway.start_process()


def destroy_host(deployment: Deployment, gateway: GatewayHost) -> None:
    """The host vanishes without a reset, and loses its memory and its disk."""
    gateway.process.send_signal(signal.SIGSTOP)
    gateway.set_connected(False)
    deployment.stop_gateway(gateway, signal.SIGKILL)
    gateway.replace_disk()


def lose_host(deployment: Deployment, has_old_disk: bool = False) -> None:
    gateway = deployment.find_busiest_gateway()
    if has_old_disk:
        with deployment.record_event("stall", gateway):
            gateway.take_snapshot()
        time.sleep(3)
    with deployment.record_event("host_loss", gateway):
        destroy_host(deployment, gateway)
        time.sleep(FAULT_S)
        gateway.set_connected(True)
        gateway.start_process()


def suspend_process(gateway: GatewayHost, duration_s: float) -> None:
    gateway.process.send_signal(signal.SIGSTOP)
    time.sleep(duration_s)
    gateway.process.send_signal(signal.SIGCONT)


def pause_gateway(deployment: Deployment, duration_s: float = FAULT_S) -> None:
    gateway = deployment.find_busiest_gateway()
    with deployment.record_event("pause" if duration_s > 0.3 else "stall", gateway):
        suspend_process(gateway, duration_s)


def drop_traffic(gateway: GatewayHost, side: str, direction: str, percent: float, duration_s: float) -> None:
    gateway.links[side].change_settings(**{LOSS_KEYS[direction]: percent})
    time.sleep(duration_s)
    gateway.links[side].change_settings(**{LOSS_KEYS[direction]: 0})


def cut_gateway(deployment: Deployment, side: str, direction: str) -> None:
    gateway = deployment.find_busiest_gateway()
    with deployment.record_event("cut", gateway):
        drop_traffic(gateway, side, direction, 100, FAULT_S)


def inject_gray_loss(deployment: Deployment, side: str, direction: str) -> None:
    gateway = deployment.find_busiest_gateway()
    with deployment.record_event("gray", gateway):
        drop_traffic(gateway, side, direction, 12, GRAY_FAILURE_S)


def repeat_outages(deployment: Deployment, cut_side: str = "") -> None:
    """For 35% of the time, the gateway cannot send on `cut_side`, or is stalled if that is empty."""
    gateway = deployment.find_busiest_gateway()
    with deployment.record_event("gray", gateway):
        for _ in range(2 * GRAY_FAILURE_S):
            period_end = time.monotonic() + 0.5
            if cut_side:
                drop_traffic(gateway, cut_side, "out", 100, 0.175)
            else:
                suspend_process(gateway, 0.175)
            time.sleep(max(period_end - time.monotonic(), 0))


def limit_uplink(deployment: Deployment, capacity_mbps: float) -> None:
    gateway = deployment.find_busiest_gateway()
    with deployment.record_event("slow_uplink", gateway, capacity_mbps=capacity_mbps):
        gateway.links["clients"].change_settings(upstream_mbps=capacity_mbps)
        time.sleep(10)
        gateway.links["clients"].change_settings(upstream_mbps=deployment.scenario.uplink_mbps)


def restart_fleet(deployment: Deployment) -> None:
    """Follows the rolling upgrade of docs/operations.md. Every second gateway relies on SIGTERM's own drain."""
    for gateway in deployment.gateways:
        wait_until(lambda: deployment.gateways[0].call_api("GET", "/v1/fleet")["missing_standbys"] == 0)
        with deployment.record_event("drain", gateway):
            if gateway.gateway_id % 2 == 0:
                with gateway.host.enter_namespace():
                    gateway.run_command("drain")
            deployment.stop_gateway(gateway)
            gateway.start_process()
            wait_until(gateway.is_serving)


def set_capacity(deployment: Deployment, group: str, capacity_mbps: float) -> None:
    with deployment.record_event("set_link", group=group, capacity_mbps=capacity_mbps):
        deployment.change_links(group, capacity_mbps=capacity_mbps)


def interrupt_links(deployment: Deployment, group: str, duration_s: float, makes_static: bool = False) -> None:
    """With `makes_static`, the screen's last change falls into the outage."""
    with deployment.record_event("link_outage", group=group):
        deployment.change_links(group, loss_percent=100, upstream_loss_percent=100)
        time.sleep(duration_s / 2)
        if makes_static:
            deployment.signal_ends(group, "desktop", signal.SIGUSR1)
        time.sleep(duration_s / 2)
        deployment.change_links(group, loss_percent=0, upstream_loss_percent=0)


def pause_ends(deployment: Deployment, group: str, role: str) -> None:
    with deployment.record_event("end_pause", group=group):
        deployment.signal_ends(group, role, signal.SIGSTOP)
        time.sleep(1.5)
        deployment.signal_ends(group, role, signal.SIGCONT)


def restart_ends(deployment: Deployment, group: str, role: str) -> None:
    with deployment.record_event(f"{role}_restart", group=group):
        deployment.stop_ends(deployment.list_sessions(group), role, signal.SIGKILL)
        time.sleep(0.5)
        deployment.start_ends(group, (role,))


def revoke_group(deployment: Deployment, group: str) -> None:
    with deployment.record_event("revocation", group=group):
        for session in deployment.list_sessions(group):
            deployment.gateways[0].call_api("POST", f"/v1/sessions/{session.session_id}/revoke")


def forget_revocation(deployment: Deployment, group: str, has_old_disk: bool, crashes_services: bool = False) -> None:
    """The gateway that confirmed a revocation returns without it, its peers or the database, and `group` dials it."""
    gateway = deployment.gateways[0]
    if has_old_disk:
        with deployment.record_event("stall", gateway):
            gateway.take_snapshot()
    revoke_group(deployment, group)
    if crashes_services:
        crash_services(deployment)
    with deployment.record_event("host_loss", gateway):
        destroy_host(deployment, gateway)
        time.sleep(FAULT_S)
        middle = gateway.links["desktops"].middle
        chain = "chain cut { type filter hook forward priority 0; tcp dport { 5432, 7402 } drop; }"
        middle.run_program("nft", f"table ip peers {{ {chain}; }}")
        gateway.set_connected(True)
        gateway.start_process()
        deployment.start_ends(group)
        time.sleep(3)
        middle.run_program("nft", "delete table ip peers")
        wait_until(gateway.is_serving)


def crash_services(deployment: Deployment) -> None:
    for service in deployment.services:
        service.crash_server()


def start_empty_services(deployment: Deployment) -> None:
    for service in deployment.services:
        service.wipe_data()
        service.start_server()
    wait_until(lambda: deployment.gateways[0].send_request("PUT", "/v1/accounts/audit", "{}")[0] == 200)
