#include "archive/ledger_query.h"

#include <fmt/core.h>

#include "base/error.h"

namespace vuora {
namespace {

GroupKey build_group_key(const LedgerEntry& entry, const std::set<GroupColumn>& columns) {
  GroupKey key;
  if (columns.contains(GroupColumn::account)) key.account = entry.account;
  if (columns.contains(GroupColumn::session)) key.session_id = entry.get_identity().session_id;
  if (columns.contains(GroupColumn::epoch)) key.epoch = entry.get_identity().epoch;
  if (columns.contains(GroupColumn::gateway)) key.gateway_id = entry.get_identity().gateway_id;
  return key;
}

}  // namespace

void validate_ledger_query(const LedgerQuery& query) {
  validate_ledger_sources(query.sources);
  if (query.filter.minutes.start >= query.filter.minutes.end) throw InputError("--from must be earlier than --to");
}

LedgerGroups run_ledger_query(const LedgerQuery& query) {
  LedgerFilter filter = query.filter;
  filter.needs_every_minute = query.group_by.contains(GroupColumn::minute);
  LedgerGroups groups;
  visit_ledger(query.sources, filter, [&](const ConnectionHistory& history) {
    GroupKey key = build_group_key(history.get_latest_entry(), query.group_by);
    for (const auto& [minute, totals] : history.compute_minute_totals(query.now)) {
      if (!filter.minutes.contains(minute) || totals == LedgerTotals{}) continue;
      if (filter.needs_every_minute) key.minute = minute;
      groups[key] += totals;
    }
    if (groups.size() > query.max_group_count) {
      throw InputError(fmt::format("the result has more than {} rows: add a filter, or group by fewer columns",
                                   query.max_group_count));
    }
  });
  return groups;
}

}  // namespace vuora
