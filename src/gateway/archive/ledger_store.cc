#include "gateway/archive/ledger_store.h"

#include <fmt/core.h>

#include <algorithm>

namespace vuora {

EntryLimitError::EntryLimitError(std::size_t max_entry_count)
    : InputError(fmt::format("more than {} log entries match: add a filter, or read the archive", max_entry_count)) {}

void StoreReply::add_history(const ConnectionHistory& history, const StoreRequest& request) {
  if (request.round == StoreRound::totals) {
    entries.push_back(history.get_latest_entry(WallTime::min()));
    if (!history.is_within(request.filter.minutes)) keys.push_back(history.get_key());
  } else {
    for (const auto& [minute, entry] : history.get_entries()) entries.push_back(entry);
  }
  if (entries.size() > request.max_entry_count) throw EntryLimitError(request.max_entry_count);
}

void StoreReply::merge_reply(StoreReply other, const StoreRequest& request) {
  if (entries.size() + other.entries.size() > request.max_entry_count) throw EntryLimitError(request.max_entry_count);
  std::ranges::move(other.keys, std::back_inserter(keys));
  std::ranges::move(other.entries, std::back_inserter(entries));
  std::ranges::move(other.expired_keys, std::back_inserter(expired_keys));
  std::ranges::move(other.gaps, std::back_inserter(gaps));
  has_all_entries = has_all_entries && other.has_all_entries;
}

}  // namespace vuora
