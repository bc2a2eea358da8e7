#include "platform/quic/webtransport_connection.h"

#include <ngtcp2/ngtcp2_crypto.h>
#include <ngtcp2/ngtcp2_crypto_gnutls.h>

#include <boost/container/static_vector.hpp>

#include "core/protocol/aead.h"
#include "core/protocol/datagram_prefix.h"
#include "platform/io/random.h"
#include "platform/quic/control_packet_tracker.h"
#include "platform/quic/counting_allocator.h"
#include "platform/quic/gnutls_result.h"
#include "platform/quic/ngtcp2_values.h"

namespace vuora {
namespace {

/// ngtcp2's congestion window never falls below twice its packet size. This is the largest that it accepts, so the
/// window stays above 33 MB, and the buffer of each write sets the real size. See journal/webtransport.md.
constexpr std::size_t kNominalPacketSize = (1 << 24) - 1;
/// A peer can make ngtcp2's queues grow. The second limit holds the packets of 100 Mbps that a silence of 3 s leaves
/// unacknowledged.
constexpr std::size_t kMaxHandshakeMemory = 256'000;
constexpr std::size_t kMaxConnectionMemory = 5'000'000;
/// A handshake's flight has fewer.
constexpr int kMaxConsecutiveControlPackets = 4;

/// An HTTP/3 control stream with SETTINGS: ENABLE_CONNECT_PROTOCOL, H3_DATAGRAM, and WebTransport drafts 2, 7 and 13.
constexpr auto kSettingsStream =
    std::to_array<std::uint8_t>({0x00, 0x04, 23, 0x08, 1,    0x33, 1,    0xab, 0x60, 0x37, 0x42, 1,    0xc0,
                                 0,    0,    0,  0xc6, 0x71, 0x70, 0x6a, 1,    0x94, 0xe9, 0xcd, 0x29, 1});
/// HEADERS with `:status 200` from QPACK's static table. The request is not parsed, because it has no authority: only
/// a sealed datagram binds the connection to a session.
constexpr auto kConnectResponse = std::to_array<std::uint8_t>({0x01, 0x03, 0x00, 0x00, 0xd9});
/// The session is the first stream, whose quarter stream id starts each HTTP datagram (RFC 9297).
constexpr std::int64_t kSessionStreamId = 0;
constexpr std::uint8_t kQuarterStreamId = 0;

gnutls_priority_t get_tls_priority() {
  static const gnutls_priority_t priority = [] {
    gnutls_priority_t result = nullptr;
    check_gnutls_result(gnutls_priority_init(
        &result,
        "NONE:+VERS-TLS1.3:+AES-128-GCM:+AEAD:+GROUP-X25519:+GROUP-SECP256R1:+SIGN-ECDSA-SECP256R1-SHA256:"
        "%DISABLE_TLS13_COMPAT_MODE",
        nullptr));
    return result;
  }();
  return priority;
}

ngtcp2_transport_params create_transport_parameters(const ValidatedInitial& initial, const ngtcp2_pkt_hd& header) {
  ngtcp2_transport_params parameters;
  ngtcp2_transport_params_default(&parameters);
  parameters.initial_max_streams_bidi = 1;
  parameters.initial_max_streams_uni = 3;  // HTTP/3's control stream and QPACK's two.
  parameters.initial_max_stream_data_bidi_remote = parameters.initial_max_stream_data_uni = 8'192;
  parameters.initial_max_data = 32'768;
  parameters.max_idle_timeout = Duration{15s}.count();
  parameters.disable_active_migration = 1;
  parameters.max_udp_payload_size = kMaxDatagramSize;
  parameters.max_datagram_frame_size = UINT16_MAX;
  parameters.max_ack_delay = Duration{kMaxQuicAckDelay + 10ms}.count();
  parameters.ack_delay_exponent = 8;  // The delay then needs one byte up to 16 ms.
  ngtcp2_cid_init(&parameters.original_dcid, initial.original_connection_id.data(),
                  initial.original_connection_id.size());
  parameters.retry_scid = header.dcid;
  parameters.original_dcid_present = parameters.retry_scid_present = 1;
  return parameters;
}

}  // namespace

class WebTransportConnection::State {
 public:
  State(const ValidatedInitial& initial, QuicCredentials credentials, Timestamp now)
      : key(read_quic_key(initial.packet.bytes).value()),
        local_address(initial.packet.local_address),
        credentials_(std::move(credentials)) {
    tracker.add_counters(initial.retries);
    create_quic_connection(initial, now);
    create_tls_session();
  }

  void read_packet(ByteView packet, Timestamp now, const DatagramHandler& handle_datagram) {
    if (!enter_library(now)) return;
    handle_datagram_ = &handle_datagram;
    is_closed = ngtcp2_conn_read_pkt(quic_.get(), path_.get_path(), nullptr, packet.data(), packet.size(), time_) != 0;
  }

