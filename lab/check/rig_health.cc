#include "lab/check/rig_health.h"

#include <fmt/core.h>

#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

constexpr double kMaxLeftOutPercent = 5;

/// A delay acts as a fault, from which a session must recover in the time that promise 5 allows.
Interval include_recovery_time(Interval interval) { return {interval.begin - promise::kMaxResumeTime, interval.end}; }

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

RigHealth::RigHealth(const RunRecords& run) : run_(run) {
  read_process_delays();
  std::vector<std::vector<AttachedSession>> group_members(run.groups.size());
  for (const SessionRecords& session : run.sessions) {
    late_periods_.push_back(session.scope == SessionScope::absent ? IntervalSet() : find_late_periods(session));
    if (!session.is_judged()) continue;
    group_members[session.plan.group_index].push_back({&session, {session.plan.start_time, session.plan.stop_time}});
  }
  const Interval whole_run{0s, run.scenario.duration};
  std::vector<std::vector<ValidityScope>> scopes(1 + run.gateways.size());  // Those of the groups, then each gateway's.
  for (std::size_t index = 0; index < group_members.size(); ++index) {
    scopes.front().push_back(
        measure_scope("group " + run.scenario.groups[index].name, group_members[index], whole_run));
  }
  for (const GatewayId gateway : run.judged_gateways) scopes[1 + gateway] = measure_gateway_scopes(gateway);
  for (const std::vector<ValidityScope>& list : run.shard.merge_values(std::move(scopes))) {
    for (const ValidityScope& scope : list) add_scope(scope);
  }
}

std::vector<ValidityScope> RigHealth::measure_gateway_scopes(GatewayId gateway) const {
  const GatewayRecords& records = run_.gateways[gateway];
  std::vector scopes{
      measure_scope(fmt::format("gateway {}", gateway), records.attached_sessions, {0s, run_.scenario.duration})};
  for (const Fault& fault : records.faults) {
    if (!fault.permits_failover || fault.is_gray) continue;
    scopes.push_back(measure_fault_scope(gateway, fault.event->action,
                                         {fault.interval.begin, fault.interval.begin + promise::kMaxResumeTime}));
  }
  for (const GrayFailure& failure : records.gray_failures) {
    scopes.push_back(measure_fault_scope(
        gateway, failure.action, {failure.interval.begin, failure.interval.begin + promise::kMaxGrayResumeTime}));
  }
  return scopes;
}

void RigHealth::read_process_delays() {
  const IntervalSet client_pauses = collect_client_pauses(run_);
  std::map<ThreadId, std::vector<Interval>> delays;
  for (const RigDelayRow& row : run_.rig_delays) {
    if (row.role == ProcessRole::gateway) continue;
    relay_shard_count_ = std::max<std::size_t>(relay_shard_count_, row.shard_count);
    if (row.overflow_count > 0) overflow_counts_[{row.role, row.index, row.shard_index}] += row.overflow_count;
    Duration lateness = row.lateness;
    if (row.role == ProcessRole::client) lateness -= client_pauses.compute_overlap({row.time - lateness, row.time});
    max_lateness_ = std::max(max_lateness_, lateness);
    if (lateness > kNormalLateness)
      delays[{row.role, row.index, row.shard_index}].push_back({row.time - lateness, row.time});
  }
  for (const ProcessFailureRow& row : run_.process_failures) {
    invalidity_reasons_.push_back(fmt::format("{} {} on host {} failed at {:.3f} s", get_enum_name(row.role), row.index,
                                              row.host_index, to_seconds(row.time)));
    delays[{row.role, row.index}].push_back({row.time, kEndOfTime});
    if (row.role == ProcessRole::client) overflow_counts_.try_emplace({row.role, row.index});
  }
  for (auto& [id, intervals] : delays) thread_delays_.emplace(id, std::move(intervals));
  for (const auto& [id, count] : overflow_counts_) {
    if (count == 0) continue;  // Its process failed.
    invalidity_reasons_.push_back(
        fmt::format("the socket of {} {} overflowed {} times, so the wire table is incomplete", get_enum_name(id.role),
                    id.index, count));
  }
}

IntervalSet RigHealth::find_late_periods(const SessionRecords& session) const {
  std::vector<Interval> periods;
  const auto add_thread = [&](ThreadId thread, Interval interval) {
    const auto entry = thread_delays_.find(thread);
    if (entry != thread_delays_.end()) std::ranges::copy(entry->second.clip_to(interval), std::back_inserter(periods));
  };
  const Interval lifetime{session.plan.start_time, kEndOfTime};
  add_thread({ProcessRole::desktop, run_.sessions[session.plan.get_endpoint_id(Role::desktop)].process_index},
             lifetime);
  add_thread({ProcessRole::client, session.process_index}, lifetime);
  add_thread(get_relay_thread(session.host_index, session), lifetime);
  Duration previous_frame_time = lifetime.begin;
  for (const Attachment& attachment : session.attachments) {
    add_thread(get_relay_thread(run_.gateways[attachment.gateway].host_index, session),
               {previous_frame_time, attachment.interval.end});
    previous_frame_time = attachment.last_frame_time;
  }
  return IntervalSet(std::move(periods));
}

