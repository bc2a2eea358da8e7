#include "lab/check/resume_checks.h"

#include <fmt/core.h>

#include <map>

#include "lab/check/keyframe_fit.h"
#include "lab/check/move_checks.h"
#include "lab/check/pictures.h"
#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

/// A gateway's fault, drain or gray failure, as it hits one session.
struct Interruption {
  GatewayId gateway = 0;
  Interval interval;
  bool is_drain = false;
};

/// Returns the outcome that ends `interruption`: a keyframe from another gateway, or any frame captured after its end.
/// A drain ends with any frame from another gateway, and resume_keyframe judges whether that needs a keyframe.
/// Returns null if there is none.
const OutcomeRow* find_resume(const SessionRecords& session, const GroupRecords& group, Interruption interruption) {
  bool has_keyframe = false;
  for (const OutcomeRow& outcome : session.find_outcomes_since(interruption.interval.begin)) {
    const CapturedRow* frame = session.find_frame(outcome.frame_index);
    if (frame == nullptr || frame->capture_time < interruption.interval.begin) continue;
    if (frame->is_keyframe && outcome.is_decoded && outcome.gateway != interruption.gateway) {
      // A paused client can only decode its keyframe late, and then resumes with the next frame that it shows.
      has_keyframe |=
          outcome.is_shown || has_fault(group.faults, {Action::pause_clients}, {frame->capture_time, outcome.time});
    }
    const bool has_drained = interruption.is_drain && outcome.gateway != interruption.gateway;
    if (outcome.is_shown && (has_keyframe || has_drained || frame->capture_time >= interruption.interval.end))
      return &outcome;
  }
  return nullptr;
}

/// Returns when the screen next changed after the last picture from before `time`, or kEndOfTime.
Duration find_unshown_change_time(const RunRecords& run, const SessionRecords& session, Duration time) {
  const std::vector<Picture> pictures = list_pictures(run, session);
  const auto next = std::partition_point(pictures.begin() + 1, pictures.end(),
                                         [&](const Picture& picture) { return picture.shown.begin < time; });
  const Duration stale_time = std::prev(next)->stale_time;
  return stale_time == kEndOfTime ? kEndOfTime
                                  : stale_time - run.get_group(session).link.get_settings(stale_time).delay;
}

/// Returns when the session last showed a frame in `interval`, or else its begin.
Duration find_last_show_time(const SessionRecords& session, Interval interval) {
  Duration time = interval.begin;
  for (const OutcomeRow& outcome : select_rows(session.outcomes, interval, &OutcomeRow::time)) {
    if (outcome.is_shown) time = outcome.time;
  }
  return time;
}

/// Returns whether the screen does not change in `interval`, and the client shows it by the end. No frame is then due.
bool is_screen_static(const RunRecords& run, const SessionRecords& session, Interval interval) {
  if (interval.get_length() == 0s ||
      !std::ranges::all_of(select_rows(session.captured, interval, &CapturedRow::capture_time),
                           &CapturedRow::is_static)) {
    return false;
  }
  return std::ranges::any_of(list_pictures(run, session), [&](const Picture& picture) {
    return picture.shown.intersects({interval.end, interval.end}) && picture.stale_time >= interval.end;
  });
}

/// Returns the end of the first period of `limit`, from `start_time` on, that no exemption of `clause` interrupts. A
/// further fault of `failed_gateway` itself is none. Returns kEndOfTime if there is no such period.
Duration compute_resume_deadline(const CheckContext& context, const SessionRecords& session, Clause clause,
                                 Duration start_time, Duration limit, std::optional<GatewayId> failed_gateway) {
  std::vector<Interval> intervals;
  for (const Exemption& row : context.get_exemptions(session).get_rows()) {
    if (row.clause == clause && (!row.gateway || row.gateway != failed_gateway)) intervals.push_back(row.interval);
  }
  const IntervalSet exempt_periods(std::move(intervals));
  const auto add_limit = [&](Duration time) {
    return std::min(time + compute_resume_limit(context.run.get_group(session).link, time, limit), kEndOfTime);
  };
  Duration deadline = add_limit(start_time);
  for (const Interval& period : exempt_periods.find_intersecting({start_time, kEndOfTime})) {
    if (period.begin >= deadline) break;
    deadline = add_limit(period.end);
  }
  return deadline;
}

