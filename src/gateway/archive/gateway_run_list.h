#pragma once

// A query trusts an archive's record that a gateway has stopped with everything uploaded. That record is stale if the
// gateway has run since then without this archive, or if the archive is a restored backup. Each gateway therefore
// numbers its runs and announces them to a few peers, which keep the latest number in their data directory.

#include <filesystem>
#include <map>
#include <mutex>
#include <vector>

#include "core/ledger/ledger_entry.h"

namespace vuora {

/// One process of a gateway. A later one has a higher number.
struct GatewayRun {
  GatewayId gateway_id = 0;
  std::uint64_t run_number = 0;

  bool operator==(const GatewayRun&) const = default;
};

/// Thread-safe, with one thread that calls save_changes.
class GatewayRunList {
 public:
  /// Adds a new run of `gateway_id`.
  GatewayRunList(std::filesystem::path data_directory, GatewayId gateway_id, WallTime now);

  [[nodiscard]] GatewayRun get_local_run() const { return local_run_; }
  /// Neither performs I/O.
  [[nodiscard]] std::vector<GatewayRun> list_runs();
  void add_run(GatewayRun run);
  /// Throws std::system_error on failure.
  void save_changes();

 private:
  std::filesystem::path data_directory_;
  GatewayRun local_run_;
  std::vector<GatewayRun> saved_runs_;
  std::mutex mutex_;
  std::map<GatewayId, std::uint64_t> run_numbers_;
};

/// Returns the latest known run of each gateway, or none if the file is unreadable.
[[nodiscard]] std::vector<GatewayRun> read_gateway_runs(const std::filesystem::path& data_directory);

}  // namespace vuora
