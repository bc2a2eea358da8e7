#pragma once

// Connections between the hosts of one run, authenticated with the run's cluster key.

#include "platform/io/tls_handshake.h"

namespace vuora {

/// The commands on all hosts must be started within this time of each other.
inline constexpr Duration kHostConnectTimeout = 120s;

/// Retries until the host listens. Throws std::runtime_error after kHostConnectTimeout.
[[nodiscard]] TlsConnection connect_host(const SocketAddress& address, const ClusterKey& key,
                                         std::size_t connection_index);

/// Returns the connections with indexes from `begin_index` to before `end_index`, in that order.
/// Throws std::runtime_error after kHostConnectTimeout.
[[nodiscard]] std::vector<TlsConnection> accept_hosts(const SocketAddress& address, const ClusterKey& key,
                                                      std::size_t begin_index, std::size_t end_index);

}  // namespace vuora
