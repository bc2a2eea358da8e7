#include "core/session/endpoint/desktop/suspended_primary.h"

namespace vuora {
namespace {

// The suspended gateway's updates show when it reaches the client again.
constexpr Duration kRecoveryProbeInterval = 75ms;
// A stalled gateway has worked off its backlog by then.
constexpr Duration kMinReturnDelay = 250ms;
constexpr Duration kReturnDelaySpread = 500ms;
// Covers the repetition of a lost activation's echo.
constexpr Duration kEpochConfirmationTimeout = 100ms;
// A stall of kMaxLoneStall, and the intervals of the updates before and after it, are well within this time.
constexpr Duration kMaxReturnableFault = 800ms;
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
  // A checkpoint is as old as the update before it, and the feedback in it as old as a round trip.
  if (cause == MoveCause::client_report) {
    fault_start_time_ =
        std::min(fault_start_time_, connection.get_attachment().value().delivery_time) - client_round_trip_;
  }
}

MoveCause SuspendedPrimary::get_move_cause() const {
  if (connection_.get_echoes().has_failed()) return MoveCause::gateway_silent;
  if (connection_.is_closing()) {
    const bool is_stopping = connection_.get_received_close_reason() == CloseReason::gateway_stopping;
    return is_stopping ? MoveCause::drain : MoveCause::connection_closed;
  }
  return connection_.is_degraded() ? MoveCause::gateway_degraded : MoveCause::client_report;
}

void SuspendedPrimary::handle_primary_update(const SessionUpdate& update) {
  if (update.progress && update.client->highest_epoch >= update.answered_epoch) {
    is_keyframe_pending_ = update.progress->is_keyframe_pending;
  }
}

Timestamp SuspendedPrimary::get_status_time() const {
  return connection_.get_update_time() - connection_.get_attachment().value().client.silence;
}

bool SuspendedPrimary::has_recovered(Timestamp now) const {
  return connection_.reaches_counterpart() && get_status_time() > reroute_time_ && !connection_.is_overdue() &&
         connection_.get_echoes().get_echoed_time() > reroute_time_ && !connection_.is_reported_failed(now) &&
         (cause_ != MoveCause::client_report || connection_.has_delivered_since(reroute_time_));
}

SuspendedPrimary::Step SuspendedPrimary::poll_step(DesktopSideConnection& primary, Timestamp now) {
  if (!connection_.is_established() || !connection_.has_connection(connection_id_) ||
      connection_.get_echoes().has_failed()) {
    return Step::confirm_move;
  }
  connection_.mark_needed(now);
  if (now >= probe_time_) {
    probe_time_ = now + kRecoveryProbeInterval;
    if (!connection_.is_overdue()) connection_.send_probe(now);
  }
  recovery_time_ = has_recovered(now) ? std::min(recovery_time_, now) : kNever;
  was_recovered_ |= recovery_time_ != kNever;
  const bool is_long_fault =
      std::min(recovery_time_, now) > fault_start_time_ + kMaxLoneStall || connection_.is_degraded();
  if (is_long_fault && !std::exchange(is_keyframe_requested_, true)) {
    return Step::request_keyframe;
  }
  if (connection_.is_degraded()) {
    // The session stays unless its new gateway proves to be no better, as when all hosts are slow.
    const bool is_primary_impaired = primary.is_impaired(now) || !primary.is_epoch_confirmed();
    if (is_primary_impaired && recovery_time_ != kNever && primary.is_degraded()) return Step::return_session;
    if (now < reroute_time_ + kLatestReturnDelay - kReturnDelaySpread) return Step::wait;
    if (!is_primary_impaired) return Step::confirm_move;
    if (recovery_time_ != kNever) return Step::return_session;
  }
  // After a stall, loss on the client's link can delay the client's status at a gateway that echoes again.
  const bool has_stall_ended = cause_ == MoveCause::gateway_silent && !connection_.is_overdue() &&
                               connection_.get_echoes().get_echoed_time() > reroute_time_;
  if (!was_recovered_ && !has_stall_ended && now >= fault_start_time_ + kMaxReturnableFault + client_round_trip_)
    return Step::confirm_move;
  const bool is_overdue = now >= reroute_time_ + kLatestReturnDelay;
  if (recovery_time_ == kNever) return is_overdue ? Step::confirm_move : Step::wait;
  // A client that is cut off from the new primary still hears the previous one, and so reports no failure.
  const bool is_unreachable = !primary.is_epoch_confirmed() &&
                              get_status_time() >= reroute_time_ + client_round_trip_ + kEpochConfirmationTimeout;
  const bool is_due = now >= recovery_time_ + return_delay_ && !(is_keyframe_requested_ && is_keyframe_pending_);
  if (is_unreachable || is_overdue || (is_due && primary.get_update_time() > progress_request_time_))
    return Step::return_session;
  // The answer tells the suspended gateway where to take over.
  if (is_due && std::exchange(progress_request_time_, std::min(progress_request_time_, now)) == kNever)
    primary.send_probe(now);
  return Step::wait;
}

}  // namespace vuora
