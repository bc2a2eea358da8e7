#pragma once

#include <functional>
#include <memory>
#include <stdexcept>

#include "core/base/socket_address.h"
#include "core/protocol/dial_cipher.h"
#include "core/protocol/token.h"
#include "platform/io/file_descriptor.h"
#include "platform/io/stream_layer.h"

struct ssl_st;

namespace vuora {

/// The ALPN name of the protocol version.
inline constexpr std::string_view kProtocolName = "vuora/3";
/// The TLS exporter labels of ConnectionSecrets.
inline constexpr std::string_view kStreamSecretLabel = "EXPORTER-vuora-stream";
inline constexpr std::string_view kDatagramSecretLabel = "EXPORTER-vuora-datagram";

VUORA_ENUM(HandshakeStatus, in_progress, complete, connection_closed, authentication_failed, version_mismatch, refused);

/// Either side of a TLS 1.3 handshake with an external pre-shared key and X25519. It only authenticates the peers and
/// exports secrets. Stream records follow it on the socket, which it does not own.
class TlsHandshake {
 public:
  /// Returns the cluster key for unauthenticated `claims`, or nothing to refuse them. It must not throw.
  using KeySelector = std::function<std::optional<ClusterKey>(const TokenClaims& claims)>;

  /// The connecting side.
  TlsHandshake(int socket, Token token, DialRequest request = {}, std::string_view protocol_name = kProtocolName);
  /// The accepting side. All bytes pass through `layer`, unless it is null.
  TlsHandshake(int socket, KeySelector select_key, StreamLayer* layer = nullptr);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;

  /// Makes the connecting side send SNI. `host_name` must not be an IP address.
  void set_server_name(std::string host_name);

  /// Call once the non-blocking socket is connected, then whenever it is readable while the result is `in_progress`.
  /// Reads no byte beyond the handshake, and never raises SIGPIPE.
  [[nodiscard]] HandshakeStatus advance_handshake();

  /// Valid once the handshake is complete.
  [[nodiscard]] const ConnectionSecrets& get_secrets() const { return secrets_; }
  /// Valid on the connecting side after `refused`.
  [[nodiscard]] const DialRefusal& get_refusal() const { return refusal_; }

  /// The accepting side calls this instead of advance_handshake until has_verified_hello is true. It sends nothing, and
  /// creates no TLS state. `version_mismatch` covers any input but a ClientHello for kProtocolName.
  [[nodiscard]] HandshakeStatus read_hello();
  /// Returns whether the accepting side has read a ClientHello that was made with a valid token. It may be a replay.
  [[nodiscard]] bool has_verified_hello() const { return request_.has_value(); }
  /// These two are valid once has_verified_hello is true.
  [[nodiscard]] const TokenClaims& get_claims() const { return token_.claims; }
  [[nodiscard]] DialRequest get_request() const { return request_.value(); }
  /// Answers the verified ClientHello, in place of advance_handshake.
  void send_refusal(const DialRefusal& refusal);
  /// Tells the peer of a failure that read_hello has returned.
  void send_alert(HandshakeStatus status);
  /// Returns the bytes that read_hello has received.
  [[nodiscard]] ByteView get_input() const { return input_; }
  [[nodiscard]] ByteVector take_input() { return std::move(input_); }

 private:
  struct Callbacks;

  void create_connection();
  /// Receives the rest of one record into `input_`, and returns `complete` once it has.
  [[nodiscard]] HandshakeStatus receive_record();
  [[nodiscard]] HandshakeStatus process_input();
  [[nodiscard]] HandshakeStatus classify_result(int result) const;
  [[nodiscard]] bool send_bytes(ByteView bytes) const;

  int socket_;
  StreamLayer* layer_ = nullptr;
  std::size_t framing_size_ = 0;
  Token token_;
  ByteVector identity_;
  KeySelector select_key_;
  std::optional<DialCipher> dial_cipher_;
  std::optional<DialRequest> request_;
  DialRefusal refusal_;
  ByteVector input_;
  ConnectionSecrets secrets_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;  // Exists only during the key exchange.
};

struct TlsConnection {
  FileDescriptor socket;  // Non-blocking.
  ConnectionSecrets secrets;
};

struct HandshakeError : std::runtime_error {
  HandshakeError(HandshakeStatus last_status, int error_number, const std::string& message)
      : std::runtime_error(message), status(last_status), connect_error(error_number) {}

  HandshakeStatus status;  // `in_progress` after a timeout.
  int connect_error;       // The system's error number if the TCP connection failed, or 0.
};

/// Connects and runs the handshake, blocking for at most `timeout`. Throws HandshakeError or std::system_error.
[[nodiscard]] TlsConnection connect_tls(const SocketAddress& address, const Token& token, Duration timeout,
                                        std::string_view protocol_name = kProtocolName);

}  // namespace vuora
