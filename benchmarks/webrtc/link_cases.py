"""The links and the content on which the product and WebRTC are compared, and what a run records."""

import dataclasses
from typing import NamedTuple

from kernel_network import LinkSettings

FRAME_RATE = 60
WARM_UP_S = 10
# The sessions continue for this long after the measured interval, so that its last frames can arrive.
TAIL_S = 2


class Noise(NamedTuple):
    """The browser's picture. VP8 must reach the link's rate with it, at a quantizer that is at neither limit."""

    width: int
    height: int
    amplitude: float


class CapacityDip(NamedTuple):
    start_s: int
    end_s: int
    capacity_mbps: float


@dataclasses.dataclass(frozen=True)
class Case:
    link: LinkSettings
    session_count: int = 1
    duration_s: int = 40
    dip: CapacityDip | None = None
    is_static: bool = False
    udp_block_s: int | None = None  # When a firewall starts to drop the clients' UDP.
    max_mbps: float = 12
    kill_s: int | None = None  # When the first session's gateway is killed.
    shared_uplink_mbps: int | None = None  # If set, all sessions use one gateway with this uplink.

    def get_static_start_s(self) -> float:
        return WARM_UP_S / 2 if self.is_static else self.duration_s + 2 * TAIL_S

    def get_tick_offset_s(self, session_index: int) -> float:
        return session_index / self.session_count / FRAME_RATE

    def select_noise(self) -> Noise:
        is_slow = 0 < self.link.capacity_mbps / self.session_count <= 1
        return Noise(256, 144, 7) if is_slow else Noise(400, 224, 15)


class ShownFrame(NamedTuple):
    """Times are seconds from the run's start. At `complete_s`, the frame and all that it depends on had arrived."""

    tick_index: int
    size: int
    encoded_s: float
    complete_s: float


CLEAN_LINK = LinkSettings(capacity_mbps=20, delay_ms=20)
CASES = {
    "clean": Case(CLEAN_LINK),
    "loss": Case(dataclasses.replace(CLEAN_LINK, loss_percent=2, upstream_loss_percent=2)),
    "dip": Case(CLEAN_LINK, duration_s=60, dip=CapacityDip(start_s=15, end_s=25, capacity_mbps=5)),
    "policer": Case(LinkSettings(policer_mbps=10, policer_burst_kb=64, delay_ms=20)),
    "slow": Case(dataclasses.replace(CLEAN_LINK, capacity_mbps=0.512)),
    "distant": Case(dataclasses.replace(CLEAN_LINK, delay_ms=150)),
    "shared": Case(dataclasses.replace(CLEAN_LINK, capacity_mbps=4), session_count=4),
    "static": Case(CLEAN_LINK, is_static=True),
}
FAST_LINK = dataclasses.replace(CLEAN_LINK, capacity_mbps=50)
# For the browser client beside the native one, both on a LoopbackLink.
BROWSER_CASES = {
    "loss_12": CASES["loss"],
    "clean_25": Case(FAST_LINK, max_mbps=25),
    "loss_25": Case(dataclasses.replace(FAST_LINK, loss_percent=2, upstream_loss_percent=2), max_mbps=25),
    "steps_25": Case(CLEAN_LINK, max_mbps=25, dip=CapacityDip(start_s=15, end_s=25, capacity_mbps=4)),
    "kill_25": Case(FAST_LINK, max_mbps=25, duration_s=20, kill_s=15),
    "blocked_25": Case(FAST_LINK, max_mbps=25, duration_s=20, udp_block_s=0),
    "cut_25": Case(FAST_LINK, max_mbps=25, duration_s=20, udp_block_s=15),
    "many": Case(LinkSettings(), session_count=200, duration_s=20, max_mbps=1.5, shared_uplink_mbps=1_000),
    "overload": Case(LinkSettings(), session_count=400, duration_s=20, max_mbps=2, shared_uplink_mbps=600),
}
# For the system `vuora` alone.
TUNNEL_CASES = {
    f"tunnel_{name}": dataclasses.replace(BROWSER_CASES[name], udp_block_s=0) for name in ("clean_25", "loss_25")
}
ALL_CASES = CASES | BROWSER_CASES | TUNNEL_CASES
