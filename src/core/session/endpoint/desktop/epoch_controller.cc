#include "core/session/endpoint/desktop/epoch_controller.h"

#include "core/base/overloaded.h"

namespace vuora {
namespace {

// How long a planned move waits for the primary's FlowProgress. It is well within kReservationLifetime.
constexpr Duration kMaxProgressDelay = 300ms;
// When the standby may be no better, a session waits for three retransmission timeouts, or for a new stream.
constexpr Duration kImpairedFleetSilenceTimeout = 1450ms;
// Two lone stalls, and the delay after which a standby's probes notice a stall that all streams share.
constexpr Duration kMinExcessStallDuration = 2 * kMaxLoneStall + 100ms;
// The search that a silence starts has usually reached another gateway by then. It is less than
// kMinExcessStallDuration by more than a probe interval.
constexpr Duration kMinOutageDuration = 2 * kMaxLoneStall;
// How long a restarted desktop waits for the client's copy of the path estimate before it activates a gateway without
// it.
constexpr Duration kPathWaitTimeout = 500ms;
// A gateway follows a FinalCheckpoint with a SessionUpdate or Close at once. This covers one retransmission.
constexpr Duration kMaxStopDelay = 300ms;
// A desktop whose link works has reached another gateway by then, if there is one. If an outage has dropped the dial
// that the silence started, its repetition comes later.
constexpr Duration kIsolationTimeout = 750ms;
// In an unsteady fleet, after two moves from answering gateways within this time, a third needs a cut of
// kRepeatedReportTimeout.
constexpr Duration kSuspicionMoveWindow = 40s;
constexpr Duration kRepeatedReportTimeout = 3s;

}  // namespace

EpochController::EpochController(ConnectionSet<DesktopSideConnection>& connections, HandoverQueue& handovers,
                                 Observer& observer, std::uint64_t instance_id, MoveCause start_cause,
                                 bool reroutes_on_silence, Timestamp now)
    : connections_(connections),
      handovers_(handovers),
      observer_(observer),
      instance_id_(instance_id),
      creation_time_(now),
      placement_(connections, instance_id),
      move_cause_(start_cause),
      trigger_(connections),
      reroutes_on_silence_(reroutes_on_silence) {}

void EpochController::handle_gateway_message(DesktopSideConnection& connection, const GatewayToDesktop& message,
                                             Timestamp now) {
  std::visit(
      Overloaded{
          [&](const SessionUpdate& update) { handle_update(connection, update, now); },
          [&](const FinalCheckpoint& checkpoint) { handle_final_checkpoint(connection, checkpoint.record, now); },
          [&](const MoveRequest& request) { handle_move_request(connection, request, now); },
          [&](const ReservationAnswer& answer) {
            connection.get_reservation().handle_answer(answer, now);
            trigger_.handle_reservation_answer(connection, answer, now);
          },
          [&](const Referral& referral) { placement_.handle_referral(referral, now); }, [](const auto& /*other*/) {}},
      message);
}

void EpochController::handle_client_end(std::uint64_t instance_id) {
  if (client_ && client_->id == instance_id) client_->has_ended = true;
}

void EpochController::handle_client_replacement(std::uint64_t instance_id, Timestamp now) {
  if (std::ranges::count(replaced_client_ids_, instance_id) == 0) replacement_time_ = now;
}

bool EpochController::handle_route_answer(const DesktopSideConnection& connection, const RouteAnswer& answer,
                                          Timestamp now) {
  if (!connection.has_client()) return false;
  if (!suspended_) return trigger_.handle_route_answer(answer);
  if (&connection == &suspended_->get_connection()) suspended_->handle_route_answer(answer, now);
  return false;
}

LossReason EpochController::get_interruption_reason() const {
  switch (move_cause_) {
    case MoveCause::session_start:
      return LossReason::no_gateway;
    case MoveCause::drain:
    case MoveCause::overload:
    case MoveCause::rebalance:
    case MoveCause::count:
      return LossReason::session_moved;
    case MoveCause::client_disconnected:
      return LossReason::connection_lost;
    case MoveCause::client_changed:
      return LossReason::client_restarted;
    case MoveCause::desktop_restarted:
      return LossReason::desktop_restarted;
    case MoveCause::connection_closed:
    case MoveCause::gateway_silent:
    case MoveCause::client_report:
    case MoveCause::gateway_degraded:
      break;
  }
  return is_gateway_fault_excluded_ ? LossReason::connection_lost : LossReason::gateway_failed;
}

void EpochController::continue_client_search(Timestamp now) {
  announce_state(placement_.choose_gateways(primary_, find_move_cause(now), now).is_fleet_full && primary_ == nullptr);
}

void EpochController::handle_update(DesktopSideConnection& connection, const SessionUpdate& update, Timestamp now) {
  connection.set_counterpart_lateness(update.client_lateness.value_or(ShortDuration{}).to_duration());
  if (update.echoed_desktop_time) {
    connections_.handle_echo(
        connection, {*update.echoed_desktop_time, update.gateway_time - update.hold_time, update.gateway_time, now},
        now);
  }
  if (const auto last_checkpoint = connection.handle_update(update, now)) handovers_.add_record(*last_checkpoint);
  if (suspended_ && &connection == &suspended_->get_connection()) suspended_->handle_echo(now);
  if (update.client) handovers_.save_open_record(update.client->checkpoint);
  if (&connection == primary_ && disconnect_deadline_) end_epoch(MoveCause::client_disconnected, now);
  if (!update.client || !connection.is_established() || !connection.get_echoes().has_echoed()) return;
  // Until an echo is prompt, a delayed update looks current, and a dead client in it looks younger than its
  // successor.
  const bool is_known_client = client_ && client_->id == update.client->instance_id;
  if (!is_known_client && !connection.is_route_measured()) {
    hand_over_checkpoint(connection);
    connection.get_attachment().reset();
    return;
  }

  // The update may have waited in a socket buffer, so its durations count from when the gateway wrote it.
  const Timestamp update_time = now - (connection.get_earliest_gateway_time(now, now) - update.gateway_time);
  identify_client(connection, {update.client->instance_id, update_time - update.client->instance_age}, now);
  if (epoch_ == 0 && update.client->highest_epoch > 0) {
    move_cause_ = MoveCause::desktop_restarted;
    if (!path_wait_deadline_) path_wait_deadline_ = now + kPathWaitTimeout;
  }
  placement_.set_client_round_trip(update.client->round_trip.to_duration());
  highest_client_epoch_ = std::max(highest_client_epoch_, update.client->highest_epoch);
  const auto& identity = update.client->checkpoint.identity;
  if (&connection != primary_ || update.answered_epoch != epoch_ || identity.connection_id != active_connection_id_)
    return;
  if (identity.epoch != epoch_) {
    end_epoch(move_cause_, now);  // The gateway refused the activation.
    return;
  }
  if (!state_.is_fleet_full) observer_.handle_state(SessionState::active, get_state_cause(), now);
  trigger_.handle_primary_update(update, now);
  if (suspended_) suspended_->handle_primary_update(update, now);
  observer_.handle_primary_update(update, update_time, now);
}

std::string_view EpochController::get_state_cause() const {
  if (!continuation_kind_ || is_move(*continuation_kind_)) return get_enum_name(move_cause_);
  return get_enum_name(suspended_ ? ContinuationKind::reroute : ContinuationKind::reroute_return);
}

void EpochController::identify_client(DesktopSideConnection& connection, const ClientInstance& instance,
                                      Timestamp now) {
  if (!client_) {
    client_ = instance;
    replacement_time_.reset();
  }
  if (instance.id == client_->id) {
    client_->start_time = std::min(client_->start_time, instance.start_time);
  } else if (instance.start_time < client_->start_time || std::ranges::count(replaced_client_ids_, instance.id) > 0) {
    connection.detach_client(instance.id);
  } else {
    for (DesktopSideConnection& other : connections_) other.detach_client(client_->id);
    replaced_client_ids_.push_back(client_->id);
    client_ = instance;
    replacement_time_.reset();
    observer_.handle_client_change(now);
    if (epoch_ > 0) end_epoch(MoveCause::client_changed, now);
  }
}

void EpochController::handle_final_checkpoint(DesktopSideConnection& connection, const GatewayRecord& record,
                                              Timestamp now) {
  handovers_.add_record(record);
  if (connection.has_connection(record.identity.connection_id)) connection.get_attachment().reset();
  if (&connection == primary_ && connection.is_established() &&
      record.identity.connection_id == active_connection_id_) {
    disconnect_deadline_ = now + kMaxStopDelay;
  }
}

void EpochController::handle_failure_report(const FailureReport& report, Timestamp now) {
  is_tunnel_open_ = report.open_tunnel_id && report.open_tunnel_id == active_connection_id_;
  for (DesktopSideConnection& connection : connections_) connection.handle_failure_report(report, now);
  // Only the client that had the connection can report it, so no restarted client is about to return there.
  if (primary_ == nullptr && std::ranges::count(report.connection_ids, active_connection_id_) > 0 && epoch_ > 0) {
    placement_.cancel_wait(now);
  }
  path_wait_deadline_ = now;
}

void EpochController::handle_move_request(const DesktopSideConnection& connection, const MoveRequest& request,
                                          Timestamp now) {
  if (&connection != primary_ || !is_planned_move(request.cause)) return;
  pending_move_ = {request, is_balancing_move(request.cause) ? now + kDestinationSearchTimeout : kNever};
  if (request.permits_search) placement_.permit_search(now);
}

void EpochController::retire_connection(DesktopSideConnection& connection, Timestamp now) {
  hand_over_checkpoint(connection);
  if (&connection == previous_primary_) previous_primary_ = nullptr;
  if (suspended_ && &connection == &suspended_->get_connection()) confirm_move(now);
  if (&connection != primary_) {
    if (primary_ != nullptr && connection.get_echoes().has_echoed()) placement_.delay_standby(*primary_, now);
    return;
  }
  const std::optional<CloseReason> close_reason = connection.get_received_close_reason();
  if (close_reason || connections_.has_replacement(connection) || connection.has_exceeded_idle_timeout(now)) {
    is_gateway_fault_excluded_ = true;
  }
  if (!is_gateway_fault_excluded_ && continue_after_reset(now)) return;
  end_epoch(close_reason == CloseReason::gateway_stopping ? MoveCause::drain : MoveCause::connection_closed, now);
  if (connections_.has_replacement(connection)) placement_.rejoin_gateway(connection.get_gateway_id(), now);
}

void EpochController::back_up_records(DesktopSideConnection& connection) {
  if (connection.poll_overdue_echo()) hand_over_checkpoint(connection);
}

void EpochController::hand_over_checkpoint(DesktopSideConnection& connection) {
  std::optional<DesktopSideConnection::Attachment>& attachment = connection.get_attachment();
  if (!attachment) return;
  const GatewayRecord& record = attachment->client.checkpoint;
  if (std::exchange(attachment->handed_over_version, record.version) != record.version) handovers_.add_record(record);
}

void EpochController::update_connections(Timestamp now) {
  if (now >= previous_close_time_) close_previous_primary(now);
  if (primary_ != nullptr && primary_->is_closing()) end_epoch(MoveCause::connection_closed, now);
  if (now < disconnect_deadline_) return;
  if (disconnect_deadline_) end_epoch(MoveCause::client_disconnected, now);
  if (primary_ != nullptr) {
    is_gateway_fault_excluded_ =
        primary_->get_echoes().is_silent_without_tolerance() && (is_gateway_fault_excluded_ || is_isolated());
  }
  track_outage(now);
  poll_reroute(now);
  const auto is_failed_standby = [this](const DesktopSideConnection& connection) {
    return &connection != primary_ && connection.is_established() && connection.get_echoes().is_silent();
  };
  if (primary_ != nullptr && connections_.find_connection(is_failed_standby) != nullptr)
    placement_.delay_standby(*primary_, now);
  const std::optional<MoveCause> cause = find_move_cause(now);
  const Placement::Decision decision = placement_.choose_gateways(primary_, cause, now);
  const bool is_overdue =
      epoch_ > 0 || move_cause_ != MoveCause::session_start || now > creation_time_ + kFirstDialRepeatDelay;
  const auto is_usable = [this](const DesktopSideConnection& connection) {
    return connection.is_responsive() && (&connection == primary_ || connection.has_session_slot());
  };
  if (placement_.is_rejoining(now) || (is_overdue && connections_.find_connection(is_usable) == nullptr))
    connections_.repeat_slow_dials(now);
  if (needs_new_stream(now)) connections_.redial_gateway(*primary_, now);
  if (primary_ != nullptr) primary_->set_has_standby(decision.has_standby);
  if (cause && decision.destination != nullptr &&
      (primary_ == nullptr || !is_planned_move(*cause) || prepare_move(*decision.destination, *cause, now))) {
    move_session(*decision.destination, *cause, now);
  }
  // A failed primary stays the primary until the session has a destination.
  const bool needs_slot = primary_ == nullptr || primary_->get_echoes().has_failed() ||
                          primary_->is_reported_failed(now) ||
                          (state_.is_fleet_full && primary_->get_echoes().is_silent());
  if (!needs_slot) is_awaiting_slot_ = false;
  announce_state(needs_slot && update_refusal(decision, cause.value_or(move_cause_), now));
}

bool EpochController::update_refusal(const Placement::Decision& decision, MoveCause cause, Timestamp now) {
  const auto has_answer = [this](const auto& predicate) {
    return connections_.find_connection([&](const DesktopSideConnection& connection) {
      return connection.is_responsive() && std::invoke(predicate, connection);
    }) != nullptr;
  };
  const auto is_full = [](const DesktopSideConnection& connection) {
    return connection.get_availability() == Availability::full;
  };
  if (decision.is_fleet_full) {
    is_awaiting_slot_ = true;
    const bool is_fleet_full = has_answer(is_full);
    observer_.handle_state(is_fleet_full ? SessionState::refused : SessionState::connecting,
                           is_fleet_full ? kFleetFullCause : get_enum_name(MoveCause::drain), now);
    return is_fleet_full;
  }
  if (!is_awaiting_slot_ || !(decision.knows_free_slot || has_answer(&DesktopSideConnection::has_session_slot)))
    return state_.is_fleet_full;
  is_awaiting_slot_ = false;
  observer_.handle_state(SessionState::connecting, get_enum_name(cause), now);
  return false;
}

bool EpochController::is_isolated() const {
  const auto is_answering = [](const DesktopSideConnection& connection) {
    return connection.is_responsive() && !connection.is_overdue();
  };
  const auto is_overdue_standby = [this](const DesktopSideConnection& connection) {
    return &connection != primary_ && connection.is_established() &&
           connection.get_echoes().get_unanswered_time() >= kMaxLoneStall;
  };
  return connections_.find_connection(is_answering) == nullptr &&
         (connections_.find_connection(is_overdue_standby) != nullptr ||
          primary_->get_echoes().get_unanswered_time() >= kIsolationTimeout);
}

void EpochController::track_outage(Timestamp now) {
  if (is_in_outage_) outage_end_time_ = now;
  const Duration unanswered_time = primary_ != nullptr ? primary_->get_echoes().get_unanswered_time() : 0ns;
  is_in_outage_ = unanswered_time >= kMinOutageDuration &&
                  (is_in_outage_ || connections_.find_connection(&DesktopSideConnection::is_responsive) == nullptr);
}

bool EpochController::is_better_than_primary(const DesktopSideConnection& connection, Timestamp now) const {
  if (&connection == primary_ || placement_.is_impaired(connection, now)) return false;
  if (!primary_->needs_probes(now)) return true;
  if (connection.get_gateway_health().has_stalling_streams) return false;
  if (connection.has_passed_stream_test(now)) return true;
  // A session that had no standby has no time left for the test, and skips it unless there is a sign of loss.
  const bool is_new = now - connection.get_parameters().dial_time < primary_->get_echoes().get_unanswered_time();
  return is_new && connections_.find_connection(
                       [now](const DesktopSideConnection& other) { return other.has_stalled(now); }) == nullptr;
}

bool EpochController::needs_new_stream(Timestamp now) const {
  return primary_ != nullptr && primary_->get_echoes().is_silent() && !primary_->is_reported_failed(now) &&
         connections_.find_connection([&](const DesktopSideConnection& connection) {
           return connection.is_ready(now) && is_better_than_primary(connection, now);
         }) == nullptr &&
         connections_.find_connection([&](const DesktopSideConnection& connection) {
           return connection.is_responsive() && connection.get_gateway_health().has_stalling_streams;
         }) != nullptr;
}

bool EpochController::is_primary_stalling(Timestamp now) const {
  // A standby that connected after an outage has no record of it.
  const Duration window = now - std::max(now - kHealthWindow, outage_end_time_);
  const auto sum_stalls = [&](const DesktopSideConnection& connection) {
    return connection.get_echoes().summarize_stalls(window, now).total;
  };
  const Duration margin = sum_stalls(*primary_) - kMinExcessStallDuration;
  return margin >= 0ns && connections_.find_connection([&](const DesktopSideConnection& connection) {
    return &connection != primary_ && sum_stalls(connection) > margin;
  }) == nullptr;
}

bool EpochController::has_moved_too_often(Timestamp now) const {
  return suspicion_move_times_.back() > now - kSuspicionMoveWindow && connections_.is_fleet_unsteady(now);
}

bool EpochController::is_primary_reported(Timestamp now) const {
  return primary_->is_reported_failed(now) &&
         !(has_moved_too_often(now) && primary_->has_delivered_since(now - kRepeatedReportTimeout));
}

std::optional<MoveCause> EpochController::find_move_cause(Timestamp now) const {
  if (primary_ == nullptr) return move_cause_;
  if (is_primary_reported(now) && !primary_->get_echoes().has_failed()) return MoveCause::client_report;
  const EchoMonitor& echoes = primary_->get_echoes();
  const bool is_move_futile = connections_.get_policy().is_fleet_overloaded(now) || has_moved_too_often(now);
  if ((primary_->is_degraded() || is_primary_stalling(now)) && !echoes.has_failed() && !is_move_futile)
    return MoveCause::gateway_degraded;
  if (echoes.is_silent() || (placement_.is_client_distant() && echoes.get_unanswered_time() >= kEarlySearchTimeout)) {
    return MoveCause::gateway_silent;
  }
  if (pending_move_ && now < pending_move_->expiry_time) return pending_move_->request.cause;
  // The client may be cut off from every connected gateway, and then needs another one to report through.
  if (!primary_->reaches_counterpart() && !is_move_futile) return MoveCause::client_report;
  return std::nullopt;
}

bool EpochController::prepare_move(DesktopSideConnection& destination, MoveCause cause, Timestamp now) {
  Reservation& reservation = destination.get_reservation();
  // A slot that was granted for a reroute has not passed the tests of a planned move.
  if (reservation.get_state() == Reservation::State::none || !is_planned_move(reservation.get_cause())) {
    if (cause != MoveCause::drain && !is_better_than_primary(destination, now)) return false;
    // A gateway that answers again after a cut does not know of its own gray failure.
    if (cause == MoveCause::gateway_degraded &&
        destination.get_echoes().summarize_stalls(kHealthWindow, now).total >= kMinOutageDuration)
      return false;
    MoveRequest request = pending_move_ ? pending_move_->request : MoveRequest{};
    request.cause = cause;
    reservation.record_request(cause, now);
    destination.send_probe(now);
    destination.send_message(ReservationRequest{request});
    // The answer tells the destination where to take over.
    if (cause != MoveCause::gateway_degraded) primary_->send_probe(now);
  }
  const Timestamp request_time = reservation.get_request_time();
  return reservation.get_state() == Reservation::State::granted &&
         (cause == MoveCause::gateway_degraded || primary_->get_update_time() > request_time ||
          now >= request_time + kMaxProgressDelay);
}

void EpochController::move_session(DesktopSideConnection& destination, MoveCause cause, Timestamp now) {
  const auto& attachment = destination.get_attachment();
  if (!attachment || now < path_wait_deadline_ || client_.value().has_ended) return;
  if (primary_ != nullptr) {
    // Silence starts the search at once, but counts only after another gateway has kept echoing.
    if (cause == MoveCause::gateway_silent && !primary_->get_echoes().has_failed()) return;
    // While the client still hears the primary, loss on ingest may explain the silence, and the standby may share it.
    if (cause == MoveCause::gateway_silent && !primary_->is_reported_failed(now) &&
        !is_better_than_primary(destination, now) &&
        (primary_->get_echoes().get_unanswered_time() < kImpairedFleetSilenceTimeout ||
         connections_.has_replacement(*primary_))) {
      return;
    }
    if (cause == MoveCause::client_report && !is_primary_reported(now)) return;
    if (cause == MoveCause::client_report && is_tunnel_open_ && primary_->is_responsive())
      is_gateway_fault_excluded_ = true;
    if (cause == MoveCause::client_report || cause == MoveCause::gateway_degraded)
      suspicion_move_times_ = {now, suspicion_move_times_.front()};
    connections_.record_failure(*primary_);
    if (is_planned_move(cause) && can_continue_epoch()) {
      if (suspended_ && &destination != &suspended_->get_connection()) confirm_move(now);
      close_previous_primary(now);
      previous_primary_ = primary_;
      previous_close_time_ = now + kHandoverTimeout;
      start_epoch(destination, cause,
                  cause == MoveCause::gateway_degraded ? ContinuationKind::failover : ContinuationKind::planned_move,
                  now);
      return;
    }
    primary_->start_close(CloseReason::session_moved, now);
    end_epoch(cause, now);
  }
  start_epoch(destination, cause, std::nullopt, now);
}

bool EpochController::can_continue_epoch() const {
  return highest_client_epoch_ >= chain_epoch_ && !client_.value().has_ended && observer_.can_continue_epoch();
}

void EpochController::start_epoch(DesktopSideConnection& destination, MoveCause cause,
                                  std::optional<ContinuationKind> kind, Timestamp now) {
  if (&destination == previous_primary_) previous_primary_ = nullptr;
  primary_ = &destination;
  move_cause_ = cause;
  continuation_kind_ = kind;
  pending_move_.reset();
  disconnect_deadline_.reset();
  trigger_.reset_suspicion();
  if (kind != ContinuationKind::reroute) suspended_.reset();
  destination.get_reservation() = {};
  if (cause != MoveCause::session_start) placement_.delay_standby(destination, now);
  epoch_ = std::max(epoch_, highest_client_epoch_) + 1;
  active_connection_id_ = destination.get_attachment().value().get_connection_id();
  connections_.get_ranking().set_preferred_gateway(std::nullopt);
  destination.send_probe(now);  // Its acknowledgment opens the replication window for the activation's echo.
  Activate activation{.epoch = epoch_, .cause = cause, .connection_id = active_connection_id_};
  if (kind) {
    activation.continuation = {.kind = *kind};
  } else {
    chain_epoch_ = epoch_;
  }
  observer_.handle_epoch_start(destination, activation, now);
}

bool EpochController::continue_after_reset(Timestamp now) {
  if (primary_->has_stream() || !can_continue_epoch()) return false;
  DesktopSideConnection* const standby = placement_.find_standby(primary_, MoveCause::connection_closed, now);
  if (standby == nullptr) return false;
  start_epoch(*standby, MoveCause::connection_closed, ContinuationKind::failover, now);
  return true;
}

void EpochController::poll_reroute(Timestamp now) {
  if (primary_ == nullptr || !reroutes_on_silence_) return;
  if (!suspended_) {
    const bool may_reroute = previous_primary_ == nullptr && primary_->is_epoch_confirmed() && can_continue_epoch();
    if (!may_reroute) trigger_.reset_suspicion();
    const auto decision = may_reroute ? trigger_.poll_reroute(*primary_, now) : std::nullopt;
    if (!decision) return;
    suspended_.emplace(*primary_, decision->cause, static_cast<double>(instance_id_ % 1'000) / 1'000, now);
    start_epoch(decision->standby, decision->cause, ContinuationKind::reroute, now);
    return;
  }
  const SuspendedPrimary::Step step = suspended_->poll_step(*primary_, now);
  switch (step) {
    case SuspendedPrimary::Step::wait:
      break;
    case SuspendedPrimary::Step::request_keyframe:
      primary_->send_message(ConfirmReroute{});
      break;
    case SuspendedPrimary::Step::return_session:
    case SuspendedPrimary::Step::force_return:
      if (!can_continue_epoch()) break;
      start_epoch(suspended_->get_connection(), move_cause_,
                  step == SuspendedPrimary::Step::force_return ? ContinuationKind::forced_return
                                                               : ContinuationKind::reroute_return,
                  now);
      break;
    case SuspendedPrimary::Step::confirm_move:
      confirm_move(now);
      break;
  }
}

void EpochController::confirm_move(Timestamp now) {
  DesktopSideConnection& connection = suspended_->get_connection();
  move_cause_ = suspended_->get_move_cause();
  continuation_kind_ = ContinuationKind::failover;
  suspended_.reset();
  if (move_cause_ == MoveCause::client_report || move_cause_ == MoveCause::gateway_degraded)
    suspicion_move_times_ = {now, suspicion_move_times_.front()};
  primary_->send_message(ConfirmReroute{move_cause_});
  if (!connection.is_closing()) connections_.record_failure(connection);
  connection.start_close(CloseReason::session_moved, now);
}

void EpochController::close_previous_primary(Timestamp now) {
  if (previous_primary_ != nullptr)
    std::exchange(previous_primary_, nullptr)->start_close(CloseReason::session_moved, now);
}

Timestamp EpochController::get_next_timeout() const {
  if (primary_ == nullptr || disconnect_deadline_) return kNever;
  if (previous_primary_ != nullptr) return previous_close_time_;
  if (!reroutes_on_silence_) return kNever;
  return suspended_ ? suspended_->get_next_timeout() : trigger_.get_next_timeout(*primary_);
}

void EpochController::end_epoch(MoveCause cause, Timestamp now) {
  // A gateway that only lost its client is the first choice when the client returns.
  if (primary_ != nullptr && primary_->is_established()) {
    connections_.get_ranking().set_preferred_gateway(primary_->get_gateway_id());
    if (cause == MoveCause::client_disconnected) primary_->mark_usable(now);
  }
  primary_ = nullptr;
  move_cause_ = cause;
  pending_move_.reset();
  disconnect_deadline_.reset();
  suspended_.reset();
  observer_.handle_epoch_end();
  observer_.handle_state(SessionState::connecting, get_enum_name(cause), now);
}

void EpochController::announce_state(bool is_fleet_full) {
  DesktopState state{instance_id_, std::max(epoch_, highest_client_epoch_), state_.version,
                     observer_.get_input_stream_id(), is_fleet_full};
  std::uint32_t max_session_count = 0;
  for (const DesktopSideConnection& connection : connections_) {
    max_session_count = std::max(max_session_count, connection.get_gateway_health().session_count);
    if (&connection == primary_ || connection.is_candidate()) {
      state.candidates.push_back(connection.get_gateway_id());
    } else if (connection.is_responsive() && !connection.is_rejected()) {
      state.contacts.push_back(connection.get_gateway_id());
    }
  }
  ProbePacer& probes = connections_.get_probes();
  if (max_session_count > 0) probes.set_base_interval(ProbePacer::compute_interval(max_session_count));
  if (probes.has_busy_gateway()) state.probe_interval = probes.get_base_interval();
  if (state != state_) {
    state_ = std::move(state);
    ++state_.version;
  }
  for (DesktopSideConnection& connection : connections_) connection.announce_state(state_);
}

}  // namespace vuora
