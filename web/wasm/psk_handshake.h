#pragma once

#include <mbedtls/ssl.h>

#include "core/protocol/token.h"
#include "platform/io/tls_handshake.h"

namespace vuora {

/// The connecting side of TlsHandshake, on Mbed TLS. Sans-I/O.
class PskHandshake {
 public:
  PskHandshake(const Token& token, DialRequest request);
  PskHandshake(const PskHandshake&) = delete;
  PskHandshake& operator=(const PskHandshake&) = delete;
  ~PskHandshake();

  /// Consumes the handshake's bytes from the front of `input`, and appends the answer to `output`. The first call,
  /// without input, writes the ClientHello.
  [[nodiscard]] HandshakeStatus advance_handshake(ByteView& input, ByteVector& output);
  /// Valid once the handshake is complete.
  [[nodiscard]] ConnectionSecrets export_secrets();
  /// Valid after `refused`.
  [[nodiscard]] const DialRefusal& get_refusal() const { return refusal_.value(); }

 private:
  /// Moves bytes from `input` to `record_`, and returns whether that record is complete.
  [[nodiscard]] bool read_record(ByteView& input);
  [[nodiscard]] HandshakeStatus process_record(ByteView record, ByteVector& output);
  [[nodiscard]] ChannelSecrets export_channel_secrets(std::string_view label);

  DialCipher dial_cipher_;
  std::optional<DialRefusal> refusal_;
  ByteVector record_;
  mbedtls_ssl_config config_{};
  mbedtls_ssl_context context_{};
  ByteView* input_ = nullptr;  // These two are set during process_record.
  ByteVector* output_ = nullptr;
};

}  // namespace vuora
