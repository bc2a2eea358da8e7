"""Faults of gateways, zones, the whole fleet, PostgreSQL and etcd. Each lasts for a `with` block.

A step is TARGET.FAULT, or several of those joined by "+", which then overlap and end in reverse order. A suffix
":SECONDS" replaces its random duration, and ":SECONDS,SECONDS" adds a delay between the ends of its faults.
"""

import contextlib
import os
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from deployment import Deployment
from faults import LOSS_KEYS, destroy_host
from fleet_groups import ZONE_COUNT
from gateway_host import GatewayHost
from kernel_network import Host
from lab import run_program
from services import Service

SIDES = ("clients", "desktops")
Fault = Callable[..., contextlib.AbstractContextManager[None]]


@contextlib.contextmanager
def drop_ports(host: Host, hook: str, ports: str, protocol: str = "tcp") -> Iterator[None]:
    table = f"cut{time.monotonic_ns()}"
    rules = "; ".join(f"{protocol} {field} {{ {ports} }} drop" for field in ("dport", "sport"))
    host.run_program("nft", f"table ip {table} {{ chain rules {{ type filter hook {hook} priority 0; {rules}; }}; }}")
    yield
    host.run_program("nft", f"delete table ip {table}")


@contextlib.contextmanager
def stop_gateways(deployment: Deployment, gateways: list[GatewayHost], signal_number: int) -> Iterator[None]:
    deployment.stop_processes({gateway.host.name: gateway.process for gateway in gateways}, signal_number)
    yield
    for gateway in gateways:
        gateway.start_process()


