#pragma once

#include <array>
#include <optional>

#include "core/congestion/delivery_report.h"
#include "core/congestion/windowed_extremum.h"

namespace vuora {

/// Divides one-way delays into propagation, the flow's own queue, other traffic's queue and jitter.
class DelayEstimator {
 public:
  DelayEstimator();

  /// The flow's own bytes are assumed to leave the link's queue at `peak_rate`.
  void add_report(const DeliveryReport& report, WireRate peak_rate, Timestamp now);
  /// Counts the whole current queue as the flow's own. Call when the peak rate has proved too high.
  void claim_queue();

  /// Returns the time from `send_time` to `arrival_time`, above the base delay.
  [[nodiscard]] Duration compute_excess_delay(Timestamp send_time, Timestamp arrival_time) const {
    return arrival_time - send_time - base_.get_value().delay;
  }
  /// Returns the least rate at which the link has carried `size` bytes that were sent from `send_time` on and had
  /// arrived by `arrival_time`. It holds however the arrivals were batched.
  [[nodiscard]] WireRate compute_min_rate(WireBytes size, Timestamp send_time, Timestamp arrival_time) const;
  /// Returns the bytes whose transmission the base delay includes.
  [[nodiscard]] WireBytes get_base_size() const { return base_.get_value().size; }
  [[nodiscard]] Duration get_min_round_trip() const { return min_round_trip_.get_value().delay; }
  /// Returns the lowest excess delay of the latest report, which a frame's own transmission does not raise.
  [[nodiscard]] Duration get_queue_delay() const { return queue_delay_; }
  /// Returns the part of it that the flow's own bytes do not explain.
  [[nodiscard]] Duration get_foreign_queue_delay() const { return foreign_queue_delay_; }
  /// Returns the mean of that part over the report's samples.
  [[nodiscard]] Duration get_mean_foreign_delay() const { return mean_foreign_delay_; }
  /// Returns the range of the delay that no queue causes.
  [[nodiscard]] Duration get_jitter() const { return jitter_; }
  /// Returns by how much datagrams often overtake each other, or 0. The jitter includes it.
  [[nodiscard]] Duration get_reordering() const { return reordering_; }
  /// Returns the error of an interval between two arrivals, which other traffic's bursts also raise.
  [[nodiscard]] Duration get_timing_error() const { return timing_error_; }
  /// Returns whether several recent datagrams waited in a queue that held none of this flow's.
  [[nodiscard]] bool has_other_traffic() const;
  /// Returns whether the latest report moved the base delay to a longer route.
  [[nodiscard]] bool has_longer_route() const { return has_longer_route_; }
  /// Returns whether both directions have recently become slower, but not yet for long enough to tell.
  [[nodiscard]] bool is_route_change_pending() const { return route_change_time_ != kNever; }

 private:
  /// A one-way delay plus the unknown clock offset. It includes the transmission of `size` bytes.
  struct BaseDelay {
    Duration delay{};
    WireBytes size;

    auto operator<=>(const BaseDelay&) const = default;
  };

  /// Estimates the range of a delay from the differences between its consecutive values.
  class RangeMeter {
   public:
    /// A difference counts only beyond `tolerance`.
    void add_delay(Duration delay, Duration tolerance = {});
    [[nodiscard]] Duration get_range() const { return range_; }

   private:
    std::optional<Duration> previous_delay_;
    Duration range_{};
    int difference_count_ = 0;
  };

  void update_base_delay(const DeliveryReport& report, WireRate peak_rate, Timestamp now);
  void detect_other_traffic(const DeliverySample& sample);
  void detect_even_spacing(const DeliverySample& sample, Timestamp now);
  void measure_jitter(const DeliverySample& sample, Duration foreign_delay, WireRate peak_rate, Timestamp now);
  void update_errors();
  [[nodiscard]] bool detect_longer_route(Duration return_delay, Timestamp now);

  WindowedExtremum<BaseDelay> base_;
  WindowedExtremum<Duration> return_base_;
  WindowedExtremum<BaseDelay> min_round_trip_;
  Duration base_increase_{};  // By which the base delay may be too high.
  Timestamp base_increase_time_ = Timestamp::min();
  Duration jitter_{};
  Duration reordering_{};
  Duration timing_error_{};
  Duration queue_delay_{};
  Duration foreign_queue_delay_{};
  Duration mean_foreign_delay_{};
  Timestamp own_finish_time_ = Timestamp::min();  // When an unshared link would have sent the latest sample.
  Timestamp probe_finish_time_ = Timestamp::min();
  std::optional<DeliverySample> previous_;
  WireBytes previous_wait_size_;  // The bytes whose transmission the delay of `previous_` includes.
  WireBytes first_sample_size_;   // Of the latest train that `forward_range_` has seen.
  RangeMeter forward_range_;
  RangeMeter return_range_;
  Duration compression_{};                        // By how much the current run of arrivals is shorter than its sends.
  std::array<Duration, 3> compression_maxima_{};  // Of the current period and the two before it.
  Duration burst_foreign_delay_{};                // Of the first sample of the latest burst.
  Timestamp burst_arrival_time_;
  WireBytes held_size_;  // Since that sample.
  Timestamp period_end_time_ = Timestamp::min();
  Duration route_increase_ = Duration::max();
  Timestamp route_change_time_ = kNever;
  WireRate interval_rate_;  // Between the latest two arrivals of a train.
  Timestamp even_spacing_time_ = Timestamp::min();
  int even_interval_count_ = 0;
  int other_traffic_score_ = 0;
  bool is_spacing_even_ = false;
  bool has_longer_route_ = false;
};

}  // namespace vuora
