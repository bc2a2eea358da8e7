#include <gtest/gtest.h>

#include "core/session/gateway/test_gateway.h"
#include "core/transport/datagram_format.h"
#include "core/transport/feedback.h"

namespace vuora {
namespace {

constexpr Duration kStep = 250us;
constexpr int kStepsPerFrame = 64;
constexpr int kFramesPerPhase = 100;
constexpr Duration kPhaseDuration = kStep * kStepsPerFrame * kFramesPerPhase;
constexpr std::size_t kFrameSize = 8'000;

/// Two sessions of 4 Mbit/s share 20 Mbit/s. One misbehaves, and the other must not suffer.
class BadEndpointTest : public testing::Test {
 protected:
  void SetUp() override {
    run_phase([] {});
    baseline_latency_ = run_phase([] {});
  }

  /// Calls `misbehave` in every step of one phase.
  void expect_isolation(const std::function<void()>& misbehave) {
    const Duration latency = run_phase(misbehave);
    EXPECT_EQ(good_.client_endpoint.frame_latencies.size(), kFramesPerPhase);
    EXPECT_LT(to_milliseconds(latency), 2 * to_milliseconds(baseline_latency_));
  }

  /// Returns the good session's p99 latency.
  Duration run_phase(const std::function<void()>& misbehave) {
    std::vector<Duration>& latencies = good_.client_endpoint.frame_latencies;
    latencies.clear();
    for (int step = 0; step < kFramesPerPhase * kStepsPerFrame; ++step) {
      if (step % kStepsPerFrame == 0) {
        bad_.submit_frame(kFrameSize * (bad_.desktop_endpoint.has_keyframe_grant ? 10 : 1), gateway_.get_time());
        good_.submit_frame(kFrameSize, gateway_.get_time());
      }
      misbehave();
      gateway_.run_step(kStep);
    }
    std::ranges::sort(latencies);
    return latencies.at(latencies.size() * 99 / 100);
  }

  template <typename Message>
  void send_message(const TestEndpoint& endpoint, const Message& message) {
    TestPacket packet{.stream_id = endpoint.stream_id};
    encode_value(message, packet.bytes);
    gateway_.send_packet(packet);
  }

  template <typename Payload>
  void send_datagram(DatagramType type, const Payload& payload, SessionId session_id = kBadSessionId) {
    TestPacket packet{
        .stream_id = bad_.client_endpoint.stream_id, .is_datagram = true, .bytes = ByteVector(sizeof(ClientHeader))};
    const ClientHeader header{.type = type, .session_id = session_id};
    std::memcpy(packet.bytes.data(), &header, sizeof(header));
    encode_value(payload, packet.bytes);
    gateway_.send_packet(packet);
  }

