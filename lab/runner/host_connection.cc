#include "lab/runner/host_connection.h"

#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/tls_acceptor.h"

namespace vuora {
namespace {

/// Keeps a session's token from passing as a host's.
constexpr std::string_view kHostAccount = "vuora-run-host";
constexpr Duration kRetryInterval = 100ms;

}  // namespace

TlsConnection connect_host(const SocketAddress& address, const ClusterKey& key, std::size_t connection_index) {
  const Token token = issue_token(key, {.session_id = connection_index,
                                        .account = std::string(kHostAccount),
                                        .role = Role::desktop,
                                        .issue_time = get_wall_time(),
                                        .expiry_time = get_wall_time() + 1h});
  const Timestamp deadline = get_monotonic_time() + kHostConnectTimeout;
  while (true) {
    try {
      return connect_tls(address, token, 10s);
    } catch (const std::runtime_error&) {
      if (get_monotonic_time() > deadline) throw;
      std::this_thread::sleep_for(kRetryInterval);
    }
  }
}

std::vector<TlsConnection> accept_hosts(const SocketAddress& address, const ClusterKey& key, std::size_t begin_index,
                                        std::size_t end_index) {
  std::vector<TlsConnection> connections(end_index - begin_index);
  std::mutex mutex;
  std::condition_variable condition;
  const auto store_connection = [&](AcceptedConnection connection) {
    const std::size_t index = connection.claims.session_id;
    if (connection.claims.account != kHostAccount || index < begin_index || index >= end_index) return;
    const std::scoped_lock lock(mutex);
    connections[index - begin_index] = {std::move(connection.socket), connection.secrets};
    condition.notify_one();
  };
  const auto count_missing = [&] {
    return std::ranges::count_if(connections, [](const TlsConnection& entry) { return entry.socket.get() < 0; });
  };
  {
    const TlsAcceptor acceptor(address, Role::desktop, [&](std::uint32_t) { return key; }, store_connection);
    std::unique_lock lock(mutex);
    condition.wait_for(lock, kHostConnectTimeout, [&] { return count_missing() == 0; });
  }
  if (count_missing() == 0) return connections;
  throw std::runtime_error(fmt::format("{} connections from other hosts did not reach {} within {} s", count_missing(),
                                       format_address(address), to_seconds(kHostConnectTimeout)));
}

}  // namespace vuora
