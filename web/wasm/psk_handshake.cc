#include "psk_handshake.h"

#include <psa/crypto.h>

#include "browser_random.h"
#include "core/protocol/client_hello.h"
#include "core/protocol/stream_record.h"

extern "C" psa_status_t mbedtls_psa_external_get_random(mbedtls_psa_external_random_context_t* /*context*/,
                                                        std::uint8_t* output, std::size_t size,
                                                        std::size_t* written_size) {
  vuora::fill_with_random_bytes({output, size});
  *written_size = size;
  return PSA_SUCCESS;
}

namespace vuora {
namespace {

void check_mbedtls_call(int result, const char* operation) {
  if (result != 0)
    throw std::runtime_error(std::string("Mbed TLS cannot ") + operation + ": " + std::to_string(result));
}

int generate_random_bytes(void* /*context*/, std::uint8_t* output, std::size_t size) {
  fill_with_random_bytes({output, size});
  return 0;
}

}  // namespace

PskHandshake::PskHandshake(const Token& token, DialRequest request)
    : dial_cipher_(token.pre_shared_key, generate_random_value<DialNonce>()) {
  const ByteVector identity = dial_cipher_.append_request(encode_identity(token), request);
  static const std::string protocol_name(kProtocolName);
  static std::array<const char*, 2> protocol_names{protocol_name.c_str(), nullptr};
  check_mbedtls_call(psa_crypto_init(), "initialize");
  mbedtls_ssl_config_init(&config_);
  mbedtls_ssl_init(&context_);
  check_mbedtls_call(mbedtls_ssl_config_defaults(&config_, MBEDTLS_SSL_IS_CLIENT, MBEDTLS_SSL_TRANSPORT_STREAM,
                                                 MBEDTLS_SSL_PRESET_DEFAULT),
                     "configure TLS 1.3");
  mbedtls_ssl_conf_rng(&config_, generate_random_bytes, nullptr);
  mbedtls_ssl_conf_tls13_key_exchange_modes(&config_, MBEDTLS_SSL_TLS1_3_KEY_EXCHANGE_MODE_PSK_EPHEMERAL);
  check_mbedtls_call(
      mbedtls_ssl_conf_psk(&config_, token.pre_shared_key.data(), sizeof(Secret), identity.data(), identity.size()),
      "set the pre-shared key");
  check_mbedtls_call(mbedtls_ssl_conf_alpn_protocols(&config_, protocol_names.data()), "set the ALPN list");
  check_mbedtls_call(mbedtls_ssl_setup(&context_, &config_), "create a connection");
  const auto write_bytes = [](void* self, const std::uint8_t* bytes, std::size_t size) {
    ByteVector& output = *static_cast<PskHandshake*>(self)->output_;
    output.insert(output.end(), bytes, bytes + size);
    return static_cast<int>(size);
  };
  const auto read_bytes = [](void* self, std::uint8_t* bytes, std::size_t max_size) {
    ByteView& input = *static_cast<PskHandshake*>(self)->input_;
    const std::size_t size = std::min(max_size, input.size());
    std::ranges::copy(std::exchange(input, input.subspan(size)).first(size), bytes);
    return size == 0 ? MBEDTLS_ERR_SSL_WANT_READ : static_cast<int>(size);
  };
  mbedtls_ssl_set_bio(&context_, this, write_bytes, read_bytes, nullptr);
}

PskHandshake::~PskHandshake() {
  mbedtls_ssl_free(&context_);
  mbedtls_ssl_config_free(&config_);
}

HandshakeStatus PskHandshake::advance_handshake(ByteView& input, ByteVector& output) {
  HandshakeStatus status = input.empty() ? process_record({}, output) : HandshakeStatus::in_progress;
  while (status == HandshakeStatus::in_progress && read_record(input)) {
    const ByteVector record = std::exchange(record_, {});
    refusal_ = dial_cipher_.open_refusal(record);
    status = refusal_ ? HandshakeStatus::refused : process_record(record, output);
  }
  return status;
}

bool PskHandshake::read_record(ByteView& input) {
  while (true) {
    const std::size_t missing_size = get_client_hello_size(record_).value_or(kTlsHeaderSize) - record_.size();
    if (missing_size == 0 || input.empty()) return missing_size == 0;
    const ByteView bytes = input.first(std::min(missing_size, input.size()));
    record_.insert(record_.end(), bytes.begin(), bytes.end());
    input = input.subspan(bytes.size());
  }
}

HandshakeStatus PskHandshake::process_record(ByteView record, ByteVector& output) {
  input_ = &record;
  output_ = &output;
  const int result = mbedtls_ssl_handshake(&context_);
  if (result == MBEDTLS_ERR_SSL_WANT_READ) return HandshakeStatus::in_progress;
  if (result == 0) {
    return mbedtls_ssl_get_alpn_protocol(&context_) != nullptr ? HandshakeStatus::complete
                                                               : HandshakeStatus::version_mismatch;
  }
  // Mbed TLS 3.6 has no function that returns the peer's alert.
  const bool is_protocol_refused = result == MBEDTLS_ERR_SSL_FATAL_ALERT_MESSAGE &&
                                   context_.MBEDTLS_PRIVATE(in_msg)[1] == MBEDTLS_SSL_ALERT_MSG_NO_APPLICATION_PROTOCOL;
  return is_protocol_refused ? HandshakeStatus::version_mismatch : HandshakeStatus::authentication_failed;
}

ConnectionSecrets PskHandshake::export_secrets() {
  return {.stream = export_channel_secrets(kStreamSecretLabel),
          .datagram = export_channel_secrets(kDatagramSecretLabel)};
}

ChannelSecrets PskHandshake::export_channel_secrets(std::string_view label) {
  std::array<Secret, 2> secrets{};
  check_mbedtls_call(mbedtls_ssl_export_keying_material(&context_, reinterpret_cast<std::uint8_t*>(&secrets),
                                                        sizeof(secrets), label.data(), label.size(), nullptr, 0, 0),
                     "export secrets");
  return {.send = secrets[0], .receive = secrets[1]};
}

}  // namespace vuora