  /// Runs expect_isolation, and returns the rate of everything that the gateway sent to `receiver` meanwhile.
  double measure_flood_mbps(const TestEndpoint& receiver, const std::function<void()>& misbehave) {
    gateway_.filter_packet = [this, &receiver](const TestPacket& packet) {
      if (!packet.is_to_gateway && packet.stream_id == receiver.stream_id) received_size_ += {std::ssize(packet.bytes)};
      return true;
    };
    expect_isolation(misbehave);
    EXPECT_GT(get_count(Rejection::message_rate_limit), 5'000);
    return (received_size_ / kPhaseDuration).to_mbps();
  }

  std::uint64_t get_count(Rejection rejection) { return gateway_.get_status().counters.rejection_counts[rejection]; }

  static constexpr SessionId kGoodSessionId = 1;
  static constexpr SessionId kBadSessionId = 2;
  static constexpr std::size_t kStepCount = std::size_t{kFramesPerPhase} * kStepsPerFrame;

  TestGateway gateway_{{.scheduler = {.uplink_rate = WireRate::from_mbps(20)}}};
  TestSession& good_ = gateway_.add_session();
  TestSession& bad_ = gateway_.add_session();
  Duration baseline_latency_{};
  WireBytes received_size_;
  ByteVector payload_ = ByteVector(kMaxApplicationMessageSize);
};

TEST_F(BadEndpointTest, CountsNothingForCorrectEndpoints) {
  EXPECT_EQ(gateway_.get_status().counters.rejection_counts, GatewayCounters{}.rejection_counts);
}

TEST_F(BadEndpointTest, RefusesRenewalWithWrongExpiredOrForeignToken) {
  Token wrong_token = FakePolicy::create_token(kBadSessionId, Role::desktop);
  wrong_token.claims.weight = kMaxWeight;
  for (const Token& token : {wrong_token, FakePolicy::create_token(kBadSessionId, Role::desktop, -1s),
                             FakePolicy::create_token(kGoodSessionId, Role::desktop),
                             FakePolicy::create_token(kBadSessionId, Role::client)}) {
    send_message<DesktopToGateway>(bad_.desktop_endpoint, TokenRenewal{format_token(token)});
  }
  expect_isolation([] {});
  EXPECT_EQ(get_count(Rejection::access_denied), 4);
}

TEST_F(BadEndpointTest, DropsDatagramsThatNameAnotherSession) {
  expect_isolation([&] {
    send_datagram<ClientDatagramMessage>(DatagramType::client_messages, ClientStatus{.highest_epoch = 9},
                                         kGoodSessionId);
  });
  EXPECT_EQ(get_count(Rejection::invalid_datagram), kStepCount);
}

TEST_F(BadEndpointTest, DropsReplayedAndTruncatedDatagrams) {
  std::size_t copy_count = 0;
  gateway_.observe_datagram = [&](ByteView datagram) {
    for (std::size_t size = 0; size <= datagram.size(); ++size, ++copy_count) {
      ByteVector copy(datagram.data(), datagram.data() + size);
      gateway_.get_shard().handle_datagram({.bytes = copy, .arrival_time = gateway_.get_time()}, gateway_.get_time());
    }
  };
  expect_isolation([] {});
  EXPECT_GT(copy_count, 1'000);
  EXPECT_EQ(get_count(Rejection::invalid_datagram), copy_count);
}

TEST_F(BadEndpointTest, DropsAcknowledgmentsOfNumbersNeverSent) {
  const Traffic traffic{1'000'000, {1'000'000'000}};
  expect_isolation([&] { send_datagram(DatagramType::feedback, Feedback{.counters = {traffic, traffic}}); });
  EXPECT_EQ(get_count(Rejection::invalid_datagram), kStepCount);
}

TEST_F(BadEndpointTest, BoundsKeyframeRequestsOnEveryFrame) {
  expect_isolation([&] {
    const FrameIndex index = bad_.desktop->get_next_frame_index() - 1;
    send_datagram<ClientDatagramMessage>(
        DatagramType::client_messages,
        ClientStatus{.client_time = gateway_.get_time(), .highest_epoch = 1, .last_undecodable_index = index});
  });
  const std::uint64_t grant_count = gateway_.get_status().counters.keyframe_grant_count;
  EXPECT_GT(grant_count, 4);
  EXPECT_LE(grant_count, 3 + (kPhaseDuration / 50ms));
  EXPECT_GT(get_count(Rejection::keyframe_request_coalesced), 0);
}

TEST_F(BadEndpointTest, RejectsValidDatagramsBeyondTheRateLimit) {
  constexpr std::size_t kDatagramsPerStep = 12;  // 48,000 a second.
  expect_isolation([&] {
    for (std::size_t count = 0; count < kDatagramsPerStep; ++count) {
      send_datagram<ClientDatagramMessage>(DatagramType::client_messages, ClientStatus{.highest_epoch = 1});
    }
  });
  const double accepted_count = 20'000 * to_seconds(kPhaseDuration + 1s);
  EXPECT_NEAR(get_count(Rejection::invalid_datagram), (kDatagramsPerStep * kStepCount) - accepted_count, 1'000);
}

TEST_F(BadEndpointTest, ForgedDatagramsDoNotUseUpTheRateLimit) {
  constexpr std::size_t kForgedCount = 30'000;
  for (std::size_t count = 0; count < kForgedCount; ++count) {
    send_datagram<ClientDatagramMessage>(DatagramType::client_messages, ClientStatus{}, kGoodSessionId);
  }
  good_.client->send_audio(payload_, gateway_.get_time());
  expect_isolation([] {});
  EXPECT_EQ(get_count(Rejection::invalid_datagram), kForgedCount);
}

TEST_F(BadEndpointTest, BoundsCursorFlood) {
  std::uint64_t index = 0;
  const auto flood = [&] { send_message<DesktopToGateway>(bad_.desktop_endpoint, CursorUpdate{++index, payload_}); };
  EXPECT_LT(measure_flood_mbps(bad_.client_endpoint, flood), 6);
}

TEST_F(BadEndpointTest, BoundsAudioFloodOfDesktop) {
  const auto flood = [&] {
    send_message<DesktopToGateway>(bad_.desktop_endpoint, EndToEndMessage{EndToEndChannel::audio, payload_});
  };
  EXPECT_LT(measure_flood_mbps(bad_.client_endpoint, flood), 6);
}

TEST_F(BadEndpointTest, BoundsAudioFloodOfClient) {
  EXPECT_LT(measure_flood_mbps(bad_.desktop_endpoint, [&] { bad_.client->send_audio(payload_, gateway_.get_time()); }),
            1.2);
}

TEST_F(BadEndpointTest, BoundsLedgerSlotsOfConnectionFlood) {
  TestSession& flooding = gateway_.add_session();
  const Token token = FakePolicy::create_token(kBadSessionId + 1, Role::client);
  EndpointIo& io = flooding.client_endpoint;
  ConnectionHandle connection_handle = 1'000;
  expect_isolation([&] {
    if (++connection_handle % 4 != 0) return;
    io.open_connection(connection_handle, "", token, {});
    send_message<ClientToGateway>(flooding.client_endpoint, Hello{});
    io.close_connection(connection_handle);
  });
  EXPECT_LE(gateway_.get_ledger().slot_count, 2 + (2 * 32));
  EXPECT_GT(get_count(Rejection::connection_limit), 1'000);
}

TEST_F(BadEndpointTest, ClosesDesktopWithoutDecodingOversizedMessage) {
  const StreamId stream_id = bad_.desktop_endpoint.stream_id;
  send_message<DesktopToGateway>(bad_.desktop_endpoint,
                                 LedgerHandover{.gateway_records = std::vector<GatewayRecord>(1'000)});
  expect_isolation([] {});
  EXPECT_EQ(get_count(Rejection::invalid_stream_message), 1);
  EXPECT_NE(bad_.desktop_endpoint.stream_id, stream_id);
}

TEST_F(BadEndpointTest, AcceptsGatewayRecordFromClientOnlyWithValidSignature) {
  const auto count_rejections = [&](const LedgerHandover& handover) {
    send_message<ClientToGateway>(bad_.client_endpoint, handover);
    gateway_.run_step(kStep);
    return get_count(Rejection::invalid_stream_message);
  };
  SignedCheckpoint checkpoint = sign_checkpoint(FakePolicy::kKey, {.identity = {.session_id = kBadSessionId}});
  EXPECT_EQ(count_rejections({.signed_checkpoints = {checkpoint}}), 0);
  EXPECT_EQ(count_rejections({.gateway_records = {checkpoint.record}}), 1);
  ++checkpoint.record.transport.sent.datagram_count;
  EXPECT_EQ(count_rejections({.signed_checkpoints = {checkpoint}}), 2);
  checkpoint = sign_checkpoint(FakePolicy::kKey, {.identity = {.session_id = kBadSessionId + 1}});
  EXPECT_EQ(count_rejections({.signed_checkpoints = {checkpoint}}), 3);
}

}  // namespace
}  // namespace vuora
