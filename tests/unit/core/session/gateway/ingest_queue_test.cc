#include "core/session/gateway/ingest_queue.h"

#include <gmock/gmock.h>

namespace vuora {
namespace {

class IngestQueueTest : public testing::Test {
 protected:
  void SetUp() override {
    StreamProfile heavy;
    for (int index = 0; index < 8; ++index) heavy.record_read(kMaxStreamReadSize, true, kStartTime);
    for (std::size_t index = 0; index < 10; ++index) queue_.add_stream(index, heavy, kStartTime);
  }

  std::vector<std::size_t> read_slice(StreamClass stream_class) {
    std::vector<std::size_t> indexes;
    queue_.read_streams(stream_class, [&](std::size_t index) {
      indexes.push_back(index);
      return StreamRead{.cost = kMaxStreamReadSize};
    });
    return indexes;
  }

  static constexpr Timestamp kStartTime{10s};
  IngestQueue queue_;
};

TEST_F(IngestQueueTest, LightStreamPassesOverdueHeavyOnes) {
  EXPECT_EQ(queue_.get_input_delay(kStartTime + 5ms), 0ms);
  EXPECT_GT(queue_.get_input_delay(kStartTime + 100ms), 85ms);
  queue_.add_stream(10, {}, kStartTime + 100ms);
  EXPECT_THAT(read_slice(StreamClass::light), testing::ElementsAre(10));
  EXPECT_THAT(read_slice(StreamClass::heavy), testing::ElementsAre(0, 1, 2, 3));
}

TEST_F(IngestQueueTest, OverdueReadsShortenSendingWithoutStarvingIt) {
  EXPECT_EQ(queue_.get_send_slice(100us, kStartTime), 400us);
  EXPECT_EQ(queue_.get_send_slice(1ms, kStartTime), 1ms);
  EXPECT_NEAR(to_seconds(queue_.get_send_slice(1ms, kStartTime + 100ms)), 600e-6, 1e-6);
}

TEST_F(IngestQueueTest, RequestedFramePassesOnlyRecentInput) {
  StreamProfile awaited;
  for (int index = 0; index < 8; ++index) awaited.record_read(kMaxStreamReadSize, true, kStartTime);
  awaited.expect_input(300'000);
  queue_.add_stream(10, awaited, kStartTime + 1ms);
  queue_.add_stream(11, awaited, kStartTime + 100ms);
  EXPECT_THAT(read_slice(StreamClass::heavy), testing::ElementsAre(10, 0, 1, 2));
}

}  // namespace
}  // namespace vuora
