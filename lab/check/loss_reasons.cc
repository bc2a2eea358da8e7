#include "lab/check/loss_reasons.h"

#include <optional>

#include "lab/check/keyframe_fit.h"
#include "lab/check/move_checks.h"
#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

/// A node may give up this much before the deadline, besides its clock uncertainty, to allow for its own timers.
constexpr Duration kDeadlineMargin = 10ms;
/// Clocks that do not agree leave a frame's age uncertain by up to a round trip. A longer path adds only propagation
/// delay, which a client can tell from a queue.
constexpr Duration kMaxClockUncertainty = promise::kFrameDeadline / 2;
/// A client tells a longer route from a queue within this time.
constexpr Duration kRouteLearningTime = 3s;
/// A client has seen its link's queue empty once it has shown every frame within kMaxPromptAge for kPromptDuration.
constexpr Duration kMaxPromptAge = 20ms;
constexpr Duration kPromptDuration = 5s;
/// It then allows only for a route that has become shorter since its last echo.
constexpr Duration kMaxMeasuredUncertainty = 35ms;
/// A running client's newest measurement of the round trip started within this time.
constexpr Duration kMaxEchoAge = 250ms;
/// A desktop moves only to a gateway that has sent the client a datagram within this time.
constexpr Duration kMaxStandbySilence = 1s;

std::string_view require_fact(bool is_recorded, std::string_view contradiction) {
  return is_recorded ? std::string_view() : contradiction;
}

/// Returns the period in which a fault can have caused the loss: the session may still have been resuming from it.
Interval get_causal_interval(const LostFrame& loss) {
  return {loss.frame.capture_time - promise::kMaxResumeTime, loss.outcome.time};
}

bool was_discarded_for_reason(const LostFrame& loss) {
  return std::ranges::any_of(loss.session.find_sends(loss.frame.frame_index), [&](const SendRow& send) {
    return send.is_discarded && send.reason == loss.outcome.reason;
  });
}

bool has_reached_gateway(const LostFrame& loss) { return !loss.session.find_sends(loss.frame.frame_index).empty(); }

/// Returns whether a gateway sent any of the frame, or was killed before it could record that.
bool may_have_been_sent(const LostFrame& loss) {
  const std::span<const SendRow> sends = loss.session.find_sends(loss.frame.frame_index);
  if (sends.empty()) return loss.run.gateways[loss.outcome.gateway].may_lack_send_row(loss.frame.capture_time);
  return std::ranges::any_of(sends, [](const SendRow& send) { return send.first_send_time != kNoTime; });
}

/// A client that was paused at the capture last measured its route before that pause.
Duration find_route_measurement_time(const LostFrame& loss) {
  Duration time = loss.frame.capture_time;
  for (const Fault& fault : loss.run.get_group(loss.session).faults) {
    if (fault.event->action == Action::pause_clients && fault.interval.contains(loss.frame.capture_time)) {
      time = std::min(time, fault.interval.begin - kMaxEchoAge);
    }
  }
  return time;
}

/// Returns whether the client had measured the propagation delay of its current route before the frame's capture.
bool is_route_measured(const LostFrame& loss) {
  const GroupRecords& group = loss.run.get_group(loss.session);
  std::optional<Duration> end_time;  // Of a run of prompt frames.
  for (const OutcomeRow* outcome = &loss.outcome; outcome != loss.session.outcomes.data();) {
    const CapturedRow* frame = loss.session.find_frame((--outcome)->frame_index);
    if (frame == nullptr || frame->size_bytes == 0) continue;
    const Interval since_capture{frame->capture_time, loss.outcome.time};
    const auto [min_delay, max_delay] = group.link.find_delay_range(since_capture);
    if (min_delay != max_delay || outcome->gateway != loss.outcome.gateway ||
        has_fault(group.faults, {Action::restart_clients}, since_capture)) {
      return false;
    }
    if (!outcome->is_shown || outcome->time - frame->capture_time - min_delay > kMaxPromptAge) {
      end_time.reset();
    } else if (!end_time) {
      end_time = outcome->time;
    } else if (*end_time - outcome->time >= kPromptDuration) {
      return true;
    }
  }
  return false;
}

