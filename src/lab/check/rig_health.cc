#include "lab/check/rig_health.h"

#include <fmt/core.h>

#include <map>

namespace vuora {
namespace {

/// A virtual machine wakes a thread several milliseconds late now and then. The product must tolerate that.
constexpr Duration kNormalLateness = 20ms;
/// A process that is more than kNormalLateness behind for this much of the run limits the results.
constexpr double kMaxOverloadFraction = 0.10;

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

RigHealth::RigHealth(const RunRecords& run) {
  const IntervalSet client_pauses = collect_client_pauses(run);
  std::int64_t overflow_count = 0;
  std::vector<Interval> delays;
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
    const Duration overload_time = IntervalSet(intervals).compute_overlap({0s, run.scenario.duration});
    const double fraction = to_seconds(overload_time) / to_seconds(run.scenario.duration);
    if (fraction <= kMaxOverloadFraction) continue;
    overloads_.push_back(fmt::format("{} {} ran over {:g} ms late for {:.0f}% of the run", get_enum_name(process.first),
                                     process.second, to_milliseconds(kNormalLateness), 100 * fraction));
  }
}

bool RigHealth::explains_failure(Interval interval, Duration excess) const {
  return delays_.compute_overlap(interval) >= std::max(excess, kNormalLateness);
}

}  // namespace vuora
