// What the two applications exchange through a real gateway, and what that gateway can see or change.

#include <gmock/gmock.h>

#include "core/base/error.h"
#include "core/session/endpoint/common/end_to_end_cipher.h"
#include "core/session/endpoint/common/reliable_channels.h"
#include "core/session/endpoint/recording_observers.h"
#include "core/session/gateway/test_gateway.h"
#include "core/transport/feedback.h"

namespace vuora {
namespace {

using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

class EndToEndTest : public testing::Test {
 protected:
  EndpointConfig create_endpoint_config(Role role, std::string_view secret) {
    return {.token = FakePolicy::create_token(1, role),
            .gateways = {{0, "gateway:1", "gateway:2"}},
            .seed = sockets_.size(),
            .broker_secret = {secret.begin(), secret.end()}};
  }

  void start_desktop(std::string_view secret = "") {
    desktop_io_ = &sockets_.emplace_back(gateway_);
    auto session =
        create_desktop_session(create_endpoint_config(Role::desktop, secret), {.supports_reference_recovery = true},
                               *desktop_io_, desktop_events_, get_time());
    desktop_io_->endpoint = desktop_ = session.get();
    endpoints_.push_back(std::move(session));
  }

  void start_client(std::string_view secret = "") {
    client_io_ = &sockets_.emplace_back(gateway_);
    auto session = create_client_session(create_endpoint_config(Role::client, secret), *client_io_, pool_,
                                         client_events_, get_time());
    client_io_->endpoint = client_ = session.get();
    endpoints_.push_back(std::move(session));
  }

  void start_session(std::string_view secret = "") {
    start_desktop(secret);
    start_client(secret);
    run_for(1s);
  }

  void run_for(Duration duration) {
    for (const Timestamp end_time = get_time() + duration; get_time() < end_time;) {
      gateway_.run_step(1ms);
      for (Endpoint* endpoint : {desktop_io_->endpoint, client_io_->endpoint}) {
        if (get_time() >= endpoint->get_next_timeout()) endpoint->handle_timeout(get_time());
      }
    }
  }

  /// Without `reference_index`, the frame is a keyframe.
  FrameIndex submit_frame(std::string_view text, std::optional<FrameIndex> reference_index = std::nullopt) {
    const FrameIndex index =
        desktop_->submit_frame({view_as_bytes(text), get_time(), !reference_index, reference_index}, get_time());
    run_for(16ms);
    return index;
  }

  /// Sends `text` as each kind of content, in each direction that it has.
  void send_all_content(std::string_view text) {
    const ByteView bytes = view_as_bytes(text);
    submit_frame(text);
    desktop_->send_cursor(bytes, get_time());
    desktop_->send_audio(bytes, get_time());
    client_->send_audio(bytes, get_time());
    client_->send_input(bytes, get_time());
    EXPECT_EQ(desktop_->get_channels()->write_bytes(1, bytes, get_time()), text.size());
    EXPECT_EQ(client_->get_channels()->write_bytes(1, bytes, get_time()), text.size());
    run_for(200ms);
  }

  /// Returns how many of the seven payloads of send_all_content have arrived since the last call.
  std::size_t count_arrivals(std::string_view text) {
    std::size_t count = std::exchange(desktop_events_.audio_indexes, {}).size() +
                        std::exchange(client_events_.audio_indexes, {}).size();
    for (auto* texts : {&client_events_.outcomes, &client_events_.cursors, &desktop_events_.inputs}) {
      count += std::ranges::count(std::exchange(*texts, {}), text);
    }
    for (const auto& channels : {desktop_->get_channels(), client_->get_channels()}) {
      if (read_channel(*channels) == text) ++count;
    }
    return count;
  }

  std::string read_channel(ReliableChannels& channels) {
    ByteVector bytes(kChannelBufferSize);
    const std::optional<std::size_t> size = channels.read_bytes(1, bytes, get_time());
    return size ? std::string(view_as_text(bytes).substr(0, *size)) : "reset";
  }

  /// Holds the packets that `is_held` selects until release_packets.
  void hold_packets(const std::function<bool(const TestPacket&)>& is_held) {
    gateway_.filter_packet = [this, is_held](TestPacket& packet) {
      if (is_held(packet)) held_packets_.push_back(packet);
      return !is_held(packet);
    };
  }

  void release_packets() {
    hold_packets([](const TestPacket& /*packet*/) { return false; });
    for (TestPacket& packet : std::exchange(held_packets_, {})) gateway_.send_packet(std::move(packet));
  }

