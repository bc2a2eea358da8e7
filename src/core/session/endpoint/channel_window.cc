#include "core/session/endpoint/channel_window.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

constexpr double kMinWindowSize = 2;
// In each round trip without a queue.
constexpr double kWindowGrowthFraction = 0.125;
// Pacing is faster than the window, so that the window and not the timer limits the rate.
constexpr double kSlowStartPacingGain = 2;
constexpr double kSteadyPacingGain = 1.2;
// About 50 Mbit/s. A desktop then stays under the gateway's limit of stream records, past which frames would wait too.
constexpr Duration kMinSegmentInterval = 160us;
// A slightly longer route looks like a queue, so the queue is drained and the path measured again at this interval.
constexpr Duration kPathMeasurementInterval = 10s;

}  // namespace

bool ChannelWindow::is_open(std::size_t flight_count) const {
  return static_cast<double>(flight_count) < (is_draining_ ? 1 : size_);
}

Duration ChannelWindow::record_send(std::size_t flight_count, Timestamp now) {
  is_draining_ = path_measurement_time_ < now - kPathMeasurementInterval;
  if (is_draining_ && flight_count == 0) {
    is_draining_ = false;
    path_delay_ = {};
    path_measurement_time_ = now;
  }
  round_.is_window_limited = round_.is_window_limited || static_cast<double>(flight_count + 1) >= size_ / 2;
  const double gain = is_slow_start_ ? kSlowStartPacingGain : kSteadyPacingGain;
  return std::max(from_seconds(to_seconds(round_trip_) / size_ / gain), kMinSegmentInterval);
}

void ChannelWindow::record_acknowledgment(const ClockOffset::Sample& sample, std::size_t flight_count,
                                          std::size_t acknowledged_count, std::size_t lost_count) {
  path_delay_.add_sample(sample);
  round_trip_ = std::max<Duration>(sample.local_receive_time - sample.local_send_time, 1us);
  const Duration queue_delay = path_delay_.get_outbound_queue_delay();
  round_.min_queue_delay = std::min(round_.min_queue_delay, queue_delay);
  round_.acknowledged_count += acknowledged_count;
  round_.lost_count += lost_count;

  // One delayed sample may be jitter, or a wait behind a frame.
  const Duration lasting_delay = std::min(queue_delay, std::exchange(previous_queue_delay_, queue_delay));
  if (is_slow_start_ && compute_excess_count(lasting_delay) > 0) {
    is_slow_start_ = false;
    size_ = std::max(static_cast<double>(flight_count), kMinWindowSize);
    round_ = {.start_time = sample.local_receive_time};
  } else if (is_slow_start_ && round_.is_window_limited) {
    size_ += static_cast<double>(acknowledged_count);
  }
  if (sample.local_send_time >= round_.start_time) finish_round(sample.local_receive_time);
}

/// Returns how many segments more than the target wait in the queue, by Little's law.
double ChannelWindow::compute_excess_count(Duration queue_delay) const {
  const double segment_rate = size_ / to_seconds(round_trip_);
  return (segment_rate * to_seconds(queue_delay)) -
         std::max(segment_rate * to_seconds(profile_.target_delay), profile_.target_segment_count);
}

void ChannelWindow::finish_round(Timestamp now) {
  const double loss_fraction =
      static_cast<double>(round_.lost_count) /
      static_cast<double>(std::max<std::size_t>(round_.acknowledged_count + round_.lost_count, 1));
  const double loss_decrease = std::min(profile_.loss_gain * loss_fraction, 0.5);
  is_slow_start_ = is_slow_start_ && loss_decrease <= kWindowGrowthFraction;
  if (!is_slow_start_) {
    // Half of the excess, because the next round trip still measures the previous window.
    const double max_increase = round_.is_window_limited ? std::max(size_ * kWindowGrowthFraction, 1.0) : 0;
    size_ += std::clamp(-compute_excess_count(round_.min_queue_delay) / 2, -size_ / 2, max_increase);
    if (round_.min_queue_delay < profile_.target_delay / 4) size_ += max_increase / 2;
    size_ = std::max(size_ * (1 - loss_decrease), kMinWindowSize);
  }
  round_ = {.start_time = now};
}

}  // namespace vuora
