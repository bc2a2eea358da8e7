#include "gateway/archive/ledger_query.h"

#include <fmt/core.h>

#include <bit>
#include <mutex>

#include "core/base/error.h"
#include "gateway/archive/log_losses.h"
#include "gateway/archive/upload_progress.h"
#include "platform/io/process_settings.h"
#include "platform/text/calendar_time.h"

namespace vuora {
namespace {

/// A thread merges its groups into the result at this count, so that `max_group_count` bounds the memory of all.
constexpr std::size_t kMaxThreadGroupCount = 16'384;

std::size_t choose_query_thread_count(const LedgerQuery& query) {
  if (query.filter.session_id) return 1;
  return std::bit_floor(std::min(count_available_cores(), query.max_thread_count));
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
  const LedgerEntry& latest = history.get_latest_entry();
  const bool is_observer = latest.gateway && latest.gateway->record.activations.value.is_observer;
  GroupKey key = build_group_key(latest, query.group_by);
  for (auto& [minute, totals] : history.compute_minute_totals(query.now)) {
    if (!query.filter.minutes.contains(minute) || totals == LedgerTotals{}) continue;
    if (query.group_by.contains(GroupColumn::minute)) key.minute = minute;
    if (is_observer) totals.sent_to_observers = totals.sent;
    if (key > query.last_key) groups[key] += totals;
  }
}

/// Empties `source`.
void merge_groups(LedgerGroups& target, LedgerGroups& source, const LedgerQuery& query) {
  target.merge(source);
  for (const auto& [key, totals] : std::exchange(source, {})) target[key] += totals;
  while (query.is_paged && target.size() > query.max_group_count) target.erase(std::prev(target.end()));
  if (target.size() <= query.max_group_count) return;
  throw InputError(
      fmt::format("the result has more than {} rows: add a filter, or group by fewer columns", query.max_group_count));
}

std::set<std::string> describe_log_losses(const LedgerQuery& query) {
  std::set<std::string> gaps;
  if (query.sources.archive.empty()) return gaps;
  const MinuteRange minutes = query.filter.minutes;
  // No other filter applies, because a log also holds the handovers of other gateways' connections.
  for (const auto& [loss, is_discarded] :
       read_log_losses(*open_sql_connection(query.sources.archive, query.sources.get_sql_options()))) {
    if (is_discarded || loss.minutes.end <= minutes.start || minutes.end <= loss.minutes.start) continue;
    gaps.insert(fmt::format("{} (`vuora archive discard --damaged-logs {}` does without them)", describe_log_loss(loss),
                            loss.uploader_id));
  }
  return gaps;
}

std::string describe_missing_minutes(const LedgerQuery& query, GatewayId gateway_id, MinuteRange range) {
  const LedgerSources& sources = query.sources;
  const bool is_lost =
      query.current_gateway_ids.contains(gateway_id) ||
      (!sources.archive.empty() &&
       ArchiveCoverage(sources.archive, sources.get_sql_options(), query.now).covers_gateway(gateway_id, range.end));
  return fmt::format("traffic of gateway {} from {} to {}, whose minutes {}", gateway_id, format_wall_time(range.start),
                     format_wall_time(range.end),
                     is_lost ? "were lost (use a range that starts and ends outside them)" : "may still be in its log");
}

}  // namespace

Minute parse_range_start(const std::string& text, std::string_view name) {
  return floor_to_minute(parse_wall_time(text, name));
}

Minute parse_range_end(const std::string& text, std::string_view name) {
  return std::chrono::ceil<std::chrono::minutes>(parse_wall_time(text, name));
}

LedgerGroups run_ledger_query(const LedgerQuery& query) {
  LedgerFilter filter = query.filter;
  filter.needs_every_minute = query.group_by.contains(GroupColumn::minute);
  LedgerGroups groups;
  std::map<GatewayId, MinuteRange> lost_minutes;
  std::mutex groups_mutex;
  std::vector<LedgerGroups> groups_by_thread(choose_query_thread_count(query));
  std::vector<HistoryVisitor> visitors;
  for (LedgerGroups& thread_groups : groups_by_thread) {
    visitors.emplace_back([&](const ConnectionHistory& history) {
      add_history(thread_groups, history, query);
      for (const Minute boundary : {filter.minutes.start, filter.minutes.end}) {
        const std::optional<MinuteRange> lost = history.find_lost_minutes(boundary);
        if (!lost) continue;
        const std::scoped_lock lock(groups_mutex);
        MinuteRange& range =
            lost_minutes.try_emplace(history.get_latest_entry().get_identity().gateway_id, *lost).first->second;
        range = {std::min(range.start, lost->start), std::max(range.end, lost->end)};
      }
      if (thread_groups.size() < kMaxThreadGroupCount) return;
      const std::scoped_lock lock(groups_mutex);
      merge_groups(groups, thread_groups, query);
    });
  }
  visit_ledger_in_parallel(query.sources, filter, visitors);
  for (LedgerGroups& thread_groups : groups_by_thread) merge_groups(groups, thread_groups, query);
  std::set<std::string> gaps = describe_log_losses(query);
  for (const auto& [gateway_id, range] : lost_minutes) gaps.insert(describe_missing_minutes(query, gateway_id, range));
  query.sources.report_gaps(gaps);
  return groups;
}

}  // namespace vuora
