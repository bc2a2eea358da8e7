#pragma once

#include "gateway/admin/fleet.h"
#include "gateway/admin/peer_channel.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Copies the records that no endpoint holds to two other gateways, because the archive may be on this host, or down.
/// The same records reach the log, so a failed copy is not repeated. Thread-safe.
class LedgerPusher {
 public:
  LedgerPusher(const Fleet& fleet, const PolicyStore& policy);

  /// Never blocks.
  void queue_entries(const std::vector<LedgerEntry>& entries);

 private:
  void push_entries();

  const Fleet& fleet_;
  const PolicyStore& policy_;
  std::mutex mutex_;
  std::vector<LedgerEntry> entries_;
  PeriodicTask thread_;
};

}  // namespace vuora
