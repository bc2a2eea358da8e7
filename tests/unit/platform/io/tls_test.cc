#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <set>
#include <thread>

#include "core/protocol/client_hello.h"
#include "platform/io/clock.h"
#include "platform/io/handshake_eviction_order.h"
#include "platform/io/process_settings.h"
#include "platform/io/socket_pair.h"
#include "platform/io/tcp_socket.h"
#include "platform/io/test_acceptor.h"
#include "platform/io/tls_handshake.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

FileDescriptor connect_and_send(const SocketAddress& address, std::string_view bytes) {
  FileDescriptor socket = start_tcp_connect(address);
  EXPECT_TRUE(wait_for_socket(socket.get(), POLLOUT, get_monotonic_time() + kTestTimeout));
  ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  return socket;
}

/// Returns a TLS server that has a self-signed certificate and no pre-shared key.
std::shared_ptr<SSL> create_certificate_server(int socket) {
  const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3'600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), nullptr);
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  EXPECT_EQ(SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1), 1);
  std::shared_ptr<SSL> server(SSL_new(context.get()), SSL_free);
  SSL_set_fd(server.get(), socket);
  return server;
}

TEST(TlsTest, ExportsMatchingSecretsThatDifferByChannelDirectionAndConnection) {
  TestAcceptor acceptor;
  std::set<Secret> secrets;
  for (int count = 0; count < 2; ++count) {
    const TlsConnection client = connect_tls(acceptor.get_address(), issue_test_token(), kTestTimeout);
    const AcceptedConnection server = acceptor.wait_for_connection();
    EXPECT_EQ(server.claims, issue_test_token().claims);
    EXPECT_EQ(server.key_secret, kTestKey.secret);
    EXPECT_EQ(server.peer_address, get_local_address(client.socket.get()));
    for (const auto channel : {&ConnectionSecrets::stream, &ConnectionSecrets::datagram}) {
      const auto& [send, receive] = client.secrets.*channel;
      EXPECT_EQ(send, (server.secrets.*channel).receive);
      EXPECT_EQ(receive, (server.secrets.*channel).send);
      secrets.insert({send, receive});
    }
  }
  EXPECT_EQ(secrets.size(), 8);
}

TEST(TlsTest, LeavesBytesAfterHandshakeInSocket) {
  const auto sockets = open_socket_pair();
  TlsHandshake client(sockets[0].get(), issue_test_token());
  TlsHandshake server(sockets[1].get(), [](const TokenClaims&) { return kTestKey; });
  ASSERT_EQ(client.advance_handshake(), HandshakeStatus::in_progress);
  ASSERT_EQ(server.read_hello(), HandshakeStatus::in_progress);
  ASSERT_EQ(server.advance_handshake(), HandshakeStatus::in_progress);
  ASSERT_EQ(client.advance_handshake(), HandshakeStatus::complete);
  ASSERT_EQ(::send(sockets[0].get(), "hello", 5, 0), 5);
  ASSERT_EQ(server.advance_handshake(), HandshakeStatus::complete);
  std::array<char, 16> buffer{};
  EXPECT_EQ(::recv(sockets[1].get(), buffer.data(), buffer.size(), 0), 5);
  EXPECT_EQ(::recv(sockets[0].get(), buffer.data(), buffer.size(), 0), -1) << "the server must send no ticket";
}

TEST(TlsTest, RefusesAndCountsInvalidTokens) {
  const TestAcceptor acceptor;
  std::vector<Token> tokens{issue_test_token(), issue_test_token(), issue_test_token(Role::desktop),
                            issue_test_token(Role::client, {.key_id = kTestKey.key_id, .secret = {9}}),
                            issue_test_token(Role::client, {.key_id = 4, .secret = kTestKey.secret})};
  tokens[0].claims.session_id += 1;
  tokens[1].sealed_claims.clear();
  tokens[1].claims.weight = kMaxWeight;
  for (const Token& token : tokens) {
    EXPECT_THAT([&] { return connect_tls(acceptor.get_address(), token, kTestTimeout); },
                ThrowsMessage<std::runtime_error>(HasSubstr("authentication_failed")));
  }
  EXPECT_TRUE(wait_until([&] { return acceptor.get_counters().failed_count == tokens.size(); }));
}

