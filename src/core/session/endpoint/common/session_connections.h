#pragma once

#include "core/base/error.h"
#include "core/base/overloaded.h"
#include "core/session/endpoint/common/connection_set.h"
#include "core/session/endpoint/common/handover_queue.h"
#include "core/session/endpoint/common/state_reporter.h"
#include "core/session/endpoint/common/token_state.h"

namespace vuora {

/// A session's connections to gateways, in both roles: their life cycle, heartbeats, tokens, ledger handover and close.
/// `Interface` is DesktopSession or ClientSession. Connections are added and removed only in update_session, so an
/// observer's callback may call the session's application methods.
template <typename Interface, typename Connection>
class SessionConnections : public Interface {
 public:
  void handle_connection_opened(ConnectionHandle connection_handle, const ChannelSecrets& /*datagram_secrets*/,
                                Timestamp now) override {
    Connection* connection = find_connection(connection_handle);
    if (connection == nullptr) return;
    connections_.mark_opened(*connection, now);
    connections_.record_answer(*connection, now);
    send_due_hellos(now);
  }

  void handle_connection_failed(ConnectionHandle connection_handle, ConnectionError error, Timestamp now) final {
    Connection* connection = find_connection(connection_handle);
    if (connection == nullptr) return;
    connections_.record_stream_failure(*connection, error, now);
    const bool was_dialling = connection->get_phase() == ConnectionPhase::dialling;
    connection->handle_stream_failure(now);
    if (error == ConnectionError::authentication_failed)
      token_.switch_token(connection->get_parameters().dial_time, now);
    if (was_dialling && !reaches_gateway()) {
      const bool is_refusal =
          error == ConnectionError::authentication_failed || error == ConnectionError::version_mismatch;
      report_error(is_refusal ? SessionState::refused : SessionState::connecting, get_enum_name(error), now);
    }
    update_session(now);
  }

  void handle_connection_refused(ConnectionHandle connection_handle, const DialRefusal& refusal, Timestamp now) final {
    Connection* connection = find_connection(connection_handle);
    if (connection == nullptr) return;
    connections_.handle_refusal(*connection, refusal, now);
    if (refusal.reason == RefusalReason::busy && !reaches_gateway())
      report_error(SessionState::connecting, kGatewayBusyCause, now);
    update_session(now);
  }

  void handle_connection_stalled(ConnectionHandle connection_handle, ConnectionError error, Timestamp now) final {
    const bool is_refused = state_.get_error() && state_.get_error()->state == SessionState::refused;
    if (find_connection(connection_handle) != nullptr && !reaches_gateway() && !is_refused) {
      report_error(SessionState::connecting, get_enum_name(error), now);
    }
  }

  void handle_stream_message(ConnectionHandle connection_handle, ByteView bytes, Timestamp now) override {
    Connection* connection = find_connection(connection_handle);
    if (connection == nullptr) return;
    if (const auto message = Decoder(bytes).decode_value<typename Connection::Incoming>()) {
      if (const auto* welcome = std::get_if<Welcome>(&*message)) add_fleet_names(welcome->key_fingerprints);
      if (const auto* token = std::get_if<ResumptionToken>(&*message)) add_fleet_names(token->key_fingerprints);
      if (connection->get_phase() == ConnectionPhase::lingering && !std::holds_alternative<LedgerReceipt>(*message)) {
        if (const auto* end_to_end_message = std::get_if<EndToEndMessage>(&*message))
          handle_late_message(*end_to_end_message, now);
        return;
      }
      std::visit(Overloaded{[&](const HelloRequest& /*request*/) {
                              // A closed session must not displace its successor.
                              if (!handover_deadline_ || is_replaced_client()) send_hello(*connection, now);
                            },
                            [&](const Welcome& welcome) { handle_welcome(*connection, welcome, now); },
                            [&](const Close& close) { handle_close(*connection, close, now); },
                            [&](const Membership& membership) { handle_membership(membership, now); },
                            [&](const ResumptionToken& token) { token_.apply_resumption_token(token.token); },
                            [&](const RenewalRequest& request) { token_.handle_renewal_request(request, now); },
                            [](UnknownMessage /*message*/) {},
                            [&](const LedgerReceipt& receipt) {
                              handovers_.handle_receipt(connection->get_gateway_id(), connection->get_handover_cursor(),
                                                        receipt, now);
                            },
                            [&](const auto& /*other*/) { handle_role_message(*connection, *message, now); }},
                 *message);
    } else {
      connections_.record_failure(*connection);
      connection->start_close(CloseReason::protocol_error, now);
    }
    update_session(now);
  }

