#include "delivery_rate_bound.h"

namespace vuora::capacity_controller {
namespace {

/// Jitter can compress datagrams into any shorter interval than this many times its mean.
constexpr int kMinJitterMultiple = 3;
/// The base delay may include a host's usual lateness, and a wait behind one datagram.
constexpr Duration kHiddenLateness = 500us;
constexpr WireBytes kHiddenQueueSize{1'538};

}  // namespace

DeliveryRateBound::Bounds DeliveryRateBound::add_sample(const DeliverySample& sample, Timestamp departure_time,
                                                        const BaseDelay& base, Duration jitter) {
  const Duration margin = compute_timing_margin(jitter);
  send_starts_.add_start(sample.first_send_time + base.delay - margin, delivered_size_ + base.size);
  delivered_size_ += sample.size;
  const Timestamp end_time = sample.arrival_time;
  send_starts_.remove_starts_before(end_time - kMaxIntervalDuration);
  arrival_starts_.remove_starts_before(end_time - kMaxIntervalDuration);
  // Bursts that left apart and arrived together were held after the link, as by a TCP retransmission.
  const Duration hold_duration = sample.send_time - sample.first_send_time;
  const Duration min_duration = std::max(kMinJitterMultiple * jitter, margin);
  const Bounds bounds{
      .tight = std::max(send_starts_.find_max_rate(end_time, delivered_size_, min_duration),
                        arrival_starts_.find_max_rate(end_time + hold_duration, delivered_size_, min_duration)),
      .conservative = send_starts_.find_max_rate(end_time + kHiddenLateness + jitter,
                                                 delivered_size_ - kHiddenQueueSize, min_duration)};
  // Behind other traffic's queue, an arrival is the later start. Jitter hardly ever exceeds 2.5 times its mean.
  arrival_starts_.add_start(departure_time - jitter * 5 / 2 - margin, delivered_size_);
  return bounds;
}

void DeliveryRateBound::IntervalStarts::add_start(Timestamp time, WireBytes delivered_size) {
  if (!starts_.empty() && time <= starts_.back().time) return;
  const auto compute_rate_from = [&](const Start& start) {
    return (delivered_size - start.delivered_size) / (time - start.time);
  };
  while (starts_.size() >= 2 && compute_rate_from(starts_.back()) <= compute_rate_from(starts_[starts_.size() - 2])) {
    starts_.pop_back();
  }
  if (starts_.size() == kMaxStartCount) starts_.erase(starts_.begin() + 1);  // Jitter affects the oldest least.
  starts_.push_back({time, delivered_size});
}

void DeliveryRateBound::IntervalStarts::remove_starts_before(Timestamp time) {
  while (!starts_.empty() && starts_.front().time < time) starts_.erase(starts_.begin());
}

WireRate DeliveryRateBound::IntervalStarts::find_max_rate(Timestamp end_time, WireBytes delivered_size,
                                                          Duration min_duration) const {
  WireRate rate;
  for (const Start& start : starts_) {
    rate = std::max(rate, (delivered_size - start.delivered_size) / std::max(end_time - start.time, min_duration));
  }
  return rate;
}

}  // namespace vuora::capacity_controller
