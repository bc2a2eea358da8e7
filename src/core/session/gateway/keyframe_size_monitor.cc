#include "core/session/gateway/keyframe_size_monitor.h"

#include <utility>

namespace vuora {
namespace {

/// An estimate that a keyframe has raised by more than this factor is still below the link's capacity.
constexpr double kMaxSettledGrowth = 1.15;
/// More than jitter.
constexpr Duration kMinSaturatedQueueDelay = 10ms;

}  // namespace

void KeyframeSizeMonitor::record_start(const Frame& frame, const PathSender& path, Timestamp now) {
  verdict_time_ = kNever;
  const Duration time_left = frame.send_deadline - now;
  // A keyframe that has spent most of its time in queues expires because of them.
  if (!frame.descriptor.is_keyframe() || time_left < now - frame.descriptor.capture_time) return;
  verdict_time_ = now + time_left * 3 / 4;
  is_granted_ = frame.descriptor.index == granted_index_;
  size_ = path.compute_frame_traffic(frame.body.size()).wire_bytes;
  start_drain_rate_ = path.get_status().drain_rate;
}

bool KeyframeSizeMonitor::judge_keyframe(const PathSender& path) {
  verdict_time_ = kNever;
  const PathStatus& status = path.get_status();
  if (!status.is_measured || status.drain_rate > start_drain_rate_ * kMaxSettledGrowth) return false;
  // The estimate of a link that is much faster than its stream is only a lower bound, until the link builds a queue.
  if (!is_granted_ && status.queue_delay < kMinSaturatedQueueDelay) return false;
  // A longer delay is the standing queue of other traffic, behind which a keyframe of any size is late.
  const Duration transit_time = (std::min(status.min_round_trip, kFrameDeadline) / 2) + size_ / status.max_drain_rate;
  // An estimate can be far too low after a start or an outage, so a keyframe that is requested again needs the same
  // result twice.
  const bool is_oversized = !path.can_start_frame() && transit_time > kFrameDeadline;
  const WireRate previous_rate = std::exchange(insufficient_rate_, is_oversized ? status.max_drain_rate : WireRate{});
  const bool is_confirmed = status.max_drain_rate <= previous_rate * kMaxSettledGrowth;
  return is_oversized && (is_confirmed || (!is_granted_ && transit_time > 2 * kFrameDeadline));
}

}  // namespace vuora
