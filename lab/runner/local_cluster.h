#pragma once

#include <filesystem>
#include <optional>

namespace vuora {

inline constexpr std::uint32_t kMaxLocalGatewayCount = 100;

/// The directory remembers the gateway count, and each service once it has been used.
struct LocalClusterOptions {
  std::filesystem::path directory;
  std::optional<std::uint32_t> gateway_count;
  bool uses_etcd = false;
  bool uses_postgres = false;
};

/// Runs gateways on loopback until SIGINT, SIGTERM or SIGHUP, and restarts one that exits. The key, the addresses and
/// the data stay in the directory for the next call.
void run_local_cluster(const LocalClusterOptions& options);

}  // namespace vuora