  [[nodiscard]] Timestamp get_next_timeout() const final {
    if (is_closed()) return kNever;
    Timestamp timeout = std::min({update_time_, token_.get_renewal_time(), get_role_timeout()});
    for (const Connection& connection : connections_)
      timeout = std::min({timeout, get_heartbeat_time(connection), connection.get_echoes().get_overdue_time()});
    return timeout;
  }

  void handle_timeout(Timestamp now) final {
    if (is_closed()) return;
    handle_role_timeout(now);
    for (Connection& connection : connections_) {
      if (now >= get_heartbeat_time(connection)) send_heartbeat(connection, now);
    }
    if (token_.poll_renewal(now)) observer_.handle_token_expiring(now);
    update_session(now);
  }

  void close_session(Timestamp now) final {
    close_request_time_ = std::min(close_request_time_, now);
    poll_close_request(now);
  }

  [[nodiscard]] bool is_closing() const final { return close_reason_.has_value(); }
  [[nodiscard]] bool is_closed() const final { return state_.get_reported_event().state == SessionState::closed; }

  using Interface::renew_token;
  void renew_token(const Token& token, Duration token_age, Timestamp now) final {
    const TokenClaims& claims = get_token().claims;
    if (token.claims.session_id != claims.session_id || token.claims.role != claims.role) {
      throw InputError("the renewed token must be a " + std::string(claims.get_role_name()) + " token for session " +
                       std::to_string(claims.session_id));
    }
    if (token.claims.account != claims.account && !token.claims.account.empty() && !claims.account.empty()) {
      throw InputError("the renewed token must have the session's account, \"" + claims.account + '"');
    }
    token_.renew_token(token, token_age, now);
    token_renewal_time_ = now;
    for (Connection& connection : connections_) {
      if (connection.is_established()) connection.send_common_message(TokenRenewal{format_token(token)});
      // A new connection can take the records now, and must not wait for this one.
      if (connection.get_phase() == ConnectionPhase::lingering && !is_closing()) connection.set_finished();
    }
  }

 protected:
  SessionConnections(const EndpointConfig& config, EndpointIo& io, EndpointObserver& observer, Timestamp now)
      : observer_(observer),
        instance_id_(std::mt19937_64(config.seed)()),
        read_suspended_duration_(config.read_suspended_duration),
        start_time_(now + read_suspended_duration_()),
        update_time_(now),
        token_(config.token, now - config.token_age),
        state_(observer),
        connections_(config, io, token_.get_token()),
        handle_fleet_names_(config.handle_fleet_names),
        handle_admission_(config.handle_admission),
        handovers_(config.token.claims.session_id, config.record_region) {
    if (config.gateways.empty() && config.seed_addresses.empty()) {
      throw InputError("a session needs at least one gateway address");
    }
  }

  /// Handles the stream messages that only this role receives.
  virtual void handle_role_message(Connection& connection, const typename Connection::Incoming& message,
                                   Timestamp now) = 0;
  /// Handles a message that follows the gateway's Close.
  virtual void handle_late_message(const EndToEndMessage& /*message*/, Timestamp /*now*/) {}
  /// Called after the Welcome and before the first heartbeat, unless the connection carries only handovers.
  virtual void handle_connection_established(Connection& /*connection*/, Timestamp /*now*/) {}
  virtual void send_heartbeat(Connection& connection, Timestamp now) = 0;
  /// Called before a finished connection is removed. It must reset `primary_` if that is `connection`.
  virtual void retire_connection(Connection& connection, Timestamp now) = 0;
  /// Queues the records of a connection whose gateway may have failed, so that they do not depend on this process
  /// alone.
  virtual void back_up_records(Connection& connection, Timestamp now) = 0;
  /// Applies the role's policy to the connections, and marks those that it needs.
  virtual void update_connections(Timestamp now) = 0;
  /// Replaces update_connections once the session is closing. Returns whether the frame outcomes are settled.
  virtual bool settle_session(CloseReason reason, Timestamp now) = 0;
  /// Returns whether the other end may still acknowledge input or channel bytes that it lacks.
  [[nodiscard]] virtual bool has_undelivered_data() const = 0;
  /// Called once, just before the session is closed.
  virtual void report_undelivered_data(Timestamp now) = 0;
  /// Called after each update, when the application may call the session again.
  virtual void report_outcomes(Timestamp /*now*/) {}
  [[nodiscard]] virtual Timestamp get_role_timeout() const = 0;
  virtual void handle_role_timeout(Timestamp now) = 0;

