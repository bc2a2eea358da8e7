#include "lab/check/rig_health.h"

#include <fmt/core.h>

#include <boost/range/irange.hpp>

#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

/// A virtual machine wakes a thread several milliseconds late now and then. The product must tolerate that.
constexpr Duration kNormalLateness = 20ms;
/// A process that is more than kNormalLateness behind for this much of the run limits the results.
constexpr double kMaxOverloadFraction = 0.10;
/// Beyond either of these, threads queue for a core for milliseconds at a time; see journal/test-rig.md.
constexpr double kMinIdlePercent = 15;
constexpr double kMaxStealPercent = 15;

/// A delay acts as a fault, from which a session must recover in the time that promise 5 allows.
Interval include_recovery_time(Interval interval) { return {interval.begin - promise::kMaxResumeTime, interval.end}; }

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

bool RigPath::explains_failure(Interval interval, Duration excess) const {
  return compute_overlap(&RigComponent::delays, interval) >= std::max(excess, kNormalLateness) ||
         has_recent_delay(&RigComponent::is_overloaded, interval);
}

bool RigPath::explains_gateway_failure(Interval interval, Duration excess) const {
  return compute_overlap(&RigComponent::cpu_shortages, interval) >= std::max(excess, kNormalLateness);
}

bool RigPath::has_persistent_delay(Interval interval) const {
  return has_recent_delay(&RigComponent::is_persistently_slow, interval);
}

bool RigPath::is_overloaded() const { return std::ranges::any_of(components_, &RigComponent::is_overloaded); }

bool RigPath::has_overflowed() const { return std::ranges::any_of(components_, &RigComponent::has_overflowed); }

Duration RigPath::compute_overlap(IntervalSet RigComponent::* intervals, Interval range) const {
  std::vector<Interval> intersecting;
  for (const RigComponent* component : components_) {
    std::ranges::copy((component->*intervals).find_intersecting(range), std::back_inserter(intersecting));
  }
  return IntervalSet(std::move(intersecting)).compute_overlap(range);
}

bool RigPath::has_recent_delay(bool RigComponent::* condition, Interval interval) const {
  return std::ranges::any_of(components_, [&](const RigComponent* component) {
    return component->*condition && !component->delays.find_intersecting(include_recovery_time(interval)).empty();
  });
}

struct RigHealth::Observations {
  std::vector<Interval> delays;
  std::vector<Interval> cpu_shortages;
  std::vector<Interval> overloads;  // The parts of its lateness beyond kNormalLateness.
  std::int64_t overflow_count = 0;
};

RigHealth::RigHealth(const RunRecords& run) : run_(run) {
  std::map<ComponentId, Observations> observations;
  for (const HostLoadRow& row : run.host_loads) {
    if (row.idle_percent >= kMinIdlePercent && row.steal_percent <= kMaxStealPercent) continue;
    Observations& host = observations[{ProcessRole::relay, row.host_index}];
    host.cpu_shortages.push_back({row.start_time, row.end_time});
    host.delays.push_back(host.cpu_shortages.back());
  }
  const IntervalSet client_pauses = collect_client_pauses(run);
  for (const RigDelayRow& row : run.rig_delays) {
    if (row.overflow_count > 0) observations[{row.role, row.index}].overflow_count += row.overflow_count;
    Duration lateness = row.lateness;
    if (row.role == ProcessRole::client) lateness -= client_pauses.compute_overlap({row.time - lateness, row.time});
    max_lateness_ = std::max(max_lateness_, lateness);
    if (lateness <= kNormalLateness || row.role == ProcessRole::gateway) continue;
    Observations& process = observations[{row.role, row.index}];
    process.delays.push_back({row.time - lateness, row.time});
    process.overloads.push_back({row.time - lateness + kNormalLateness, row.time});
  }
  for (auto& [id, component_observations] : observations) add_component(id, std::move(component_observations));
}

void RigHealth::add_component(ComponentId id, Observations observations) {
  const std::string name = fmt::format("{} {}", get_enum_name(id.first), id.second);
  RigComponent& component = components_[id];
  if (observations.overflow_count > 0) {
    component.has_overflowed = component.is_overloaded = true;
    observations.delays.push_back({0s, kEndOfTime});  // The kernel does not record when a socket overflows.
    overloads_.push_back(fmt::format("the socket of {} overflowed {} times, so the wire table is incomplete", name,
                                     observations.overflow_count));
  }
  const double late_fraction = compute_run_fraction(run_, IntervalSet(std::move(observations.overloads)));
  if (late_fraction > kMaxOverloadFraction) {
    component.is_overloaded = true;
    overloads_.push_back(fmt::format("{} ran over {:g} ms late for {:.0f}% of the run", name,
                                     to_milliseconds(kNormalLateness), 100 * late_fraction));
  }
  component.delays = IntervalSet(std::move(observations.delays));
  component.cpu_shortages = IntervalSet(std::move(observations.cpu_shortages));
  component.is_persistently_slow =
      component.is_overloaded || compute_run_fraction(run_, component.cpu_shortages) > kMaxOverloadFraction;
}

RigPath RigHealth::build_path(const SessionRecords* session, const auto& gateways) const {
  std::vector<const RigComponent*> components;
  const auto add_if_delayed = [&](ProcessRole role, std::uint32_t index) {
    if (const auto entry = components_.find({role, index}); entry != components_.end()) {
      components.push_back(&entry->second);
    }
  };
  if (session != nullptr) {
    add_if_delayed(ProcessRole::desktop, session->process_index);
    add_if_delayed(ProcessRole::client, session->process_index);
    add_if_delayed(ProcessRole::relay, session->host_index);
  }
  for (const GatewayId gateway : gateways) add_if_delayed(ProcessRole::relay, run_.gateways[gateway].host_index);
  return RigPath(std::move(components));
}

RigPath RigHealth::get_gateway_path(GatewayId gateway) const { return build_path(nullptr, std::array{gateway}); }

RigPath RigHealth::get_flow_path(const SessionRecords& session, GatewayId gateway) const {
  return build_path(&session, std::array{gateway});
}

RigPath RigHealth::get_session_path(const SessionRecords& session) const {
  if (session.wire_gateways.empty()) return build_path(&session, boost::irange(run_.scenario.cluster.gateway_count));
  return build_path(&session, session.wire_gateways);
}

bool RigHealth::explains_interruption(const SessionRecords& session, Interval interval) const {
  const RigPath path = get_session_path(session);
  const auto was_ended_by_rig = [&](const Attachment& source) {
    const Interval before = include_recovery_time({source.last_frame_time, source.interval.end});
    return source.interval.end != kEndOfTime && before.intersects(include_recovery_time(interval)) &&
           !run_.gateways[source.gateway].is_faulty(before) && path.explains_failure(before, promise::kMaxStall);
  };
  return path.has_persistent_delay(interval) || std::ranges::any_of(session.attachments, was_ended_by_rig);
}

}  // namespace vuora
