#pragma once

// Identifiers, limits and enumerations that all three roles share. docs/protocol.md defines each enumerator.

#include <cstdint>

#include "core/base/enum.h"
#include "core/base/units.h"

namespace vuora {

using SessionId = std::uint64_t;
using GatewayId = std::uint32_t;
/// Random; names one client connection to one gateway, with its keys, sequence numbers and ledger records.
using ConnectionId = std::uint64_t;
/// Raised by the desktop at each activation. A connection has epoch 0 as a standby, and is activated at most once.
using Epoch = std::uint32_t;
using FrameIndex = std::uint64_t;
/// Names one of a session's video streams. All share one sequence of frame indexes.
using MonitorId = std::uint8_t;
inline constexpr MonitorId kMaxMonitorCount = 16;
/// Bit `n` stands for monitor `n`.
using MonitorMask = std::uint16_t;
/// In frames per second.
using FrameRate = std::uint32_t;

/// The time from capture after which a frame is neither sent nor shown.
inline constexpr Duration kFrameDeadline = 250ms;
inline constexpr PayloadBytes kMaxFrameSize{4'000'000};
/// x264 meets smaller budgets too, but the quality of a 1080p keyframe then collapses.
inline constexpr PayloadBytes kMinKeyframeBudget{3'000};
/// A frame may be predicted from a frame at most this many indexes before it.
inline constexpr FrameIndex kMaxReferenceDistance = 1'024;
/// The largest payload of a CursorUpdate or EndToEndMessage. It fits kBaseDatagramSize.
inline constexpr std::size_t kMaxMessagePayloadSize = 1'104;
inline constexpr std::uint32_t kMaxWeight = 100;

VUORA_ENUM(Role, desktop, client);

/// Why a frame was not shown.
VUORA_ENUM(LossReason, reference_lost, deadline_expired, shed, superseded, late, network_loss, client_socket_overflow,
           keyframe_too_large, frame_too_large, encoder_skipped, no_gateway, gateway_failed, session_moved,
           desktop_restarted, client_restarted, session_closed, unknown, connection_lost, authentication_failed,
           encoder_dropped);

/// Why the desktop raised the epoch.
VUORA_ENUM(MoveCause, session_start, connection_closed, gateway_silent, client_report, drain, overload, client_changed,
           desktop_restarted, client_disconnected, gateway_degraded, rebalance, count);

/// Why a connection was closed or refused.
VUORA_ENUM(CloseReason, session_closed, session_ended, session_revoked, token_expired, key_retired, replaced,
           session_moved, standby_released, peer_detached, gateway_stopping, idle_timeout, protocol_error,
           gateway_not_ready);

/// Whether a gateway takes another session. `congested` takes one, but a desktop prefers a gateway that is `available`.
VUORA_ENUM(Availability, available, congested, full, draining, degraded);

/// What limits a session's picture. `uplink_share` is a share of the configured uplink. `gateway_uplink` is an uplink
/// that loses traffic or carries less than configured. `cross_traffic` is another program's queue on the access link.
/// `desktop_link` is a stall of the stream from the desktop.
VUORA_ENUM(Bottleneck, none, encoder, uplink_share, access_link, client, gateway_uplink, gateway_cpu, cross_traffic,
           token_limit, desktop_link);

}  // namespace vuora
