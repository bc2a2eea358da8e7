#include "lab/link/link_queue.h"

#include <algorithm>

namespace vuora {

bool LinkQueue::can_accept(WireBytes size, Timestamp arrival_time) {
  remove_departed_packets(arrival_time);
  const LinkSettings& settings = schedule_->get_settings(arrival_time);
  const WireBytes limit = is_upstream_ ? settings.upstream_capacity * settings.queue_duration : settings.queue_size;
  return packets_.empty() || queued_size_ + size <= limit;
}

Timestamp LinkQueue::push_packet(WireBytes size, Timestamp arrival_time) {
  remove_departed_packets(arrival_time);
  finish_time_ = std::max(finish_time_, arrival_time);
  for (WireBytes remaining_size = size; finish_time_ != kNever; finish_time_ = interval_.end_time) {
    if (finish_time_ >= interval_.end_time) interval_ = schedule_->get_capacity(finish_time_, is_upstream_);
    if (interval_.capacity <= WireRate{}) continue;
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

void LinkQueue::remove_departed_packets(Timestamp time) {
  while (!packets_.empty() && packets_.front().departure_time <= time) {
    queued_size_ -= packets_.front().size;
    packets_.pop_front();
  }
}

}  // namespace vuora
