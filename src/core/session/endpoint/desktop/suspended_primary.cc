#include "core/session/endpoint/desktop/suspended_primary.h"

#include "core/session/endpoint/desktop/reroute_trigger.h"

namespace vuora {
namespace {

// The client's answers to the probes show when the suspended gateway reaches it again.
constexpr Duration kRecoveryProbeInterval = 75ms;
// Random loss rarely takes this many consecutive probes or answers.
constexpr Duration kAnswerTimeout = 4 * kRecoveryProbeInterval;
// A late echo or two lost answers are a sign of a gray failure, whose verdict the return then awaits.
constexpr Duration kRelapseEchoDelay = 30ms;
constexpr Duration kRelapseAnswerGap = 5 * kRecoveryProbeInterval / 2;
// A stalled gateway has worked off its backlog by then.
constexpr Duration kMinReturnDelay = 250ms;
constexpr Duration kReturnDelaySpread = 500ms;
// Covers the repetition of a lost activation's echo.
constexpr Duration kEpochConfirmationTimeout = 100ms;
// A stall of kMaxLoneStall, and the intervals of the updates before and after it, are well within this time.
constexpr Duration kMaxReturnableFault = 800ms;
// A gray failure has its verdict by then.
constexpr Duration kGrayVerdictDelay = 3s;
// Leaves the return time to reach the client within kMaxRerouteDuration.
constexpr Duration kLatestReturnDelay = kMaxRerouteDuration - 1s;

}  // namespace

SuspendedPrimary::SuspendedPrimary(DesktopSideConnection& connection, MoveCause cause, double order, Timestamp now)
    : connection_(connection),
      cause_(cause),
      connection_id_(connection.get_attachment().value().get_connection_id()),
      return_delay_(kMinReturnDelay + from_seconds(to_seconds(kReturnDelaySpread) * order)),
      fault_start_time_(connection.get_echoes().get_echoed_time().value()),
      reroute_time_(now),
      probe_time_(now + kRecoveryProbeInterval),
      client_round_trip_(connection.get_attachment().value().client.round_trip.to_duration()) {
  if (cause != MoveCause::client_report) return;
  // The feedback in a checkpoint is as old as a round trip.
  const Timestamp delivery_time = std::max(get_delivery_time(), now - kMaxReturnableFault / 2);
  fault_start_time_ = std::min({fault_start_time_, delivery_time, get_status_time()}) - client_round_trip_;
}

MoveCause SuspendedPrimary::get_move_cause() const {
  if (connection_.get_echoes().has_failed()) return MoveCause::gateway_silent;
  if (connection_.is_closing()) {
    const bool is_stopping = connection_.get_received_close_reason() == CloseReason::gateway_stopping;
    return is_stopping ? MoveCause::drain : MoveCause::connection_closed;
  }
  return connection_.is_degraded() ? MoveCause::gateway_degraded : MoveCause::client_report;
}

void SuspendedPrimary::handle_primary_update(const SessionUpdate& update, Timestamp now) {
  if (!update.progress || update.client->highest_epoch < update.answered_epoch) return;
  is_keyframe_pending_ = update.progress->is_keyframe_pending;
  const bool has_contact = !update.progress->is_feedback_overdue && !update.client->is_silent;
  client_contact_time_ = has_contact ? std::min(client_contact_time_, now) : kNever;
}

void SuspendedPrimary::handle_echo(Timestamp now) {
  const std::optional<Timestamp> echoed_time = connection_.get_echoes().get_echoed_time();
  if (!connection_.is_overdue() && echoed_time > fault_start_time_) echo_time_ = std::min(echo_time_, now);
  if (echoed_time < unanswered_probe_time_) return;
  const Duration delay = now - std::exchange(unanswered_probe_time_, kNever);
  has_relapsed_ |= delay - connection_.get_clock().get_min_round_trip() >= kRelapseEchoDelay;
}

void SuspendedPrimary::handle_route_answer(const RouteAnswer& answer, Timestamp now) {
  has_relapsed_ |= answer_time_ && *answer_time_ < now - kRelapseAnswerGap;
  answer_time_ = now;
  is_primary_silent_ = answer.is_primary_silent;
}

Timestamp SuspendedPrimary::get_status_time() const {
  return connection_.get_update_time() - connection_.get_attachment().value().client.silence;
}

Timestamp SuspendedPrimary::get_delivery_time() const {
  return connection_.get_attachment().value().earliest_delivery_time;
}

bool SuspendedPrimary::has_recovered(const DesktopSideConnection& primary, Timestamp now) const {
  if (!connection_.reaches_counterpart() || connection_.is_overdue() || connection_.is_reported_failed(now) ||
      connection_.get_echoes().get_echoed_time() <= reroute_time_) {
    return false;
  }
  if (answer_time_ > now - kAnswerTimeout) return true;
  // A client that has not entered the new epoch answers no probe through this gateway.
  return !primary.is_epoch_confirmed() && get_status_time() > reroute_time_ &&
         (cause_ != MoveCause::client_report || get_delivery_time() > reroute_time_);
}

bool SuspendedPrimary::may_exceed_stall(Timestamp now) const {
  if (has_relapsed_ || connection_.is_degraded()) return true;
  // A stall ends with the first echo. The client's answer follows later.
  const bool has_stall_ended = cause_ == MoveCause::gateway_silent && echo_time_ != kNever &&
                               (was_recovered_ || now < echo_time_ + kAnswerTimeout + client_round_trip_);
  return (has_stall_ended ? echo_time_ : std::min(recovery_time_, now)) > fault_start_time_ + kMaxLoneStall;
}

bool SuspendedPrimary::is_fault_lasting(Timestamp now) const {
  if (was_recovered_ || now < fault_start_time_ + kMaxReturnableFault + client_round_trip_) return false;
  // While the client does not reach the new primary either, its own link or host may explain the missing answers.
  return connection_.is_overdue() || client_contact_time_ <= now - kAnswerTimeout - client_round_trip_;
}

bool SuspendedPrimary::is_primary_failing(const DesktopSideConnection& primary, Timestamp now) const {
  // A client that is cut off from the new primary still hears the previous one, and so reports no failure.
  if (!primary.is_epoch_confirmed())
    return get_status_time() >= reroute_time_ + client_round_trip_ + kEpochConfirmationTimeout;
  // Promise 5 requires the keyframe from the new primary, even if that stalls. Its failure moves the session anyway.
  if (is_awaiting_keyframe() || has_relapsed_) return false;
  return (client_contact_time_ == kNever && is_primary_silent_) ||
         std::max(primary.get_update_due_time(), primary.get_arrival_time()) <= now - kRerouteLateness;
}

SuspendedPrimary::Step SuspendedPrimary::poll_step(DesktopSideConnection& primary, Timestamp now) {
  if (!connection_.is_established() || !connection_.has_connection(connection_id_) ||
      connection_.get_echoes().has_failed()) {
    return Step::confirm_move;
  }
  connection_.mark_needed(now);
  if (now >= probe_time_) {
    probe_time_ = now + kRecoveryProbeInterval;
    if (!connection_.is_overdue()) {
      if (echo_time_ != kNever) unanswered_probe_time_ = std::min(unanswered_probe_time_, now);
      connection_.send_probe(now);
      connection_.send_end_to_end_message(EndToEndChannel::control, RouteProbe{});
    }
  }
  recovery_time_ = has_recovered(primary, now) ? std::min(recovery_time_, now) : kNever;
  has_relapsed_ |= was_recovered_ && recovery_time_ == kNever && (answer_time_ || connection_.is_overdue());
  was_recovered_ |= recovery_time_ != kNever;
  if (may_exceed_stall(now) && !std::exchange(is_keyframe_requested_, true)) return Step::request_keyframe;
  if (connection_.is_degraded()) {
    // The session stays unless its new gateway proves to be no better, as when all hosts are slow.
    const bool is_primary_impaired = primary.is_impaired(now) || !primary.is_epoch_confirmed();
    if (is_primary_impaired && recovery_time_ != kNever && primary.is_degraded()) return Step::force_return;
    if (now < reroute_time_ + kLatestReturnDelay - kReturnDelaySpread) return Step::wait;
    if (!is_primary_impaired) return Step::confirm_move;
    if (recovery_time_ != kNever) return Step::force_return;
  }
  if (recovery_time_ != kNever) return poll_return(primary, now);
  return is_fault_lasting(now) || now >= reroute_time_ + kLatestReturnDelay ? Step::confirm_move : Step::wait;
}

SuspendedPrimary::Step SuspendedPrimary::poll_return(DesktopSideConnection& primary, Timestamp now) {
  if (is_primary_failing(primary, now) || now >= reroute_time_ + kLatestReturnDelay) return Step::force_return;
  const Timestamp steady_time = has_relapsed_ ? reroute_time_ + kGrayVerdictDelay : recovery_time_;
  if (now < steady_time + return_delay_ || is_awaiting_keyframe()) return Step::wait;
  // The answer tells the suspended gateway where to take over.
  if (std::exchange(progress_request_time_, std::min(progress_request_time_, now)) == kNever) primary.send_probe(now);
  if (primary.get_echoes().get_echoed_time() < progress_request_time_) return Step::wait;
  return client_contact_time_ != kNever ? Step::return_session : Step::force_return;
}

}  // namespace vuora
