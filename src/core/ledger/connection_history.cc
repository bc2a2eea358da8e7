#include "core/ledger/connection_history.h"

#include <algorithm>
#include <numeric>

namespace vuora {
namespace {

/// A running gateway archives each minute's entry within 30 s of the minute's end, so the newest entry of an open
/// connection started at most 150 s ago.
constexpr Duration kMaxLiveEntryAge = 3min;
constexpr std::chrono::days kMaxLostDuration{2};
/// A late timer can count a second in the next minute.
constexpr std::chrono::seconds kActiveDurationError{5};

/// A primary counts each second under some bottleneck.
std::chrono::seconds get_active_duration(const GatewayCopy& copy) {
  const auto& seconds = copy.record.bottleneck_seconds.values;
  return std::chrono::seconds{std::accumulate(seconds.begin(), seconds.end(), std::int64_t{0})};
}

/// Returns the latest minute in which the connection of an entry for `minute` can have become active.
Minute find_latest_start(Minute minute, const GatewayCopy& copy) {
  // An endpoint's copy is not trusted to name a start that is longer ago.
  const auto duration = std::min<std::chrono::seconds>(get_active_duration(copy), kMaxLostDuration);
  if (duration <= 1min + kActiveDurationError) return minute;
  return floor_to_minute(clamp_entry_time(minute + 1min - duration + kActiveDurationError));
}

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

bool ConnectionHistory::add_start_entry() {
  const auto& [minute, first] = *entries_.begin();
  if (!first.gateway || first.gateway->origin == RecordOrigin::live) return false;
  const Minute start = find_latest_start(minute, *first.gateway);
  if (start == minute) return false;
  GatewayCopy copy{.record = {.identity = first.get_identity()}, .timing = {CopyTiming::within_minute}};
  copy.record.identity.epoch = 0;
  add_entry({start, first.account, copy});
  return true;
}

Minute ConnectionHistory::estimate_activation_minute() const {
  for (const auto& [minute, entry] : entries_) {
    if (entry.get_identity().epoch == 0) continue;
    if (!entry.gateway) return minute;
    if (!entry.gateway->record.activations.value.is_reroute_only) return find_latest_start(minute, *entry.gateway);
  }
  return entries_.rbegin()->first;
}

std::optional<MinuteRange> ConnectionHistory::find_lost_minutes(Minute boundary) const {
  auto next = entries_.lower_bound(boundary);
  if (next == entries_.begin() || next == entries_.end()) return std::nullopt;
  LedgerEntry previous = std::prev(next)->second;
  for (auto position = entries_.begin(); position != next; ++position) merge_entry(previous, position->second);
  // Only a tail can follow any other copy, and it counts in the minute in which it was settled.
  if (!previous.gateway || previous.gateway->origin != RecordOrigin::live) return std::nullopt;
  const bool is_partial = previous.gateway->timing.value == CopyTiming::within_minute;
  const Minute first_lost_minute = previous.get_minute() + (is_partial ? 0min : 1min);
  next = std::find_if(next, entries_.end(), [&](const auto& item) {
    const std::optional<GatewayCopy>& copy = item.second.gateway;
    return copy && copy->record.transport.sent.wire_bytes > previous.gateway->record.transport.sent.wire_bytes;
  });
  if (first_lost_minute >= boundary || next == entries_.end()) return std::nullopt;
  // A gateway that is paused, or whose clock steps, also skips minutes, but has no traffic in them.
  const GatewayCopy& copy = next->second.gateway.value();
  const bool is_own_copy = copy.origin == RecordOrigin::live || (copy.origin == RecordOrigin::final && !is_partial);
  const std::chrono::seconds duration = get_active_duration(copy) - get_active_duration(*previous.gateway);
  if (is_own_copy && duration <= next->first + 1min - boundary + kActiveDurationError) return std::nullopt;
  return MinuteRange{first_lost_minute, next->first + 1min};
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
