#pragma once

// The two records of a connection. Each has one writer and cumulative counters, so copies merge by highest version.
// Both are trivially copyable. Their encoding is part of the wire and disk formats.

#include <optional>

#include "core/protocol/audio_counters.h"
#include "core/protocol/types.h"

namespace vuora {

struct Traffic {
  std::int64_t datagram_count = 0;
  WireBytes wire_bytes;

  constexpr bool operator==(const Traffic&) const = default;
  constexpr Traffic operator+(Traffic other) const {
    return {datagram_count + other.datagram_count, wire_bytes + other.wire_bytes};
  }
  constexpr Traffic operator-(Traffic other) const {
    return {datagram_count - other.datagram_count, wire_bytes - other.wire_bytes};
  }
  constexpr Traffic& operator+=(Traffic other) { return *this = *this + other; }
  constexpr Traffic& operator-=(Traffic other) { return *this = *this - other; }
};

/// Why a sent datagram did not reach the client.
VUORA_ENUM(DropCause, network_loss, client_socket_overflow, unknown);

/// Why a datagram never left the gateway.
VUORA_ENUM(DiscardCause, deadline_expired, shed, reference_lost, superseded, keyframe_too_large, frame_too_large,
           send_buffer_full, message_rate_limit, connection_closed);

struct ConnectionIdentity {
  ConnectionId connection_id = 0;
  SessionId session_id = 0;
  GatewayId gateway_id = 0;
  Epoch epoch = 0;

  bool operator==(const ConnectionIdentity&) const = default;
};

/// The version of the records' encoding. Logs and archives store it with each record.
inline constexpr std::uint8_t kRecordFormatVersion = 4;

/// Determines which fields and counters the records of a release have.
struct RecordLayout {
  std::uint8_t format_version = kRecordFormatVersion;
  std::uint8_t drop_cause_count = kEnumSize<DropCause>;
  std::uint8_t discard_cause_count = kEnumSize<DiscardCause>;
  std::uint8_t bottleneck_count = kEnumSize<Bottleneck>;
  std::uint8_t loss_reason_count = kEnumSize<LossReason>;

  bool operator==(const RecordLayout&) const = default;
};

inline constexpr RecordLayout kFormat2Layout{.format_version = 2,
                                             .drop_cause_count = 3,
                                             .discard_cause_count = 9,
                                             .bottleneck_count = 5,
                                             .loss_reason_count = 18};

inline constexpr RecordLayout kFormat3Layout{.format_version = 3,
                                             .drop_cause_count = 3,
                                             .discard_cause_count = 9,
                                             .bottleneck_count = 9,
                                             .loss_reason_count = 20};

/// A field that encodings before format version `Version` lack.
template <int Version, typename Value>
struct AddedField {
  static constexpr int kFirstVersion = Version;

  Value value{};

  bool operator==(const AddedField&) const = default;
};

/// What the client has observed of the gateway's datagrams. `covered - received` is the loss.
struct ReceiveCounters {
  Traffic covered;     // Everything that the gateway sent up to the highest sequence number received.
  Traffic received;    // Distinct, authentic datagrams.
  Traffic overflowed;  // The part of the loss that the client's socket buffer caused.
  /// The part that may only be late, or that an overflow not yet revealed may have caused.
  AddedField<2, Traffic> unsettled;

  bool operator==(const ReceiveCounters&) const = default;
};

struct TransportCounters {
  Traffic sent;                             // Accepted by the kernel.
  ReceiveCounters confirmed;                // From the client's newest feedback.
  EnumArray<DropCause, Traffic> recovered;  // Lost, then replaced by a retransmission or parity.
  EnumArray<DiscardCause, Traffic> discarded;
  /// Each datagram and byte of `sent` is in exactly one of the next six counters. Messages in a frame's datagram count
  /// only with their bytes.
  Traffic retransmitted;
  Traffic parity;
  Traffic probes;
  AddedField<3, Traffic> video;     // The first transmission of a frame's data.
  AddedField<3, Traffic> messages;  // Cursor, audio, heartbeats and other control messages.
  AddedField<3, Traffic> channels;  // Data of reliable channels.
  /// The datagrams in the sender's history that no feedback has covered. It is counted apart from `sent` and
  /// `confirmed`, so an error in any of the three unbalances the ledger. Unset once the history has overflowed.
  AddedField<3, std::optional<Traffic>> unreported;

