#include "session/endpoint/handover_queue.h"

#include <gmock/gmock.h>

namespace vuora {
namespace {

class HandoverQueueTest : public testing::Test {
 protected:
  /// Returns the number of records that `gateway_id` is sent at `now`.
  std::size_t hand_over(GatewayId gateway_id, Duration now, bool sends_receipt = true) {
    const auto handover = queue_.poll_handover(gateway_id, cursors_.at(gateway_id), Timestamp{now});
    if (!handover) return 0;
    if (sends_receipt) queue_.handle_receipt(gateway_id, {handover->handover_id}, Timestamp{now});
    return handover->client_records.size();
  }

  HandoverQueue queue_;
  std::array<HandoverQueue::Cursor, 3> cursors_;
};

TEST_F(HandoverQueueTest, KeepsRecordUntilTwoDifferentGatewaysConfirmIt) {
  queue_.add_record(ClientRecord{});
  EXPECT_EQ(hand_over(0, 0s), 1);
  cursors_[0] = {};  // A new link to the same gateway.
  EXPECT_EQ(hand_over(0, 1s), 0);
  EXPECT_TRUE(queue_.is_confirmed(cursors_[0]));
  EXPECT_EQ(hand_over(1, 2s), 1);
  EXPECT_EQ(hand_over(2, 3s), 0);
}

TEST_F(HandoverQueueTest, RepeatsHandoverOnlyAfterReceiptTimeoutOrNewRecord) {
  queue_.add_record(ClientRecord{});
  EXPECT_EQ(hand_over(0, 0s, false), 1);
  EXPECT_EQ(hand_over(0, 100ms, false), 0);
  EXPECT_FALSE(queue_.is_confirmed(cursors_[0]));
  EXPECT_EQ(hand_over(0, 1s, false), 1);
  queue_.add_record(ClientRecord{});
  EXPECT_EQ(hand_over(0, 1s), 2);
}

TEST_F(HandoverQueueTest, SplitsLongQueueWithoutSkippingRecords) {
  for (std::size_t count = 0; count < LedgerHandover::kMaxRecordCount + 3; ++count) queue_.add_record(ClientRecord{});
  for (const GatewayId gateway_id : {0, 1}) {
    EXPECT_EQ(hand_over(gateway_id, 0s), LedgerHandover::kMaxRecordCount);
    EXPECT_EQ(hand_over(gateway_id, 0s), 3);
  }
  EXPECT_EQ(hand_over(2, 0s), 0);
}

}  // namespace
}  // namespace vuora
