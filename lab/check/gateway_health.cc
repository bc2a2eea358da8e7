#include "lab/check/gateway_health.h"

#include "lab/check/parallel.h"
#include "lab/check/promise_limits.h"
#include "lab/check/short_interruptions.h"

namespace vuora {
namespace {

/// Overlapping pauses count as one.
void mark_short_pauses(std::vector<Fault>& faults) {
  std::vector<Interval> intervals;
  for (const Fault& fault : faults) {
    const Event& event = *fault.event;
    if (event.action == Action::pause_gateway) intervals.push_back({event.time, event.time + event.duration});
  }
  const IntervalSet pauses(std::move(intervals));
  for (Fault& fault : faults) {
    const Event& event = *fault.event;
    if (event.action != Action::pause_gateway) continue;
    fault.permits_failover =
        pauses.find_intersecting({event.time, event.time}).front().get_length() > promise::kMaxStall;
  }
}

/// A stall that no event injected is a period with neither a datagram nor an uplink sample, between two samples.
void find_stalls(GatewayRecords& gateway, RunKind kind) {
  std::vector<Interval> stalls;
  std::vector<Interval> hangs;
  for (const Fault& fault : gateway.faults) {
    if (fault.event->action == Action::pause_gateway) stalls.push_back(fault.interval);
  }
  for (std::size_t index = 1; index < gateway.uplink.size(); ++index) {
    const Interval gap{gateway.uplink[index - 1].time, gateway.uplink[index].time};
    // A gateway with no frames to send sleeps, and takes no samples either.
    if (gateway.uplink[index - 1].status.offered_rate == WireRate{}) continue;
    const bool is_long = gap.get_length() > promise::kMaxStall;
    if (gap.get_length() < kMinObservedStall || (is_long && kind != RunKind::real)) continue;
    Duration silence_begin = gap.begin;
    auto sample = std::ranges::lower_bound(gateway.wire, gap.begin, {}, &WireSample::time);
    for (; sample != gateway.wire.end() && silence_begin < gap.end; ++sample) {
      const Interval silence{silence_begin, std::min(sample->time, gap.end)};
      const bool is_injected = has_fault(gateway.faults, {Action::pause_gateway, Action::kill_gateway}, silence);
      if (silence.get_length() >= (is_long ? promise::kMaxStall : kMinObservedStall) && !is_injected) {
        (is_long ? hangs : stalls).push_back(silence);
      }
      silence_begin = sample->time;
    }
  }
  gateway.stalls = IntervalSet(std::move(stalls));
  gateway.hangs = IntervalSet(std::move(hangs));
}

std::vector<UplinkPhase> list_uplink_phases(const Scenario& scenario, GatewayId gateway) {
  std::vector<UplinkPhase> phases{{{-kEndOfTime, kEndOfTime}, scenario.cluster.scheduler.uplink_rate}};
  double uplink_loss_percent = 0;
  double ingest_loss_percent = 0;
  for (const Event& event : scenario.events) {
    const bool is_uplink = event.action == Action::set_uplink;
    if (event.gateway != gateway || (!is_uplink && event.action != Action::set_ingest)) continue;
    (is_uplink ? uplink_loss_percent : ingest_loss_percent) = event.loss_percent;
    phases.back().interval.end = event.time;
    phases.push_back({.interval = {event.time, kEndOfTime},
                      .capacity = is_uplink ? event.uplink_capacity : phases.back().capacity,
                      .loss_percent = std::max(uplink_loss_percent, ingest_loss_percent),
                      .action = event.action});
  }
  return phases;
}

bool is_pause_or_cut(const Fault& fault) {
  return fault.event->action == Action::pause_gateway || fault.event->action == Action::partition;
}

/// A gateway that is paused or cut off for a whole window does not keep answering.
bool is_short_interruption(const Fault& fault) {
  return is_pause_or_cut(fault) && fault.interval.get_length() < promise::kGrayWindow;
}

std::vector<Interval> select_fault_intervals(const GatewayRecords& gateway, bool (*predicate)(const Fault&)) {
  std::vector<Interval> intervals;
  for (const Fault& fault : gateway.faults) {
    if (predicate(fault)) intervals.push_back(fault.interval);
  }
  return intervals;
}

/// Returns the periods in which repeated `interruptions` fill as much of a window as promise 5 defines.
std::vector<Interval> find_interrupted_periods(const IntervalSet& interruptions) {
  std::vector<Interval> periods;
  // No window has more interrupted time than the best of those that begin with an interruption.
  for (const Interval& first : interruptions.get_intervals()) {
    const Interval window{first.begin, first.begin + promise::kGrayWindow};
    const std::span<const Interval> members = interruptions.find_intersecting({window.begin, window.end - 1ns});
    if (members.size() > 1 && interruptions.compute_overlap(window) >= promise::kMinGrayInterruption) {
      periods.push_back({first.begin, members.back().end});
    }
  }
  return periods;
}

IntervalSet find_gray_periods(const GatewayRecords& gateway) {
  std::vector<Interval> periods =
      find_interrupted_periods(IntervalSet(select_fault_intervals(gateway, is_short_interruption)));
  std::vector<Interval> lossy_phases;
  for (const UplinkPhase& phase : gateway.uplink_phases) {
    if (phase.loss_percent >= promise::kMinGrayLossPercent) lossy_phases.push_back(phase.interval);
  }
  const IntervalSet lossy_periods(std::move(lossy_phases));
  for (const Interval& period : lossy_periods.get_intervals()) {
    if (gateway.compute_degradation({period.begin, period.begin + promise::kGrayWindow}) >= 1)
      periods.push_back(period);
  }
  return IntervalSet(std::move(periods));
}

void find_gray_failures(GatewayRecords& gateway) {
  const IntervalSet periods = find_gray_periods(gateway);
  for (const Interval& period : periods.get_intervals()) {
    GrayFailure failure{period, gateway.find_uplink_phase(period.begin).action};
    for (Fault& fault : gateway.faults) {
      if (!is_short_interruption(fault) || !period.contains(fault.interval.begin)) continue;
      fault.is_gray = true;
      if (fault.interval.begin == period.begin) failure.action = fault.event->action;
    }
    gateway.gray_failures.push_back(failure);
  }
}

/// Returns whether `gateway` has no fault and no degradation from a window before `interval` to its end.
bool is_healthy(const GatewayRecords& gateway, Interval interval) {
  if (gateway.is_faulty(interval) || gateway.hangs.intersects(interval)) return false;
  return gateway.compute_degradation({interval.begin - promise::kGrayWindow, interval.end}) == 0;
}

}  // namespace

void add_short_interruptions(RunRecords& run) {
  run_for_each_index(run.judged_gateways.size(), [&](std::size_t index) {
    GatewayRecords& gateway = run.gateways[run.judged_gateways[index]];
    std::vector<Interval> interruptions = find_short_interruptions(run, gateway);
    std::ranges::copy(gateway.interruptions.get_intervals(), std::back_inserter(interruptions));
    gateway.interruptions = IntervalSet(std::move(interruptions));
  });
}

void add_observed_gray_failures(RunRecords& run) {
  if (run.status.kind != RunKind::real) return;
  std::vector<std::vector<GrayFailure>> failures(run.gateways.size());
  run_for_each_index(run.gateways.size(), [&](std::size_t index) {
    const GatewayRecords& gateway = run.gateways[index];
    const IntervalSet periods(find_interrupted_periods(gateway.interruptions));
    for (Interval period : periods.get_intervals()) {
      // From its next fault on, that fault's own limit applies.
      for (const Fault& fault : gateway.faults) {
        if (fault.permits_failover && fault.interval.intersects(period)) period.end = fault.interval.begin - 1ns;
      }
      if (gateway.interruptions.compute_overlap(period) < promise::kMinGrayInterruption) continue;
      const Interval resume{period.begin, period.begin + promise::kMaxGrayResumeTime};
      const auto is_destination = [&](const GatewayRecords& other) { return is_healthy(other, resume); };
      if (!gateway.has_gray_failure(period) && std::ranges::any_of(run.gateways, is_destination))
        failures[index].push_back({.interval = period, .is_injected = false});
    }
  });
  for (std::size_t index = 0; index < failures.size(); ++index)
    std::ranges::copy(failures[index], std::back_inserter(run.gateways[index].gray_failures));
}

void derive_gateway_health(RunRecords& run, GatewayId gateway_id) {
  GatewayRecords& gateway = run.gateways[gateway_id];
  mark_short_pauses(gateway.faults);
  find_stalls(gateway, run.status.kind);
  gateway.uplink_phases = list_uplink_phases(run.scenario, gateway_id);
  find_gray_failures(gateway);
  std::vector<Interval> interruptions = select_fault_intervals(gateway, is_pause_or_cut);
  // Only a gateway that can lack CPU time has stalls that no event injected.
  if (run.status.kind == RunKind::real || run.scenario.cluster.gateway_core_count) {
    std::ranges::copy(gateway.stalls.get_intervals(), std::back_inserter(interruptions));
  }
  gateway.interruptions = IntervalSet(std::move(interruptions));
}

IntervalSet find_fault_periods(const GatewayRecords& gateway) {
  return IntervalSet(select_fault_intervals(gateway, [](const Fault& fault) { return fault.permits_failover; }));
}

IntervalSet find_unhealthy_periods(const GatewayRecords& gateway) {
  std::vector<Interval> periods = find_fault_periods(gateway).get_intervals();
  for (const GrayFailure& failure : gateway.gray_failures) periods.push_back(failure.interval);
  return IntervalSet(std::move(periods));
}

IntervalSet find_injected_failure_periods(const GatewayRecords& gateway) {
  std::vector<Interval> periods = find_fault_periods(gateway).get_intervals();
  for (const GrayFailure& failure : gateway.gray_failures) {
    if (failure.is_injected) periods.push_back(failure.interval);
  }
  return IntervalSet(std::move(periods));
}

IntervalSet find_fleet_outages(const RunRecords& run, IntervalSet (*find_periods)(const GatewayRecords&)) {
  IntervalSet outages({{0s, kEndOfTime}});
  for (const GatewayRecords& gateway : run.gateways) {
    const IntervalSet periods = find_periods(gateway);
    std::vector<Interval> common;
    for (const Interval& period : periods.get_intervals()) {
      std::ranges::copy(outages.clip_to(period), std::back_inserter(common));
    }
    outages = IntervalSet(std::move(common));
  }
  return outages;
}

}  // namespace vuora
