#include "platform/io/tls_acceptor.h"

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstring>
#include <map>
#include <thread>

#include "platform/io/address.h"
#include "platform/io/handshake_eviction_order.h"
#include "platform/io/process_settings.h"
#include "platform/io/tcp_socket.h"
#include "platform/io/tls_handshake.h"

namespace vuora {
namespace {

namespace asio = boost::asio;
using Descriptor = asio::posix::stream_descriptor;

/// The pause after accept fails for lack of descriptors or memory. New connections wait in the backlog meanwhile.
constexpr Duration kAcceptRetryInterval = 10ms;

/// Returns the source for an IPv4 address, or for the /64 of an IPv6 address.
HandshakeSource get_unverified_source(const SocketAddress& address) {
  HandshakeSource source;
  std::memcpy(&source.id, address.ip.data(), sizeof(source.id));
  return source;
}

struct PendingHandshake {
  PendingHandshake(asio::io_context& context, Duration timeout) : socket(context), timer(context, timeout) {}

  Descriptor socket;
  asio::steady_timer timer;
  SocketAddress peer_address;
  Secret key_secret{};
  std::optional<TlsHandshake> tls;  // Created on the first input, so that a silent peer costs no TLS state.
};

}  // namespace

class TlsAcceptor::Listener {
 public:
  Listener(const SocketAddress& address, TlsHandshake::KeySelector select_key, ConnectionHandler handle_connection,
           HandshakeLimits limits)
      : select_key_(std::move(select_key)),
        handle_connection_(std::move(handle_connection)),
        limits_(limits),
        socket_(context_, open_tcp_listener(address).release()),
        address_(get_local_address(socket_.native_handle())),
        thread_([this] {
          set_thread_name("vuora-handshake");
          accept_connection();
          context_.run();
        }) {}

  ~Listener() { context_.stop(); }

  [[nodiscard]] SocketAddress get_address() const { return address_; }
  [[nodiscard]] HandshakeCounters get_counters() const {
    return {.failed_count = failed_count_, .timeout_count = timeout_count_, .evicted_count = evicted_count_};
  }

 private:
  /// Accepts one connection per turn of the loop, so that a flood of new ones cannot starve those in progress.
  void accept_connection() {
    const auto accept_next = [this](auto... /*error*/) { accept_connection(); };
    sockaddr_storage peer{};
    socklen_t length = sizeof(peer);
    const int socket =
        ::accept4(socket_.native_handle(), reinterpret_cast<sockaddr*>(&peer), &length, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (socket >= 0) {
      select_unpaced_congestion_control(socket);
      start_handshake(FileDescriptor(socket), decode_sockaddr(peer));
      asio::post(context_, accept_next);
    } else if (errno == EAGAIN) {
      socket_.async_wait(Descriptor::wait_read, accept_next);
    } else if (errno == EMFILE && pending_.size() > 1) {
      evict_handshake();
      asio::post(context_, accept_next);
    } else {
      retry_timer_.expires_after(kAcceptRetryInterval);
      retry_timer_.async_wait(accept_next);
    }
  }

  void evict_handshake() {
    ++evicted_count_;
    erase_handshake(eviction_order_.select_handshake());
  }

  /// Returns the number of handshakes erased.
  std::size_t erase_handshake(std::uint64_t id) {
    eviction_order_.erase_handshake(id);
    return pending_.erase(id);
  }

  void start_handshake(FileDescriptor socket, const SocketAddress& peer_address) {
    if (pending_.size() >= limits_.max_pending_count) evict_handshake();
    const std::uint64_t id = next_id_++;
    PendingHandshake& handshake = pending_.try_emplace(id, context_, limits_.timeout).first->second;
    handshake.peer_address = peer_address;
    eviction_order_.set_source(id, get_unverified_source(peer_address));
    handshake.socket.assign(socket.release());
    handshake.timer.async_wait([this, id](auto /*error*/) { timeout_count_ += erase_handshake(id); });
    wait_for_input(id, handshake);
  }

  void wait_for_input(std::uint64_t id, PendingHandshake& handshake) {
    handshake.socket.async_wait(Descriptor::wait_read, [this, id](auto /*error*/) {
      if (const auto entry = pending_.find(id); entry != pending_.end()) handle_input(id, entry->second);
    });
  }

  void handle_input(std::uint64_t id, PendingHandshake& handshake) {
    if (!handshake.tls) {
      handshake.tls.emplace(handshake.socket.native_handle(), [this, &handshake](const TokenClaims& claims) {
        const std::optional<ClusterKey> key = select_key_(claims);
        if (key) handshake.key_secret = key->secret;
        return key;
      });
    }
    const HandshakeStatus status = handshake.tls->advance_handshake();
    if (status == HandshakeStatus::in_progress) {
      if (handshake.tls->has_verified_hello()) {
        eviction_order_.set_source(id, {.is_verified = true, .id = handshake.tls->get_claims().session_id});
      }
      wait_for_input(id, handshake);
      return;
    }
    // A reload during the handshake may have given the key's id to another secret.
    if (status == HandshakeStatus::complete &&
        select_key_(handshake.tls->get_claims()).value_or(ClusterKey{}).secret == handshake.key_secret) {
      handle_connection_({.socket = FileDescriptor(handshake.socket.release()),
                          .peer_address = handshake.peer_address,
                          .claims = handshake.tls->get_claims(),
                          .secrets = handshake.tls->export_secrets(),
                          .key_secret = handshake.key_secret});
    } else {
      ++failed_count_;
    }
    erase_handshake(id);
  }

  TlsHandshake::KeySelector select_key_;
  ConnectionHandler handle_connection_;
  HandshakeLimits limits_;
  asio::io_context context_{1};
  Descriptor socket_;
  SocketAddress address_;
  asio::steady_timer retry_timer_{context_};
  std::map<std::uint64_t, PendingHandshake> pending_;
  HandshakeEvictionOrder eviction_order_;
  std::uint64_t next_id_ = 0;
  std::atomic<std::uint64_t> failed_count_ = 0;
  std::atomic<std::uint64_t> timeout_count_ = 0;
  std::atomic<std::uint64_t> evicted_count_ = 0;
  std::jthread thread_;
};

TlsAcceptor::TlsAcceptor(const SocketAddress& address, Role role, KeyFinder find_key,
                         ConnectionHandler handle_connection, HandshakeLimits limits) {
  auto select_key = [role, find_key = std::move(find_key)](const TokenClaims& claims) {
    return claims.role == role ? find_key(claims.key_id) : std::nullopt;
  };
  listener_ = std::make_unique<Listener>(address, std::move(select_key), std::move(handle_connection), limits);
}

TlsAcceptor::~TlsAcceptor() = default;

SocketAddress TlsAcceptor::get_address() const { return listener_->get_address(); }

HandshakeCounters TlsAcceptor::get_counters() const { return listener_->get_counters(); }

}  // namespace vuora
