#include "lab/check/move_checks.h"

#include <fmt/core.h>

#include "lab/check/pictures.h"
#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

/// A gateway with less than this rate for each unit of weight is overloaded, whatever its sessions offer just now.
constexpr WireRate kOverloadedShare = WireRate::from_mbps(4);
/// A gateway with at least this part of another's degradation is degraded alike.
constexpr double kAlikeDegradationFraction = 0.75;
/// A gateway with over this multiple of the mean session count may give sessions to one under the mean.
constexpr double kMaxSessionCountRatio = 1.1;
/// Such moves are paced, so an earlier one is a false failover.
constexpr Duration kMinExcessDuration = 60s;
/// A session that returns sooner to a gateway that it left by choice moves back and forth.
constexpr Duration kMinReturnTime = 30s;

/// Returns the part of its rate that `gateway` sent in the second before `time`.
double compute_wire_load(const RunRecords& run, GatewayId gateway, Duration time) {
  const Interval window{time - promise::kShareWindow, time};
  const WireRate usable_rate = run.get_usable_rate(gateway, time);
  const WireRate rate =
      std::min(usable_rate, run.gateways[gateway].compute_mean_pacing_rate(window).value_or(usable_rate));
  return run.gateways[gateway].sum_wire_bytes(window) / promise::kShareWindow / rate;
}

/// Returns the part of its rate that `gateway` needs at `time` to give each session kOverloadedShare.
double compute_weight_load(const RunRecords& run, GatewayId gateway, Duration time) {
  return kOverloadedShare * run.compute_load(gateway, time).total_weight / run.get_usable_rate(gateway, time);
}

bool is_more_loaded(const RunRecords& run, GatewayId source, GatewayId target, Duration time) {
  // Loads within the tolerance of a share are alike.
  const double alike_load = compute_wire_load(run, target, time) * (1 + promise::kShareTolerance);
  return compute_wire_load(run, source, time) > std::max(kMinSaturatedLoad, alike_load) ||
         compute_weight_load(run, source, time) > std::max(1.0, compute_weight_load(run, target, time));
}

double compute_mean_session_count(const RunRecords& run, Duration time) {
  double total_count = 0;
  int running_count = 0;
  for (GatewayId gateway = 0; gateway < run.gateways.size(); ++gateway) {
    if (has_fault(run.gateways[gateway].faults, {Action::kill_gateway, Action::drain_gateway}, {time, time})) continue;
    total_count += run.compute_load(gateway, time).session_count;
    ++running_count;
  }
  return total_count / std::max(running_count, 1);
}

bool has_excess_sessions(const RunRecords& run, GatewayId gateway, Duration time) {
  return run.compute_load(gateway, time).session_count > kMaxSessionCountRatio * compute_mean_session_count(run, time);
}

bool has_more_sessions(const RunRecords& run, GatewayId source, GatewayId target, Duration time) {
  return has_excess_sessions(run, source, time) &&
         run.compute_load(target, time).session_count < compute_mean_session_count(run, time);
}

bool is_more_degraded(const RunRecords& run, GatewayId source, GatewayId target, Duration time) {
  const Interval window{time - promise::kGrayWindow, time};
  return kAlikeDegradationFraction * run.gateways[source].compute_degradation(window) >
         run.gateways[target].compute_degradation(window);
}

bool may_have_rejoined(const GroupRecords& group, Interval interval) {
  const auto is_long = [](Interval outage) { return outage.get_length() >= promise::kConnectionTimeout; };
  return std::ranges::any_of(group.link.get_outages().find_intersecting(interval), is_long) ||
         std::ranges::any_of(group.faults, [&](const Fault& fault) {
           return fault.interval.intersects(interval) &&
                  (fault.event->action != Action::pause_clients || is_long(fault.interval));
         });
}

/// Returns whether a frame that was captured in `interval` was lost for a reason that no planned move gives.
bool has_failover_losses(const SessionRecords& session, Interval interval) {
  using enum LossReason;
  return std::ranges::any_of(session.find_outcomes_since(interval.begin), [&](const OutcomeRow& outcome) {
    if (outcome.is_shown ||
        (outcome.reason != gateway_failed && outcome.reason != connection_lost && outcome.reason != no_gateway))
      return false;
    const CapturedRow* frame = session.find_frame(outcome.frame_index);
    return frame != nullptr && frame->capture_time <= interval.end &&
           frame->capture_time >= interval.begin - kFrameDeadline;
  });
}

