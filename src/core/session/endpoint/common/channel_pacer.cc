#include "core/session/endpoint/common/channel_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/protocol/frame.h"

namespace vuora {
namespace {

// About 40 kbit/s.
constexpr double kMinSegmentRate = 5;
// About 50 Mbit/s. A desktop then stays under the gateway's limit of stream records, past which frames would wait too.
constexpr double kMaxSegmentRate = 6'000;
constexpr double kMaxSegmentRateGrowth = 0.125;
// Several acknowledgments, which a measurement of the delivery rate needs.
constexpr Duration kMinRoundDuration = 40ms;
// The sender continues for this long when acknowledgments are delayed.
constexpr Duration kAcknowledgmentSlack = 30ms;
// A slightly longer route looks like a queue, so the queue is drained and the path measured again at this interval.
constexpr Duration kPathMeasurementInterval = 10s;
// A segment can wait in the gateway for as long as video fills the link, which says nothing about the next segment.
constexpr Duration kMaxSegmentRoundTrip = 1s;
// A retransmission waits behind the whole queue, which drains slowly while video fills the link.
constexpr Duration kMaxTargetDelay = kFrameDeadline;
// A transfer after a longer pause starts with slow start.
constexpr Duration kSegmentRateLifetime = 1s;
// The rate overshoots the capacity by two rounds of growth, and input waits behind the queue that results.
constexpr double kMaxCameraRateGrowth = 0.03;

}  // namespace

Duration ChannelPacer::get_round_trip() const { return std::min(round_trip_, kMaxSegmentRoundTrip); }

double ChannelPacer::estimate_segment_rate() const {
  constexpr Duration kMinAcknowledgmentDelay = 10ms;
  if (!slow_start_window_) return segment_rate_;
  return std::min(*slow_start_window_ / to_seconds(std::max(get_round_trip(), kMinAcknowledgmentDelay)),
                  kMaxSegmentRate);
}

bool ChannelPacer::is_window_open(std::size_t in_flight_count) const {
  const double window = (segment_rate_ * to_seconds(round_trip_ - queue_delay_ + kAcknowledgmentSlack)) +
                        std::min(profile_.target_segment_count, segment_rate_ * to_seconds(kMaxTargetDelay)) + 1;
  return static_cast<double>(in_flight_count) < (is_draining_ ? 1 : slow_start_window_.value_or(window));
}

Duration ChannelPacer::record_send(std::size_t in_flight_count, Timestamp now) {
  if (in_flight_count == 0 && last_send_time_ < now - get_round_trip() - kSegmentRateLifetime) {
    *this = ChannelPacer(profile_, round_trip_ - queue_delay_);
  }
  last_send_time_ = now;
  is_draining_ = path_measurement_time_ < now - kPathMeasurementInterval;
  if (is_draining_ && in_flight_count == 0) {
    is_draining_ = false;
    path_delay_ = {};
    path_measurement_time_ = now;
  }
  // Slow start doubles its window in each round trip, so it sends one in half of that time.
  const double interval_s =
      slow_start_window_ ? to_seconds(get_round_trip()) / *slow_start_window_ / 2 : 1 / segment_rate_;
  return from_seconds(std::max(interval_s, 1 / kMaxSegmentRate));
}

void ChannelPacer::record_acknowledgment(const ClockOffset::Sample& sample, std::size_t in_flight_count,
                                         std::size_t acknowledged_count, std::size_t lost_count) {
  const Timestamp now = sample.local_receive_time;
  path_delay_.add_sample(sample);
  round_trip_ = std::max<Duration>(now - sample.local_send_time, 1us);
  queue_delay_ = std::min(path_delay_.get_outbound_queue_delay(), round_trip_);
  round_.min_queue_delay = std::min(round_.min_queue_delay, queue_delay_);
  round_.max_queue_delay = std::max(round_.max_queue_delay, queue_delay_);
  round_.acknowledged_count += static_cast<double>(acknowledged_count);
  round_.lost_count += static_cast<double>(lost_count);
  const bool is_round_complete =
      sample.local_send_time >= round_.start_time && now - kMinRoundDuration >= round_.start_time;
  const Round next_round{
      .start_time = now, .send_time = sample.local_send_time, .receive_time = sample.gateway_receive_time};

  if (slow_start_window_) {
    // Between two segments that have both waited, the bottleneck was busy, so this is then its capacity.
    const Duration interval = next_round.receive_time - std::exchange(last_receive_time_, next_round.receive_time);
    const double delivery_rate =
        static_cast<double>(acknowledged_count) / to_seconds(std::clamp<Duration>(interval, 1ms, 1s));
    const bool is_window_used = static_cast<double>(2 * in_flight_count) >= *slow_start_window_ ||
                                *slow_start_window_ < 2 * profile_.initial_window;
    const Duration max_delay = std::clamp(from_seconds(profile_.slow_start_segment_count / delivery_rate),
                                          2 * profile_.target_delay, 2 * kMaxTargetDelay);
    peak_delivery_rate_ = std::max(peak_delivery_rate_, delivery_rate);
    if (queue_delay_ > max_delay) {
      ++delayed_sample_count_;
      withheld_growth_ += static_cast<double>(acknowledged_count);
    } else {
      // The earlier delays were no standing queue, so the window catches up by as much as makes only a short one.
      const double extra_growth = std::min(std::exchange(withheld_growth_, 0),
                                           std::floor(peak_delivery_rate_ * to_seconds(2 * profile_.target_delay)));
      if (is_window_used) *slow_start_window_ += static_cast<double>(acknowledged_count) + extra_growth;
      delayed_sample_count_ = 0;
    }
    if (delayed_sample_count_ >= profile_.slow_start_sample_count ||
        (is_round_complete && compute_loss_decrease() > kMaxSegmentRateGrowth) ||
        (round_.has_bursts() && queue_delay_ > max_delay)) {
      slow_start_window_.reset();
      const double mean_rate = static_cast<double>(in_flight_count) / to_seconds(round_trip_);
      previous_rate_ = segment_rate_ = std::clamp(std::max(delivery_rate, mean_rate), kMinSegmentRate, kMaxSegmentRate);
      growth_fraction_ = kMaxSegmentRateGrowth / 4;
      round_ = next_round;
    }
  } else if (is_round_complete) {
    update_rate(next_round);
  }
  if (is_round_complete) round_ = next_round;
}

void ChannelPacer::update_rate(const Round& next_round) {
  const double send_duration_s = to_seconds(std::max(next_round.send_time - round_.send_time, kMinRoundDuration / 2));
  const double receive_duration_s =
      to_seconds(std::max(next_round.receive_time - round_.receive_time, kMinRoundDuration / 2));
  const double delivery_rate = (round_.acknowledged_count + round_.lost_count) / receive_duration_s;
  const Duration target_delay = round_.has_camera_data ? profile_.target_delay : compute_target_delay(segment_rate_);
  const double max_growth = round_.has_camera_data ? kMaxCameraRateGrowth : kMaxSegmentRateGrowth;
  // A change of the rate affects the acknowledgments two rounds later, so a faster correction would oscillate.
  const double round_duration_s = to_seconds(std::max(round_trip_, kMinRoundDuration));
  const double correction = to_seconds(target_delay - round_.get_queue_delay()) / (4 * round_duration_s);
  const double measured_rate = std::exchange(previous_rate_, segment_rate_);
  const bool is_rate_limited = delivery_rate > segment_rate_ / 2;
  if (correction < 0 || (is_rate_limited && round_.get_queue_delay() > target_delay / 4)) {
    // A bottleneck with a queue stretches the round by the ratio of the rate to its capacity.
    segment_rate_ =
        measured_rate * std::clamp((send_duration_s / receive_duration_s) + correction, 0.5, 1 + max_growth);
    growth_fraction_ = 0;
  } else if (is_rate_limited) {
    growth_fraction_ = std::min(std::max(2 * growth_fraction_, correction), max_growth);
    segment_rate_ *= 1 + growth_fraction_;
  }
  // Loss may be random, so it never lowers the rate below that of TCP Reno, whose window is 1.22 / sqrt(loss fraction).
  const double reno_rate =
      1.22 * std::sqrt(round_.acknowledged_count / std::max(round_.lost_count, 1.0)) / round_duration_s;
  segment_rate_ = std::max(segment_rate_ * (1 - compute_loss_decrease()), std::min(segment_rate_, reno_rate));
  segment_rate_ = std::clamp(segment_rate_, kMinSegmentRate, kMaxSegmentRate);
}

double ChannelPacer::compute_loss_decrease() const {
  // A camera's rate grows more slowly, so the same gain would let 2% of random loss stop it.
  const double gain = round_.has_camera_data ? profile_.loss_gain / 3 : profile_.loss_gain;
  return std::min(gain * round_.lost_count / (round_.acknowledged_count + round_.lost_count), 0.5);
}

Duration ChannelPacer::compute_target_delay(double segment_rate) const {
  return std::clamp(from_seconds(profile_.target_segment_count / segment_rate), profile_.target_delay, kMaxTargetDelay);
}

}  // namespace vuora
