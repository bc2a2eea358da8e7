#include "platform/io/tls_handshake.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "platform/io/address.h"
#include "platform/io/running_timeout.h"
#include "platform/io/tcp_socket.h"

namespace vuora {
namespace {

constexpr const char* kCipherSuiteName = "TLS_AES_128_GCM_SHA256";
constexpr std::array<std::uint8_t, 2> kCipherSuiteId{0x13, 0x01};

void check_openssl_call(bool has_succeeded, std::string_view operation) {
  if (!has_succeeded) throw std::runtime_error(fmt::format("OpenSSL cannot {}", operation));
}

std::string encode_protocol_list(std::string_view name) { return static_cast<char>(name.size()) + std::string(name); }

/// Returns null on failure.
SSL_SESSION* create_psk_session(SSL* ssl, const Secret& key) {
  SSL_SESSION* session = SSL_SESSION_new();
  if (session != nullptr && SSL_SESSION_set1_master_key(session, key.data(), key.size()) == 1 &&
      SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kCipherSuiteId.data())) == 1 &&
      SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1) {
    return session;
  }
  SSL_SESSION_free(session);
  return nullptr;
}

ChannelSecrets export_channel_secrets(SSL* ssl, std::string_view label) {
  std::array<Secret, 2> secrets{};  // The connecting side sends with the first.
  check_openssl_call(SSL_export_keying_material(ssl, reinterpret_cast<std::uint8_t*>(&secrets), sizeof(secrets),
                                                label.data(), label.size(), nullptr, 0, 0) == 1,
                     "export secrets");
  if (SSL_is_server(ssl) == 1) std::swap(secrets[0], secrets[1]);
  return {.send = secrets[0], .receive = secrets[1]};
}

}  // namespace

struct TlsHandshake::Callbacks {
  static TlsHandshake& get_handshake(SSL* ssl) { return *static_cast<TlsHandshake*>(SSL_get_app_data(ssl)); }

  static int offer_session(SSL* ssl, const EVP_MD* /*digest*/, const std::uint8_t** identity,
                           std::size_t* identity_size, SSL_SESSION** session) {
    const TlsHandshake& handshake = get_handshake(ssl);
    *identity = handshake.identity_.data();
    *identity_size = handshake.identity_.size();
    *session = create_psk_session(ssl, handshake.token_.pre_shared_key);
    return *session != nullptr ? 1 : 0;
  }

  /// Without a session the handshake fails, because the server has no certificate.
  static int find_session(SSL* ssl, const std::uint8_t* identity, std::size_t identity_size, SSL_SESSION** session) {
    TlsHandshake& handshake = get_handshake(ssl);
    *session = nullptr;
    const std::optional<TokenClaims> claims = decode_public_claims({identity, identity_size});
    const std::optional<ClusterKey> key = claims ? handshake.select_key_(*claims) : std::nullopt;
    if (const std::optional<Token> token = key ? open_identity(*key, {identity, identity_size}) : std::nullopt) {
      handshake.token_ = *token;
      *session = create_psk_session(ssl, handshake.token_.pre_shared_key);
    }
    return 1;
  }

  static int select_protocol(SSL* /*ssl*/, const std::uint8_t** selected, std::uint8_t* selected_size,
                             const std::uint8_t* offered, unsigned offered_size, void* /*argument*/) {
    static const std::string supported = encode_protocol_list(kProtocolName);
    const int result = SSL_select_next_proto(const_cast<std::uint8_t**>(selected), selected_size,
                                             view_as_bytes(supported).data(), supported.size(), offered, offered_size);
    return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
  }

  static SSL_CTX* create_context() {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    check_openssl_call(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                           SSL_CTX_set_ciphersuites(context, kCipherSuiteName) == 1 &&
                           SSL_CTX_set1_groups_list(context, "X25519") == 1 && SSL_CTX_set_num_tickets(context, 0) == 1,
                       "configure TLS 1.3");
    SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
    SSL_CTX_clear_options(context, SSL_OP_ALLOW_NO_DHE_KEX);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_psk_use_session_callback(context, offer_session);
    SSL_CTX_set_psk_find_session_callback(context, find_session);
    SSL_CTX_set_alpn_select_cb(context, select_protocol, nullptr);
    return context;
  }
};

TlsHandshake::TlsHandshake(int socket) : socket_(socket), ssl_(nullptr, SSL_free) {
  static SSL_CTX* const context = Callbacks::create_context();
  ssl_.reset(SSL_new(context));
  check_openssl_call(ssl_ && SSL_set_app_data(ssl_.get(), this) == 1 && SSL_set_rfd(ssl_.get(), socket) == 1,
                     "create a connection");
  // OpenSSL's socket output would raise SIGPIPE, so send_output sends from memory.
  SSL_set0_wbio(ssl_.get(), BIO_new(BIO_s_mem()));
  check_openssl_call(SSL_get_wbio(ssl_.get()) != nullptr, "create an output buffer");
}

