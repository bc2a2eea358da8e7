#pragma once

#include <map>

#include "core/protocol/token.h"

namespace vuora {

VUORA_ENUM(PolicyKind, session_weight, session_end, session_revocation, key_rotation);

/// One decision of the broker. Its encoding is part of the peer protocol and the disk format.
struct PolicyEntry {
  PolicyKind kind = PolicyKind::session_weight;
  std::uint64_t subject_id = 0;  // The session id, or the id of the new key.
  std::int64_t time_ns = 0;      // Since 1970. The decoder would limit a WallTime to the year 2043.
  std::uint32_t weight = 0;      // For session_weight.
  std::uint32_t overlap_s = 0;   // For key_rotation: how long the earlier keys stay valid.
  std::optional<Secret> secret;  // For key_rotation.

  [[nodiscard]] WallTime get_time() const { return WallTime{Duration{time_ns}}; }
  auto operator<=>(const PolicyEntry&) const = default;
};

/// For each kind and subject, the latest entry. Copies converge whatever the order of merging. Gateways compare,
/// transfer and store the table by bucket, so that one change costs a small part of it. Sans-I/O.
class PolicyTable {
 public:
  /// One bucket for keys, and a prime number for sessions, which spreads ids of any stride.
  static constexpr std::size_t kBucketCount = 1 + 61;
  static constexpr std::size_t kKeyBucketIndex = 0;
  /// Exceeds the longest token lifetime by a day, for clock error.
  static constexpr Duration kSessionRetention = 72h;
  using Digests = std::array<std::uint64_t, kBucketCount>;

  [[nodiscard]] static std::size_t get_bucket_index(PolicyKind kind, std::uint64_t subject_id);
  [[nodiscard]] static std::uint64_t compute_digest(std::span<const PolicyEntry> entries);

  /// Returns whether the table changed. It ignores an entry that is superseded or expired.
  bool merge_entry(const PolicyEntry& entry);
  /// Removes session entries older than kSessionRetention, in steps of an hour so that gateways agree on them.
  void expire_entries(WallTime now);

  /// Returns null if there is no such entry.
  [[nodiscard]] const PolicyEntry* find_entry(PolicyKind kind, std::uint64_t subject_id) const;
  [[nodiscard]] std::vector<PolicyEntry> copy_bucket(std::size_t bucket_index) const;
  [[nodiscard]] const Digests& get_digests() const { return digests_; }
  [[nodiscard]] std::size_t get_entry_count() const;

 private:
  [[nodiscard]] bool is_expired(const PolicyEntry& entry) const;

  std::array<std::map<std::pair<PolicyKind, std::uint64_t>, PolicyEntry>, kBucketCount> buckets_;
  Digests digests_{};
  WallTime expiry_threshold_;
};

}  // namespace vuora
