#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "core/base/time.h"
#include "core/protocol/heartbeat.h"

namespace vuora {

/// Passes reports of a downstream queue between the clients of one network. A client that joins behind an office's
/// standing queue cannot distinguish it from distance, but one that joined earlier can. Thread-safe.
class NetworkQueueTable {
 public:
  /// Records one client's `report`, and returns the network's recent report with the lowest base round trip, unless it
  /// is no lower than the client's own.
  [[nodiscard]] std::optional<QueueReport> exchange_report(std::uint64_t network_id,
                                                           const std::optional<QueueReport>& report, Timestamp now);

 private:
  struct Entry {
    QueueReport report;
    Timestamp expiry_time;
  };

  std::mutex mutex_;
  std::unordered_map<std::uint64_t, Entry> entries_;
  Timestamp cleanup_time_ = Timestamp::min();
};

}  // namespace vuora
