#pragma once

#include <deque>

#include "gateway/peers/fleet.h"
#include "gateway/peers/peer_channel.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Copies the records that no endpoint holds to two other gateways, because the archive may be on this host, or down.
/// It keeps those two for a while, so that their connections stay open. The same records reach the log, so a failed
/// copy is repeated only once, to another gateway.
/// An entry with only a client record goes to the gateway that had its connection instead, and is repeated until
/// that gateway answers. Thread-safe.
class LedgerPusher {
 public:
  LedgerPusher(const Fleet& fleet, const PolicyStore& policy);
  ~LedgerPusher();

  /// Never blocks.
  void queue_entries(const std::vector<LedgerEntry>& entries);

 private:
  struct PendingReturn {
    ClientRecord record;
    Timestamp expiry_time;
  };

  /// One of the two copies. Each has a task, so that a silent gateway does not delay the other.
  struct Replica {
    std::vector<LedgerEntry> entries;
    std::optional<FleetMember> peer;
    Timestamp selection_time;
    std::optional<PeriodicTask> thread;
  };

  void push_entries(Replica& replica);
  /// Returns the peer of `replica`, which is replaced if it has failed, has left or was chosen long ago.
  std::optional<FleetMember> select_peer(Replica& replica, bool has_failed);
  void return_client_records();

  const Fleet& fleet_;
  const PolicyStore& policy_;
  std::mutex mutex_;
  std::deque<PendingReturn> returns_;  // Oldest first.
  PeriodicTask return_thread_;         // Its gateways have often failed, and must not delay a copy.
  std::array<Replica, 2> replicas_;
};

}  // namespace vuora