  [[nodiscard]] std::uint64_t get_instance_id() const { return instance_id_; }
  [[nodiscard]] Duration get_instance_age(Timestamp now) const {
    return now + read_suspended_duration_() - start_time_;
  }
  [[nodiscard]] const Token& get_token() const { return token_.get_token(); }
  /// After close_session, the session works as usual until it has delivered its data, and only then is_closing.
  [[nodiscard]] bool is_close_requested() const { return close_request_time_ != kNever; }
  [[nodiscard]] std::optional<CloseReason> find_close_reason() const { return close_reason_; }
  [[nodiscard]] Timestamp get_close_request_time() const { return close_request_time_; }

  [[nodiscard]] Connection* find_connection(ConnectionHandle connection_handle) const {
    return connections_.find_connection([&](const Connection& connection) {
      return connection.get_parameters().id == connection_handle && connection.get_phase() != ConnectionPhase::finished;
    });
  }

  void request_update(Timestamp now) { update_time_ = now; }

  void request_close(CloseReason reason, Timestamp now) {
    if (is_closing()) return;
    close_reason_ = reason;
    close_request_time_ = std::min(close_request_time_, now);
    settle_deadline_ = close_request_time_ + kSettleTimeout;
    close_deadline_ = close_request_time_ + kMaxCloseDuration - kSocketLingerTimeout - kUpdateInterval;
    request_update(now);
  }

  /// Notifies the observer, unless the event repeats the previous one.
  void report_state(SessionState state, std::string_view cause, Timestamp now) {
    if (is_closing() && state != SessionState::closed) return;
    const bool has_gateway = state == SessionState::active && primary_ != nullptr;
    state_.set_session_state({state, has_gateway ? primary_->get_gateway_id() : 0, epoch_, cause});
    if (state == SessionState::closed || (state != SessionState::connecting && reaches_gateway())) {
      state_.set_error(std::nullopt);
    }
    state_.set_outage_cause(poll_outage_cause(now));
    state_.report_change(now);
  }

  /// Returns `statistics` with the fields that describe the connection set.
  [[nodiscard]] SessionStatistics add_connection_statistics(SessionStatistics statistics) const {
    statistics.state = state_.get_reported_event().state;
    statistics.gateway_id = state_.get_reported_event().gateway_id;
    statistics.epoch = epoch_;
    statistics.has_standby = connections_.find_connection([&](const Connection& connection) {
      return &connection != primary_ && connection.reaches_counterpart();
    }) != nullptr;
    if (primary_ != nullptr) statistics.round_trip = primary_->get_clock().get_min_round_trip();
    return statistics;
  }

 private:
  // The resolution of dial, release and close timers, which need no timer of their own.
  static constexpr Duration kUpdateInterval = EchoMonitor::kMaxTimeStep;
  static constexpr Duration kUrgentUpdateInterval = 25ms;
  // At rest, each heartbeat and each echo causes an update anyway. A longer interval would hide own lateness.
  static constexpr Duration kRestUpdateInterval = 250ms;
  // The static screens of a busy gateway have rarer heartbeats, and then update only with those.
  static constexpr Duration kHeartbeatJitter = 20ms;
  static constexpr Duration kDeliveryTimeout = 3s;
  // The rest is for the connections' own close and linger timeouts.
  static constexpr Duration kSettleTimeout = kMaxCloseDuration - 2s;
  // Covers a name lookup, a disk sync and a queue. The round trips come on top.
  static constexpr Duration kLastHandoverTimeout = 1s;
  // TCP, TLS, the Hello, its repetition and the handover.
  static constexpr int kLastHandoverRoundTripCount = 5;
  // Two gateways that work, if the ranking starts with the failed primary and standby.
  static constexpr std::size_t kLastHandoverDialCount = 4;

