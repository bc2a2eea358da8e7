#include "lab/check/observer_exemptions.h"

#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

constexpr std::array kObserverPictureClauses{Clause::screen_refresh, Clause::resume_time, Clause::session_start,
                                             Clause::picture_age};

/// Returns the periods from a frame without `flag` until the capture of the next one with it.
IntervalSet find_periods_without(const SessionRecords& session, bool OutcomeRow::* flag) {
  std::vector<Interval> periods;
  for (const SessionRecords& monitor : session.get_monitors()) {
    bool is_open = false;
    for (const OutcomeRow& outcome : monitor.outcomes) {
      const CapturedRow* frame = monitor.find_frame(outcome.frame_index);
      if (frame == nullptr || frame->size_bytes == 0 || is_open == !(outcome.*flag)) continue;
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

/// An observer that needs a keyframe within the interval after a grant has to wait for its end. A period has one such
/// wait at its beginning, and one after each other exemption in it, so that further grants excuse no frozen picture.
void add_keyframe_waits(const SessionRecords& session, Clause clause, const IntervalSet& periods, ExemptionList& list) {
  // The next grant's keyframe is captured within this time.
  constexpr Duration kMaxAnswerDelay = 250ms;
  const bool is_share = clause == Clause::fair_share;
  const Duration max_wait = promise::kObserverKeyframeInterval + (is_share ? kMaxAnswerDelay : 0ms);
  const IntervalSet other_exemptions = list.find_intervals(clause);
  for (const ObserverGrantRow& grant : session.observer_grants) {
    const Interval interval{grant.time, grant.time + max_wait};
    for (const Interval& period : periods.find_intersecting(interval)) {
      // A grant that ends the period has made the observer wait for nothing.
      if (!is_share && period.begin <= grant.time && period.end <= grant.time + kMaxAnswerDelay) continue;
      std::vector start_times{period.begin};
      for (const Interval& other : other_exemptions.find_intersecting(period)) start_times.push_back(other.end);
      for (const Duration start_time : start_times) {
        if (start_time >= interval.end || start_time + max_wait <= interval.begin) continue;
        list.add_interval(clause, ExemptionReason::keyframe_interval,
                          period.clip_to(interval).clip_to({start_time, start_time + max_wait}));
      }
    }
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
  const IntervalSet undecoded_periods = find_periods_without(session, &OutcomeRow::is_decoded);
  for (const Clause clause : {Clause::fair_share, Clause::resume_time, Clause::session_start, Clause::picture_age}) {
    add_keyframe_waits(session, clause, undecoded_periods, list);
  }
  // A static screen's only frame may be late, and then needs a grant although it was decoded.
  add_keyframe_waits(session, Clause::screen_refresh, find_periods_without(session, &OutcomeRow::is_shown), list);
  add_missing_outcomes(session, run.get_group(session), session.plan.stop_time < user.stop_time, list);
}

}  // namespace vuora