class ResumeChecker {
 public:
  ResumeChecker(const CheckContext& context, ClauseResult& result)
      : context_(context), run_(context.run), result_(result) {}

  /// A gray failure also hits the sessions that arrive during it, from their arrival.
  FaultRecovery check_failure(Interruption failure, Action action, bool is_gray) {
    FaultRecovery recovery{.time = failure.interval.begin,
                           .action = action,
                           .is_gray = is_gray,
                           .target = fmt::format("gateway {}", failure.gateway)};
    std::set<const SessionRecords*> interrupted_sessions;
    std::set<const SessionRecords*> moved_sessions;
    for (const AttachedSession& member : run_.gateways[failure.gateway].attached_sessions) {
      const Interval affected = member.interval.clip_to(failure.interval);
      if (is_gray ? affected.get_length() == 0s : !member.interval.contains(recovery.time)) continue;
      const auto sample_count = recovery.resume_times.get_sample_count();
      bool has_moved = false;
      for (const SessionRecords& monitor : member.session->get_monitors()) {
        has_moved |= check_monitor(monitor, {failure.gateway, {affected.begin, failure.interval.end}, failure.is_drain},
                                   recovery);
      }
      // A session that returns from a reroute meets a gray failure twice.
      const auto added_count = recovery.resume_times.get_sample_count() - sample_count;
      if (added_count > 0 && !interrupted_sessions.insert(member.session).second)
        recovery.repeated_sample_count += added_count;
      if (has_moved && moved_sessions.insert(member.session).second) ++recovery.moved_session_count;
    }
    return recovery;
  }

  FaultRecovery measure_endpoint_restart(std::size_t group_index, const Fault& fault) {
    FaultRecovery recovery{
        .time = fault.interval.begin, .action = fault.event->action, .target = run_.scenario.groups[group_index].name};
    for (const SessionRecords& session : run_.sessions) {
      if (!session.is_judged() || session.plan.group_index != group_index || session.attachments.empty()) continue;
      if (!Interval{session.attachments.front().interval.begin, session.plan.stop_time}.contains(fault.interval.end))
        continue;
      recovery.resume_times.add_delay(fault.interval.end, session.find_recovery_time(fault.interval.end));
    }
    return recovery;
  }

 private:
  /// Returns whether the monitor resumed on another gateway.
  bool check_monitor(const SessionRecords& session, Interruption interruption, FaultRecovery& recovery) {
    const OutcomeRow* resume = find_resume(session, run_.get_group(session), interruption);
    Duration resume_time = resume != nullptr ? resume->time : kEndOfTime;
    const bool has_moved = resume != nullptr && resume->gateway != interruption.gateway;
    Duration start_time = interruption.interval.begin;
    // A draining gateway streams until the session moves, so that interruption starts with its last frame, or with the
    // next change of a static screen.
    if (interruption.is_drain) {
      start_time = std::max(find_last_show_time(session, {start_time, resume_time}),
                            find_unshown_change_time(run_, session, resume_time));
      if (start_time == kEndOfTime) return false;
    }
    const Duration limit = recovery.is_gray ? promise::kMaxGrayResumeTime : promise::kMaxResumeTime;
    const Duration deadline =
        compute_resume_deadline(context_, session, Clause::resume_time, start_time, limit, interruption.gateway);
    if (resume_time > deadline && is_screen_static(run_, session, {interruption.interval.end, deadline})) {
      resume_time = find_last_show_time(session, {interruption.interval.end, deadline});
    }
    if (resume_time != kEndOfTime || session.plan.stop_time >= start_time + limit) {
      recovery.resume_times.add_delay(start_time, resume_time);
    }
    if (deadline == kEndOfTime && resume_time > start_time + limit) {
      ++result_.exempt_count;
      return has_moved;
    }
    result_.judge_timed_case(
        resume_time <= deadline,
        [&] { return context_.rig.explains_failure(session, {start_time, resume_time}, resume_time - deadline); },
        [&] {
          const std::string delay = fmt::format("resumed {:.3f} s", to_seconds(resume_time - recovery.time));
          return fmt::format("{} {} after {}{} of {} at {:.3f} s", run_.describe_session(session),
                             resume_time == kEndOfTime ? "never resumed" : delay,
                             recovery.is_gray ? "the gray failure that began with " : "",
                             get_enum_name(recovery.action), recovery.target, to_seconds(recovery.time));
        });
    return has_moved;
  }

