#pragma once

#include <deque>

#include "lab/workload/trace_encoder.h"

namespace vuora {

/// One TraceEncoder for each of a session's monitors. They divide the rate target in proportion to their content.
class MonitorEncoders final : public FrameSource {
 public:
  /// `scenario` and `payloads` must outlive the encoders.
  MonitorEncoders(const Scenario& scenario, const SessionPlan& session, PayloadGenerator& payloads);

  [[nodiscard]] EncoderCapabilities get_capabilities() const override;
  void handle_rate_target(PayloadRate target) override;
  void set_frame_size_limit(PayloadBytes limit) override;
  void handle_keyframe_grant(const KeyframeGrant& grant, Duration time) override;
  [[nodiscard]] Duration get_next_tick() const override;
  [[nodiscard]] bool defer_tick(FrameRate max_frame_rate) override;
  [[nodiscard]] SourceFrame encode_frame(FrameIndex index) override;

 private:
  [[nodiscard]] MonitorId find_next_monitor() const;
  void divide_target();

  PayloadRate max_rate_;
  PayloadRate target_;
  std::deque<TraceEncoder> encoders_;
  std::vector<double> content_sizes_;  // They decay exponentially.
  Duration content_time_{};
};

}  // namespace vuora
