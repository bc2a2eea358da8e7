#include "lab/check/picture_checks.h"

#include <fmt/core.h>

#include "lab/check/pictures.h"
#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

/// Judges a session that showed no frame, whatever its link. Returns false if it had no healthy gateway for 5 s.
bool check_empty_screen(const CheckContext& context, const SessionRecords& session, ClauseResult& result) {
  using enum ExemptionReason;
  const Interval lifetime{session.plan.start_time, session.plan.stop_time};
  const IntervalSet outages = context.get_exemptions(session).find_intervals(
      Clause::session_start, {}, {no_healthy_gateway, no_free_slot, endpoint_fault});
  const Duration healthy_time = lifetime.get_length() - outages.compute_overlap(lifetime);
  const Duration excess = healthy_time - promise::kMaxFirstPictureTime;
  if (excess < 0s) return false;
  result.judge_timed_case(
      false, [&] { return context.rig.explains_failure(session, lifetime, excess); },
      [&] {
        return fmt::format("{} never showed a frame, although it had a healthy gateway for {:.1f} s",
                           context.run.describe_session(session), to_seconds(healthy_time));
      });
  return true;
}

void check_picture_ages(const CheckContext& context, const SessionRecords& session, ClauseResult& result) {
  if (std::ranges::none_of(session.outcomes, &OutcomeRow::is_shown) && check_empty_screen(context, session, result))
    return;
  const IntervalSet exempt_periods = context.get_exemptions(session).find_intervals(Clause::picture_age);
  for (const Picture& picture : list_pictures(context.run, session)) {
    const Interval aging = picture.get_aging_period();
    const Duration exempt_time = exempt_periods.compute_overlap(aging);
    const Duration excess = aging.get_length() - exempt_time - promise::kMaxPictureAge;
    if (excess <= 0s && (aging.get_length() > promise::kMaxPictureAge || exempt_periods.contains(aging.end))) {
      ++result.exempt_count;
      continue;
    }
    result.judge_timed_case(
        excess <= 0s, [&] { return context.rig.explains_failure(session, aging, excess); },
        [&] {
          return fmt::format("{} had {} for {:.3f} s from {:.3f} s, of which {:.3f} s are exempt",
                             context.run.describe_session(session),
                             picture.frame != nullptr ? "an outdated picture" : "no picture",
                             to_seconds(aging.get_length()), to_seconds(aging.begin), to_seconds(exempt_time));
        });
  }
}

void check_screen_refreshes(const CheckContext& context, const SessionRecords& session, ClauseResult& result) {
  const IntervalSet exempt_periods = context.get_exemptions(session).find_intervals(Clause::screen_refresh);
  const LinkHistory& link = context.run.get_group(session).link;
  for (const OutcomeRow& outcome : session.outcomes) {
    const CapturedRow* frame = outcome.is_shown ? nullptr : session.find_frame(outcome.frame_index);
    if (frame == nullptr || frame->size_bytes == 0) continue;
    const std::span<const CapturedRow> later_ticks(frame + 1, session.captured.data() + session.captured.size());
    const auto next = std::ranges::find_if_not(later_ticks, &CapturedRow::is_static);
    const Interval wait{outcome.time, next == later_ticks.end() ? kEndOfTime : next->capture_time};
    if (wait.get_length() == 0s) continue;  // It was not the newest frame.
    const Duration limit = promise::kMaxRefreshTime + (2 * link.get_settings(outcome.time).delay);
    const Duration excess = wait.get_length() - exempt_periods.compute_overlap(wait) - limit;
    if (excess <= 0s && wait.get_length() > limit) {
      ++result.exempt_count;
      continue;
    }
    result.judge_timed_case(
        excess <= 0s, [&] { return context.rig.explains_failure(session, wait, excess); },
        [&] {
          return fmt::format(
              "{} lost its newest frame {} as {} at {:.3f} s, and its encoder made no other for {:.3f} s",
              context.run.describe_session(session), frame->frame_index, get_enum_name(outcome.reason),
              to_seconds(outcome.time), to_seconds(std::min(wait.end, session.plan.stop_time) - wait.begin));
        });
  }
}

}  // namespace

void check_pictures(const CheckContext& context, const SessionRecords& session, ClauseResults& results) {
  for (const SessionRecords& monitor : session.get_monitors()) {
    check_picture_ages(context, monitor, results[Clause::picture_age]);
    check_screen_refreshes(context, monitor, results[Clause::screen_refresh]);
  }
}

}  // namespace vuora