  const CheckContext& context_;
  const RunRecords& run_;
  ClauseResult& result_;
};

/// A decoded frame from another gateway than the previous one.
struct GatewayChange {
  const OutcomeRow* previous = nullptr;
  const OutcomeRow* outcome = nullptr;
  Interval captured;        // From the previous frame to this one.
  Duration arrival_time{};  // The capture time of the first frame from the previous gateway.
  bool has_loss = false;    // A frame or a change of the screen between the two, or one of them, was not shown.
};

std::vector<GatewayChange> list_gateway_changes(const SessionRecords& session) {
  std::vector<GatewayChange> changes;
  GatewayChange change;
  for (const OutcomeRow& outcome : session.outcomes) {
    const CapturedRow* frame = session.find_frame(outcome.frame_index);
    if (frame == nullptr) continue;
    change.has_loss |= !outcome.is_shown && !frame->is_static();
    if (!(outcome.is_shown || outcome.is_decoded)) continue;
    change.outcome = &outcome;
    change.captured.end = frame->capture_time;
    const bool is_arrival = change.previous == nullptr || change.previous->gateway != outcome.gateway;
    if (is_arrival && change.previous != nullptr) changes.push_back(change);
    change = {.previous = &outcome,
              .captured = {frame->capture_time},
              .arrival_time = is_arrival ? frame->capture_time : change.arrival_time,
              .has_loss = !outcome.is_shown};
  }
  return changes;
}

/// When a keyframe is due after a change of gateway that kept the decoder's references.
struct KeyframeDuty {
  Duration start_time{};
  Duration limit = promise::kMaxResumeTime;
};

/// Returns the duty from the deaths and faults of over 300 ms that `change` has followed, and from the gray failures
/// unless it `is_temporary`.
std::optional<KeyframeDuty> find_fault_duty(const RunRecords& run, const SessionRecords& session,
                                            const GatewayChange& change, bool is_temporary) {
  const GatewayRecords& gateway = run.gateways[change.previous->gateway];
  // A fault that began after the new gateway had the frame has not caused the change.
  Duration change_time = change.outcome->time;
  for (const SendRow& send : session.find_sends(change.outcome->frame_index)) {
    if (send.gateway == change.outcome->gateway) change_time = std::min(change_time, send.enqueue_time);
  }
  std::optional<KeyframeDuty> duty;
  const auto add_fault = [&](Interval fault, Duration limit) {
    if (!fault.intersects({change.captured.begin, change_time}) || fault.get_length() <= promise::kMaxStall) return;
    // A fault that began before the session's arrival counts from that.
    const Duration start_time = std::max(fault.begin, change.arrival_time);
    if (!duty || start_time + limit < duty->start_time + duty->limit) duty = {start_time, limit};
  };
  for (const Fault& fault : gateway.faults) {
    if (!fault.permits_failover || fault.event->action == Action::drain_gateway) continue;
    // One cut of a gray failure has the limit of a lone one only if a reroute has followed it.
    const bool is_gray = fault.is_gray && change_time > fault.interval.begin + promise::kMaxReturnableFault;
    add_fault(fault.interval, is_gray ? promise::kMaxGrayResumeTime : promise::kMaxResumeTime);
  }
  for (const Interval& hang : gateway.hangs.get_intervals()) add_fault(hang, promise::kMaxResumeTime);
  for (const GrayFailure& failure : gateway.gray_failures) {
    if (!is_temporary) add_fault(failure.interval, promise::kMaxGrayResumeTime);
  }
  return duty;
}

