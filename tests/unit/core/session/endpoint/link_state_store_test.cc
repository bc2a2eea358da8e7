#include "core/session/endpoint/client/link_state_store.h"

#include <gtest/gtest.h>

#include "core/session/endpoint/common/reserved_value.h"
#include "core/session/endpoint/desktop/frame_position_store.h"

namespace vuora {
namespace {

class LinkStateStoreTest : public testing::Test {
 protected:
  LinkStateStoreTest() { LinkStateStore(7, region_).save_state({{6ms, 8ms}, {1ms, 200ms}}, Timestamp{100s}); }

  [[nodiscard]] bool can_load_state(SessionId session_id, Duration time) const {
    return LinkStateStore(session_id, region_).load_state(Timestamp{time}).round_trip_bounds.upper != Duration::max();
  }

  std::shared_ptr<ByteVector> bytes_ = std::make_shared<ByteVector>(RecordStore::kRegionSize);
  std::shared_ptr<std::uint8_t> region_{bytes_, bytes_->data()};
};

TEST_F(LinkStateStoreTest, LoadsSavedStateAsOutdated) {
  const ClockOffset::LinkState state = LinkStateStore(7, region_).load_state(Timestamp{101s});
  EXPECT_EQ(state.round_trip_bounds.lower, 6ms);
  EXPECT_EQ(state.round_trip_bounds.upper, 8ms);
  EXPECT_EQ(state.queue_delay.upstream, 1ms);
  EXPECT_EQ(state.queue_delay.downstream, 200ms);
  EXPECT_TRUE(state.is_outdated);
}

TEST_F(LinkStateStoreTest, IgnoresExpiredStateAndThatOfAnotherBootOrSession) {
  EXPECT_TRUE(can_load_state(7, 160s));
  EXPECT_FALSE(can_load_state(7, 161s));
  EXPECT_FALSE(can_load_state(7, 99s));
  EXPECT_FALSE(can_load_state(8, 101s));
}

TEST_F(LinkStateStoreTest, IgnoresCorruptStateAndFramePosition) {
  (*bytes_)[kReservedValueOffset + 24] ^= 1;
  EXPECT_FALSE(can_load_state(7, 101s));
  FramePositionStore(7, region_).save_frame(5, false);
  EXPECT_FALSE(can_load_state(7, 0s));
}

}  // namespace
}  // namespace vuora
