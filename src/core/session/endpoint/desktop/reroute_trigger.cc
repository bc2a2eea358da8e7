#include "core/session/endpoint/desktop/reroute_trigger.h"

namespace vuora {
namespace {

// The standby and the client are asked from this lateness on, so that their answers add no delay.
constexpr Duration kSuspicionLateness = 15ms;
// A standby that takes longer than this and a round trip may share the primary's stall.
constexpr Duration kMaxAnswerDelay = 10ms;
// The last probe follows a cut of 40 ms that began when the update was due.
constexpr int kPrimaryProbeCount = 3;
constexpr Duration kPrimaryProbeInterval = 13ms;
// The verdict of failure is then near, and the frames to resend have expired.
constexpr Duration kMaxRerouteLateness = 400ms;
constexpr Duration kRouteProbeInterval = 15ms;
// At the end of an outage of the client's own link, one probe can precede the primary's next datagram. A policer can
// pass two.
constexpr int kMinSilenceCount = 3;
constexpr int kMaxRouteProbeCount = 5;
// A gateway that keeps stalling is left as degraded, and a fleet that does so is not relieved by reroutes.
constexpr Duration kMinRerouteInterval = 4s;
constexpr Duration kMaxRerouteInterval = 64s;

}  // namespace

void RerouteTrigger::handle_primary_update(const SessionUpdate& update, Timestamp now) {
  const BatchDelays& delays = update.flow_control.batch_delays;
  lacks_cpu_time_ = delays.frame.milliseconds > 0 || delays.cursor.milliseconds > 0;
  if (!update.progress || !update.progress->is_feedback_overdue) {
    feedback_overdue_time_ = probe_time_ = kNever;
  } else if (feedback_overdue_time_ == kNever) {
    feedback_overdue_time_ = probe_time_ = now;
    probe_count_ = silence_count_ = 0;
  }
}

void RerouteTrigger::handle_reservation_answer(DesktopSideConnection& connection, const ReservationAnswer& answer,
                                               Timestamp now) {
  if (!request_ || request_->standby_handle != connection.get_parameters().id || request_->is_granted) return;
  const Duration delay = now - request_->send_time - connection.get_clock().get_min_round_trip();
  request_->is_granted = answer.is_granted && delay <= kMaxAnswerDelay;
  if (!answer.is_granted) return;
  // The slot may be the gateway's last, and a later failover may take it too.
  connection.get_reservation().record_request(MoveCause::gateway_silent, request_->send_time);
  connection.get_reservation().handle_answer(answer, now);
}

bool RerouteTrigger::handle_route_answer(const RouteAnswer& answer) {
  silence_count_ = answer.is_primary_silent ? silence_count_ + 1 : 0;
  return request_ || (answer.is_primary_silent && feedback_overdue_time_ != kNever);
}

void RerouteTrigger::reset_suspicion() {
  request_.reset();
  feedback_overdue_time_ = probe_time_ = poll_time_ = kNever;
  silence_count_ = 0;
}

DesktopSideConnection* RerouteTrigger::find_standby(const DesktopSideConnection& primary, Timestamp now) const {
  if (now < earliest_time_ || lacks_cpu_time_ || primary.has_stalled(now) ||
      connections_.get_policy().is_fleet_overloaded(now) || connections_.is_fleet_unsteady(now)) {
    return nullptr;
  }
  return connections_.find_connection([&](const DesktopSideConnection& connection) {
    return &connection != &primary && connection.is_ready(now) && !connection.is_impaired(now) &&
           !connection.has_stalled(now) && connection.get_reservation().get_state() != Reservation::State::requested;
  });
}

std::optional<RerouteTrigger::Decision> RerouteTrigger::poll_reroute(DesktopSideConnection& primary, Timestamp now) {
  poll_time_ = now;
  const Timestamp due_time = primary.get_update_due_time();
  const Duration lateness = now > due_time ? now - due_time : 0ns;
  const bool is_late = lateness >= kSuspicionLateness && lateness < kMaxRerouteLateness;
  if (!is_late && (feedback_overdue_time_ == kNever || now >= feedback_overdue_time_ + kMaxRerouteLateness)) {
    request_.reset();
    probe_time_ = kNever;
    return std::nullopt;
  }
  DesktopSideConnection* const standby = find_standby(primary, now);
  if (standby == nullptr) {
    probe_time_ = kNever;
    return std::nullopt;
  }
  if (is_late) {
    probe_time_ = kNever;
    if (!poll_silence(primary, *standby, lateness, now)) return std::nullopt;
  } else if (!poll_client_cut(primary, *standby, now)) {
    return std::nullopt;
  }
  start_backoff(now);
  return Decision{*standby, is_late ? MoveCause::gateway_silent : MoveCause::client_report};
}

bool RerouteTrigger::poll_silence(DesktopSideConnection& primary, DesktopSideConnection& standby, Duration lateness,
                                  Timestamp now) {
  // Without datagrams, one lost segment silences a healthy gateway for TCP's retransmission timeout.
  if (primary.get_ingest() == nullptr || !primary.get_ingest()->has_datagram_path()) return false;
  // The answer spares the link the frames that the primary has sent since its last update.
  if (!request_) standby.send_end_to_end_message(EndToEndChannel::control, RouteProbe{});
  const bool is_granted = poll_reservation(standby, MoveCause::gateway_silent, now);
  // A lost message delays the updates too, but the gateway then still acknowledges a probe.
  if (primary.get_arrival_time() > request_->send_time) return false;
  if (request_->primary_probe_count < kPrimaryProbeCount && now >= get_primary_probe_time()) {
    ++request_->primary_probe_count;
    primary.send_probe(now);
  }
  return is_granted && lateness >= kRerouteLateness && now >= get_silence_end_time(primary);
}

Timestamp RerouteTrigger::get_primary_probe_time() const {
  return request_->send_time + (request_->primary_probe_count * kPrimaryProbeInterval);
}

Timestamp RerouteTrigger::get_silence_end_time(const DesktopSideConnection& primary) const {
  return request_->send_time + primary.get_clock().get_min_round_trip() + (kRerouteLateness - kSuspicionLateness);
}

bool RerouteTrigger::poll_reservation(DesktopSideConnection& standby, MoveCause cause, Timestamp now) {
  if (!request_) {
    request_ = {.standby_handle = standby.get_parameters().id, .send_time = now};
    standby.send_message(ReservationRequest{{.cause = cause}});
  }
  return request_->standby_handle == standby.get_parameters().id && request_->is_granted == true &&
         now < request_->send_time + kReservationLifetime;
}

bool RerouteTrigger::poll_client_cut(DesktopSideConnection& primary, DesktopSideConnection& standby, Timestamp now) {
  if (now >= probe_time_) {
    probe_time_ = ++probe_count_ < kMaxRouteProbeCount ? now + kRouteProbeInterval : kNever;
    // The copy gives the client a datagram from a primary that waits for feedback.
    primary.send_end_to_end_message(EndToEndChannel::control, RouteProbe{});
    standby.send_end_to_end_message(EndToEndChannel::control, RouteProbe{});
  }
  return silence_count_ > 0 && poll_reservation(standby, MoveCause::client_report, now) &&
         silence_count_ >= kMinSilenceCount;
}

void RerouteTrigger::start_backoff(Timestamp now) {
  backoff_ =
      earliest_time_ < now - kMaxRerouteInterval ? kMinRerouteInterval : std::min(2 * backoff_, kMaxRerouteInterval);
  earliest_time_ = now + backoff_;
}

Timestamp RerouteTrigger::get_next_timeout(const DesktopSideConnection& primary) const {
  const Timestamp due_time = primary.get_update_due_time();
  if (due_time == kNever) return probe_time_;
  Timestamp time = due_time + kSuspicionLateness;
  if (request_) {
    const bool has_probe = request_->primary_probe_count < kPrimaryProbeCount;
    time = has_probe ? get_primary_probe_time() : std::max(due_time + kRerouteLateness, get_silence_end_time(primary));
  }
  return std::min(probe_time_, time > poll_time_ ? time : kNever);
}

}  // namespace vuora