@contextlib.contextmanager
def pause_gateways(_: Deployment, gateways: list[GatewayHost]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for gateway in gateways:
            stack.enter_context(gateway.pause_process())
        yield


@contextlib.contextmanager
def lose_hosts(deployment: Deployment, gateways: list[GatewayHost], disk: str) -> Iterator[None]:
    """The hosts vanish without a reset, and return with empty memory and the "same", an "old" or an "empty" disk."""
    for gateway in gateways:
        gateway.suspend_process()
    for gateway in gateways:
        if disk == "same":
            shutil.copytree(gateway.disk_directory, gateway.snapshot_directory, symlinks=True)
        elif disk == "old":
            shutil.copytree(get_backup_directory(gateway.disk_directory), gateway.snapshot_directory, symlinks=True)
        destroy_host(deployment, gateway)
    yield
    for gateway in gateways:
        gateway.set_connected(True)
        gateway.start_process()


@contextlib.contextmanager
def retire_hosts(deployment: Deployment, gateways: list[GatewayHost]) -> Iterator[None]:
    """The operator gives up lost hosts, which then return with their disks."""
    with lose_hosts(deployment, gateways, "same"):
        survivor = next(gateway for gateway in deployment.gateways if gateway.process.poll() is None)
        time.sleep(3)
        for gateway in gateways:
            survivor.call_api("POST", f"/v1/gateways/{gateway.gateway_id}/retire", force=True)
        yield


@contextlib.contextmanager
def drop_packets(
    _: Deployment, gateways: list[GatewayHost], sides: str, directions: str, percent: int
) -> Iterator[None]:
    links = [gateway.links[side] for side in sides.split() for gateway in gateways]
    keys = [LOSS_KEYS[direction] for direction in directions.split()]
    for link in links:
        link.change_settings(**dict.fromkeys(keys, percent))
    yield
    for link in links:
        link.change_settings(**dict.fromkeys(keys, 0))


@contextlib.contextmanager
def cut_ports(_: Deployment, gateways: list[GatewayHost], side: str, ports: str, protocol: str) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for gateway in gateways:
            stack.enter_context(drop_ports(gateway.links[side].middle, "forward", ports, protocol))
        yield


def get_backup_directory(directory: Path) -> Path:
    return directory.with_name(f"{directory.name}.backup")


@contextlib.contextmanager
def pause_service(service: Service) -> Iterator[None]:
    process_id = service.process.pid
    os.kill(process_id, signal.SIGSTOP)
    child_ids = run_program("ps", "-o", "pid=", "--ppid", process_id, check=False).stdout.split()
    for child_id in child_ids:
        os.kill(int(child_id), signal.SIGSTOP)
    yield
    for stopped_id in [*map(int, child_ids), process_id]:
        os.kill(stopped_id, signal.SIGCONT)


@contextlib.contextmanager
def crash_service(service: Service, disk: str) -> Iterator[None]:
    service.crash_server()
    if disk != "same":
        service.wipe_data()
    if disk == "old":
        run_program("cp", "--archive", get_backup_directory(service.data_directory), service.data_directory)
        (service.data_directory / "postmaster.pid").unlink(missing_ok=True)
    yield
    service.start_server()


def take_backups(deployment: Deployment) -> None:
    """Every later "old" disk is of this time."""
    disks = [(gateway.pause_process(), gateway.disk_directory) for gateway in deployment.gateways]
    disks += [(pause_service(service), service.data_directory) for service in deployment.services]
    for (pause, directory), gateway in zip(disks, [*deployment.gateways, None, None], strict=True):
        shutil.rmtree(get_backup_directory(directory), ignore_errors=True)
        with deployment.record_event("backup", gateway, target="gateway" if gateway else "service"), pause:
            run_program("cp", "--archive", directory, get_backup_directory(directory))
        time.sleep(0.3)


def bind_fault(fault: Fault, *last_arguments: object) -> Fault:
    return lambda *arguments: fault(*arguments, *last_arguments)


GATEWAY_FAULTS: dict[str, Fault] = {
    "kill": bind_fault(stop_gateways, signal.SIGKILL),
    "drain": bind_fault(stop_gateways, signal.SIGTERM),
    "pause": pause_gateways,
    "stall": pause_gateways,
    "retire": retire_hosts,
    "cut": bind_fault(drop_packets, "clients desktops", "in out", 100),
    # The gateways still reach the ends, but neither etcd, PostgreSQL nor their peers.
    "cut_control": bind_fault(cut_ports, "desktops", "2379, 5432, 7402", "tcp"),
    **{f"no_udp_{side}": bind_fault(cut_ports, side, "7400, 7401", "udp") for side in SIDES},
    **{f"lossy_{side}": bind_fault(drop_packets, side, "in out", 12) for side in SIDES},
    **{f"{disk}_disk": bind_fault(lose_hosts, disk) for disk in ("same", "old", "empty")},
    **{f"cut_{side}_{key}": bind_fault(drop_packets, side, key, 100) for side in SIDES for key in LOSS_KEYS},
}
SERVICE_FAULTS: dict[str, Fault] = {
    "pause": pause_service,
    "cut": lambda service: drop_ports(service.host, "input", str(service.port)),
    **{f"{disk}_disk": bind_fault(crash_service, disk) for disk in ("same", "old", "empty")},
}
FAULT_NAMES = [
    "all.backup",
    *(f"{target}.{name}" for target in ("gateway", "zone", "fleet") for name in GATEWAY_FAULTS),
    *(f"{target}.{name}" for target in ("database", "etcd") for name in SERVICE_FAULTS),
]


def run_step(deployment: Deployment, step: str, generator: random.Random) -> None:
    """The faults of one step select gateways of different zones."""
    zones = [deployment.gateways[index::ZONE_COUNT] for index in generator.sample(range(ZONE_COUNT), ZONE_COUNT)]
    faults, _, duration_text = step.partition(":")
    # Most faults outlast the 5 s for which a gateway may act on an old policy.
    duration_s = generator.choice([0.04, 0.12, 0.25]) if faults.endswith("stall") else generator.uniform(3, 10)
    duration_s, delay_s = map(float, f"{duration_text or duration_s},0".split(",")[:2])
    columns: dict[str, Any] = {"step": step, "step_ns": time.monotonic_ns()}
    with contextlib.ExitStack() as stack:
        for index, (target, name) in enumerate(fault.split(".") for fault in faults.split("+")):
            stack.callback(time.sleep, delay_s if index else 0)
            if name == "backup":
                take_backups(deployment)
            elif target in ("database", "etcd"):
                stack.enter_context(deployment.record_event(name, target=target, **columns))
                stack.enter_context(SERVICE_FAULTS[name](deployment.services[target == "database"]))
            else:
                gateways = deployment.gateways if target == "fleet" else zones.pop()
                gateways = [generator.choice(gateways)] if target == "gateway" else gateways
                for gateway in gateways:
                    stack.enter_context(deployment.record_event(name, gateway, target=target, **columns))
                stack.enter_context(GATEWAY_FAULTS[name](deployment, gateways))
        time.sleep(duration_s)
