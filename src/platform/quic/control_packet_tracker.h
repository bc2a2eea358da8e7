#pragma once

#include <array>
#include <vector>

#include "core/base/bytes.h"
#include "core/protocol/ledger_records.h"

namespace vuora {

/// Counts the UDP payloads that QUIC sends for itself, and finds those that the peer acknowledges. ngtcp2 reports
/// neither, so this reads the packets before their encryption and after their decryption.
class ControlPacketTracker {
 public:
  /// Call for every packet that is sealed, with the first byte of its header.
  void record_sealed_packet(std::uint8_t header_byte);
  /// Returns the identifier of a UDP payload whose last packet was just sealed.
  [[nodiscard]] std::uint64_t get_sealed_packet_id() const { return sealed_packet_id_; }
  void record_sent_payload(std::uint64_t packet_id, WireBytes size);
  /// Adds payloads that were sent before the connection existed.
  void add_counters(const QuicControlCounters& counters);
  /// Applies the ACK frame at the start of `frames`, if there is one.
  void record_opened_packet(std::uint8_t header_byte, ByteView frames);

  /// Returns what was added since the previous call.
  [[nodiscard]] QuicControlCounters take_counters() { return std::exchange(counters_, {}); }

 private:
  struct SentPayload {
    std::uint64_t packet_id = 0;
    WireBytes size;
  };

  std::array<std::uint64_t, 3> sealed_counts_{};  // By packet number space.
  std::uint64_t sealed_packet_id_ = 0;
  std::vector<SentPayload> unacknowledged_;  // Oldest first.
  QuicControlCounters counters_;
};

}  // namespace vuora
