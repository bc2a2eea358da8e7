"""Hosts in network namespaces, joined by links that the kernel shapes, polices, cuts and counts. It needs root.

    host --(delay line)-- the link's own namespace: shapers and loss --(policer)-- router

No namespace has a route to any address outside this network.
"""

import contextlib
import ctypes
import dataclasses
import fcntl
import json
import os
import struct
import subprocess
from pathlib import Path

from lab import run_program

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
TAP_FLAGS = 0x1002  # IFF_TAP | IFF_NO_PI
# The command after this prefix is the init process of new namespaces, so its exit ends all that it started.
ISOLATION_PREFIX = [
    *("unshare", "--mount", "--net", "--ipc", "--pid", "--fork", "--mount-proc", "--kill-child"),
    *("sh", "-ec", 'mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /dev/shm; exec "$@"', "sh"),
]
PUBLIC_SUBNET = "198.18"
INTERNAL_SUBNET = "198.19"
# The Ethernet header, checksum, preamble and gap. A qdisc sees only the header.
ETHERNET_OVERHEAD_BYTES = 38
ETHERNET_HEADER_BYTES = 14
MAX_WIRE_BYTES = 1500 + ETHERNET_OVERHEAD_BYTES
# Equal addresses make ARP unnecessary. With gso_max_segs 1, every rule and qdisc sees single packets.
DEVICE_OPTIONS = "address 02:00:00:00:00:01 arp off gso_max_segs 1 up"
LIBC = ctypes.CDLL(None, use_errno=True)


@contextlib.contextmanager
def enter_network_namespace(name=None):
    """Moves the calling thread to the namespace `name`, or a new one. Its new processes and sockets stay there."""
    with Path("/proc/thread-self/ns/net").open("rb") as previous_namespace:
        try:
            if name:
                with Path("/run/netns", name).open("rb") as namespace:
                    assert LIBC.setns(namespace.fileno(), CLONE_NEWNET) == 0, os.strerror(ctypes.get_errno())
            else:
                assert LIBC.unshare(CLONE_NEWNET) == 0, os.strerror(ctypes.get_errno())
                run_ip("link set lo up")
            yield
        finally:
            assert LIBC.setns(previous_namespace.fileno(), CLONE_NEWNET) == 0


def run_ip(*commands):
    run_program("ip", "-batch", "-", input="\n".join(commands))


def compile_program(source_path, output_directory, *flags):
    program = Path(output_directory, source_path.stem)
    run_program("c++", "-std=c++20", "-O1", "-Wall", "-Wextra", "-Werror", source_path, "-o", program, *flags)
    return program


def compile_delay_line(output_directory):
    return compile_program(Path(__file__).with_name("delay_line.cc"), output_directory)


@dataclasses.dataclass(frozen=True)
class LinkSettings:
    """Rates count wire bytes, and 0 is unlimited. `upstream_*` applies to what the host sends, `delay_ms`, `queue_ms`
    and `mtu` to each direction, and the rest to what the host receives. A loss of 100% is a cut."""

    capacity_mbps: float = 0
    upstream_mbps: float = 0
    queue_ms: float = 100
    shaper_burst_kb: float = 0
    upstream_burst_kb: float = 0
    policer_mbps: float = 0
    policer_burst_kb: float = 64
    loss_percent: float = 0
    upstream_loss_percent: float = 0
    delay_ms: float = 0
    mtu: int = 1500


class Host:
    def __init__(self, name):
        self.name = name
        run_ip(f"netns add {name}")
        with self.enter_namespace():
            run_ip("link set lo up")
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
            Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")

    def enter_namespace(self):
        return enter_network_namespace(self.name)

    def run_program(self, *command, **options):
        with self.enter_namespace():
            return run_program(*command, **options)

    def run_ip(self, *commands):
        with self.enter_namespace():
            run_ip(*commands)

    def start_process(self, *command, **options):
        with self.enter_namespace():
            return subprocess.Popen([*map(str, command)], **options)

    def open_tap(self, device):
        with self.enter_namespace():
            descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", device.encode(), TAP_FLAGS))
        return descriptor

    def count_arrivals(self, device, address_pairs):
        """Creates the counters of the (source, destination) pairs now. The kernel creates any other at its first
        packet, which fails silently while real-time processes keep it from refilling its per-CPU memory."""
        elements = ", ".join(
            f"{source} . {destination} . {protocol} counter"
            for source, destination in address_pairs
            for protocol in ("udp", "tcp")
        )
        rules = f"""table ip {device} {{
            set flows {{ type ipv4_addr . ipv4_addr . inet_proto; flags dynamic; elements = {{ {elements} }}; }}
            chain arrivals {{
                type filter hook prerouting priority 0
                iif {device} add @flows {{ ip saddr . ip daddr . ip protocol counter }}
            }}
        }}"""
        self.run_program("nft", rules)

    def read_arrivals(self, device):
        listing = json.loads(self.run_program("nft", "--json", f"list set ip {device} flows").stdout)
        return [
            dict(
                zip(("source", "destination", "protocol"), flow["val"]["concat"], strict=True),
                packet_count=flow["counter"]["packets"],
                wire_bytes=flow["counter"]["bytes"] + ETHERNET_OVERHEAD_BYTES * flow["counter"]["packets"],
            )
            for flow in (element["elem"] for element in listing["nftables"][1]["set"]["elem"])
            if flow["counter"]["packets"]
        ]

    def set_token_bucket(self, device, rate_mbps, burst_bytes, queue_bytes):
        qdisc = (
            f"handle 1: tbf rate {rate_mbps * 1e6:.0f}bit burst {burst_bytes:.0f} limit {queue_bytes:.0f}"
            f" overhead {ETHERNET_OVERHEAD_BYTES - ETHERNET_HEADER_BYTES}"
        )
        self.run_program(*f"tc qdisc replace dev {device} root {qdisc if rate_mbps else 'handle 2: pfifo'}".split())


