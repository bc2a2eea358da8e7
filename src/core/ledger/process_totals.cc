#include "core/ledger/process_totals.h"

namespace vuora {

void ProcessTotals::add_closed_entry(LedgerEntry entry) {
  merge_client_record(entry);
  closed_totals_ += derive_totals(entry);
  if (!entry.client || !entry.client->is_closed) store_entry(entry);
}

void ProcessTotals::add_client_record(const ClientRecord& record) {
  const LedgerEntry handover{.client = record};
  const auto position = entries_.find(handover.get_key());
  if (position == entries_.end()) {
    store_entry(handover);
    return;
  }
  LedgerEntry& entry = position->second;
  if (entry.gateway) closed_totals_ = closed_totals_ - derive_totals(entry);
  merge_entry(entry, handover);
  if (entry.gateway) closed_totals_ += derive_totals(entry);
}

LedgerTotals ProcessTotals::compute_totals(std::vector<LedgerEntry> open_entries) const {
  LedgerTotals totals = closed_totals_;
  for (LedgerEntry& entry : open_entries) {
    merge_client_record(entry);
    totals += derive_totals(entry);
  }
  return totals;
}

void ProcessTotals::merge_client_record(LedgerEntry& entry) const {
  if (const auto position = entries_.find(entry.get_key()); position != entries_.end())
    merge_entry(entry, position->second);
}

void ProcessTotals::store_entry(const LedgerEntry& entry) {
  if (entries_.insert_or_assign(entry.get_key(), entry).second) keys_.push_back(entry.get_key());
  if (keys_.size() <= max_entry_count_) return;
  entries_.erase(keys_.front());
  keys_.pop_front();
}

}  // namespace vuora
