#include "lab/check/resume_checks.h"

#include <fmt/core.h>

#include <map>
#include <utility>

#include "lab/check/keyframe_fit.h"
#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

/// After this much silence, an end may close its connections, and then rejoin on any gateway.
constexpr Duration kConnectionTimeout = 5s;
/// A gateway whose fair share is under this rate is overloaded, and may move sessions away.
constexpr WireRate kOverloadedShare = WireRate::from_mbps(4);

const Attachment* find_attachment(const SessionRecords& session, Duration time) {
  const auto attachment =
      std::ranges::find_if(session.attachments, [&](const Attachment& item) { return item.interval.contains(time); });
  return attachment != session.attachments.end() && time < session.plan.stop_time ? &*attachment : nullptr;
}

/// Returns how many sessions the gateways without a fault have no slot for, in the 2 s after `time`.
std::int64_t count_surplus_sessions(const RunRecords& run, Duration time) {
  const Interval interval{time + 1ns, time + promise::kMaxResumeTime};
  const std::int64_t session_count = std::ranges::count_if(run.scenario.sessions, [&](const SessionPlan& plan) {
    return interval.intersects({plan.start_time, plan.stop_time});
  });
  const std::int64_t gateway_count =
      std::ranges::count_if(run.gateways, [&](const GatewayRecords& gateway) { return !gateway.is_faulty(interval); });
  return session_count - (gateway_count * static_cast<std::int64_t>(run.scenario.cluster.max_sessions));
}

/// Returns the outcome that ends a session's interruption: a keyframe from another gateway, or any frame captured after
/// the fault ended. Returns null if there is none.
const OutcomeRow* find_resume(const SessionRecords& session, const GroupRecords& group, const Fault& fault) {
  bool has_keyframe = false;
  for (const OutcomeRow& outcome : session.find_outcomes_since(fault.interval.begin)) {
    const CapturedRow* frame = session.find_frame(outcome.frame_index);
    if (frame == nullptr || frame->capture_time < fault.interval.begin) continue;
    if (frame->is_keyframe && outcome.is_decoded && outcome.gateway != fault.event->gateway) {
      // A paused client can only decode its keyframe late, and then resumes with the next frame that it shows.
      has_keyframe |=
          outcome.is_shown || has_fault(group.faults, {Action::pause_clients}, {frame->capture_time, outcome.time});
    }
    if (outcome.is_shown && (has_keyframe || frame->capture_time >= fault.interval.end)) return &outcome;
  }
  return nullptr;
}

/// A draining gateway streams until the session moves, so that interruption starts with its last frame.
Duration find_interruption_start(const SessionRecords& session, const Fault& fault, Duration resume_time) {
  Duration start_time = fault.interval.begin;
  if (fault.event->action != Action::drain_gateway) return start_time;
  for (const OutcomeRow& outcome : select_rows(session.outcomes, {start_time, resume_time}, &OutcomeRow::time)) {
    if (outcome.is_shown) start_time = outcome.time;
  }
  return start_time;
}

class ResumeChecker {
 public:
  ResumeChecker(const RunRecords& run, const RigHealth& rig, ClauseResults& results)
      : run_(run), rig_(rig), results_(results) {
    const IntervalSet fleet_outages = find_fleet_outages(run, [](const Event& /*event*/) { return true; });
    for (const GroupRecords& group : run.groups) {
      std::vector<Interval> intervals = fleet_outages.get_intervals();
      for (const Fault& fault : group.faults) intervals.push_back(fault.interval);
      std::ranges::copy_if(group.link.get_degradations().get_intervals(), std::back_inserter(intervals),
                           [](Interval interval) { return interval.get_length() >= promise::kFrameDeadline; });
      outages_.emplace_back(std::move(intervals));
    }
  }

  FaultRecovery check_gateway_fault(GatewayId gateway, const Fault& fault) {
    const Duration fault_time = fault.interval.begin;
    FaultRecovery recovery{
        .time = fault_time, .action = fault.event->action, .target = fmt::format("gateway {}", gateway)};
    for (const SessionRecords& session : run_.sessions) {
      const Attachment* attachment = find_attachment(session, fault_time);
      if (attachment == nullptr || attachment->gateway != gateway) continue;
      const OutcomeRow* resume = find_resume(session, run_.get_group(session), fault);
      const Duration resume_time = resume != nullptr ? resume->time : kEndOfTime;
      if (resume != nullptr && resume->gateway != gateway) ++recovery.moved_session_count;
      const Duration start_time = find_interruption_start(session, fault, resume_time);
      if (resume != nullptr || session.plan.stop_time >= start_time + promise::kMaxResumeTime) {
        recovery.resume_times.add_delay(start_time, resume_time);
      }
      judge_resume(session, recovery, start_time, resume_time);
    }
    return recovery;
  }

