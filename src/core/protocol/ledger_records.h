#pragma once

// The two records of a connection. Each has one writer and cumulative counters, so copies merge by highest version.
// Both are trivially copyable. Their encoding is part of the wire and disk formats.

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
inline constexpr std::uint8_t kRecordFormatVersion = 2;

/// A field that encodings before format version `Version` lack.
template <int Version, typename Value>
struct AddedField {
  static constexpr int kFirstVersion = Version;

  Value value;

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
  Traffic retransmitted;  // Part of `sent`, as are the next two.
  Traffic parity;
  Traffic probes;

  bool operator==(const TransportCounters&) const = default;
};

struct GatewayRecord {
  ConnectionIdentity identity;
  std::uint64_t version = 0;
  bool is_closed = false;  // The gateway sends nothing more, so `transport.sent` is final.
  MoveCause activation_cause = MoveCause::session_start;
  TransportCounters transport;
  EnumArray<Bottleneck, std::uint32_t> bottleneck_seconds;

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

  bool operator==(const ClientRecord&) const = default;
};

}  // namespace vuora
