#include "core/session/endpoint/picture_monitor.h"
#include "core/protocol/smoothness.h"

namespace vuora {

void PictureMonitor::record_outcome(const FrameOutcome& outcome, Duration one_way_delay, Timestamp now) {
  if (outcome.loss_reason) {
    ++unflushed_.lost_frame_counts[*outcome.loss_reason];
    ++statistics_.lost_frame_counts[*outcome.loss_reason];
    return;
  }
  ++unflushed_.shown_frame_count;
  ++statistics_.frame_count;
  statistics_.frame_bytes += PayloadBytes{std::ssize(outcome.payload)};
  if (second_end_time_ == kNever) second_end_time_ = now + 1s;
  advance_time(now);
  stale_time_ = now - outcome.age + one_way_delay + kSmoothPictureAge;
}

void PictureMonitor::flush_counts(ClientRecord& record, Timestamp now) {
  advance_time(now);
  record.shown_frame_count += unflushed_.shown_frame_count;
  record.lost_frame_counts += unflushed_.lost_frame_counts;
  record.observed_seconds += unflushed_.observed_seconds;
  record.smooth_seconds += unflushed_.smooth_seconds;
  unflushed_ = {};
}

void PictureMonitor::advance_time(Timestamp now) {
  for (; second_end_time_ <= now; second_end_time_ += 1s) {
    ++unflushed_.observed_seconds;
    if (is_second_smooth_ && second_end_time_ <= stale_time_) ++unflushed_.smooth_seconds;
    is_second_smooth_ = true;
  }
  if (now > stale_time_) is_second_smooth_ = false;
}

}  // namespace vuora
