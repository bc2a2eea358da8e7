#include "lab/check/analysis.h"

#include <fmt/format.h>

#include <utility>

#include "lab/check/burst_checks.h"
#include "lab/check/channel_checks.h"
#include "lab/check/frame_checks.h"
#include "lab/check/host_tables.h"
#include "lab/check/ledger_checks.h"
#include "lab/check/link_rate_check.h"
#include "lab/check/messages.h"
#include "lab/check/parallel.h"
#include "lab/check/picture_checks.h"
#include "lab/check/promise_limits.h"
#include "lab/check/share_check.h"
#include "lab/check/starvation_check.h"
#include "lab/check/time_breakdown.h"

namespace vuora {
namespace {

/// The longest bursts, as time at the applicable rate.
struct BurstStatistics {
  Duration max_flow_burst{};
  Duration max_gateway_burst{};
};

/// What one shard finds. merge_value combines it with that of the others.
struct RunMeasurements {
  ClauseResults clauses;
  std::vector<CrashDoubt> crash_doubts;
  ShareStatistics shares;
  BurstStatistics bursts;
  std::vector<GroupStatistics> groups;
  std::vector<GatewayStatistics> gateways;
  std::vector<std::vector<FaultRecovery>> recoveries;
  MovesByGroup moves;
  ChannelsByGroup channels;
  std::map<std::size_t, LinkChangeTimes> link_changes;
  TimeBreakdown times;
};

/// The results of the checks that need only one session's records at a time.
struct SessionResults {
  ClauseResults clauses;
  Duration max_burst{};
  std::vector<std::vector<SessionMove>> moves;  // By session id.
};

SessionResults check_sessions(const CheckContext& context) {
  const std::size_t session_count = context.run.sessions.size();
  SessionResults results{.moves = std::vector<std::vector<SessionMove>>(session_count)};
  std::vector<ClauseResults> clauses(session_count);
  std::vector<Duration> max_bursts(session_count);
  run_for_each_index(session_count, [&](std::size_t index) {
    const SessionRecords& session = context.run.sessions[index];
    if (!session.is_judged()) return;
    for (const auto check :
         {check_frames, check_input, check_channels, check_pictures, check_keyframes, check_starvation}) {
      check(context, session, clauses[index]);
    }
    max_bursts[index] = check_session_bursts(context, session, clauses[index]);
    results.moves[index] = check_moves(context, session, clauses[index]);
  });
  for (const ClauseResults& session_clauses : clauses) {
    for (const Clause clause : kEnumValues<Clause>) results.clauses[clause].add_cases(session_clauses[clause]);
  }
  results.max_burst = std::ranges::max(max_bursts);
  return results;
}

Verdict get_verdict(const ClauseResult& result, bool is_run_valid) {
  if (result.violation_count > 0) return Verdict::broken;
  if (result.inconclusive_count > 0 && !is_run_valid) return Verdict::inconclusive;
  return result.judged_count > result.inconclusive_count ? Verdict::holds : Verdict::not_exercised;
}

std::int64_t count_unobserved_cases(const ClauseResults& results) {
  std::int64_t count = 0;
  for (const ClauseResult& result : results.values) count += result.unobserved_count;
  return count;
}

bool is_valid(const CheckContext& context, const ClauseResults& results) {
  return context.run.status.is_finished && context.rig.get_invalidity_reasons().empty() &&
         count_unobserved_cases(results) == 0;
}

void decide_verdicts(const CheckContext& context, RunAnalysis& analysis) {
  std::vector<std::string>& failures = analysis.failures;
  for (const std::string& reason : context.rig.get_invalidity_reasons()) failures.push_back("invalid run: " + reason);
  if (const std::int64_t count = count_unobserved_cases(analysis.clauses); count > 0) {
    failures.push_back(
        fmt::format("invalid run: {} failed cases may be due to tunnelled datagrams, or to those that a full network "
                    "device refused, "
                    "which only the relay counts and times exactly",
                    count));
  }
  if (!context.run.status.is_finished) {
    failures.emplace_back("invalid run: it did not finish, so its records are incomplete");
    for (ClauseResult& result : analysis.clauses.values) {
      result.inconclusive_count += std::exchange(result.violation_count, 0);
    }
  }
  for (const Clause clause : kEnumValues<Clause>) {
    const ClauseResult& result = analysis.clauses[clause];
    analysis.clause_examples.push_back(result.examples);
    const Verdict verdict = get_verdict(result, is_valid(context, analysis.clauses));
    PromiseResult& promise = analysis.promises.at(get_promise_number(clause) - 1);
    if (verdict != Verdict::holds || exercises_promise(clause)) promise.verdict = std::max(promise.verdict, verdict);
    if (verdict <= Verdict::holds) continue;
    analysis.verdict = std::max(analysis.verdict, verdict);
    failures.push_back(fmt::format("promise {}, {}: {} in {} of {} cases; first: {}", get_promise_number(clause),
                                   get_enum_name(clause), get_enum_name(verdict),
                                   verdict == Verdict::broken ? result.violation_count : result.inconclusive_count,
                                   result.judged_count, result.examples.front()));
  }
  if (!failures.empty()) analysis.verdict = std::max(analysis.verdict, Verdict::inconclusive);
}

ResultTable build_validity_table(const RigHealth& rig) {
  ResultTable table{"validity", "Session-seconds in which their own desktop, relay or client was late"};
  for (const ValidityScope& scope : rig.get_scopes()) {
    if (scope.left_out_seconds == 0) continue;
    table.add_row({{"scope", scope.name},
                   {"session_seconds", scope.session_seconds},
                   {"left_out_seconds", scope.left_out_seconds},
                   {"percent", compute_percent(scope.left_out_seconds, scope.session_seconds)}});
  }
  return table;
}

ResultTable build_clause_table(const ClauseResults& results, bool is_run_valid) {
  ResultTable table{"clauses", "Cases judged for each clause (for fair_share: windows)"};
  for (const Clause clause : kEnumValues<Clause>) {
    const ClauseResult& result = results[clause];
    table.add_row({{"promise", get_promise_number(clause)},
                   {"clause", get_enum_name(clause)},
                   {"judged", result.judged_count},
                   {"exempt", result.exempt_count},
                   {"violations", result.violation_count},
                   {"inconclusive", result.inconclusive_count},
                   {"verdict", format_verdict(get_verdict(result, is_run_valid))}});
  }
  return table;
}

std::optional<double> find_oldest_picture(std::span<const GroupStatistics> groups) {
  std::optional<double> age;
  for (const GroupStatistics& group : groups) age = std::max(age, group.pictures.session_max_ages.compute_quantile(1));
  return age;
}

std::optional<double> compute_smooth_percent(std::span<const GroupStatistics> groups,
                                             PictureStatistics GroupStatistics::* member) {
  std::int64_t smooth_second_count = 0;
  std::int64_t second_count = 0;
  for (const GroupStatistics& group : groups) {
    smooth_second_count += (group.*member).smooth_second_count;
    second_count += (group.*member).whole_second_count;
  }
  return compute_percent(smooth_second_count, second_count);
}

std::vector<RunFigure> collect_figures(const RunRecords& run, const RunMeasurements& measurements,
                                       const RigHealth& rig) {
  const std::vector<GroupStatistics>& groups = measurements.groups;
  const ShareStatistics& shares = measurements.shares;
  const BurstStatistics& bursts = measurements.bursts;
  std::int64_t host_network_drop_count = 0;
  std::optional<double> light_p99;
  std::optional<double> remaining_light_p99;
  Duration worst_freeze{};
  double left_out_seconds = 0;
  for (const GroupStatistics& group : groups) {
    worst_freeze = std::max(worst_freeze, group.pictures.worst_freeze);
    left_out_seconds += group.left_out_seconds;
    host_network_drop_count += group.host_network_drop_count;
    if (!group.is_light) continue;
    light_p99 = std::max(light_p99, group.frame_delays.compute_quantile(0.99));
    remaining_light_p99 = std::max(remaining_light_p99,
                                   group.frame_delays.subtract_samples(group.left_out_delays).compute_quantile(0.99));
  }
  std::uint64_t prefaulted_bytes = 0;
  for (const HostSettingsRow& host : run.host_settings) prefaulted_bytes += host.prefaulted_bytes;
  const auto to_percent = [](std::optional<double> fraction) { return fraction ? Cell(100 * *fraction) : Cell(); };
  return {
      {"light_p99_ms", "p99 frame delay of the worst light group (ms)", light_p99},
      {"smooth_percent", "Smooth seconds (%)", compute_smooth_percent(groups, &GroupStatistics::pictures)},
      {"gbps_per_core", "Wire Gbps per gateway core", compute_gbps_per_core(run, measurements.gateways, std::nullopt)},
      {"oldest_picture_ms", "Oldest picture on a screen (ms)", find_oldest_picture(groups)},
      {"worst_freeze_ms", "Longest freeze of a changing screen (ms)", to_milliseconds(worst_freeze)},
      {"max_share_error_percent", "Largest error of a 1 s share (%)", to_percent(shares.max_error)},
      {"max_share_spread_percent", "Largest spread of 1 s shares by weight (%)", to_percent(shares.max_spread)},
      {"max_shortfall_percent", "Largest shortfall of a saturated gateway from its pacing rate (%)",
       to_percent(shares.max_shortfall)},
      {"max_excluded_stall_ms", "Most stall time taken out of a window (ms)",
       to_milliseconds(shares.max_excluded_stall)},
      {"max_flow_burst_ms", "Longest burst of a flow (ms)", to_milliseconds(bursts.max_flow_burst)},
      {"max_gateway_burst_ms", "Longest burst of a gateway (ms)", to_milliseconds(bursts.max_gateway_burst)},
      {"max_rig_lateness_ms", "Worst lateness of the test rig (ms)", to_milliseconds(rig.get_max_lateness())},
      {"left_out_seconds", "Session-seconds with a late test rig", left_out_seconds},
      {"light_p99_without_late_rig_ms", "Light p99 without them (ms)", remaining_light_p99},
      {"smooth_without_late_rig_percent", "Smooth seconds without them (%)",
       compute_smooth_percent(groups, &GroupStatistics::pictures_without_late_rig)},
      {"host_network_drops", "Datagrams that the network between the hosts lost", host_network_drop_count},
      {"prefaulted_mb", "Memory that the test rig prefaulted (MB)", prefaulted_bytes / 1'000'000},
      {"whole_burst_relays", "Relays that delivered whole bursts",
       std::ranges::count_if(run.host_settings, &HostSettingsRow::delivers_whole_bursts)}};
}

RunMeasurements measure_shard(const CheckContext& context) {
  const RunRecords& run = context.run;
  RunMeasurements result;
  SessionResults sessions;
  run_in_parallel({
      [&] { sessions = check_sessions(context); },
      [&] { result.shares = check_shares(context, result.clauses); },
      [&] {
        result.bursts.max_gateway_burst = check_gateway_bursts(context, result.clauses);
        check_link_rates(context, result.clauses);
        result.gateways = compute_gateway_statistics(run);
      },
      [&] { result.crash_doubts = check_ledger(context, result.clauses); },
      [&] {
        result.recoveries = check_resumes(context, result.clauses);
        result.channels = sum_channels(run);
        result.link_changes = measure_link_changes(run);
        result.times = measure_time_breakdown(context);
      },
      [&] { result.groups = compute_group_statistics(run, context.rig); },
  });
  merge_value(result.clauses, sessions.clauses);
  result.bursts.max_flow_burst = sessions.max_burst;
  result.moves = sum_moves(run, sessions.moves);
  return result;
}

}  // namespace

RunAnalysis analyze_run(const RunRecords& run) {
  const CheckContext context(run);
  RunMeasurements totals = run.shard.merge_values(measure_shard(context), Recipients::first_shard);
  if (run.shard.index > 0) return {};
  mark_light_groups(run, totals.groups);
  check_crash_doubts(context, totals.crash_doubts, totals.clauses);
  RunAnalysis analysis{.clauses = totals.clauses};
  decide_verdicts(context, analysis);
  for (std::vector<FaultRecovery>& recoveries : totals.recoveries)
    std::ranges::move(recoveries, std::back_inserter(analysis.recoveries));
  std::ranges::stable_sort(analysis.recoveries, {}, &FaultRecovery::time);

  analysis.figures = collect_figures(run, totals, context.rig);
  analysis.tables = build_group_tables(run.scenario, totals.groups);
  if (!run.scenario.accounts.empty()) analysis.tables.push_back(build_account_table(run.scenario, totals.groups));
  analysis.tables.insert(
      analysis.tables.end(),
      {build_channel_table(run.scenario, totals.channels, totals.groups),
       build_link_change_table(run.scenario, totals.link_changes),
       build_gateway_table(run, totals.gateways, totals.groups), build_stall_table(run, totals.gateways),
       build_fault_table(analysis.recoveries), build_move_table(run.scenario, totals.moves),
       build_reroute_table(run.scenario, totals.moves), build_dial_table(run), build_ledger_table(run)});
  std::ranges::move(build_time_tables(run, totals.times, totals.groups), std::back_inserter(analysis.tables));
  analysis.tables.insert(analysis.tables.end(),
                         {build_host_table(run), build_cpu_table(run), build_validity_table(context.rig),
                          build_clause_table(analysis.clauses, is_valid(context, analysis.clauses))});
  analysis.groups = std::move(totals.groups);
  return analysis;
}

std::string describe_verdict(const RunAnalysis& analysis) {
  if (analysis.verdict == Verdict::broken) return "A promise is broken.";
  if (analysis.verdict == Verdict::inconclusive) return "The run is invalid.";
  std::vector<std::size_t> numbers;
  for (std::size_t index = 0; index < analysis.promises.size(); ++index) {
    if (analysis.promises.at(index).verdict == Verdict::not_exercised) numbers.push_back(index + 1);
  }
  std::string text = numbers.empty() ? "All five promises hold."
                                     : fmt::format("No promise is broken, but promise {} {} not exercised.",
                                                   fmt::join(numbers, " and "), numbers.size() == 1 ? "was" : "were");
  const auto figure = std::ranges::find(analysis.figures, "oldest_picture_ms", &RunFigure::name);
  const double* oldest_picture_ms =
      figure != analysis.figures.end() ? std::get_if<double>(&figure->value.value) : nullptr;
  if (oldest_picture_ms != nullptr && *oldest_picture_ms > to_milliseconds(promise::kMaxPictureAge)) {
    text += fmt::format(" A picture was {:.1f} s old under an exemption from picture_age.", *oldest_picture_ms / 1'000);
  }
  return text;
}

}  // namespace vuora
