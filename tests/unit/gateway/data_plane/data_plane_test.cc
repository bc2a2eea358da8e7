// Bad peers against a data plane on loopback. session_gateway/bad_peer_test.cc judges their effect on latency.

#include "gateway/data_plane/data_plane.h"

#include <gmock/gmock.h>
#include <poll.h>

#include "core/transport/datagram_format.h"
#include "platform/io/address.h"
#include "platform/io/tcp_socket.h"
#include "platform/io/tls_handshake.h"
#include "platform/io/udp_socket.h"
#include "support/gateway_fakes.h"
#include "support/raw_endpoint.h"

namespace vuora {
namespace {

class DataPlaneTest : public testing::Test {
 protected:
  void start_gateway(const std::string& client_host = "127.0.0.1") {
    {
      const FileDescriptor desktop_listener = open_tcp_listener(resolve_address("127.0.0.1:0"));
      config_.desktop_bind_address = get_local_address(desktop_listener.get());
      config_.client_bind_address = get_local_address(open_tcp_listener(resolve_address(client_host + ":0")).get());
    }
    gateway_ = std::make_unique<DataPlane>(config_, policy_, ledger_);
  }

  [[nodiscard]] RawEndpoint connect_desktop(SessionId session_id = 1, Duration remaining_lifetime = 1h) const {
    return {config_.desktop_bind_address, FakePolicy::create_token(session_id, Role::desktop, remaining_lifetime)};
  }

  /// Repeats `misbehave` until the gateway has counted `rejection`, and checks that it still admits another session.
  void expect_rejection(Rejection rejection, const std::function<void()>& misbehave = [] {}) {
    EXPECT_TRUE(wait_until([&] {
      misbehave();
      return get_count(rejection) > 0;
    }));
    RawEndpoint desktop = connect_desktop(2);
    desktop.send_messages(Hello{});
    ASSERT_TRUE(wait_until([&] { return !desktop.poll_close() && !desktop.messages.empty(); }));
    EXPECT_TRUE(std::holds_alternative<Welcome>(desktop.messages.front()));
  }

  std::uint64_t get_count(Rejection rejection) { return gateway_->get_status().counters.rejection_counts[rejection]; }

  FakePolicy policy_;
  FakeLedger ledger_;
  DataPlaneConfig config_;
  std::unique_ptr<DataPlane> gateway_;
};

TEST_F(DataPlaneTest, RefusesWrongTokensAndUnknownVersion) {
  start_gateway();
  const auto expect_refusal = [&](const Token& token, std::string_view version, const char* cause) {
    EXPECT_THAT([&] { return connect_tls(config_.desktop_bind_address, token, kTestTimeout, version); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(cause)));
  };
  const Token token = FakePolicy::create_token(1, Role::desktop);
  const Token other_session_token{FakePolicy::create_token(2, Role::desktop).claims, token.pre_shared_key};
  for (const Token& wrong_token : {Token{token.claims}, other_session_token, FakePolicy::create_token(1, Role::client),
                                   issue_token({.key_id = 9}, token.claims)}) {
    expect_refusal(wrong_token, kProtocolName, "authentication_failed");
  }
  expect_refusal(token, "vuora/2", "version_mismatch");
  EXPECT_TRUE(wait_until([&] { return get_count(Rejection::handshake_failed) == 5; }));
}

TEST_F(DataPlaneTest, TellsPeerThatItsTokenExpired) {
  start_gateway();
  RawEndpoint desktop = connect_desktop(1, -1s);
  ASSERT_TRUE(wait_until([&] { return desktop.poll_close(); }));
  EXPECT_EQ(std::get<Close>(desktop.messages.at(0)).reason, CloseReason::token_expired);
  expect_rejection(Rejection::access_denied);
}

TEST_F(DataPlaneTest, ClosesClientThatSendsOversizedRecord) {
  start_gateway();
  RawEndpoint client(config_.client_bind_address, FakePolicy::create_token(1, Role::client));
  client.send_messages(Hello{}, 1, ByteVector(20'000));
  expect_rejection(Rejection::invalid_stream_message);
  EXPECT_TRUE(wait_until([&] { return client.poll_close(); }));
}

TEST_F(DataPlaneTest, ClosesPeerThatStopsReading) {
  start_gateway();
  RawEndpoint desktop = connect_desktop();
  desktop.send_messages(Hello{});
  expect_rejection(Rejection::slow_reader, [&] { desktop.send_messages(Activate{}, 500); });
}

TEST_F(DataPlaneTest, ReadsWholeFloodNoFasterThanRateLimit) {
  start_gateway();
  RawEndpoint desktop = connect_desktop();
  const Timestamp start_time = get_monotonic_time();
  desktop.send_messages(Hello{});
  desktop.send_messages(CursorUpdate{}, 15'000);
  EXPECT_TRUE(wait_until([&] {
    desktop.send_messages(Close{});
    return desktop.poll_close();
  }));
  EXPECT_EQ(std::get<Close>(desktop.messages.back()).reason, CloseReason::session_closed);
  EXPECT_GT(get_monotonic_time() - start_time, 600ms);  // A lower bound, which a busy machine cannot break.
}

TEST_F(DataPlaneTest, AnswersFromDialledAddressOnWildcardBind) {
  start_gateway("0.0.0.0");
  const SocketAddress dialled_address{.ip = {127, 0, 0, 2}, .port = config_.client_bind_address.port};
  RawEndpoint client(dialled_address, FakePolicy::create_token(1, Role::client));
  client.send_messages(Hello{});
  ASSERT_TRUE(wait_until([&] { return ledger_.slot_count == 1; }));

  ByteVector datagram(kMinDatagramSize);
  const ClientHeader header{.type = DatagramType::client_messages, .session_id = 1, .nonce = 0};
  std::memcpy(datagram.data(), &header, sizeof(header));
  AeadCipher(client.get_datagram_secret(), kDatagramKeyUpdateShift)
      .seal_message(0, ByteView(datagram).first(sizeof(header)), ByteVector(datagram.size() - kClientOverhead),
                    &datagram[sizeof(header)]);
  const FileDescriptor socket = open_udp_socket(resolve_address("127.0.0.1:0"), {});
  OutgoingSegments segments{datagram, datagram.size(), dialled_address};
  UdpSender().send_batch(socket.get(), {&segments, 1});

  ASSERT_TRUE(wait_for_socket(socket.get(), POLLIN, get_monotonic_time() + kTestTimeout));
  EXPECT_EQ(format_address(UdpReceiver(1).receive_batch(socket.get())[0].source), format_address(dialled_address));
}

}  // namespace
}  // namespace vuora
