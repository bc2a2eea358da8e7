#pragma once

#include <string>
#include <vector>

#include "core/base/enum.h"

namespace vuora {

/// The separately judged parts of the promises, in the order of the promises. docs/promises.md defines each.
VUORA_ENUM(Clause, one_outcome, frame_order, checksum, reference_chain, true_reason, input_order, channel_order,
           send_deadline, queue_time, show_deadline, screen_refresh, fair_share, flow_burst, pacing_rate, gateway_burst,
           link_rate, gateway_rate, no_starvation, ledger_balance, ledger_sent, ledger_delivery, ledger_discards,
           resume_time, resume_keyframe, keyframe_size, failover_cause, session_start, picture_age);

/// Returns the number, from 1, of the promise that `clause` belongs to.
[[nodiscard]] constexpr std::size_t get_promise_number(Clause clause) {
  if (clause >= Clause::resume_time) return 5;
  if (clause >= Clause::ledger_balance) return 4;
  if (clause >= Clause::fair_share) return 3;
  return clause >= Clause::send_deadline ? 2 : 1;
}

/// Returns false for the clauses that can break a promise, but that a run which does not test it has cases of too.
[[nodiscard]] constexpr bool exercises_promise(Clause clause) {
  return clause != Clause::keyframe_size && clause != Clause::session_start && clause != Clause::picture_age &&
         clause != Clause::no_starvation;
}

/// The checks run on separate threads, and each updates its own clauses, so each has its own cache line.
struct alignas(64) ClauseResult {
  static constexpr std::size_t kMaxExampleCount = 5;

  std::int64_t judged_count = 0;
  std::int64_t exempt_count = 0;  // Cases that the promise does not cover.
  std::int64_t violation_count = 0;
  std::int64_t inconclusive_count = 0;  // Failed cases that are left out, because the session's own rig was late.
  std::int64_t unobserved_count = 0;    // Those of them that the rig could not observe. Any makes the run invalid.
  std::vector<std::string> examples;    // Of violations, or else of inconclusive cases.

  /// Counts one case. `describe_failure` returns its text, and is called only for the first few that fail.
  void judge_case(bool is_satisfied, const auto& describe_failure) {
    judge_timed_case(is_satisfied, [] { return false; }, describe_failure);
  }

  /// The same for a case that depends on the test rig's timing. `is_explained_by_rig` is called if it fails.
  void judge_timed_case(bool is_satisfied, const auto& is_explained_by_rig, const auto& describe_failure) {
    ++judged_count;
    if (is_satisfied) return;
    if (is_explained_by_rig()) {
      ++inconclusive_count;
      if (violation_count > 0) return;
    } else if (violation_count++ == 0) {
      examples.clear();
    }
    if (examples.size() < kMaxExampleCount) examples.push_back(describe_failure());
  }

  /// The same for a case that depends on tunnelled or refused datagrams if `is_unobserved` returns true. See
  /// TunnelUseRow.
  void judge_wire_case(bool is_satisfied, const auto& is_unobserved, const auto& is_explained_by_rig,
                       const auto& describe_failure) {
    const bool is_excused = !is_satisfied && is_unobserved();
    if (is_excused) ++unobserved_count;
    judge_timed_case(is_satisfied, [&] { return is_excused || is_explained_by_rig(); }, describe_failure);
  }

  /// Counts the cases of `other` as if they had been judged after this result's own.
  void add_cases(const ClauseResult& other) {
    if (violation_count == 0 && other.violation_count > 0) examples.clear();
    if (violation_count == 0 || other.violation_count > 0) {
      for (const std::string& example : other.examples) {
        if (examples.size() < kMaxExampleCount) examples.push_back(example);
      }
    }
    judged_count += other.judged_count;
    exempt_count += other.exempt_count;
    violation_count += other.violation_count;
    inconclusive_count += other.inconclusive_count;
    unobserved_count += other.unobserved_count;
  }
};

using ClauseResults = EnumArray<Clause, ClauseResult>;

}  // namespace vuora