  bool write_datagram(ByteView datagram, MutableByteView output, Timestamp now,
                      std::vector<QuicControlPacket>& control_packets) {
    if (output.size() > max_packet_size_) return false;
    const std::array<ngtcp2_vec, 2> parts{{{const_cast<std::uint8_t*>(&kQuarterStreamId), 1},
                                           {const_cast<std::uint8_t*>(datagram.data()), datagram.size()}}};
    for (int attempt = 0; attempt < kMaxConsecutiveControlPackets && enter_library(now); ++attempt) {
      padded_packet_ = output;
      const ngtcp2_ssize size = ngtcp2_conn_writev_datagram(quic_.get(), nullptr, nullptr, output.data(), output.size(),
                                                            &has_datagram_, 0, 0, parts.data(), parts.size(), time_);
      is_closed = size < 0;
      if (std::exchange(has_datagram_, 0) != 0 || is_closed) return !is_closed;
      if (size > 0) {
        append_control_packet(output.first(size), control_packets);
      } else if (!write_control_packet(now, control_packets)) {
        break;
      }
    }
    return false;
  }

  /// Returns whether there was one.
  bool write_control_packet(Timestamp now, std::vector<QuicControlPacket>& control_packets) {
    if (!enter_library(now)) return false;
    std::array<std::uint8_t, NGTCP2_MAX_UDP_PAYLOAD_SIZE> packet;
    const UnsentStream stream = unsent_streams_.empty() ? UnsentStream{} : unsent_streams_.front();
    const ngtcp2_vec bytes{const_cast<std::uint8_t*>(stream.bytes.data()), stream.bytes.size()};
    ngtcp2_ssize written_size = -1;
    const ngtcp2_ssize size =
        ngtcp2_conn_writev_stream(quic_.get(), nullptr, nullptr, packet.data(), packet.size(), &written_size, 0,
                                  stream.id, &bytes, stream.bytes.empty() ? 0 : 1, time_);
    if (written_size > 0 && (unsent_streams_.front().bytes = stream.bytes.subspan(written_size)).empty())
      unsent_streams_.erase(unsent_streams_.begin());
    is_closed = size < 0;
    if (size > 0) append_control_packet(ByteView(packet).first(size), control_packets);
    return size > 0;
  }

  [[nodiscard]] ngtcp2_tstamp get_expiry_time() const { return ngtcp2_conn_get_expiry(quic_.get()); }

  const QuicKey key;
  const SocketAddress local_address;
  bool is_closed = false;
  ControlPacketTracker tracker;

 private:
  struct UnsentStream {
    std::int64_t id = -1;
    ByteView bytes;
  };

  /// Call before each read or write. Returns false if the connection is closed.
  bool enter_library(Timestamp now) {
    running_state = this;
    is_closed = is_closed || allocator_.get_used_size() > max_memory_;
    if (is_closed || to_quic_time(now) <= time_) return !is_closed;
    time_ = to_quic_time(now);
    is_closed = get_expiry_time() <= time_ && ngtcp2_conn_handle_expiry(quic_.get(), time_) != 0;
    return !is_closed;
  }

  void append_control_packet(ByteView bytes, std::vector<QuicControlPacket>& control_packets) const {
    control_packets.push_back({{bytes.begin(), bytes.end()}, tracker.get_sealed_packet_id()});
  }

  void create_quic_connection(const ValidatedInitial& initial, Timestamp now) {
    ngtcp2_pkt_hd header{};
    ngtcp2_accept(&header, initial.packet.bytes.data(), initial.packet.bytes.size());
    ngtcp2_settings settings;
    ngtcp2_settings_default(&settings);
    settings.initial_ts = time_ = to_quic_time(now);
    settings.token = header.token;
    settings.tokenlen = header.tokenlen;
    settings.token_type = NGTCP2_TOKEN_TYPE_RETRY;
    settings.cc_algo = NGTCP2_CC_ALGO_RENO;
    settings.max_tx_udp_payload_size = kNominalPacketSize;
    settings.no_tx_udp_payload_size_shaping = settings.no_pmtud = 1;
    settings.ack_thresh = 1;  // Every packet carries the pending acknowledgments, in space that is otherwise padding.
    const ngtcp2_transport_params parameters = create_transport_parameters(initial, header);
    const ngtcp2_callbacks callbacks = create_callbacks();
    ngtcp2_conn* connection = nullptr;
    if (ngtcp2_conn_server_new(&connection, &header.scid, &header.dcid, path_.get_path(), header.version, &callbacks,
                               &settings, &parameters, allocator_.get_functions(), this) != 0) {
      throw std::bad_alloc();
    }
    quic_.reset(connection);
  }

