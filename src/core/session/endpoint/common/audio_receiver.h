#pragma once

#include "core/session/endpoint/common/sealed_messages.h"

namespace vuora {

/// Takes each audio frame once and in order from packets that repeat them, and measures the packets for their sender.
class AudioReceiver {
 public:
  /// `queue_delay` is the packet's transit beyond the lowest one. Returns how many leading frames are not new.
  [[nodiscard]] std::size_t accept_packet(const AudioPacket& packet, Duration queue_delay, Timestamp now);
  /// Another instance has replaced the sender. get_counters continues, and the reports' counts restart from 0.
  void reset_sender();
  /// Accepts no more frames, which makes the next report final. Returns whether the sender needs that report.
  [[nodiscard]] bool stop_reception();

  [[nodiscard]] Timestamp get_next_timeout() const { return report_time_; }
  /// Call at get_next_timeout. The report's limits are unset.
  [[nodiscard]] AudioReport create_report(Timestamp now);
  [[nodiscard]] const AudioCounters& get_counters() const { return report_.frames; }

 private:
  void record_packet(const AudioPacket& packet, Duration queue_delay, Timestamp now);

  AudioReport report_;
  AudioCounters previous_senders_counters_;
  std::optional<std::uint64_t> next_index_;
  std::optional<std::uint64_t> next_sequence_;
  Timestamp last_arrival_time_;
  Duration last_queue_delay_{};
  Duration min_queue_delay_ = Duration::max();  // Since the last report.
  Duration jitter_{};
  Timestamp last_repair_time_ = Timestamp::min();  // When a packet was last lost or had a copy.
  Timestamp last_report_time_ = Timestamp::min();
  Timestamp report_time_ = kNever;
};

}  // namespace vuora
