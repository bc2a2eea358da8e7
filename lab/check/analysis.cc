#include "lab/check/analysis.h"

#include <fmt/core.h>

#include <utility>

#include "lab/check/burst_checks.h"
#include "lab/check/frame_checks.h"
#include "lab/check/ledger_checks.h"
#include "lab/check/messages.h"
#include "lab/check/parallel.h"
#include "lab/check/share_check.h"

namespace vuora {
namespace {

Verdict get_verdict(const ClauseResult& result) {
  if (result.violation_count > 0) return Verdict::broken;
  return result.inconclusive_count > 0 ? Verdict::inconclusive : Verdict::holds;
}

void decide_verdicts(const RunRecords& run, const RigHealth& rig, RunAnalysis& analysis) {
  std::vector<std::string>& failures = analysis.failures;
  for (const std::string& overload : rig.get_overloads()) failures.push_back("invalid run: " + overload);
  if (!run.status.is_finished) {
    failures.emplace_back("invalid run: it did not finish, so its records are incomplete");
    for (ClauseResult& result : analysis.clauses.values) {
      result.inconclusive_count += std::exchange(result.violation_count, 0);
    }
  }
  for (const Clause clause : kEnumValues<Clause>) {
    const ClauseResult& result = analysis.clauses[clause];
    const Verdict verdict = get_verdict(result);
    if (verdict == Verdict::holds) continue;
    PromiseResult& promise = analysis.promises.at(get_promise_number(clause) - 1);
    promise.verdict = std::max(promise.verdict, verdict);
    analysis.verdict = std::max(analysis.verdict, verdict);
    failures.push_back(fmt::format("promise {}, {}: {} in {} of {} cases; first: {}", get_promise_number(clause),
                                   get_enum_name(clause), get_enum_name(verdict),
                                   verdict == Verdict::broken ? result.violation_count : result.inconclusive_count,
                                   result.judged_count, result.examples.front()));
  }
  if (!failures.empty()) analysis.verdict = std::max(analysis.verdict, Verdict::inconclusive);
}

ResultTable build_clause_table(const ClauseResults& results) {
  ResultTable table{"clauses", "Cases judged for each clause (for fair_share: windows)"};
  for (const Clause clause : kEnumValues<Clause>) {
    const ClauseResult& result = results[clause];
    table.add_row({{"promise", get_promise_number(clause)},
                   {"clause", get_enum_name(clause)},
                   {"judged", result.judged_count},
                   {"exempt", result.exempt_count},
                   {"violations", result.violation_count},
                   {"inconclusive", result.inconclusive_count},
                   {"verdict", get_enum_name(get_verdict(result))}});
  }
  return table;
}

std::vector<RunFigure> collect_figures(const RunRecords& run, std::span<const GroupStatistics> groups,
                                       const ShareStatistics& shares, const BurstStatistics& bursts,
                                       const RigHealth& rig) {
  std::optional<double> light_p99;
  std::optional<double> oldest_picture;
  std::int64_t smooth_second_count = 0;
  std::int64_t second_count = 0;
  for (const GroupStatistics& group : groups) {
    if (group.is_light) light_p99 = std::max(light_p99, group.frame_delays.compute_quantile(0.99));
    oldest_picture = std::max(oldest_picture, group.session_max_picture_ages.compute_quantile(1));
    smooth_second_count += group.smooth_second_count;
    second_count += group.whole_second_count;
  }
  std::uint64_t prefaulted_bytes = 0;
  for (const HostSettingsRow& host : run.host_settings) prefaulted_bytes += host.prefaulted_bytes;
  const auto to_percent = [](std::optional<double> fraction) { return fraction ? Cell(100 * *fraction) : Cell(); };
  return {{"light_p99_ms", "p99 frame delay of the worst light group (ms)", light_p99},
          {"smooth_percent", "Smooth seconds (%)", compute_percent(smooth_second_count, second_count)},
          {"gbps_per_core", "Wire Gbps per gateway core", compute_gbps_per_core(run, std::nullopt)},
          {"oldest_picture_ms", "Oldest picture on a screen (ms)", oldest_picture},
          {"max_share_error_percent", "Largest error of a 1 s share (%)", to_percent(shares.max_error)},
          {"max_share_spread_percent", "Largest spread of 1 s shares by weight (%)", to_percent(shares.max_spread)},
          {"max_excluded_stall_ms", "Most stall time taken out of a window (ms)",
           to_milliseconds(shares.max_excluded_stall)},
          {"max_flow_burst_ms", "Longest burst of a flow (ms)", to_milliseconds(bursts.max_flow_burst)},
          {"max_gateway_burst_ms", "Longest burst of a gateway (ms)", to_milliseconds(bursts.max_gateway_burst)},
          {"max_rig_lateness_ms", "Worst lateness of the test rig (ms)", to_milliseconds(rig.get_max_lateness())},
          {"prefaulted_mb", "Memory that the test rig prefaulted (MB)", prefaulted_bytes / 1'000'000},
          {"whole_burst_relays", "Relays that delivered whole bursts",
           std::ranges::count_if(run.host_settings, &HostSettingsRow::delivers_whole_bursts)}};
}

}  // namespace

RunAnalysis analyze_run(const RunRecords& run) {
  const RigHealth rig(run);
  RunAnalysis analysis;
  ShareStatistics shares;
  BurstStatistics bursts;
  ResultTable gateway_table;
  run_in_parallel({
      [&] { check_frames(run, rig, analysis.clauses); },
      [&] { check_input(run, analysis.clauses); },
      [&] { shares = check_shares(run, rig, analysis.clauses); },
      [&] { bursts = check_bursts(run, rig, analysis.clauses); },
      [&] { check_ledger(run, rig, analysis.clauses); },
      [&] { analysis.recoveries = check_resumes(run, rig, analysis.clauses); },
      [&] { gateway_table = build_gateway_table(run); },
      [&] {
        analysis.groups = compute_group_statistics(run);
        analysis.tables = build_group_tables(run.scenario, analysis.groups);
      },
  });
  decide_verdicts(run, rig, analysis);
  analysis.figures = collect_figures(run, analysis.groups, shares, bursts, rig);
  analysis.tables.insert(analysis.tables.end(), {build_link_change_table(run), gateway_table, build_stall_table(run),
                                                 build_fault_table(analysis.recoveries), build_ledger_table(run),
                                                 build_clause_table(analysis.clauses)});
  return analysis;
}

std::string_view describe_verdict(Verdict verdict) {
  if (verdict == Verdict::broken) return "A promise is broken.";
  return verdict == Verdict::inconclusive ? "The run is invalid." : "All five promises hold.";
}

}  // namespace vuora
