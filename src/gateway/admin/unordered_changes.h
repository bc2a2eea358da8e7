#pragma once

#include <deque>
#include <functional>

#include "gateway/admin/policy_store.h"

namespace vuora {

/// The changes that this gateway applied while a peer was silent. An earlier change that only the silent gateways had
/// can arrive with a later time, and so override one. A peer that has held that change for longer than this one has
/// existed proves their true order, with no wall clock. Thread-safe.
class UnorderedChanges {
 public:
  /// Returns, for each entry, the longest time for which a peer has held it.
  using AgeFetcher = std::function<std::vector<Duration>(const std::vector<PolicyEntry>& entries)>;

  explicit UnorderedChanges(const PolicyStore& policy) : policy_(policy) {}

  /// Call it once `entry` is in force, and before it is confirmed.
  void record_change(const PolicyEntry& entry);
  /// Returns the changes that an earlier one has overridden, with times after that one's. It calls `fetch_ages` only if
  /// a change has been overridden.
  [[nodiscard]] std::vector<PolicyEntry> reorder_changes(const AgeFetcher& fetch_ages);

 private:
  struct Change {
    PolicyEntry entry;
    Timestamp apply_time;  // On a clock that includes suspensions.
  };

  [[nodiscard]] std::optional<PolicyEntry> find_overriding_entry(const PolicyEntry& entry) const;

  const PolicyStore& policy_;
  std::mutex mutex_;
  std::deque<Change> changes_;  // The oldest first.
};

}  // namespace vuora
