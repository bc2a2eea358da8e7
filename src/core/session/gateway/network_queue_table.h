#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "core/base/time.h"
#include "core/protocol/heartbeat.h"

namespace vuora {

/// Passes reports of a downstream queue between the clients of one network. A client that joins behind an office's
/// standing queue cannot distinguish it from distance, but one that joined earlier can. A report cannot be verified
/// and shortens its receiver's deadline, so it never leaves its account. Thread-safe.
class NetworkQueueTable {
 public:
  /// Records one client's `report`, and returns the network's recent report with the lowest base round trip, unless it
  /// is no lower than the client's own.
  [[nodiscard]] std::optional<QueueReport> exchange_report(std::uint64_t network_id, const std::string& account,
                                                           const std::optional<QueueReport>& report, Timestamp now);

 private:
  struct Entry {
    QueueReport report;
    Timestamp expiry_time;
  };

  std::mutex mutex_;
  std::map<std::pair<std::uint64_t, std::string>, Entry> entries_;  // By network and account.
  Timestamp cleanup_time_ = Timestamp::min();
};

}  // namespace vuora
