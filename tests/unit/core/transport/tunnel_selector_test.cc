#include "core/transport/tunnel_selector.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

TEST(TunnelSelectorTest, SelectsTunnelThatAnswersBeforeAnyTrial) {
  TunnelSelector selector;
  const Timestamp start_time{1s};
  EXPECT_FALSE(selector.record_report(start_time));
  selector.record_tunnel_arrival(start_time + 1ms);
  EXPECT_TRUE(selector.is_tunnelled());
}

TEST(TunnelSelectorTest, IgnoresUdpArrivalsWhileAnAnswerIsRequired) {
  for (const bool is_answer_required : {false, true}) {
    TunnelSelector selector;
    selector.record_udp_answer();
    if (is_answer_required) selector.require_udp_answer();
    for (Timestamp now{1s}; now < Timestamp{1600ms}; now += 20ms) {
      selector.record_udp_arrival();
      if (selector.record_report(now)) selector.record_tunnel_arrival(now);
    }
    EXPECT_EQ(selector.is_tunnelled(), is_answer_required);
    selector.record_udp_answer();
    EXPECT_FALSE(selector.is_tunnelled());
  }
}

TEST(TunnelSelectorTest, TunnelsWithin750MsOfTheLastEchoIfOnlyOutgoingUdpIsBlocked) {
  TunnelSelector selector;
  selector.record_udp_answer();
  // The next request leaves after 250 ms, and its echo is overdue 60 ms later.
  selector.require_udp_answer();
  for (Timestamp now{310ms}; now <= Timestamp{750ms}; now += 10ms) {
    if (selector.record_report(now)) selector.record_tunnel_arrival(now);
  }
  EXPECT_TRUE(selector.is_tunnelled());
}

}  // namespace
}  // namespace vuora
