#include "lab/link/link_queue.h"

#include <algorithm>

namespace vuora {

bool LinkQueue::pass_policer(WireBytes size, Timestamp arrival_time) {
  const Timestamp empty_time = policer_empty_time_;
  if (wait_for_policer(size, arrival_time) == arrival_time) return true;
  policer_empty_time_ = empty_time;
  return false;
}

Timestamp LinkQueue::wait_for_policer(WireBytes size, Timestamp arrival_time) {
  const LinkSettings& settings = schedule_->get_settings(arrival_time);
  if (is_upstream_ || !settings.policer_rate) return arrival_time;
  const WireRate rate = *settings.policer_rate;
  policer_empty_time_ = std::max(policer_empty_time_, arrival_time - settings.policer_burst_size / rate) + size / rate;
  return std::max(policer_empty_time_, arrival_time);
}

bool LinkQueue::can_accept(WireBytes size, Timestamp arrival_time) {
  remove_departed_packets(arrival_time);
  const LinkSettings& settings = schedule_->get_settings(arrival_time);
  const WireBytes limit = is_upstream_ ? settings.upstream_capacity * settings.queue_duration : settings.queue_size;
  return packets_.empty() || queued_size_ + size <= limit;
}

Timestamp LinkQueue::push_packet(WireBytes size, Timestamp arrival_time) {
  remove_departed_packets(arrival_time);
  if (!is_upstream_) refill_shaper(arrival_time);
  finish_time_ = std::max(finish_time_, arrival_time);
  for (WireBytes remaining_size = size; finish_time_ != kNever; finish_time_ = interval_.end_time) {
    if (finish_time_ >= interval_.end_time) interval_ = schedule_->get_capacity(finish_time_, is_upstream_);
    if (interval_.capacity <= WireRate{}) continue;
    const WireBytes burst_size = std::min(shaper_tokens_, remaining_size);
    shaper_tokens_ -= burst_size;
    remaining_size -= burst_size;
    const Timestamp departure_time = finish_time_ + remaining_size / interval_.capacity;
    if (departure_time <= interval_.end_time) {
      finish_time_ = departure_time;
      break;
    }
    remaining_size -= interval_.capacity * (interval_.end_time - finish_time_);
  }
  packets_.push_back({finish_time_, size});
  queued_size_ += size;
  return finish_time_;
}

/// The capacity that the link has left unused since `finish_time_` becomes tokens.
void LinkQueue::refill_shaper(Timestamp time) {
  const WireBytes limit = schedule_->get_settings(time).shaper_burst_size;
  if (finish_time_ == Timestamp::min()) shaper_tokens_ = limit;
  for (Timestamp start_time = finish_time_; start_time < time && shaper_tokens_ < limit;) {
    const auto [end_time, capacity] = schedule_->get_capacity(start_time, is_upstream_);
    shaper_tokens_ += capacity * (std::min(end_time, time) - start_time);
    start_time = end_time;
  }
  shaper_tokens_ = std::min(shaper_tokens_, limit);
}

void LinkQueue::remove_departed_packets(Timestamp time) {
  while (!packets_.empty() && packets_.front().departure_time <= time) {
    queued_size_ -= packets_.front().size;
    packets_.pop_front();
  }
}

}  // namespace vuora