  void create_tls_session() {
    gnutls_session_t session = nullptr;
    check_gnutls_result(gnutls_init(&session, GNUTLS_SERVER | GNUTLS_NO_TICKETS));
    tls_.reset(session);
    const gnutls_datum_t protocol{const_cast<std::uint8_t*>(view_as_bytes("h3").data()), 2};
    check_gnutls_result(gnutls_priority_set(session, get_tls_priority()));
    check_gnutls_result(ngtcp2_crypto_gnutls_configure_server_session(session));
    check_gnutls_result(gnutls_credentials_set(session, GNUTLS_CRD_CERTIFICATE, credentials_.get()));
    check_gnutls_result(gnutls_alpn_set_protocols(session, &protocol, 1, GNUTLS_ALPN_MANDATORY));
    gnutls_session_set_ptr(session, &tls_reference_);
    ngtcp2_conn_set_tls_native_handle(quic_.get(), session);
  }

  static ngtcp2_callbacks create_callbacks() {
    return {
        .recv_client_initial = ngtcp2_crypto_recv_client_initial_cb,
        .recv_crypto_data = receive_crypto_data,
        .encrypt = seal_packet,
        .decrypt = open_packet,
        .hp_mask = ngtcp2_crypto_hp_mask_cb,
        .recv_stream_data = receive_stream_data,
        .rand = [](std::uint8_t* bytes, std::size_t size, const ngtcp2_rand_ctx*) { fill_random_bytes({bytes, size}); },
        .get_new_connection_id = issue_connection_id,
        .update_key = ngtcp2_crypto_update_key_cb,
        .delete_crypto_aead_ctx = ngtcp2_crypto_delete_crypto_aead_ctx_cb,
        .delete_crypto_cipher_ctx = ngtcp2_crypto_delete_crypto_cipher_ctx_cb,
        .recv_datagram = receive_datagram,
        .get_path_challenge_data = ngtcp2_crypto_get_path_challenge_data_cb,
        .version_negotiation = ngtcp2_crypto_version_negotiation_cb,
        .recv_tx_key = queue_settings};
  }

  /// A QUIC client sends no TLS message after its handshake.
  static int receive_crypto_data(ngtcp2_conn* quic, ngtcp2_encryption_level level, std::uint64_t offset,
                                 const std::uint8_t* bytes, std::size_t size, void* user_data) {
    if (ngtcp2_conn_get_handshake_completed(quic) != 0) return NGTCP2_ERR_CRYPTO;
    return ngtcp2_crypto_recv_crypto_data_cb(quic, level, offset, bytes, size, user_data);
  }

  /// Extends a packet with a datagram by PADDING frames, which are zeros. Its header is short, and so has no length.
  static int seal_packet(std::uint8_t* output, const ngtcp2_crypto_aead* aead, const ngtcp2_crypto_aead_ctx* context,
                         const std::uint8_t* frames, std::size_t size, const std::uint8_t* nonce,
                         std::size_t nonce_size, const std::uint8_t* header, std::size_t header_size) {
    State& self = *running_state;
    self.tracker.record_sealed_packet(*header);
    if (self.has_datagram_ != 0) {
      std::uint8_t* const end = std::to_address(self.padded_packet_.end()) - kAeadTagSize;
      std::fill(output + size, end, 0);  // ngtcp2 encrypts in place.
      size = end - output;
    }
    return ngtcp2_crypto_encrypt_cb(output, aead, context, frames, size, nonce, nonce_size, header, header_size);
  }

  static int open_packet(std::uint8_t* output, const ngtcp2_crypto_aead* aead, const ngtcp2_crypto_aead_ctx* context,
                         const std::uint8_t* sealed, std::size_t size, const std::uint8_t* nonce,
                         std::size_t nonce_size, const std::uint8_t* header, std::size_t header_size) {
    const int result =
        ngtcp2_crypto_decrypt_cb(output, aead, context, sealed, size, nonce, nonce_size, header, header_size);
    if (result == 0) running_state->tracker.record_opened_packet(*header, {output, size - kAeadTagSize});
    return result;
  }

  static int issue_connection_id(ngtcp2_conn*, ngtcp2_cid* id, std::uint8_t* reset_token, std::size_t, void*) {
    *id = create_connection_id(running_state->key, ++running_state->connection_id_serial_);
    fill_random_bytes({reset_token, NGTCP2_STATELESS_RESET_TOKENLEN});
    return 0;
  }

