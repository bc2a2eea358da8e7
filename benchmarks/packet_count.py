#!/usr/bin/python3
"""Counts the packets that a session costs its gateways each second, by kind.

It runs a scenario with two gateways in a network namespace of its own, so it needs root, and reads the headers that
tcpdump captures. The loopback device has an MTU of 1,500 and no segmentation offload.
"""

import argparse
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]
WARMUP_S = 7
MEASURED_S = 6
DATAGRAM_KINDS = {0x02: "messages", 0x03: "padding", 0x11: "reports", 0x12: "messages", 0x31: "datagrams"}
PCAP_HEADER_SIZE = 24
PCAP_RECORD_HEADER_SIZE = 16
ETHERNET_HEADER_SIZE = 14
TCP_PROTOCOL = 6


def list_gateway_ports(run_directory: Path) -> dict[int, str]:
    """Return the role that each port of the run's gateways serves."""
    text = "".join(path.read_text() for path in run_directory.rglob("gateway*.toml"))
    return {int(port): role for role, port in re.findall(r'(desktop|client)_bind = .*:(\d+)["\']', text)}


def classify_packet(packet: bytes, ports: dict[int, str]) -> str | None:
    """Return the kind of an IPv4 packet, unless it does not use a gateway's port."""
    segment = packet[(packet[0] & 0x0F) * 4 :]
    source_port, destination_port = int.from_bytes(segment[:2]), int.from_bytes(segment[2:4])
    if source_port not in ports and destination_port not in ports:
        return None
    peer = f"to {ports[source_port]}" if source_port in ports else f"from {ports[destination_port]}"
    if packet[9] != TCP_PROTOCOL:
        return f"{peer}: UDP {DATAGRAM_KINDS.get(segment[8] & ~0x48, 'frames')}"
    payload_size = int.from_bytes(packet[2:4]) - (packet[0] & 0x0F) * 4 - (segment[12] >> 4) * 4
    return f"{peer}: TCP {'data' if payload_size > 0 else 'ACKs'}"


def count_packets(capture: bytes, ports: dict[int, str]) -> Counter[str]:
    counts: Counter[str] = Counter()
    offset = PCAP_HEADER_SIZE
    while offset < len(capture):
        size = int.from_bytes(capture[offset + 8 : offset + 12], sys.byteorder)
        offset += PCAP_RECORD_HEADER_SIZE
        if kind := classify_packet(capture[offset + ETHERNET_HEADER_SIZE : offset + size], ports):
            counts[kind] += 1
        offset += size
    return counts


def run_scenario(arguments: argparse.Namespace, directory: Path) -> Counter[str]:
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_segs", "1"], check=True)
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(
        f"duration_s = {WARMUP_S + MEASURED_S + 2}\ncluster = {{ gateway_count = 2 }}\n"
        f'[[groups]]\nname = "users"\nsession_count = {arguments.sessions}\n'
        f'trace = "{ROOT_DIRECTORY}/data/traces/{arguments.trace}.csv"\n'
    )
    command = [arguments.program, "run", scenario_path, "--output", directory / "run", "--network", "direct"]
    with subprocess.Popen([*command, "--no-prefault"], stdout=subprocess.DEVNULL):
        time.sleep(WARMUP_S)
        capture_command = ["tcpdump", "-i", "lo", "-s", "96", "-B", "65536", "--immediate-mode", "-w", "-", "ip"]
        capture = subprocess.run(["timeout", str(MEASURED_S), *capture_command], capture_output=True, check=False)
    return count_packets(capture.stdout, list_gateway_ports(directory / "run"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT_DIRECTORY / "build/vuora")
    parser.add_argument("--trace", default="call_center", help="a file in data/traces, without its suffix")
    parser.add_argument("--sessions", type=int, default=100)
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.in_namespace:
        sys.exit(subprocess.run(["unshare", "--net", *sys.orig_argv, "--in-namespace"], check=False).returncode)
    with tempfile.TemporaryDirectory() as directory:
        counts = run_scenario(arguments, Path(directory))
    for direction in ("from", "to"):
        rows = {kind: count for kind, count in sorted(counts.items()) if kind.startswith(direction)}
        for kind, count in (rows | {f"{direction} both ends": sum(rows.values())}).items():
            print(f"{kind:32}{count / arguments.sessions / MEASURED_S:8.1f}")


if __name__ == "__main__":
    main()
