#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "core/session/endpoint/common/channel_pacer.h"
#include "core/session/endpoint/common/channel_receiver.h"

namespace vuora {

/// Divides the bytes of all reliable channels into segments, and retransmits each until the other end acknowledges it.
/// The channels are served round-robin, and one whose reader is slow blocks no other.
class ChannelSender {
 public:
  explicit ChannelSender(const ChannelPacer::Profile& profile) : profile_(profile), pacer_(profile) {}

  /// Returns how many leading bytes of `data` fit the kChannelBufferSize that may be unacknowledged.
  [[nodiscard]] std::size_t write_bytes(ChannelNumber channel, ByteView data, Timestamp now);
  [[nodiscard]] std::size_t get_unacknowledged_size(ChannelNumber channel) const;
  [[nodiscard]] PayloadBytes get_unsent_size(ChannelNumber channel) const;
  /// Returns the rate at which `channel` could send now, in turns with the others that have unsent bytes.
  [[nodiscard]] PayloadRate estimate_rate(ChannelNumber channel) const;
  /// See ChannelPacer::record_camera_segment.
  void set_camera_channel(ChannelNumber channel) { camera_channel_ = channel; }
  [[nodiscard]] bool is_used(ChannelNumber channel) const { return streams_.contains(channel); }

  void handle_acknowledgment(const ChannelAcknowledgment& acknowledgment, Timestamp now);
  /// Retransmits every unacknowledged segment on a new path, whose round trip is about `round_trip`.
  void restart_transmission(Duration round_trip, Timestamp now);

  /// Returns when poll_segment must be called.
  [[nodiscard]] Timestamp get_next_timeout() const { return std::min(poll_time_, retransmission_time_); }
  /// Returns the next segment to send, if one is due. Its data is valid until the next call of another method.
  [[nodiscard]] std::optional<ChannelSegment> poll_segment(Timestamp now);

 private:
  struct Stream {
    std::deque<std::uint8_t> unsent_bytes;
    std::uint64_t sent_size = 0;
    std::uint64_t acknowledged_size = 0;
    std::uint64_t read_size = 0;  // By the other end's application.

    [[nodiscard]] std::size_t get_sendable_size() const;
  };

  struct Segment {
    ChannelNumber channel = 0;
    ByteVector data;
    bool is_acknowledged = false;
    int transmission_count = 0;
  };

  struct Transmission {
    std::uint64_t index = 0;
    Timestamp send_time;
    std::size_t in_flight_count = 0;     // Including this one.
    Timestamp overtaking_time = kNever;  // When a later transmission was first acknowledged.
  };

  void mark_acknowledged(const ChannelAcknowledgment& acknowledgment);
  [[nodiscard]] bool is_acknowledged(std::uint64_t index) const;
  void handle_retransmission_timeout();
  /// Returns a channel that has bytes in no segment yet.
  [[nodiscard]] std::optional<ChannelNumber> find_blocked_channel() const;
  /// Queues a segment from the next channel that may send. Returns false if there is none.
  [[nodiscard]] bool create_segment();
  void start_retransmission_timer(Timestamp now);

  ChannelPacer::Profile profile_;
  ChannelPacer pacer_;
  std::map<ChannelNumber, Stream> streams_;
  ChannelNumber last_channel_ = 0;
  std::optional<ChannelNumber> camera_channel_;
  std::deque<Segment> segments_;
  std::uint64_t base_index_ = 0;            // Of segments_.front().
  std::set<std::uint64_t> queued_indexes_;  // Of the segments that are lost or not yet sent.
  std::deque<Transmission> in_flight_;      // In order of sending.
  Timestamp pacing_time_ = Timestamp::min();
  Timestamp poll_time_ = kNever;
  Timestamp retransmission_time_ = kNever;
};

}  // namespace vuora
