#pragma once

#include <vector>

#include "core/base/token_bucket.h"
#include "core/session/endpoint/common/audio_repair_policy.h"

namespace vuora {

/// Numbers audio frames, and on a lossy path repeats each within kRepairWindow: in the packets of the next frames,
/// and in repair packets between them. Every packet starts at the oldest frame, so the receiver never waits.
/// A packet's `send_time` is on the local clock, and its payloads are valid until the next call.
class AudioSender {
 public:
  /// Leaves 3 ms of the 40 ms that repair may add for a late timer.
  static constexpr Duration kRepairWindow = 37ms;

  [[nodiscard]] AudioPacket create_packet(ByteView payload, Timestamp capture_time, Timestamp now);
  /// Uses up an index for a frame that has no path.
  void skip_frame();
  [[nodiscard]] Timestamp get_next_timeout() const { return std::min(repair_time_, end_packet_time_); }
  [[nodiscard]] std::optional<AudioPacket> poll_repair_packet(Timestamp now);
  /// No frame follows. poll_repair_packet then repeats an empty packet until the receiver has reported every frame.
  void end_stream(Timestamp now);
  [[nodiscard]] bool has_unreported_frames() const { return reported_end_index_ < sent_end_index_; }

  void handle_report(const AudioReport& report, Timestamp now);
  /// Another instance has replaced the receiver. The counters continue.
  void reset_receiver();
  [[nodiscard]] AudioRepairPolicy& get_policy() { return policy_; }
  /// Returns what the receivers have reported.
  [[nodiscard]] const AudioCounters& get_counters() const { return counters_; }

 private:
  struct SentFrame {
    ByteVector payload;
    Timestamp capture_time;
    Timestamp repair_deadline;
    bool is_repeated = false;
  };

  void remove_expired_frames(Timestamp now);
  [[nodiscard]] bool may_repeat_frames(Timestamp now, Duration reserve);
  /// Returns a packet of `frames`, which are part of `frames_`.
  [[nodiscard]] AudioPacket finish_packet(std::span<SentFrame> frames, bool is_repair, Timestamp now);
  void schedule_repair(Timestamp now);

  AudioRepairPolicy policy_;
  TokenBucket rate_limit_{AudioRepairPolicy::kMaxAudioRate, 200ms, Timestamp::min() + 1s};
  std::vector<SentFrame> frames_;  // Those before `next_index_`.
  std::uint64_t next_index_ = 0;
  std::uint64_t sent_end_index_ = 0;  // This and the next are of the current receiver.
  std::uint64_t reported_end_index_ = 0;
  Timestamp end_packet_time_ = kNever;
  std::uint64_t next_sequence_ = 0;
  Timestamp repair_time_ = kNever;
  Timestamp report_deadline_ = kNever;
  AudioCounters counters_;
  AudioCounters reported_;  // By the current receiver.
};

}  // namespace vuora
