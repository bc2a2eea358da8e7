#include <gtest/gtest.h>

#include "core/session/gateway/test_gateway.h"

namespace vuora {
namespace {

/// Two sessions each offer 25 keyframes of 150 KB a second, which is 30 Mbps, to an uplink of 30 Mbps.
class FrameCreditTest : public testing::Test {
 protected:
  void SetUp() override { run_storm(2s); }

  void run_storm(Duration duration) {
    for (Duration time{}; time < duration; time += 250us) {
      for (TestSession* const session : {&session_, &other_session_}) {
        if (time % 40ms != 0ns) continue;
        session->desktop_endpoint.has_keyframe_grant = true;
        session->submit_frame(kKeyframeSize, gateway_.get_time());
      }
      gateway_.run_step(250us);
    }
  }

  /// Returns whether the gateway takes `offer` for a protocol error.
  bool is_refused(const FrameOffer& offer) {
    TestPacket packet{.stream_id = session_.desktop_endpoint.stream_id};
    encode_value(DesktopToGateway{offer}, packet.bytes);
    gateway_.send_packet(packet);
    gateway_.run_step(250us);
    return gateway_.get_status().counters.rejection_counts[Rejection::invalid_stream_message] > 0;
  }

  static constexpr std::size_t kKeyframeSize = 150'000;
  TestGateway gateway_{{.scheduler = {.uplink_rate = WireRate::from_mbps(30)}}};
  TestSession& session_ = gateway_.add_session();
  TestSession& other_session_ = gateway_.add_session();
};

TEST_F(FrameCreditTest, GatewayReadsOnlyTheKeyframesThatItSends) {
  std::size_t read_count = 0;
  gateway_.filter_packet = [&](const TestPacket& packet) {
    if (packet.stream_id == session_.desktop_endpoint.stream_id && packet.bytes.size() >= kKeyframeSize) ++read_count;
    return true;
  };
  session_.client_endpoint.frame_latencies.clear();
  run_storm(2s);
  EXPECT_GE(session_.client_endpoint.frame_latencies.size(), 20);
  EXPECT_LE(read_count, session_.client_endpoint.frame_latencies.size() + 1);
}

TEST_F(FrameCreditTest, FlowRecoversAfterItsDesktopIgnoredRequests) {
  gateway_.filter_packet = [&](const TestPacket& packet) { return packet.bytes.size() < kKeyframeSize; };
  run_storm(400ms);
  gateway_.filter_packet = [](const TestPacket&) { return true; };
  session_.client_endpoint.frame_latencies.clear();
  run_storm(1s);
  EXPECT_GE(session_.client_endpoint.frame_latencies.size(), 8);
}

TEST_F(FrameCreditTest, RefusesOfferOfImpossibleSize) { EXPECT_TRUE(is_refused({{.index = 1'000}, {-1}})); }

TEST_F(FrameCreditTest, RefusesOfferOfEarlierFrame) { EXPECT_TRUE(is_refused({{.index = 1}, {1'000}})); }

}  // namespace
}  // namespace vuora
