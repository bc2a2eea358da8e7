#include "lab/check/resume_checks.h"

#include <fmt/core.h>

#include <map>

#include "lab/check/keyframe_fit.h"
#include "lab/check/pictures.h"
#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

/// A gateway's fault, drain or gray failure, as it hits one session.
struct Interruption {
  GatewayId gateway = 0;
  Interval interval;
};

/// Returns the outcome that ends `interruption`: a keyframe from another gateway, or any frame captured after its end.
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
    if (outcome.is_shown && (has_keyframe || frame->capture_time >= interruption.interval.end)) return &outcome;
  }
  return nullptr;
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
    for (const AttachedSession& member : run_.gateways[failure.gateway].attached_sessions) {
      const Interval affected = member.interval.clip_to(failure.interval);
      if (is_gray ? affected.get_length() == 0s : !member.interval.contains(recovery.time)) continue;
      bool has_moved = false;
      for (const SessionRecords& monitor : member.session->get_monitors()) {
        has_moved |= check_monitor(monitor, {failure.gateway, {affected.begin, failure.interval.end}}, recovery);
      }
      if (has_moved) ++recovery.moved_session_count;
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
    // A draining gateway streams until the session moves, so that interruption starts with its last frame.
    const Duration start_time = recovery.action == Action::drain_gateway
                                    ? find_last_show_time(session, {interruption.interval.begin, resume_time})
                                    : interruption.interval.begin;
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

void check_resume_keyframes(const CheckContext& context, const SessionRecords& session, ClauseResults& results) {
  const OutcomeRow* previous = nullptr;
  for (const OutcomeRow& outcome : session.outcomes) {
    const CapturedRow* frame = session.find_frame(outcome.frame_index);
    if (!(outcome.is_shown || outcome.is_decoded) || frame == nullptr) continue;
    if (previous != nullptr && previous->gateway != outcome.gateway) {
      results[Clause::resume_keyframe].judge_case(frame->is_keyframe, [&] {
        return fmt::format("{} changed from gateway {} to {} at frame {}, which is no keyframe",
                           context.run.describe_session(session), previous->gateway, outcome.gateway,
                           outcome.frame_index);
      });
    }
    previous = &outcome;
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
      recoveries[gateway].push_back(checker.check_failure({gateway, fault.interval}, fault.event->action, false));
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
