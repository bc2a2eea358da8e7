#include "core/session/endpoint/client/picture_monitor.h"

#include <algorithm>
#include <utility>

#include "core/protocol/monitors.h"
#include "core/protocol/smoothness.h"

namespace vuora {
namespace {

// A shorter pause is CPU starvation, not a suspension, and the user sees it as a freeze.
constexpr Duration kMinSuspensionDuration = 2s;
// Echoes that are further apart may hide an outage.
constexpr Duration kMaxContactInterval = 1100ms;
// The notices of an outage's frames arrive within this time of the first echo after it.
constexpr Duration kMaxNoticeDelay = 1s;

}  // namespace

void PictureMonitor::record_outcome(const FrameOutcome& outcome, Duration one_way_delay, Timestamp now) {
  record_activity(now);
  if (outcome.loss_reason == LossReason::encoder_skipped) return;
  // The user waits for a picture from the first outcome on, even if that is a loss.
  if (second_end_time_ == kNever) {
    second_end_time_ = now + 1s;
    known_capture_time_ = now;
  }
  // A notice has no capture time, so the earliest one that is possible counts.
  const Timestamp capture_time = outcome.payload.empty() ? known_capture_time_ : now - outcome.age + one_way_delay;
  stale_time_ = std::min(stale_time_, capture_time + kSmoothPictureAge);
  known_capture_time_ = capture_time;
  count_seconds_until(now);
  if (outcome.loss_reason) {
    Timestamp& monitor_time = monitor_stale_times_.try_emplace(outcome.monitor_id, kNever).first->second;
    monitor_time = std::min(monitor_time, capture_time + kSmoothPictureAge);
    ++unflushed_.lost_frame_counts[*outcome.loss_reason];
    ++statistics_.lost_frame_counts[*outcome.loss_reason];
    return;
  }
  ++unflushed_.shown_frame_count;
  ++statistics_.frame_count;
  statistics_.frame_bytes += PayloadBytes{std::ssize(outcome.payload)};
  stale_time_ = kNever;
  if (monitor_stale_times_.empty()) return;
  monitor_stale_times_.erase(std::nullopt);
  monitor_stale_times_.erase(outcome.monitor_id);
  update_stale_time();
}

void PictureMonitor::set_open_monitors(MonitorMask monitors, Timestamp now) {
  const auto is_closed = [&](const auto& entry) {
    return entry.first && (monitors & get_monitor_bit(*entry.first)) == 0;
  };
  if (std::erase_if(monitor_stale_times_, is_closed) == 0) return;
  count_seconds_until(now);
  update_stale_time();
}

void PictureMonitor::update_stale_time() {
  stale_time_ = kNever;
  for (const auto& [monitor_id, time] : monitor_stale_times_) stale_time_ = std::min(stale_time_, time);
}

void PictureMonitor::record_contact(Timestamp now) {
  record_activity(now);
  if (now - kMaxContactInterval > std::exchange(last_contact_time_, now)) contact_start_time_ = now;
  if (now - contact_start_time_ < kMaxNoticeDelay) return;
  known_capture_time_ = std::max(known_capture_time_, now - kFrameDeadline);
}

void PictureMonitor::record_activity(Timestamp now) {
  const Duration pause = now - std::exchange(activity_time_, now).value_or(now);
  if (pause < kMinSuspensionDuration || second_end_time_ == kNever) return;
  count_seconds_until(now - pause);
  second_end_time_ = now + 1s;
  is_second_smooth_ = true;
  known_capture_time_ = now;
  stale_time_ = kNever;
  monitor_stale_times_.clear();
}

void PictureMonitor::flush_counts(ClientRecord& record, Timestamp now) {
  record_activity(now);
  count_seconds_until(stale_time_ == kNever ? known_capture_time_ : now);
  flush_frame_counts(record);
  record.observed_seconds += unflushed_.observed_seconds;
  record.smooth_seconds += unflushed_.smooth_seconds;
  unflushed_ = {};
}

void PictureMonitor::flush_frame_counts(ClientRecord& record) {
  record.shown_frame_count += std::exchange(unflushed_.shown_frame_count, 0);
  record.lost_frame_counts += std::exchange(unflushed_.lost_frame_counts, {});
}

void PictureMonitor::count_seconds_until(Timestamp time) {
  for (; second_end_time_ <= time; second_end_time_ += 1s) {
    ++unflushed_.observed_seconds;
    if (is_second_smooth_ && second_end_time_ <= stale_time_) ++unflushed_.smooth_seconds;
    is_second_smooth_ = true;
  }
  if (time > stale_time_) is_second_smooth_ = false;
}

}  // namespace vuora