TlsHandshake::TlsHandshake(int socket, Token token, std::string_view protocol_name) : TlsHandshake(socket) {
  token_ = std::move(token);
  identity_ = encode_identity(token_);
  const std::string protocols = encode_protocol_list(protocol_name);
  check_openssl_call(SSL_set_alpn_protos(ssl_.get(), view_as_bytes(protocols).data(), protocols.size()) == 0,
                     "set the ALPN list");
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);  // The trust store is empty, so every certificate fails.
  SSL_set_connect_state(ssl_.get());
}

TlsHandshake::TlsHandshake(int socket, KeySelector select_key) : TlsHandshake(socket) {
  select_key_ = std::move(select_key);
  SSL_set_accept_state(ssl_.get());
}

void TlsHandshake::set_server_name(std::string host_name) {
  if (host_name.size() > 1 && host_name.ends_with('.')) host_name.pop_back();  // RFC 6066, section 3.
  check_openssl_call(SSL_set_tlsext_host_name(ssl_.get(), host_name.data()) == 1, "set the server name");
}

HandshakeStatus TlsHandshake::advance_handshake() {
  ERR_clear_error();
  const HandshakeStatus status = classify_result(SSL_do_handshake(ssl_.get()));
  ERR_clear_error();
  const bool has_failed = status != HandshakeStatus::in_progress && status != HandshakeStatus::complete;
  return send_output() || has_failed ? status : HandshakeStatus::connection_closed;
}

bool TlsHandshake::has_verified_hello() const { return SSL_session_reused(ssl_.get()) == 1; }

HandshakeStatus TlsHandshake::classify_result(int result) const {
  if (result == 1) {
    if (SSL_session_reused(ssl_.get()) != 1) return HandshakeStatus::authentication_failed;
    const std::uint8_t* protocol = nullptr;
    unsigned protocol_size = 0;
    SSL_get0_alpn_selected(ssl_.get(), &protocol, &protocol_size);
    return protocol_size > 0 ? HandshakeStatus::complete : HandshakeStatus::version_mismatch;
  }
  const int error = SSL_get_error(ssl_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return HandshakeStatus::in_progress;
  if (error != SSL_ERROR_SSL) return HandshakeStatus::connection_closed;
  switch (ERR_GET_REASON(ERR_peek_last_error())) {
    case SSL_R_UNEXPECTED_EOF_WHILE_READING:
      return HandshakeStatus::connection_closed;
    case SSL_R_NO_APPLICATION_PROTOCOL:
    case SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL:
    case SSL_R_TLSV1_ALERT_PROTOCOL_VERSION:
    case SSL_R_WRONG_VERSION_NUMBER:
      return HandshakeStatus::version_mismatch;
    default:
      return HandshakeStatus::authentication_failed;
  }
}

bool TlsHandshake::send_output() {
  BIO* output = SSL_get_wbio(ssl_.get());
  char* bytes = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(output, &bytes));
  // A side sends under 1 KB in all, which the smallest socket buffer holds, so a short send is a failure.
  const bool has_sent = size == 0 || send_to_socket(socket_, view_as_bytes({bytes, size})).size == size;
  BIO_reset(output);
  return has_sent;
}

ConnectionSecrets TlsHandshake::export_secrets() const {
  return {.stream = export_channel_secrets(ssl_.get(), "EXPORTER-vuora-stream"),
          .datagram = export_channel_secrets(ssl_.get(), "EXPORTER-vuora-datagram")};
}

TlsConnection connect_tls(const SocketAddress& address, const Token& token, Duration timeout,
                          std::string_view protocol_name) {
  RunningTimeout handshake_timeout(timeout);
  FileDescriptor socket = start_tcp_connect(address, true);
  TlsHandshake handshake(socket.get(), token, protocol_name);
  HandshakeStatus status = HandshakeStatus::in_progress;
  int connect_error = 0;
  for (short events = POLLOUT; status == HandshakeStatus::in_progress &&
                               handshake_timeout.wait_for_event(std::bind_front(wait_for_socket, socket.get(), events));
       events = POLLIN) {
    if (events == POLLOUT) connect_error = finish_tcp_connect(socket.get(), address);
    status = connect_error == 0 ? handshake.advance_handshake() : HandshakeStatus::connection_closed;
  }
  if (status == HandshakeStatus::complete) return {.socket = std::move(socket), .secrets = handshake.export_secrets()};
  const std::string_view cause = status == HandshakeStatus::in_progress ? "timeout" : get_enum_name(status);
  throw HandshakeError(status, connect_error,
                       fmt::format("handshake with {} failed: {}", format_address(address), cause));
}

}  // namespace vuora
