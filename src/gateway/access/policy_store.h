#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <shared_mutex>
#include <unordered_map>

#include "core/policy/access_rules.h"

namespace vuora {

/// The access policy of a running gateway: its key file and its policy table. Thread-safe.
class PolicyStore final : public AccessPolicy {
 public:
  /// Throws InputError if the file is invalid.
  explicit PolicyStore(const std::filesystem::path& key_file);

  [[nodiscard]] std::optional<ClusterKey> find_key(std::uint32_t key_id) const override;
  [[nodiscard]] std::vector<ClusterKey> list_keys() const override;
  [[nodiscard]] AccessDecision check_claims(const TokenClaims& claims) const override;
  [[nodiscard]] std::optional<AccountSettings> find_account(std::string_view name) const override {
    return table_.find_account(name);
  }

  /// Returns whether the gateway has ever served, because any disk may be old. Until then, only resumption tokens pass.
  [[nodiscard]] bool is_synchronized() const { return is_synchronized_; }
  /// A gateway that does not serve keeps its connections, and opens new ones only for resumption tokens.
  [[nodiscard]] bool is_serving() const;
  void set_serving_deadline(Timestamp deadline);

  /// Keeps the current keys if it throws.
  void load_key_file(const std::filesystem::path& key_file);
  [[nodiscard]] std::vector<ClusterKey> list_file_keys() const;
  /// The first key signs new tokens.
  [[nodiscard]] std::vector<KeyState> get_key_states() const;
  /// The table's writer calls it after a change of the keys or of the log's clock, and after load_key_file.
  void update_key_states(Timestamp tick_time);

  /// Returns nothing unless a token of the session has been checked here. Otherwise it returns the latest time at which
  /// a key file signed such a token, or 0.
  [[nodiscard]] std::optional<std::int64_t> find_offline_issue_time_ns(SessionId session_id) const;
  /// Returns, once, what checks have found for the log: revocations with the issue times of refused tokens that would
  /// outlast the stored ones, and the times of accepted tokens that a key file signed in the future.
  [[nodiscard]] std::vector<PolicyEntry> take_observed_entries();
  /// Forgets the sessions that no check has named for longer than a token lasts.
  void forget_old_sessions();

  /// Returns the wall time, or the expiry horizon if the clock is behind that. New tokens get this time.
  [[nodiscard]] WallTime get_issue_time() const;

  [[nodiscard]] const PolicyTable& get_table() const { return table_; }
  [[nodiscard]] PolicyTable& get_table() { return table_; }

 private:
  struct CheckedSession {
    Timestamp check_time;
    std::int64_t offline_issue_time_ns = 0;
  };

  void record_check(const TokenClaims& claims, Timestamp now) const;
  void record_future_token(const TokenClaims& claims, WallTime wall_time) const;
  void extend_revocation(const TokenClaims& claims) const;

  WallTime start_time_;
  PolicyTable table_;
  std::atomic<bool> is_synchronized_ = false;
  std::atomic<Timestamp> serving_deadline_ = Timestamp::min();

  mutable std::shared_mutex key_mutex_;
  std::vector<ClusterKey> file_keys_;
  std::vector<KeyState> key_states_;

  mutable std::mutex session_mutex_;
  mutable std::unordered_map<SessionId, CheckedSession> checked_sessions_;
  mutable std::vector<PolicyEntry> observed_entries_;
};

}  // namespace vuora
