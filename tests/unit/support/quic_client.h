#pragma once

#include <ngtcp2/ngtcp2_crypto.h>
#include <ngtcp2/ngtcp2_crypto_gnutls.h>

#include <deque>
#include <memory>

#include "platform/io/random.h"
#include "platform/quic/gnutls_result.h"
#include "platform/quic/ngtcp2_values.h"

namespace vuora {

/// A browser's side of WebTransport, which verifies no certificate. Sans-I/O.
class QuicClient {
 public:
  /// Chromium's connection id has 0 bytes, and Firefox's 3.
  explicit QuicClient(Timestamp now, std::size_t connection_id_size = 0) {
    const ngtcp2_callbacks callbacks = create_callbacks();
    ngtcp2_settings settings;
    ngtcp2_settings_default(&settings);
    settings.initial_ts = to_quic_time(now);
    settings.initial_rtt = Duration{100ms}.count();
    settings.no_pmtud = 1;
    ngtcp2_transport_params parameters;
    ngtcp2_transport_params_default(&parameters);
    parameters.initial_max_streams_uni = 3;
    parameters.initial_max_stream_data_bidi_local = parameters.initial_max_stream_data_uni = 1'000;
    parameters.initial_max_data = parameters.max_datagram_frame_size = 10'000;
    parameters.max_udp_payload_size = 1'472;
    const ngtcp2_cid source_id = generate_connection_id(connection_id_size);
    const ngtcp2_cid destination_id = generate_connection_id(8);
    ngtcp2_conn_client_new(&quic_, &destination_id, &source_id, QuicPath().get_path(), NGTCP2_PROTO_VER_V1, &callbacks,
                           &settings, &parameters, nullptr, this);

    const gnutls_datum_t protocol{const_cast<std::uint8_t*>(view_as_bytes("h3").data()), 2};
    check_gnutls_result(gnutls_certificate_allocate_credentials(&credentials_));
    check_gnutls_result(gnutls_init(&tls_, GNUTLS_CLIENT | GNUTLS_KEY_SHARE_TOP));
    check_gnutls_result(gnutls_priority_set_direct(
        tls_, "NORMAL:-VERS-ALL:+VERS-TLS1.3:-GROUP-ALL:+GROUP-X25519:%DISABLE_TLS13_COMPAT_MODE", nullptr));
    check_gnutls_result(ngtcp2_crypto_gnutls_configure_client_session(tls_));
    check_gnutls_result(gnutls_credentials_set(tls_, GNUTLS_CRD_CERTIFICATE, credentials_));
    check_gnutls_result(gnutls_alpn_set_protocols(tls_, &protocol, 1, 0));
    gnutls_session_set_ptr(tls_, &tls_reference_);
    ngtcp2_conn_set_tls_native_handle(quic_, tls_);
  }
  QuicClient(const QuicClient&) = delete;
  QuicClient& operator=(const QuicClient&) = delete;
  ~QuicClient() {
    ngtcp2_conn_del(quic_);
    gnutls_deinit(tls_);
    gnutls_certificate_free_credentials(credentials_);
  }

  void read_packet(ByteView packet, Timestamp now) {
    has_failed = has_failed || ngtcp2_conn_read_pkt(quic_, QuicPath().get_path(), nullptr, packet.data(), packet.size(),
                                                    to_quic_time(now)) != 0;
  }

