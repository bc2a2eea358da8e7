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

  std::vector<std::size_t> read_slice(StreamClass stream_class, bool has_turns_left = false) {
    std::vector<std::size_t> indexes;
    queue_.read_streams(stream_class, has_turns_left, [&](std::size_t index) {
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
  EXPECT_GT(queue_.get_input_delay(kStartTime + 100ms), 90ms);
  queue_.add_stream(10, {}, kStartTime + 100ms);
  EXPECT_THAT(read_slice(StreamClass::light), testing::ElementsAre(10));
  EXPECT_THAT(read_slice(StreamClass::heavy), testing::ElementsAre(0, 1));
}

TEST_F(IngestQueueTest, SendingDefersHeavyStreamsWithoutStarvingThem) {
  EXPECT_THAT(read_slice(StreamClass::heavy, true), testing::IsEmpty());
  for (int index = 0; index < 20; ++index) read_slice(StreamClass::heavy, true);
  EXPECT_TRUE(queue_.is_empty());
}

}  // namespace
}  // namespace vuora
