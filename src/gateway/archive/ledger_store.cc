#include "gateway/archive/ledger_store.h"

#include <fmt/core.h>

#include <algorithm>

namespace vuora {
namespace {

/// Other stores usually have handovers from the last minutes of a connection, which must not fall within a span.
constexpr std::size_t kKeptTailEntryCount = 2;

// The sum over a range depends on the least value that each counter has from the entry before each boundary onward.
void add_relevant_entries(StoreReply& reply, const ConnectionHistory& history, const LedgerFilter& filter,
                          const ConnectionHistory& kept_history) {
  const auto count_passed_boundaries = [&](Minute minute) {
    return (minute >= filter.minutes.start ? 1 : 0) + (minute >= filter.minutes.end ? 1 : 0);
  };
  const std::map<Minute, LedgerEntry>& entries = history.get_entries();
  std::size_t remaining_count = entries.size();
  LedgerEntry cumulative;
  LedgerTotals kept_totals;
  bool has_omitted_entry = false;
  for (auto position = entries.begin(); position != entries.end(); ++position, --remaining_count) {
    const Minute minute = position->first;
    const LedgerEntry previous = std::exchange(cumulative, position->second);
    merge_entry(cumulative, previous);
    const LedgerTotals totals = derive_totals(cumulative);
    const bool is_inner =
        position != entries.begin() && remaining_count > kKeptTailEntryCount &&
        count_passed_boundaries(std::prev(position)->first) == count_passed_boundaries(std::next(position)->first);
    const bool is_required =
        (filter.needs_every_minute && filter.minutes.contains(minute)) || kept_history.get_entries().contains(minute);
    if (is_inner && !is_required && compute_settled_totals(kept_totals, totals) == kept_totals) {
      has_omitted_entry = true;
      continue;
    }
    if (std::exchange(has_omitted_entry, false) && minute >= filter.minutes.start) {
      reply.omitted_spans.push_back({reply.entries.back(), minute});
    }
    reply.entries.push_back(cumulative);
    kept_totals = compute_settled_totals(totals, totals);
  }
}

}  // namespace

bool OmittedSpan::is_redundant_in(const ConnectionHistory& history) const {
  LedgerEntry cumulative = previous_entry;
  for (const auto& [minute, entry] : history.get_entries()) {
    if (minute >= next_entry_time) break;
    if (minute > previous_entry.get_minute()) return false;
    merge_entry(cumulative, entry);
  }
  return cumulative == previous_entry;
}

bool push_key_halves(std::vector<std::span<const ConnectionKey>>& key_lists, std::span<const ConnectionKey> keys) {
  if (keys.size() < 2) return false;
  key_lists.push_back(keys.first(keys.size() / 2));
  key_lists.push_back(keys.subspan(keys.size() / 2));
  return true;
}

EntryLimitError::EntryLimitError(std::size_t max_entry_count)
    : InputError(fmt::format("more than {} log entries match: add a filter, or read the archive", max_entry_count)) {}

void StoreReply::add_history(const ConnectionHistory& history, const StoreRequest& request,
                             const ConnectionHistory& kept_history) {
  if (request.round == StoreRound::totals) {
    entries.push_back(history.get_latest_entry(WallTime::min()));
    if (!history.is_within(request.filter.minutes)) keys.push_back(history.get_key());
  } else if (request.round == StoreRound::minutes) {
    add_relevant_entries(*this, history, request.filter, kept_history);
  } else {
    for (const auto& [minute, entry] : history.get_entries()) entries.push_back(entry);
  }
  if (entries.size() + omitted_spans.size() > request.max_entry_count) throw EntryLimitError(request.max_entry_count);
}

void StoreReply::merge_reply(StoreReply other, const StoreRequest& request) {
  if (entries.size() + other.entries.size() > request.max_entry_count) throw EntryLimitError(request.max_entry_count);
  std::ranges::move(other.keys, std::back_inserter(keys));
  std::ranges::move(other.entries, std::back_inserter(entries));
  std::ranges::move(other.expired_keys, std::back_inserter(expired_keys));
  std::ranges::move(other.gaps, std::back_inserter(gaps));
  std::ranges::copy(other.runs, std::back_inserter(runs));
  std::ranges::move(other.omitted_spans, std::back_inserter(omitted_spans));
  has_all_entries = has_all_entries && other.has_all_entries;
}

}  // namespace vuora
