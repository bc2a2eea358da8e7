#include "core/scheduler/frame_queue.h"

#include <span>

#include "core/protocol/smoothness.h"

namespace vuora {
namespace {

/// An overloaded flow fills its queue to the admission limit. This margin lets its frames survive a 40 ms stall.
constexpr Duration kStallMargin = 45ms;
/// Keeps successive keyframes that all narrowly miss the forecast from replacing each other, with none finished.
constexpr Duration kReplacementMargin = 20ms;
/// A share varies by less than this within a deadline.
constexpr double kMaxRequestedRateRatio = 1.15;
/// A planned frame can borrow up to this multiple of the share; see LeadPlanner.
constexpr double kMaxBorrowedRateRatio = 1.3;
/// A frame behind others may count on this much more service than a new one; see LeadPlanner.
constexpr Duration kQueuedFrameAllowance = 12ms;
/// A planned flow discards useful frames only for a recovery frame that would then finish with this margin.
constexpr Duration kPlannedReplacementMargin = 15ms;
/// More than a 1,000 Hz encoder produces within the deadline.
constexpr std::size_t kMaxFrameCount = 256;

/// Requesting a frame that has no chance would only cost the CPU time of reading it.
bool is_futile_request(const Frame& frame, WireRate required_rate, WireRate rate) {
  return frame.offered_size > 0 && required_rate > rate * kMaxRequestedRateRatio;
}

}  // namespace

void FrameQueue::push_frame(Frame frame, WireBytes size, bool is_granted, const ServiceForecast& forecast) {
  const FrameDescriptor descriptor = frame.descriptor;
  Entry entry{std::move(frame), size, !is_granted && chains_.continues_answer(descriptor), is_granted};
  expire_frames(forecast.now);  // After a stall, frames arrive before any timer fires.
  references_.add_frame(descriptor);
  chains_.add_frame(descriptor, is_granted);
  if (is_granted) has_broken_chain_ = false;
  std::optional<LossReason> refusal;
  if (!references_.is_decodable(descriptor.index)) {
    refusal = LossReason::reference_lost;
    has_broken_chain_ |= chains_.is_in_other_chain();
  } else if (forecast.now >= entry.frame.send_deadline) {
    refusal = LossReason::deadline_expired;
  } else if (forecast.plan && !entry.continues_answer && entries_.size() < kMaxFrameCount) {
    if (descriptor.is_keyframe() || is_granted) admit_planned_recovery_frame(entry, forecast);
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
  if (entry.continues_answer) answer_size_ += size;
  entries_.push_back(std::move(entry));
}

Timestamp FrameQueue::predict_start_time(const ServiceForecast& forecast) const {
  return std::max(std::min(forecast.now + forecast.started_size / forecast.rate, started_deadline_), forecast.now);
}

bool FrameQueue::drains_before_answer(const ServiceForecast& forecast) const {
  const Timestamp finish_time = predict_start_time(forecast) + size_ / forecast.rate;
  return std::min(finish_time, is_empty() ? kNever : entries_.back().frame.send_deadline) < forecast.answer_time;
}

std::optional<LossReason> FrameQueue::admit_delta(const Entry& entry, const ServiceForecast& forecast) {
  const Timestamp deadline = entry.frame.send_deadline;
  const Duration transmission_time = entry.size / forecast.rate;
  const Timestamp start_time = predict_start_time(forecast) + size_ / forecast.rate;
  const Timestamp finish_time = start_time + transmission_time;
  // An overloaded flow is owed its share. If the frames ahead do not last until the encoder answers, it tries this one.
  const bool is_mandatory = forecast.is_overloaded && start_time < std::min(forecast.answer_time, deadline);
  if ((finish_time > deadline && !is_mandatory) || entries_.size() >= kMaxFrameCount) return LossReason::shed;

  // The margin also covers one more frame of this size, so that the request precedes the first frame that is shed.
  Timestamp latest_finish_time = deadline - std::max(kStallMargin, transmission_time);
  if (forecast.queue_delay_limit && !is_empty()) {
    latest_finish_time = std::min(latest_finish_time, forecast.now + *forecast.queue_delay_limit);
  }
  const bool has_standing_queue = forecast.is_overloaded || (size_ - answer_size_) / forecast.rate > kSmoothPictureAge;
  if (!has_standing_queue || finish_time <= latest_finish_time) {
    first_excess_index_.reset();
  } else if (!first_excess_index_) {
    first_excess_index_ = entry.frame.descriptor.index;
  }
  return std::nullopt;
}

bool FrameQueue::replaces_started_frame(const Entry& keyframe, const ServiceForecast& forecast) const {
  const Duration started_time_left = started_deadline_ - forecast.now;
  if (forecast.started_size == WireBytes{} || forecast.started_size / forecast.rate <= started_time_left) return false;
  // If the forecast is against both frames, the one that needs the lower rate has the better chance.
  const WireRate required_rate = keyframe.size / (keyframe.frame.send_deadline - forecast.now);
  if (is_futile_request(keyframe.frame, required_rate, forecast.rate)) return false;
  return required_rate <= forecast.rate ||
         forecast.started_size / required_rate > started_time_left + kReplacementMargin;
}

bool FrameQueue::follows_other_chains(const Entry& keyframe, const ServiceForecast& forecast) const {
  if (entries_.size() >= kMaxFrameCount) return false;
  if (keyframe.continues_answer) return true;
  return chains_.has_several_chains() && !forecast.is_overloaded &&
         predict_start_time(forecast) + (size_ + keyframe.size) / forecast.rate <= keyframe.frame.send_deadline;
}

bool FrameQueue::discard_storm_keyframes(const Entry& keyframe, Timestamp now) {
  const auto is_of_storm = [&](const Entry& entry) {
    return entry.frame.descriptor.is_keyframe() && !entry.is_granted && !entry.continues_answer &&
           entry.size * 2 > keyframe.size;
  };
  for (auto position = std::ranges::find_if(entries_, is_of_storm); position != entries_.end();
       position = std::ranges::find_if(entries_, is_of_storm)) {
    discard_frame(remove_entry(position), LossReason::superseded, now);
  }
  return size_ - answer_size_ < keyframe.size && entries_.size() < kMaxFrameCount;
}

std::optional<LossReason> FrameQueue::admit_recovery_frame(const Entry& entry, bool is_granted,
                                                           const ServiceForecast& forecast) {
  if (!is_granted && follows_other_chains(entry, forecast)) return std::nullopt;
  const Frame& frame = entry.frame;
  const Duration transmission_time = entry.size / forecast.rate;
  if (!is_granted && chains_.has_several_chains() && discard_storm_keyframes(entry, forecast.now)) {
    // The other chains' frames stay, and their next ones must not expire behind this one.
    first_excess_index_.reset();
    const Duration wait_time = predict_start_time(forecast) - forecast.now + size_ / forecast.rate;
    const Timestamp finish_time =
        forecast.now + wait_time + std::min(wait_time, kReplacementMargin) + transmission_time;
    return finish_time > frame.send_deadline ? std::optional(LossReason::shed) : std::nullopt;
  }
  if (frame.descriptor.is_keyframe() && replaces_started_frame(entry, forecast)) {
    // The started frame would expire, and the queue with it.
    first_excess_index_.reset();
    discard_frames(LossReason::superseded, forecast.now);
    observer_.abandon_started_frame(started_index_, LossReason::superseded, forecast.now);
    return std::nullopt;
  }
  // An overloaded flow is owed its share, and a granted frame is the flow's only way to recover. Both are sent even
  // when the forecast is against them, unless the flow has other frames to spend its share on.
  const bool has_other_frames = !is_empty() && entries_.front().frame.descriptor.index != first_excess_index_;
  const bool is_mandatory = (is_granted || forecast.is_overloaded) && !has_other_frames;
  const Timestamp earliest_finish_time = predict_start_time(forecast) + transmission_time;
  // In a storm, the newest keyframe takes the place of the queue.
  const bool replaces_queue = forecast.is_overloaded && entry.size * 2 > size_;
  if (earliest_finish_time > frame.send_deadline && !is_mandatory && !replaces_queue) {
    // It may be the first of a storm. Shedding it would idle the flow until the encoder answers, so it becomes excess.
    if (entries_.size() >= kMaxFrameCount) return LossReason::shed;
    if (!first_excess_index_) first_excess_index_ = frame.descriptor.index;
    return std::nullopt;
  }
  if (const auto index = std::exchange(first_excess_index_, {})) {
    discard_frames(LossReason::superseded, forecast.now, *index);
  }
  const bool precedes_other_keyframes = is_granted && forecast.is_overloaded && chains_.has_several_chains();
  if (earliest_finish_time + size_ / forecast.rate > frame.descriptor.capture_time + kSmoothPictureAge ||
      entries_.size() >= kMaxFrameCount || precedes_other_keyframes) {
    discard_frames(LossReason::superseded, forecast.now);
  }
  // The flow would idle from this frame's expiry until the encoder answers, so the next request starts now.
  if (forecast.is_overloaded && frame.send_deadline < std::min(earliest_finish_time, forecast.answer_time)) {
    first_excess_index_ = frame.descriptor.index;
  }
  return std::nullopt;
}

FrameQueue::UsefulBacklog FrameQueue::find_useful_backlog(const ServiceForecast& forecast) const {
  const ServicePlan& plan = *forecast.plan;
  if (plan.is_started_frame_rejected && forecast.started_size.count > 0) return {.is_complete = false};
  UsefulBacklog useful{.size = forecast.started_size};
  for (const Entry& entry : entries_) {
    if (useful.size + entry.size >
        plan.credit + plan.rate * (entry.frame.send_deadline - forecast.now + kQueuedFrameAllowance)) {
      useful.is_complete = false;
      break;
    }
    useful.size += entry.size;
    ++useful.entry_count;
  }
  return useful;
}

void FrameQueue::admit_planned_recovery_frame(const Entry& entry, const ServiceForecast& forecast) {
  const ServicePlan& plan = *forecast.plan;
  const Timestamp now = forecast.now;
  const Duration time_left = entry.frame.send_deadline - now;
  first_excess_index_.reset();
  const UsefulBacklog useful = find_useful_backlog(forecast);
  if (useful.entry_count < entries_.size()) {
    discard_frames(LossReason::superseded, now, entries_[useful.entry_count].frame.descriptor.index);
  }
  // Of two frames that may both expire, the one that needs the lower rate has the better chance.
  const WireRate required_rate = entry.size / time_left;
  if (plan.is_started_frame_rejected &&
      !is_futile_request(entry.frame, required_rate, plan.rate * kMaxBorrowedRateRatio) &&
      forecast.started_size > required_rate * (started_deadline_ - now)) {
    observer_.abandon_started_frame(started_index_, LossReason::superseded, now);
    return;
  }
  const WireBytes service = plan.credit + plan.rate * (time_left - kPlannedReplacementMargin);
  if (forecast.started_size + entry.size <= service) discard_frames(LossReason::superseded, now);
}

void FrameQueue::push_monitor_frame(Frame frame, WireBytes size, bool is_granted, const ServiceForecast& forecast) {
  const FrameDescriptor descriptor = frame.descriptor;
  Entry entry{std::move(frame), size, is_granted, is_granted};
  expire_frames(forecast.now);
  references_.add_frame(descriptor, monitors_->add_frame(descriptor));
  const bool is_decodable = references_.is_decodable(descriptor.index);
  if (!is_decodable || forecast.now >= entry.frame.send_deadline) {
    discard_frame(entry.frame, is_decodable ? LossReason::deadline_expired : LossReason::reference_lost, forecast.now);
    return;
  }
  if (descriptor.is_keyframe() || is_granted) supersede_monitor_frames(entry, forecast);
  size_ += size;
  if (is_granted) answer_size_ += size;
  entries_.push_back(std::move(entry));
  shed_monitor_frames(forecast);
}

void FrameQueue::supersede_monitor_frames(const Entry& entry, const ServiceForecast& forecast) {
  const FrameDescriptor& descriptor = entry.frame.descriptor;
  const bool replaces_started = descriptor.is_keyframe() && started_monitor_id_ == descriptor.monitor_id &&
                                replaces_started_frame(entry, forecast);
  const Timestamp finish_time = predict_start_time(forecast) + (size_ + entry.size) / forecast.rate;
  if (!replaces_started && excess_monitor_id_ != descriptor.monitor_id &&
      finish_time <= descriptor.capture_time + kSmoothPictureAge) {
    return;
  }
  for (std::size_t index = entries_.size(); index-- > 0;) {
    if (entries_[index].frame.descriptor.monitor_id != descriptor.monitor_id) continue;
    discard_frame(remove_entry(entries_.begin() + static_cast<std::ptrdiff_t>(index)), LossReason::superseded,
                  forecast.now);
    index = std::min(index, entries_.size());
  }
  if (replaces_started) observer_.abandon_started_frame(started_index_, LossReason::superseded, forecast.now);
}

Timestamp FrameQueue::predict_finish_time(const ServiceForecast& forecast) const {
  Timestamp time = predict_start_time(forecast);
  for (const Entry& entry : std::span(entries_).first(entries_.size() - 1)) {
    time = std::max(time, std::min(time + entry.size / forecast.rate, entry.frame.send_deadline));
  }
  return time + entries_.back().size / forecast.rate;
}

void FrameQueue::shed_monitor_frames(const ServiceForecast& forecast) {
  const FrameIndex new_index = entries_.back().frame.descriptor.index;
  excess_monitor_id_.reset();
  while (!is_empty() && entries_.back().frame.descriptor.index == new_index) {
    const Entry& last = entries_.back();
    const Duration slack = last.frame.send_deadline - predict_finish_time(forecast);
    const bool is_full = entries_.size() > kMaxFrameCount;
    if (slack >= kStallMargin && !is_full) return;
    std::array<WireBytes, kMaxMonitorCount> sizes{};  // Without the answers to grants.
    for (const Entry& entry : entries_) {
      if (!entry.is_granted || is_full) sizes[entry.frame.descriptor.monitor_id] += entry.size;
    }
    const auto heaviest_id = static_cast<MonitorId>(std::ranges::max_element(sizes) - sizes.begin());
    // Small frames are not worth a recovery each, only to make room for an answer that is too large.
    if (sizes[heaviest_id] * 4 < last.size) return;
    const auto victim = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
      return entry.frame.descriptor.monitor_id == heaviest_id && (!entry.is_granted || is_full);
    });
    // An overloaded flow is owed its share, so it keeps what it needs to send until the encoder answers.
    const Timestamp idle_time = predict_start_time(forecast) + (size_ - victim->size) / forecast.rate;
    const bool is_mandatory =
        (forecast.is_overloaded && idle_time < std::min(forecast.answer_time, last.frame.send_deadline)) ||
        (entries_.size() == 1 && last.frame.descriptor.is_keyframe());
    if (!is_full && (slack >= kReplacementMargin || is_mandatory)) {
      if (forecast.is_overloaded) excess_monitor_id_ = heaviest_id;
      return;
    }
    discard_frame(remove_entry(std::prev(victim.base())), LossReason::shed, forecast.now);
  }
}

