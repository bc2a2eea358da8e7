#include "lab/check/pictures.h"

namespace vuora {
namespace {

/// A shorter time between two captures is the frame interval of a screen in motion.
constexpr Duration kMinStaticTime = 100ms;

/// Returns when the screen next changed after `frame`, or kEndOfTime.
Duration find_next_change_time(const GroupRecords& group, const SessionRecords& session, const CapturedRow& frame) {
  const std::span<const CapturedRow> later_ticks(&frame + 1, session.captured.data() + session.captured.size());
  const auto next = std::ranges::find_if_not(later_ticks, &CapturedRow::is_static);
  const Interval unchanged{frame.capture_time, next == later_ticks.end() ? kEndOfTime : next->get_change_time()};
  if (unchanged.get_length() < kMinStaticTime) return unchanged.end;
  // A tick that waits for a grant counts as captured, even if the desktop does not record it.
  for (const Fault& fault : group.faults) {
    if (fault.event->action == Action::restart_desktops && unchanged.contains(fault.interval.end)) {
      return fault.interval.end;
    }
  }
  return std::min(unchanged.end, unchanged.begin + group.max_change_interval);
}

}  // namespace

std::vector<Picture> list_pictures(const RunRecords& run, const SessionRecords& session) {
  const GroupRecords& group = run.get_group(session);
  const auto add_delay = [&](Duration time) {
    return std::min(time + group.link.get_settings(time).delay, kEndOfTime);
  };
  const Interval lifetime{session.plan.start_time, session.plan.stop_time};
  std::vector<Picture> pictures{{.shown = lifetime, .stale_time = add_delay(lifetime.begin)}};
  for (const OutcomeRow& outcome : session.outcomes) {
    const CapturedRow* frame = session.find_frame(outcome.frame_index);
    if (!outcome.is_shown || frame == nullptr || outcome.time >= lifetime.end) continue;
    pictures.back().shown.end = outcome.time;
    const Duration change_time = find_next_change_time(group, session, *frame);
    const Duration unchanged_time = change_time - frame->capture_time;
    pictures.push_back({.frame = frame,
                        .gateway = outcome.gateway,
                        .shown = {outcome.time, lifetime.end},
                        .stale_time = add_delay(change_time),
                        .static_time = unchanged_time >= kMinStaticTime ? unchanged_time : 0s});
  }
  return pictures;
}

std::vector<Picture> list_all_pictures(const RunRecords& run, const SessionRecords& session) {
  std::vector<Picture> pictures;
  for (const SessionRecords& monitor : session.get_monitors()) {
    std::ranges::copy(list_pictures(run, monitor), std::back_inserter(pictures));
  }
  return pictures;
}

}  // namespace vuora
