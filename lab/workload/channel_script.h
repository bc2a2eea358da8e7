#pragma once

#include "core/session/endpoint/common/reliable_channels.h"
#include "lab/workload/frame_source.h"
#include "lab/workload/session_script.h"

namespace vuora {

/// Offers a group's `channel_rate` on one reliable channel, verifies what the other end writes, and records both.
/// A stream starts with its id, from which all its other bytes follow. Times count from the scenario's time 0.
class ChannelScript {
 public:
  /// `script` must outlive this object.
  explicit ChannelScript(const SessionScript& script) : script_(script) { start_written_stream(); }

  /// Starts the offer at `time`. Later calls have no effect.
  void start_writing(Duration time);
  [[nodiscard]] Duration get_next_tick() const { return next_tick_; }
  /// Offers the bytes of a tick that is due at `time`. What the channel refuses is not offered again.
  void write_due_bytes(ReliableChannels& channels, Duration time, Timestamp protocol_time);
  void read_bytes(ReliableChannels& channels, Duration time, Timestamp protocol_time);

 private:
  struct Stream {
    std::uint64_t id = 0;
    std::uint64_t size = 0;
  };

  void start_written_stream();
  void record_acknowledged_size(const ReliableChannels& channels, Duration time);
  void record_stage(const Stream& stream, ChannelStage stage, Duration time, bool is_corrupt = false);

  const SessionScript& script_;
  bool is_started_ = false;
  Duration next_tick_ = kNoTick;
  double offered_size_ = 0;  // The fraction of a byte that earlier ticks left.
  Stream written_;
  Stream acknowledged_;  // The prefix of `written_` in the last `acknowledged` row.
  Stream read_;
};

}  // namespace vuora
