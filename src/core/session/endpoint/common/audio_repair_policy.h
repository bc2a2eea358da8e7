#pragma once

#include "core/session/endpoint/common/sealed_messages.h"

namespace vuora {

/// Chooses the redundancy of one direction's audio from the receiver's reports. See journal/voice-repair.md.
class AudioRepairPolicy {
 public:
  /// With the other messages, this stays under the gateway's limit of 1 Mbit/s.
  static constexpr WireRate kMaxAudioRate = WireRate::from_mbps(0.9);

  /// Returns false for a report that a newer one has overtaken.
  bool handle_report(const AudioReport& report, Timestamp now);
  void set_limits(const AudioLimits& limits);

  /// Returns how many packets should follow a frame within its repair window, so that one of them arrives.
  [[nodiscard]] int get_repeat_count() const { return repeat_count_; }
  /// Returns the rate of all audio beyond which nothing is repeated.
  [[nodiscard]] WireRate get_max_rate() const { return std::min(limits_.max_rate, congestion_limit_); }

 private:
  void update_repeat_count();

  AudioLimits limits_;
  AudioPacketCounts reported_;
  std::optional<Timestamp> report_time_;
  // Exponentially decayed sums.
  double packet_count_ = 0;
  double lost_count_ = 0;
  double burst_count_ = 0;
  double prior_packet_count_ = 100;  // The weight of AudioLimits::loss_per_million.
  WireRate congestion_limit_ = kMaxAudioRate;
  int repeat_count_ = 0;
};

}  // namespace vuora