void check_resume_keyframes(const CheckContext& context, const SessionRecords& session, ClauseResults& results) {
  const RunRecords& run = context.run;
  ClauseResult& result = results[Clause::resume_keyframe];
  const std::vector<GatewayChange> changes = list_gateway_changes(session);
  for (const GatewayChange& change : changes) {
    const OutcomeRow& outcome = *change.outcome;
    const GatewayId source = change.previous->gateway;
    const auto was_rerouted = [&](const GatewayChange& item) {
      return permits_reroute(run.gateways[item.previous->gateway],
                             {item.captured.begin - promise::kMaxResumeTime, item.outcome->time});
    };
    const auto is_return = [&](const GatewayChange& reroute, const GatewayChange& next) {
      return was_rerouted(reroute) && next.outcome->gateway == reroute.previous->gateway &&
             next.captured.begin - reroute.captured.end <= promise::kMaxRerouteTime;
    };
    const bool is_part_of_reroute = (&change != changes.data() && is_return(*(&change - 1), change)) ||
                                    (&change != &changes.back() && is_return(change, *(&change + 1)));
    std::optional<KeyframeDuty> duty = find_fault_duty(run, session, change, is_part_of_reroute);
    if (!duty && !is_part_of_reroute && change.has_loss) duty = {change.captured.end};
    if (!duty || session.find_frame(outcome.frame_index)->is_keyframe) {
      result.judge_case(true, [] { return std::string(); });
      continue;
    }
    // If the new gateway fails too, or an end restarts, the next one may be the first again.
    const Interval due_period{duty->start_time, duty->start_time + duty->limit};
    const bool has_next_fault =
        run.gateways[outcome.gateway].is_faulty(due_period) ||
        has_fault(run.get_group(session).faults, {Action::restart_clients, Action::restart_desktops},
                  {change.captured.end, due_period.end});
    const OutcomeRow* keyframe = find_resume(
        session, run.get_group(session),
        {has_next_fault ? static_cast<GatewayId>(run.gateways.size()) : source, {duty->start_time, kEndOfTime}});
    const Duration time = keyframe != nullptr ? keyframe->time : kEndOfTime;
    const Duration deadline =
        compute_resume_deadline(context, session, Clause::resume_time, duty->start_time, duty->limit, source);
    if (deadline == kEndOfTime && time > duty->start_time + duty->limit) {
      ++result.exempt_count;
      continue;
    }
    result.judge_timed_case(
        time <= deadline,
        [&] { return context.rig.explains_failure(session, {duty->start_time, time}, time - deadline); },
        [&] {
          return fmt::format(
              "{} changed from gateway {} to {} at frame {}, which is no keyframe, and showed none by {:.3f} s",
              run.describe_session(session), source, outcome.gateway, outcome.frame_index, to_seconds(deadline));
        });
  }
}

