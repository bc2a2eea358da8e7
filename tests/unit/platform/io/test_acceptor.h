#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "platform/io/address.h"
#include "platform/io/tls_acceptor.h"
#include "support/wait_until.h"

namespace vuora {

inline constexpr ClusterKey kTestKey{.key_id = 3, .secret = {1, 2, 3}};

inline Token issue_test_token(Role role = Role::client, const ClusterKey& key = kTestKey) {
  return issue_token(key, {.session_id = 42, .account = "acme", .role = role});
}

/// A TlsAcceptor on loopback that queues its connections for the test's thread.
class TestAcceptor {
 public:
  explicit TestAcceptor(std::string_view address = "127.0.0.1:0", HandshakeLimits limits = {.timeout = kTestTimeout})
      : acceptor_(
            resolve_address(address), Role::client,
            [](std::uint32_t key_id) { return key_id == kTestKey.key_id ? std::optional(kTestKey) : std::nullopt; },
            [this](AcceptedConnection connection) {
              const std::scoped_lock lock(mutex_);
              connections_.push_back(std::move(connection));
              condition_.notify_one();
            },
            limits) {}

  [[nodiscard]] SocketAddress get_address() const { return acceptor_.get_address(); }
  [[nodiscard]] HandshakeCounters get_counters() const { return acceptor_.get_counters(); }

  AcceptedConnection wait_for_connection() {
    std::unique_lock lock(mutex_);
    if (!condition_.wait_for(lock, kTestTimeout, [&] { return !connections_.empty(); })) {
      throw std::runtime_error("no connection was accepted");
    }
    AcceptedConnection connection = std::move(connections_.front());
    connections_.pop_front();
    return connection;
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<AcceptedConnection> connections_;
  TlsAcceptor acceptor_;
};

}  // namespace vuora
