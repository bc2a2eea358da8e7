#pragma once

#include <map>
#include <shared_mutex>

#include "core/policy/policy_change.h"

namespace vuora {

struct PolicySettings {
  Duration log_time{};                // The sum of the ticks.
  std::vector<PolicyMember> members;  // In id order.
  /// Set while the last block starts a term or changes the members. Each quorum then needs both sets, and no block may
  /// follow until that one is confirmed.
  std::optional<std::vector<PolicyMember>> previous_members;
  std::vector<GatewayId> importing_ids;  // The members that hold decisions of an earlier release that the table lacks.
  std::int64_t account_change_count = 0;
};

struct StoredEntry {
  PolicyEntry entry;
  Duration log_time{};  // When it was applied.
};

/// The state that the log's changes produce: for each kind and subject, the latest entry. It depends on no clock.
/// One thread at a time may modify it. The find, list and count methods may run on other threads meanwhile.
class PolicyTable {
 public:
  /// Exceeds the longest token lifetime by a day, for clock error.
  static constexpr Duration kSessionRetention = 72h;

  /// Applies the changes of one block.
  void apply_changes(const PolicyChanges& changes);

  void encode_table(ByteVector& output) const;
  /// Returns false, and changes nothing, if `bytes` is malformed. Otherwise `previous` gets the former content.
  [[nodiscard]] bool replace_table(ByteView bytes, PolicyTable& previous);

  /// Returns the entries and accounts as an import for another table.
  [[nodiscard]] PolicyImport export_decisions() const;
  /// Removes what this table has, has replaced or has expired.
  void remove_known_decisions(PolicyImport& decisions) const;

  /// Returns a number that each change of the subject of `change` raises, or 0 if the order of such changes is free.
  [[nodiscard]] std::int64_t get_subject_version(const PolicyChange& change) const;
  [[nodiscard]] const PolicySettings& get_settings() const { return settings_; }

  [[nodiscard]] std::optional<PolicyEntry> find_entry(PolicyKind kind, std::uint64_t subject_id) const;
  [[nodiscard]] std::optional<AccountSettings> find_account(std::string_view name) const;
  [[nodiscard]] std::vector<StoredEntry> list_rotations() const;
  [[nodiscard]] std::vector<AccountSettings> list_accounts() const;
  [[nodiscard]] WallTime find_expiry_horizon() const;
  [[nodiscard]] std::size_t count_entries() const;
  [[nodiscard]] std::size_t count_accounts() const;

 private:
  [[nodiscard]] bool has_applied_entry(const PolicyEntry& entry) const;
  [[nodiscard]] std::int64_t compute_min_time_ns(const PolicyEntry& entry) const;
  void store_entry(const PolicyEntry& entry);
  void end_seen_offline_token(const PolicyEntry& end);
  void remove_account(const std::string& name);
  void store_account(const AccountSettings& account);
  void apply_import(const PolicyImport& decisions);
  void apply_tick(const ClockTick& tick);

  PolicySettings settings_;
  mutable std::shared_mutex mutex_;  // Held for one entry at a time, so that a large block stalls no reader.
  std::map<std::pair<PolicyKind, std::uint64_t>, StoredEntry> entries_;
  std::map<std::string, AccountSettings, std::less<>> accounts_;
};

}  // namespace vuora