void check_keyframe_sizes(const CheckContext& context, const SessionRecords& session, ClauseResults& results) {
  const OutcomeRow* too_large = nullptr;
  for (const OutcomeRow& outcome : session.outcomes) {
    if (!outcome.is_shown && outcome.reason == LossReason::keyframe_too_large) too_large = &outcome;
  }
  // The user's keyframes need not fit an observer's link. `picture_age` judges those that the observer asks for.
  if (too_large != nullptr && session.plan.observed_session_id) {
    ++results[Clause::keyframe_size].exempt_count;
    return;
  }
  results[Clause::keyframe_size].judge_timed_case(
      too_large == nullptr,
      [&] { return context.rig.explains_interruption(session, {too_large->time, too_large->time}); },
      [&] {
        const CapturedRow* frame = session.find_frame(too_large->frame_index);
        const bool is_link_slow =
            frame != nullptr &&
            compute_available_capacity(context.run, session, frame->capture_time).to_mbps() < promise::kMinResumeMbps;
        return fmt::format("{} lost frame {} as keyframe_too_large at {:.3f} s{}",
                           context.run.describe_session(session), too_large->frame_index, to_seconds(too_large->time),
                           is_link_slow ? ", on a link under 4 Mbps" : "");
      });
}

/// Without this clause, a short session that never connects would keep every promise.
void check_start(const CheckContext& context, const SessionRecords& session, Duration time, ClauseResult& result) {
  const Interval remainder{time, session.plan.stop_time};
  const bool has_started =
      session.find_recovery_time(time) != kEndOfTime || is_screen_static(context.run, session, remainder);
  if (!has_started && compute_resume_deadline(context, session, Clause::session_start, time, promise::kMaxResumeTime,
                                              {}) == kEndOfTime) {
    ++result.exempt_count;
    return;
  }
  result.judge_timed_case(
      has_started,
      [&] {
        return context.rig.explains_failure(session, remainder, remainder.get_length() - promise::kMaxResumeTime);
      },
      [&] {
        return fmt::format("{} showed no frame from {:.3f} s to its end", context.run.describe_session(session),
                           to_seconds(time));
      });
}

}  // namespace

void check_keyframes(const CheckContext& context, const SessionRecords& session, ClauseResults& results) {
  check_keyframe_sizes(context, session, results);
  const Interval lifetime{session.plan.start_time, session.plan.stop_time};
  using enum ExemptionReason;
  const IntervalSet outages = context.get_exemptions(session).find_intervals(
      Clause::session_start, {}, {no_healthy_gateway, no_free_slot, endpoint_fault, link_below_promise});
  for (const SessionRecords& monitor : session.get_monitors()) {
    check_resume_keyframes(context, monitor, results);
    check_start(context, monitor, lifetime.begin, results[Clause::session_start]);
    for (const Interval& outage : outages.find_intersecting(lifetime)) {
      check_start(context, monitor, outage.end, results[Clause::session_start]);
    }
  }
}

std::vector<std::vector<FaultRecovery>> check_resumes(const CheckContext& context, ClauseResults& results) {
  const RunRecords& run = context.run;
  ResumeChecker checker(context, results[Clause::resume_time]);
  std::vector<std::vector<FaultRecovery>> recoveries(run.gateways.size() + 1);
  for (const GatewayId gateway : run.judged_gateways) {
    for (const Fault& fault : run.gateways[gateway].faults) {
      if (!fault.permits_failover || fault.is_gray) continue;
      recoveries[gateway].push_back(checker.check_failure(
          {gateway, fault.interval, fault.event->action == Action::drain_gateway}, fault.event->action, false));
    }
    for (const Interval& hang : run.gateways[gateway].hangs.get_intervals()) {
      recoveries[gateway].push_back(checker.check_failure({gateway, hang}, Action::pause_gateway, false));
    }
    for (const GrayFailure& failure : run.gateways[gateway].gray_failures) {
      recoveries[gateway].push_back(checker.check_failure({gateway, failure.interval}, failure.action, true));
    }
  }
  for (std::size_t index = 0; index < run.groups.size(); ++index) {
    for (const Fault& fault : run.groups[index].faults) {
      if (fault.event->action != Action::pause_clients)
        recoveries.back().push_back(checker.measure_endpoint_restart(index, fault));
    }
  }
  return recoveries;
}

}  // namespace vuora