/// Returns the shortest round trip that the real network between two hosts has added to the session's frames so far.
/// Both endpoints are on one host, so a frame crosses that network in each direction.
Duration measure_host_round_trip(const LostFrame& loss) {
  if (loss.session.host_index == loss.run.gateways[loss.outcome.gateway].host_index) return {};
  const LinkHistory& link = loss.run.get_group(loss.session).link;
  std::optional<Duration> round_trip;
  for (const OutcomeRow& outcome : std::span(loss.session.outcomes.data(), &loss.outcome)) {
    const CapturedRow* frame = loss.session.find_frame(outcome.frame_index);
    const std::span<const SendRow> sends = loss.session.find_sends(outcome.frame_index);
    if (frame == nullptr || !outcome.is_shown || sends.size() != 1 || sends.front().gateway != loss.outcome.gateway)
      continue;
    const Interval transit{frame->capture_time, outcome.time};
    const Duration gateway_time = sends.front().last_send_time - sends.front().enqueue_time;
    const Duration sample = transit.get_length() - gateway_time - link.find_delay_range(transit).maximum;
    round_trip = std::min(round_trip.value_or(sample), sample);
  }
  return std::max(round_trip.value_or(0s), Duration{});
}

/// Returns whether the frame's age beyond the propagation delay was near the deadline.
bool has_deadline_passed(const LostFrame& loss) {
  const LinkHistory& link = loss.run.get_group(loss.session).link;
  const Duration min_delay =
      link.find_delay_range({loss.frame.capture_time - kRouteLearningTime, loss.outcome.time}).minimum;
  const Duration max_delay = link.find_delay_range({find_route_measurement_time(loss), loss.outcome.time}).maximum;
  const Duration jitter =
      std::max(link.get_settings(loss.frame.capture_time).jitter, link.get_settings(loss.outcome.time).jitter);
  const Duration remaining_time = promise::kFrameDeadline - kDeadlineMargin - (2 * jitter) -
                                  (loss.outcome.time - loss.frame.capture_time - min_delay);
  const auto is_within_uncertainty = [&](Duration host_round_trip) {
    if (remaining_time > std::min((2 * max_delay) + host_round_trip, kMaxClockUncertainty)) return false;
    return remaining_time <= kMaxMeasuredUncertainty || !is_route_measured(loss);
  };
  return is_within_uncertainty({}) || is_within_uncertainty(measure_host_round_trip(loss));
}

bool has_relay_drop(const LostFrame& loss) {
  const auto drop = std::ranges::lower_bound(loss.session.drops, loss.frame.capture_time, {}, &RelayDropRow::time);
  return drop != loss.session.drops.end() && drop->time <= loss.outcome.time;
}

bool has_socket_overflow(const LostFrame& loss) {
  return std::ranges::any_of(loss.session.ledger, [](const LedgerRow& row) {
    return row.get_cause() == "client_socket_overflow" && row.traffic.datagram_count > 0;
  });
}

/// Returns whether a later frame that does not depend on this one was captured in time to replace it.
bool has_replacement(const LostFrame& loss) {
  const CapturedRow* end = loss.session.captured.data() + loss.session.captured.size();
  for (const CapturedRow& later : std::span(&loss.frame + 1, end)) {
    if (later.capture_time > loss.outcome.time) break;
    if (later.monitor_id != loss.frame.monitor_id) continue;
    if (later.size_bytes > 0 && later.reference_index < loss.frame.frame_index) return true;
  }
  return false;
}

