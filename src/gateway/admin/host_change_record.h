#pragma once

#include "gateway/admin/policy_store.h"

namespace vuora {

/// The latest policy change of each gateway that uses one SQLite archive. It is in /dev/shm, which a restored disk
/// snapshot does not roll back, so it shows whether a table from this host's disk is current. A reboot erases it.
/// Thread-safe.
class HostChangeRecord {
 public:
  /// With PostgreSQL, `archive` is the gateway's own policy directory.
  explicit HostChangeRecord(const std::filesystem::path& archive);

  /// Records that the gateway uses the archive, and deletes the records of archives whose directory is gone.
  /// This and the next two methods throw std::system_error on failure.
  void register_gateway(GatewayId gateway_id) const;
  /// Records the newest entry of a synchronized table, unless the gateway has recorded a change.
  void record_table(GatewayId gateway_id, const PolicyStore& policy) const;
  void record_change(GatewayId gateway_id, const PolicyEntry& entry) const;

  [[nodiscard]] std::set<GatewayId> list_gateways() const;
  /// Returns whether a gateway has recorded a table or a change, and `policy` has every recorded entry.
  [[nodiscard]] bool is_table_current(const PolicyStore& policy) const;

 private:
  /// Returns false if the directory is missing, or if another user made it.
  [[nodiscard]] bool is_authentic() const;
  void write_entry(GatewayId gateway_id, std::optional<PolicyEntry> entry) const;

  std::filesystem::path archive_;
  std::filesystem::path directory_;
  mutable std::mutex write_mutex_;
};

}  // namespace vuora
