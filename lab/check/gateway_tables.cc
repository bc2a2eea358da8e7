#include <map>

#include "lab/check/fluid_model.h"
#include "lab/check/summary_tables.h"

namespace vuora {
namespace {

/// A debt under this much uplink time counts as repaid. It is the timer lateness that a pacer absorbs anyway.
constexpr Duration kNegligibleDebt = 1ms;
/// Long enough that a burst within the ceiling adds little to a measured rate.
constexpr Duration kRateWindow = 250ms;

void add_frame_loads(const RunRecords& run, std::vector<GatewayStatistics>& loads) {
  const Interval measured = run.get_measured_interval();
  for (const SessionRecords& session : run.sessions) {
    if (!session.is_judged()) continue;
    for (const SendRow& send : session.sends) {
      const CapturedRow* frame = session.find_frame(send.frame_index);
      if (frame == nullptr || !measured.contains(frame->capture_time)) continue;
      GatewayStatistics& load = loads[send.gateway];
      load.offered_bytes += compute_offered_bytes(*frame);
      ++load.frame_count;
      if (send.is_discarded) ++load.discarded_counts[send.reason];
    }
    for (const OutcomeRow& outcome : select_rows(session.outcomes, measured, &OutcomeRow::time)) {
      const CapturedRow* frame = session.find_frame(outcome.frame_index);
      if (outcome.is_shown && frame != nullptr) loads[outcome.gateway].shown_bytes += frame->size_bytes;
    }
  }
}

struct ProcessUsage {
  std::optional<double> cpu_seconds;
  std::optional<double> max_rss_megabytes;
};

ProcessUsage sum_gateway_usage(const RunRecords& run, std::optional<GatewayId> gateway) {
  ProcessUsage usage;
  for (const ProcessRow& process : run.processes) {
    if (process.role != ProcessRole::gateway || process.index != gateway.value_or(process.index) || process.cpu_s <= 0)
      continue;
    usage = {usage.cpu_seconds.value_or(0) + process.cpu_s,
             std::max(usage.max_rss_megabytes.value_or(0), static_cast<double>(process.max_rss_bytes) / 1e6)};
  }
  return usage;
}

std::optional<double> compute_gateway_light_p99(std::span<const GroupStatistics> groups, GatewayId gateway) {
  std::optional<double> p99;
  for (const GroupStatistics& group : groups) {
    const auto entry = group.frame_delays_by_gateway.find(gateway);
    if (!group.is_light || entry == group.frame_delays_by_gateway.end()) continue;
    p99 = std::max(p99, entry->second.compute_quantile(0.99));
  }
  return p99;
}

StallRepayment measure_repayment(const RunRecords& run, const GatewayRecords& gateway, Interval stall) {
  WireBytes max_debt;
  Duration repaid_time = kEndOfTime;
  for (const UplinkRow& row : select_rows(gateway.uplink, {stall.begin, kEndOfTime}, &UplinkRow::time)) {
    max_debt = std::max(max_debt, row.status.debt);
    // The first sample after the stall may precede the gateway's own accounting of it.
    if (row.time >= stall.end + kFluidStep && row.status.debt <= run.get_pacing_rate() * kNegligibleDebt) {
      repaid_time = row.time;
      break;
    }
  }
  WireRate peak_rate;
  for (Duration time = stall.end; time < std::min(repaid_time, run.scenario.duration); time += kFluidStep) {
    peak_rate = std::max(peak_rate, gateway.sum_wire_bytes({time, time + kRateWindow}) / kRateWindow);
  }
  return {stall, max_debt, repaid_time, peak_rate};
}

void add_stall_row(ResultTable& table, const RunRecords& run, GatewayId gateway_id, const StallRepayment& repayment) {
  const auto& [stall, max_debt, repaid_time, peak_rate] = repayment;
  const double repayment_ms =
      repaid_time == kEndOfTime ? std::numeric_limits<double>::infinity() : to_milliseconds(repaid_time - stall.end);
  table.add_row({{"time_s", to_seconds(stall.begin)},
                 {"gateway", gateway_id},
                 {"injected", has_fault(run.gateways[gateway_id].faults, {Action::pause_gateway}, stall)},
                 {"stall_ms", to_milliseconds(stall.get_length())},
                 {"debt_mb", static_cast<double>(max_debt.count) / 1e6},
                 {"repayment_ms", repayment_ms},
                 {"peak_percent_of_pacing_rate", 100 * (peak_rate / run.get_pacing_rate())}});
}

}  // namespace

std::vector<GatewayStatistics> compute_gateway_statistics(const RunRecords& run) {
  std::vector<GatewayStatistics> gateways(run.gateways.size());
  add_frame_loads(run, gateways);
  for (const GatewayId gateway : run.judged_gateways) {
    const GatewayRecords& records = run.gateways[gateway];
    gateways[gateway].wire_bytes = records.sum_wire_bytes(run.get_measured_interval()).count;
    gateways[gateway].whole_run_wire_bytes = records.sum_wire_bytes({0s, kEndOfTime}).count;
    for (const Interval& stall : records.stalls.find_intersecting({0s, run.scenario.duration})) {
      gateways[gateway].stalls.push_back(measure_repayment(run, records, stall));
    }
  }
  return gateways;
}

std::optional<double> compute_gbps_per_core(const RunRecords& run, std::span<const GatewayStatistics> gateways,
                                            std::optional<GatewayId> gateway) {
  std::int64_t wire_bytes = 0;
  for (const GatewayStatistics& statistics : gateway ? gateways.subspan(*gateway, 1) : gateways)
    wire_bytes += statistics.whole_run_wire_bytes;
  return compute_ratio(wire_bytes, sum_gateway_usage(run, gateway).cpu_seconds.value_or(0), 8e-9);
}

ResultTable build_gateway_table(const RunRecords& run, std::span<const GatewayStatistics> gateways,
                                std::span<const GroupStatistics> groups) {
  ResultTable table{"gateways", "Gateways (offered, wire and shown: of the uplink; shed: of the frames)"};
  const Interval measured = run.get_measured_interval();
  const double seconds = to_seconds(measured.get_length());
  const double uplink_bytes = run.get_uplink_rate().bytes_per_second * seconds;
  for (GatewayId gateway = 0; gateway < gateways.size(); ++gateway) {
    const GatewayStatistics& load = gateways[gateway];
    const ProcessUsage usage = sum_gateway_usage(run, gateway);
    const std::int64_t shed_count = load.discarded_counts[LossReason::shed] +
                                    load.discarded_counts[LossReason::superseded] +
                                    load.discarded_counts[LossReason::reference_lost];
    table.add_row({{"gateway", gateway},
                   {"wire_mbps", compute_mbps(load.wire_bytes, seconds)},
                   {"offered_percent", compute_percent(load.offered_bytes, uplink_bytes)},
                   {"wire_percent", compute_percent(load.wire_bytes, uplink_bytes)},
                   {"shown_percent", compute_percent(load.shown_bytes, uplink_bytes)},
                   {"shed_percent", compute_percent(shed_count, load.frame_count)},
                   {"expired", load.discarded_counts[LossReason::deadline_expired]},
                   {"cpu_s", usage.cpu_seconds},
                   {"gbps_per_core", compute_gbps_per_core(run, gateways, gateway)},
                   {"rss_mb", usage.max_rss_megabytes},
                   {"light_p99_ms", compute_gateway_light_p99(groups, gateway)}});
  }
  return table;
}

ResultTable build_stall_table(const RunRecords& run, std::span<const GatewayStatistics> gateways) {
  ResultTable table{"stalls", "Stalls and the repayment of their debt"};
  for (GatewayId gateway = 0; gateway < run.gateways.size(); ++gateway) {
    for (const StallRepayment& repayment : gateways[gateway].stalls) add_stall_row(table, run, gateway, repayment);
  }
  return table;
}

ResultTable build_fault_table(std::span<const FaultRecovery> recoveries) {
  ResultTable table{"faults", "Faults and the time to resume"};
  for (const FaultRecovery& recovery : recoveries) {
    table.add_row({{"time_s", to_seconds(recovery.time)},
                   {"action", get_enum_name(recovery.action)},
                   {"target", recovery.target},
                   {"sessions", recovery.resume_times.get_sample_count() - recovery.repeated_sample_count},
                   {"moved", recovery.moved_session_count},
                   {"median_resume_ms", recovery.resume_times.compute_quantile(0.5)},
                   {"worst_resume_ms", recovery.resume_times.compute_quantile(1)},
                   {"gray", recovery.is_gray}});
  }
  return table;
}

ResultTable build_dial_table(const RunRecords& run) {
  std::map<std::pair<DialPurpose, DialOutcome>, std::int64_t> counts;
  for (const ConnectionRow& row : run.dials) ++counts[{row.cause, row.result}];
  ResultTable table{"dials", "Dials of both ends, over the whole run"};
  for (const auto& [key, count] : counts) {
    table.add_row({{"cause", get_enum_name(key.first)},
                   {"result", get_enum_name(key.second)},
                   {"dials", count},
                   {"per_session", compute_ratio(count, run.sessions.size())}});
  }
  return table;
}

std::vector<LedgerTotal> sum_ledger(const RunRecords& run) {
  std::map<std::string_view, std::map<std::string_view, Traffic>> totals;
  for (const SessionRecords& session : run.sessions) {
    for (const LedgerRow& row : session.ledger) totals[row.get_state()][row.get_cause()] += row.traffic;
  }
  std::vector<LedgerTotal> ordered_totals;
  for (const std::string_view state : {"sent", "delivered", "recovered", "dropped", "in_flight", "discarded"}) {
    for (const auto& [cause, traffic] : totals[state]) ordered_totals.push_back({state, cause, traffic});
  }
  return ordered_totals;
}

ResultTable build_ledger_table(const RunRecords& run) {
  ResultTable table{"ledger", "Ledger by state and cause, over the whole run"};
  for (const LedgerTotal& total : sum_ledger(run)) {
    table.add_row({{"state", total.state},
                   {"cause", total.cause},
                   {"datagram_count", total.traffic.datagram_count},
                   {"wire_bytes", total.traffic.wire_bytes.count}});
  }
  return table;
}

}  // namespace vuora
