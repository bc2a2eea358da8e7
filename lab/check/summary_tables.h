#pragma once

// The tables of measurements. docs/promises.md defines their columns.

#include "lab/check/group_statistics.h"
#include "lab/check/move_checks.h"
#include "lab/check/result_table.h"
#include "lab/check/resume_checks.h"

namespace vuora {

/// Returns the tables frame_delay, picture, message_delay, traffic, losses, left_out and without_late_rig.
[[nodiscard]] std::vector<ResultTable> build_group_tables(const Scenario& scenario,
                                                          std::span<const GroupStatistics> groups);
[[nodiscard]] ResultTable build_account_table(const Scenario& scenario, std::span<const GroupStatistics> groups);

struct MoveTotals {
  Distribution gaps;
  std::optional<std::int64_t> max_session_move_count;
};
using MovesByGroup = std::vector<EnumArray<MoveEvidence, MoveTotals>>;

[[nodiscard]] MovesByGroup sum_moves(const RunRecords& run, std::span<const std::vector<SessionMove>> moves_by_session);
[[nodiscard]] ResultTable build_move_table(const Scenario& scenario, const MovesByGroup& moves);
[[nodiscard]] ResultTable build_reroute_table(const Scenario& scenario, const MovesByGroup& moves);

struct LinkChangeTimes {
  Distribution settling_times;
  Distribution recovery_times;
};

/// The result is by the index of each `set_link` event.
[[nodiscard]] std::map<std::size_t, LinkChangeTimes> measure_link_changes(const RunRecords& run);
[[nodiscard]] ResultTable build_link_change_table(const Scenario& scenario,
                                                  const std::map<std::size_t, LinkChangeTimes>& changes);

struct StallRepayment {
  Interval stall;
  WireBytes max_debt;
  Duration repaid_time{};
  WireRate peak_rate;
};

/// One gateway's traffic after the warm-up, unless a member says otherwise.
struct GatewayStatistics {
  double offered_bytes = 0;
  std::int64_t shown_bytes = 0;
  std::int64_t frame_count = 0;
  EnumArray<LossReason, std::int64_t> discarded_counts;
  std::int64_t wire_bytes = 0;
  std::int64_t whole_run_wire_bytes = 0;
  std::vector<StallRepayment> stalls;  // Of the whole run.
};

[[nodiscard]] std::vector<GatewayStatistics> compute_gateway_statistics(const RunRecords& run);
[[nodiscard]] ResultTable build_gateway_table(const RunRecords& run, std::span<const GatewayStatistics> gateways,
                                              std::span<const GroupStatistics> groups);
[[nodiscard]] ResultTable build_stall_table(const RunRecords& run, std::span<const GatewayStatistics> gateways);

[[nodiscard]] ResultTable build_fault_table(std::span<const FaultRecovery> recoveries);
[[nodiscard]] ResultTable build_dial_table(const RunRecords& run);
[[nodiscard]] ResultTable build_ledger_table(const RunRecords& run);

struct LedgerTotal {
  std::string_view state;
  std::string_view cause;  // Points into the run's records.
  Traffic traffic;
};

/// Returns the ledger's totals over all sessions, by state and cause.
[[nodiscard]] std::vector<LedgerTotal> sum_ledger(const RunRecords& run);

/// Returns the wire gigabits per CPU second of one gateway, or of all. A simulated run has no CPU time.
[[nodiscard]] std::optional<double> compute_gbps_per_core(const RunRecords& run,
                                                          std::span<const GatewayStatistics> gateways,
                                                          std::optional<GatewayId> gateway);

}  // namespace vuora
