#include "lab/check/observer_exemptions.h"

#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

constexpr std::array kObserverPictureClauses{Clause::screen_refresh, Clause::resume_time, Clause::session_start,
                                             Clause::picture_age};

/// Returns the periods from a frame that was not decoded until the capture of the next one that was.
IntervalSet find_undecoded_periods(const SessionRecords& session) {
  std::vector<Interval> periods;
  for (const SessionRecords& monitor : session.get_monitors()) {
    bool is_open = false;
    for (const OutcomeRow& outcome : monitor.outcomes) {
      const CapturedRow* frame = monitor.find_frame(outcome.frame_index);
      if (frame == nullptr || frame->size_bytes == 0 || is_open == !outcome.is_decoded) continue;
      is_open = !is_open;
      if (is_open) {
        periods.push_back({frame->capture_time, kEndOfTime});
      } else {
        periods.back().end = frame->capture_time;
      }
    }
  }
  return IntervalSet(std::move(periods));
}

/// An observer that needs a keyframe within the interval after a grant has to wait for its end. One that keeps decoding
/// has no exemption.
void add_keyframe_waits(const SessionRecords& session, ExemptionList& list) {
  // The next grant's keyframe is captured within this time.
  constexpr Duration kMaxAnswerDelay = 250ms;
  const IntervalSet undecoded_periods = find_undecoded_periods(session);
  for (const ObserverGrantRow& grant : session.observer_grants) {
    const Interval interval{grant.time, grant.time + promise::kObserverKeyframeInterval};
    for (const Interval& period : undecoded_periods.find_intersecting(interval)) {
      list.add_interval(Clause::fair_share, ExemptionReason::keyframe_interval,
                        period.clip_to({interval.begin, interval.end + kMaxAnswerDelay}));
      // A grant that ends the period has made the observer wait for nothing.
      if (period.begin <= interval.begin && period.end <= interval.begin + kMaxAnswerDelay) continue;
      for (const Clause clause : kObserverPictureClauses) {
        list.add_interval(clause, ExemptionReason::keyframe_interval, period.clip_to(interval));
      }
    }
    // A static screen's only frame may be late, and then needs a grant although it was decoded.
    list.add_interval(Clause::screen_refresh, ExemptionReason::keyframe_interval, interval);
  }
}

/// A desktop admits its observers only once its user's video has started.
void add_join_delays(const ExemptionList& user_list, Duration user_start_time, ExemptionList& list) {
  list.add_interval(Clause::session_start, ExemptionReason::user_interrupted,
                    {user_start_time, user_start_time + promise::kMaxResumeTime});
  const IntervalSet outages = user_list.find_intervals(
      Clause::session_start, {}, {ExemptionReason::no_healthy_gateway, ExemptionReason::endpoint_fault});
  for (const Interval& outage : outages.get_intervals()) {
    list.add_interval(Clause::session_start, ExemptionReason::user_interrupted,
                      {outage.end, std::min(outage.end + promise::kMaxResumeTime, kEndOfTime)});
  }
}

/// A client that leaves before its desktop gets no further outcome. One that is killed before its first outcome leaves
/// its successor no index to continue from.
void add_missing_outcomes(const SessionRecords& session, const GroupRecords& group, bool leaves_early,
                          ExemptionList& list) {
  const auto find_capture_time = [&](const OutcomeRow& outcome) {
    const CapturedRow* frame = session.find_frame(outcome.frame_index);
    return frame != nullptr ? frame->capture_time : 0s;
  };
  if (leaves_early) {
    const Duration last_time = session.outcomes.empty() ? 0s : find_capture_time(session.outcomes.back());
    list.add_interval(Clause::one_outcome, ExemptionReason::session_stopped, {last_time, kEndOfTime});
  }
  const Interval before_first{0s, session.outcomes.empty() ? kEndOfTime : find_capture_time(session.outcomes.front())};
  if (has_fault(group.faults, {Action::restart_clients}, before_first)) {
    list.add_interval(Clause::one_outcome, ExemptionReason::endpoint_fault, before_first);
  }
}

}  // namespace

void add_observer_exemptions(const RunRecords& run, const SessionRecords& session, const ExemptionList& user_list,
                             ExemptionList& list) {
  const std::optional<SessionId> user_id = session.plan.observed_session_id;
  if (!user_id) return;
  add_keyframe_waits(session, list);
  for (const Exemption& row : user_list.get_rows()) {
    const bool is_interruption =
        row.reason == ExemptionReason::endpoint_fault || row.reason == ExemptionReason::link_below_promise;
    if (is_interruption && std::ranges::count(kObserverPictureClauses, row.clause) > 0) {
      list.add_interval(row.clause, ExemptionReason::user_interrupted, row.interval);
    }
  }
  const SessionPlan& user = run.scenario.sessions[*user_id];
  for (const Clause clause : kObserverPictureClauses) {
    list.add_intervals(clause, ExemptionReason::user_interrupted,
                       run.groups[user.group_index].link.get_outages().get_intervals());
  }
  add_join_delays(user_list, user.start_time, list);
  add_missing_outcomes(session, run.get_group(session), session.plan.stop_time < user.stop_time, list);
}

}  // namespace vuora