MoveEvidence find_move_cause(const RunRecords& run, const SessionRecords& session, const Attachment& source,
                             GatewayId target, Duration decision_delay = {}) {
  const Interval before{source.last_frame_time - promise::kMaxResumeTime, source.interval.end + decision_delay};
  const GatewayRecords& gateway = run.gateways[source.gateway];
  const auto is_failure = [&](const Fault& fault) {
    return fault.permits_failover && fault.event->action != Action::drain_gateway && fault.interval.intersects(before);
  };
  // The first pause or cut of a gray failure cannot be told from a lone one.
  const bool is_known_gray = gateway.has_gray_failure({before.begin, before.begin});
  const bool has_failed = std::ranges::any_of(
      gateway.faults, [&](const Fault& fault) { return is_failure(fault) && !(fault.is_gray && is_known_gray); });
  if (has_failed || gateway.hangs.compute_overlap(before) > promise::kMaxStall) return MoveEvidence::fault;
  if (has_fault(gateway.faults, {Action::drain_gateway}, before)) return MoveEvidence::drain;
  if (may_have_rejoined(run.get_group(session), before)) return MoveEvidence::rejoin;
  const auto has_evidence = [&](const auto& is_worse, Duration max_age) {
    const Duration earliest_time = std::max(source.interval.begin, source.last_frame_time - max_age);
    for (Duration time = before.end - 1ns; time > earliest_time; time -= 500ms) {
      if (is_worse(run, source.gateway, target, time)) return true;
    }
    return is_worse(run, source.gateway, target, earliest_time);
  };
  if (has_evidence(is_more_degraded, kMaxGrayDecisionTime)) return MoveEvidence::degraded;
  if (has_evidence(is_more_loaded, promise::kMaxResumeTime)) return MoveEvidence::load;
  const Duration excess_time = source.interval.end - kMinExcessDuration;
  if (excess_time > 0s && has_excess_sessions(run, source.gateway, excess_time) &&
      !has_failover_losses(session, {source.last_frame_time, source.interval.end}) &&
      has_evidence(has_more_sessions, promise::kMaxResumeTime)) {
    return MoveEvidence::count;
  }
  return MoveEvidence::none;
}

/// Returns the period in which a fault can have ended `source`.
Interval get_reroute_window(const Attachment& source) {
  return {std::max(source.interval.begin, source.last_frame_time - promise::kMaxResumeTime), source.interval.end};
}

bool has_interruption_over(const GatewayRecords& gateway, Interval interval, Duration length) {
  return std::ranges::any_of(gateway.interruptions.find_intersecting(interval),
                             [&](Interval interruption) { return interruption.get_length() > length; });
}

/// Returns whether attachment `index` began without the need for a keyframe: at a delta frame, after resent frames, or
/// on a static screen.
bool has_kept_references(const RunRecords& run, const SessionRecords& session, std::size_t index) {
  const Attachment& source = session.attachments[index - 1];
  const Attachment& target = session.attachments[index];
  const bool has_losses = has_failover_losses(session, {source.last_frame_time, source.interval.end});
  // A trace need not have a tick for a static screen. Only the return then tells a reroute from a failover.
  const bool has_return =
      index + 1 < session.attachments.size() && session.attachments[index + 1].gateway == source.gateway;
  const auto is_static_in_fault = [&](const CapturedRow& frame) {
    const GatewayRecords& gateway = run.gateways[source.gateway];
    return frame.is_static() ||
           (has_return && !permits_reroute(gateway, {get_reroute_window(source).begin, frame.capture_time}));
  };
  const CapturedRow* previous = nullptr;
  for (const CapturedRow& frame : select_rows(session.captured, {source.interval.begin, target.interval.begin + 1ns},
                                              &CapturedRow::capture_time)) {
    for (const SendRow& send : session.find_sends(frame.frame_index)) {
      if (send.gateway != target.gateway) continue;
      if (send.is_resent) return true;
      if (!has_losses && (!frame.is_keyframe || (previous != nullptr && is_static_in_fault(*previous)))) return true;
    }
    previous = &frame;
  }
  return false;
}

/// Returns whether a reroute began attachment `index`.
bool is_reroute(const RunRecords& run, const SessionRecords& session, std::size_t index) {
  const Attachment& source = session.attachments[index - 1];
  return permits_reroute(run.gateways[source.gateway], get_reroute_window(source)) &&
         has_kept_references(run, session, index);
}

