#include "gateway/archive/ledger_query.h"

#include <fmt/core.h>

#include <bit>
#include <mutex>

#include "core/base/error.h"
#include "platform/io/process_settings.h"

namespace vuora {
namespace {

/// Each thread's statement passes over the other threads' rows too, so more of them gain little.
constexpr unsigned kMaxQueryThreadCount = 8;
/// A thread merges its groups into the result at this count, so that `max_group_count` bounds the memory of all.
constexpr std::size_t kMaxThreadGroupCount = 16'384;

std::size_t choose_query_thread_count(const LedgerFilter& filter) {
  if (filter.session_id) return 1;
  return std::bit_floor(std::min(count_available_cores(), kMaxQueryThreadCount));
}

GroupKey build_group_key(const LedgerEntry& entry, const std::set<GroupColumn>& columns) {
  GroupKey key;
  if (columns.contains(GroupColumn::account)) key.account = entry.account;
  if (columns.contains(GroupColumn::session)) key.session_id = entry.get_identity().session_id;
  if (columns.contains(GroupColumn::epoch)) key.epoch = entry.get_identity().epoch;
  if (columns.contains(GroupColumn::gateway)) key.gateway_id = entry.get_identity().gateway_id;
  return key;
}

void add_history(LedgerGroups& groups, const ConnectionHistory& history, const LedgerQuery& query) {
  GroupKey key = build_group_key(history.get_latest_entry(), query.group_by);
  for (const auto& [minute, totals] : history.compute_minute_totals(query.now)) {
    if (!query.filter.minutes.contains(minute) || totals == LedgerTotals{}) continue;
    if (query.group_by.contains(GroupColumn::minute)) key.minute = minute;
    groups[key] += totals;
  }
}

/// Empties `source`.
void merge_groups(LedgerGroups& target, LedgerGroups& source, std::size_t max_group_count) {
  target.merge(source);
  for (const auto& [key, totals] : std::exchange(source, {})) target[key] += totals;
  if (target.size() <= max_group_count) return;
  throw InputError(
      fmt::format("the result has more than {} rows: add a filter, or group by fewer columns", max_group_count));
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
  std::mutex groups_mutex;
  std::vector<LedgerGroups> groups_by_thread(choose_query_thread_count(filter));
  std::vector<HistoryVisitor> visitors;
  for (LedgerGroups& thread_groups : groups_by_thread) {
    visitors.emplace_back([&](const ConnectionHistory& history) {
      add_history(thread_groups, history, query);
      if (thread_groups.size() < kMaxThreadGroupCount) return;
      const std::scoped_lock lock(groups_mutex);
      merge_groups(groups, thread_groups, query.max_group_count);
    });
  }
  visit_ledger_in_parallel(query.sources, filter, visitors);
  for (LedgerGroups& thread_groups : groups_by_thread) merge_groups(groups, thread_groups, query.max_group_count);
  return groups;
}

}  // namespace vuora
