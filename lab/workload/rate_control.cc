#include "lab/workload/rate_control.h"

#include <algorithm>
#include <cmath>

namespace vuora {
namespace {

/// The shortest VBV among the recorded traces: 2,500 kbit at 25 Mbps.
constexpr Duration kBufferDuration = 100ms;
/// The time constant of the content's measured rate. One large frame in a light session does not exceed a target.
constexpr Duration kContentWindow = 250ms;
/// About the size of a 1080p H.264 frame in which every macroblock is skipped.
constexpr PayloadBytes kMinFrameSize{100};

}  // namespace

RateControl::RateControl(PayloadRate max_rate)
    : max_rate_(max_rate), target_(max_rate), buffer_space_(max_rate * kBufferDuration) {}

void RateControl::set_target(PayloadRate target) { target_ = std::min(target, max_rate_); }

PayloadBytes RateControl::limit_frame_size(PayloadBytes content_size, Duration interval) {
  const double decay = std::max(0.0, 1 - (to_seconds(interval) / to_seconds(kContentWindow)));
  recent_content_bytes_ = (recent_content_bytes_ * decay) + static_cast<double>(content_size.count);
  recent_frame_count_ = (recent_frame_count_ * decay) + 1;
  buffer_space_ = std::min(buffer_space_ + target_ * interval, target_ * std::max(kBufferDuration, interval));
  if (buffer_limit_.count > 0) buffer_space_ = std::min(buffer_space_, buffer_limit_);

  const PayloadBytes min_size = std::min(content_size, kMinFrameSize);
  if (buffer_space_ < min_size) return {};
  const PayloadBytes scaled_size{std::llround(static_cast<double>(content_size.count) * get_scale())};
  return std::clamp(scaled_size, min_size, buffer_space_);
}

void RateControl::charge_frame(PayloadBytes size) { buffer_space_ -= std::min(size, buffer_space_); }

PayloadBytes RateControl::estimate_recovery_size(FrameIndex distance) const {
  // Successive frames mostly change the same regions, so the size grows more slowly than the distance.
  const double mean_size = recent_content_bytes_ * get_scale() / std::max(recent_frame_count_, 1.0);
  return std::max(kMinFrameSize, PayloadBytes{std::llround(mean_size * std::sqrt(static_cast<double>(distance)))});
}

double RateControl::get_scale() const {
  const double allowed_bytes = target_.bytes_per_second * to_seconds(kContentWindow);
  return recent_content_bytes_ > allowed_bytes ? allowed_bytes / recent_content_bytes_ : 1;
}

}  // namespace vuora
