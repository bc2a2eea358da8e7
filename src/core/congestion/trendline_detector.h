#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>

#include "core/congestion/congestion_controller.h"

namespace vuora {

enum class LinkUsage : std::uint8_t { normal, overused, underused };

/// GCC's overuse detector: the slope of the smoothed one-way delay, compared with an adaptive threshold.
class TrendlineDetector {
 public:
  void add_sample(const DeliverySample& sample);
  [[nodiscard]] LinkUsage get_usage() const { return usage_; }

 private:
  static constexpr std::size_t kWindowSize = 20;

  struct Point {
    Timestamp arrival_time;
    double delay_ms = 0;
  };

  void finish_group(const DeliverySample& last_sample);
  [[nodiscard]] double compute_slope() const;
  void classify_trend(double trend_ms, Duration elapsed);

  Timestamp group_start_time_;
  std::optional<DeliverySample> last_sample_;
  std::optional<Duration> first_delay_;
  double smoothed_delay_ms_ = 0;
  boost::circular_buffer<Point> points_{kWindowSize};
  double threshold_ms_ = 12.5;
  double previous_trend_ms_ = 0;
  int overuse_count_ = 0;
  LinkUsage usage_ = LinkUsage::normal;
};

}  // namespace vuora
