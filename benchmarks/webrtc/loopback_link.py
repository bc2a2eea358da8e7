"""An access link between the gateways and the clients of one host, so that a browser connects only to 127.0.0.1.

    gateway's socket -> gateway_side --(delay line)-- client_side -> to_host --(veth)-- to_router -> client's socket

Routing rules send the packets of the client ports along that path, and their answers along the reverse one.
"""

import dataclasses
from pathlib import Path

from kernel_network import DEVICE_OPTIONS, Host, KernelNetwork, Link, LinkSettings

LOOPBACK_ADDRESS = "127.0.0.1"
CLIENT_PORTS = (7401, 7411)


class LoopbackLink(Link):
    """Has no policer. With default `settings`, packets take the kernel's own loopback path and are not counted."""

    def __init__(self, network: KernelNetwork, settings: LinkSettings) -> None:
        self.host = self.middle = Host("loopback")
        self.address = LOOPBACK_ADDRESS
        self.settings = LinkSettings(delay_ms=settings.delay_ms)
        if settings == LinkSettings():
            return
        with self.host.enter_namespace():
            for option in ("route_localnet", "accept_local"):
                Path("/proc/sys/net/ipv4/conf/all", option).write_text("1")
            # The kernel does not forward a packet for which it has already found a socket.
            Path("/proc/sys/net/ipv4/ip_early_demux").write_text("0")
        network.start_delay_line(
            settings.delay_ms, [self.host.open_tap(tap) for tap in ("gateway_side", "client_side")]
        )
        ports = "-".join(map(str, CLIENT_PORTS))
        next_devices = {
            f"iif lo sport {ports}": "gateway_side",
            # A dead gateway's ICMP errors must not overtake its last datagrams: Chromium closes QUIC at the first.
            "iif lo ipproto icmp": "gateway_side",
            "iif client_side": "to_host",
            f"iif lo dport {ports}": "client_side",
            "iif gateway_side": "to_router",
        }
        commands = ["link add to_host type veth peer name to_router", "rule add pref 9 table local", "rule del pref 0"]
        for table, (selector, device) in enumerate(next_devices.items(), start=1):
            commands += [f"link set dev {device} {DEVICE_OPTIONS}", f"rule add pref {table} {selector} table {table}"]
            commands.append(f"route add default dev {device} src {LOOPBACK_ADDRESS} table {table}")
        self.host.run_ip(*commands)
        for device in ("client_side", "gateway_side"):
            self.host.count_arrivals(device, [(LOOPBACK_ADDRESS, LOOPBACK_ADDRESS)])
        self.change_settings(**dataclasses.asdict(settings))

    def count_downstream_bytes(self) -> int:
        """Return the wire bytes that the gateways have sent to clients, before any loss."""
        return sum(flow["wire_bytes"] for flow in self.host.read_arrivals("client_side"))

    def read_sent_counts(self) -> list[dict[str, int]]:
        """Return the flows of both directions."""
        return [flow for device in ("client_side", "gateway_side") for flow in self.host.read_arrivals(device)]