/// Returns whether the gateway that had the frame failed. A frame that reached none belongs to that of its
/// monitor's previous frame.
bool has_gateway_fault(const LostFrame& loss) {
  const SessionRecords& session = loss.session.get_monitor(loss.frame);
  const Interval interval = get_causal_interval(loss);
  const auto has_failed = [&](const auto& row) { return loss.run.gateways[row.gateway].has_failed(interval); };
  if (has_reached_gateway(loss)) return std::ranges::any_of(session.find_sends(loss.frame.frame_index), has_failed);

  const auto next_send = std::ranges::upper_bound(session.sends, loss.frame.frame_index, {}, &SendRow::frame_index);
  Duration earliest_move_time = interval.begin;
  if (next_send != session.sends.begin()) {
    if (has_failed(*std::prev(next_send))) return true;
    earliest_move_time = std::max(earliest_move_time, std::prev(next_send)->enqueue_time);
  }
  // A gateway that fails just after a session moved to it records no frame. It has sent the session datagrams, though,
  // and the next gateway discards every frame before a keyframe.
  const CapturedRow* next_frame =
      next_send != session.sends.end() ? session.find_frame(next_send->frame_index) : nullptr;
  if (next_frame != nullptr && !next_frame->is_keyframe && !next_send->is_discarded) return false;
  const Interval connected{earliest_move_time - kMaxStandbySilence, interval.end};
  return std::ranges::any_of(select_rows(loss.session.wire, connected, &WireRow::time), has_failed);
}

/// A reroute may end before the new gateway has recorded any other frame than resent ones.
bool has_resent_frame(const LostFrame& loss) {
  const Interval resend_period{loss.frame.capture_time - promise::kFrameDeadline, loss.outcome.time};
  const auto is_resent = [&](const SendRow& send) {
    return send.is_resent && (send.frame_index == loss.frame.frame_index || resend_period.contains(send.enqueue_time));
  };
  const Interval capture_period{resend_period.begin - promise::kFrameDeadline, resend_period.end};
  return std::ranges::any_of(select_rows(loss.session.captured, capture_period, &CapturedRow::capture_time),
                             [&](const CapturedRow& frame) {
                               return std::ranges::any_of(loss.session.find_sends(frame.frame_index), is_resent);
                             });
}

/// Returns whether a reroute may have gone to a standby that failed before it could record a frame.
bool has_failed_reroute(const LostFrame& loss) {
  const Interval interval{loss.frame.capture_time - promise::kFrameDeadline, loss.outcome.time};
  return std::ranges::any_of(loss.session.attachments, [&](const Attachment& attachment) {
    const auto is_failed_standby = [&](const WireRow& row) {
      return row.gateway != attachment.gateway && loss.run.gateways[row.gateway].is_faulty(interval);
    };
    const Interval connected{interval.begin - kMaxStandbySilence, interval.end};
    return attachment.interval.contains(loss.frame.capture_time) &&
           permits_reroute(loss.run.gateways[attachment.gateway], interval) &&
           std::ranges::any_of(select_rows(loss.session.wire, connected, &WireRow::time), is_failed_standby);
  });
}

bool has_moved(const LostFrame& loss) {
  const Interval interval{loss.frame.capture_time - promise::kMaxResumeTime,
                          loss.outcome.time + promise::kMaxResumeTime};
  if (has_resent_frame(loss) || has_failed_reroute(loss)) return true;
  return std::ranges::any_of(loss.session.attachments, [&](const Attachment& attachment) {
    return interval.contains(attachment.interval.end) ||
           has_fault(loss.run.gateways[attachment.gateway].faults, {Action::drain_gateway}, get_causal_interval(loss));
  });
}

/// A restart explains the frames until the next one that is shown, however long another outage delays that.
bool has_endpoint_fault(const LostFrame& loss, Action action) {
  const auto earlier_outcomes = std::span(loss.session.outcomes.data(), &loss.outcome);
  const auto shown = std::find_if(earlier_outcomes.rbegin(), earlier_outcomes.rend(), [&](const OutcomeRow& outcome) {
    return outcome.is_shown && outcome.monitor_id == loss.frame.monitor_id;
  });
  const CapturedRow* frame = shown != earlier_outcomes.rend() ? loss.session.find_frame(shown->frame_index) : nullptr;
  return has_fault(loss.run.get_group(loss.session).faults, {action},
                   {frame != nullptr ? frame->capture_time : 0s, loss.outcome.time});
}

