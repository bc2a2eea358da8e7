#include "lab/check/channel_checks.h"

#include <fmt/core.h>

#include <map>
#include <utility>

#include "lab/check/distribution.h"

namespace vuora {
namespace {

/// Each stage's rows of one direction of a stream, in the order written.
using StreamRows = EnumArray<ChannelStage, std::vector<ChannelRow>>;

std::map<std::pair<ChannelDirection, std::uint64_t>, StreamRows> collect_streams(const SessionRecords& session) {
  std::map<std::pair<ChannelDirection, std::uint64_t>, StreamRows> streams;
  for (const ChannelRow& row : session.channels) streams[{row.direction, row.stream_id}][row.stage].push_back(row);
  return streams;
}

/// Returns the cumulative count of the last of `rows` before `time`.
std::int64_t count_bytes_before(const std::vector<ChannelRow>& rows, Duration time) {
  const std::span<const ChannelRow> earlier = select_rows(rows, {-kEndOfTime, time}, &ChannelRow::time);
  return earlier.empty() ? 0 : earlier.back().byte_count;
}

void add_stream(ChannelTotals& totals, const StreamRows& stream, const LinkHistory& link, Interval measured) {
  const std::vector<ChannelRow>& reads = stream[ChannelStage::read];
  totals.written_bytes += count_bytes_before(stream[ChannelStage::written], kEndOfTime);
  totals.read_bytes += count_bytes_before(reads, kEndOfTime);
  totals.measured_bytes += count_bytes_before(reads, measured.end) - count_bytes_before(reads, measured.begin);
  for (const ChannelRow& write : select_rows(stream[ChannelStage::written], measured, &ChannelRow::time)) {
    const auto read = std::ranges::lower_bound(reads, write.byte_count, {}, &ChannelRow::byte_count);
    totals.delays.add_delay(write.time + link.get_settings(write.time).delay,
                            read == reads.end() ? kEndOfTime : read->time);
  }
}

}  // namespace

void check_channels(const CheckContext& context, const SessionRecords& session, ClauseResults& results) {
  const auto judge_row = [&](const ChannelRow& row, bool is_satisfied, std::string_view problem) {
    results[Clause::channel_order].judge_case(is_satisfied, [&] {
      return fmt::format("{}: stream {} {}, at byte {} and {:.3f} s, {}", context.run.describe_session(session),
                         row.stream_id, get_enum_name(row.direction), row.byte_count, to_seconds(row.time), problem);
    });
  };
  for (const auto& [key, stream] : collect_streams(session)) {
    const std::int64_t written_count = count_bytes_before(stream[ChannelStage::written], kEndOfTime);
    std::int64_t read_count = 0;
    for (const ChannelRow& row : stream[ChannelStage::read]) {
      judge_row(row, !row.is_corrupt && row.byte_count >= read_count && row.byte_count <= written_count,
                row.is_corrupt ? "delivered other bytes than were written"
                               : "delivered bytes again, or more than were written");
      read_count = row.byte_count;
    }
    for (const ChannelRow& row : stream[ChannelStage::acknowledged]) {
      // The reader records a stream only once it has the id, which is the stream's first bytes.
      judge_row(row, row.byte_count <= read_count || std::cmp_less(row.byte_count, sizeof(row.stream_id)),
                "acknowledged bytes that never arrived");
    }
    for (const ChannelRow& row : stream[ChannelStage::reset]) {
      const std::vector<Fault>& faults = context.run.get_group(session).faults;
      const bool has_restarted = has_fault(faults, {Action::restart_clients, Action::restart_desktops}, {0s, row.time});
      judge_row(row, has_restarted || row.time >= session.plan.stop_time,
                "was reset, although neither end had restarted");
    }
  }
}

ChannelsByGroup sum_channels(const RunRecords& run) {
  ChannelsByGroup groups(run.groups.size());
  for (const SessionRecords& session : run.sessions) {
    if (!session.is_judged()) continue;
    const Duration stop_time = session.plan.stop_time;
    const Interval measured{std::min(std::max(run.scenario.warmup, session.plan.start_time), stop_time), stop_time};
    for (const auto& [key, stream] : collect_streams(session)) {
      add_stream(groups[session.plan.group_index][key.first], stream, run.get_group(session).link, measured);
    }
  }
  return groups;
}

ResultTable build_channel_table(const Scenario& scenario, const ChannelsByGroup& channels,
                                std::span<const GroupStatistics> groups) {
  ResultTable table{"channels", "Reliable channels (rate per session; delay beyond the one-way delay)"};
  for (std::size_t index = 0; index < channels.size(); ++index) {
    for (const auto& [direction, totals] : channels[index]) {
      table.add_row({{"group", scenario.groups[index].name},
                     {"direction", get_enum_name(direction)},
                     {"written_bytes", totals.written_bytes},
                     {"read_bytes", totals.read_bytes},
                     {"read_mbps", compute_mbps(totals.measured_bytes, groups[index].session_seconds)},
                     {"p50_ms", totals.delays.compute_quantile(0.5)},
                     {"p99_ms", totals.delays.compute_quantile(0.99)}});
    }
  }
  return table;
}

}  // namespace vuora
