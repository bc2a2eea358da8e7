#include "core/session/gateway/network_queue_table.h"

namespace vuora {
namespace {

// Two heartbeat intervals.
constexpr Duration kQueueReportLifetime = 500ms;

}  // namespace

std::optional<QueueReport> NetworkQueueTable::exchange_report(std::uint64_t network_id, const std::string& account,
                                                              const std::optional<QueueReport>& report, Timestamp now) {
  const std::pair key(network_id, account);
  const std::scoped_lock lock(mutex_);
  if (now >= cleanup_time_) {
    std::erase_if(entries_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
    cleanup_time_ = now + kQueueReportLifetime;
  }
  const auto entry = entries_.find(key);
  if (entry != entries_.end() && now < entry->second.expiry_time) {
    const QueueReport& lowest = entry->second.report;
    if (!report || lowest.base_round_trip.milliseconds < report->base_round_trip.milliseconds) return lowest;
  }
  if (report) entries_.insert_or_assign(key, Entry{*report, now + kQueueReportLifetime});
  return std::nullopt;
}

}  // namespace vuora
