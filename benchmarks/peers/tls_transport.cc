// TLS 1.3 over TCP with OpenSSL: AES-128-GCM, TCP_NODELAY, BBR toward clients, read-ahead, and one write per frame.

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <algorithm>
#include <unordered_map>

#include "peer_transport.h"
#include "platform/io/clock.h"
#include "platform/io/epoll.h"
#include "platform/io/socket_option.h"
#include "platform/io/tcp_socket.h"

namespace vuora {
namespace {

constexpr Duration kSetupTimeout = 30s;

void require_socket_event(int socket, short events) {
  if (!wait_for_socket(socket, events, get_monotonic_time() + kSetupTimeout)) {
    throw std::runtime_error("TLS connection set-up timed out");
  }
}

unsigned copy_pre_shared_key(SSL* ssl, const char* /*identity*/, unsigned char* key, unsigned /*max_key_size*/) {
  const auto& secret = *static_cast<const Secret*>(SSL_get_app_data(ssl));
  std::ranges::copy(secret, key);
  return secret.size();
}

class TlsTransport final : public PeerTransport {
 public:
  explicit TlsTransport(const PeerSettings& settings) : settings_(settings) {
    SSL_CTX* context = context_.get();
    SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_read_ahead(context, 1);
    SSL_CTX_set_default_read_buffer_len(context, kPeerBufferSize);
    SSL_CTX_set_psk_server_callback(context, copy_pre_shared_key);
    SSL_CTX_set_psk_client_callback(context, [](SSL* ssl, const char*, char* identity, unsigned max_identity_size,
                                                unsigned char* key, unsigned max_key_size) {
      OPENSSL_strlcpy(identity, "benchmark", max_identity_size);
      return copy_pre_shared_key(ssl, identity, key, max_key_size);
    });
  }

  void open_listener(Role role, const SocketAddress& address) override {
    listeners_[role] = open_tcp_listener(address);
    set_socket_option(listeners_[role].get(), IPPROTO_TCP, TCP_CONGESTION, "bbr");
    if (role == Role::client && settings_.max_session_rate) {
      set_socket_option(listeners_[role].get(), SOL_SOCKET, SO_MAX_PACING_RATE,
                        (*settings_.max_session_rate * 1s).count);
    }
  }

  void accept_stream(Role role) override {
    require_socket_event(listeners_[role].get(), POLLIN);
    const int socket = ::accept4(listeners_[role].get(), nullptr, nullptr, SOCK_NONBLOCK);
    add_stream(FileDescriptor(check_system_call(socket, "accept TCP connection")), SSL_accept);
  }

  void connect_stream(const SocketAddress& address) override {
    FileDescriptor socket = start_tcp_connect(address);
    require_socket_event(socket.get(), POLLOUT);
    add_stream(std::move(socket), SSL_connect);
  }

  std::span<const std::size_t> wait_for_streams(Timestamp deadline) override {
    ready_indexes_.clear();
    const Duration timeout = std::clamp<Duration>(deadline - get_monotonic_time(), 0s, 1h);
    for (const epoll_event& event : epoll_.read_events(events_, timeout)) {
      ready_indexes_.push_back(stream_indexes_.at(event.data.fd));
    }
    return ready_indexes_;
  }

  ByteView read_bytes(std::size_t stream_index, MutableByteView buffer) override {
    SSL* ssl = streams_[stream_index].ssl.get();
    std::size_t size = 0;
    std::size_t record_size = 0;
    while (size < buffer.size() && SSL_read_ex(ssl, &buffer[size], buffer.size() - size, &record_size) == 1) {
      size += record_size;
    }
    return buffer.first(size);
  }

  void write_bytes(std::size_t stream_index, ByteView bytes) override {
    SSL_write(streams_[stream_index].ssl.get(), bytes.data(), static_cast<int>(bytes.size()));
    flush_output(stream_index);
  }

  bool flush_output(std::size_t stream_index) override {
    return BIO_flush(SSL_get_wbio(streams_[stream_index].ssl.get())) == 1;
  }

 private:
  struct Stream {
    FileDescriptor socket;
    std::unique_ptr<SSL, decltype(&SSL_free)> ssl;
  };

  void add_stream(FileDescriptor socket, int (*advance_handshake)(SSL*)) {
    const int descriptor = socket.get();
    stream_indexes_[descriptor] = streams_.size();
    SSL* ssl = SSL_new(context_.get());
    streams_.push_back({std::move(socket), {ssl, SSL_free}});
    SSL_set_app_data(ssl, &settings_.secret);
    // The buffer holds all records of one write_bytes call, so SSL_write never blocks.
    BIO* output = BIO_new(BIO_f_buffer());
    BIO_set_write_buffer_size(output, 2 * kPeerBufferSize);
    SSL_set_bio(ssl, BIO_new_socket(descriptor, BIO_NOCLOSE),
                BIO_push(output, BIO_new_socket(descriptor, BIO_NOCLOSE)));
    for (int result = advance_handshake(ssl); result != 1; result = advance_handshake(ssl)) {
      if (SSL_get_error(ssl, result) != SSL_ERROR_WANT_READ) {
        throw std::runtime_error(std::string("TLS handshake failed: ") + ERR_error_string(ERR_get_error(), nullptr));
      }
      require_socket_event(descriptor, POLLIN);
    }
    epoll_.change_interest(EPOLL_CTL_ADD, descriptor, EPOLLIN | EPOLLOUT | EPOLLET);
  }

  PeerSettings settings_;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  Epoll epoll_;
  std::array<epoll_event, 1'024> events_{};
  EnumArray<Role, FileDescriptor> listeners_;
  std::vector<Stream> streams_;
  std::unordered_map<int, std::size_t> stream_indexes_;
  std::vector<std::size_t> ready_indexes_;
};

}  // namespace

std::unique_ptr<PeerTransport> create_tls_transport(const PeerSettings& settings) {
  return std::make_unique<TlsTransport>(settings);
}

}  // namespace vuora
