#include "lab/check/rig_health.h"

#include <fmt/core.h>

#include <map>

namespace vuora {
namespace {

/// A virtual machine wakes a thread several milliseconds late now and then. The product must tolerate that.
constexpr Duration kNormalLateness = 20ms;
/// A process that is more than kNormalLateness behind for this much of the run limits the results.
constexpr double kMaxOverloadFraction = 0.10;
/// Beyond either of these, threads queue for a core for milliseconds at a time; see journal/test-rig.md.
constexpr double kMinIdlePercent = 15;
constexpr double kMaxStealPercent = 15;

std::vector<Interval> collect_cpu_shortages(const RunRecords& run) {
  std::vector<Interval> shortages;
  for (const HostLoadRow& row : run.host_loads) {
    if (row.idle_percent < kMinIdlePercent || row.steal_percent > kMaxStealPercent) {
      shortages.push_back({row.start_time, row.end_time});
    }
  }
  return shortages;
}

double compute_run_fraction(const RunRecords& run, const IntervalSet& intervals) {
  return to_seconds(intervals.compute_overlap({0s, run.scenario.duration})) / to_seconds(run.scenario.duration);
}

IntervalSet collect_client_pauses(const RunRecords& run) {
  std::vector<Interval> pauses;
  for (const GroupRecords& group : run.groups) {
    for (const Fault& fault : group.faults) {
      if (fault.event->action == Action::pause_clients) pauses.push_back(fault.interval);
    }
  }
  return IntervalSet(std::move(pauses));
}

}  // namespace

RigHealth::RigHealth(const RunRecords& run)
    : cpu_shortages_(collect_cpu_shortages(run)),
      has_long_shortage_(compute_run_fraction(run, cpu_shortages_) > kMaxOverloadFraction) {
  const IntervalSet client_pauses = collect_client_pauses(run);
  std::int64_t overflow_count = 0;
  std::vector<Interval> delays = collect_cpu_shortages(run);
  std::map<std::pair<ProcessRole, std::uint32_t>, std::vector<Interval>> overloads_by_process;
  for (const RigDelayRow& row : run.rig_delays) {
    overflow_count += row.overflow_count;
    Duration lateness = row.lateness;
    if (row.role == ProcessRole::client) lateness -= client_pauses.compute_overlap({row.time - lateness, row.time});
    max_lateness_ = std::max(max_lateness_, lateness);
    if (lateness <= kNormalLateness || row.role == ProcessRole::gateway) continue;
    delays.push_back({row.time - lateness, row.time});
    overloads_by_process[{row.role, row.index}].push_back({row.time - lateness + kNormalLateness, row.time});
  }
  delays_ = IntervalSet(std::move(delays));

  if (overflow_count > 0) {
    overloads_.push_back(
        fmt::format("the relay's socket overflowed {} times, so the wire table is incomplete", overflow_count));
  }
  for (const auto& [process, intervals] : overloads_by_process) {
    const double fraction = compute_run_fraction(run, IntervalSet(intervals));
    if (fraction <= kMaxOverloadFraction) continue;
    overloads_.push_back(fmt::format("{} {} ran over {:g} ms late for {:.0f}% of the run", get_enum_name(process.first),
                                     process.second, to_milliseconds(kNormalLateness), 100 * fraction));
  }
}

bool RigHealth::explains_failure(Interval interval, Duration excess) const {
  return delays_.compute_overlap(interval) >= std::max(excess, kNormalLateness);
}

bool RigHealth::explains_gateway_failure(Interval interval, Duration excess) const {
  return cpu_shortages_.compute_overlap(interval) >= std::max(excess, kNormalLateness);
}

}  // namespace vuora