  [[nodiscard]] static bool is_answering(const Connection& connection) {
    return connection.get_echoes().get_silence() < StateReporter::kOutageTimeout;
  }

  [[nodiscard]] bool reaches_gateway() const {
    return connections_.find_connection([](const Connection& connection) {
      return connection.is_established() && is_answering(connection);
    }) != nullptr;
  }

  void report_error(SessionState state, std::string_view cause, Timestamp now) {
    if (is_closing()) return;
    state_.set_error(SessionEvent{.state = state, .epoch = epoch_, .cause = cause});
    state_.report_change(now);
  }

  [[nodiscard]] std::string_view poll_outage_cause(Timestamp now) {
    const bool is_new_epoch = std::exchange(counterpart_contact_epoch_, epoch_) != epoch_;
    if (is_new_epoch || primary_ == nullptr || primary_->reaches_counterpart()) counterpart_contact_time_ = now;
    if (primary_ == nullptr ||
        (is_answering(*primary_) && now - counterpart_contact_time_ < StateReporter::kOutageTimeout))
      return {};
    return primary_->get_echoes().is_silent() ? get_enum_name(MoveCause::gateway_silent) : kCounterpartSilentCause;
  }

  void update_state(Timestamp now) {
    const bool had_gateway = std::exchange(has_gateway_, reaches_gateway());
    if (has_gateway_ && !had_gateway) state_.set_error(std::nullopt);
    state_.set_outage_cause(poll_outage_cause(now));
    // The dials began only after the connections had been silent for a while, so their own timeouts come too late.
    if (!has_gateway_ && !state_.get_error() && connections_.find_connection(&Connection::is_established) != nullptr) {
      if (const auto error = connections_.find_dial_error(now)) {
        report_error(SessionState::connecting, get_enum_name(*error), now);
      }
    }
    state_.report_change(now);
  }

  void poll_close_request(Timestamp now) {
    if (is_close_requested() && (now - close_request_time_ >= kDeliveryTimeout || !has_undelivered_data())) {
      request_close(CloseReason::session_closed, now);
    }
  }

  void send_hello(Connection& connection, Timestamp now) {
    connection.send_common_message(
        Hello{instance_id_, get_instance_age(now), membership_digest_, is_replaced_client()});
  }

  void send_due_hellos(Timestamp now) {
    for (Connection& connection : connections_) {
      if (!connection.poll_hello(now)) continue;
      connections_.cancel_parallel_dials(connection);
      send_hello(connection, now);
    }
  }

  void handle_welcome(Connection& connection, const Welcome& welcome, Timestamp now) {
    const std::optional<GatewayId> expected_id = connection.get_parameters().target.gateway_id;
    if (connection.get_phase() != ConnectionPhase::dialling ||
        expected_id.value_or(welcome.gateway_id) != welcome.gateway_id) {
      connections_.record_failure(connection);
      connection.set_finished();
      return;
    }
    connection.handle_welcome(welcome, now);
    handle_admission_();
    connections_.record_answer(connection, now);
    if (handover_deadline_) {
      connection.restrict_to_handovers();
      return;
    }
    // A seed address may name the same gateway, where a second Hello would replace this connection. One that has
    // been sent does so in any case, and its connection must stay.
    for (Connection& other : connections_) {
      const GatewayId other_id = other.get_parameters().target.gateway_id.value_or(welcome.gateway_id);
      if (&other != &connection && other_id == welcome.gateway_id && !other.has_sent_hello_since(connection)) {
        other.set_finished();
      }
    }
    if (token_renewal_time_ >= connection.get_parameters().dial_time || token_.is_using_previous_token()) {
      connection.send_common_message(TokenRenewal{format_token(token_.get_latest_token())});
    }
    state_.set_error(std::nullopt);
    handle_connection_established(connection, now);
    send_heartbeat(connection, now);
  }

  void handle_membership(const Membership& membership, Timestamp now) {
    if (std::exchange(membership_digest_, membership.digest) == membership.digest) return;
    connections_.set_gateways(membership.gateways, now);
    std::vector<std::string> addresses(membership.gateways.size());
    std::ranges::transform(
        membership.gateways, addresses.begin(),
        Connection::kRole == Role::client ? &GatewayAddresses::client_address : &GatewayAddresses::desktop_address);
    add_fleet_names(addresses);
  }

