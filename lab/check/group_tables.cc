#include "lab/check/summary_tables.h"

namespace vuora {
namespace {

/// The delay up to which a frame counts as timely.
constexpr Duration kTimelyDelay = 100ms;
/// The part of its earlier rate at which an encoder counts as recovered.
constexpr double kRecoveredRateFraction = 0.9;

std::optional<double> compute_lost_percent(const Distribution& delays) {
  const std::optional<double> arrived_percent = delays.compute_percent_within(std::numeric_limits<double>::max());
  return arrived_percent ? std::optional(100 - *arrived_percent) : std::nullopt;
}

void add_left_out_row(ResultTable& table, const Group& group, const GroupStatistics& statistics) {
  if (statistics.left_out_seconds == 0) return;
  const Distribution& delays = statistics.left_out_delays;

  table.add_row({{"group", group.name},
                 {"session_seconds", statistics.left_out_seconds},
                 {"frames", delays.get_sample_count()},
                 {"p50_ms", delays.compute_quantile(0.5)},
                 {"p99_ms", delays.compute_quantile(0.99)},
                 {"lost_percent", compute_lost_percent(delays)},
                 {"group_p99_with_them_ms", statistics.frame_delays.compute_quantile(0.99)}});
}

void add_remainder_row(ResultTable& table, const Group& group, const GroupStatistics& statistics) {
  if (statistics.left_out_seconds == 0) return;
  const Distribution delays = statistics.frame_delays.subtract_samples(statistics.left_out_delays);
  const PictureStatistics& pictures = statistics.pictures_without_late_rig;
  table.add_row({{"group", group.name},
                 {"frames", delays.get_sample_count()},
                 {"p50_ms", delays.compute_quantile(0.5)},
                 {"p99_ms", delays.compute_quantile(0.99)},
                 {"seconds", pictures.whole_second_count},
                 {"smooth_percent", compute_percent(pictures.smooth_second_count, pictures.whole_second_count)},
                 {"oldest_picture_ms", pictures.session_max_ages.compute_quantile(1)},
                 {"worst_freeze_ms", to_milliseconds(pictures.worst_freeze)}});
}

void add_frame_delay_row(ResultTable& table, const Group& group, const GroupStatistics& statistics) {
  const Distribution& delays = statistics.frame_delays;
  table.add_row({{"group", group.name},
                 {"sessions", group.session_count},
                 {"light", statistics.is_light},
                 {"frames", delays.get_sample_count()},
                 {"p50_ms", delays.compute_quantile(0.5)},
                 {"p90_ms", delays.compute_quantile(0.9)},
                 {"p99_ms", delays.compute_quantile(0.99)},
                 {"p999_ms", delays.compute_quantile(0.999)},
                 {"worst_session_p99_ms", statistics.session_p99_delays.compute_quantile(1)},
                 {"within_100ms_percent", delays.compute_percent_within(to_milliseconds(kTimelyDelay))}});
}

void add_picture_row(ResultTable& table, const Group& group, const GroupStatistics& statistics) {
  table.add_row({{"group", group.name},
                 {"shown_fps", compute_ratio(statistics.shown_frame_count, statistics.session_seconds)},
                 {"min_session_fps", statistics.session_fps.compute_quantile(0)},
                 {"offered_mbps", compute_mbps(statistics.offered_bytes, statistics.session_seconds)},
                 {"shown_mbps", compute_mbps(statistics.shown_bytes, statistics.session_seconds)},
                 {"smooth_percent",
                  compute_percent(statistics.pictures.smooth_second_count, statistics.pictures.whole_second_count)},
                 {"freezes", statistics.pictures.freeze_count},
                 {"oldest_picture_ms", statistics.pictures.session_max_ages.compute_quantile(1)},
                 {"worst_freeze_ms", to_milliseconds(statistics.pictures.worst_freeze)}});
}

void add_message_rows(ResultTable& table, const Group& group, const GroupStatistics& statistics) {
  for (const MessageChannel channel : kEnumValues<MessageChannel>) {
    const Distribution& delays = statistics.message_delays[channel];
    if (delays.get_sample_count() == 0) continue;
    table.add_row({{"group", group.name},
                   {"channel", get_enum_name(channel)},
                   {"messages", delays.get_sample_count()},
                   {"p50_ms", delays.compute_quantile(0.5)},
                   {"p99_ms", delays.compute_quantile(0.99)},
                   {"p999_ms", delays.compute_quantile(0.999)},
                   {"max_ms", delays.compute_quantile(1)},
                   {"lost_percent", compute_lost_percent(delays)}});
  }
}

void add_traffic_row(ResultTable& table, const Group& group, const GroupStatistics& statistics) {
  const auto session_count = static_cast<double>(statistics.session_fps.get_sample_count());
  const double squared_sum = statistics.wire_rate_sum * statistics.wire_rate_sum;
  const std::int64_t overhead_bytes = statistics.wire_bytes - statistics.sent_payload_bytes;
  table.add_row({{"group", group.name},
                 {"weight", group.weight},
                 {"wire_mbps", compute_mbps(statistics.wire_bytes, statistics.session_seconds)},
                 {"overhead_percent", compute_percent(overhead_bytes, statistics.wire_bytes)},
                 {"link_use_percent", compute_percent(statistics.wire_bytes, statistics.link_capacity_bytes)},
                 {"estimate_mbps", statistics.session_estimates.compute_quantile(0.5)},
                 {"queue_loss_percent", compute_percent(statistics.queue_drop_count, statistics.datagram_count)},
                 {"jain_index", compute_ratio(squared_sum, session_count * statistics.squared_wire_rate_sum)},
                 {"wire_per_payload", compute_ratio(statistics.wire_bytes, statistics.sent_payload_bytes)},
                 {"shown_per_wire", compute_ratio(statistics.shown_bytes, statistics.wire_bytes)}});
}

void add_loss_rows(ResultTable& table, const Group& group, const GroupStatistics& statistics) {
  for (const LossReason reason : kEnumValues<LossReason>) {
    const std::int64_t count = statistics.lost_frame_counts[reason];
    if (count == 0) continue;
    table.add_row({{"group", group.name},
                   {"reason", get_enum_name(reason)},
                   {"frames", count},
                   {"percent", compute_percent(count, statistics.frame_delays.get_sample_count())}});
  }
}

/// Returns the capture time from which every frame is timely for a second, or until `phase` ends.
Duration find_settling_time(const SessionRecords& session, Interval phase, Duration link_delay) {
  const std::span<const CapturedRow> frames = select_rows(session.captured, phase, &CapturedRow::capture_time);
  const std::span<const OutcomeRow> outcomes = session.find_outcomes_since(phase.begin);
  auto outcome = outcomes.begin();
  Duration settling_time = phase.begin;
  for (const CapturedRow& frame : frames) {
    if (frame.is_static()) continue;
    if (frame.capture_time >= settling_time + 1s) break;
    outcome = std::find_if(outcome, outcomes.end(),
                           [&](const OutcomeRow& row) { return row.is_shown && row.frame_index >= frame.frame_index; });
    const bool is_timely = outcome != outcomes.end() && outcome->frame_index == frame.frame_index &&
                           outcome->time - frame.capture_time - link_delay <= kTimelyDelay;
    settling_time = is_timely ? std::min(settling_time, frame.capture_time) : kEndOfTime;
  }
  return settling_time;
}

/// Returns when the encoder's target first reaches 90% of what it produced in the second before `reference_time`.
Duration find_rate_recovery_time(const SessionRecords& session, Interval phase, Duration reference_time) {
  PayloadBytes produced;
  for (const CapturedRow& frame :
       select_rows(session.captured, {reference_time - 1s, reference_time}, &CapturedRow::capture_time)) {
    produced += {frame.size_bytes};
  }
  for (const CapturedRow& frame : select_rows(session.captured, phase, &CapturedRow::capture_time)) {
    if (frame.target_mbps >= kRecoveredRateFraction * (produced / Duration(1s)).to_mbps()) return frame.capture_time;
  }
  return kEndOfTime;
}

LinkChangeTimes measure_link_change(const RunRecords& run, const Event& event, std::size_t group_index) {
  const LinkHistory& link = run.groups[group_index].link;
  const Interval phase = link.get_phase_interval(event.time);
  const Duration previous_change_time = link.get_phase_interval(event.time - 1ns).begin;
  const bool is_rise = previous_change_time > 0s && event.link.capacity > link.get_settings(event.time - 1ns).capacity;
  LinkChangeTimes times;
  for (const SessionRecords& session : run.sessions) {
    if (!session.is_judged() || session.plan.group_index != group_index || session.plan.stop_time <= event.time)
      continue;
    times.settling_times.add_delay(event.time, find_settling_time(session, phase, event.link.delay));
    if (is_rise)
      times.recovery_times.add_delay(event.time, find_rate_recovery_time(session, phase, previous_change_time));
  }
  return times;
}

}  // namespace

std::vector<ResultTable> build_group_tables(const Scenario& scenario, std::span<const GroupStatistics> groups) {
  const auto build_table = [&](const char* name, const char* title, const auto& add_rows) {
    ResultTable table{name, title};
    for (std::size_t index = 0; index < groups.size(); ++index) add_rows(table, scenario.groups[index], groups[index]);
    return table;
  };
  return {
      build_table("frame_delay", "Frame delay beyond the one-way delay (inf: never shown)", add_frame_delay_row),
      build_table("picture", "Picture, per session", add_picture_row),
      build_table("message_delay", "Cursor, input and audio delay beyond the one-way delay", add_message_rows),
      build_table("traffic", "Traffic, per session", add_traffic_row),
      build_table("losses", "Lost frames by reason", add_loss_rows),
      build_table("left_out", "Frames in transit while their own desktop, relay or client was late", add_left_out_row),
      build_table("without_late_rig", "Delay and picture without those frames and seconds", add_remainder_row)};
}

ResultTable build_account_table(const Scenario& scenario, std::span<const GroupStatistics> groups) {
  std::vector<GroupStatistics> totals(scenario.accounts.size());
  std::vector<int> session_counts(totals.size());
  for (std::size_t index = 0; index < groups.size(); ++index) {
    const std::optional<std::size_t> account_index = scenario.groups[index].account_index;
    if (!account_index) continue;
    session_counts[*account_index] += scenario.groups[index].session_count;
    totals[*account_index].offered_bytes += groups[index].offered_bytes;
    totals[*account_index].shown_bytes += groups[index].shown_bytes;
    totals[*account_index].wire_bytes += groups[index].wire_bytes;
  }
  ResultTable table{"accounts", "Accounts, over all gateways"};
  const double seconds = to_seconds(scenario.duration - scenario.warmup);
  for (std::size_t index = 0; index < totals.size(); ++index) {
    const AccountSettings& account = scenario.accounts[index];
    table.add_row({{"account", account.name},
                   {"weight", account.weight},
                   {"max_mbps", account.max_rate ? Cell(account.max_rate->to_mbps()) : Cell()},
                   {"sessions", session_counts[index]},
                   {"offered_mbps", compute_mbps(totals[index].offered_bytes, seconds)},
                   {"shown_mbps", compute_mbps(totals[index].shown_bytes, seconds)},
                   {"wire_mbps", compute_mbps(totals[index].wire_bytes, seconds)}});
  }
  return table;
}

MovesByGroup sum_moves(const RunRecords& run, std::span<const std::vector<SessionMove>> moves_by_session) {
  MovesByGroup moves(run.groups.size());
  for (const SessionPlan& session : run.scenario.sessions) {
    EnumArray<MoveEvidence, std::int64_t> move_counts;
    for (const SessionMove& move : moves_by_session[session.session_id]) {
      MoveTotals& totals = moves[session.group_index][move.cause];
      totals.gaps.add_sample(to_milliseconds(move.gap));
      totals.max_session_move_count = std::max(totals.max_session_move_count.value_or(0), ++move_counts[move.cause]);
    }
  }
  return moves;
}

ResultTable build_reroute_table(const Scenario& scenario, const MovesByGroup& moves) {
  ResultTable table{"reroutes", "Reroutes that were no move, and the gap that each left in the picture"};
  for (std::size_t index = 0; index < moves.size(); ++index) {
    const Distribution& gaps = moves[index][MoveEvidence::reroute].gaps;
    if (gaps.get_sample_count() == 0) continue;
    table.add_row({{"group", scenario.groups[index].name},
                   {"reroutes", gaps.get_sample_count()},
                   {"median_gap_ms", gaps.compute_quantile(0.5)},
                   {"worst_gap_ms", gaps.compute_quantile(1)}});
  }
  return table;
}

ResultTable build_move_table(const Scenario& scenario, const MovesByGroup& moves) {
  ResultTable table{"moves", "Moves between gateways, and the gap that each left in the picture"};
  for (std::size_t index = 0; index < moves.size(); ++index) {
    for (const MoveEvidence cause : kEnumValues<MoveEvidence>) {
      const MoveTotals& totals = moves[index][cause];
      if (totals.gaps.get_sample_count() == 0 || cause == MoveEvidence::reroute) continue;
      table.add_row({{"group", scenario.groups[index].name},
                     {"cause", get_enum_name(cause)},
                     {"moves", totals.gaps.get_sample_count()},
                     {"max_moves_per_session", totals.max_session_move_count},
                     {"median_gap_ms", totals.gaps.compute_quantile(0.5)},
                     {"worst_gap_ms", totals.gaps.compute_quantile(1)}});
    }
  }
  return table;
}

std::map<std::size_t, LinkChangeTimes> measure_link_changes(const RunRecords& run) {
  std::map<std::size_t, LinkChangeTimes> changes;
  for (std::size_t index = 0; index < run.scenario.events.size(); ++index) {
    const Event& event = run.scenario.events[index];
    if (event.action == Action::set_link && event.group_index)
      changes[index] = measure_link_change(run, event, *event.group_index);
  }
  return changes;
}

ResultTable build_link_change_table(const Scenario& scenario, const std::map<std::size_t, LinkChangeTimes>& changes) {
  ResultTable table{"link_changes", "Link changes"};
  for (const auto& [index, times] : changes) {
    const Event& event = scenario.events[index];
    table.add_row({{"time_s", to_seconds(event.time)},
                   {"group", scenario.groups[event.group_index.value_or(0)].name},
                   {"capacity_mbps", event.link.capacity.to_mbps()},
                   {"worst_settling_ms", times.settling_times.compute_quantile(1)},
                   {"worst_rate_recovery_ms", times.recovery_times.compute_quantile(1)}});
  }
  return table;
}

}  // namespace vuora
