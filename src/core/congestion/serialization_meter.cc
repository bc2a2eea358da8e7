#include "core/congestion/serialization_meter.h"

#include <algorithm>

#include "core/congestion/pacing_limits.h"

namespace vuora {
namespace {

/// Neither jitter nor a queue gives this many of a window's fastest samples one rate, if their sizes differ.
constexpr int kMinSerializationMatchCount = 8;
constexpr int kSerializationWindowCount = 32;
/// The base delay hides up to this much of a datagram's transmission.
constexpr double kSerializationError = 1.08;

}  // namespace

bool SerializationMeter::add_sample(WireBytes size, Duration delay) {
  if (size < kMinTimedSize / 2 || size > kMinBucketSize) return false;
  const WireRate rate = delay > kMaxInstantDelay ? size / delay : kMaxCapacity;
  if (rate > window_.rate * kExactRateRatio || ++window_.sample_count > kSerializationWindowCount) {
    previous_window_ = window_;
    window_ = {.rate = rate, .min_size = size, .max_size = size};
  }
  if (rate * kExactRateRatio < window_.rate) return false;
  window_.min_size = std::min(window_.min_size, size);
  window_.max_size = std::max(window_.max_size, size);
  return ++window_.match_count >= kMinSerializationMatchCount && window_.max_size >= window_.min_size * 5 / 4;
}

bool SerializationMeter::agrees_with(WireRate rate) const {
  const auto agrees = [&](const Window& window) {
    return window.match_count > 1 && rate < window.rate * kSerializationError &&
           window.rate < rate * kSerializationError;
  };
  return agrees(window_) || (agrees(previous_window_) && window_.rate < rate * kSerializationError);
}

}  // namespace vuora
