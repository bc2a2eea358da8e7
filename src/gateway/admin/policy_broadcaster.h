#pragma once

#include "gateway/admin/fleet.h"
#include "gateway/admin/peer_channel.h"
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
  /// Gives each entry its time before it takes effect, so that it cannot pass a change or a token that follows it.
  struct EntryOrdering {
    /// Like `push_entries`, but the member does not apply the entries. Only a synchronized one counts as answering.
    std::function<PeerReply(const FleetMember&, const std::vector<PolicyEntry>& entries)> propose_entries;
    /// Returns whether the local gateway and these peers have every confirmed change.
    std::function<bool(std::span<const FleetMember> answering_peers)> has_quorum;
    /// Returns a time after the changes that only the other peers may have. `has_reply` also counts the peers that are
    /// not synchronized. It may block.
    std::function<WallTime(std::span<const FleetMember> answering_peers, bool has_reply)> estimate_min_time;
    /// Applies the entries locally, and returns them with their times.
    std::function<std::vector<PolicyEntry>(std::vector<PolicyEntry> entries, WallTime min_time)> apply_entries;
  };

  /// Entries that a push raises go to `merge_entries`, and then to the members that answered. Without `ordering`, the
  /// caller applies each entry before it queues it. The callbacks run concurrently, except for `apply_entries`, which
  /// gets the entries in the queue's order.
  PolicyBroadcaster(const Fleet& fleet, EntryPusher push_entries, EntryMerger merge_entries,
                    std::optional<EntryOrdering> ordering = std::nullopt);
  /// Sends the queued entries.
  ~PolicyBroadcaster();

  void queue_entry(const PolicyEntry& entry);
  /// Returns once each member has answered or failed the push of the queued `entry`.
  void wait_for_entry(const PolicyEntry& entry);

 private:
  /// Returns the delay until its next call.
  Duration start_round();
  void run_round();
  void order_and_broadcast_entries(std::vector<PolicyEntry> entries, std::vector<FleetMember> peers,
                                   std::uint64_t round_index);
  void broadcast_entries(const std::vector<PolicyEntry>& entries, std::span<const FleetMember> peers) const;

  const Fleet& fleet_;
  EntryPusher push_entries_;
  EntryMerger merge_entries_;
  std::optional<EntryOrdering> ordering_;
  std::mutex mutex_;
  std::condition_variable round_end_condition_;
  std::vector<PolicyEntry> queued_entries_;
  std::multiset<PolicyEntry> unfinished_entries_;  // Queued, or in a running round.
  bool is_round_waiting_ = false;                  // Whether a started round has yet to take the queued entries.
  Timestamp round_start_time_;
  std::uint64_t round_count_ = 0;
  std::set<std::uint64_t> unapplied_round_indexes_;
  ThreadGroup rounds_;
  std::optional<PeriodicTask> task_;
};

}  // namespace vuora