  FaultRecovery check_endpoint_restart(std::size_t group_index, const Fault& fault) {
    FaultRecovery recovery{
        .time = fault.interval.begin, .action = fault.event->action, .target = run_.scenario.groups[group_index].name};
    for (const SessionRecords& session : run_.sessions) {
      if (session.plan.group_index != group_index || find_attachment(session, fault.interval.end) == nullptr) continue;
      recovery.resume_times.add_delay(fault.interval.end, session.find_recovery_time(fault.interval.end));
    }
    return recovery;
  }

  void check_session(const SessionRecords& session) {
    check_keyframes(session);
    check_keyframe_sizes(session);
    for (std::size_t index = 1; index < session.attachments.size(); ++index) {
      check_move(session, session.attachments[index - 1], session.attachments[index].gateway);
    }
    check_start(session, session.plan.start_time);
    const Interval lifetime{session.plan.start_time, session.plan.stop_time};
    for (const Interval& outage : outages_[session.plan.group_index].find_intersecting(lifetime)) {
      check_start(session, outage.end);
    }
  }

 private:
  /// Returns true for as many calls as there are sessions without a slot at `time`.
  bool claim_surplus_exemption(Duration time) { return exempted_counts_[time]++ < count_surplus_sessions(run_, time); }

  /// Returns the first time from `time` on that is followed by 2 s in which the scenario lets the session resume.
  [[nodiscard]] Duration skip_outages(const SessionRecords& session, Duration time) const {
    for (const Interval& outage : outages_[session.plan.group_index].find_intersecting({time, kEndOfTime})) {
      if (outage.begin >= time + promise::kMaxResumeTime) break;
      time = outage.end;
    }
    return time;
  }

  /// Returns the start of the last fault in `interval` of a gateway to which the session was then connected.
  [[nodiscard]] Duration find_last_fault_time(const SessionRecords& session, Interval interval) const {
    Duration last_time = interval.begin;
    for (const WireRow& row :
         select_rows(session.wire, {interval.begin - promise::kMaxResumeTime, interval.end}, &WireRow::time)) {
      for (const Fault& fault : run_.gateways[row.gateway].faults) {
        if (fault.permits_failover && interval.contains(fault.interval.begin)) {
          last_time = std::max(last_time, fault.interval.begin);
        }
      }
    }
    return last_time;
  }

  /// The 2 s start again after an outage, and at a further fault of the session's primary or standby.
  [[nodiscard]] Duration compute_deadline(const SessionRecords& session, Duration start_time) const {
    while (true) {
      const Duration deadline = start_time + promise::kMaxResumeTime;
      const Duration next_start_time = skip_outages(session, find_last_fault_time(session, {start_time, deadline}));
      if (next_start_time == start_time) return deadline;
      start_time = next_start_time;
    }
  }

  void judge_resume(const SessionRecords& session, const FaultRecovery& fault, Duration start_time,
                    Duration resume_time) {
    ClauseResult& result = results_[Clause::resume_time];
    const Duration deadline = compute_deadline(session, start_time);
    const bool is_in_time = resume_time != kEndOfTime && resume_time <= deadline;
    if (!is_in_time &&
        (deadline > session.plan.stop_time || claim_surplus_exemption(deadline - promise::kMaxResumeTime))) {
      ++result.exempt_count;
      return;
    }
    result.judge_timed_case(
        is_in_time,
        [&] {
          return rig_.get_session_path(session).explains_failure({start_time, resume_time}, resume_time - deadline) ||
                 rig_.explains_interruption(session, {start_time, deadline});
        },
        [&] {
          const std::string delay = fmt::format("resumed {:.3f} s", to_seconds(resume_time - fault.time));
          return fmt::format("{} {} after {} of {} at {:.3f} s", run_.describe_session(session),
                             resume_time == kEndOfTime ? "never resumed" : delay, get_enum_name(fault.action),
                             fault.target, to_seconds(fault.time));
        });
  }

  void check_keyframes(const SessionRecords& session) {
    const OutcomeRow* previous = nullptr;
    for (const OutcomeRow& outcome : session.outcomes) {
      const CapturedRow* frame = session.find_frame(outcome.frame_index);
      if (!(outcome.is_shown || outcome.is_decoded) || frame == nullptr) continue;
      if (previous != nullptr && previous->gateway != outcome.gateway) {
        results_[Clause::resume_keyframe].judge_case(frame->is_keyframe, [&] {
          return fmt::format("{} changed from gateway {} to {} at frame {}, which is no keyframe",
                             run_.describe_session(session), previous->gateway, outcome.gateway, outcome.frame_index);
        });
      }
      previous = &outcome;
    }
  }

  void check_keyframe_sizes(const SessionRecords& session) {
    const OutcomeRow* too_large = nullptr;
    for (const OutcomeRow& outcome : session.outcomes) {
      if (!outcome.is_shown && outcome.reason == LossReason::keyframe_too_large) too_large = &outcome;
    }
    results_[Clause::keyframe_size].judge_timed_case(
        too_large == nullptr, [&] { return rig_.explains_interruption(session, {too_large->time, too_large->time}); },
        [&] {
          const CapturedRow* frame = session.find_frame(too_large->frame_index);
          const bool is_link_slow =
              frame != nullptr &&
              compute_available_capacity(run_, session, frame->capture_time).to_mbps() < promise::kMinResumeMbps;
          return fmt::format("{} lost frame {} as keyframe_too_large at {:.3f} s{}", run_.describe_session(session),
                             too_large->frame_index, to_seconds(too_large->time),
                             is_link_slow ? ", on a link under 4 Mbps" : "");
        });
  }

