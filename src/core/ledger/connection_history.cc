#include "core/ledger/connection_history.h"

namespace vuora {
namespace {

/// A running gateway archives each minute's entry within 30 s of the minute's end, so the newest entry of an open
/// connection started at most 150 s ago.
constexpr Duration kMaxLiveEntryAge = 3min;

}  // namespace

void ConnectionHistory::add_entry(const LedgerEntry& entry) {
  const auto [position, is_new] = entries_.try_emplace(entry.get_minute(), entry);
  if (!is_new) merge_entry(position->second, entry);
}

void ConnectionHistory::add_history(const ConnectionHistory& other) {
  for (const auto& [minute, entry] : other.entries_) add_entry(entry);
}

void ConnectionHistory::merge_inner_entries(MinuteRange minutes) {
  const auto end = entries_.lower_bound(minutes.end);
  auto position = entries_.lower_bound(minutes.start);
  if (position != end) ++position;
  for (; position != end && std::next(position) != end; position = entries_.erase(position)) {
    merge_entry(std::next(position)->second, position->second);
  }
}

LedgerEntry ConnectionHistory::get_latest_entry(WallTime now) const {
  LedgerEntry latest = entries_.rbegin()->second;
  for (const auto& [minute, entry] : entries_) merge_entry(latest, entry);
  if (latest.time + kMaxLiveEntryAge < now) mark_interrupted(latest);
  return latest;
}

std::vector<MinuteTotals> ConnectionHistory::compute_minute_totals(WallTime now) const {
  std::vector<MinuteTotals> minutes;
  minutes.reserve(entries_.size());
  LedgerEntry cumulative = entries_.begin()->second;
  for (auto position = entries_.begin(); std::next(position) != entries_.end(); ++position) {
    merge_entry(cumulative, position->second);
    minutes.push_back({position->first, derive_totals(cumulative)});
  }
  minutes.push_back({entries_.rbegin()->first, derive_totals(get_latest_entry(now))});
  // Later evidence corrects earlier minutes, so no difference is negative.
  for (std::size_t index = minutes.size() - 1; index > 0; --index) {
    minutes[index - 1].totals = compute_settled_totals(minutes[index - 1].totals, minutes[index].totals);
    minutes[index].totals = minutes[index].totals - minutes[index - 1].totals;
  }
  return minutes;
}

}  // namespace vuora