TEST(TlsTest, RefusesAndCountsOtherProtocols) {
  const TestAcceptor acceptor;
  EXPECT_THAT([&] { return connect_tls(acceptor.get_address(), issue_test_token(), kTestTimeout, "vuora/1"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("version_mismatch")));
  const FileDescriptor socket = connect_and_send(acceptor.get_address(), "GET / HTTP/1.1\r\n\r\n");
  EXPECT_TRUE(wait_until([&] { return acceptor.get_counters().failed_count == 2; }));
}

TEST(TlsTest, RefusesServerWithCertificateInPlaceOfClusterKey) {
  const auto sockets = open_socket_pair();
  TlsHandshake client(sockets[0].get(), issue_test_token());
  const std::shared_ptr<SSL> server = create_certificate_server(sockets[1].get());
  ASSERT_EQ(client.advance_handshake(), HandshakeStatus::in_progress);
  ASSERT_EQ(SSL_get_error(server.get(), SSL_accept(server.get())), SSL_ERROR_WANT_READ);
  EXPECT_EQ(client.advance_handshake(), HandshakeStatus::authentication_failed);
}

// An expected failure: the token is the only secret of the handshake, for both sides.
TEST(TlsTest, RefusesServerThatHasOnlyTheToken) {
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX_set_psk_server_callback(context.get(), [](SSL*, const char*, unsigned char* key, unsigned) -> unsigned {
    std::ranges::copy(issue_test_token().pre_shared_key, key);
    return sizeof(Secret);
  });
  const auto select_protocol = [](SSL*, const unsigned char** selected, unsigned char* selected_size,
                                  const unsigned char* offered, unsigned, void*) {
    *selected = offered + 1;
    *selected_size = *offered;
    return SSL_TLSEXT_ERR_OK;
  };
  SSL_CTX_set_alpn_select_cb(context.get(), select_protocol, nullptr);
  const auto sockets = open_socket_pair();
  TlsHandshake client(sockets[0].get(), issue_test_token());
  const std::shared_ptr<SSL> server(SSL_new(context.get()), SSL_free);
  SSL_set_fd(server.get(), sockets[1].get());
  ASSERT_EQ(client.advance_handshake(), HandshakeStatus::in_progress);
  ASSERT_EQ(SSL_get_error(server.get(), SSL_accept(server.get())), SSL_ERROR_WANT_READ);
  const HandshakeStatus status = client.advance_handshake();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(status, HandshakeStatus::complete), "status");
}

TEST(TlsTest, ReportsClosedPeerWithoutSigpipe) {
  auto sockets = open_socket_pair();
  sockets[1] = FileDescriptor();
  EXPECT_EQ(TlsHandshake(sockets[0].get(), issue_test_token()).advance_handshake(), HandshakeStatus::connection_closed);
}

TEST(TlsTest, ClosesStalledHandshakeAfterTimeout) {
  const TestAcceptor acceptor("127.0.0.1:0", {.timeout = 10ms});
  const FileDescriptor socket = connect_and_send(acceptor.get_address(), "\x16\x03");
  EXPECT_TRUE(wait_for_socket(socket.get(), POLLRDHUP, get_monotonic_time() + kTestTimeout));
  EXPECT_TRUE(wait_until([&] { return acceptor.get_counters().timeout_count == 1; }));
}

TEST(TlsTest, AdmitsClientAfter5000StalledHandshakes) {
  constexpr std::size_t kStalledCount = 5'000;
  if (raise_descriptor_limit() < 2 * kStalledCount) GTEST_SKIP() << "RLIMIT_NOFILE is under 10000";
  const HandshakeLimits limits{.timeout = 10min};
  TestAcceptor acceptor("127.0.0.1:0", limits);
  std::vector<FileDescriptor> sockets(kStalledCount);
  for (std::size_t index = 0; index < kStalledCount; ++index) {
    sockets[index] = connect_and_send(acceptor.get_address(), index % 2 == 0 ? "" : "\x16\x03");
  }
  const TlsConnection client = connect_tls(acceptor.get_address(), issue_test_token(), kTestTimeout);
  EXPECT_EQ(acceptor.wait_for_connection().secrets.stream.send, client.secrets.stream.receive);
  EXPECT_TRUE(wait_until(
      [&] { return acceptor.get_counters().evicted_count == kStalledCount + 1 - limits.max_pending_count; }));
}

