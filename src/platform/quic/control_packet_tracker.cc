#include "platform/quic/control_packet_tracker.h"

#include <algorithm>

namespace vuora {
namespace {

constexpr std::size_t kMaxUnacknowledgedCount = 32;
/// A packet's identifier is its number, with its number space above this bit.
constexpr int kSpaceShift = 62;

/// Returns 0 for an Initial packet, 1 for a Handshake packet and 2 for the others (RFC 9000, section 17).
std::uint64_t get_number_space(std::uint8_t header_byte) {
  const int long_type = header_byte & 0xb0;
  return long_type == 0x80 ? 0 : long_type == 0xa0 ? 1 : 2;
}

/// Reads a variable-length integer (RFC 9000, section 16), which is below 2^62.
std::optional<std::uint64_t> read_quic_integer(ByteView& input) {
  const std::size_t size = input.empty() ? 1 : std::size_t{1} << (input.front() >> 6);
  if (input.size() < size) return input = {}, std::nullopt;
  std::uint64_t value = input.front() & 0x3f;
  for (const std::uint8_t byte : input.subspan(1, size - 1)) value = (value << 8) | byte;
  input = input.subspan(size);
  return value;
}

}  // namespace

void ControlPacketTracker::record_sealed_packet(std::uint8_t header_byte) {
  const std::uint64_t space = get_number_space(header_byte);
  sealed_packet_id_ = (space << kSpaceShift) | sealed_counts_.at(space)++;
}

void ControlPacketTracker::record_sent_payload(std::uint64_t packet_id, WireBytes size) {
  counters_.sent += {1, size};
  if (unacknowledged_.size() == kMaxUnacknowledgedCount) unacknowledged_.erase(unacknowledged_.begin());
  unacknowledged_.push_back({packet_id, size});
}

void ControlPacketTracker::add_counters(const QuicControlCounters& counters) {
  counters_.sent += counters.sent;
  counters_.delivered += counters.delivered;
}

void ControlPacketTracker::record_opened_packet(std::uint8_t header_byte, ByteView frames) {
  if (unacknowledged_.empty()) return;
  constexpr std::uint8_t kPingType = 1;  // It follows PADDING, and precedes the two types of ACK.
  frames = {std::ranges::find_if(frames, [](std::uint8_t type) { return type > kPingType; }), frames.end()};
  if (read_quic_integer(frames).value_or(0) / 2 != 1) return;
  std::uint64_t last_number = read_quic_integer(frames).value_or(0);
  std::ignore = read_quic_integer(frames);  // The delay.
  const std::uint64_t space_bits = get_number_space(header_byte) << kSpaceShift;
  for (std::uint64_t gap_count = read_quic_integer(frames).value_or(0);; --gap_count) {
    const std::optional<std::uint64_t> length = read_quic_integer(frames);
    if (!length || *length > last_number) return;
    const std::uint64_t first_number = last_number - *length;
    std::erase_if(unacknowledged_, [&](const SentPayload& payload) {
      if (payload.packet_id < (space_bits | first_number) || payload.packet_id > (space_bits | last_number))
        return false;
      counters_.delivered += {1, payload.size};
      return true;
    });
    const std::optional<std::uint64_t> gap = read_quic_integer(frames);
    if (gap_count == 0 || !gap || *gap + 2 > first_number) return;
    last_number = first_number - *gap - 2;
  }
}

}  // namespace vuora
