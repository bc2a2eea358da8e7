#include "platform/websocket/websocket_acceptor.h"

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <thread>

#include "core/protocol/client_hello.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/handshake_turns.h"
#include "platform/io/process_settings.h"
#include "platform/websocket/websocket_layer.h"

namespace vuora {
namespace {

namespace asio = boost::asio;

constexpr std::uint8_t kTlsHandshakeContentType = 22;

struct PendingUpgrade {
  PendingUpgrade(asio::io_context& context, Duration timeout) : socket(context), timer(context, timeout) {}

  asio::posix::stream_descriptor socket;
  asio::steady_timer timer;
  SocketAddress peer_address;
  ByteVector first_bytes;
  std::unique_ptr<WebSocketLayer> layer;  // Created in the first turn, so that an eviction costs no key exchange.
};

}  // namespace

class WebSocketAcceptor::Loop {
 public:
  Loop(CertificateFiles certificate_files, ConnectionHandler handle_connection, WebSocketLimits limits,
       GreetingSource get_greeting)
      : certificate_(std::move(certificate_files)),
        get_greeting_(std::move(get_greeting)),
        handle_connection_(std::move(handle_connection)),
        limits_(limits),
        thread_([this] {
          set_thread_name("vuora-websocket");
          const auto work_guard = asio::make_work_guard(context_);
          context_.run();
        }) {}

  ~Loop() { stop_thread(); }

  void stop_thread() {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

  [[nodiscard]] bool supports_connection(const SocketAddress& peer_address, ByteView first_bytes) const {
    if (!is_tls(first_bytes)) return is_loopback_address(peer_address) && view_as_text(first_bytes).starts_with('G');
    // A native client of another version must get the alert that names that cause.
    const std::string_view protocols = view_as_text(parse_client_hello(first_bytes).protocol_list);
    return certificate_.is_configured() && protocols.find("vuora/") == std::string_view::npos;
  }

  void add_connection(FileDescriptor socket, const SocketAddress& peer_address, ByteVector first_bytes) {
    if (++posted_count_ > limits_.max_pending_count) {
      --posted_count_;
      ++evicted_count_;
    } else {
      asio::post(context_, [this, socket = std::move(socket), peer_address, bytes = std::move(first_bytes)]() mutable {
        --posted_count_;
        start_upgrade(std::move(socket), peer_address, std::move(bytes));
      });
    }
  }

  [[nodiscard]] HandshakeCounters get_counters() const {
    return {.failed_count = failed_count_, .timeout_count = timeout_count_, .evicted_count = evicted_count_};
  }

 private:
  [[nodiscard]] static bool is_tls(ByteView first_bytes) {
    return !first_bytes.empty() && first_bytes.front() == kTlsHandshakeContentType;
  }

  void start_upgrade(FileDescriptor socket, const SocketAddress& peer_address, ByteVector first_bytes) {
    if (pending_.size() >= limits_.max_pending_count)
      evicted_count_ += erase_upgrade(eviction_order_.select_handshake());
    const std::uint64_t id = next_id_++;
    PendingUpgrade& upgrade = pending_.try_emplace(id, context_, limits_.timeout).first->second;
    upgrade.socket.assign(socket.release());
    upgrade.peer_address = peer_address;
    upgrade.first_bytes = std::move(first_bytes);
    eviction_order_.set_source(id, get_unverified_source(peer_address));
    upgrade.timer.async_wait([this, id](auto /*error*/) { timeout_count_ += erase_upgrade(id); });
    request_turn(id);
  }

  /// Returns the number of upgrades erased.
  std::size_t erase_upgrade(std::uint64_t id) {
    const auto entry = pending_.find(id);
    if (entry == pending_.end()) return 0;
    turns_.erase_handshake(get_unverified_source(entry->second.peer_address), id);
    eviction_order_.erase_handshake(id);
    pending_.erase(entry);
    return 1;
  }

  void request_turn(std::uint64_t id) {
    const auto entry = pending_.find(id);
    if (entry == pending_.end()) return;
    turns_.add_handshake(get_unverified_source(entry->second.peer_address), id);
    schedule_turn();
  }

  void schedule_turn() {
    if (turns_.is_empty() || std::exchange(is_turn_scheduled_, true)) return;
    turn_timer_.expires_after(budget_.get_ready_time() - get_monotonic_time());
    turn_timer_.async_wait([this](auto /*error*/) {
      run_turn();
      is_turn_scheduled_ = false;
      schedule_turn();
    });
  }

  void run_turn() {
    if (turns_.is_empty()) return;
    const std::uint64_t id = turns_.take_turn();
    const Duration start_time = get_thread_cpu_time();
    advance_upgrade(id, pending_.at(id));
    budget_.charge_time(get_thread_cpu_time() - start_time, get_monotonic_time());
  }

  void advance_upgrade(std::uint64_t id, PendingUpgrade& upgrade) {
    if (!upgrade.layer) {
      const ByteVector bytes = std::move(upgrade.first_bytes);
      upgrade.layer = std::make_unique<WebSocketLayer>(upgrade.socket.native_handle(),
                                                       is_tls(bytes) ? certificate_.refresh_context().get() : nullptr,
                                                       bytes, get_greeting_);
    }
    upgrade.layer->advance_handshake();
    if (upgrade.layer->get_state() == WebSocketState::handshake) {
      upgrade.socket.async_wait(asio::posix::stream_descriptor::wait_read,
                                [this, id](auto /*error*/) { request_turn(id); });
      return;
    }
    if (upgrade.layer->get_state() == WebSocketState::open) {
      handle_connection_(FileDescriptor(upgrade.socket.release()), upgrade.peer_address, std::move(upgrade.layer));
    } else {
      ++failed_count_;
    }
    erase_upgrade(id);
  }

  ServerCertificate certificate_;
  GreetingSource get_greeting_;
  ConnectionHandler handle_connection_;
  WebSocketLimits limits_;
  asio::io_context context_{1};
  asio::steady_timer turn_timer_{context_};
  std::map<std::uint64_t, PendingUpgrade> pending_;
  HandshakeTurns turns_;
  HandshakeEvictionOrder eviction_order_;
  CpuBudget budget_{limits_.max_cpu_fraction};
  bool is_turn_scheduled_ = false;
  std::uint64_t next_id_ = 0;
  std::atomic<std::size_t> posted_count_ = 0;
  std::atomic<std::uint64_t> failed_count_ = 0;
  std::atomic<std::uint64_t> timeout_count_ = 0;
  std::atomic<std::uint64_t> evicted_count_ = 0;
  std::jthread thread_;
};

WebSocketAcceptor::WebSocketAcceptor(CertificateFiles certificate_files, ConnectionHandler handle_connection,
                                     WebSocketLimits limits, GreetingSource get_greeting)
    : loop_(std::make_unique<Loop>(std::move(certificate_files), std::move(handle_connection), limits,
                                   std::move(get_greeting))) {}

WebSocketAcceptor::~WebSocketAcceptor() = default;

bool WebSocketAcceptor::supports_connection(const SocketAddress& peer_address, ByteView first_bytes) const {
  return loop_->supports_connection(peer_address, first_bytes);
}

void WebSocketAcceptor::stop_thread() { loop_->stop_thread(); }

void WebSocketAcceptor::add_connection(FileDescriptor socket, const SocketAddress& peer_address,
                                       ByteVector first_bytes) {
  loop_->add_connection(std::move(socket), peer_address, std::move(first_bytes));
}

HandshakeCounters WebSocketAcceptor::get_counters() const { return loop_->get_counters(); }

}  // namespace vuora
