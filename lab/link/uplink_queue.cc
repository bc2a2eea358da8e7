#include "lab/link/uplink_queue.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

/// At least 20 ms of history at 10 Gbps. An arrival that is reported later still uses the idle time that remains.
constexpr std::size_t kMaxIdleIntervalCount = 4'096;

}  // namespace

UplinkQueue::Admission UplinkQueue::admit_burst(WireBytes burst_size, WireBytes datagram_size, Timestamp arrival_time) {
  const std::scoped_lock lock(mutex_);
  const Timestamp scaled_time = clock_.to_scaled_time(arrival_time);
  const Timestamp latest_start_time = scaled_time + queue_duration_;
  Duration idle_duration{};
  auto interval = find_idle_interval(scaled_time);
  if (interval->start_time > latest_start_time) return {.finish_time = arrival_time};
  for (; interval != idle_intervals_.end() && interval->start_time <= latest_start_time; ++interval) {
    idle_duration += std::min(interval->end_time, latest_start_time) - std::max(interval->start_time, scaled_time);
  }
  const std::int64_t datagram_count = ((rate_ * idle_duration).count / datagram_size.count) + 1;
  const WireBytes size = std::min(burst_size, datagram_size * datagram_count);
  return {size, clock_.to_reference_time(reserve_link_time(size / rate_, scaled_time))};
}

Timestamp UplinkQueue::admit_stream_bytes(WireBytes size, Timestamp arrival_time) {
  const std::scoped_lock lock(mutex_);
  return clock_.to_reference_time(reserve_link_time(size / rate_, clock_.to_scaled_time(arrival_time)));
}

std::deque<UplinkQueue::Interval>::iterator UplinkQueue::find_idle_interval(Timestamp time) {
  return std::ranges::upper_bound(idle_intervals_, time, {}, &Interval::end_time);
}

Timestamp UplinkQueue::reserve_link_time(Duration duration, Timestamp arrival_time) {
  if (idle_intervals_.size() > kMaxIdleIntervalCount) idle_intervals_.pop_front();
  auto interval = find_idle_interval(arrival_time);
  if (interval->start_time < arrival_time) {
    const Timestamp end_time = std::exchange(interval->end_time, arrival_time);
    interval = idle_intervals_.insert(std::next(interval), {arrival_time, end_time});
  }
  while (interval->start_time + duration > interval->end_time) {
    duration -= interval->end_time - interval->start_time;
    interval = idle_intervals_.erase(interval);
  }
  interval->start_time += duration;
  return interval->start_time;
}

std::shared_ptr<UplinkQueues> create_uplink_queues(const Scenario& scenario, Timestamp start_time) {
  const ClusterSettings& cluster = scenario.cluster;
  auto uplinks = std::make_shared<UplinkQueues>();
  for (GatewayId gateway = 0; gateway < cluster.gateway_count; ++gateway) {
    ScaledClock clock;
    for (const Event& event : scenario.events) {
      if (event.action != Action::set_uplink || event.gateway != gateway) continue;
      clock.set_speed(start_time + event.time, event.uplink_capacity / cluster.scheduler.uplink_rate);
    }
    uplinks->emplace_back(cluster.scheduler.uplink_rate, cluster.uplink_queue_duration, std::move(clock));
  }
  return uplinks;
}

}  // namespace vuora