bool has_connection_fault(const LostFrame& loss) {
  const GroupRecords& group = loss.run.get_group(loss.session);
  const Interval interval = get_causal_interval(loss);
  return loss.run.links[loss.session.plan.link_index].degradations.intersects(interval) ||
         has_fault(group.faults, {Action::pause_clients, Action::restart_clients, Action::restart_desktops},
                   interval) ||
         has_gateway_fault(loss);
}

/// Returns whether the frames before and after this one went to one gateway, with no fault in between.
bool was_attached(const LostFrame& loss) {
  const auto surrounds_frame = [&](const Attachment& attachment) {
    return Interval{attachment.interval.begin, attachment.last_frame_time}.contains(loss.frame.capture_time);
  };
  return std::ranges::any_of(loss.session.attachments, surrounds_frame) && !has_connection_fault(loss);
}

std::string_view find_transit_contradiction(const LostFrame& loss) {
  if (!may_have_been_sent(loss)) return "no gateway sent it";
  if (loss.outcome.reason == LossReason::late) {
    return require_fact(has_deadline_passed(loss), "its deadline was not near");
  }
  if (loss.outcome.reason == LossReason::network_loss) {
    return require_fact(has_relay_drop(loss), "the relay dropped none of the session's datagrams meanwhile");
  }
  return require_fact(has_socket_overflow(loss), "the ledger has no overflow for the session");
}

}  // namespace

std::string_view find_contradiction(const LostFrame& loss) {
  const LossReason reason = loss.outcome.reason;
  if (loss.frame.is_skipped && reason == LossReason::encoder_dropped) return {};
  if (loss.frame.size_bytes == 0) return require_fact(reason == LossReason::encoder_skipped, "the encoder skipped it");
  if (loss.outcome.is_decoded && reason != LossReason::late) return "it was decoded";
  switch (reason) {
    case LossReason::authentication_failed:
      return "nothing changes a payload in the lab";
    case LossReason::encoder_dropped:
    case LossReason::encoder_skipped:
      return "the encoder produced it";
    case LossReason::frame_too_large:
      return require_fact(loss.frame.size_bytes > promise::kMaxFrameBytes, "its size is within the limit");
    case LossReason::reference_lost:
      return require_fact(!loss.has_reference, "it is a keyframe or its reference was decoded");
    case LossReason::deadline_expired:
      return require_fact(was_discarded_for_reason(loss) || (!has_reached_gateway(loss) && has_deadline_passed(loss)),
                          "it expired in no queue");
    case LossReason::shed:  // The desktop sheds too, when its own queue is full.
      return require_fact(was_discarded_for_reason(loss) || !has_reached_gateway(loss), "its gateway did not shed it");
    case LossReason::superseded:
      return require_fact(was_discarded_for_reason(loss) && has_replacement(loss), "no later frame replaced it");
    case LossReason::keyframe_too_large:
      if (!was_discarded_for_reason(loss) || !loss.frame.is_keyframe) return "no gateway refused it as a keyframe";
      return require_fact(!can_cross_link(loss.run, loss.session, loss.frame), "its link had the capacity for it");
    case LossReason::late:
    case LossReason::network_loss:
    case LossReason::client_socket_overflow:
      return find_transit_contradiction(loss);
    case LossReason::no_gateway:
      return require_fact(!has_reached_gateway(loss) && !was_attached(loss), "the session had a gateway");
    case LossReason::gateway_failed:
      return require_fact(has_gateway_fault(loss), "the session's gateway had no fault");
    case LossReason::session_moved:
      return require_fact(has_moved(loss), "the session did not move");
    case LossReason::desktop_restarted:
      return require_fact(has_endpoint_fault(loss, Action::restart_desktops), "the desktop did not restart");
    case LossReason::client_restarted:
      return require_fact(has_endpoint_fault(loss, Action::restart_clients), "the client did not restart");
    case LossReason::session_closed:
      return require_fact(loss.outcome.time >= loss.session.plan.stop_time, "the session was open");
    case LossReason::connection_lost:
      return require_fact(has_connection_fault(loss), "nothing interrupted the session's connections");
    case LossReason::unknown:
      break;
  }
  return "that names no cause";
}

}  // namespace vuora
