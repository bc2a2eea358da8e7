#include "measured_session.h"

#include <cstring>

#include "platform/io/clock.h"

namespace vuora {

void MeasuredSession::grant_keyframe(const KeyframeGrant& grant, Timestamp now) {
  encoder_.handle_keyframe_grant(grant, now - start_time_);
}

Timestamp MeasuredSession::capture_frame(Timestamp now, const std::function<void(const EncodedFrame&)>& submit_frame) {
  if (encoder_.get_next_tick() >= scenario_.duration) return kNever;
  const Timestamp capture_time = start_time_ + encoder_.get_next_tick();
  if (capture_time > now) return capture_time;
  const SourceFrame source = encoder_.encode_frame(next_frame_index_++);
  frame_.resize(std::max(source.payload.size(), sizeof(FrameStamp)));
  const FrameStamp stamp{frame_.size(), capture_time};
  std::memcpy(frame_.data(), &stamp, sizeof(stamp));
  submit_frame({frame_, capture_time, source.is_keyframe, source.reference_index});
  return start_time_ + encoder_.get_next_tick();
}

void MeasuredSession::record_arrival(const FrameStamp& stamp) {
  const Timestamp now = get_monotonic_time();
  if (is_measured(stamp.capture_time - start_time_)) delays_.add_sample(to_milliseconds(now - stamp.capture_time));
  if (is_measured(now - start_time_)) received_size_ += {static_cast<std::int64_t>(stamp.frame_size)};
}

Distribution MeasuredSession::compute_delays(const SessionPlan& plan) const {
  std::size_t tick_count = 0;
  for (TracePlayer player(scenario_, plan); player.get_tick().time < scenario_.duration; player.advance_tick()) {
    if (is_measured(player.get_tick().time)) ++tick_count;
  }
  Distribution delays = delays_;
  while (delays.get_sample_count() < tick_count) delays.add_sample(std::numeric_limits<double>::infinity());
  return delays;
}

}  // namespace vuora
