#include "backlog_controller.h"

namespace vuora::capacity_controller {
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
/// Trains and the collapse detector find a fall below this part of the capacity before a whole measurement does.
constexpr double kSteepDecreaseFactor = 0.7;
/// A proven rate this far above the capacity is growth. Growth by the larger factor is a step, whose size the peak
/// rates of the next reports give.
constexpr double kMinGrowthFactor = 1.02;
constexpr double kMinStepFactor = 1.1;
constexpr Duration kStepDuration = 30ms;

/// Above this overflow rate, the capacity is too high.
constexpr double kMaxOverflowRate = 0.07;
constexpr Duration kOverflowWindowDuration = 250ms;
constexpr WireBytes kMinOverflowWindowSize{100'000};

Duration compute_measurement_duration(Duration jitter) { return 90ms + 6 * jitter; }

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
  record_report(report, link, now);
  const std::span<const Point> interval = select_interval(compute_measurement_duration(link.jitter));
  const bool is_continuous = !interval.empty() && interval.front().arrival_time >= pause_end_time_;
  WireRate capacity = estimate_capacity_from_trains(interval, link);
  const WireRate collapse_bound = collapse_.compute_upper_bound();
  if (collapse_bound < capacity * kSteepDecreaseFactor) capacity = collapse_bound;
  if (capacity < link.capacity) collapse_time_ = points_.back().arrival_time;
  if (is_continuous) {
    capacity = std::min(capacity, compute_loss_bound(interval, link));
    queue_depth_.add_sample(find_min_queue_delay(interval), now);
    capacity = std::min(capacity, compute_delay_bound(interval, link));
  }
  capacity = raise_capacity(capacity, link, now);

  if (link.has_long_train || collapse_bound < kMaxCapacity || is_overflowing() ||
      (is_continuous && is_paced(interval, link.capacity))) {
    saturation_end_time_ = now + kSaturationHoldDuration;
  }
  if (now >= saturation_end_time_) return std::nullopt;
  regulator_.update_gain(link, report.sent_size, overflow_rate_, now < growth_end_time_, now);
  return capacity;
}

WireRate BacklogController::estimate_capacity_from_trains(std::span<const Point> interval, const Link& link) const {
  if (link.train_capacity <= link.capacity) {
    const bool is_steep = link.train_capacity < link.capacity * kSteepDecreaseFactor;
    return is_steep && is_congested(link) ? link.train_capacity : link.capacity;
  }
  // On a shared link, single bursts show the whole link, which the flow may take only while it is unused.
  const bool has_queue = !interval.empty() && is_paced(interval, link.capacity) &&
                         find_min_queue_delay(interval) >= link.compute_target_delay() / 2;
  return has_queue || overflow_rate_ >= kMaxOverflowRate / 3 ? link.capacity : link.train_capacity;
}

WireRate BacklogController::raise_capacity(WireRate capacity, const Link& link, Timestamp now) {
  const WireRate lower_bound = compute_lower_bound(link);
  if (now >= growth_end_time_) settled_capacity_ = capacity;
  if (lower_bound > capacity * kMinGrowthFactor) growth_end_time_ = now + link.round_trip + kGrowthDuration;
  if (lower_bound > settled_capacity_ * kMinStepFactor) {
    step_end_time_ = now + kStepDuration;
    settled_capacity_ = std::max(capacity, lower_bound);
  }
  // A host that catches up also causes a high peak rate, so it counts only after a step, and not after a pause.
  const bool has_stepped =
      now < step_end_time_ && !is_congested(link) && points_.back().arrival_time > pause_end_time_ + kStepDuration;
  return std::max({capacity, lower_bound, has_stepped ? link.peak_rate : WireRate{}});
}

void BacklogController::record_report(const DeliveryReport& report, const Link& link, Timestamp now) {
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

  if (link.compute_waiting_time(point.queue_delay) > 0ns) {
    collapse_.add_samples(report.samples, link.capacity);
  } else {
    collapse_.clear_samples();
  }
}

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

bool BacklogController::is_congested(const Link& link) const {
  return link.compute_waiting_time(points_.back().queue_delay) > link.compute_target_delay() || is_overflowing();
}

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
  const Timestamp oldest_time =
      std::max(end.arrival_time - compute_measurement_duration(link.jitter) - 2 * kMinPointInterval, collapse_time_);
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

WireRate BacklogController::compute_delay_bound(std::span<const Point> interval, const Link& link) const {
  const Duration waiting_time = link.compute_waiting_time(find_min_queue_delay(interval));
  // A flow under its pacing rate is not the cause of a queue. Following that queue would starve it beside a download.
  if (waiting_time == 0ns || !is_paced(interval, link.capacity)) return kMaxCapacity;
  const Duration send_duration = interval.back().send_time - interval.front().send_time;
  const Duration duration = interval.back().arrival_time - interval.front().arrival_time - link.jitter;
  const bool is_growing = to_seconds(duration) > to_seconds(send_duration) * kRateTolerance;
  if (!is_growing && waiting_time <= link.compute_target_delay()) return kMaxCapacity;
  // Datagrams that are lost at random have taken their time on the link too.
  return (interval.back().covered_size - interval.front().covered_size) / duration;
}

WireRate BacklogController::compute_loss_bound(std::span<const Point> interval, const Link& link) const {
  if (!is_overflowing() || !is_queue_full(link)) return kMaxCapacity;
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

}  // namespace vuora::capacity_controller
