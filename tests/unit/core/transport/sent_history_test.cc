#include "core/transport/sent_history.h"

#include <gtest/gtest.h>

#include "core/transport/receive_history.h"

namespace vuora {
namespace {

class SentHistoryTest : public testing::Test, SentHistory::Listener {
 protected:
  void handle_delivery(const SentBurst& /*datagrams*/) override {}
  void handle_loss(const SentBurst& /*datagram*/, DropCause /*cause*/) override {}
  [[nodiscard]] bool is_replaced(const SentBurst& /*datagram*/) const override { return false; }

  void deliver_datagram() {
    now_ += 2ms;
    const Traffic sent_before = counters_.sent;
    const SentBurst burst{.first_sequence = sent_before.datagram_count, .send_time = now_, .datagram_size = 1'000};
    sent_.record_burst(burst);
    ASSERT_TRUE(received_.record_datagram({sent_before, burst.get_traffic().wire_bytes, now_}));
  }

  Timestamp now_;
  TransportCounters counters_;
  SentHistory sent_{counters_, *this};
  ReceiveHistory received_;
};

TEST_F(SentHistoryTest, NextSampleIncludesDatagramsOfLostAndRepeatedFeedback) {
  for (int index = 0; index < 5; ++index) deliver_datagram();
  std::ignore = received_.build_feedback(now_);
  ASSERT_TRUE(sent_.apply_feedback(received_.build_feedback(now_)).samples.empty());

  for (const int expected_count : {6, 1}) {
    deliver_datagram();
    const FeedbackDigest digest = sent_.apply_feedback(received_.build_feedback(now_));
    ASSERT_EQ(digest.samples.size(), 1);
    EXPECT_EQ(digest.samples[0].size, compute_wire_size(1'000, IpVersion::v4) * expected_count);
    EXPECT_EQ(digest.covered_size, digest.samples[0].size);
  }
}

}  // namespace
}  // namespace vuora
