#pragma once

#include "gateway/admin/policy_store.h"

namespace vuora {

/// The latest change in each bucket, for each gateway that uses one SQLite archive. It is in /dev/shm, which a restored
/// disk snapshot does not roll back, so it shows whether a table from this host's disk is current. A reboot erases it.
/// The const methods are thread-safe.
class HostChangeRecord {
 public:
  /// Records that the gateway uses `archive`, which with PostgreSQL is its own policy directory. `policy` has only the
  /// disk's entries. This and record_changes throw std::system_error on failure.
  HostChangeRecord(const std::filesystem::path& archive, GatewayId gateway_id, const PolicyStore& policy);

  /// `changes` and `is_synchronized` were read from the policy before its table was saved.
  void record_changes(const std::vector<PolicyEntry>& changes, bool is_synchronized);

  /// Returns a number that is equal for exactly the gateways that share this record.
  [[nodiscard]] std::uint64_t get_id() const { return id_; }
  /// Removes a gateway whose `record_id` is another one, and not 0. Returns whether the record listed it.
  [[nodiscard]] bool remove_moved_gateway(GatewayId gateway_id, std::uint64_t record_id) const;
  [[nodiscard]] std::set<GatewayId> list_gateways() const;
  /// Returns whether a gateway has recorded a table, and the policy has every recorded entry.
  [[nodiscard]] bool is_table_current() const;
  /// Returns whether the policy lacks an entry that this gateway's previous process saved.
  [[nodiscard]] bool lacks_own_change() const;

 private:
  /// Returns nothing if the gateway has recorded no table.
  [[nodiscard]] std::optional<std::vector<PolicyEntry>> read_entries(GatewayId gateway_id) const;

  const PolicyStore& policy_;
  GatewayId gateway_id_;
  std::filesystem::path directory_;
  std::uint64_t id_ = 0;
  std::vector<PolicyEntry> loaded_changes_;
  std::optional<std::vector<PolicyEntry>> previous_entries_;  // Of this gateway's previous process.
  std::optional<std::set<PolicyEntry>> written_entries_;
};

/// Returns the gateways that have used the SQLite `archive` since the host booted.
[[nodiscard]] std::set<GatewayId> list_archive_users(const std::filesystem::path& archive);

}  // namespace vuora
