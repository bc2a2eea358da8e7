#pragma once

#include "gateway/admin/fleet.h"
#include "gateway/admin/policy_table.h"
#include "platform/io/periodic_task.h"
#include "platform/io/thread_group.h"

namespace vuora {

/// Pushes policy entries to every other member. Each round sends all the entries queued before it, and rounds overlap,
/// so a silent member delays an entry by about one call's timeout at any rate of changes. Thread-safe.
class PolicyBroadcaster {
 public:
  /// Sends `entries` to one member, and returns those whose time it raised. It reports failure by an exception.
  using EntryPusher =
      std::function<std::vector<PolicyEntry>(const FleetMember&, const std::vector<PolicyEntry>& entries)>;
  using EntryMerger = std::function<void(std::span<const PolicyEntry>)>;
  /// Returns the entries whose time the local gateway raises, once each member has answered or failed.
  using EntryRaiser = std::function<std::vector<PolicyEntry>(std::span<const PolicyEntry> entries,
                                                             std::span<const FleetMember> answering_peers)>;

  /// Raised entries go to `merge_entries`, and then to the members that answered. The callbacks run concurrently.
  PolicyBroadcaster(const Fleet& fleet, EntryPusher push_entries, EntryMerger merge_entries,
                    EntryRaiser raise_entries = {});
  /// Sends the queued entries.
  ~PolicyBroadcaster();

  void queue_entry(const PolicyEntry& entry);
  /// Returns once each member has answered or failed the push of the queued `entry`.
  void wait_for_entry(const PolicyEntry& entry);

 private:
  /// Returns the delay until its next call.
  Duration start_round();
  void run_round();
  void broadcast_entries(const std::vector<PolicyEntry>& entries) const;

  const Fleet& fleet_;
  EntryPusher push_entries_;
  EntryMerger merge_entries_;
  EntryRaiser raise_entries_;
  std::mutex mutex_;
  std::condition_variable round_end_condition_;
  std::vector<PolicyEntry> queued_entries_;
  std::multiset<PolicyEntry> unfinished_entries_;  // Queued, or in a running round.
  bool is_round_waiting_ = false;                  // Whether a started round has yet to take the queued entries.
  Timestamp round_start_time_;
  ThreadGroup rounds_;
  std::optional<PeriodicTask> task_;
};

}  // namespace vuora
