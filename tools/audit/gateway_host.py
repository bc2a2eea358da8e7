"""A packaged gateway on a host of its own, with a capture of the datagrams that it sends."""

import ipaddress
import re
import shutil
import signal
import socket
import struct
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

from fleet import Gateway
from kernel_network import (
    ETHERNET_HEADER_BYTES,
    ETHERNET_OVERHEAD_BYTES,
    INTERNAL_SUBNET,
    MAX_WIRE_BYTES,
    Host,
    KernelNetwork,
    LinkSettings,
)
from lab import VUORA_BINARY, run_program, wait_until

# A gateway leaves only 4% of its uplink unused, so a late timer of the shaper must cost no capacity.
UPLINK_BUCKET_MS = 3
PCAP_HEADER_BYTES = 24
# The cleartext header of docs/access-links.md, after those of Ethernet, IPv4 and UDP. No datagram is shorter.
PACKET = np.dtype(
    [
        ("before_protocol", "V23"),
        ("protocol", "u1"),
        ("before_address", "V6"),
        ("address", ">u4"),
        ("udp_header", "V8"),
        ("type", "u1"),
        ("session_id", ">i8"),
        ("counters", "V10"),
        ("frame_index", ">u4"),
    ]
)
PCAP_RECORD = np.dtype([("time_s", "u4"), ("time_ns", "u4"), ("kept_size", "u4"), ("size", "u4"), ("packet", PACKET)])
# The segments that begin with a tunnelled datagram, by the record type of docs/security.md.
TUNNEL_FILTER = "tcp[((tcp[12] & 0xf0) >> 2) + 5] = 0x41"
TUNNEL_RECORD = re.compile(rb"\x17\x03\x03..\x41\0\0", re.DOTALL)
SOURCE_ADDRESS = slice(26, 30)
FRAGMENT_TYPES = [0x01, 0x05, 0x06, 0x07]
TYPE_MASK = 0x37  # The other bits are flags.