class Link:
    """Joins `host` to the router. The host's end is `device`, with `address`."""

    def __init__(self, network, host, subnet, settings):
        number = len(network.links) + 1
        self.host, self.router = host, network.router
        self.device, self.address = f"link{number}", f"{subnet}.{number}.2"
        self.middle = Host(self.device)
        self.middle.run_ip(f"link add to_router type veth peer name {self.device} netns {self.router.name}")
        if settings.delay_ms:
            network.start_delay_line(settings.delay_ms, [self.middle.open_tap("to_host"), host.open_tap(self.device)])
        else:
            self.middle.run_ip(f"link add to_host type veth peer name {self.device} netns {host.name}")
        self.router.run_ip(
            f"link set dev {self.device} {DEVICE_OPTIONS}",
            f"route add {subnet}.{number}.0/24 dev {self.device} src {subnet}.0.1",
        )
        self.middle.run_ip(
            f"link set to_router {DEVICE_OPTIONS}",
            f"link set to_host mtu {settings.mtu} {DEVICE_OPTIONS}",
            f"address add {subnet}.{number}.1 dev to_router",
            f"route add {self.address} dev to_host",
            f"route add {subnet}.0.0/16 dev to_router",
        )
        host.run_ip(
            f"link set dev {self.device} mtu {settings.mtu} {DEVICE_OPTIONS}",
            f"address add {self.address} dev {self.device}",
            f"route add {subnet}.0.0/16 dev {self.device}",
        )
        peer_addresses = [f"{subnet}.0.1", *(f"{subnet}.{index}.2" for index in range(1, 256))]
        self.middle.count_arrivals("to_host", [(self.address, address) for address in peer_addresses])
        host.count_arrivals(self.device, [(address, self.address) for address in peer_addresses])
        self.settings = LinkSettings(delay_ms=settings.delay_ms, mtu=settings.mtu)
        self.change_settings(**dataclasses.asdict(settings))

    def change_settings(self, **values):
        """Changes any fields of LinkSettings except `delay_ms` and `mtu`. Queued packets stay."""
        changed = {key for key, value in values.items() if value != getattr(self.settings, key)}
        assert not changed & {"delay_ms", "mtu"}, "delay_ms and mtu are constant"
        settings = self.settings = dataclasses.replace(self.settings, **values)
        if changed & {"loss_percent", "upstream_loss_percent"}:
            self.apply_loss()
        if changed & {"capacity_mbps", "queue_ms", "shaper_burst_kb"}:
            self.apply_shaper("to_host", settings.capacity_mbps, settings.shaper_burst_kb)
        if changed & {"upstream_mbps", "queue_ms", "upstream_burst_kb"}:
            self.apply_shaper("to_router", settings.upstream_mbps, settings.upstream_burst_kb)
        if changed & {"policer_mbps", "policer_burst_kb"}:
            # The bucket of nftables' limit holds at least a second, so the policer is a tbf that queues one packet.
            burst_bytes = settings.policer_burst_kb * 1000
            self.router.set_token_bucket(self.device, settings.policer_mbps, burst_bytes, MAX_WIRE_BYTES)

    def apply_shaper(self, device, rate_mbps, burst_kb):
        bytes_per_ms = rate_mbps * 125
        # With a smaller bucket, the latency of tbf's timer lowers the rate.
        burst_bytes = max(burst_kb * 1000, 2 * MAX_WIRE_BYTES, bytes_per_ms / 2)
        queue_bytes = max(bytes_per_ms * self.settings.queue_ms, MAX_WIRE_BYTES)
        self.middle.set_token_bucket(device, rate_mbps, burst_bytes, queue_bytes)

    def apply_loss(self):
        percentages = {"to_host": self.settings.loss_percent, "to_router": self.settings.upstream_loss_percent}
        commands = ["table ip loss { chain drops { type filter hook forward priority 0; }; }", "flush table ip loss"]
        commands += [
            f"add rule ip loss drops oif {device} numgen random mod 10000 <= {round(percent * 100) - 1} drop"
            for device, percent in percentages.items()
            if percent
        ]
        self.middle.run_program("nft", "\n".join(commands))

    def read_sent_counts(self):
        """Returns source, destination, protocol, packet_count and wire_bytes of what the host sent, before any loss."""
        return self.middle.read_arrivals("to_host")

    def read_received_counts(self):
        """Returns the same for what reached the host."""
        return self.host.read_arrivals(self.device)


class KernelNetwork:
    """The router has the address SUBNET.0.1 in each subnet. The delay lines append to `lateness_path`."""

    def __init__(self, delay_line_program, lateness_path):
        assert os.getpid() == 1, "start this process with ISOLATION_PREFIX, which removes the network at its exit"
        self.delay_line_program, self.lateness_path = delay_line_program, lateness_path
        self.links = []
        self.router = Host("router")
        self.router.run_ip(*(f"address add {subnet}.0.1 dev lo" for subnet in (PUBLIC_SUBNET, INTERNAL_SUBNET)))

    def add_link(self, host, settings, subnet=PUBLIC_SUBNET):
        """A host may have one link in each subnet, and a network at most 255 links."""
        self.links.append(Link(self, host, subnet, settings))
        return self.links[-1]

    def start_delay_line(self, delay_ms, descriptors):
        command = ["chrt", "--fifo", 10, self.delay_line_program, round(delay_ms * 1e6), *descriptors]
        with self.lateness_path.open("a") as output:
            self.router.start_process(*command, pass_fds=descriptors, stdout=output)
        for descriptor in descriptors:
            os.close(descriptor)
