#pragma once

#include <map>

#include "core/protocol/token.h"

namespace vuora {

/// The last two are decisions of a gateway, which no later clock step can undo:
///   overlap_end     the keys before the rotation to key `subject_id` have retired
///   expiry_horizon  session entries before its time are deleted, and tokens issued before it are refused
VUORA_ENUM(PolicyKind, session_weight, session_end, session_revocation, key_rotation, overlap_end, expiry_horizon);

/// One decision. Its encoding is part of the peer protocol and the disk format.
struct PolicyEntry {
  PolicyKind kind = PolicyKind::session_weight;
  std::uint64_t subject_id = 0;  // The session id, or the id of the new key.
  std::int64_t time_ns = 0;      // Since 1970. The decoder would limit a WallTime to the year 2043.
  std::uint32_t weight = 0;      // For session_weight.
  std::uint32_t overlap_s = 0;   // For key_rotation: how long the earlier keys stay valid.
  std::optional<Secret> secret;  // For key_rotation.

  [[nodiscard]] WallTime get_time() const { return WallTime{Duration{time_ns}}; }
  [[nodiscard]] bool is_session_entry() const;
  auto operator<=>(const PolicyEntry&) const = default;
};

/// For each kind and subject, the latest entry. Copies converge whatever the order of merging. Gateways compare,
/// transfer and store the table by bucket, so that one change costs a small part of it. Sans-I/O.
class PolicyTable {
 public:
  /// One bucket for keys and the expiry horizon, and a prime number for sessions, which spreads ids of any stride.
  static constexpr std::size_t kBucketCount = 1 + 61;
  static constexpr std::size_t kKeyBucketIndex = 0;
  /// Exceeds the longest token lifetime by a day, for clock error.
  static constexpr Duration kSessionRetention = 72h;
  using Digests = std::array<std::uint64_t, kBucketCount>;

  [[nodiscard]] static std::size_t get_bucket_index(PolicyKind kind, std::uint64_t subject_id);
  [[nodiscard]] static std::uint64_t compute_digest(std::span<const PolicyEntry> entries);

  /// Returns whether the table changed. It ignores an entry that is superseded or before the expiry horizon.
  bool merge_entry(const PolicyEntry& entry, Timestamp now = {});
  /// Returns an expiry_horizon entry that deletes the oldest session entries, if they are older than kSessionRetention
  /// by `wall_time` and were also merged that long before `now`. The wall clock alone deletes nothing.
  [[nodiscard]] std::optional<PolicyEntry> propose_expiry_horizon(WallTime wall_time, Timestamp now) const;
  /// Returns an overlap_end entry for each rotation that lacks one, if its overlap has elapsed since it was merged, or
  /// ended between `start_time` and `wall_time`.
  [[nodiscard]] std::vector<PolicyEntry> propose_overlap_ends(WallTime start_time, WallTime wall_time,
                                                              Timestamp now) const;
  [[nodiscard]] WallTime get_expiry_horizon() const;

  /// Returns whether the table has `entry`, or has replaced or expired it.
  [[nodiscard]] bool has_applied_entry(const PolicyEntry& entry) const;
  /// Returns null if there is no such entry.
  [[nodiscard]] const PolicyEntry* find_entry(PolicyKind kind, std::uint64_t subject_id) const;
  /// Returns nothing unless the table has exactly `entry`.
  [[nodiscard]] std::optional<Timestamp> find_merge_time(const PolicyEntry& entry) const;
  [[nodiscard]] std::vector<PolicyEntry> copy_bucket(std::size_t bucket_index) const;
  [[nodiscard]] const Digests& get_digests() const { return digests_; }
  [[nodiscard]] std::size_t get_entry_count() const;

 private:
  struct StoredEntry {
    PolicyEntry entry;
    Timestamp merge_time;
  };

  void erase_expired_entries();

  std::array<std::map<std::pair<PolicyKind, std::uint64_t>, StoredEntry>, kBucketCount> buckets_;
  Digests digests_{};
};

}  // namespace vuora
