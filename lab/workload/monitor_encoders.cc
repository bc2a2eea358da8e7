#include "lab/workload/monitor_encoders.h"

#include <cmath>
#include <numeric>
#include <utility>

namespace vuora {
namespace {

constexpr Duration kMonitorContentWindow = 250ms;
/// This part of the target is divided equally, so that a static monitor can show its first change.
constexpr double kEqualTargetFraction = 0.1;

}  // namespace

MonitorEncoders::MonitorEncoders(const Scenario& scenario, const SessionPlan& session, PayloadGenerator& payloads)
    : max_rate_(scenario.groups[session.group_index].max_rate),
      target_(max_rate_),
      content_sizes_(scenario.groups[session.group_index].monitor_count) {
  while (encoders_.size() < content_sizes_.size()) {
    encoders_.emplace_back(scenario, session, payloads, static_cast<MonitorId>(encoders_.size()));
  }
}

EncoderCapabilities MonitorEncoders::get_capabilities() const { return encoders_.front().get_capabilities(); }

void MonitorEncoders::handle_rate_target(PayloadRate target) {
  target_ = std::min(target, max_rate_);
  divide_target();
}

void MonitorEncoders::set_frame_size_limit(PayloadBytes limit) {
  for (TraceEncoder& encoder : encoders_) encoder.set_frame_size_limit(limit);
}

void MonitorEncoders::handle_keyframe_grant(const KeyframeGrant& grant, Duration time) {
  encoders_.at(grant.monitor_id.value()).handle_keyframe_grant(grant, time);
}

Duration MonitorEncoders::get_next_tick() const { return encoders_[find_next_monitor()].get_next_tick(); }

bool MonitorEncoders::defer_tick(FrameRate max_frame_rate) {
  return encoders_[find_next_monitor()].defer_tick(max_frame_rate);
}

SourceFrame MonitorEncoders::encode_frame(FrameIndex index) {
  const MonitorId monitor_id = find_next_monitor();
  TraceEncoder& encoder = encoders_[monitor_id];
  if (const TraceTick& tick = encoder.get_trace_tick(); tick.time == encoder.get_next_tick()) {
    const Duration interval = tick.time - std::exchange(content_time_, tick.time);
    for (double& size : content_sizes_) size *= std::exp(-to_seconds(interval) / to_seconds(kMonitorContentWindow));
    content_sizes_[monitor_id] += static_cast<double>(tick.size.count);
    divide_target();
  }
  SourceFrame frame = encoder.encode_frame(index);
  frame.monitor_id = monitor_id;
  if (frame.rate_target > PayloadRate{}) frame.rate_target = target_;
  return frame;
}

MonitorId MonitorEncoders::find_next_monitor() const {
  return static_cast<MonitorId>(std::ranges::min_element(encoders_, {}, &TraceEncoder::get_next_tick) -
                                encoders_.begin());
}

void MonitorEncoders::divide_target() {
  const double total_size = std::accumulate(content_sizes_.begin(), content_sizes_.end(), 0.0);
  const double equal_fraction = 1 / static_cast<double>(encoders_.size());
  for (std::size_t index = 0; index < encoders_.size(); ++index) {
    const double content_fraction = total_size >= 1 ? content_sizes_[index] / total_size : equal_fraction;
    encoders_[index].handle_rate_target(target_ * std::lerp(content_fraction, equal_fraction, kEqualTargetFraction));
  }
}

}  // namespace vuora
