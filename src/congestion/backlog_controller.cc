#include "congestion/backlog_controller.h"

#include <cmath>

namespace vuora {
namespace {

/// Together they span the longest measurement, and the points before it that give its delay floor.
constexpr Duration kMinPointInterval = 15ms;
constexpr std::size_t kMaxPointCount = 16;
constexpr std::size_t kFloorPointCount = 4;
/// A longer gap between arrivals is a Wi-Fi scan, a burst of losses or an idle sender, and says nothing of the
/// capacity.
constexpr Duration kMinPauseDuration = 20ms;
constexpr Duration kSaturationHoldDuration = 1s;
/// A flow that sends this part of the capacity is limited by its pacer, not by its encoder or the uplink.
constexpr double kPacedFraction = 0.88;
/// Smaller differences between two rates are noise.
constexpr double kRateTolerance = 1.05;
/// Trains find a fall below this part of the capacity before a whole measurement does.
constexpr double kSteepDecreaseFactor = 0.7;
constexpr WireBytes kFullDatagramSize{1'538};

/// The gain at an empty queue. While the proven rate rises, it has no error, and may use the whole pacing limit.
constexpr double kMaxGain = 1.15;
constexpr double kBacklogGrowthGain = 1.2;
constexpr double kMinGrowthFactor = 1.02;
/// With a 40 ms stall, this gain still gives promise 3's 90% of the link.
constexpr double kDrainGain = 0.96;
/// A longer queue leaves frames too little time in the gateway, so it drains as fast as that promise permits.
constexpr Duration kLongQueueDelay = 80ms;
constexpr double kLongQueueDrainGain = 0.925;
/// A slower flow would not get a small keyframe across in time, so it yields only to loss.
constexpr WireRate kMinCompetingRate = WireRate::from_mbps(2.5);
/// The queue is emptied this often, for at most this long, to measure the base delay.
constexpr Duration kEmptyingInterval = 10s;
constexpr Duration kMaxEmptyingDuration = 2s;

/// The gain falls from kBacklogGrowthGain with the overflow rate. They balance at about 5%, within promise 3's 10%.
constexpr double kGainPerOverflowRate = 3;
constexpr double kMinOverflowGain = 0.98;
/// Above this overflow rate, the capacity is too high.
constexpr double kMaxOverflowRate = 0.07;
constexpr Duration kOverflowWindowDuration = 250ms;
constexpr WireBytes kMinOverflowWindowSize{100'000};

Duration compute_measurement_duration(Duration jitter) { return 90ms + 6 * jitter; }

/// A longer round trip needs a flatter gain to stay stable. A slower flow tolerates more delay, so the flows of a
/// shared link converge to equal rates.
Duration compute_target_delay(Duration round_trip, Duration queue_delay, WireRate capacity) {
  constexpr Duration kMinTargetDelay = 12ms;
  constexpr WireBytes kOwnQueueSize{10'000};
  constexpr Duration kMaxOwnQueueDelay = 25ms;
  return kMinTargetDelay + (std::max(round_trip - queue_delay, 0ns) / 6) +
         std::min(kOwnQueueSize / capacity, kMaxOwnQueueDelay);
}

/// Returns the part of `queue_delay` that a datagram's own transmission and jitter do not explain.
Duration compute_waiting_time(Duration queue_delay, const BacklogController::Link& link) {
  return std::max(queue_delay - kFullDatagramSize / link.capacity - link.jitter / 2, 0ns);
}

Duration find_min_queue_delay(const auto& points) {
  return std::ranges::min(points, {}, [](const auto& point) { return point.queue_delay; }).queue_delay;
}

bool has_pause(std::span<const DeliverySample> samples, Timestamp previous_arrival_time, WireRate capacity) {
  for (const DeliverySample& sample : samples) {
    if (sample.arrival_time - previous_arrival_time > sample.size / capacity + kMinPauseDuration) return true;
    previous_arrival_time = sample.arrival_time;
  }
  return false;
}

}  // namespace

std::optional<WireRate> BacklogController::add_report(const DeliveryReport& report, const Link& link, Timestamp now) {
  Point point{.send_time = report.samples.back().send_time,
              .arrival_time = report.samples.back().arrival_time,
              .covered_size = report.covered_size,
              .received_size = report.received_size,
              .queue_delay = link.delays.get_queue_delay()};
  if (report.covers_old_route || link.has_longer_route) {
    points_.clear();
    queue_depth_.reset_value(0ns, now);
  }
  const Point previous = points_.empty() ? point : points_.back();
  point.sampled_size = previous.sampled_size;
  for (const DeliverySample& sample : report.samples) {
    point.sampled_size += sample.size;
    point.max_delay =
        std::max(point.max_delay, sample.arrival_time - sample.send_time - link.delays.get_base_delay().delay);
  }
  append_point(point);
  if (has_pause(report.samples, previous.arrival_time, link.capacity)) pause_end_time_ = point.arrival_time;
  update_overflow_rate(previous, link);

  const Duration target_delay = compute_target_delay(report.round_trip, point.queue_delay, link.capacity);
  const std::span<const Point> interval = select_interval(compute_measurement_duration(link.jitter));
  const Duration sustained_delay = interval.empty() ? point.queue_delay : find_min_queue_delay(interval);
  const bool is_continuous = !interval.empty() && interval.front().arrival_time >= pause_end_time_;
  const bool is_limited = !interval.empty() && is_paced(interval, link.capacity);
  // On a shared link, single bursts show the whole link, which the flow may take only while it is unused.
  const bool is_congested = compute_waiting_time(point.queue_delay, link) > target_delay || is_overflowing();
  const bool is_unused = (sustained_delay < target_delay / 2 || !is_limited) && overflow_rate_ < kMaxOverflowRate / 3;
  const bool follows_trains = link.train_capacity > link.capacity
                                  ? is_unused
                                  : is_congested && link.train_capacity < link.capacity * kSteepDecreaseFactor;
  WireRate capacity = follows_trains ? link.train_capacity : link.capacity;
  capacity = std::min(capacity, compute_loss_bound(interval, link));
  if (is_continuous) {
    queue_depth_.add_sample(sustained_delay, now);
    capacity = std::min(capacity, compute_delay_bound(interval, link, target_delay));
  }
  const WireRate collapse_bound = compute_collapse_bound(link);
  capacity = std::min(capacity, collapse_bound);
  const WireRate lower_bound = std::min(compute_lower_bound(link), collapse_bound);
  if (lower_bound > capacity * kMinGrowthFactor) growth_end_time_ = now + report.round_trip + kGrowthDuration;
  update_pacing_gain(link, target_delay, now);

  if (link.has_long_train || collapse_bound < kMaxCapacity || is_overflowing() || (is_continuous && is_limited)) {
    saturation_end_time_ = now + kSaturationHoldDuration;
  }
  if (now >= saturation_end_time_) return std::nullopt;
  return std::max(capacity, lower_bound);
}

bool BacklogController::owns_queue(Timestamp now) const { return now - 2 * kEmptyingInterval < empty_queue_time_; }

void BacklogController::append_point(const Point& point) {
  const std::size_t count = points_.size();
  if (count >= 2 && points_.back().arrival_time < points_[count - 2].arrival_time + kMinPointInterval) {
    points_.pop_back();
  } else if (count == kMaxPointCount) {
    points_.erase(points_.begin());
  }
  points_.push_back(point);
}

std::span<const BacklogController::Point> BacklogController::select_interval(Duration duration) const {
  const Timestamp start_time = points_.back().arrival_time - duration;
  const auto start = std::find_if(points_.rbegin(), points_.rend(),
                                  [&](const Point& point) { return point.arrival_time <= start_time; });
  if (start == points_.rend()) return {};
  return {std::prev(start.base()), points_.end()};
}

bool BacklogController::is_queue_full(const Link& link) const {
  return points_.back().queue_delay + 1ms + link.jitter / 2 >= queue_depth_.get_value() * 3 / 4;
}

bool BacklogController::is_overflowing() const { return overflow_rate_ > kMaxOverflowRate; }

void BacklogController::update_overflow_rate(const Point& previous, const Link& link) {
  const auto covered = static_cast<double>((points_.back().covered_size - previous.covered_size).count);
  const auto received = static_cast<double>((points_.back().received_size - previous.received_size).count);
  // The cap keeps one burst of random losses from counting as a lasting overflow.
  const double lost = is_queue_full(link) ? std::min(covered - received, received / 2) : 0;
  const WireBytes window_size = std::max(kMinOverflowWindowSize, compute_lower_bound(link) * kOverflowWindowDuration);
  const double total = received + lost;
  overflow_rate_ /=
      1 + (to_seconds(std::max(points_.back().send_time - previous.send_time - kMinPauseDuration * 2, 0ns)) /
           to_seconds(kOverflowWindowDuration));
  overflow_rate_ += (lost - (overflow_rate_ * total)) / (total + static_cast<double>(window_size.count));
}

WireRate BacklogController::compute_lower_bound(const Link& link) const {
  constexpr WireBytes kMinSize{7'000};
  const Duration min_duration = 8ms + 4 * link.jitter;
  const Duration margin = 500us + link.jitter / 2;
  const Point& end = points_.back();
  const Timestamp oldest_time = end.arrival_time - compute_measurement_duration(link.jitter) - 2 * kMinPointInterval;
  WireRate bound;
  for (std::size_t count = kFloorPointCount; count < points_.size(); ++count) {
    const Point& start = points_[count - 1];
    // Jitter or a hold after the link may have delayed one arrival. A delay that lasted was spent in the link's queue.
    const Duration queue_delay = find_min_queue_delay(std::span(points_).first(count).last(kFloorPointCount));
    const Duration duration =
        end.arrival_time - (start.send_time + link.delays.get_base_delay().delay + queue_delay) + margin;
    const WireBytes size = end.sampled_size - start.sampled_size;
    if (start.arrival_time >= oldest_time && duration >= min_duration && size >= kMinSize) {
      bound = std::max(bound, size / duration);
    }
  }
  return bound;
}

bool BacklogController::is_paced(std::span<const Point> interval, WireRate capacity) {
  return interval.back().covered_size - interval.front().covered_size >
         capacity * kPacedFraction * (interval.back().send_time - interval.front().send_time);
}

WireRate BacklogController::compute_delay_bound(std::span<const Point> interval, const Link& link,
                                                Duration target_delay) const {
  const Duration waiting_time = compute_waiting_time(find_min_queue_delay(interval), link);
  // A flow under its pacing rate is not the cause of a queue. Following that queue would starve it beside a download.
  if (waiting_time == 0ns || !is_paced(interval, link.capacity)) return kMaxCapacity;
  const Duration send_duration = interval.back().send_time - interval.front().send_time;
  const Duration duration = interval.back().arrival_time - interval.front().arrival_time - link.jitter;
  const bool is_growing = to_seconds(duration) > to_seconds(send_duration) * kRateTolerance;
  if (!is_growing && waiting_time <= target_delay) return kMaxCapacity;
  // Datagrams that are lost at random have taken their time on the link too.
  return (interval.back().covered_size - interval.front().covered_size) / duration;
}

WireRate BacklogController::compute_collapse_bound(const Link& link) const {
  const std::span<const Point> interval = select_interval(compute_measurement_duration(link.jitter) / 2);
  if (interval.empty() || interval.front().arrival_time < pause_end_time_) return kMaxCapacity;
  const Duration duration = interval.back().arrival_time - interval.front().arrival_time - link.jitter;
  // Not even a download's slow start builds a queue this fast.
  const bool has_collapsed = duration > 2 * (interval.back().send_time - interval.front().send_time) &&
                             compute_waiting_time(find_min_queue_delay(interval), link) > 0ns;
  return has_collapsed ? (interval.back().covered_size - interval.front().covered_size) / duration : kMaxCapacity;
}

WireRate BacklogController::compute_loss_bound(std::span<const Point> interval, const Link& link) const {
  if (interval.empty() || !is_overflowing() || !is_queue_full(link)) return kMaxCapacity;
  const auto compute_bound = [](const Point& start, const Point& end) {
    // An outage or an MTU black hole passes no full datagrams, whatever the capacity.
    if (end.received_size - start.received_size < kFullDatagramSize * 2) return kMaxCapacity;
    const Duration duration = std::max<Duration>(end.arrival_time - start.arrival_time, 1ms);
    const WireRate bound = (end.received_size - start.received_size) / duration * kRateTolerance;
    return bound < (end.covered_size - start.covered_size) / duration ? bound : kMaxCapacity;
  };
  // An overflow lasts through both halves, and a burst of random losses does not.
  const Point& middle = interval[(interval.size() - 1) / 2];
  // A link that buffers no datagram drops every second one just above its capacity, which halves the delivery rate.
  return std::max({compute_bound(interval.front(), middle), compute_bound(middle, interval.back()),
                   compute_unbuffered_rate(interval, link.jitter)});
}

WireRate BacklogController::compute_unbuffered_rate(std::span<const Point> interval, Duration jitter) {
  const Duration delay = std::ranges::max(interval, {}, &Point::max_delay).max_delay;
  return kFullDatagramSize / std::max<Duration>({delay - 2 * jitter, delay / 2, 1us});
}

void BacklogController::update_pacing_gain(const Link& link, Duration target_delay, Timestamp now) {
  const Duration waiting_time = compute_waiting_time(link.delays.get_queue_delay(), link);
  if (waiting_time == 0ns || empty_queue_time_ == kNever) empty_queue_time_ = now;
  const bool is_emptying = (now - empty_queue_time_) % kEmptyingInterval > kEmptyingInterval - kMaxEmptyingDuration;
  // A long queue that has stood for a second and still grows is a loss-based flow's, which takes what this flow yields.
  const bool is_competing = link.delays.get_standing_delay() > target_delay * 3 / 2 &&
                            compute_waiting_time(link.delays.get_queue_growth(), link) > 0ns;
  const double competing_gain = link.capacity < kMinCompetingRate ? kMaxGain : 1;
  const double drain_gain = waiting_time > kLongQueueDelay ? kLongQueueDrainGain : kDrainGain;
  const double min_gain = is_competing ? competing_gain : drain_gain;
  const double max_gain = now < growth_end_time_ ? kBacklogGrowthGain : kMaxGain;
  const double delay_gain =
      is_emptying ? min_gain
                  : std::max(std::lerp(max_gain, 1, to_seconds(waiting_time) / to_seconds(target_delay)), min_gain);
  const double loss_gain = std::max(kBacklogGrowthGain - (kGainPerOverflowRate * overflow_rate_), kMinOverflowGain);
  pacing_gain_ = std::min(delay_gain, loss_gain);
}

}  // namespace vuora
