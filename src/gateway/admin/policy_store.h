#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <set>
#include <shared_mutex>

#include "gateway/admin/access_rules.h"
#include "gateway/admin/issue_time_log.h"
#include "gateway/admin/policy_clock.h"

namespace vuora {

/// The access policy of a running gateway: its key file and its copy of the policy table. Thread-safe.
class PolicyStore final : public AccessPolicy {
 public:
  /// Loads the table from `directory`, which it creates. Throws InputError if a file is invalid.
  PolicyStore(const std::filesystem::path& key_file, std::filesystem::path directory);

  [[nodiscard]] std::optional<ClusterKey> find_key(std::uint32_t key_id) const override;
  [[nodiscard]] std::vector<ClusterKey> list_keys() const override;
  [[nodiscard]] AccessDecision check_claims(const TokenClaims& claims) const override;

  /// Returns false until mark_synchronized, because any disk may be old. Until then, only resumption tokens pass.
  [[nodiscard]] bool is_synchronized() const { return is_synchronized_; }
  /// The table now holds the fleet's decisions.
  void mark_synchronized() { is_synchronized_ = true; }
  /// An isolated gateway keeps its connections, and opens new ones only for resumption tokens.
  void set_isolated(bool is_isolated) { is_isolated_ = is_isolated; }
  [[nodiscard]] bool is_serving() const { return is_synchronized_ && !is_isolated_; }
  /// Returns the ids that the previous run last passed to save_peer_ids, or nothing on an empty disk.
  [[nodiscard]] const std::optional<std::set<GatewayId>>& get_previous_peer_ids() const { return previous_peer_ids_; }
  /// Returns the `former_peer_ids` of that call.
  [[nodiscard]] const std::set<GatewayId>& get_previous_former_ids() const { return previous_former_ids_; }

  /// Keeps the current keys if it throws.
  void load_key_file(const std::filesystem::path& key_file);
  /// The first key signs new tokens.
  [[nodiscard]] std::vector<KeyState> get_key_states() const;
  /// Returns the secrets that reloads have removed from the key file.
  [[nodiscard]] std::set<Secret> list_removed_secrets() const;

  /// Applies the entries at once, in memory. Returns whether the table changed.
  bool merge_entries(std::span<const PolicyEntry> entries);
  /// Ends the overlaps of key rotations and deletes old session entries, once their time has elapsed.
  /// `peer_time` is the latest wall time of the other gateways, if one is known.
  void expire_entries(std::optional<WallTime> peer_time);
  /// Writes the changed buckets to disk. If it throws, the next call tries again.
  void save_table();
  /// Records that the saved table was synchronized in a fleet with these other members.
  void save_peer_ids(const std::set<GatewayId>& peer_ids, const std::set<GatewayId>& former_peer_ids = {});
  /// If the directory was emptied or deleted, creates it and makes the next saves write the whole table.
  void recreate_directory();
  /// Writes the PolicyClock and the IssueTimeLog. Call it before save_table.
  void save_times();

  /// A fingerprint identifies one key's rows in the archive, together with a synchronized table.
  void set_archive_fingerprints(std::set<std::uint64_t> fingerprints);
  [[nodiscard]] bool has_archive_fingerprints(const std::set<std::uint64_t>& fingerprints) const;
  void save_archive_fingerprints();

  [[nodiscard]] PolicyTable::Digests get_digests() const;
  /// Returns the wall time, or the expiry horizon if the clock is behind that. New entries and tokens get this time.
  [[nodiscard]] WallTime get_entry_time() const;
  /// See PolicyClock::get_unstepped_time.
  [[nodiscard]] WallTime get_unstepped_time() const;
  /// Call it for each token that this gateway signs.
  void record_issue_time(SessionId session_id, WallTime issue_time) const;
  /// Returns a copy of each entry whose time must rise to reach `min_time` and to follow all that this gateway knows:
  /// the other rotations, or the expiry horizon and the session's other changes and tokens.
  [[nodiscard]] std::vector<PolicyEntry> raise_entries(std::span<const PolicyEntry> entries,
                                                       WallTime min_time = {}) const;
  /// The same for entries that are in force, which other changes and tokens may follow. A rotation keeps its time, and
  /// an end or a weight change rises only above the expiry horizon and tokens whose version is an issue time.
  [[nodiscard]] std::vector<PolicyEntry> raise_applied_entries(std::span<const PolicyEntry> entries) const;
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] std::size_t get_entry_count() const;
  [[nodiscard]] std::optional<PolicyEntry> find_entry(PolicyKind kind, std::uint64_t subject_id) const;
  /// Returns for how long the table has held `entry` at least, which is 0 if it lacks it.
  [[nodiscard]] Duration get_entry_age(const PolicyEntry& entry) const;
  /// Returns whether the table has each of `entries`, or has replaced or expired it.
  [[nodiscard]] bool has_applied_entries(std::span<const PolicyEntry> entries) const;
  /// Returns the broker's change that each bucket merged last, without any secret. An older copy of the table lacks
  /// one.
  [[nodiscard]] std::vector<PolicyEntry> list_latest_changes() const;
  [[nodiscard]] std::vector<PolicyEntry> copy_bucket(std::size_t bucket_index) const;

 private:
  /// A prime number, which spreads session ids of any stride.
  static constexpr std::size_t kIssueTimeSlotCount = 16'381;

  [[nodiscard]] std::filesystem::path get_bucket_path(std::size_t bucket_index) const;
  void load_bucket(std::size_t bucket_index);
  /// `merge_time` is set if an earlier process has merged the entry.
  bool merge_entry(const PolicyEntry& entry, std::optional<Timestamp> merge_time);
  [[nodiscard]] WallTime compute_min_time(const PolicyEntry& entry) const;

  std::filesystem::path directory_;
  std::uint64_t parent_device_ = 0;
  WallTime start_time_;
  PolicyClock clock_;
  Timestamp next_expiry_time_;
  mutable std::vector<std::atomic<WallTime>> max_issue_times_{kIssueTimeSlotCount};  // Of every token, without a lock.
  /// Of the tokens whose version is derived from an issue time.
  mutable std::vector<std::atomic<WallTime>> max_offline_issue_times_{kIssueTimeSlotCount};
  mutable IssueTimeLog issue_times_;  // Of the tokens that were signed here, or came from the future.
  mutable std::shared_mutex mutex_;   // Never held during I/O.
  PolicyTable table_;
  std::map<std::size_t, PolicyEntry> latest_changes_;  // By bucket index.
  std::vector<ClusterKey> file_keys_;
  std::set<Secret> removed_secrets_;
  std::vector<KeyState> key_states_;
  std::set<std::uint64_t> archive_fingerprints_;

  std::mutex save_mutex_;
  PolicyTable::Digests saved_digests_{};
  std::optional<std::set<GatewayId>> previous_peer_ids_;
  std::optional<std::set<GatewayId>> saved_peer_ids_;
  std::set<GatewayId> previous_former_ids_;
  std::set<GatewayId> saved_former_ids_;
  std::set<std::uint64_t> saved_fingerprints_;
  std::atomic<bool> is_synchronized_ = false;
  std::atomic<bool> is_isolated_ = false;
};

}  // namespace vuora
