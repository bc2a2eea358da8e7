#include "core/transport/send_reporter.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <map>

namespace vuora {
namespace {

using testing::ElementsAre;
using testing::Pair;

/// Starts after frame 0 at 8 Mbps and a probe at 24 Mbps.
class SendReporterTest : public testing::Test, private FrameTransferObserver {
 protected:
  void SetUp() override {
    reporter_.report_burst({.pacing_rate = WireRate::from_mbps(8)}, Timestamp{1s});
    reporter_.report_probe(WireRate::from_mbps(24), Timestamp{1s});
  }

  void report_next_frame(Duration delay) {
    reporter_.report_burst({.descriptor = {.index = 1}, .pacing_rate = WireRate::from_mbps(32)}, Timestamp{1s} + delay);
  }

  std::map<FrameIndex, double> mbps_by_frame_;

 private:
  void handle_frame_sent(const FrameTransfer& transfer) override {
    mbps_by_frame_[transfer.descriptor.index] = transfer.pacing_rate.to_mbps();
  }
  void handle_frame_released(const FrameTransfer& /*transfer*/) override {}

  SendReporter reporter_{*this};
};

TEST_F(SendReporterTest, PreviousFrameHasProbeRateUntilNextFrameCoversIt) {
  EXPECT_THAT(mbps_by_frame_, ElementsAre(Pair(0, 24)));
  report_next_frame(16ms);
  EXPECT_THAT(mbps_by_frame_, ElementsAre(Pair(0, 8), Pair(1, 32)));
}

TEST_F(SendReporterTest, PreviousFrameKeepsProbeRateAfterPause) {
  report_next_frame(kPacingRateWindow);
  EXPECT_THAT(mbps_by_frame_, ElementsAre(Pair(0, 24), Pair(1, 32)));
}

// Expected to fail: journal/bugs/probe-raises-recorded-pacing-rate.md.
TEST_F(SendReporterTest, FrameBeforePauseHasItsOwnRate) {
  report_next_frame(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(mbps_by_frame_[0], 8), "mbps_by_frame_");
}

}  // namespace
}  // namespace vuora
