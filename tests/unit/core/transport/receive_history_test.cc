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

/// Receives every second datagram for 4 s after a trial of the tunnel, which may hold any of the others.
ReceiveHistory receive_beside_stalled_tunnel() {
  ReceiveHistory history;
  history.record_tunnel_use(false, Timestamp{});
  for (std::int64_t index = 0; index < 400; ++index) {
    record_sequence(history, (2 * index) + 1, index * 10ms);
    std::ignore = history.build_feedback(Timestamp{} + index * 10ms);
  }
  return history;
}

TEST(ReceiveHistoryTest, DatagramInAStalledTunnelIsNoNetworkLoss) {
  ReceiveHistory history = receive_beside_stalled_tunnel();
  EXPECT_EQ(history.get_counters().unsettled.value.datagram_count, 400);
  std::ignore = history.record_datagram({.wire_size = {100}, .arrival_time = Timestamp{4s}, .is_tunnelled = true});
  EXPECT_EQ(history.get_counters().received.datagram_count, 401);
}

TEST(ReceiveHistoryTest, GapsSettleWhenTheTunnelPassesThemEndsOrTimesOut) {
  std::array<ReceiveHistory, 3> histories;
  histories.fill(receive_beside_stalled_tunnel());
  std::ignore = histories[0].record_datagram(
      {.sent_before = {800, {80'000}}, .wire_size = {100}, .arrival_time = Timestamp{5s}, .is_tunnelled = true});
  histories[1].record_tunnel_end();
  record_sequence(histories[1], 800, 5s);
  record_sequence(histories[2], 800, 15s);
  for (ReceiveHistory& history : histories) {
    for (Duration time = 15s; time < 16s; time += 100ms) std::ignore = history.build_feedback(Timestamp{} + time);
    EXPECT_EQ(history.get_counters().unsettled.value, Traffic{});
  }
}

TEST(ReceiveHistoryTest, ReorderedRepairDoesNotHideTheOverflowOfAFrame) {
  ReceiveHistory history;
  record_sequence(history, 0, 0ms);
  std::ignore = history.record_datagram(
      {.sent_before = {10, {1'000}}, .wire_size = {100}, .arrival_time = Timestamp{200ms}, .follows_overflow = true});
  record_sequence(history, 11, 220ms);
  record_sequence(history, 13, 230ms);
  EXPECT_EQ(history.explain_range(11, 13), LossReason::client_socket_overflow);
  record_sequence(history, 14, 250ms);
  EXPECT_EQ(history.explain_range(11, 13), LossReason::network_loss);
}

TEST(ReceiveHistoryTest, FinalSilenceSettlesTheLastGapOfAPathThatReorders) {
  for (const bool follows_overflow : {false, true}) {
    ReceiveHistory history;
    record_sequence(history, 1, 0ms);
    record_sequence(history, 0, 0ms);
    record_sequence(history, 3, 1s);
    history.record_final_silence(false, Timestamp{1'005ms});
    EXPECT_EQ(history.get_counters().unsettled.value.datagram_count, 1);
    history.record_final_silence(follows_overflow, Timestamp{1'020ms});
    EXPECT_EQ(history.get_counters().unsettled.value.datagram_count, 0);
    EXPECT_EQ(history.get_counters().overflowed.datagram_count, follows_overflow ? 1 : 0);
  }
}

TEST(ReceiveHistoryTest, LastGapSettlesInSilenceUnlessThePathReorders) {
  for (const bool reorders : {false, true}) {
    ReceiveHistory history;
    record_sequence(history, reorders ? 1 : 0, 0ms);
    record_sequence(history, reorders ? 0 : 1, 0ms);
    record_sequence(history, 3, 1s);
    EXPECT_EQ(history.build_feedback(Timestamp{1'030ms}).counters.unsettled.value.datagram_count, 1);
    EXPECT_EQ(history.build_feedback(Timestamp{1'100ms}).counters.unsettled.value.datagram_count, reorders ? 1 : 0);
  }
}

}  // namespace
}  // namespace vuora
