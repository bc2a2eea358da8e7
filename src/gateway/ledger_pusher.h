#pragma once

#include <deque>

#include "gateway/admin/fleet.h"
#include "gateway/admin/peer_channel.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Copies the records that no endpoint holds to two other gateways, because the archive may be on this host, or down.
/// The same records reach the log, so a failed copy is not repeated.
/// An entry with only a client record goes to the gateway that had its connection instead, and is repeated until
/// that gateway answers. Thread-safe.
class LedgerPusher {
 public:
  LedgerPusher(const Fleet& fleet, const PolicyStore& policy);

  /// Never blocks.
  void queue_entries(const std::vector<LedgerEntry>& entries);

 private:
  struct PendingReturn {
    ClientRecord record;
    Timestamp expiry_time;
  };

  void push_entries();
  void return_client_records();

  const Fleet& fleet_;
  const PolicyStore& policy_;
  std::mutex mutex_;
  std::vector<LedgerEntry> entries_;
  std::deque<PendingReturn> returns_;  // Oldest first.
  PeriodicTask return_thread_;         // Its gateways have often failed, and must not delay a copy.
  PeriodicTask thread_;
};

}  // namespace vuora