  void add_fleet_names(const std::vector<std::string>& names) {
    if (names.empty()) return;
    for (const EndpointRecord& record : handle_fleet_names_(names)) handovers_.add_record(record);
  }

  /// Returns whether to hand over records on `connection`, whose token the gateway has refused.
  [[nodiscard]] bool needs_refused_connection(const Connection& connection) const {
    const ConnectionParameters& parameters = connection.get_parameters();
    return !handovers_.is_empty() && parameters.target.gateway_id && token_renewal_time_ < parameters.dial_time;
  }

  void handle_close(Connection& connection, const Close& close, Timestamp now) {
    const bool is_answer = connection.is_closing();
    if (connection.get_phase() != ConnectionPhase::dialling || needs_refused_connection(connection))
      connection.record_close_reason(close.reason);
    connection.handle_close(close, now);
    if (is_answer) return;
    connections_.record_failure(connection);
    switch (close.reason) {
      case CloseReason::session_closed:
      case CloseReason::session_ended:
      case CloseReason::session_revoked:
      case CloseReason::replaced:
        request_close(close.reason, now);
        break;
      case CloseReason::token_expired:
      case CloseReason::key_retired:
        token_.expedite_renewal(now);
        token_.switch_token(connection.get_parameters().dial_time, now);
        [[fallthrough]];
      case CloseReason::gateway_not_ready:
        if (primary_ == nullptr) report_error(SessionState::refused, get_enum_name(close.reason), now);
        break;
      case CloseReason::session_moved:
      case CloseReason::peer_detached:
      case CloseReason::idle_timeout:
        connections_.get_ranking().clear_failures(connection.get_parameters().target, now);
        break;
      default:
        break;
    }
  }

  [[nodiscard]] Timestamp get_heartbeat_time(const Connection& connection) const {
    if (connection.get_phase() == ConnectionPhase::dialling || connection.get_phase() > ConnectionPhase::closing)
      return kNever;
    return connection.get_heartbeat_time();
  }

  [[nodiscard]] DialPurpose get_dial_purpose() const {
    if (epoch_ == 0) return DialPurpose::login;
    const bool is_served = primary_ != nullptr && primary_->reaches_counterpart() && !primary_->is_overdue();
    return is_closing() || (is_served && !primary_->is_degraded()) ? DialPurpose::standby : DialPurpose::resume;
  }

  void update_session(Timestamp now) {
    const Duration own_lateness = now - update_time_;
    for (Connection& connection : connections_) connection.get_echoes().advance_time(now);
    send_due_hellos(now);
    remove_finished_connections(now);
    poll_close_request(now);
    connections_.update_situation(get_dial_purpose(), primary_, own_lateness, now);
    if (close_reason_) {
      continue_close(*close_reason_, now);
    } else {
      update_connections(now);
      connections_.release_standbys(primary_, now);
      update_state(now);
    }
    report_outcomes(now);
    send_handovers(now);
    if (close_reason_ && now >= settle_deadline_) finish_close(*close_reason_, now);
    const bool is_probing = connections_.update_heartbeat_intervals(primary_, is_closing(), now);
    const bool is_urgent =
        is_probing || is_close_requested() ||
        ((primary_ == nullptr || primary_->is_closing()) && !connections_.get_policy().is_fleet_overloaded(now));
    update_time_ = now + (is_urgent ? kUrgentUpdateInterval : choose_update_interval());
  }

  [[nodiscard]] Duration choose_update_interval() const {
    if (primary_ == nullptr || !connections_.is_at_rest() || !handovers_.is_empty()) return kUpdateInterval;
    if (!connections_.has_busy_gateway()) return kRestUpdateInterval;
    return std::max(primary_->get_heartbeat_interval() + kHeartbeatJitter, kRestUpdateInterval);
  }

  [[nodiscard]] bool is_replaced_client() const {
    return close_reason_ == CloseReason::replaced && get_token().claims.role == Role::client;
  }

  void remove_finished_connections(Timestamp now) {
    for (Connection& connection : connections_) {
      if (connection.get_phase() != ConnectionPhase::finished && !connection.has_expired(now)) continue;
      if (!connection.is_closing()) connections_.record_failure(connection);
      connection.set_finished();
      if (connection.mark_retired()) {
        retire_connection(connection, now);
        if ((is_closing() || connection.has_lost_access()) && connection.start_linger(now)) continue;
      }
      connections_.record_result(connection, DialOutcome::abandoned);
      connection.close_sockets();
    }
    connections_.erase_finished_connections();
  }

