#include "core/session/gateway/freeze_monitor.h"

#include <utility>

namespace vuora {
namespace {

/// A longer time without a delivery is an outage, which says nothing of the frames that the link carries afterwards.
constexpr Duration kMinOutageDuration = 700ms;

}  // namespace

void FreezeMonitor::record_frame(const FrameDescriptor& frame) {
  if (samples_.empty() || frame.capture_time >= samples_.back().first_capture_time + kSampleInterval) {
    if (samples_.size() == kMaxSampleCount) {
      samples_[1].first_capture_time = samples_[0].first_capture_time;
      samples_.erase(samples_.begin());
    }
    samples_.push_back({.first_capture_time = frame.capture_time});
  }
  samples_.back().last_index = frame.index;
}

void FreezeMonitor::record_status(const ClientStatus& status, std::int64_t received_count, Timestamp now) {
  if (std::exchange(received_count_, received_count) < received_count) {
    if (now > std::exchange(reception_time_, now) + kMinOutageDuration) samples_.clear();
  }
  if (status.newest_late_index) return;
  while (!samples_.empty() && samples_.front().last_index <= status.last_decoded_index) {
    samples_.erase(samples_.begin());
  }
}

}  // namespace vuora
