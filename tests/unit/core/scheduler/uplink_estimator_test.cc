#include "core/scheduler/uplink_estimator.h"

#include <gtest/gtest.h>

#include <deque>

namespace vuora {
namespace {

/// Returns the lowest limit of the seconds 4 to 8 of backlogged flows on a fluid uplink, as a fraction of `capacity`.
/// In the first 400 ms, the clients confirm only `first_report_fraction` of what the uplink carries.
double simulate_lowest_limit(WireRate capacity, double first_report_fraction) {
  constexpr Duration kInterval = 50ms;
  UplinkEstimator estimator(capacity * 4);
  std::deque<UplinkObservation> reports(1);
  Duration queue_delay{};
  double lowest_fraction = 1;
  for (Duration time{}; time < 8s; time += kInterval) {
    const WireRate sent_rate = std::min(estimator.get_limit(), time < 1s ? capacity * 1.1 : capacity * 2);
    queue_delay = std::max(queue_delay + from_seconds(((sent_rate / capacity) - 1) * to_seconds(kInterval)), 0ns);
    const WireRate carried_rate = queue_delay > 0ns ? capacity : sent_rate;
    reports.push_back({.sent_rate = sent_rate,
                       .delivered_rate = carried_rate * (time < 400ms ? first_report_fraction : 1),
                       .common = {20, queue_delay, queue_delay, queue_delay}});
    estimator.update_limit(reports.front(), kInterval, Timestamp{} + time);
    reports.pop_front();
    if (time >= 4s) lowest_fraction = std::min(lowest_fraction, estimator.get_limit() / capacity);
  }
  return lowest_fraction;
}

TEST(UplinkEstimatorTest, ConvergesAfterFastProbeFromLowFirstEstimate) {
  for (const double fraction : {0.6, 0.65, 0.7, 0.8, 0.9, 1.0}) {
    EXPECT_GT(simulate_lowest_limit(WireRate::from_mbps(100), fraction), 0.9) << "first report fraction " << fraction;
  }
}

}  // namespace
}  // namespace vuora
