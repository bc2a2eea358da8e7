#include "lab/check/keyframe_fit.h"

#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

/// With the headers of 1,200-byte datagrams, and no repairs.
constexpr double kWireBytesPerFrameByte = 1.1;
/// A shorter fade or hold counts only by its effect on the mean.
constexpr Duration kCapacityWindow = promise::kFrameDeadline / 2;
/// No queue makes an older fade count.
constexpr Duration kMaxFadeAge = 500ms;

/// Returns the session's equal part of the link in `window`, or what the other sessions left if that is more.
WireRate compute_session_capacity(const RunRecords& run, const SessionRecords& session, Interval window) {
  const LinkHistory& link = run.get_group(session).link;
  const LinkSettings& settings = link.get_settings(window.end);
  const double link_bytes = link.compute_capacity(window);
  double unused_bytes = link_bytes;
  for (const SessionRecords& other : run.find_link_sessions(session)) {
    if (&other == &session) continue;
    for (const WireRow& row : select_rows(other.wire, window, &WireRow::time)) unused_bytes -= row.wire_bytes;
  }
  const double bytes =
      std::max(link_bytes / (run.count_link_sessions(session, window.end) + settings.cross_traffic_flows),
               unused_bytes / (1 + settings.cross_traffic_flows));
  return {bytes / to_seconds(window.get_length())};
}

}  // namespace

WireRate compute_available_capacity(const RunRecords& run, const SessionRecords& session, Duration capture_time) {
  const auto compute_capacity_until = [&](Duration time) {
    return compute_session_capacity(run, session, {time - kCapacityWindow, time});
  };
  WireRate capacity = std::min(compute_capacity_until(capture_time + kCapacityWindow),
                               compute_capacity_until(capture_time + promise::kFrameDeadline));
  // A gateway learns of a fade's end only a round trip after the link's queue has drained.
  const LinkSettings& settings = run.get_group(session).link.get_settings(capture_time);
  const Duration drain_time =
      capacity * kMaxFadeAge > settings.queue_size ? settings.queue_size / capacity : kMaxFadeAge;
  for (Duration age{}; age < std::min({2 * settings.delay + drain_time, kMaxFadeAge, capture_time - kCapacityWindow});
       age += kCapacityWindow) {
    capacity = std::min(capacity, compute_capacity_until(capture_time - age));
  }
  return capacity;
}

bool can_cross_link(const RunRecords& run, const SessionRecords& session, const CapturedRow& frame) {
  const LinkSettings& settings = run.get_group(session).link.get_settings(frame.capture_time);
  const bool is_shared =
      run.count_link_sessions(session, frame.capture_time + promise::kFrameDeadline) + settings.cross_traffic_flows > 1;
  const Duration available_time =
      promise::kFrameDeadline - settings.jitter - (is_shared ? settings.queue_duration : 0ns);
  const WireRate capacity = compute_available_capacity(run, session, frame.capture_time);
  return frame.size_bytes * kWireBytesPerFrameByte <= capacity.bytes_per_second * to_seconds(available_time);
}

}  // namespace vuora
