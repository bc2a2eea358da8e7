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
[[nodiscard]] ResultTable build_move_table(const RunRecords& run,
                                           std::span<const std::vector<SessionMove>> moves_by_session);
[[nodiscard]] ResultTable build_link_change_table(const RunRecords& run);

[[nodiscard]] ResultTable build_gateway_table(const RunRecords& run, std::span<const GroupStatistics> groups);
[[nodiscard]] ResultTable build_stall_table(const RunRecords& run);
[[nodiscard]] ResultTable build_fault_table(std::span<const FaultRecovery> recoveries);
[[nodiscard]] ResultTable build_ledger_table(const RunRecords& run);

struct LedgerTotal {
  std::string_view state;
  std::string_view cause;  // Points into the run's records.
  Traffic traffic;
};

/// Returns the ledger's totals over all sessions, by state and cause.
[[nodiscard]] std::vector<LedgerTotal> sum_ledger(const RunRecords& run);

/// Returns the wire gigabits per CPU second of one gateway, or of all. A simulated run has no CPU time.
[[nodiscard]] std::optional<double> compute_gbps_per_core(const RunRecords& run, std::optional<GatewayId> gateway);

}  // namespace vuora
