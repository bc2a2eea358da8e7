#include "platform/io/tls_acceptor.h"

#include <poll.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/handshake_eviction_order.h"
#include "platform/io/process_settings.h"
#include "platform/io/socket_option.h"
#include "platform/io/tcp_socket.h"
#include "platform/io/tls_handshake.h"

namespace vuora {
namespace {

namespace asio = boost::asio;
using Descriptor = asio::posix::stream_descriptor;

/// The pause after accept fails for lack of descriptors or memory. New connections wait in the backlog meanwhile.
constexpr Duration kAcceptRetryInterval = 10ms;

/// While a key exchange thread has it, the listener's thread may only release its own reference.
struct PendingHandshake {
  PendingHandshake(asio::io_context& context, Duration timeout) : socket(context), timer(context, timeout) {}

  std::uint64_t id = 0;
  Descriptor socket;
  asio::steady_timer timer;
  std::optional<asio::steady_timer> hold_timer;
  SocketAddress peer_address;
  Secret key_secret{};
  std::unique_ptr<StreamLayer> layer;
  std::optional<TlsHandshake> tls;
  Duration cost{};
};

}  // namespace

class TlsAcceptor::Listener {
 public:
  Listener(const SocketAddress& address, Role role, Callbacks callbacks, HandshakeLimits limits)
      : role_(role),
        callbacks_(std::move(callbacks)),
        limits_(limits),
        socket_(context_, open_tcp_listener(address).release()),
        address_(get_local_address(socket_.native_handle())),
        thread_([this] {
          set_thread_name("vuora-accept");
          accept_connection();
          context_.run();
        }) {}

  ~Listener() {
    context_.stop();
    thread_.join();
    key_exchange_context_.stop();
  }

  void add_connection(FileDescriptor socket, const SocketAddress& peer_address, std::unique_ptr<StreamLayer> layer) {
    asio::post(context_, [this, socket = std::move(socket), peer_address, layer = std::move(layer)]() mutable {
      start_handshake(std::move(socket), peer_address, std::move(layer));
    });
  }

  [[nodiscard]] SocketAddress get_address() const { return address_; }
  [[nodiscard]] HandshakeCounters get_counters() const {
    return {.failed_count = failed_count_, .timeout_count = timeout_count_, .evicted_count = evicted_count_};
  }

 private:
  using HandshakePointer = std::shared_ptr<PendingHandshake>;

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

  [[nodiscard]] std::optional<ClusterKey> select_key(const TokenClaims& claims) const {
    return claims.role == role_ ? callbacks_.find_key(claims.key_id) : std::nullopt;
  }

  void start_handshake(FileDescriptor socket, const SocketAddress& peer_address,
                       std::unique_ptr<StreamLayer> layer = nullptr) {
    if (pending_.size() >= limits_.max_pending_count) evict_handshake();
    const std::uint64_t id = next_id_++;
    PendingHandshake& handshake = *(pending_[id] = std::make_shared<PendingHandshake>(context_, limits_.timeout));
    handshake.id = id;
    handshake.peer_address = peer_address;
    eviction_order_.set_source(id, get_unverified_source(peer_address));
    handshake.layer = std::move(layer);
    const auto select_and_record_key = [this, &handshake](const TokenClaims& claims) {
      const std::optional<ClusterKey> key = select_key(claims);
      if (key) handshake.key_secret = key->secret;
      return key;
    };
    handshake.tls.emplace(socket.get(), select_and_record_key, handshake.layer.get());
    handshake.socket.assign(socket.release());
    handshake.timer.async_wait([this, id](auto /*error*/) { timeout_count_ += erase_handshake(id); });
    wait_for_input(handshake);
  }

  void wait_for_input(PendingHandshake& handshake) {
    const auto handle_input = [this, id = handshake.id](auto... /*error*/) {
      const auto entry = pending_.find(id);
      if (entry == pending_.end()) return;
      if (entry->second->tls->has_verified_hello()) {
        start_key_exchange_step(entry->second);
      } else {
        read_hello(entry->second);
      }
    };
    if (handshake.layer && handshake.layer->may_have_input()) {
      asio::post(context_, handle_input);
    } else {
      handshake.socket.async_wait(Descriptor::wait_read, handle_input);
    }
  }

  void read_hello(const HandshakePointer& handshake) {
    TlsHandshake& tls = *handshake->tls;
    const HandshakeStatus status = tls.read_hello();
    if (status == HandshakeStatus::version_mismatch && !handshake->layer && callbacks_.handle_foreign_connection &&
        callbacks_.is_foreign_connection(handshake->peer_address, tls.get_input())) {
      callbacks_.handle_foreign_connection(FileDescriptor(handshake->socket.release()), handshake->peer_address,
                                           tls.take_input());
    } else if (status != HandshakeStatus::in_progress) {
      tls.send_alert(status);
      ++failed_count_;
    } else if (!tls.has_verified_hello()) {
      wait_for_input(*handshake);
      return;
    } else {
      eviction_order_.set_source(handshake->id, {.is_verified = true, .id = tls.get_claims().session_id});
      const auto info = get_socket_option<tcp_info>(handshake->socket.native_handle(), IPPROTO_TCP, TCP_INFO);
      if (tls.get_request().purpose == DialPurpose::resume &&
          Duration{info.tcpi_last_data_recv * 1ms} >= limits_.stale_dial_age) {
        hold_dial(*handshake);
      } else {
        admit_dial(handshake);
      }
      return;
    }
    erase_handshake(handshake->id);
  }

