#pragma once

#include "lab/check/summary_tables.h"

namespace vuora {

/// `not_exercised`: no case was judged. `inconclusive`: it failed only where the rig of an invalid run can be the
/// cause.
VUORA_ENUM(Verdict, not_exercised, holds, inconclusive, broken);

[[nodiscard]] constexpr std::string_view format_verdict(Verdict verdict) {
  return verdict == Verdict::not_exercised ? "not exercised" : get_enum_name(verdict);
}

struct PromiseResult {
  std::string_view statement;
  Verdict verdict = Verdict::not_exercised;
};

/// A measurement of the whole run.
struct RunFigure {
  std::string name;
  std::string description;
  Cell value;
};

/// The verdicts and measurements of one run.
struct RunAnalysis {
  ClauseResults clauses;
  Verdict verdict = Verdict::holds;  // `inconclusive` for an invalid run.
  std::vector<std::string> failures;
  std::vector<std::vector<std::string>> clause_examples;  // By row of the table `clauses`.
  std::array<PromiseResult, 5> promises{{{"A frame is shown complete and in order, or reported lost with a reason"},
                                         {"No frame waits more than 250 ms in any queue"},
                                         {"Fair share within 10% over any 1 s, and no burst over 5 ms"},
                                         {"Every datagram is in the per-flow ledger, which survives a crash"},
                                         {"Sessions resume on another gateway within 2 s, at a keyframe"}}};
  std::vector<GroupStatistics> groups;
  std::vector<FaultRecovery> recoveries;
  std::vector<RunFigure> figures;  // The three ranked numbers are first.
  std::vector<ResultTable> tables;
};

/// Of the shards of a run, only the first gets the results.
[[nodiscard]] RunAnalysis analyze_run(const RunRecords& run);

/// Returns the sentence for the verdict on a whole run.
[[nodiscard]] std::string describe_verdict(const RunAnalysis& analysis);

}  // namespace vuora
