#include "lab/check/keyframe_fit.h"

#include <limits>

#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

/// With the headers of 1,200-byte datagrams, and no repairs.
constexpr double kWireBytesPerFrameByte = 1.1;
/// A gateway learns of a fade, and of its end, through the link's queue, so a fade this long before a capture counts.
constexpr Duration kFeedbackTime = 500ms;
/// An encoder that obeys budgets and rate targets has adapted to a lower capacity after this time.
constexpr Duration kAdaptationTime = 1s;
/// A shorter fade or hold counts only by its effect on the mean.
constexpr Duration kCapacityWindow = promise::kFrameDeadline / 2;
constexpr double kRoundingToleranceMbps = 1e-6;

/// Returns one session's part of the link's mean capacity in `interval`.
WireRate compute_session_capacity(const LinkHistory& link, Interval interval) {
  const LinkSettings& settings = link.get_settings(interval.end);
  return {link.compute_capacity(interval) / to_seconds(interval.get_length()) /
          (settings.sessions_per_link + settings.cross_traffic_flows)};
}

}  // namespace

KeyframeFit judge_keyframe_fit(const RunRecords& run, const SessionRecords& session, const CapturedRow& keyframe) {
  const LinkHistory& link = run.get_group(session).link;
  const Duration capture_time = keyframe.capture_time;
  const LinkSettings& settings = link.get_settings(capture_time);
  const auto can_cross = [&](WireRate capacity, Duration queue_delay) {
    const Duration available_time = promise::kFrameDeadline - settings.delay - settings.jitter - queue_delay;
    return keyframe.size_bytes * kWireBytesPerFrameByte <= capacity.bytes_per_second * to_seconds(available_time);
  };
  WireRate lowest_capacity{std::numeric_limits<double>::infinity()};
  WireRate highest_capacity = WireRate::from_mbps(promise::kMinResumeMbps);
  for (Duration age = -kCapacityWindow; age <= std::min(kAdaptationTime, capture_time); age += kCapacityWindow) {
    const WireRate capacity =
        compute_session_capacity(link, {capture_time - age, capture_time - age + kCapacityWindow});
    if (age <= kFeedbackTime) lowest_capacity = std::min(lowest_capacity, capacity);
    highest_capacity = std::max(highest_capacity, capacity);
  }
  const bool is_shared = settings.sessions_per_link + settings.cross_traffic_flows > 1;
  if (can_cross(lowest_capacity, is_shared ? settings.queue_duration : 0ns)) return KeyframeFit::fits;
  const bool is_covered = lowest_capacity.to_mbps() >= promise::kMinResumeMbps - kRoundingToleranceMbps;
  return is_covered || !can_cross(highest_capacity, 0ns) ? KeyframeFit::too_large : KeyframeFit::link_too_slow;
}

}  // namespace vuora