/// Returns whether a small frame reached `source` so late that one of its workers may have stalled. That leaves no
/// silence on the wire, and the records cannot tell it from a late desktop.
bool may_have_worker_stall(const RunRecords& run, const SessionRecords& session, const Attachment& source) {
  constexpr std::uint32_t kMaxSmallFrameBytes = 16'000;
  if (run.status.kind != RunKind::real && !run.scenario.cluster.gateway_core_count) return false;
  const auto is_late = [&](const CapturedRow& frame) {
    return frame.size_bytes <= kMaxSmallFrameBytes &&
           std::ranges::any_of(session.find_sends(frame.frame_index), [&](const SendRow& send) {
             return send.gateway == source.gateway && !send.is_resent &&
                    send.enqueue_time - frame.capture_time > promise::kToleratedStall;
           });
  };
  const Interval window{source.last_frame_time - promise::kMaxStall, source.interval.end};
  return std::ranges::any_of(select_rows(session.captured, window, &CapturedRow::capture_time), is_late);
}

/// Returns whether attachment `index` had no frame later than a reroute may last.
bool is_brief(const SessionRecords& session, std::size_t index) {
  const Attachment& attachment = session.attachments[index];
  return attachment.last_frame_time - attachment.interval.begin <= promise::kMaxRerouteTime;
}

/// Returns whether a reroute began attachment `index`, and the session returned in time to the same process.
bool has_returned(const RunRecords& run, const SessionRecords& session, std::size_t index) {
  if (index == 0 || index + 1 >= session.attachments.size() || !is_brief(session, index)) return false;
  const Attachment& source = session.attachments[index - 1];
  return session.attachments[index + 1].gateway == source.gateway && is_reroute(run, session, index) &&
         !has_interruption_over(run.gateways[source.gateway], get_reroute_window(source),
                                promise::kMaxReturnableFault) &&
         !has_fault(run.gateways[source.gateway].faults, {Action::kill_gateway},
                    {source.last_frame_time, session.attachments[index].interval.end});
}

/// The same for a reroute that has not returned. It is a move, and needs a cause by the time that its return was due.
MoveEvidence find_reroute_cause(const RunRecords& run, const SessionRecords& session, std::size_t index) {
  const Attachment& target = session.attachments[index];
  if (is_brief(session, index)) {
    // No frame was due after the return, or the session had a cause to leave its new gateway too.
    const Duration return_time = target.interval.begin + promise::kMaxRerouteTime;
    const auto later_ticks = select_rows(session.captured, {return_time, kEndOfTime}, &CapturedRow::capture_time);
    const bool is_excused =
        index + 1 == session.attachments.size()
            ? session.plan.stop_time <= return_time ||
                  (!later_ticks.empty() && std::ranges::all_of(later_ticks, &CapturedRow::is_static))
            : find_move_cause(run, session, target, session.attachments[index + 1].gateway) != MoveEvidence::none;
    if (is_excused) return MoveEvidence::reroute;
  }
  return find_move_cause(run, session, session.attachments[index - 1], target.gateway, promise::kMaxRerouteTime);
}

/// Judges the changes of gateway that only resent frames show, because no new frame followed them.
void check_resent_frames(const CheckContext& context, const SessionRecords& session, ClauseResult& result) {
  const RunRecords& run = context.run;
  Duration judged_time = -kEndOfTime;
  for (const SendRow& send : session.sends) {
    const CapturedRow* frame = session.find_frame(send.frame_index);
    if (!send.is_resent || frame == nullptr || send.enqueue_time < judged_time + promise::kFrameDeadline) continue;
    const auto next = std::ranges::upper_bound(session.attachments, frame->capture_time, {},
                                               [](const Attachment& item) { return item.interval.begin; });
    if (next == session.attachments.begin()) continue;
    Attachment source = *std::prev(next);
    const bool has_attachment =
        source.gateway == send.gateway || (next != session.attachments.end() && next->gateway == send.gateway);
    if (has_attachment) continue;
    judged_time = send.enqueue_time;
    source.last_frame_time = frame->capture_time;
    source.interval.end = send.enqueue_time;
    const auto index = static_cast<std::size_t>(next - session.attachments.begin()) - 1;
    const bool is_return = index > 0 && session.attachments[index - 1].gateway == send.gateway &&
                           source.interval.get_length() <= promise::kMaxRerouteTime && is_reroute(run, session, index);
    result.judge_timed_case(
        is_return || permits_reroute(run.gateways[source.gateway], get_reroute_window(source)) ||
            find_move_cause(run, session, source, send.gateway) != MoveEvidence::none,
        [&] {
          return context.rig.explains_interruption(session, {frame->capture_time, send.enqueue_time}) ||
                 may_have_worker_stall(run, session, source);
        },
        [&] {
          return fmt::format("{} resent frames of gateway {} to {} at {:.3f} s, with no fault, stall or drain",
                             run.describe_session(session), source.gateway, send.gateway,
                             to_seconds(send.enqueue_time));
        });
  }
}