  void hold_dial(PendingHandshake& handshake) {
    handshake.hold_timer.emplace(context_, limits_.stale_dial_delay).async_wait([this, id = handshake.id](auto) {
      if (const auto entry = pending_.find(id); entry != pending_.end()) admit_dial(entry->second);
    });
  }

  void admit_dial(const HandshakePointer& handshake) {
    TlsHandshake& tls = *handshake->tls;
    if (poll_socket(handshake->socket.native_handle(), POLLRDHUP, 0)) {
      ++failed_count_;  // The endpoint has abandoned the dial.
    } else if (const std::optional<DialRefusal> refusal = callbacks_.admit_dial(tls.get_claims(), tls.get_request())) {
      tls.send_refusal(*refusal);
    } else {
      start_key_exchange_step(handshake);
      return;
    }
    erase_handshake(handshake->id);
  }

  /// A thread starts only once every other has a step to run.
  void start_key_exchange_step(const HandshakePointer& handshake) {
    if (++running_step_count_ > key_exchange_threads_.size() && key_exchange_threads_.size() < limits_.thread_count) {
      try {
        key_exchange_threads_.emplace_back([this] {
          set_thread_name("vuora-handshake");
          key_exchange_context_.run();
        });
      } catch (const std::system_error&) {
        limits_.thread_count = key_exchange_threads_.size();
      }
    }
    {
      const std::scoped_lock lock(step_mutex_);
      waiting_steps_.emplace(std::pair(handshake->tls->get_request().purpose, handshake->id), handshake);
    }
    asio::post(key_exchange_threads_.empty() ? context_ : key_exchange_context_, [this] { run_first_step(); });
  }

  void run_first_step() {
    std::unique_lock lock(step_mutex_);
    HandshakePointer handshake = std::move(waiting_steps_.extract(waiting_steps_.begin()).mapped());
    lock.unlock();
    const Timestamp start_time = get_monotonic_time();
    const HandshakeStatus status = handshake->tls->advance_handshake();
    handshake->cost += get_monotonic_time() - start_time;
    asio::post(context_, [this, status, handshake = std::move(handshake)] { finish_step(*handshake, status); });
  }

  void finish_step(PendingHandshake& handshake, HandshakeStatus status) {
    --running_step_count_;
    if (!pending_.contains(handshake.id)) return;
    if (status == HandshakeStatus::in_progress) {
      wait_for_input(handshake);
      return;
    }
    const TlsHandshake& tls = *handshake.tls;
    // A reload during the handshake may have given the key's id to another secret.
    if (status == HandshakeStatus::complete &&
        select_key(tls.get_claims()).value_or(ClusterKey{}).secret == handshake.key_secret) {
      callbacks_.record_cost(handshake.cost);
      callbacks_.handle_connection({.socket = FileDescriptor(handshake.socket.release()),
                                    .peer_address = handshake.peer_address,
                                    .claims = tls.get_claims(),
                                    .secrets = tls.get_secrets(),
                                    .key_secret = handshake.key_secret,
                                    .layer = std::move(handshake.layer)});
    } else {
      ++failed_count_;
    }
    erase_handshake(handshake.id);
  }

  Role role_;
  Callbacks callbacks_;
  HandshakeLimits limits_;
  asio::io_context context_{1};
  asio::io_context key_exchange_context_;
  asio::executor_work_guard<asio::io_context::executor_type> key_exchange_guard_{key_exchange_context_.get_executor()};
  Descriptor socket_;
  SocketAddress address_;
  asio::steady_timer retry_timer_{context_};
  std::map<std::uint64_t, HandshakePointer> pending_;
  HandshakeEvictionOrder eviction_order_;
  std::uint64_t next_id_ = 0;
  std::size_t running_step_count_ = 0;  // Includes the waiting ones.
  std::mutex step_mutex_;
  std::map<std::pair<DialPurpose, std::uint64_t>, HandshakePointer> waiting_steps_;
  std::atomic<std::uint64_t> failed_count_ = 0;
  std::atomic<std::uint64_t> timeout_count_ = 0;
  std::atomic<std::uint64_t> evicted_count_ = 0;
  std::vector<std::jthread> key_exchange_threads_;
  std::jthread thread_;
};

TlsAcceptor::TlsAcceptor(const SocketAddress& address, Role role, Callbacks callbacks, HandshakeLimits limits)
    : listener_(std::make_unique<Listener>(address, role, std::move(callbacks), limits)) {}

TlsAcceptor::~TlsAcceptor() = default;

void TlsAcceptor::add_connection(FileDescriptor socket, const SocketAddress& peer_address,
                                 std::unique_ptr<StreamLayer> layer) {
  listener_->add_connection(std::move(socket), peer_address, std::move(layer));
}

SocketAddress TlsAcceptor::get_address() const { return listener_->get_address(); }

HandshakeCounters TlsAcceptor::get_counters() const { return listener_->get_counters(); }

}  // namespace vuora
