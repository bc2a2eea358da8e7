#pragma once

#include "core/protocol/codec.h"
#include "core/session/endpoint/common/reliable_channels.h"

namespace vuora {

/// Carries MediaRecord values on kMediaChannel, each behind its size.
class MediaChannel {
 public:
  /// A record of the largest camera frame is smaller.
  static constexpr std::size_t kMaxRecordSize = kMaxCameraFrameSize + 64;

  explicit MediaChannel(ReliableChannels& channels) : channels_(channels) {}

  /// Returns false, and writes nothing, if the channel's buffer has no room.
  bool write_record(const MediaRecord& record, Timestamp now);
  /// Returns the next complete record, which is valid until the next call.
  [[nodiscard]] std::optional<MediaRecord> read_record(Timestamp now);

  /// Both count from the start of the session. Bytes that a reset discards count as acknowledged.
  [[nodiscard]] std::uint64_t get_written_size() const { return written_size_; }
  [[nodiscard]] std::uint64_t get_acknowledged_size() const {
    return written_size_ - channels_.get_sender().get_unacknowledged_size(kMediaChannel);
  }
  [[nodiscard]] PayloadBytes get_unsent_size() const { return channels_.get_sender().get_unsent_size(kMediaChannel); }
  [[nodiscard]] PayloadRate estimate_rate() const { return channels_.get_sender().estimate_rate(kMediaChannel); }

 private:
  /// Reads until `input_` has `size` bytes, and returns whether it has.
  [[nodiscard]] bool fill_input(std::size_t size, Timestamp now);

  ReliableChannels& channels_;
  std::uint64_t written_size_ = 0;
  ByteVector input_;  // The current record, with its size.
  bool is_input_complete_ = false;
};

}  // namespace vuora
