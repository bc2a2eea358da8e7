"""The sessions that run throughout, their links and their accounts."""

from dataclasses import dataclass, replace

from kernel_network import LinkSettings

GATEWAY_COUNT, ZONE_COUNT, UPLINK_MBPS = 6, 3, 24
PERMISSION_BITS = {"watch": 1, "listen": 2, "input": 4}


@dataclass(frozen=True)
class Features:
    """The settings of feature_end.cc."""

    video_mbps: float = 0.8
    keyframe_bytes: int = 20_000
    keyframe_interval: int = 0  # In ticks. With 0, only a grant causes a keyframe.
    monitor_count: int = 1
    ignores_targets: bool = False
    supports_reference_recovery: bool = False
    has_messages: bool = True  # Cursor, input, audio, camera and channels.


@dataclass(frozen=True)
class FleetGroup:
    name: str
    session_count: int
    features: Features
    link: LinkSettings
    transport: str = "native"  # Or a browser's: "webtransport" or "websocket".
    observers: tuple[tuple[str, str], ...] = ()  # The permissions and the transport of each.
    weights: tuple[int, ...] = (1,)  # Sessions take these in turn.


LAN = LinkSettings()
HOME = LinkSettings(capacity_mbps=50, upstream_mbps=10, delay_ms=10)
LOSSY = replace(HOME, capacity_mbps=4, loss_percent=2, upstream_loss_percent=2)
STORM = Features(9, 24_000, keyframe_interval=2, ignores_targets=True, has_messages=False)
SILENT = Features(0.3, has_messages=False)

# A group's name is also its account's.
GROUPS = [
    FleetGroup("agents", 2, Features(), HOME),
    FleetGroup("monitors", 2, Features(2, monitor_count=3), HOME),
    FleetGroup("recovering", 2, Features(2, monitor_count=2, supports_reference_recovery=True), LOSSY),
    FleetGroup("distant", 2, Features(2), replace(LOSSY, delay_ms=150)),
    FleetGroup("watched", 1, Features(monitor_count=2), HOME, observers=(("watch", "native"), ("listen", "native"))),
    FleetGroup("trained", 2, Features(), HOME, observers=(("watch,listen,input", "native"),)),
    FleetGroup("webtransport", 1, Features(monitor_count=2), HOME, "webtransport"),
    FleetGroup("websocket", 1, Features(), HOME, "websocket", observers=(("watch,input", "webtransport"),)),
    FleetGroup("large", 7, STORM, LAN, weights=(1, 2)),
    FleetGroup("capped", 3, STORM, LAN),
    FleetGroup("storms", 5, STORM, LAN, weights=(1, 2)),
    FleetGroup("limited", GATEWAY_COUNT + 1, SILENT, LAN),
]
LOGINS = FleetGroup("logins", 0, SILENT, LAN)
ACCOUNTS: dict[str, dict[str, int]] = {
    "large": {"weight": 2},
    "capped": {"weight": 4, "max_mbps": 4},
    "limited": {"weight": 1, "max_sessions": 1},
}
