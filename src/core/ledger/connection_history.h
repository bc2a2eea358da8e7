#pragma once

#include <map>

#include "core/ledger/ledger_totals.h"

namespace vuora {

/// The minutes from `start` up to, and not including, `end`.
struct MinuteRange {
  Minute start = Minute::min();
  Minute end = Minute::max();

  [[nodiscard]] bool contains(Minute minute) const { return start <= minute && minute < end; }
  void extend_to(Minute minute) { *this = {std::min(start, minute), std::max(end, minute + 1min)}; }
  bool operator==(const MinuteRange&) const = default;
};

struct MinuteTotals {
  Minute minute;
  LedgerTotals totals;
};

/// The entries of one connection, merged from any number of copies in any order.
class ConnectionHistory {
 public:
  void add_entry(const LedgerEntry& entry);
  void add_history(const ConnectionHistory& other);
  /// Keeps only the first and the last entry within `minutes`. The others merge into the last.
  void merge_inner_entries(MinuteRange minutes);

  /// If the first entry is an ended connection's and covers more than a minute, adds an empty one at about the
  /// connection's start, and returns true.
  bool add_start_entry();

  /// The getters require at least one entry.
  [[nodiscard]] ConnectionKey get_key() const { return entries_.begin()->second.get_key(); }
  [[nodiscard]] const std::map<Minute, LedgerEntry>& get_entries() const { return entries_; }
  [[nodiscard]] bool is_within(MinuteRange minutes) const {
    return minutes.contains(entries_.begin()->first) && minutes.contains(entries_.rbegin()->first);
  }

  /// Returns the best copy of each record. A `live` record that was not refreshed shortly before `now` counts as
  /// interrupted. The default is for reading after every gateway has stopped.
  [[nodiscard]] LedgerEntry get_latest_entry(WallTime now = WallTime::max()) const;

  /// Returns what each minute added, in time order. A datagram counts in the minute in which its state was settled.
  /// The sum equals the totals of get_latest_entry(now).
  [[nodiscard]] std::vector<MinuteTotals> compute_minute_totals(WallTime now = WallTime::max()) const;

  /// Returns the minute of the first start or move. Without that minute's entry, the result may be one minute later.
  [[nodiscard]] Minute estimate_activation_minute() const;

  /// Returns the minutes around `boundary` whose entries are lost, if traffic from before it may count after it.
  [[nodiscard]] std::optional<MinuteRange> find_lost_minutes(Minute boundary) const;

 private:
  std::map<Minute, LedgerEntry> entries_;
};

using LedgerContents = std::map<ConnectionKey, ConnectionHistory>;

}  // namespace vuora