  /// The settings leave with the handshake's first flight, which saves a round trip.
  static int queue_settings(ngtcp2_conn* quic, ngtcp2_encryption_level level, void*) {
    if (level != NGTCP2_ENCRYPTION_LEVEL_1RTT) return 0;
    std::int64_t stream_id = 0;
    if (ngtcp2_conn_open_uni_stream(quic, &stream_id, nullptr) != 0) return NGTCP2_ERR_CALLBACK_FAILURE;
    running_state->unsent_streams_.push_back({stream_id, kSettingsStream});
    return 0;
  }

  static int receive_stream_data(ngtcp2_conn* quic, std::uint32_t, std::int64_t stream_id, std::uint64_t,
                                 const std::uint8_t*, std::size_t, void*, void*) {
    State& self = *running_state;
    if (stream_id != kSessionStreamId || self.max_packet_size_ != 0) return 0;
    constexpr std::size_t kFrameOverhead = 4;  // The type, the length and the quarter stream id.
    const ngtcp2_transport_params& limits = *ngtcp2_conn_get_remote_transport_params(quic);
    self.max_packet_size_ =
        std::min(limits.max_udp_payload_size, limits.max_datagram_frame_size + kQuicOverhead - kFrameOverhead);
    self.unsent_streams_.push_back({stream_id, kConnectResponse});
    return 0;
  }

  static int receive_datagram(ngtcp2_conn*, std::uint32_t, const std::uint8_t* bytes, std::size_t size, void*) {
    State& self = *running_state;
    if (size == 0 || *bytes != kQuarterStreamId || self.max_packet_size_ == 0 || !self.unsent_streams_.empty())
      return 0;
    self.max_memory_ = kMaxConnectionMemory;
    // The bytes are in ngtcp2's buffer for decrypted packets, which does not read them again.
    (*self.handle_datagram_)({const_cast<std::uint8_t*>(bytes + 1), size - 1});
    return 0;
  }

  /// The connection that is in a call of ngtcp2, which gives its cipher callbacks no user data.
  static inline thread_local State* running_state = nullptr;

  CountingAllocator allocator_;
  std::size_t max_memory_ = kMaxHandshakeMemory;
  QuicCredentials credentials_;
  ngtcp2_crypto_conn_ref tls_reference_{[](ngtcp2_crypto_conn_ref*) { return running_state->quic_.get(); }};
  std::unique_ptr<gnutls_session_int, void (*)(gnutls_session_t)> tls_{nullptr, gnutls_deinit};
  std::unique_ptr<ngtcp2_conn, void (*)(ngtcp2_conn*)> quic_{nullptr, ngtcp2_conn_del};
  ngtcp2_tstamp time_ = 0;
  std::size_t max_packet_size_ = 0;  // 0 until the session is requested.
  const DatagramHandler* handle_datagram_ = nullptr;
  MutableByteView padded_packet_;
  int has_datagram_ = 0;  // ngtcp2 sets it before it seals the packet.
  std::uint8_t connection_id_serial_ = 0;
  boost::container::static_vector<UnsentStream, 2> unsent_streams_;
  /// ngtcp2 sees one constant path. It aborts if a peer returns to an earlier one while MTU discovery is off.
  QuicPath path_;
};

WebTransportConnection::WebTransportConnection(const ValidatedInitial& initial, QuicCredentials credentials,
                                               Timestamp now)
    : state_(std::make_unique<State>(initial, std::move(credentials), now)) {}

WebTransportConnection::~WebTransportConnection() = default;

QuicKey WebTransportConnection::get_key() const { return state_->key; }

const SocketAddress& WebTransportConnection::get_local_address() const { return state_->local_address; }

bool WebTransportConnection::is_closed() const { return state_->is_closed; }

void WebTransportConnection::read_packet(ByteView packet, Timestamp now, const DatagramHandler& handle_datagram) {
  state_->read_packet(packet, now, handle_datagram);
}

bool WebTransportConnection::write_datagram(ByteView datagram, MutableByteView output, Timestamp now,
                                            std::vector<QuicControlPacket>& control_packets) {
  return state_->write_datagram(datagram, output, now, control_packets);
}

void WebTransportConnection::write_control_packets(Timestamp now, std::vector<QuicControlPacket>& control_packets) {
  for (int count = 0; count < 2 * kMaxConsecutiveControlPackets && state_->write_control_packet(now, control_packets);)
    ++count;
}

Timestamp WebTransportConnection::get_next_timeout() const {
  return Timestamp{Duration{std::min<ngtcp2_tstamp>(state_->get_expiry_time(), to_quic_time(kNever))}};
}

void WebTransportConnection::record_sent_packet(const QuicControlPacket& packet, IpVersion ip_version) {
  state_->tracker.record_sent_payload(packet.packet_id, compute_wire_size(packet.bytes.size(), ip_version));
}

QuicControlCounters WebTransportConnection::take_control_counters() { return state_->tracker.take_counters(); }

}  // namespace vuora