std::optional<Frame> FrameQueue::pop_frame(Timestamp now) {
  expire_frames(now);
  if (is_empty()) return std::nullopt;
  is_answer_started_ = entries_.front().continues_answer;
  Frame frame = remove_entry(entries_.begin());
  started_index_ = frame.descriptor.index;
  started_deadline_ = frame.send_deadline;
  started_monitor_id_ = frame.descriptor.monitor_id;
  return frame;
}

void FrameQueue::invalidate_frame(FrameIndex index, Timestamp now) {
  references_.invalidate_frame(index, [&](FrameIndex dependent_index) {
    const auto position =
        std::ranges::find(entries_, dependent_index, [](const Entry& entry) { return entry.frame.descriptor.index; });
    if (position == entries_.end()) {
      observer_.abandon_started_frame(dependent_index, LossReason::reference_lost, now);
    } else {
      observer_.handle_frame_discarded(remove_entry(position), LossReason::reference_lost, now);
    }
  });
}

void FrameQueue::expire_frames(Timestamp now) {
  while (get_next_deadline() <= now) discard_frame(remove_entry(entries_.begin()), LossReason::deadline_expired, now);
}

void FrameQueue::discard_frames(LossReason reason, Timestamp now, FrameIndex first_index) {
  // From the tail, so that every frame gets `reason` and none is discarded as a dependent.
  while (!is_empty() && entries_.back().frame.descriptor.index >= first_index) {
    discard_frame(remove_entry(entries_.end() - 1), reason, now);
  }
}

Frame FrameQueue::remove_entry(std::vector<Entry>::iterator position) {
  Frame frame = std::move(position->frame);
  size_ -= position->size;
  if (position->continues_answer) answer_size_ -= position->size;
  entries_.erase(position);
  return frame;
}

void FrameQueue::discard_frame(const Frame& frame, LossReason reason, Timestamp now) {
  observer_.handle_frame_discarded(frame, reason, now);
  invalidate_frame(frame.descriptor.index, now);
}

}  // namespace vuora