TEST(TlsTest, ObserverReadsClaimsOnlyFromCompleteClientHello) {
  const auto sockets = open_socket_pair();
  ASSERT_EQ(TlsHandshake(sockets[0].get(), issue_test_token()).advance_handshake(), HandshakeStatus::in_progress);
  ByteVector hello(2'000);
  hello.resize(check_system_call(::recv(sockets[1].get(), hello.data(), hello.size(), 0), "recv"));
  EXPECT_EQ(get_client_hello_size(hello), hello.size());
  EXPECT_EQ(read_client_hello_claims(hello).value().session_id, issue_test_token().claims.session_id);
  EXPECT_EQ(view_as_text(hello).find(issue_test_token().claims.account), std::string_view::npos);
  for (std::size_t size = 0; size < hello.size(); ++size) {
    EXPECT_FALSE(read_client_hello_claims(std::span(hello).first(size)));
  }
}

ByteVector create_client_hello(const Token& token) {
  const auto sockets = open_socket_pair();
  EXPECT_EQ(TlsHandshake(sockets[0].get(), token).advance_handshake(), HandshakeStatus::in_progress);
  ByteVector hello(2'000);
  hello.resize(check_system_call(::recv(sockets[1].get(), hello.data(), hello.size(), 0), "recv"));
  return hello;
}

TEST(TlsTest, StalledHandshakesWithinOneRoundTripDoNotEvictVerifiedHandshake) {
  constexpr HandshakeLimits kLimits{.timeout = 10 * kTestTimeout, .max_pending_count = 8};
  constexpr std::size_t kStalledCount = 32;
  const ByteVector other_hello =
      create_client_hello(issue_token(kTestKey, {.session_id = 43, .account = "other", .role = Role::client}));
  for (const std::size_t sent_size : {std::size_t{0}, other_hello.size() - 1, other_hello.size()}) {
    TestAcceptor acceptor("127.0.0.1:0", kLimits);
    // The test relays the client's flights, so that it decides when the round trip ends.
    const auto relay = open_socket_pair();
    const FileDescriptor socket = connect_and_send(acceptor.get_address(), "");
    const auto relay_flight = [](const FileDescriptor& source, const FileDescriptor& destination) {
      ASSERT_TRUE(wait_for_socket(source.get(), POLLIN, get_monotonic_time() + kTestTimeout));
      ByteVector bytes(2'000);
      const std::size_t size = check_system_call(::recv(source.get(), bytes.data(), bytes.size(), 0), "recv");
      ::send(destination.get(), bytes.data(), size, MSG_NOSIGNAL);
    };
    TlsHandshake client(relay[0].get(), issue_test_token());
    ASSERT_EQ(client.advance_handshake(), HandshakeStatus::in_progress);
    relay_flight(relay[1], socket);
    relay_flight(socket, relay[1]);

    std::vector<FileDescriptor> stalled_sockets;
    while (stalled_sockets.size() < kStalledCount) {
      stalled_sockets.push_back(
          connect_and_send(acceptor.get_address(), view_as_text(other_hello).substr(0, sent_size)));
    }
    ASSERT_TRUE(wait_until(
        [&] { return acceptor.get_counters().evicted_count == kStalledCount + 1 - kLimits.max_pending_count; }));
    ASSERT_EQ(client.advance_handshake(), HandshakeStatus::complete);
    relay_flight(relay[1], socket);
    EXPECT_EQ(acceptor.wait_for_connection().claims, issue_test_token().claims) << "sent_size " << sent_size;
  }
}

TEST(HandshakeEvictionOrderTest, SelectsOldestOfLargestSourceAndPrefersUnverified) {
  HandshakeEvictionOrder order;
  for (const std::uint64_t handshake_id : {0, 1}) order.set_source(handshake_id, {.id = 1});
  for (const std::uint64_t handshake_id : {2, 3, 4}) order.set_source(handshake_id, {.id = 2});
  order.set_source(0, {.is_verified = true, .id = 2});
  for (const std::uint64_t expected_id : {2, 3, 1, 4, 0}) {
    EXPECT_EQ(order.select_handshake(), expected_id);
    order.erase_handshake(expected_id);
  }
}

// Expected to fail: journal/bugs/token-holder-poses-as-gateway.md.
TEST(TlsTest, ClientRefusesServerThatHasOnlyItsToken) {
  const auto sockets = open_socket_pair();
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX_set_psk_find_session_callback(
      context.get(), [](SSL* ssl, const std::uint8_t* /*identity*/, std::size_t /*size*/, SSL_SESSION** session) {
        const Secret psk = issue_test_token().pre_shared_key;
        *session = SSL_SESSION_new();
        SSL_SESSION_set1_master_key(*session, psk.data(), psk.size());
        SSL_SESSION_set_cipher(*session, SSL_get_pending_cipher(ssl));
        return SSL_SESSION_set_protocol_version(*session, TLS1_3_VERSION);
      });
  SSL_CTX_set_alpn_select_cb(
      context.get(),
      [](SSL* /*ssl*/, const std::uint8_t** name, std::uint8_t* name_size, const std::uint8_t* offer,
         unsigned /*offer_size*/, void* /*user_data*/) {
        *name = offer + 1;
        *name_size = offer[0];
        return SSL_TLSEXT_ERR_OK;
      },
      nullptr);
  const std::shared_ptr<SSL> server(SSL_new(context.get()), SSL_free);
  SSL_set_fd(server.get(), sockets[1].get());
  TlsHandshake client(sockets[0].get(), issue_test_token());
  ASSERT_EQ(client.advance_handshake(), HandshakeStatus::in_progress);
  SSL_accept(server.get());
  const bool is_server_accepted = client.advance_handshake() == HandshakeStatus::complete;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_server_accepted), "is_server_accepted");
}

// Expected to fail: journal/bugs/cleartext-identifiers.md.
TEST(TlsTest, ClientHelloHidesSessionId) {
  const bool is_session_id_readable =
      read_client_hello_claims(create_client_hello(issue_test_token())).value_or(TokenClaims{}).session_id ==
      issue_test_token().claims.session_id;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_session_id_readable), "is_session_id_readable");
}

}  // namespace
}  // namespace vuora
