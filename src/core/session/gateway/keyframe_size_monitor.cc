#include "core/session/gateway/keyframe_size_monitor.h"

#include <utility>

namespace vuora {
namespace {

/// Two bounds of one link differ by less than this factor.
constexpr double kMaxBoundRatio = 1.15;

}  // namespace

void KeyframeSizeMonitor::record_start(const Frame& frame, const PathSender& path, Timestamp now) {
  verdict_time_ = kNever;
  const Duration time_left = frame.send_deadline - now;
  // A keyframe that has spent most of its time in queues expires because of them.
  if (!frame.descriptor.is_keyframe() || time_left < now - frame.descriptor.capture_time) return;
  verdict_time_ = now + time_left * 3 / 4;
  is_granted_ = frame.descriptor.index == granted_index_;
  size_ = path.compute_frame_traffic(frame.body.size()).wire_bytes;
}

bool KeyframeSizeMonitor::judge_keyframe(const PathSender& path) {
  verdict_time_ = kNever;
  const PathStatus& status = path.get_status();
  const Duration transit_time = size_ / status.max_peak_rate;
  // A fade may end at any time, so a keyframe that is requested again needs the same result twice.
  const bool is_oversized = !path.can_start_frame() && transit_time > kFrameDeadline;
  const WireRate previous_rate = std::exchange(insufficient_rate_, is_oversized ? status.max_peak_rate : WireRate{});
  const bool is_confirmed = status.max_peak_rate <= previous_rate * kMaxBoundRatio;
  return is_oversized && (is_confirmed || (!is_granted_ && transit_time > 2 * kFrameDeadline));
}

}  // namespace vuora
