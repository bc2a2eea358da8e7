#include <gtest/gtest.h>

#include <thread>

#include "core/session/gateway/test_gateway.h"

namespace vuora {
namespace {

class VideoFlowTest : public testing::Test {
 protected:
  struct Workload {
    std::size_t frame_size = 100'000;
    bool obeys_target = true;
    bool sends_cursor = false;   // At 1,000 Hz.
    std::size_t audio_size = 0;  // At 100 Hz.
    bool drops_frames = false;   // Unless it has a grant.
  };

  TestSession& add_session(const Workload& workload, std::optional<WireRate> max_rate = {}) {
    std::vector<Token> tokens;
    for (const Role role : {Role::desktop, Role::client}) {
      tokens.push_back(FakePolicy::create_token(sessions_.size() + 1, role));
      tokens.back().claims.max_rate = max_rate;
    }
    workloads_.push_back(workload);
    return *sessions_.emplace_back(&gateway_.add_endpoints(tokens));
  }

  [[nodiscard]] SessionStatus get_status(std::size_t index) const {
    const GatewayStatus status = gateway_.get_status();
    const auto session = std::ranges::find(status.sessions, index + 1, &SessionStatus::session_id);
    return session != status.sessions.end() ? *session : SessionStatus{};
  }

  void run_desktop(std::size_t index, Timestamp now) {
    TestSession& session = *sessions_[index];
    const Workload& workload = workloads_[index];
    if (workload.sends_cursor) session.desktop->send_cursor(ByteVector(16), now);
    if (workload.audio_size > 0 && now.time_since_epoch() % 10ms == 0ms)
      session.desktop->send_audio(ByteVector(workload.audio_size), now);
    const bool has_grant = session.desktop_endpoint.has_keyframe_grant;
    if (now.time_since_epoch() % 16ms != 0ms || (session.client_endpoint.capture_times.empty() && !has_grant)) return;
    if (has_grant) {
      session.submit_frame(1'000, now);
    } else if (workload.drops_frames) {
      session.client_endpoint.capture_times.push_back(now);
      session.desktop->submit_frame({.capture_time = now, .is_dropped = true}, now);
    } else {
      const auto target_size = static_cast<std::size_t>((get_status(index).rate_target * 16ms).count);
      session.submit_frame(workload.obeys_target ? std::min(workload.frame_size, target_size) : workload.frame_size,
                           now);
    }
  }

  /// Returns each session's wire rate in Mbps.
  std::vector<double> run_for(Duration duration) {
    std::vector<double> rates(sessions_.size());
    const auto subtract_from_totals = [&] {
      for (std::size_t index = 0; index < rates.size(); ++index) {
        rates[index] = (get_status(index).gateway_record.transport.sent.wire_bytes / duration).to_mbps() - rates[index];
      }
    };
    subtract_from_totals();
    for (const Timestamp end_time = gateway_.get_time() + duration; gateway_.get_time() < end_time;) {
      for (int step = 0; step < 4; ++step) {
        gateway_.run_step(250us);  // A flow has one turn in each step.
        if (link_queue_.empty()) continue;
        gateway_.queue_packet(std::move(link_queue_.front()));
        link_queue_.pop_front();
      }
      for (std::size_t index = 0; index < sessions_.size(); ++index) run_desktop(index, gateway_.get_time());
    }
    subtract_from_totals();
    return rates;
  }

  [[nodiscard]] std::uint64_t count_grants() const { return gateway_.get_status().counters.keyframe_grant_count; }

  TestGateway gateway_{{.scheduler = {.uplink_rate = WireRate::from_mbps(20)}}};
  std::vector<TestSession*> sessions_;
  std::vector<Workload> workloads_;
  std::deque<TestPacket> link_queue_;  // Delivers one packet in each step, which is about 45 Mbps.
};

TEST_F(VideoFlowTest, TargetUnderTokenLimitLeavesRoomForMessages) {
  auto& latencies =
      add_session({.sends_cursor = true, .audio_size = 160}, WireRate::from_mbps(4)).client_endpoint.frame_latencies;
  run_for(3s);
  latencies.clear();
  EXPECT_NEAR(run_for(2s)[0], 3.6, 0.4);
  ASSERT_GE(latencies.size(), 123);
  EXPECT_LT(std::ranges::max(latencies), 60ms);
}

TEST_F(VideoFlowTest, CursorAndAudioStayWithinTokenLimitAndLeaveAPicture) {
  auto& latencies = add_session({.frame_size = 300, .sends_cursor = true, .audio_size = 800}, WireRate::from_mbps(0.5))
                        .client_endpoint.frame_latencies;
  run_for(3s);
  for (int second = 0; second < 3; ++second) {
    latencies.clear();
    EXPECT_LT(run_for(1s)[0], 0.53);
    EXPECT_GT(latencies.size(), 10);
  }
}

// Another worker's backlog comes and goes, so any two reads of the shares can differ.
TEST_F(VideoFlowTest, KeyframeStormRunsWhileAnotherThreadChangesTheShares) {
  for (int count = 0; count < 4; ++count) add_session({.frame_size = 1'000, .obeys_target = false});
  run_for(1s);
  FairShares& shares = gateway_.get_core().get_uplink().get_shares();
  const std::jthread other_worker([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      for (const int weight : {4, -4}) shares.add_backlogged_weight(weight);
    }
  });
  for (int index = 0; index < 20; ++index) {
    for (TestSession* session : sessions_) {
      session->client_endpoint.frame_latencies.clear();
      session->desktop_endpoint.has_keyframe_grant = true;
      session->submit_frame(100'000, gateway_.get_time());
    }
    run_for(100ms);
  }
  run_for(1s);
  for (const TestSession* session : sessions_) EXPECT_FALSE(session->client_endpoint.frame_latencies.empty());
}

TEST_F(VideoFlowTest, SessionPaysForItsOwnMessages) {
  add_session({.sends_cursor = true, .audio_size = 800});
  for (int count = 0; count < 3; ++count) add_session({});
  run_for(4s);
  for (const double rate : run_for(2s)) EXPECT_NEAR(rate, 4.8, 0.48);
}

class ClientOutageTest : public VideoFlowTest, public testing::WithParamInterface<bool> {};

TEST_P(ClientOutageTest, LeavesShareAndGrantsToOtherSessionsUntilItEnds) {
  add_session({});
  const TestEndpoint& client = add_session({}).client_endpoint;
  gateway_.route_packet = [&](TestPacket packet) {
    if (packet.is_datagram && !packet.is_to_gateway && packet.stream_id == client.stream_id) {
      link_queue_.push_back(std::move(packet));
    } else {
      gateway_.queue_packet(std::move(packet));
    }
  };
  run_for(3s);
  std::vector<TestPacket> delayed_stream_packets;
  gateway_.filter_packet = [&](const TestPacket& packet) {
    const bool passes_upstream = GetParam();
    if (packet.stream_id != client.stream_id || (passes_upstream && packet.is_to_gateway)) return true;
    if (!packet.is_datagram) delayed_stream_packets.push_back(packet);
    return false;
  };
  run_for(1s);
  const std::uint64_t grant_count = count_grants();
  EXPECT_GT(run_for(500ms)[0], 17);
  EXPECT_EQ(count_grants(), grant_count);
  EXPECT_EQ(get_status(1).epoch, 1);
  EXPECT_LT(get_status(1).rate_target.to_mbps(), 9.6);

  gateway_.filter_packet = [](const TestPacket&) { return true; };
  for (TestPacket& packet : delayed_stream_packets) gateway_.queue_packet(std::move(packet));
  const std::size_t shown_count = client.frame_latencies.size();
  run_for(500ms);
  EXPECT_GT(client.frame_latencies.size(), shown_count);
  run_for(2s);
  for (const double rate : run_for(1s)) EXPECT_NEAR(rate, 9.6, 0.96);
}

INSTANTIATE_TEST_SUITE_P(PassesUpstream, ClientOutageTest, testing::Bool());

TEST_F(VideoFlowTest, MessagesAreLoadForBalancing) {
  for (int count = 0; count < 4; ++count) add_session({.sends_cursor = true, .audio_size = 800});
  run_for(3s);
  EXPECT_GT(gateway_.get_core().get_load().offered_rate.to_mbps(), 17);
}

TEST_F(VideoFlowTest, DroppedTicksNeedAGrantOnlyIfNoFrameFollows) {
  add_session({.frame_size = 1'000, .drops_frames = true});
  run_for(1500ms);
  for (int tick = 0; tick < 20; ++tick) {
    workloads_[0].drops_frames = tick % 2 == 1;
    run_for(16ms);
  }
  EXPECT_EQ(count_grants(), 1);
  workloads_[0] = {.frame_size = 0};
  run_for(200ms);
  EXPECT_EQ(count_grants(), 2);

  // The last change follows a keyframe.
  workloads_[0].drops_frames = true;
  run_for(16ms);
  workloads_[0].drops_frames = false;
  run_for(900ms);
  EXPECT_EQ(count_grants(), 3);
}

TEST_F(VideoFlowTest, ShedFramesAreNoLoadForBalancing) {
  add_session({.frame_size = 36'000, .obeys_target = false}, WireRate::from_mbps(2));
  run_for(3s);
  EXPECT_GT(gateway_.get_status().uplink.offered_rate.to_mbps(), 10);
  EXPECT_NEAR(gateway_.get_core().get_load().offered_rate.to_mbps(), 2, 0.1);
}

TEST_F(VideoFlowTest, StatusAndLedgerNameTheTokenLimitAndTheUplinkShare) {
  add_session({.frame_size = 20'000, .obeys_target = false}, WireRate::from_mbps(2));
  add_session({.frame_size = 80'000, .obeys_target = false});
  run_for(8s);
  EXPECT_EQ(get_status(0).bottleneck, Bottleneck::token_limit);
  EXPECT_GE(get_status(0).gateway_record.bottleneck_seconds[Bottleneck::token_limit], 5);
  EXPECT_EQ(get_status(1).bottleneck, Bottleneck::uplink_share);
  EXPECT_GE(get_status(1).gateway_record.bottleneck_seconds[Bottleneck::uplink_share], 5);
}

TEST_F(VideoFlowTest, FirstTargetIsUnderTokenLimit) {
  const TestSession& session = add_session({}, WireRate::from_mbps(0.5));
  run_for(500ms);
  EXPECT_GT(session.desktop_endpoint.max_rate_target.to_mbps(), 0.1);
  EXPECT_LT(session.desktop_endpoint.max_rate_target.to_mbps(), 0.5);
}

}  // namespace
}  // namespace vuora