bool is_optional(MoveEvidence cause) {
  return cause == MoveEvidence::degraded || cause == MoveEvidence::load || cause == MoveEvidence::count;
}

Duration find_move_gap(std::span<const Picture> pictures, Duration move_time) {
  const auto next = std::ranges::partition_point(pictures, [&](const Picture& picture) {
    return picture.frame == nullptr || picture.frame->capture_time < move_time;
  });
  return std::prev(next)->get_frozen_time();
}

}  // namespace

bool permits_reroute(const GatewayRecords& gateway, Interval interval) {
  return has_interruption_over(gateway, interval, promise::kToleratedStall) || gateway.hangs.intersects(interval) ||
         gateway.has_gray_failure(interval) || has_fault(gateway.faults, {Action::kill_gateway}, interval);
}

std::vector<SessionMove> check_moves(const CheckContext& context, const SessionRecords& session,
                                     ClauseResults& results) {
  check_resent_frames(context, session, results[Clause::failover_cause]);
  if (session.attachments.size() < 2) return {};
  const RunRecords& run = context.run;
  std::vector<std::vector<Picture>> monitor_pictures;
  for (const SessionRecords& monitor : session.get_monitors()) monitor_pictures.push_back(list_pictures(run, monitor));
  std::vector<SessionMove> moves;
  for (std::size_t index = 1; index < session.attachments.size(); ++index) {
    const Attachment& source = session.attachments[index - 1];
    const GatewayId target = session.attachments[index].gateway;
    Duration gap{};
    for (const auto& pictures : monitor_pictures) gap = std::max(gap, find_move_gap(pictures, source.interval.end));
    MoveEvidence cause = find_move_cause(run, session, source, target);
    const bool was_forced =
        cause == MoveEvidence::drain || cause == MoveEvidence::rejoin ||
        has_fault(run.gateways[source.gateway].faults, {Action::kill_gateway}, get_reroute_window(source)) ||
        (cause == MoveEvidence::fault &&
         has_interruption_over(run.gateways[source.gateway], get_reroute_window(source), promise::kMaxStall));
    if (has_returned(run, session, index - 1) && !was_forced) continue;
    if (has_returned(run, session, index)) {
      const bool is_move =
          has_interruption_over(run.gateways[source.gateway], get_reroute_window(source), promise::kMaxStall);
      cause = is_move ? MoveEvidence::fault : MoveEvidence::reroute;
    } else if (cause == MoveEvidence::none && is_reroute(run, session, index)) {
      cause = find_reroute_cause(run, session, index);
    }
    if (cause == MoveEvidence::none && index > 1 && is_brief(session, index - 1) &&
        is_reroute(run, session, index - 1)) {
      // The session may have returned, and have left its first gateway again before the next frame.
      const Attachment& origin = session.attachments[index - 2];
      if (origin.gateway != target) cause = find_move_cause(run, session, origin, target, source.interval.get_length());
    }
    const bool is_required = !is_optional(cause) || run.gateways[source.gateway].has_gray_failure(source.interval);
    const bool is_reversal = !is_required && index > 1 && is_optional(moves.back().cause) &&
                             session.attachments[index - 2].gateway == target &&
                             source.interval.get_length() < kMinReturnTime;
    results[Clause::failover_cause].judge_timed_case(
        cause != MoveEvidence::none && !is_reversal,
        [&] {
          const bool may_be_return =
              index > 1 && session.attachments[index - 2].gateway == target && is_brief(session, index - 1);
          return context.rig.explains_interruption(session, {source.last_frame_time, source.interval.end}) ||
                 (may_have_worker_stall(run, session, source) && has_kept_references(run, session, index)) ||
                 (may_be_return && may_have_worker_stall(run, session, session.attachments[index - 2]));
        },
        [&] {
          return fmt::format(
              "{} moved from gateway {} to {} at {:.3f} s, {}", run.describe_session(session), source.gateway, target,
              to_seconds(source.interval.end),
              is_reversal ? fmt::format("which it had left {:.3f} s before", to_seconds(source.interval.get_length()))
                          : "with no fault or drain, and no more degradation or overload than there");
        });
    moves.push_back({cause, gap});
  }
  return moves;
}

}  // namespace vuora
