#include "platform/io/tls_handshake.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "core/protocol/client_hello.h"
#include "core/protocol/stream_record.h"
#include "platform/io/address.h"
#include "platform/io/random.h"
#include "platform/io/running_timeout.h"
#include "platform/io/tcp_socket.h"

namespace vuora {
namespace {

constexpr const char* kCipherSuiteName = "TLS_AES_128_GCM_SHA256";
constexpr std::array<std::uint8_t, 2> kCipherSuiteId{0x13, 0x01};
// From RFC 8446.
constexpr std::uint8_t kChangeCipherSpecContentType = 20;
constexpr std::uint8_t kAlertContentType = 21;
constexpr std::uint8_t kApplicationDataContentType = 23;
constexpr std::uint8_t kFatalAlertLevel = 2;
constexpr std::size_t kMaxHandshakeRecordSize = kTlsHeaderSize + 16'384 + 256;
/// Keeps an unauthenticated peer from occupying the thread with frames that carry no payload.
constexpr std::size_t kMaxHandshakeFramingSize = 4'096;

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

  /// read_hello has verified the token of the first identity. The binder of any other does not match its key.
  static int find_session(SSL* ssl, const std::uint8_t* /*identity*/, std::size_t /*identity_size*/,
                          SSL_SESSION** session) {
    *session = create_psk_session(ssl, get_handshake(ssl).token_.pre_shared_key);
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

TlsHandshake::TlsHandshake(int socket, Token token, DialRequest request, std::string_view protocol_name)
    : socket_(socket),
      token_(std::move(token)),
      dial_cipher_(std::in_place, token_.pre_shared_key, generate_random<DialNonce>()),
      ssl_(nullptr, SSL_free) {
  identity_ = dial_cipher_->append_request(encode_identity(token_), request);
  create_connection();
  const std::string protocols = encode_protocol_list(protocol_name);
  check_openssl_call(SSL_set_alpn_protos(ssl_.get(), view_as_bytes(protocols).data(), protocols.size()) == 0,
                     "set the ALPN list");
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);  // The trust store is empty, so every certificate fails.
  SSL_set_connect_state(ssl_.get());
}

TlsHandshake::TlsHandshake(int socket, KeySelector select_key, StreamLayer* layer)
    : socket_(socket), layer_(layer), select_key_(std::move(select_key)), ssl_(nullptr, SSL_free) {}

void TlsHandshake::create_connection() {
  static SSL_CTX* const context = Callbacks::create_context();
  ssl_.reset(SSL_new(context));
  check_openssl_call(ssl_ && SSL_set_app_data(ssl_.get(), this) == 1, "create a connection");
  // OpenSSL's socket output would raise SIGPIPE, and it must not see a refusal, so it uses memory in both directions.
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  check_openssl_call(SSL_get_rbio(ssl_.get()) != nullptr && SSL_get_wbio(ssl_.get()) != nullptr, "create its buffers");
}

void TlsHandshake::set_server_name(std::string host_name) {
  if (host_name.size() > 1 && host_name.ends_with('.')) host_name.pop_back();  // RFC 6066, section 3.
  check_openssl_call(SSL_set_tlsext_host_name(ssl_.get(), host_name.data()) == 1, "set the server name");
}

HandshakeStatus TlsHandshake::receive_record() {
  while (true) {
    const std::size_t received_size = input_.size();
    const std::size_t record_size = get_client_hello_size(input_).value_or(kTlsHeaderSize);
    if (received_size > 0 && (input_[0] < kChangeCipherSpecContentType || input_[0] > kApplicationDataContentType ||
                              record_size > kMaxHandshakeRecordSize)) {
      return HandshakeStatus::version_mismatch;
    }
    if (received_size == record_size) return HandshakeStatus::complete;
    input_.resize(record_size);
    const MutableByteView buffer = std::span(input_).subspan(received_size);
    const TransferResult result =
        layer_ != nullptr ? layer_->receive_bytes(buffer) : receive_from_socket(socket_, buffer);
    input_.resize(received_size + result.size);
    if (layer_ != nullptr) framing_size_ += layer_->take_framing_size();
    if (framing_size_ > kMaxHandshakeFramingSize) return HandshakeStatus::connection_closed;
    if (result.status == TransferStatus::would_block) return HandshakeStatus::in_progress;
    if (result.size == 0) return HandshakeStatus::connection_closed;
  }
}

HandshakeStatus TlsHandshake::read_hello() {
  if (const HandshakeStatus status = receive_record(); status != HandshakeStatus::complete) return status;
  const ClientHello hello = parse_client_hello(input_);
  if (!hello.offers_protocol(kProtocolName)) return HandshakeStatus::version_mismatch;
  const std::optional<TokenClaims> claims = decode_public_claims(hello.token_identity);
  const std::optional<ClusterKey> key = claims ? select_key_(*claims) : std::nullopt;
  if (std::optional<Token> token = key ? open_identity(*key, hello.token_identity) : std::nullopt) {
    token_ = std::move(*token);
    dial_cipher_.emplace(token_.pre_shared_key, DialCipher::read_nonce(hello.sealed_request));
    request_ = dial_cipher_->open_request(hello.sealed_request);
  }
  return request_ ? HandshakeStatus::in_progress : HandshakeStatus::authentication_failed;
}

void TlsHandshake::send_refusal(const DialRefusal& refusal) {
  std::ignore = send_bytes(dial_cipher_.value().seal_refusal(refusal, parse_client_hello(input_).legacy_session_id,
                                                             generate_random<std::uint64_t>()));
}

void TlsHandshake::send_alert(HandshakeStatus status) {
  if (status == HandshakeStatus::connection_closed) return;
  const std::uint8_t description =
      status == HandshakeStatus::version_mismatch ? SSL_AD_NO_APPLICATION_PROTOCOL : SSL_AD_HANDSHAKE_FAILURE;
  std::ignore = send_bytes(std::to_array<std::uint8_t>({kAlertContentType, 3, 3, 0, 2, kFatalAlertLevel, description}));
}

HandshakeStatus TlsHandshake::advance_handshake() {
  if (!ssl_) {
    create_connection();
    SSL_set_accept_state(ssl_.get());
  }
  const bool is_server = SSL_is_server(ssl_.get()) == 1;
  if (SSL_in_before(ssl_.get()) == 1) return process_input();
  HandshakeStatus status = HandshakeStatus::in_progress;
  while (status == HandshakeStatus::in_progress) {
    if (const HandshakeStatus result = receive_record(); result != HandshakeStatus::complete) return result;
    if (std::optional<DialRefusal> refusal = is_server ? std::nullopt : dial_cipher_.value().open_refusal(input_)) {
      refusal_ = std::move(*refusal);
      return HandshakeStatus::refused;
    }
    status = process_input();
  }
  if (status != HandshakeStatus::complete) return status;
  secrets_ = {.stream = export_channel_secrets(ssl_.get(), kStreamSecretLabel),
              .datagram = export_channel_secrets(ssl_.get(), kDatagramSecretLabel)};
  ssl_.reset();
  return status;
}

HandshakeStatus TlsHandshake::process_input() {
  BIO_write(SSL_get_rbio(ssl_.get()), input_.data(), static_cast<int>(input_.size()));
  input_.clear();
  ERR_clear_error();
  const HandshakeStatus status = classify_result(SSL_do_handshake(ssl_.get()));
  ERR_clear_error();
  const bool has_failed = status != HandshakeStatus::in_progress && status != HandshakeStatus::complete;
  BIO* output = SSL_get_wbio(ssl_.get());
  char* bytes = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(output, &bytes));
  const bool has_sent = size == 0 || send_bytes(view_as_bytes({bytes, size}));
  BIO_reset(output);
  return has_sent || has_failed ? status : HandshakeStatus::connection_closed;
}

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
    case SSL_R_NO_APPLICATION_PROTOCOL:
    case SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL:
    case SSL_R_TLSV1_ALERT_PROTOCOL_VERSION:
    case SSL_R_WRONG_VERSION_NUMBER:
      return HandshakeStatus::version_mismatch;
    default:
      return HandshakeStatus::authentication_failed;
  }
}

