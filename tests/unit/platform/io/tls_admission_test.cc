#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <future>
#include <thread>

#include "core/protocol/client_hello.h"
#include "platform/io/clock.h"
#include "platform/io/socket_pair.h"
#include "platform/io/tcp_socket.h"
#include "platform/io/test_acceptor.h"
#include "platform/io/tls_handshake.h"

namespace vuora {
namespace {

class TlsAdmissionTest : public testing::Test {
 protected:
  void start_acceptor() { acceptor.emplace(resolve_address("127.0.0.1:0"), Role::client, callbacks, limits); }

  [[nodiscard]] FileDescriptor open_socket() const {
    FileDescriptor socket = start_tcp_connect(acceptor->get_address());
    EXPECT_TRUE(wait_for_socket(socket.get(), POLLOUT, get_monotonic_time() + kTestTimeout));
    return socket;
  }

  static HandshakeStatus run_handshake(TlsHandshake& handshake, const FileDescriptor& socket) {
    HandshakeStatus status = handshake.advance_handshake();
    while (status == HandshakeStatus::in_progress &&
           wait_for_socket(socket.get(), POLLIN, get_monotonic_time() + kTestTimeout)) {
      status = handshake.advance_handshake();
    }
    return status;
  }

  std::atomic<int> dial_count = 0;
  std::atomic<int> cost_count = 0;
  std::atomic<int> connection_count = 0;
  TlsAcceptor::Callbacks callbacks{
      .find_key = [](std::uint32_t) { return kTestKey; },
      .handle_connection = [this](AcceptedConnection) { ++connection_count; },
      .admit_dial = [this](const TokenClaims& claims, DialRequest request) -> std::optional<DialRefusal> {
        EXPECT_EQ(claims, issue_test_token().claims);
        ++dial_count;
        if (request.purpose != DialPurpose::standby) return std::nullopt;
        return DialRefusal{.retry_delay = 70ms, .gateways = {{1, "", std::string(900, 'a')}}};
      },
      .record_cost = [this](Duration cost) { cost_count += cost > 0s ? 1 : 0; }};
  HandshakeLimits limits{.timeout = kTestTimeout, .thread_count = 3};
  std::optional<TlsAcceptor> acceptor;
};

TEST_F(TlsAdmissionTest, DeliversRefusalInPlaceOfKeyExchange) {
  start_acceptor();
  const FileDescriptor socket = open_socket();
  TlsHandshake handshake(socket.get(), issue_test_token(), {.purpose = DialPurpose::standby});

  ASSERT_EQ(run_handshake(handshake, socket), HandshakeStatus::refused);
  EXPECT_EQ(handshake.get_refusal().retry_delay, 70ms);
  EXPECT_EQ(handshake.get_refusal().gateways.at(0).client_address.size(), 900);
  EXPECT_EQ(acceptor->get_counters().failed_count, 0);
  EXPECT_EQ(cost_count, 0);
}

TEST_F(TlsAdmissionTest, CompletesConcurrentHandshakesOnSeveralThreads) {
  start_acceptor();
  std::array<std::jthread, 8> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([this] {
      for (int count = 0; count < 10; ++count)
        EXPECT_NO_THROW(std::ignore = connect_tls(acceptor->get_address(), issue_test_token(), kTestTimeout));
    });
  }
  EXPECT_TRUE(wait_until([this] { return connection_count == 80 && cost_count == 80; }));
}

TEST_F(TlsAdmissionTest, ChargesNoBudgetForIdentityWithoutItsKey) {
  start_acceptor();
  Token token = issue_test_token();
  token.pre_shared_key = {};
  const FileDescriptor socket = open_socket();
  TlsHandshake handshake(socket.get(), token, {.purpose = DialPurpose::resume});

  EXPECT_EQ(run_handshake(handshake, socket), HandshakeStatus::authentication_failed);
  EXPECT_EQ(dial_count, 0);
}

TEST_F(TlsAdmissionTest, ChargesNoBudgetForDialThatWasAbandonedInBacklog) {
  std::promise<void> resumption;
  callbacks.find_key = [resumed = resumption.get_future().share()](std::uint32_t) {
    resumed.wait();
    return kTestKey;
  };
  start_acceptor();
  const FileDescriptor socket = open_socket();
  EXPECT_EQ(TlsHandshake(socket.get(), issue_test_token()).advance_handshake(), HandshakeStatus::in_progress);
  shut_down_socket(socket.get(), ShutdownMode::send);
  EXPECT_TRUE(wait_until([&] { return !has_unacknowledged_segments(socket.get()); }));
  resumption.set_value();

  EXPECT_TRUE(wait_until([this] { return acceptor->get_counters().failed_count == 1; }));
  EXPECT_EQ(dial_count, 0);
}

TEST_F(TlsAdmissionTest, AdmitsStaleDialOnlyAfterDelay) {
  limits.stale_dial_age = 0ms;
  limits.stale_dial_delay = 50ms;
  start_acceptor();
  const Timestamp start_time = get_monotonic_time();
  const FileDescriptor socket = open_socket();
  TlsHandshake handshake(socket.get(), issue_test_token(), {.purpose = DialPurpose::resume});

  EXPECT_EQ(run_handshake(handshake, socket), HandshakeStatus::complete);
  EXPECT_GE(get_monotonic_time() - start_time, limits.stale_dial_delay);
}

TEST_F(TlsAdmissionTest, PassesOnOtherProtocolsWithReceivedBytes) {
  std::promise<std::string> received;
  callbacks.handle_foreign_connection = [&](FileDescriptor, const SocketAddress&, const ByteVector& bytes) {
    received.set_value(std::string(view_as_text(bytes)));
  };
  start_acceptor();
  const FileDescriptor socket = open_socket();
  std::ignore = send_to_socket(socket.get(), view_as_bytes("GET / HTTP/1.1\r\n"));

  EXPECT_EQ(received.get_future().get(), "GET /");
  acceptor.reset();
}

TEST(TlsRefusalTest, IsValidHelloRetryRequestForOpenSsl) {
  const auto sockets = open_socket_pair();
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  const std::shared_ptr<SSL> client(SSL_new(context.get()), SSL_free);
  SSL_set_fd(client.get(), sockets[0].get());
  const auto receive_flight = [&] {
    EXPECT_EQ(SSL_get_error(client.get(), SSL_connect(client.get())), SSL_ERROR_WANT_READ);
    ByteVector bytes(8'000);
    bytes.resize(receive_from_socket(sockets[1].get(), bytes).size);
    return bytes;
  };
  const ByteVector hello = receive_flight();
  const ByteVector refusal = DialCipher({}, {}).seal_refusal({}, parse_client_hello(hello).legacy_session_id, 1);
  std::ignore = send_to_socket(sockets[1].get(), refusal);

  // The second ClientHello repeats the cookie, which ends the record.
  EXPECT_THAT(std::string(view_as_text(receive_flight())),
              testing::HasSubstr(std::string(view_as_text(std::span(refusal).last(kAeadTagSize)))));
}

}  // namespace
}  // namespace vuora