  /// Returns the EndToEndMessage in a stream packet from the gateway to `receiver`.
  template <typename Variant>
  static std::optional<EndToEndMessage> find_end_to_end_message(const TestPacket& packet,
                                                                const TestEndpoint& receiver) {
    if (packet.is_to_gateway || packet.is_datagram || packet.stream_id != receiver.stream_id) return std::nullopt;
    const Variant message = Decoder(packet.bytes).decode_value<Variant>().value();
    return std::holds_alternative<EndToEndMessage>(message) ? std::optional(std::get<EndToEndMessage>(message))
                                                            : std::nullopt;
  }

  [[nodiscard]] Timestamp get_time() const { return gateway_.get_time(); }

  static constexpr std::string_view kContent = "confidential content";
  BufferPool pool_;
  TestGateway gateway_{{.scheduler = {.uplink_rate = WireRate::from_mbps(100)}}};
  RecordingDesktop desktop_events_;
  RecordingClient client_events_;
  std::deque<TestEndpoint> sockets_;
  std::vector<std::unique_ptr<Endpoint>> endpoints_;
  TestEndpoint* desktop_io_ = nullptr;
  TestEndpoint* client_io_ = nullptr;
  DesktopSession* desktop_ = nullptr;
  ClientSession* client_ = nullptr;
  std::vector<TestPacket> held_packets_;
};

TEST_F(EndToEndTest, GatewayNeverSeesPlaintext) {
  std::string traffic;
  gateway_.filter_packet = [&](const TestPacket& packet) {
    traffic += view_as_text(packet.bytes);
    return true;
  };
  start_session();
  send_all_content(kContent);

  EXPECT_EQ(count_arrivals(kContent), 7);
  EXPECT_EQ(traffic.find("confid"), std::string::npos);
  // The same search finds what is only encrypted for the hop.
  const Token token = FakePolicy::create_token(1, Role::client);
  client_->renew_token(token, get_time());
  run_for(10ms);
  EXPECT_NE(traffic.find(format_token(token)), std::string::npos);
}

TEST_F(EndToEndTest, DeliversWithEqualSecrets) {
  start_session("secret");
  send_all_content(kContent);

  EXPECT_EQ(count_arrivals(kContent), 7);
}

TEST_F(EndToEndTest, RefusesDifferentSecretsUntilTheRightClientConnects) {
  start_desktop("secret");
  start_client("");
  run_for(1s);
  send_all_content(kContent);

  EXPECT_EQ(count_arrivals(kContent), 0);
  for (const SessionEvent& event : {desktop_events_.last_event, client_events_.last_event}) {
    EXPECT_EQ(event.state, SessionState::refused);
    EXPECT_EQ(event.cause, kSecretMismatchCause);
  }
  start_client("secret");
  run_for(1s);
  EXPECT_EQ(desktop_events_.last_event.state, SessionState::active);
  EXPECT_EQ(read_channel(*client_->get_channels()), kContent);
}

TEST_F(EndToEndTest, SecretStopsGatewayThatSubstitutesItsOwnKey) {
  gateway_.filter_packet = [this](TestPacket& packet) {
    const auto message = find_end_to_end_message<GatewayToDesktop>(packet, *desktop_io_);
    if (!message || message->channel != EndToEndChannel::key_share) return true;
    const auto share = std::get<KeyShare>(Decoder(message->payload).decode_value<ClientToDesktop>().value());
    const ClientToDesktop forged = EndToEndCipher(1, Role::client, share.instance_id, {}).get_key_share();
    packet.bytes.clear();
    encode_value(GatewayToDesktop{EndToEndMessage{EndToEndChannel::key_share, Encoder().encode_message(forged)}},
                 packet.bytes);
    return true;
  };
  start_session("secret");
  send_all_content(kContent);

  EXPECT_EQ(desktop_events_.last_event.cause, kSecretMismatchCause);
  EXPECT_EQ(gateway_.get_status().counters.received_frame_count, 0);
  EXPECT_EQ(count_arrivals(kContent), 0);
}

TEST_F(EndToEndTest, KeepsFramesThatOvertakeTheKeyShare) {
  hold_packets([this](const TestPacket& packet) {
    return find_end_to_end_message<GatewayToClient>(packet, *client_io_).has_value();
  });
  start_session();
  submit_frame("second", submit_frame("first"));
  EXPECT_THAT(client_events_.outcomes, IsEmpty());
  release_packets();
  run_for(10ms);

  EXPECT_THAT(client_events_.outcomes, ElementsAre("first", "second"));
}

TEST_F(EndToEndTest, DefersFirstGrantUntilTheKeyShareArrives) {
  hold_packets([this](const TestPacket& packet) {
    return find_end_to_end_message<GatewayToDesktop>(packet, *desktop_io_).has_value();
  });
  start_session();
  EXPECT_THAT(desktop_events_.grants, IsEmpty());
  release_packets();
  run_for(2ms);

  EXPECT_EQ(desktop_events_.grants.size(), 1);
}

TEST_F(EndToEndTest, ReportsChangedFrameAndRecovers) {
  start_session();
  const FrameIndex keyframe_index = submit_frame("first");
  desktop_events_.grants.clear();
  gateway_.filter_packet = [](TestPacket& packet) {
    if (packet.bytes.size() > 5'000) packet.bytes[2'500] ^= 1;
    return true;
  };
  submit_frame(std::string(5'000, 'x'), keyframe_index);
  run_for(500ms);

  EXPECT_THAT(client_events_.outcomes, ElementsAre("first", "authentication_failed"));
  ASSERT_FALSE(desktop_events_.grants.empty());
  EXPECT_EQ(desktop_events_.grants[0].reference_index, keyframe_index);
}

TEST_F(EndToEndTest, RestartOfEitherEndRenewsKeysAndResetsChannels) {
  start_session();
  send_all_content(kContent);
  EXPECT_EQ(count_arrivals(kContent), 7);
  for (const Role role : {Role::client, Role::desktop}) {
    const auto survivor = role == Role::client ? desktop_->get_channels() : client_->get_channels();
    role == Role::client ? start_client() : start_desktop();
    run_for(2s);
    EXPECT_EQ(read_channel(*survivor), "reset");
    EXPECT_EQ(survivor->write_bytes(1, view_as_bytes("rest of a file"), get_time()), std::nullopt);
    send_all_content(get_enum_name(role));
    EXPECT_EQ(count_arrivals(get_enum_name(role)), 7);
  }
}

// A restarted desktop may continue an epoch of its own that has the same number as the client's last one.
TEST_F(EndToEndTest, RestartsContinuedEpochWhoseLateKeyShareNamesAnotherDesktop) {
  start_session();
  send_all_content("old");
  ASSERT_EQ(count_arrivals("old"), 7);
  gateway_.filter_packet = [this](TestPacket& packet) {
    if (packet.is_to_gateway && !packet.is_datagram && packet.stream_id == desktop_io_->stream_id) {
      auto message = Decoder(packet.bytes).decode_value<DesktopToGateway>();
      if (auto* activation = message ? std::get_if<Activate>(&*message) : nullptr) {
        activation->continuation = {.resent_end_index = activation->first_frame_index};
        Encoder encoder;
        const ByteView bytes = encoder.encode_message(*message);
        packet.bytes.assign(bytes.begin(), bytes.end());
      }
    }
    if (!find_end_to_end_message<GatewayToClient>(packet, *client_io_)) return true;
    held_packets_.push_back(packet);
    return false;
  };
  start_desktop();
  run_for(2s);
  submit_frame("first");
  release_packets();
  run_for(10ms);
  EXPECT_THAT(client_events_.outcomes, ElementsAre("first"));

  EXPECT_EQ(read_channel(*client_->get_channels()), "reset");
  EXPECT_EQ(client_->get_channels()->write_bytes(1, view_as_bytes("rest of a file"), get_time()), std::nullopt);
  send_all_content(kContent);
  EXPECT_EQ(count_arrivals(kContent), 7);
}

TEST_F(EndToEndTest, DeliversAudioOnceAndAcceptsRestartedSource) {
  start_session();
  hold_packets([this](const TestPacket& packet) {
    return find_end_to_end_message<GatewayToDesktop>(packet, *desktop_io_).value_or(EndToEndMessage{}).channel ==
           EndToEndChannel::audio;
  });
  for (int index = 0; index < 5; ++index) client_->send_audio({}, get_time());
  run_for(10ms);
  const std::vector<TestPacket> packets = std::exchange(held_packets_, {});
  release_packets();
  for (const std::size_t index : {0, 2, 2, 1, 3}) gateway_.send_packet(packets.at(index));
  start_client();
  run_for(1s);
  client_->send_audio({}, get_time());
  gateway_.send_packet(packets.at(4));
  run_for(10ms);

  EXPECT_THAT(desktop_events_.audio_indexes, ElementsAre(0, 2, 3, 0));
  EXPECT_THROW(desktop_->send_audio(ByteVector(kMaxApplicationMessageSize + 1), get_time()), InputError);
}

TEST_F(EndToEndTest, GrantsOnlyTheMonitorThatOpensOrWhoseDecoderFails) {
  const auto submit_monitor_frame = [&](MonitorId monitor_id, std::string_view text, bool is_keyframe) {
    desktop_->submit_frame({view_as_bytes(text), get_time(), is_keyframe, std::nullopt, false, monitor_id}, get_time());
    run_for(100ms);
  };
  const auto take_granted_monitors = [&] {
    run_for(100ms);
    std::vector<int> monitor_ids;
    for (const KeyframeGrant& grant : std::exchange(desktop_events_.grants, {})) {
      monitor_ids.push_back(grant.monitor_id.value());
    }
    return monitor_ids;
  };
  start_session();
  submit_monitor_frame(0, "first", true);
  EXPECT_THROW(submit_monitor_frame(2, "closed", true), InputError);
  desktop_events_.grants.clear();
  desktop_->set_open_monitors(0b101);
  EXPECT_THAT(take_granted_monitors(), ElementsAre(2));
  submit_monitor_frame(2, "third", true);
  submit_monitor_frame(0, "first delta", false);
  submit_monitor_frame(2, "", false);
  EXPECT_THAT(take_granted_monitors(), IsEmpty());
  client_->request_monitor_keyframe(0, get_time());
  submit_monitor_frame(0, "undecodable", false);
  submit_monitor_frame(2, "third delta", false);
  EXPECT_THAT(take_granted_monitors(), ElementsAre(0));
  submit_monitor_frame(0, "first again", true);
  client_->request_keyframe(get_time());
  EXPECT_THAT(take_granted_monitors(), testing::UnorderedElementsAre(0, 2));
  desktop_->set_open_monitors(0b001);
  submit_monitor_frame(0, "only", true);
  run_for(2s);

  EXPECT_THAT(take_granted_monitors(), IsEmpty());
  EXPECT_THAT(client_events_.outcomes, ElementsAre("first", "third", "first delta", "encoder_skipped", "reference_lost",
                                                   "third delta", "first again", "only"));
}

TEST_F(EndToEndTest, AudioAgeIncludesTimeSinceCapture) {
  start_session();
  desktop_->send_audio({}, get_time() - 30ms, get_time());
  client_->send_audio({}, get_time() - 50ms, get_time());
  run_for(20ms);

  EXPECT_NEAR(to_milliseconds(client_events_.audio_ages.at(0)), 30, 5);
  EXPECT_NEAR(to_milliseconds(desktop_events_.audio_ages.at(0)), 50, 5);
}

TEST_F(EndToEndTest, BothEndsCountAudioThatRepairCannotRecover) {
  start_session();
  for (int index = 0; index < 100; ++index) {
    if (index == 40) hold_packets([](const TestPacket& /*packet*/) { return true; });
    if (index == 45) gateway_.filter_packet = [](TestPacket& /*packet*/) { return true; };
    client_->send_audio({}, get_time());
    run_for(20ms);
  }
  run_for(1s);

  const AudioCounters counters = desktop_->get_statistics().received_audio;
  EXPECT_EQ(counters.received_count, desktop_events_.audio_indexes.size());
  EXPECT_EQ(counters.lost_count, 5);
  EXPECT_EQ(client_->get_statistics().sent_audio, counters);
}

TEST_F(EndToEndTest, DeliversNewestCursorShapeAlsoToNextClient) {
  const std::string large_shape(kMaxCursorShapeSize, 'x');
  start_desktop();
  desktop_->set_cursor_shape(view_as_bytes("replaced"), get_time());
  desktop_->set_cursor_shape(view_as_bytes(large_shape), get_time());
  start_client();
  run_for(1s);
  desktop_->set_cursor_shape({}, get_time());
  run_for(100ms);
  std::size_t datagram_count = 0;
  gateway_.filter_packet = [&](TestPacket& /*packet*/) { return ++datagram_count > 0; };
  desktop_->set_cursor_shape(view_as_bytes(large_shape), get_time());
  run_for(20ms);
  EXPECT_LT(datagram_count, 15);
  start_client();
  run_for(2s);

  EXPECT_TRUE(client_events_.shapes == (std::vector<std::string>{large_shape, "", large_shape, large_shape}));
  EXPECT_THROW(desktop_->set_cursor_shape(ByteVector(kMaxCursorShapeSize + 1), get_time()), InputError);
}

TEST_F(EndToEndTest, CameraFramesHaveOneOutcomeEachAndRecoverAtKeyframe) {
  const auto submit_camera_frame = [&](std::string_view text, bool is_keyframe, Duration age = {}) {
    client_->submit_camera_frame({view_as_bytes(text), get_time() - age, is_keyframe}, get_time());
    run_for(33ms);
    return client_->get_camera_target(get_time()).keyframe_budget > PayloadBytes{};
  };
  start_session();
  EXPECT_TRUE(submit_camera_frame("no reference", false));
  EXPECT_FALSE(submit_camera_frame("first", true));
  EXPECT_FALSE(submit_camera_frame("delta", false));
  EXPECT_TRUE(submit_camera_frame("old", false, kFrameDeadline));
  EXPECT_FALSE(submit_camera_frame("second", true));
  desktop_->request_camera_keyframe(get_time());
  EXPECT_TRUE(submit_camera_frame("undecodable", false));
  EXPECT_FALSE(submit_camera_frame("third", true));
  start_desktop();
  run_for(2s);
  EXPECT_TRUE(submit_camera_frame("for the old desktop", false));

  EXPECT_THAT(desktop_events_.camera_outcomes, ElementsAre("reference_lost", "first", "delta", "deadline_expired",
                                                           "second", "reference_lost", "third", "reference_lost"));
  EXPECT_THROW(submit_camera_frame("", true), InputError);
}

TEST_F(EndToEndTest, CameraFrameThatOutageDelaysIsLateAndStopsLaterOnes) {
  start_session();
  hold_packets([this](const TestPacket& packet) {
    return find_end_to_end_message<GatewayToDesktop>(packet, *desktop_io_).value_or(EndToEndMessage{}).channel ==
           EndToEndChannel::bulk;
  });
  client_->send_audio({}, get_time());
  client_->submit_camera_frame({view_as_bytes("delayed"), get_time(), true}, get_time());
  run_for(300ms);
  EXPECT_EQ(client_->get_camera_target(get_time()).rate, PayloadRate{});
  client_->submit_camera_frame({view_as_bytes("stale"), get_time(), false}, get_time());
  release_packets();
  run_for(1s);

  EXPECT_THAT(desktop_events_.camera_outcomes, ElementsAre("late", "shed"));
  EXPECT_GT(client_->get_camera_target(get_time()).rate, PayloadRate{});
}

TEST_F(EndToEndTest, CloseDeliversAcceptedInputAndChannelBytes) {
  start_session();
  const std::string file(500'000, 'f');
  ASSERT_EQ(client_->get_channels()->write_bytes(1, view_as_bytes(file), get_time()), file.size());
  std::size_t accepted_count = 0;
  for (int index = 0; index < 2'048; ++index) {
    if (client_->send_input(ByteVector(kMaxApplicationMessageSize), get_time())) ++accepted_count;
  }
  ASSERT_TRUE(client_->send_input(view_as_bytes("key"), get_time()));
  client_->close_session(get_time());
  run_for(3s);

  EXPECT_TRUE(client_->is_closed());
  EXPECT_EQ(desktop_events_.inputs.size(), accepted_count + 1);
  EXPECT_TRUE(read_channel(*desktop_->get_channels()) == file);
}

TEST_F(EndToEndTest, DesktopThatClosesWithoutItsClientReportsFramesWithoutOutcome) {
  start_session();
  submit_frame("shown");
  run_for(1s);
  gateway_.filter_packet = [](const TestPacket& /*packet*/) { return false; };
  submit_frame("third", submit_frame("second", 0));
  desktop_->close_session(get_time());
  run_for(kMaxCloseDuration);

  EXPECT_TRUE(desktop_->is_closed());
  EXPECT_THAT(desktop_events_.losses, ElementsAre(LossNotice{1, 2, LossReason::session_closed}));
}

TEST_F(EndToEndTest, DesktopReportsNoLossAfterOrderlyClose) {
  start_session();
  desktop_->submit_frame({view_as_bytes("last"), get_time(), true}, get_time());
  desktop_->close_session(get_time());
  run_for(2s);

  EXPECT_TRUE(desktop_->is_closed());
  EXPECT_THAT(client_events_.outcomes, ElementsAre("last"));
  EXPECT_THAT(desktop_events_.losses, IsEmpty());
}

TEST_F(EndToEndTest, AsksForAnotherFrameIfTheNewestWasLate) {
  start_session();
  submit_frame("first");
  run_for(1s);
  hold_packets([](const TestPacket& packet) { return packet.is_datagram && !packet.is_to_gateway; });
  submit_frame("update", 0);
  run_for(400ms);
  desktop_events_.grants.clear();
  release_packets();
  run_for(500ms);

  EXPECT_THAT(client_events_.outcomes, ElementsAre("first", "late"));
  EXPECT_FALSE(desktop_events_.grants.empty());
}

TEST_F(EndToEndTest, CountsDroppedFramesButNoUnchangedTicksAsLost) {
  start_session();
  submit_frame("first");
  submit_frame("", 0);
  desktop_->submit_frame({.capture_time = get_time(), .is_dropped = true}, get_time());
  run_for(1s);

  EXPECT_THAT(client_events_.outcomes, ElementsAre("first", "encoder_skipped", "encoder_dropped"));
  for (const SessionStatistics& statistics : {desktop_->get_statistics(), client_->get_statistics()}) {
    EXPECT_EQ(statistics.lost_frame_counts[LossReason::encoder_skipped], 0);
    EXPECT_EQ(statistics.lost_frame_counts[LossReason::encoder_dropped], 1);
  }
}

TEST_F(EndToEndTest, KeyframeRequestStopsPredictedFramesAndGrantsKeyframe) {
  start_session();
  submit_frame("second", submit_frame("first"));
  desktop_events_.grants.clear();
  client_->request_keyframe(get_time());
  submit_frame("undecodable", 1);
  run_for(500ms);
  submit_frame("keyframe");

  ASSERT_FALSE(desktop_events_.grants.empty());
  EXPECT_THAT(desktop_events_.grants, Each(testing::Field(&KeyframeGrant::reference_index, std::nullopt)));
  EXPECT_THAT(client_events_.outcomes, ElementsAre("first", "second", "reference_lost", "keyframe"));
}

TEST_F(EndToEndTest, LossOnOneOfTwoMonitorsLeavesTheOtherRunningAndIsRepaired) {
  start_session();
  gateway_.filter_packet = [](TestPacket& packet) {
    if (packet.bytes.size() > 5'000) packet.bytes[2'500] ^= 1;
    return true;
  };
  // As docs/api.md describes, each monitor has its own chain of references, and a grant restarts both.
  std::array<std::optional<FrameIndex>, 2> references;
  for (int tick = 0; tick < 80; ++tick) {
    if (!std::exchange(desktop_events_.grants, {}).empty()) references = {};
    if (tick == 20) {
      const ByteVector lost_change(5'000);
      references[1] = desktop_->submit_frame({lost_change, get_time(), false, references[1]}, get_time());
    }
    references[0] = submit_frame("left", references[0]);
    if (tick < 20 || !references[1]) references[1] = submit_frame(tick < 20 ? "right" : "refreshed", references[1]);
    if (tick != 39) continue;
    EXPECT_EQ(std::ranges::count(client_events_.outcomes, "left"), 40);
    client_->request_keyframe(get_time());
  }

  EXPECT_EQ(std::ranges::count(client_events_.outcomes, "right"), 20);
  EXPECT_THAT(client_events_.outcomes, Contains("refreshed"));
  EXPECT_EQ(client_events_.outcomes.back(), "left");
}

TEST_F(EndToEndTest, ShowsSimultaneousKeyframesOfTwoMonitors) {
  start_session();
  const std::string left(10'000, 'l');
  const std::string right(10'000, 'r');
  for (int round = 0; round < 3; ++round) {
    desktop_->submit_frame({view_as_bytes(left), get_time(), true}, get_time());
    desktop_->submit_frame({view_as_bytes(right), get_time(), true}, get_time());
  }
  run_for(500ms);

  ASSERT_EQ(client_events_.outcomes.size(), 6);
  EXPECT_EQ(client_events_.outcomes[4].substr(0, 4), "llll");
  EXPECT_EQ(client_events_.outcomes[5].substr(0, 4), "rrrr");
}

}  // namespace
}  // namespace vuora
