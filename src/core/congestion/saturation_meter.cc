#include "core/congestion/saturation_meter.h"

#include <algorithm>
#include <utility>

#include "core/congestion/pacing_limits.h"

namespace vuora {
namespace {

/// A run lasts this long plus a multiple of the jitter.
constexpr Duration kMinRunDuration = 3ms;
constexpr int kJittersPerRun = 12;
/// An interval may deviate from its run, and a run must be stretched, by one part in this many. A clock slews by less.
constexpr int kRunToleranceDivisor = 10;
/// The standby gateway's echoes share the link.
constexpr WireBytes kStandbyEchoSize{260};
/// A longer run would hide a change of the rate, and the stretch of a single frame.
constexpr int kMaxRunIntervalCount = 12;

}  // namespace

std::optional<SaturationMeter::Measurement> SaturationMeter::add_sample(const DeliverySample& sample,
                                                                        Duration excess_delay, Duration jitter) {
  const Duration interval =
      std::clamp<Duration>(sample.arrival_time - std::exchange(arrival_time_, sample.arrival_time), 1ns, 10s);
  const Duration send_interval = sample.send_time - std::exchange(send_time_, sample.send_time);
  if (!std::exchange(is_delayed_, excess_delay > kMaxInstantDelay + jitter) || !is_delayed_) {
    run_ = {};
    return std::nullopt;
  }
  const bool is_even =
      run_.interval_count > 0 && std::chrono::abs(interval - sample.size / (run_.size / run_.arrival_duration)) <=
                                     interval / kRunToleranceDivisor + jitter;
  // A lost datagram may or may not have taken its time on the link.
  if (!is_even && sample.follows_loss) return std::nullopt;
  const Duration min_duration = kMinRunDuration + kJittersPerRun * jitter;
  if (!is_even || (run_.interval_count >= kMaxRunIntervalCount && run_.arrival_duration > 4 * min_duration)) run_ = {};
  run_ = {.interval_count = run_.interval_count + 1,
          .size = run_.size + sample.size,
          .arrival_duration = run_.arrival_duration + interval,
          .send_duration = run_.send_duration + send_interval};
  const Duration duration = run_.arrival_duration;
  const Duration stretch = duration - run_.send_duration;
  const Duration error = jitter * 3 / 2;
  if (duration < min_duration || stretch < duration / kRunToleranceDivisor + jitter) {
    return std::nullopt;
  }
  return Measurement{
      .min_rate = std::clamp(run_.size / (duration + error), kMinCapacity, kMaxCapacity),
      .max_rate = std::clamp((run_.size + kStandbyEchoSize) / (duration - error), kMinCapacity, kMaxCapacity),
      .stretch = stretch,
      .interval_count = run_.interval_count};
}

}  // namespace vuora
