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
    bucket_empty_time_ = std::max(bucket_empty_time_, now_ - kBucketSize / link_rate_) + size / link_rate_;
    const DeliverySample sample{.train_id = train_id_,
                                .size = size,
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

  WireRate link_rate_ = kLinkRate;
  std::uint32_t train_id_ = 0;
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

/// The estimate is three times the link's rate.
class PeakRateFallTest : public PeakRateFilterTest {
 protected:
  PeakRateFallTest() {
    filter_.set_rate(kLinkRate * 3);
    send_datagram({100}, 0ms, true);
  }

  void send_train(int datagram_count, Duration interval) {
    ++train_id_;
    for (int index = 0; index < datagram_count; ++index) {
      send_datagram({1'400}, index == 0 ? 100ms : interval, index == datagram_count - 1);
    }
  }
};

TEST_F(PeakRateFallTest, EvidenceOfAFallNeverRaisesTheRate) {
  send_train(7, 1ms);
  send_train(7, 1ms);
  ASSERT_TRUE(filter_.is_fall_pending());
  filter_.set_rate(kLinkRate / 2);
  link_rate_ = kLinkRate / 4;
  send_train(5, 1ms);
  EXPECT_LE(filter_.get_rate(), kLinkRate / 2);
}

}  // namespace
}  // namespace vuora
