#pragma once

#include <deque>
#include <map>

#include "core/ledger/ledger_totals.h"

namespace vuora {

/// Sums the connections of one process, with the client records that are handed over after a connection was lost.
/// Not thread-safe.
class ProcessTotals {
 public:
  /// A handover corrects only the last `max_entry_count` connections that lacked their final client record.
  explicit ProcessTotals(std::size_t max_entry_count) : max_entry_count_(max_entry_count) {}

  void add_closed_entry(LedgerEntry entry);
  /// Has no effect on the totals unless the process has the record's connection, open or closed.
  void add_client_record(const ClientRecord& record);

  [[nodiscard]] LedgerTotals compute_totals(std::vector<LedgerEntry> open_entries) const;

 private:
  void merge_client_record(LedgerEntry& entry) const;
  void store_entry(const LedgerEntry& entry);

  std::size_t max_entry_count_;
  LedgerTotals closed_totals_;
  std::map<ConnectionKey, LedgerEntry> entries_;  // One with a gateway record is a part of `closed_totals_`.
  std::deque<ConnectionKey> keys_;                // Oldest first.
};

}  // namespace vuora
