#include "core/session/endpoint/common/handover_queue.h"

#include <gmock/gmock.h>

namespace vuora {
namespace {

class HandoverQueueTest : public testing::Test {
 protected:
  /// Returns the number of records that `gateway_id` is sent at `now`.
  std::size_t hand_over(GatewayId gateway_id, Duration now, bool sends_receipt = true) {
    const auto handover = queue_.poll_handover(cursors_.at(gateway_id), Timestamp{now});
    if (!handover) return 0;
    if (sends_receipt)
      queue_.handle_receipt(gateway_id, cursors_.at(gateway_id), {handover->handover_id}, Timestamp{now});
    return handover->client_records.size();
  }

  /// Replaces the queue as a crash and a restart of the endpoint would.
  void restart_endpoint(SessionId session_id = 0) {
    queue_ = {session_id, region_};
    cursors_ = {};
  }

  std::shared_ptr<ByteVector> memory_ = std::make_shared<ByteVector>(RecordStore::kRegionSize);
  std::shared_ptr<std::uint8_t> region_{memory_, memory_->data()};
  HandoverQueue queue_{0, region_};
  std::array<HandoverQueue::Cursor, 3> cursors_;
};

TEST_F(HandoverQueueTest, KeepsRecordUntilTwoDifferentGatewaysConfirmIt) {
  queue_.add_record(ClientRecord{});
  EXPECT_EQ(hand_over(0, 0s), 1);
  cursors_[0] = {};  // A new connection to the same gateway, which may have been wiped.
  EXPECT_EQ(hand_over(0, 1s), 1);
  EXPECT_EQ(hand_over(0, 1s), 0);
  EXPECT_TRUE(queue_.is_confirmed(cursors_[0]));
  EXPECT_EQ(hand_over(1, 2s), 1);
  EXPECT_EQ(hand_over(2, 3s), 0);
}

TEST_F(HandoverQueueTest, SuccessorHandsOverNewestOpenRecordUntilTwoGatewaysConfirmIt) {
  queue_.save_open_record(ClientRecord{.version = 1});
  queue_.save_open_record(ClientRecord{.version = 2});
  EXPECT_EQ(hand_over(0, 0s), 0);
  restart_endpoint();
  EXPECT_THAT(queue_.poll_handover(cursors_[0], {}).value_or(LedgerHandover{}).client_records,
              testing::ElementsAre(ClientRecord{.version = 2}));
  restart_endpoint();
  EXPECT_EQ(hand_over(0, 0s), 1);
  EXPECT_EQ(hand_over(1, 0s), 1);
  restart_endpoint();
  EXPECT_EQ(hand_over(0, 0s), 0);
}

TEST_F(HandoverQueueTest, ConfirmedRecordDoesNotEraseItsNewerVersion) {
  queue_.add_record(ClientRecord{.version = 1});
  queue_.save_open_record(ClientRecord{.version = 2});
  EXPECT_EQ(hand_over(0, 0s) + hand_over(1, 0s), 2);
  restart_endpoint();
  EXPECT_EQ(hand_over(0, 0s), 1);
}

TEST_F(HandoverQueueTest, FullStoreKeepsTheNewestConnection) {
  const ClientRecord newest{.identity = {.connection_id = 1'000}};
  for (ConnectionId id = 1; id <= newest.identity.connection_id; ++id) {
    queue_.save_open_record(ClientRecord{.identity = {.connection_id = id}});
  }
  EXPECT_THAT(RecordStore(region_).load_records(0), testing::Contains(EndpointRecord{newest}));
}

TEST_F(HandoverQueueTest, SuccessorIgnoresDamagedRecordsAndOtherSessions) {
  queue_.save_open_record(ClientRecord{});
  restart_endpoint(1);
  EXPECT_EQ(hand_over(0, 0s), 0);
  std::ranges::replace(*memory_, 0, 2);
  restart_endpoint();
  EXPECT_EQ(hand_over(0, 0s), 0);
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
