"""Runs the product's or a peer's gateway under the same load, in network namespaces of its own. Needs root.

Desktops reach the gateway over a direct link. Clients reach it through a router, whose tbf queue is the bottleneck.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from run_results import VUORA
from scenario_runs import Figures, parse_figures, write_scenario

PEER_BENCHMARK = VUORA.parent / "benchmarks" / "peer_benchmark"
QUEUE_DURATION_MS = 20
# One GSO packet with its headers. A smaller bucket makes tbf segment each of them.
BUCKET_BYTES = 70_000
GATEWAY_START_S = 1
# Keeps each thread under one core at the designer trace's rate.
SESSIONS_PER_SHARD = {"vuora": 50, "tls": 100, "srt": 10}
SESSIONS_PER_SHARD_WITHOUT_OFFLOAD = 25


class Network(NamedTuple):
    gateway_namespace: str
    load_namespace: str
    desktop_ip: str = "127.0.0.1"
    client_ip: str = "127.0.0.1"
    client_interface: str = ""


def run_in_namespace(namespace: str, *commands: str) -> None:
    for command in commands:
        subprocess.run(["ip", "netns", "exec", namespace, *command.split()], check=True)


@contextlib.contextmanager
def create_namespace(role: str) -> Iterator[str]:
    namespace = f"vuora-{role}-{os.getpid()}"
    subprocess.run(["ip", "netns", "add", namespace], check=True)
    try:
        run_in_namespace(namespace, "ip link set lo mtu 1500 up")
        yield namespace
    finally:
        subprocess.run(["ip", "netns", "delete", namespace], check=True)


def add_link(name: str, subnet: str, *namespaces: str) -> None:
    """Connect two namespaces, which get the addresses `subnet`.1 and `subnet`.2."""
    run_in_namespace(namespaces[0], f"ip link add {name} type veth peer name {name} netns {namespaces[1]}")
    for host, namespace in enumerate(namespaces, start=1):
        run_in_namespace(namespace, f"ip address add {subnet}.{host}/24 dev {name}", f"ip link set {name} up")


def create_bottleneck(stack: contextlib.ExitStack, rate_mbps: float) -> Network:
    gateway, router, load = (stack.enter_context(create_namespace(role)) for role in ("gateway", "router", "load"))
    add_link("ingest", "10.0.0", gateway, load)
    add_link("egress", "10.0.1", gateway, router)
    add_link("access", "10.0.2", router, load)
    run_in_namespace(gateway, "ip route add 10.0.2.0/24 via 10.0.1.2")
    run_in_namespace(load, "ip route add 10.0.1.0/24 via 10.0.2.1")
    queue_bytes = round(rate_mbps * 125 * QUEUE_DURATION_MS)
    run_in_namespace(
        router,
        "sysctl --quiet net.ipv4.ip_forward=1",
        f"tc qdisc add dev access root tbf rate {rate_mbps}mbit burst {BUCKET_BYTES} limit {queue_bytes}",
    )
    return Network(gateway, load, "10.0.0.1", "10.0.1.1", "access")


def create_links_without_offload(stack: contextlib.ExitStack) -> Network:
    """The kernel divides each segmented send into packets, as for a network card without offloads."""
    gateway, load = (stack.enter_context(create_namespace(role)) for role in ("gateway", "load"))
    for name, subnet in (("ingest", "10.0.0"), ("egress", "10.0.1")):
        add_link(name, subnet, gateway, load)
        for namespace in (gateway, load):
            run_in_namespace(namespace, f"ip link set {name} gso_max_segs 1")
    return Network(gateway, load, "10.0.0.1", "10.0.1.1")


def create_loopback(stack: contextlib.ExitStack) -> Network:
    namespace = stack.enter_context(create_namespace("loopback"))
    return Network(namespace, namespace)


def print_errors(log_path: Path) -> None:
    """Copy a gateway's log to standard error without the audit events, which ignore `--log-level`."""
    with log_path.open() as log:
        sys.stderr.writelines(line for line in log if '"message":"audit"' not in line)


def measure_gateway(scenario: dict[str, Any], protocol: str, *gateway_options: str, offload: bool = True) -> Figures:
    """Run `scenario` once. Its `uplink_mbps`, if it has one, is the rate of the bottleneck."""
    uplink_mbps = scenario["cluster"].get("uplink_mbps")
    sessions_per_shard = SESSIONS_PER_SHARD[protocol] if offload else SESSIONS_PER_SHARD_WITHOUT_OFFLOAD
    shard_count = -(-sum(group["session_count"] for group in scenario["groups"]) // sessions_per_shard)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        create_network = create_loopback if offload else create_links_without_offload
        network = create_bottleneck(stack, uplink_mbps) if uplink_mbps else create_network(stack)
        subprocess.run([VUORA, "key", "generate", "cluster.key"], cwd=directory, check=True, capture_output=True)
        common_options = ["--key-file=cluster.key", f"--desktop-bind={network.desktop_ip}:7100"]
        common_options += [f"--client-bind={network.client_ip}:7200"]
        peer_command = [str(PEER_BENCHMARK), *common_options, f"--protocol={protocol}", f"--shard-count={shard_count}"]
        peer_command += [f"--scenario={write_scenario(scenario, directory)}"]
        product_command = [str(VUORA), "gateway", *common_options, "--data-directory=data", "--archive=archive.sqlite"]
        product_command += ["--log-level=error", "--drain-timeout-s=0", f"--uplink-mbps={uplink_mbps or 10_000}"]

        command = product_command if protocol == "vuora" else [*peer_command, "gateway"]
        command = ["ip", "netns", "exec", network.gateway_namespace, *command, *gateway_options]
        log_path = directory / "gateway.log"
        stack.callback(print_errors, log_path)
        log = stack.enter_context(log_path.open("w"))
        gateway = stack.enter_context(subprocess.Popen(command, cwd=directory, stderr=log))
        stack.callback(gateway.terminate)
        time.sleep(GATEWAY_START_S)
        command = ["ip", "netns", "exec", network.load_namespace, *peer_command, "load"]
        command += [f"--gateway-pid={gateway.pid}", "--interface", network.client_interface]
        output = subprocess.check_output(command, cwd=directory, text=True, timeout=scenario["duration_s"] + 60)
    return parse_figures(output)
