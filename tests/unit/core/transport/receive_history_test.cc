#include "core/transport/receive_history.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

bool record_sequence(ReceiveHistory& history, std::int64_t sequence, Duration time) {
  constexpr WireBytes kWireSize{100};
  return history.record_datagram({{sequence, kWireSize * sequence}, kWireSize, Timestamp{} + time});
}

TEST(ReceiveHistoryTest, CountsStaleDatagramOnce) {
  ReceiveHistory history;
  EXPECT_TRUE(record_sequence(history, 4, 0ms));
  EXPECT_FALSE(record_sequence(history, 0, 500ms));
  EXPECT_EQ(history.get_counters().received.datagram_count, 2);

  Feedback feedback;
  for (Duration time = 1s; time < 2s; time += 100ms) feedback = history.build_feedback(Timestamp{} + time);
  ASSERT_TRUE(feedback.gaps.empty());
  for (const std::int64_t sequence : {2, 2, 0, 4}) EXPECT_FALSE(record_sequence(history, sequence, 3s));
  EXPECT_EQ(history.get_counters().received.datagram_count, 3);
}

}  // namespace
}  // namespace vuora
