#pragma once

#include "lab/workload/frame_source.h"
#include "lab/workload/payload_generator.h"
#include "lab/workload/rate_control.h"
#include "lab/workload/trace_player.h"

namespace vuora {

/// Replays a frame size trace as an encoder that answers rate targets and keyframe grants after its feedback lag.
class TraceEncoder final : public FrameSource {
 public:
  /// `scenario` and `payloads` must outlive the encoder.
  TraceEncoder(const Scenario& scenario, const SessionPlan& session, PayloadGenerator& payloads,
               MonitorId monitor_id = 0);

  [[nodiscard]] EncoderCapabilities get_capabilities() const override;
  void handle_rate_target(PayloadRate target) override;
  void set_frame_size_limit(PayloadBytes limit) override;
  void handle_keyframe_grant(const KeyframeGrant& grant, Duration time) override;
  [[nodiscard]] Duration get_next_tick() const override;
  [[nodiscard]] bool defer_tick(FrameRate max_frame_rate) override;
  [[nodiscard]] SourceFrame encode_frame(FrameIndex index) override;
  [[nodiscard]] const TraceTick& get_trace_tick() const { return player_.get_tick(); }

 private:
  /// What arrived between two ticks.
  struct Feedback {
    std::uint64_t due_frame_count = 0;
    std::optional<PayloadRate> target;
    std::optional<KeyframeGrant> grant;
  };

  struct FramePlan {
    PayloadBytes size;
    bool is_keyframe = false;
    std::optional<FrameIndex> reference_index;
  };

  /// Returns `tick` with the changes of the deferred ticks, and the time of the first.
  [[nodiscard]] TraceTick add_deferred_ticks(TraceTick tick);
  Feedback& get_newest_feedback();
  void apply_feedback(std::uint64_t max_due_frame_count);
  [[nodiscard]] PayloadBytes get_granted_size(const KeyframeGrant& grant) const;
  [[nodiscard]] FramePlan plan_frame(FrameIndex index, const TraceTick& tick);
  [[nodiscard]] FramePlan plan_recovery(FrameIndex index, const KeyframeGrant& grant, PayloadBytes delta_size) const;

  const Group& group_;
  SessionId session_id_;
  PayloadGenerator& payloads_;
  TracePlayer player_;
  RateControl rate_control_;
  bool is_capturing_ = false;
  std::uint64_t frame_count_ = 0;
  std::vector<Feedback> delayed_feedback_;  // Oldest first; at most one for each frame of lag.
  std::optional<KeyframeGrant> due_grant_;
  Duration answer_time_ = kNoTick;  // When the newest grant is answered even if the trace has no tick.
  std::optional<FrameIndex> last_keyframe_index_;
  std::optional<TraceTick> deferred_tick_;
  Duration permitted_time_{};  // Of the next frame, by the frame rate target.
};

}  // namespace vuora