  void continue_close(CloseReason reason, Timestamp now) {
    if (handover_deadline_) return;
    if (now < settle_deadline_) {
      if (!settle_session(reason, now)) return;
      settle_deadline_ = now;
    }
    // Releasing a standby leaves the other end connected to it, for the handover of its own records.
    for (Connection& connection : connections_)
      connection.start_close(&connection == primary_ ? reason : CloseReason::standby_released, now);
    remove_finished_connections(now);
  }

  /// The streams stay open until every connection's final records are stored, because each needs two gateways.
  void finish_close(CloseReason reason, Timestamp now) {
    const auto is_pending = [this](Connection& connection) {
      return connection.get_phase() != ConnectionPhase::lingering ||
             !handovers_.is_confirmed(connection.get_handover_cursor());
    };
    if (!handover_deadline_) {
      if (now < close_deadline_ && std::any_of(connections_.begin(), connections_.end(), is_pending)) return;
      const Duration timeout = kLastHandoverTimeout + (kLastHandoverRoundTripCount * connections_.get_round_trip());
      handover_deadline_ = std::min(now + timeout, close_deadline_);
      // The connected gateways have failed or were too few. A replaced desktop must not compete with its successor.
      if (now < close_deadline_ && !handovers_.is_empty() &&
          (reason != CloseReason::replaced || is_replaced_client())) {
        connections_.get_ranking().cancel_backoff();
        connections_.search_ranking(
            {.required_count = kLastHandoverDialCount, .payer = DialPolicy::Payer::prepaid}, nullptr,
            [](const Connection& /*connection*/) { return Viability::viable; }, now);
      }
    }
    if (now < handover_deadline_ && !handovers_.is_empty() &&
        std::any_of(connections_.begin(), connections_.end(), is_pending))
      return;
    for (Connection& connection : connections_) connection.set_finished();
    remove_finished_connections(now);
    handovers_.erase_stored_records();
    report_undelivered_data(now);
    report_state(SessionState::closed, get_enum_name(reason), now);
  }

  void send_handovers(Timestamp now) {
    // Gateways that are late together have not failed, and the backups of a large fleet would overload its one archive.
    const DialPolicy& policy = connections_.get_policy();
    const bool is_overloaded = policy.is_fleet_overloaded(now);
    for (Connection& connection : connections_) {
      if (!connection.is_established() && connection.get_phase() != ConnectionPhase::closing) continue;
      if (is_closing() || policy.is_fleet_small() || (connection.get_echoes().has_other_echo() && !is_overloaded))
        back_up_records(connection, now);
    }
    for (Connection& connection : connections_) {
      if (!connection.is_responsive() && connection.get_phase() != ConnectionPhase::lingering) continue;
      if (const auto handover = handovers_.poll_handover(connection.get_handover_cursor(), now)) {
        connection.send_common_message(*handover);
      }
    }
  }

  EndpointObserver& observer_;
  std::uint64_t instance_id_;
  std::function<Duration()> read_suspended_duration_;
  Timestamp start_time_;  // On a clock that includes suspensions.
  Timestamp update_time_;
  TokenState token_;
  std::optional<Timestamp> token_renewal_time_;
  std::uint64_t membership_digest_ = 0;
  StateReporter state_;
  bool has_gateway_ = false;            // The last result of reaches_gateway.
  Timestamp counterpart_contact_time_;  // When the primary of `counterpart_contact_epoch_` last reached the other end.
  Epoch counterpart_contact_epoch_ = 0;
  Timestamp close_request_time_ = kNever;
  std::optional<CloseReason> close_reason_;
  Timestamp settle_deadline_ = kNever;
  Timestamp close_deadline_ = kNever;
  std::optional<Timestamp> handover_deadline_;  // Set once every connection is closed.

 protected:
  ConnectionSet<Connection> connections_;
  Connection* primary_ = nullptr;
  Epoch epoch_ = 0;
  decltype(EndpointConfig::handle_fleet_names) handle_fleet_names_;
  std::function<void()> handle_admission_;
  HandoverQueue handovers_;
};

}  // namespace vuora
