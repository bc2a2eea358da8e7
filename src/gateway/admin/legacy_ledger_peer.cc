#include "gateway/admin/legacy_ledger_peer.h"

#include <algorithm>

namespace vuora {
namespace {

/// Running endpoints hand over a connection's records well within this time of its end.
constexpr std::chrono::minutes kBoundaryMargin{10};

}  // namespace

bool is_legacy_entry_limit_error(const std::exception& error) {
  return std::string_view(error.what()).find("entries match") != std::string_view::npos;
}

std::vector<LedgerEntry> read_legacy_range(const LegacyLedgerCall& call_peer, LedgerFilter filter,
                                           std::size_t max_entry_count) {
  std::map<std::pair<ConnectionKey, Minute>, LedgerEntry> merged_entries;
  for (std::vector ranges{filter.minutes}; !ranges.empty();) {
    filter.minutes = ranges.back();
    ranges.pop_back();
    try {
      for (const LedgerEntry& entry : call_peer(filter)) {
        merge_entry(merged_entries.try_emplace({entry.get_key(), entry.get_minute()}, entry).first->second, entry);
      }
    } catch (const std::runtime_error& error) {
      const Minute start = std::max(filter.minutes.start, Minute{});
      const Minute end = std::min(filter.minutes.end, floor_to_minute(clamp_entry_time(WallTime::max())) + 1min);
      if (!is_legacy_entry_limit_error(error) || end <= start + 1min) throw;
      const Minute middle = start + ((end - start) / 2);
      ranges.insert(ranges.end(), {{middle, filter.minutes.end}, {filter.minutes.start, middle}});
    }
    if (merged_entries.size() > max_entry_count) throw EntryLimitError(max_entry_count);
  }
  std::vector<LedgerEntry> entries;
  entries.reserve(merged_entries.size());
  for (auto& [key, entry] : merged_entries) entries.push_back(std::move(entry));
  return entries;
}

std::vector<LedgerEntry> read_legacy_log(const LegacyLedgerCall& call_peer, LedgerFilter filter) {
  // No archived connection matches a range after every entry. The log adds each connection's first and last entry.
  const MinuteRange minutes =
      std::exchange(filter.minutes, {floor_to_minute(clamp_entry_time(WallTime::max())) + 1min});
  std::vector<LedgerEntry> entries = call_peer(filter);
  std::map<GatewayId, Minute> first_minutes;
  for (const LedgerEntry& entry : entries) {
    if (entry.is_handover()) continue;
    Minute& minute = first_minutes.try_emplace(entry.get_identity().gateway_id, Minute::max()).first->second;
    minute = std::min(minute, entry.get_minute());
  }
  for (const auto& [gateway_id, first_minute] : first_minutes) {
    filter.gateway_id = gateway_id;
    filter.minutes = {std::max(minutes.start, first_minute), minutes.end};
    if (filter.minutes.start < filter.minutes.end) std::ranges::move(call_peer(filter), std::back_inserter(entries));
  }
  return entries;
}

std::vector<LedgerEntry> read_legacy_boundaries(const LegacyLedgerCall& call_peer, const StoreRequest& request) {
  std::vector<LedgerEntry> entries;
  const auto add_entries = [&](const LedgerFilter& filter) {
    std::ranges::copy_if(
        read_legacy_range(call_peer, filter, request.max_entry_count), std::back_inserter(entries),
        [&](const LedgerEntry& entry) { return std::ranges::binary_search(request.keys, entry.get_key()); });
    if (entries.size() > request.max_entry_count) throw EntryLimitError(request.max_entry_count);
  };
  const auto [start, end] = request.filter.minutes;
  if (start != Minute::min()) {
    add_entries({request.filter.account,
                 request.filter.session_id,
                 request.filter.gateway_id,
                 {start - kBoundaryMargin, start}});
  }
  for (const SessionId session_id : request.session_ids) {
    add_entries({.session_id = session_id});
    for (const Minute boundary : {start, end}) {
      if (boundary == Minute::min() || boundary == Minute::max()) continue;
      add_entries(
          {.session_id = session_id, .minutes = {boundary, boundary + kBoundaryMargin}, .needs_every_minute = true});
    }
  }
  return entries;
}

}  // namespace vuora