  /// Returns all that is due. Datagrams wait until the session is open.
  [[nodiscard]] std::vector<ByteVector> write_packets(Timestamp now) {
    const ngtcp2_tstamp time = to_quic_time(now);
    if (!has_failed && ngtcp2_conn_get_expiry(quic_) <= time) has_failed = ngtcp2_conn_handle_expiry(quic_, time) != 0;
    running_client = this;
    std::vector<ByteVector> packets;
    while (!has_failed) {
      ByteVector packet(1'250);
      const ngtcp2_ssize size = write_packet(packet, time);
      has_failed = size < 0;
      if (size <= 0) break;
      packet.resize(size);
      packets.push_back(std::move(packet));
    }
    return packets;
  }

  std::deque<ByteVector> unsent_datagrams;
  std::vector<ByteVector> received_datagrams;
  /// If set, it may change the frames of each packet before their encryption.
  std::function<void(MutableByteView)> change_frames;
  bool is_open = false;
  bool has_failed = false;

 private:
  static ngtcp2_cid generate_connection_id(std::size_t size) {
    ngtcp2_cid id{.datalen = size};
    fill_random_bytes(id.data);
    return id;
  }

  static ngtcp2_callbacks create_callbacks() {
    return {.client_initial = ngtcp2_crypto_client_initial_cb,
            .recv_crypto_data = ngtcp2_crypto_recv_crypto_data_cb,
            .encrypt =
                [](std::uint8_t* output, auto* aead, auto* context, auto* frames, std::size_t size, auto... others) {
                  if (running_client->change_frames) running_client->change_frames({output, size});  // In place.
                  return ngtcp2_crypto_encrypt_cb(output, aead, context, frames, size, others...);
                },
            .decrypt = ngtcp2_crypto_decrypt_cb,
            .hp_mask = ngtcp2_crypto_hp_mask_cb,
            .recv_stream_data =
                [](auto*, auto, std::int64_t stream_id, auto, auto*, auto, void* self, void*) {
                  if (stream_id == 0) static_cast<QuicClient*>(self)->is_open = true;
                  return 0;
                },
            .recv_retry = ngtcp2_crypto_recv_retry_cb,
            .rand = [](std::uint8_t* bytes, std::size_t size, auto*) { fill_random_bytes({bytes, size}); },
            .get_new_connection_id =
                [](auto*, ngtcp2_cid* id, std::uint8_t* reset_token, std::size_t size, void*) {
                  *id = generate_connection_id(size);
                  fill_random_bytes({reset_token, NGTCP2_STATELESS_RESET_TOKENLEN});
                  return 0;
                },
            .update_key = ngtcp2_crypto_update_key_cb,
            .delete_crypto_aead_ctx = ngtcp2_crypto_delete_crypto_aead_ctx_cb,
            .delete_crypto_cipher_ctx = ngtcp2_crypto_delete_crypto_cipher_ctx_cb,
            .recv_datagram =
                [](auto*, auto, const std::uint8_t* bytes, std::size_t size, void* self) {
                  static_cast<QuicClient*>(self)->received_datagrams.emplace_back(bytes + 1, bytes + size);
                  return 0;
                },
            .get_path_challenge_data = ngtcp2_crypto_get_path_challenge_data_cb,
            .version_negotiation = ngtcp2_crypto_version_negotiation_cb};
  }

  ngtcp2_ssize write_packet(MutableByteView packet, ngtcp2_tstamp time) {
    static std::uint8_t zero = 0;  // The request, and the quarter stream id.
    if (is_open && !unsent_datagrams.empty()) {
      const std::array<ngtcp2_vec, 2> parts{
          {{&zero, 1}, {unsent_datagrams.front().data(), unsent_datagrams.front().size()}}};
      int is_accepted = 0;
      const ngtcp2_ssize size = ngtcp2_conn_writev_datagram(quic_, nullptr, nullptr, packet.data(), packet.size(),
                                                            &is_accepted, 0, 0, parts.data(), parts.size(), time);
      if (is_accepted != 0) unsent_datagrams.pop_front();
      return size;
    }
    if (stream_id_ < 0 && ngtcp2_conn_get_handshake_completed(quic_) != 0)
      ngtcp2_conn_open_bidi_stream(quic_, &stream_id_, nullptr);
    const bool has_request = stream_id_ == 0 && request_size_ <= 0;
    return ngtcp2_conn_write_stream(quic_, nullptr, nullptr, packet.data(), packet.size(),
                                    has_request ? &request_size_ : nullptr, 0, has_request ? 0 : -1, &zero,
                                    has_request ? 1 : 0, time);
  }

  static inline thread_local QuicClient* running_client = nullptr;

  ngtcp2_conn* quic_ = nullptr;
  gnutls_session_t tls_ = nullptr;
  gnutls_certificate_credentials_t credentials_ = nullptr;
  ngtcp2_crypto_conn_ref tls_reference_{
      [](ngtcp2_crypto_conn_ref* reference) { return static_cast<QuicClient*>(reference->user_data)->quic_; }, this};
  std::int64_t stream_id_ = -1;
  ngtcp2_ssize request_size_ = 0;
};

}  // namespace vuora
