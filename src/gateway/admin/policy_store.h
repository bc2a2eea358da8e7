#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <set>
#include <shared_mutex>

#include "gateway/admin/access_rules.h"

namespace vuora {

/// The access policy of a running gateway: its key file and its copy of the policy table. Thread-safe.
class PolicyStore final : public AccessPolicy {
 public:
  /// Loads the table from `directory`, which it creates. Throws InputError if a file is invalid.
  PolicyStore(const std::filesystem::path& key_file, std::filesystem::path directory);

  [[nodiscard]] std::optional<ClusterKey> find_key(std::uint32_t key_id) const override;
  [[nodiscard]] AccessDecision check_claims(const TokenClaims& claims) const override;

  /// Returns false until mark_synchronized, because any disk may be old. Until then, only resumption tokens pass.
  [[nodiscard]] bool is_synchronized() const { return is_synchronized_; }
  /// The table now holds the fleet's decisions.
  void mark_synchronized() { is_synchronized_ = true; }
  /// Returns the ids that the previous run last passed to save_peer_ids, or nothing on an empty disk.
  [[nodiscard]] const std::optional<std::set<GatewayId>>& get_previous_peer_ids() const { return previous_peer_ids_; }

  /// Keeps the current keys if it throws.
  void load_key_file(const std::filesystem::path& key_file);
  /// The first key signs new tokens.
  [[nodiscard]] std::vector<KeyState> get_key_states() const;

  /// Applies the entries at once, in memory. Returns whether the table changed.
  bool merge_entries(std::span<const PolicyEntry> entries);
  /// Ends the overlaps of key rotations and deletes old session entries, once their time has elapsed.
  void expire_entries();
  /// Writes the changed buckets to disk. If it throws, the next call tries again.
  void save_table();
  /// Records that the saved table was synchronized in a fleet with these other members.
  void save_peer_ids(const std::set<GatewayId>& peer_ids);

  [[nodiscard]] PolicyTable::Digests get_digests() const;
  /// Returns the wall time, or the expiry horizon if the clock is behind that. New entries and tokens get this time.
  [[nodiscard]] WallTime get_entry_time() const;
  /// check_claims calls this for each token.
  void record_issue_time(SessionId session_id, WallTime issue_time) const;
  /// Returns an upper bound on the issue times that were recorded for `session_id`.
  [[nodiscard]] WallTime get_max_issue_time(SessionId session_id) const;
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] std::size_t get_entry_count() const;
  [[nodiscard]] std::optional<PolicyEntry> find_entry(PolicyKind kind, std::uint64_t subject_id) const;
  /// Returns whether the table has `entry`, or has replaced or expired it.
  [[nodiscard]] bool has_applied_entry(const PolicyEntry& entry) const;
  [[nodiscard]] std::vector<PolicyEntry> copy_bucket(std::size_t bucket_index) const;

 private:
  /// A prime number, which spreads session ids of any stride.
  static constexpr std::size_t kIssueTimeSlotCount = 16'381;

  [[nodiscard]] std::filesystem::path get_bucket_path(std::size_t bucket_index) const;
  void load_bucket(std::size_t bucket_index);

  std::filesystem::path directory_;
  WallTime start_time_;
  Timestamp monotonic_start_time_;
  Timestamp next_expiry_time_;
  mutable std::vector<std::atomic<WallTime>> max_issue_times_{kIssueTimeSlotCount};
  mutable std::shared_mutex mutex_;  // Never held during I/O.
  PolicyTable table_;
  std::vector<ClusterKey> file_keys_;
  std::vector<KeyState> key_states_;

  std::mutex save_mutex_;
  PolicyTable::Digests saved_digests_{};
  std::optional<std::set<GatewayId>> previous_peer_ids_;
  std::optional<std::set<GatewayId>> saved_peer_ids_;
  std::atomic<bool> is_synchronized_ = false;
};

}  // namespace vuora
