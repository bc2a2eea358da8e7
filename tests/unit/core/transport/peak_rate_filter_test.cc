#include "core/congestion/peak_rate_filter.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

/// One train passes a 4 Mbps shaper with a bucket of two packets, such as `tbf`.
class PeakRateFilterTest : public testing::Test {
 protected:
  static constexpr WireRate kLinkRate = WireRate::from_mbps(4);
  static constexpr WireBytes kBucketSize{3'076};

  PeakRateFilterTest() { filter_.set_rate(kLinkRate); }

  /// The datagram leaves `interval` after the previous one, and arrives no sooner than `stall_end_time_`.
  void send_datagram(WireBytes size, Duration interval, bool ends_train = false) {
    now_ += interval;
    bucket_empty_time_ = std::max(bucket_empty_time_, now_ - kBucketSize / kLinkRate) + size / kLinkRate;
    const DeliverySample sample{.size = size,
                                .burst_size = size,
                                .first_send_time = now_,
                                .send_time = now_,
                                .return_time = now_,
                                .arrival_time = std::max({now_, bucket_empty_time_, stall_end_time_}) + 10ms};
    const DeliveryReport report{
        .samples = {&sample, 1}, .covered_size = size, .return_delay = 10ms, .ends_train = ends_train};
    delays_.add_report(report, filter_.get_rate(), sample.arrival_time + report.return_delay);
    filter_.add_report(report, delays_);
  }

  Timestamp now_{1s};
  Timestamp bucket_empty_time_;
  Timestamp stall_end_time_;
  DelayEstimator delays_;
  PeakRateFilter filter_;
};

TEST_F(PeakRateFilterTest, TokensThatPassTheEndOfALongTrainProveNoRise) {
  for (int datagram_count = 30; datagram_count < 40; ++datagram_count) {
    for (int index = 0; index < datagram_count; ++index) send_datagram({1'400}, 3ms);
    send_datagram({1'400}, 1500us);
    send_datagram({1'400}, 500us, true);
    EXPECT_LT(filter_.get_rate() / kLinkRate, 1.05) << datagram_count;
  }
}

TEST_F(PeakRateFilterTest, ArrivalsThatAStallHasMergedProveNoRise) {
  for (int index = 0; index < 30; ++index) send_datagram({1'400}, 3ms);
  stall_end_time_ = now_ + 52ms;
  for (int index = 0; index < 20; ++index) send_datagram({1'400}, 2790us, index == 19);
  EXPECT_LT(filter_.get_rate() / kLinkRate, 1.05);
}

TEST_F(PeakRateFilterTest, DelayOfAStallProvesNoEmptyBucket) {
  for (int datagram_count = 30; datagram_count < 40; ++datagram_count) {
    for (int index = 0; index < datagram_count; ++index) send_datagram({1'400}, 3ms);
    stall_end_time_ = now_ + 16ms;
    send_datagram({1'400}, 9ms);
    send_datagram({1'400}, 100us);
    stall_end_time_ += 5ms;
    for (int index = 0; index < 3; ++index) send_datagram({1'400}, 2400us, index == 2);
    EXPECT_LT(filter_.get_rate() / kLinkRate, 1.05) << datagram_count;
  }
}

}  // namespace
}  // namespace vuora
