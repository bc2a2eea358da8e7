"""The description of one run: its sessions, their links and the fleet."""

from dataclasses import dataclass

from kernel_network import LinkSettings


@dataclass(frozen=True)
class Workload:
    """The settings of recording_end.cc. Every session also carries cursor updates and input."""

    video_mbps: float
    keyframe_bytes: int = 100_000
    keyframe_interval: int = 0  # In ticks. With 0, only a grant causes a keyframe.
    ignores_targets: bool = False
    supports_reference_recovery: bool = False
    has_audio: bool = False
    channel_mbps: float = 0


@dataclass(frozen=True)
class Group:
    name: str
    session_count: int
    workload: Workload
    link: LinkSettings
    weight: int = 1
    shares_link: bool = False
    firewall_rule: str = ""  # An nftables rule for each packet that leaves the link, in either direction.
    starts_late: bool = False  # The scenario's script starts it.
    is_light: bool = False  # It needs little of its share and of a lossless link, so nothing may freeze it.


@dataclass(frozen=True)
class Scenario:
    groups: list[Group]
    gateway_count: int = 3
    uplink_mbps: float = 30
    thread_count: int = 1
    has_etcd: bool = False  # It replaces the static list.