bool TlsHandshake::send_bytes(ByteView bytes) const {
  // A side sends a few KB at most, which the smallest socket buffer holds, so a short send is a failure.
  if (layer_ != nullptr)
    return layer_->send_bytes(std::span(&bytes, 1)).size == bytes.size() && layer_->get_unsent_size() == 0;
  // The gateway's segments fit any MTU, as those of its RecordStream do.
  const std::size_t max_size = select_key_ ? kMinTcpPayloadSize : bytes.size();
  while (!bytes.empty()) {
    const ByteView segment = bytes.first(std::min(bytes.size(), max_size));
    if (send_tcp_segment(socket_, std::span(&segment, 1)).size != segment.size()) return false;
    bytes = bytes.subspan(segment.size());
  }
  return true;
}

TlsConnection connect_tls(const SocketAddress& address, const Token& token, Duration timeout,
                          std::string_view protocol_name) {
  RunningTimeout handshake_timeout(timeout);
  FileDescriptor socket = start_tcp_connect(address, true);
  TlsHandshake handshake(socket.get(), token, {}, protocol_name);
  HandshakeStatus status = HandshakeStatus::in_progress;
  int connect_error = 0;
  for (short events = POLLOUT; status == HandshakeStatus::in_progress &&
                               handshake_timeout.wait_for_event(std::bind_front(wait_for_socket, socket.get(), events));
       events = POLLIN) {
    if (events == POLLOUT) connect_error = finish_tcp_connect(socket.get(), address);
    status = connect_error == 0 ? handshake.advance_handshake() : HandshakeStatus::connection_closed;
  }
  if (status == HandshakeStatus::complete) return {.socket = std::move(socket), .secrets = handshake.get_secrets()};
  const std::string_view cause = status == HandshakeStatus::in_progress ? "timeout" : get_enum_name(status);
  throw HandshakeError(status, connect_error,
                       fmt::format("handshake with {} failed: {}", format_address(address), cause));
}

}  // namespace vuora