ValidityScope RigHealth::measure_scope(std::string name, std::span<const AttachedSession> members,
                                       Interval interval) const {
  ValidityScope scope{std::move(name)};
  for (const AttachedSession& member : members) {
    const Interval counted = member.interval.clip_to(interval);
    if (counted.get_length() == 0s) continue;
    scope.session_seconds += to_seconds(counted.get_length());
    scope.left_out_seconds += to_seconds(get_late_periods(*member.session).compute_overlap(counted));
  }
  return scope;
}

void RigHealth::add_scope(const ValidityScope& scope) {
  scopes_.push_back(scope);
  if (100 * scope.left_out_seconds <= kMaxLeftOutPercent * scope.session_seconds) return;
  invalidity_reasons_.push_back(fmt::format(
      "desktops, relays or clients were over {:g} ms late for {:.1f}% of the session-seconds of {}; the limit is {:g}%",
      to_milliseconds(kNormalLateness), 100 * scope.left_out_seconds / scope.session_seconds, scope.name,
      kMaxLeftOutPercent));
}

ValidityScope RigHealth::measure_fault_scope(GatewayId gateway, Action action, Interval interval) const {
  std::vector<AttachedSession> affected;
  for (const AttachedSession& member : run_.gateways[gateway].attached_sessions) {
    if (member.interval.contains(interval.begin))
      affected.push_back({member.session, {0s, member.session->plan.stop_time}});
  }
  return measure_scope(fmt::format("{} {} at {:.3f} s", get_enum_name(action), gateway, to_seconds(interval.begin)),
                       affected, interval);
}

bool RigHealth::explains_failure(const SessionRecords& session, Interval interval, Duration excess) const {
  return get_late_periods(session).compute_overlap(interval) >= std::max(excess, kNormalLateness) ||
         is_disturbed(session, interval);
}

bool RigHealth::explains_interruption(const SessionRecords& session, Interval interval) const {
  const auto was_ended_by_rig = [&](const Attachment& source) {
    const Interval before = include_recovery_time({source.last_frame_time, source.interval.end});
    return source.interval.end != kEndOfTime && before.intersects(interval) &&
           !run_.gateways[source.gateway].is_faulty(before) && explains_failure(session, before, promise::kMaxStall);
  };
  return is_disturbed(session, interval) ||
         (get_late_periods(session).intersects(interval) && std::ranges::any_of(session.attachments, was_ended_by_rig));
}

bool RigHealth::is_disturbed(const SessionRecords& session, Interval interval) const {
  if (invalidity_reasons_.empty()) return false;
  // The kernel does not record when a socket overflows.
  return overflow_counts_.contains(get_relay_thread(session.host_index, session)) ||
         std::ranges::any_of(session.wire_gateways,
                             [&](GatewayId gateway) { return has_lost_count(session, gateway); }) ||
         get_late_periods(session).intersects(include_recovery_time(interval));
}

bool RigHealth::was_late(ThreadId thread, Interval interval) const {
  const auto entry = thread_delays_.find(thread);
  return entry != thread_delays_.end() && entry->second.intersects(include_recovery_time(interval));
}

bool RigHealth::is_relay_disturbed(GatewayId gateway, Interval interval) const {
  if (invalidity_reasons_.empty()) return false;
  for (std::size_t index = 0; index < relay_shard_count_; ++index) {
    if (was_late({ProcessRole::relay, run_.gateways[gateway].host_index, index}, interval)) return true;
  }
  return has_lost_count(gateway);
}

bool RigHealth::is_count_disturbed(const SessionRecords& session, GatewayId gateway, Interval interval) const {
  if (invalidity_reasons_.empty()) return false;
  return has_lost_count(session, gateway) ||
         was_late(get_relay_thread(run_.gateways[gateway].host_index, session), interval);
}

bool RigHealth::has_lost_count(GatewayId gateway) const {
  return std::ranges::any_of(overflow_counts_, [&](const auto& entry) {
    return entry.first.role == ProcessRole::client || entry.first.index == run_.gateways[gateway].host_index;
  });
}

bool RigHealth::has_lost_count(const SessionRecords& session, GatewayId gateway) const {
  const std::uint32_t host_index = run_.gateways[gateway].host_index;
  return overflow_counts_.contains(get_relay_thread(host_index, session)) ||
         overflow_counts_.contains({ProcessRole::tap, host_index}) ||
         overflow_counts_.contains({ProcessRole::client, session.process_index});
}

}  // namespace vuora
