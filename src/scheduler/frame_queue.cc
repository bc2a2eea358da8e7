#include "scheduler/frame_queue.h"

#include "protocol/smoothness.h"

namespace vuora {
namespace {

/// An overloaded flow fills its queue to the admission limit. This margin lets its frames survive a 40 ms stall.
constexpr Duration kStallMargin = 45ms;
/// More than a 1,000 Hz encoder produces within the deadline.
constexpr std::size_t kMaxFrameCount = 256;

}  // namespace

void FrameQueue::push_frame(Frame frame, WireBytes size, bool is_granted, const ServiceForecast& forecast) {
  const FrameDescriptor descriptor = frame.descriptor;
  Entry entry{std::move(frame), size};
  references_.add_frame(descriptor);
  std::optional<LossReason> refusal;
  if (!references_.is_decodable(descriptor.index)) {
    refusal = LossReason::reference_lost;
  } else if (forecast.now >= entry.frame.send_deadline) {
    refusal = LossReason::deadline_expired;
  } else if (descriptor.is_keyframe() || is_granted) {
    refusal = admit_recovery_frame(entry, is_granted, forecast);
  } else {
    refusal = admit_delta(entry, forecast);
  }
  if (refusal) {
    discard_frame(entry.frame, *refusal, forecast.now);
    return;
  }
  size_ += size;
  entries_.push_back(std::move(entry));
}

std::optional<LossReason> FrameQueue::admit_delta(const Entry& entry, const ServiceForecast& forecast) const {
  const Timestamp finish_time = forecast.now + (forecast.started_size + size_ + entry.size) / forecast.rate;
  Timestamp latest_finish_time = entry.frame.send_deadline;
  if (forecast.is_overloaded && !is_empty()) {
    latest_finish_time =
        std::min(latest_finish_time - kStallMargin, forecast.now + forecast.queue_delay_limit.value_or(kFrameDeadline));
  }
  if (finish_time > latest_finish_time || entries_.size() >= kMaxFrameCount) return LossReason::shed;
  return std::nullopt;
}

std::optional<LossReason> FrameQueue::admit_recovery_frame(const Entry& entry, bool is_granted,
                                                           const ServiceForecast& forecast) {
  const Frame& frame = entry.frame;
  // An overloaded flow is owed its share, and a granted frame is the flow's only way to recover. Both are sent even
  // when the forecast is against them, unless the flow has other frames to spend its share on.
  const bool is_mandatory = (is_granted || forecast.is_overloaded) && is_empty();
  const Timestamp earliest_finish_time = forecast.now + (forecast.started_size + entry.size) / forecast.rate;
  // In a storm, the newest keyframe takes the place of the queue, and pop_frame judges it when its turn comes.
  const bool replaces_queue = forecast.is_overloaded && entry.size * 2 > size_;
  if (earliest_finish_time > frame.send_deadline && !is_mandatory && !replaces_queue) return LossReason::shed;
  if (earliest_finish_time + size_ / forecast.rate > frame.descriptor.capture_time + kSmoothPictureAge ||
      entries_.size() >= kMaxFrameCount) {
    discard_frames(LossReason::superseded, forecast.now);
  }
  return std::nullopt;
}

std::optional<Frame> FrameQueue::pop_frame(const ServiceForecast& forecast) {
  expire_frames(forecast.now);
  while (!is_empty()) {
    const Duration transmission_time = entries_.front().size / forecast.rate;
    Frame frame = remove_entry(entries_.begin());
    // Waiting for a newer keyframe helps only if one of this size can finish when it starts on time.
    const bool is_stale_keyframe = frame.descriptor.is_keyframe() &&
                                   forecast.now + transmission_time > frame.send_deadline &&
                                   frame.enqueue_time + transmission_time <= frame.send_deadline;
    if (!is_stale_keyframe) return frame;
    discard_frame(frame, LossReason::shed, forecast.now);
  }
  return std::nullopt;
}

void FrameQueue::invalidate_frame(FrameIndex index, Timestamp now) {
  references_.invalidate_frame(index, [&](FrameIndex dependent_index) {
    const auto position =
        std::ranges::find(entries_, dependent_index, [](const Entry& entry) { return entry.frame.descriptor.index; });
    if (position == entries_.end()) {
      observer_.handle_started_frame_orphaned(dependent_index, now);
    } else {
      observer_.handle_frame_discarded(remove_entry(position), LossReason::reference_lost, now);
    }
  });
}

void FrameQueue::expire_frames(Timestamp now) {
  while (get_next_deadline() <= now) discard_frame(remove_entry(entries_.begin()), LossReason::deadline_expired, now);
}

void FrameQueue::discard_frames(LossReason reason, Timestamp now) {
  // From the tail, so that every frame gets `reason` and none is discarded as a dependent.
  while (!is_empty()) discard_frame(remove_entry(entries_.end() - 1), reason, now);
}

Frame FrameQueue::remove_entry(std::vector<Entry>::iterator position) {
  Frame frame = std::move(position->frame);
  size_ -= position->size;
  entries_.erase(position);
  return frame;
}

void FrameQueue::discard_frame(const Frame& frame, LossReason reason, Timestamp now) {
  observer_.handle_frame_discarded(frame, reason, now);
  invalidate_frame(frame.descriptor.index, now);
}

}  // namespace vuora
