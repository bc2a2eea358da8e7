#pragma once

#include <bitset>
#include <deque>
#include <map>

#include "core/session/endpoint/common/sealed_messages.h"

namespace vuora {

/// A channel holds at most this many unacknowledged bytes at its writer, and as many unread bytes at its reader.
inline constexpr std::size_t kChannelBufferSize = 2 << 20;
/// A sender stays less than this many segments ahead of the oldest one that is unacknowledged.
inline constexpr std::size_t kMaxUnorderedSegmentCount = 2'048;

using ChannelSet = std::bitset<kTotalChannelCount>;

/// Puts the segments of all reliable channels in order, and keeps their bytes until the application reads them.
class ChannelReceiver {
 public:
  /// Returns the channels that have new bytes.
  [[nodiscard]] ChannelSet handle_segment(const ChannelSegment& segment, Timestamp now);
  /// Returns the number of bytes copied to `output`. After the last byte before a reset, it returns nothing once.
  [[nodiscard]] std::optional<std::size_t> read_bytes(ChannelNumber channel, MutableByteView output, Timestamp now);
  /// Starts again with a new sender. Returns the channels on which the previous one had sent bytes.
  [[nodiscard]] ChannelSet reset_streams();

  [[nodiscard]] Timestamp get_next_timeout() const { return acknowledgment_time_; }
  [[nodiscard]] std::optional<ChannelAcknowledgment> poll_acknowledgment(Timestamp now);

 private:
  /// Offsets count the bytes from all senders.
  struct Stream {
    std::deque<std::uint8_t> unread_bytes;
    std::uint64_t read_offset = 0;
    std::uint64_t start_offset = 0;           // Of the current sender's first byte.
    std::deque<std::uint64_t> reset_offsets;  // Those that the application has not reached.

    [[nodiscard]] std::uint64_t get_end_offset() const { return read_offset + unread_bytes.size(); }
    /// Returns the offset of the current sender's first unread byte.
    [[nodiscard]] std::uint64_t get_window_offset() const { return std::max(read_offset, start_offset); }
  };

  struct UnorderedSegment {
    ChannelNumber channel = 0;
    ByteVector data;
  };

  void schedule_acknowledgment(Timestamp now);

  std::map<ChannelNumber, Stream> streams_;
  std::map<std::uint64_t, UnorderedSegment> unordered_segments_;
  std::uint64_t next_index_ = 0;
  Timestamp echoed_send_time_;
  Timestamp receive_time_;
  Timestamp acknowledgment_time_ = kNever;
  Timestamp earliest_acknowledgment_time_ = Timestamp::min();
};

}  // namespace vuora