  bool operator==(const TransportCounters&) const = default;
};

/// The packets that QUIC has sent for itself, mostly its handshake. They have no sequence number, so no counter of
/// TransportCounters includes them.
struct QuicControlCounters {
  Traffic sent;
  Traffic delivered;  // The browser's QUIC stack acknowledged it.

  bool operator==(const QuicControlCounters&) const = default;
};

/// What a connection's epochs mean for its session. It usually encodes in one byte.
struct ActivationSummary {
  bool is_observer = false;      // They are not the session's start and moves.
  bool is_reroute_only = false;  // None has been a start or a move, so the record's `activation_cause` is void.
  MoveCause return_cause{};      // Of the last move, if that is not the first.
  /// Reroutes, and returns for any cause. The record covers all activations, and its identity has the last one's epoch.
  std::uint32_t reroute_count = 0;
  /// That epoch minus those of the first start or move, and of the last.
  std::uint16_t first_move_offset = 0;
  std::uint16_t last_move_offset = 0;

  using Packed = std::uint64_t;
  static constexpr std::uint32_t kMaxRerouteCount = (1U << 24) - 1;

  bool operator==(const ActivationSummary&) const = default;
  [[nodiscard]] Packed pack_members() const {
    return (Packed{last_move_offset} << 48) | (Packed{first_move_offset} << 32) |
           (static_cast<Packed>(return_cause) << 26) | (Packed{std::min(reroute_count, kMaxRerouteCount)} << 2) |
           (is_reroute_only ? 2 : 0) | (is_observer ? 1 : 0);
  }
  [[nodiscard]] static ActivationSummary unpack_members(Packed packed) {
    return {.is_observer = (packed & 1) != 0,
            .is_reroute_only = (packed & 2) != 0,
            .return_cause = static_cast<MoveCause>(std::min<Packed>((packed >> 26) % 64, kEnumSize<MoveCause> - 1)),
            .reroute_count = static_cast<std::uint32_t>(packed >> 2) & kMaxRerouteCount,
            .first_move_offset = static_cast<std::uint16_t>(packed >> 32),
            .last_move_offset = static_cast<std::uint16_t>(packed >> 48)};
  }
};

struct GatewayRecord {
  ConnectionIdentity identity;
  std::uint64_t version = 0;
  bool is_closed = false;  // The gateway sends nothing more, so `transport.sent` is final.
  MoveCause activation_cause = MoveCause::session_start;
  TransportCounters transport;
  EnumArray<Bottleneck, std::uint32_t> bottleneck_seconds;
  AddedField<3, Traffic> upstream_channels;  // Channel data forwarded to the desktop. It is not part of `sent`.
  AddedField<4, std::optional<CloseReason>> close_reason;
  AddedField<4, ActivationSummary> activations;
  AddedField<4, std::optional<QuicControlCounters>> quic_control;

  bool operator==(const GatewayRecord&) const = default;
};

struct ClientRecord {
  ConnectionIdentity identity;
  std::uint64_t version = 0;
  bool is_closed = false;  // The client receives nothing more.
  ReceiveCounters counters;
  std::uint64_t shown_frame_count = 0;
  EnumArray<LossReason, std::uint64_t> lost_frame_counts;
  std::uint32_t observed_seconds = 0;
  std::uint32_t smooth_seconds = 0;
  AddedField<4, AudioCounters> downstream_audio;
  AddedField<4, AudioCounters> upstream_audio;
  /// The connection or its desktop has ended before that desktop reported the last audio frames.
  AddedField<4, bool> may_lack_upstream_audio;

  bool operator==(const ClientRecord&) const = default;
};

}  // namespace vuora