  /// The fair share is at least the pacing rate divided by the sum of all weights.
  [[nodiscard]] bool may_be_overloaded(GatewayId gateway, Duration time) const {
    double total_weight = 0;
    for (const SessionRecords& session : run_.sessions) {
      const Attachment* attachment = find_attachment(session, time);
      if (attachment == nullptr || attachment->gateway != gateway) continue;
      total_weight += run_.scenario.groups[session.plan.group_index].weight;
    }
    return run_.get_pacing_rate() < kOverloadedShare * total_weight;
  }

  [[nodiscard]] bool may_have_rejoined(const SessionRecords& session, Interval interval) const {
    const GroupRecords& group = run_.get_group(session);
    const auto is_long = [](Interval outage) { return outage.get_length() >= kConnectionTimeout; };
    return std::ranges::any_of(group.link.get_outages().find_intersecting(interval), is_long) ||
           std::ranges::any_of(group.faults, [&](const Fault& fault) {
             return fault.interval.intersects(interval) &&
                    (fault.event->action != Action::pause_clients || is_long(fault.interval));
           });
  }

  void check_move(const SessionRecords& session, const Attachment& source, GatewayId target) {
    const Interval before{source.last_frame_time - promise::kMaxResumeTime, source.interval.end};
    const bool has_cause = run_.gateways[source.gateway].is_faulty(before) || may_have_rejoined(session, before) ||
                           may_be_overloaded(source.gateway, source.last_frame_time) ||
                           may_be_overloaded(source.gateway, before.begin);
    results_[Clause::failover_cause].judge_timed_case(
        has_cause, [&] { return rig_.explains_interruption(session, {source.last_frame_time, source.interval.end}); },
        [&] {
          return fmt::format("{} moved from gateway {} to {} at {:.3f} s, with no fault, drain or overload",
                             run_.describe_session(session), source.gateway, target, to_seconds(source.interval.end));
        });
  }

  /// Without this clause, a session that never connects would keep every promise.
  void check_start(const SessionRecords& session, Duration time) {
    ClauseResult& result = results_[Clause::session_start];
    const bool has_started = session.find_recovery_time(time) != kEndOfTime;
    if (!has_started && (compute_deadline(session, time) > session.plan.stop_time ||
                         claim_surplus_exemption(session.plan.stop_time - promise::kMaxResumeTime))) {
      ++result.exempt_count;
      return;
    }
    result.judge_timed_case(
        has_started, [&] { return rig_.explains_interruption(session, {time, session.plan.stop_time}); },
        [&] {
          return fmt::format("{} showed no frame from {:.3f} s to its end", run_.describe_session(session),
                             to_seconds(time));
        });
  }

  const RunRecords& run_;
  const RigHealth& rig_;
  ClauseResults& results_;
  /// By group: when it has no gateway, no running desktop or client, or no link that promise 5 covers.
  std::vector<IntervalSet> outages_;
  std::map<Duration, std::int64_t> exempted_counts_;
};

}  // namespace

IntervalSet find_fleet_outages(const RunRecords& run, bool (*is_relevant)(const Event&)) {
  std::vector<Interval> outages{{0s, kEndOfTime}};
  for (const GatewayRecords& gateway : run.gateways) {
    const IntervalSet previous(std::exchange(outages, {}));
    for (const Fault& fault : gateway.faults) {
      if (!is_relevant(*fault.event)) continue;
      for (const Interval& outage : previous.find_intersecting(fault.interval)) {
        outages.push_back({std::max(outage.begin, fault.interval.begin), std::min(outage.end, fault.interval.end)});
      }
    }
  }
  return IntervalSet(std::move(outages));
}

std::vector<FaultRecovery> check_resumes(const RunRecords& run, const RigHealth& rig, ClauseResults& results) {
  ResumeChecker checker(run, rig, results);
  std::vector<FaultRecovery> recoveries;
  for (GatewayId gateway = 0; gateway < run.gateways.size(); ++gateway) {
    for (const Fault& fault : run.gateways[gateway].faults) {
      if (fault.permits_failover) recoveries.push_back(checker.check_gateway_fault(gateway, fault));
    }
  }
  for (std::size_t index = 0; index < run.groups.size(); ++index) {
    for (const Fault& fault : run.groups[index].faults) {
      if (fault.event->action != Action::pause_clients) {
        recoveries.push_back(checker.check_endpoint_restart(index, fault));
      }
    }
  }
  for (const SessionRecords& session : run.sessions) checker.check_session(session);
  std::ranges::stable_sort(recoveries, {}, &FaultRecovery::time);
  return recoveries;
}

}  // namespace vuora