class GatewayHost(Gateway):
    def __init__(self, network: KernelNetwork, directory: Path, gateway_id: int, settings: dict[str, Any]) -> None:
        self.host = Host(f"gateway{gateway_id}")
        uplink_mbps = settings["uplink_mbps"]
        uplink = LinkSettings(
            upstream_mbps=uplink_mbps, upstream_burst_kb=uplink_mbps * UPLINK_BUCKET_MS / 8, queue_ms=20
        )
        self.links = {
            "clients": network.add_link(self.host, uplink),
            "desktops": network.add_link(self.host, LinkSettings(), INTERNAL_SUBNET),
        }
        self.disk_directory, self.snapshot_directory, self.shared_memory_directory = (
            Path("/run", self.host.name, name) for name in ("disk", "snapshot", "shm")
        )
        defaults = {
            "client_bind": f"{self.links['clients'].address}:7401",
            "desktop_bind": f"{self.links['desktops'].address}:7400",
            "peer_bind": f"{self.links['desktops'].address}:7402",
            "data_directory": self.disk_directory / "data",
        }
        super().__init__(directory, gateway_id, defaults | settings)
        self.data_directory = self.settings["data_directory"]
        script = f'mkdir -p {self.disk_directory} "$0"; mount --bind "$0" /dev/shm; exec chrt --rr 5 "$@"'
        self.command_prefix = ["ip", "netns", "exec", self.host.name, "sh", "-ec", script, self.shared_memory_directory]
        self.clock_offset_ns = max(time.time_ns() - time.monotonic_ns() for _ in range(5))
        self.capture_path, self.stream_capture_path = (
            directory / f"gateway-{gateway_id}{suffix}.pcap" for suffix in ("", "-received")
        )
        self.captures = [
            self.start_capture(self.capture_path, "in", PACKET.itemsize, f"udp or {TUNNEL_FILTER}"),
            self.start_capture(self.stream_capture_path, "out", MAX_WIRE_BYTES, "tcp"),
        ]

    def start_capture(self, path: Path, direction: str, kept_size: int, expression: str) -> Any:
        """`direction` is "in" for what the gateway sends, and "out" for what reaches it."""
        command = f"tcpdump -i to_host -Q {direction} -Z root -B 32768 --nano -s {kept_size} -w"
        capture = self.links["clients"].middle.start_process(*command.split(), path, expression, stderr=subprocess.PIPE)
        first_line = capture.stderr.readline()
        assert b"listening on" in first_line, first_line
        return capture

    def count_tunnel_arrivals(self) -> pd.DataFrame:
        """Returns the number of tunnelled datagrams from each address. Call finish_capture first."""
        counts: Counter[str] = Counter()
        with self.stream_capture_path.open("rb") as capture:
            capture.seek(PCAP_HEADER_BYTES)
            while header := capture.read(PCAP_RECORD.itemsize - PACKET.itemsize):
                packet = capture.read(struct.unpack("4I", header)[2])
                counts[socket.inet_ntoa(packet[SOURCE_ADDRESS])] += len(TUNNEL_RECORD.findall(packet))
        return pd.DataFrame(counts.items(), columns=["address", "arrival_count"]).assign(gateway=self.gateway_id)

    def finish_capture(self) -> pd.DataFrame:
        for capture in self.captures:
            capture.send_signal(signal.SIGINT)
            capture.communicate()
        records = np.fromfile(self.capture_path, PCAP_RECORD, offset=PCAP_HEADER_BYTES)
        packets = records["packet"]
        columns = {
            "time_ns": records["time_s"].astype(int) * 10**9 + records["time_ns"] - self.clock_offset_ns,
            "is_udp": packets["protocol"] == socket.IPPROTO_UDP,
            "address": pd.Categorical(packets["address"].astype(int)).map(ipaddress.IPv4Address),
            "session_id": packets["session_id"].astype(int),
            "frame_index": np.where(
                np.isin(packets["type"] & TYPE_MASK, FRAGMENT_TYPES), packets["frame_index"].astype(int), -1
            ),
            "wire_bytes": records["size"].astype(int) + ETHERNET_OVERHEAD_BYTES - ETHERNET_HEADER_BYTES,
        }
        return pd.DataFrame(columns).assign(gateway=self.gateway_id, datagram_count=1)

    def spawn_process(self, **options: Any) -> None:
        self.start_ns = time.monotonic_ns()
        super().spawn_process(**options)

    def wait_until_ready(self) -> None:
        with self.host.enter_namespace():
            super().wait_until_ready()

    def send_request(self, *arguments: Any, **options: Any) -> Any:
        with self.host.enter_namespace():
            return super().send_request(*arguments, **options)

    def set_connected(self, is_connected: bool) -> None:
        for link in self.links.values():
            link.change_settings(**dict.fromkeys(["loss_percent", "upstream_loss_percent"], 0 if is_connected else 100))

    def take_snapshot(self) -> None:
        self.process.send_signal(signal.SIGSTOP)
        shutil.copytree(self.disk_directory, self.snapshot_directory, symlinks=True)
        self.process.send_signal(signal.SIGCONT)

    def replace_disk(self) -> None:
        """Leaves the host with empty memory, and with its snapshot as its disk if it has one."""
        shutil.rmtree(self.shared_memory_directory)
        shutil.rmtree(self.disk_directory)
        if self.snapshot_directory.exists():
            self.snapshot_directory.rename(self.disk_directory)

    def query_ledger(self, *arguments: str) -> str:
        command = [VUORA_BINARY, "ledger", "--format=csv", *(arguments or ["--config", self.config_file])]
        return wait_until(lambda: run_program(*self.command_prefix, *command, check=False).stdout)

    def read_metrics(self) -> dict[str, int]:
        text = self.send_request("GET", "/metrics")[1]
        metrics = dict(re.findall(r'^(\w+)\{state="sent".*\} (\S+)$', text, re.MULTILINE))
        return {
            "gateway": self.gateway_id,
            "start_ns": self.start_ns,
            "datagram_count": int(float(metrics["vuora_ledger_datagrams"])),
            "wire_bytes": int(float(metrics["vuora_ledger_wire_bytes"])),
        }
