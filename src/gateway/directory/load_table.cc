#include "gateway/directory/load_table.h"

namespace vuora {
namespace {

constexpr int kRunVersionBitCount = 32;

}  // namespace

// Two runs of a gateway start at different versions, so that a peer does not take one's report for the other's.
LoadTable::LoadTable(std::uint64_t table_id, GatewayId local_id, std::string local_zone, GatewayLoad local_load)
    : local_id_(local_id), end_cursor_{.table_id = table_id} {
  store_report({local_id, (table_id >> kRunVersionBitCount) * 2, std::move(local_zone), local_load});
}

void LoadTable::set_local_load(GatewayLoad load) {
  const LoadReport& local = get_local_report();
  if (load != local.load) store_report({local_id_, local.version + 2, local.zone, load});
}

void LoadTable::withdraw_load(GatewayId gateway_id) {
  const LoadReport* report = find_report(gateway_id);
  if (report != nullptr && report->load) store_report({gateway_id, report->version | 1, report->zone, std::nullopt});
}

void LoadTable::merge_reports(std::span<const LoadReport> reports) {
  for (const LoadReport& report : reports) {
    const LoadReport* known = find_report(report.gateway_id);
    if (known != nullptr && report.version <= known->version) continue;
    if (report.gateway_id == local_id_) {
      const LoadReport& local = get_local_report();
      store_report({local_id_, (report.version | 1) + 1, local.zone, local.load});
    } else {
      store_report(report);
    }
  }
}

LoadChanges LoadTable::list_changes(LoadCursor cursor) const {
  LoadChanges changes{.end_cursor = end_cursor_};
  const std::uint64_t sequence = cursor.table_id == end_cursor_.table_id ? cursor.sequence : 0;
  for (auto change = ids_by_sequence_.upper_bound(sequence); change != ids_by_sequence_.end(); ++change) {
    changes.reports.push_back(entries_.at(change->second).report);
  }
  return changes;
}

void LoadTable::erase_reports(const std::function<bool(GatewayId)>& is_obsolete) {
  std::erase_if(ids_by_sequence_, [&](const auto& change) {
    return change.second != local_id_ && is_obsolete(change.second) && entries_.erase(change.second) > 0;
  });
}

const LoadReport* LoadTable::find_report(GatewayId gateway_id) const {
  const auto entry = entries_.find(gateway_id);
  return entry == entries_.end() ? nullptr : &entry->second.report;
}

std::optional<GatewayId> LoadTable::find_successor(const std::function<bool(GatewayId)>& is_member) const {
  for (auto entry = entries_.upper_bound(local_id_);; ++entry) {
    if (entry == entries_.end()) entry = entries_.begin();
    if (entry->first == local_id_) return std::nullopt;
    if (entry->second.report.load && is_member(entry->first)) return entry->first;
  }
}

void LoadTable::store_report(LoadReport report) {
  Entry& entry = entries_[report.gateway_id];
  ids_by_sequence_.erase(entry.sequence);
  ids_by_sequence_[++end_cursor_.sequence] = report.gateway_id;
  entry = {std::move(report), end_cursor_.sequence};
}

}  // namespace vuora
