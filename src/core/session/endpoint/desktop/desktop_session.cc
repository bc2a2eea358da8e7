#include "core/session/endpoint/desktop/desktop_session.h"

#include "core/base/token_bucket.h"
#include "core/protocol/monitors.h"
#include "core/session/endpoint/common/cursor_shapes.h"
#include "core/session/endpoint/common/session_base.h"
#include "core/session/endpoint/desktop/carried_path.h"
#include "core/session/endpoint/desktop/epoch_controller.h"
#include "core/session/endpoint/desktop/frame_sender.h"
#include "core/session/endpoint/desktop/input_receiver.h"
#include "core/session/endpoint/desktop/open_monitors.h"
#include "core/session/endpoint/desktop/stall_grant_timer.h"

namespace vuora {
namespace {

// While echoes are later than a frame may be, grants are this many times their lateness apart.
constexpr int kLateGrantIntervalFactor = 8;
// How long a closing desktop searches for an unreachable client. It finds a running one within promise 5's 2 s.
constexpr Duration kClientSearchTimeout = 3s;
// A client whose link works sends a heartbeat within this time, and its stream is then not in TCP's back-off.
constexpr Duration kMaxEndContactDelay = 600ms;
// A client that has not answered SessionEnd may have a dead stream, so the message is repeated in datagrams.
constexpr Duration kEndRepeatInterval = 40ms;
constexpr WireRate kSlowestResumeRate = WireRate::from_mbps(4);
// Leaves the time to close the primary and to report the frames without an outcome.
constexpr Duration kMaxClientSearchDuration = kMaxCloseDuration - 2800ms;

// Admits 3,000 messages a second, each charged as one byte. An application's flood then stays under the gateway's limit
// of stream records, past which its frames and heartbeats would wait too.
TokenBucket create_message_limit() { return {{3'000}, 200ms, Timestamp::min() + 1s}; }

class DesktopStateMachine final : public SessionBase<DesktopSession, DesktopSideConnection>,
                                  private EpochController::Observer {
 public:
  DesktopStateMachine(const EndpointConfig& config, EncoderCapabilities encoder, EndpointIo& io,
                      DesktopObserver& observer, Timestamp now)
      : SessionBase(config, io, observer, now),
        observer_(observer),
        encoder_(encoder),
        start_wall_time_(config.start_wall_time),
        losses_(observer),
        frames_(config, get_cipher(), losses_),
        input_(static_cast<InputStreamId>(get_instance_id()), observer),
        epochs_(connections_, handovers_, *this, get_instance_id(),
                config.next_frame_index > 0 && !config.token.claims.observer ? MoveCause::desktop_restarted
                                                                             : MoveCause::session_start,
                config.reroutes_on_silence, now) {}

  FrameIndex submit_frame(const EncodedFrame& frame, Timestamp now) override {
    set_ingest_time(now);
    monitors_.record_frame(frame.monitor_id, !frame.payload.empty(), now);
    if (frame.is_keyframe) announce_grant_answer(frame.capture_time);
    const bool has_attached_cursor = attach_waiting_cursor(now);
    const FrameIndex index = frames_.submit_frame(frame, now);
    if (has_attached_cursor && !primary_->detach_cursor()) {
      cursor_send_time_ = kNever;
      cursor_limit_.charge_bytes({1}, now);
    }
    if (cursor_send_time_ != kNever && !frame.payload.empty() && !frames_.has_waiting_frames()) send_newest_cursor(now);
    losses_.report_losses(now);
    return index;
  }

  void set_open_monitors(MonitorMask monitors) override {
    if (monitors_.set_monitors(monitors)) announce_monitors();
  }

  [[nodiscard]] FrameIndex get_next_frame_index() const override { return frames_.get_next_index(); }
  void handle_replacement(Timestamp now) override { request_close(CloseReason::replaced, now); }

  void send_cursor(ByteView payload, Timestamp now) override {
    check_message_size(payload);
    cursor_.assign(payload.begin(), payload.end());
    ++cursor_count_;
    cursor_send_time_ = std::min(cursor_send_time_, now + cursor_batch_delay_);
    if (now >= cursor_send_time_) send_newest_cursor(now);
  }

  void set_cursor_shape(ByteView shape, Timestamp now) override {
    cursor_shapes_.set_shape(shape);
    write_media_records(now);
  }

  void request_camera_keyframe(Timestamp now) override {
    if (std::exchange(has_camera_reference_, false)) get_media_channel().write_record(CameraKeyframeRequest{}, now);
  }

  [[nodiscard]] std::optional<CloseReason> get_close_reason() const override { return find_close_reason(); }

  [[nodiscard]] ClientPresence get_client_presence() const override {
    if (can_seal()) return ClientPresence::present;
    return epochs_.get_client() && epochs_.get_client()->has_ended ? ClientPresence::ended : ClientPresence::absent;
  }

  void announce_input_ownership(bool has_input, Timestamp now) override {
    has_input_ = has_input;
    write_media_records(now);
  }

  [[nodiscard]] SessionStatistics get_statistics() const override {
    SessionStatistics statistics = add_audio_statistics(add_connection_statistics(frames_.get_statistics()));
    statistics.rate_target = rate_target_;
    statistics.frame_rate_target = monitors_.limit_frame_rate(rate_target_, frame_rate_target_);
    statistics.frame_size_limit = path_.compute_frame_size_limit();
    return statistics;
  }

  void handle_connection_opened(ConnectionHandle handle, const ChannelSecrets& secrets, Timestamp now) override {
    if (DesktopSideConnection* connection = find_connection(handle))
      connection->open_ingest(get_token().claims.session_id, secrets, now);
    SessionBase::handle_connection_opened(handle, secrets, now);
  }

  void handle_stream_message(ConnectionHandle handle, ByteView record, Timestamp now) override {
    set_ingest_time(now);
    IngestChannel* channel = find_ingest(handle);
    if (channel == nullptr) return;
    find_connection(handle)->record_arrival(now);
    deliver_messages(handle, channel->handle_record(record), now);
  }

  void handle_datagram(ConnectionHandle handle, const DatagramArrival& arrival, Timestamp now) override {
    set_ingest_time(now);
    IngestChannel* channel = find_ingest(handle);
    if (channel == nullptr) return;
    const auto message = channel->handle_datagram(arrival.bytes, Timestamp::min());
    if (!message) return;
    find_connection(handle)->record_arrival(now);
    deliver_messages(handle, *message, now);
  }

 private:
  [[nodiscard]] IngestChannel* find_ingest(ConnectionHandle handle) const {
    const DesktopSideConnection* connection = find_connection(handle);
    return connection != nullptr ? connection->get_ingest() : nullptr;
  }

  void set_ingest_time(Timestamp now) {
    for (const DesktopSideConnection& connection : connections_) {
      if (IngestChannel* channel = connection.get_ingest()) channel->set_time(now);
    }
  }

  /// Handles `message` unless it is empty, and then the messages that it has released. Each may remove the connection.
  void deliver_messages(ConnectionHandle handle, ByteView message, Timestamp now) {
    if (!message.empty()) SessionBase::handle_stream_message(handle, message, now);
    while (IngestChannel* channel = find_ingest(handle)) {
      const std::optional<ByteVector> held_message = channel->take_message();
      // An empty message is malformed, and so closes the connection.
      if (held_message || channel->has_failed())
        SessionBase::handle_stream_message(handle, held_message ? ByteView(*held_message) : ByteView{}, now);
      if (!held_message) return;
    }
  }

  void handle_role_message(DesktopSideConnection& connection, const GatewayToDesktop& message, Timestamp now) override {
    std::visit(Overloaded{[&](const EndToEndMessage& end_to_end_message) {
                            handle_end_to_end_message(connection, end_to_end_message, now);
                          },
                          [&](const LossNotice& notice) {
                            if (const LossNotice part = connection.limit_notice(notice); part.frame_count > 0)
                              frames_.handle_gateway_notice(part, connection.has_active_client(), now);
                          },
                          [&](const FrameRequest& request) {
                            const bool is_current =
                                &connection == primary_ || connection.is_finishing_frame(request.index);
                            if (is_current) frames_.get_sent_frames().handle_request(connection, request, now);
                          },
                          [&](const ObserverInvitation& invitation) { handle_invitation(connection, invitation, now); },
                          [&](const KeyframeGrant& grant) { handle_keyframe_grant(connection, grant, now); },
                          [&](const auto& /*other*/) { epochs_.handle_gateway_message(connection, message, now); }},
               message);
  }

  void handle_invitation(DesktopSideConnection& connection, const ObserverInvitation& invitation, Timestamp now) {
    const std::optional<Token> token = parse_token(invitation.token);
    if (!token || !token->claims.observer || token->claims.role != Role::desktop || !connection.is_established())
      return;
    if (const auto reason =
            observer_.handle_invitation(*token, connection.get_gateway_id(), invitation.gateways, now)) {
      connection.send_message(ObserverRefusal{token->claims.session_id, *reason});
    }
  }

  [[nodiscard]] bool is_permitted(const SealedContent& content) const override {
    const TokenClaims& claims = get_token().claims;
    if (!claims.observer || std::holds_alternative<ChannelAcknowledgment>(content) ||
        std::holds_alternative<AudioReport>(content))
      return true;
    const auto* segment = std::get_if<ChannelSegment>(&content);
    return claims.has_permission(Permission::input) && (segment == nullptr || segment->channel == kMediaChannel);
  }

  void handle_state(SessionState state, std::string_view cause, Timestamp now) override {
    const bool is_refused =
        state == SessionState::active && !can_seal() && has_secret_mismatch(epochs_.get_client().value().id);
    report_state(is_refused ? SessionState::refused : state, is_refused ? kSecretMismatchCause : cause, now);
  }

  void handle_connection_established(DesktopSideConnection& connection, Timestamp now) override {
    connection.get_ingest()->start_probing();
    connection.send_key_share(get_cipher().get_key_share(), {get_instance_age(now), start_wall_time_});
  }

  /// Call when the epoch starts, and again for each key share until the client's has arrived.
  void start_sealed_traffic(Timestamp now) {
    get_cipher().select_counterpart(epochs_.get_client().value().id);
    if (!can_seal()) return;
    observer_.handle_client_arrival(epochs_.get_move_cause(), now);
    send_sealed_message(EndToEndChannel::reliable, KeyConfirmation{}, now);
    restart_channels({}, now);
    send_newest_cursor(now);
    write_media_records(now);
    release_deferred_grant(now);
  }

  [[nodiscard]] bool can_send_frames() const { return can_seal() && !frames_.is_awaiting_position(); }

  /// Returns whether a keyframe would be late, and only add to the overload that makes it so.
  [[nodiscard]] bool is_grant_futile(Timestamp now) const {
    const Duration lateness = primary_->get_echoes().get_lasting_lateness();
    return lateness >= kFrameDeadline && now < grant_time_ + (kLateGrantIntervalFactor * lateness);
  }

  void release_deferred_grant(Timestamp now) {
    if (deferred_grants_.empty() || !can_send_frames() || is_grant_futile(now)) return;
    for (const KeyframeGrant& grant : std::exchange(deferred_grants_, {})) handle_keyframe_grant(*primary_, grant, now);
  }

  void handle_epoch_start(DesktopSideConnection& connection, Activate activation, Timestamp now) override {
    primary_ = &connection;
    epoch_ = activation.epoch;
    activation.encoder = encoder_;
    activation.path = path_.get_estimate();
    // A running session may not probe faster than its link, so without an estimate it resumes at the rate of promise 5.
    const bool is_running = epoch_ > 1 || activation.cause == MoveCause::desktop_restarted;
    if (is_running && activation.path.capacity == WireRate{}) activation.path.capacity = kSlowestResumeRate;
    if (activation.continuation) {
      frames_.continue_epoch(connection, activation, epochs_.get_interruption_reason(), now);
      announce_monitors();
      restart_channels({}, now);
      send_newest_cursor(now);
      frames_.resend_frames(rate_target_, now);
      const ContinuationKind kind = activation.continuation->kind;
      if (kind != ContinuationKind::planned_move && kind != ContinuationKind::reroute_return)
        observer_.handle_client_arrival(activation.cause, now);
      return;
    }
    // An observer that has a position when its flow starts got it from an earlier desktop.
    const bool continues_observer = get_token().claims.observer && activation.cause == MoveCause::session_start &&
                                    connection.get_attachment().value().client.next_frame_index;
    frames_.start_epoch(connection, activation, epochs_.get_client().value().start_time,
                        continues_observer ? LossReason::desktop_restarted : epochs_.get_interruption_reason());
    if (const std::uint64_t client_id = epochs_.get_client().value().id; client_id != activated_client_id_) {
      defer_final_outcomes(true, frames_.get_client_next_index().value());
      activated_client_id_ = client_id;
    }
    deferred_grants_.clear();
    announce_monitors();
    start_sealed_traffic(now);
  }

  [[nodiscard]] bool can_continue_epoch() const override {
    return can_seal() && frames_.can_continue_epoch() && deferred_grants_.empty();
  }

  void announce_monitors() {
    if (!monitors_.has_had_several()) return;
    frames_.name_monitors();
    if (primary_ == nullptr) return;
    const OpenMonitors message{monitors_.get_monitors()};
    primary_->send_message(message);
    primary_->send_end_to_end_message(EndToEndChannel::reliable, message);
  }

  /// Returns the predecessor's client, unless that has ended or another one has appeared. Requires `epoch_` to be 0.
  [[nodiscard]] std::optional<std::uint64_t> find_inherited_client() const {
    const std::optional<std::uint64_t> client_id = frames_.find_stored_client();
    const auto& client = epochs_.get_client();
    return !client || (client->id == client_id && !client->has_ended) ? client_id : std::nullopt;
  }

  /// Leaves the last outcomes of the last activated client with every gateway, unless it has confirmed its end.
  void defer_final_outcomes(bool is_replaced, FrameIndex end_index) {
    const std::optional<std::uint64_t> client_id =
        epoch_ == 0 ? find_inherited_client() : std::exchange(activated_client_id_, std::nullopt);
    if (!client_id) return;
    const FinalOutcomes outcomes{get_instance_id(), is_replaced, end_index, frames_.get_losses().list_notices(),
                                 epoch_ == 0 ? std::optional(start_wall_time_) : std::nullopt};
    for (DesktopSideConnection& connection : connections_) connection.defer_outcomes(*client_id, outcomes);
  }

  void handle_epoch_end() override {
    primary_ = nullptr;
    frames_.end_epoch(epochs_.get_interruption_reason());
  }

  /// Gives the encoder a grant that no gateway has sent.
  void grant_keyframe(Timestamp now) {
    const PayloadBytes budget = std::min(kMaxFrameSize, rate_target_ * kOwnKeyframeDuration);
    handle_keyframe_grant(*primary_, {.byte_budget = std::max(budget, kMinKeyframeBudget)}, now);
  }

  void handle_client_change(Timestamp now) override {
    path_.handle_client_change();
    frames_.handle_client_change(now);
    if (get_cipher().get_selected_id()) reset_counterpart_state(now);
    get_cipher().retire_counterpart();
    cursor_shapes_.reset_receiver();
    has_announced_input_ = !get_token().claims.observer;
    has_camera_reference_ = false;
    input_.reset_stream(now);
  }

  void handle_primary_update(const SessionUpdate& update, Timestamp update_time, Timestamp now) override {
    const AttachedClient& client = update.client.value();
    if (path_.update_estimate(client.path, now)) {
      primary_->send_end_to_end_message(EndToEndChannel::reliable, client.path);
    }
    frames_.handle_client_status(client, now);
    if (update.progress) frames_.set_progress(*update.progress);
    client_round_trip_ = client.round_trip.to_duration();
    if (primary_->reaches_counterpart()) input_.record_contact(update_time - client.silence, now);
    observer_.handle_client_silence(client.silence - client_round_trip_, now);
    if (end_time_) {
      const Duration contact_delay = update_time - client.silence - client.round_trip.to_duration() - *end_time_;
      has_contact_after_end_ = has_contact_after_end_ || (contact_delay > 0ns && contact_delay < kMaxEndContactDelay);
    }
    frame_rate_target_ = update.frame_rate_target.value_or(0);
    handle_flow_control(update.flow_control, now);
    release_deferred_grant(now);
  }

  void handle_flow_control(const FlowControl& control, Timestamp now) {
    if (control.rate_target > PayloadRate{} &&
        std::exchange(rate_target_, control.rate_target) != control.rate_target) {
      observer_.handle_rate_target(control.rate_target, now);
    }
    frames_.get_sent_frames().set_credit(control.frame_credit);
    frames_.set_batch_delay(control.batch_delays.frame.to_duration());
    cursor_batch_delay_ = control.batch_delays.cursor.to_duration();
    stall_grants_.record_update(control.stall_budget, now);
  }

  [[nodiscard]] InputStreamId get_input_stream_id() const override { return input_.get_stream_id(); }

  void handle_end_to_end_message(DesktopSideConnection& connection, const EndToEndMessage& end_to_end_message,
                                 Timestamp now) {
    const auto message = Decoder(end_to_end_message.payload).decode_value<ClientToDesktop>();
    if (!message || !connection.is_established()) return;
    std::visit(
        Overloaded{
            [&](const KeyShare& share) {
              handle_key_share(share, now);
              if (primary_ != nullptr && !can_seal()) start_sealed_traffic(now);
            },
            [&](const SealedMessage& sealed) { handle_sealed_message(connection, sealed, now); },
            [&](const FailureReport& report) {
              if (epoch_ == 0) path_.restore_copy(report.path);
              epochs_.handle_failure_report(report, now);
            },
            [](UnknownMessage /*message*/) {}, [&](const ClientEnd& end) { handle_client_end(end); },
            [&](const RouteAnswer& answer) {
              if (!epochs_.handle_route_answer(connection, answer, now)) return;
              frames_.handle_missing_frame(answer.next_frame_index);
            },
            [&](const InterruptedFrames& frames) {
              for (const LossNotice& notice : frames.notices) losses_.record_loss(notice);
            },
            [&](const DesktopReplaced& replaced) {
              if (replaced.instance_id == get_instance_id()) request_close(CloseReason::replaced, now);
            },
            [&](const ClientReplaced& replaced) { epochs_.handle_client_replacement(replaced.instance_id, now); },
            [&](const KeyframeRequestEnd& end) {
              if (&connection == primary_ && grant_index_ < end.request_index && !monitors_.has_had_several())
                grant_keyframe(now);
            }},
        *message);
  }

  void handle_role_content(const SealedContent& content, Timestamp now) override {
    if (const auto* batch = std::get_if<InputBatch>(&content)) input_.handle_batch(*batch, now);
  }

  void handle_media_record(const MediaRecord& record, Timestamp now) override {
    if (const auto* request = std::get_if<InputRequest>(&record))
      observer_.handle_input_request(request->is_requested, now);
    const auto* frame = std::get_if<CameraFrameRecord>(&record);
    if (frame == nullptr) return;
    FrameOutcome outcome{.index = frame->index, .loss_reason = frame->loss_reason, .is_keyframe = frame->is_keyframe};
    has_camera_reference_ = !frame->loss_reason && (frame->is_keyframe || has_camera_reference_);
    if (has_camera_reference_) {
      outcome.payload = frame->payload;
      outcome.age = measure_audio_age(frame->capture_time, now);
      if (get_transits().compute_delay(frame->capture_time, now) >= kFrameDeadline)
        outcome.loss_reason = LossReason::late;
    } else if (!outcome.loss_reason) {
      outcome.loss_reason = LossReason::reference_lost;
    }
    observer_.handle_camera_frame(outcome, now);
  }

  void write_media_records(Timestamp now) override {
    if (!can_seal()) return;
    if (has_input_ != has_announced_input_ && get_media_channel().write_record(InputOwnership{has_input_}, now)) {
      has_announced_input_ = has_input_;
    }
    cursor_shapes_.send_shape(get_media_channel(), now);
  }

  [[nodiscard]] Timestamp convert_send_time(Timestamp now) const override {
    return primary_->convert_capture_time(now, now);
  }

  [[nodiscard]] Duration measure_audio_age(Timestamp capture_time, Timestamp now) const override {
    return get_transits().compute_delay(capture_time, now) + (client_round_trip_ / 2);
  }

  /// The rate target excludes audio, which therefore gets at most a third of what limits the session.
  [[nodiscard]] std::optional<AudioLimits> get_audio_limits() const override {
    return AudioLimits{.max_rate = {rate_target_.bytes_per_second / 2},
                       .loss_per_million = path_.get_estimate().loss_per_million,
                       .is_gateway_busy = cursor_batch_delay_ > 0ns};
  }

  void handle_client_end(const ClientEnd& end) {
    epochs_.handle_client_end(end.instance_id);
    if (end.instance_id == activated_client_id_) activated_client_id_.reset();
    if (!end.next_frame_index) return;
    if (epochs_.get_client() && epochs_.get_client()->id == end.instance_id) {
      losses_.mark_interrupted();
      frames_.acknowledge_outcomes(*end.next_frame_index);
    } else {
      losses_.confirm_retired_outcomes(end.instance_id, *end.next_frame_index);
    }
  }

  void handle_keyframe_grant(const DesktopSideConnection& connection, const KeyframeGrant& grant, Timestamp now,
                             MonitorMask candidates = create_monitor_mask(kMaxMonitorCount)) {
    if (&connection != primary_ || is_close_requested()) return;
    if (!can_send_frames() || is_grant_futile(now)) {
      std::erase_if(deferred_grants_, [&](const KeyframeGrant& other) { return other.monitor_id == grant.monitor_id; });
      deferred_grants_.push_back(grant);
      if (frames_.is_awaiting_position()) primary_->send_probe(now);
      return;
    }
    grant_index_ = frames_.get_next_index();
    grant_answer_ = {grant_index_};
    grant_time_ = now;
    frames_.handle_keyframe_grant();
    epochs_.handle_keyframe_grant(now);
    monitors_.divide_grant(connection.limit_grant(grant), candidates,
                           [&](const KeyframeGrant& part) { observer_.handle_keyframe_grant(part, now); });
  }

  /// The client cannot tell that the encoder has had its request from a `capture_time` before the grant, or just after
  /// another keyframe.
  void announce_grant_answer(Timestamp capture_time) {
    const std::optional<GrantAnswer> answer = std::exchange(grant_answer_, std::nullopt);
    const Timestamp ambiguous_end_time = std::exchange(keyframe_capture_time_, capture_time) + kMaxAnswerSpread;
    if (answer && primary_ != nullptr && !monitors_.has_had_several() &&
        capture_time < std::max(grant_time_, ambiguous_end_time)) {
      primary_->send_end_to_end_message(EndToEndChannel::control, *answer);
    }
  }

  void send_heartbeat(DesktopSideConnection& connection, Timestamp now) override { connection.send_heartbeat(now); }

  void send_to_counterpart(EndToEndChannel channel, const SealedMessage& message, Timestamp now) override {
    if (channel == EndToEndChannel::audio) {
      if (audio_limit_.get_ready_time() > now) return;
      audio_limit_.charge_bytes({1}, now);
    }
    set_ingest_time(now);
    primary_->send_end_to_end_message(channel, message);
    if (channel == EndToEndChannel::audio) primary_->expect_update(now);
  }

  void retire_connection(DesktopSideConnection& connection, Timestamp now) override {
    epochs_.retire_connection(connection, now);
  }
  void back_up_records(DesktopSideConnection& connection, Timestamp /*now*/) override {
    epochs_.back_up_records(connection);
  }
  void update_connections(Timestamp now) override { epochs_.update_connections(now); }

  [[nodiscard]] CursorUpdate seal_newest_cursor() {
    const std::uint64_t index = cursor_count_ - 1;
    return {index, get_cipher().seal_payload({PayloadKind::cursor, index}, cursor_)};
  }

  bool attach_waiting_cursor(Timestamp now) {
    // With a larger one, the frame's header would exceed kSealedPrefixSize.
    constexpr std::size_t kMaxAttachedCursorSize = 40;
    const bool is_attached = cursor_send_time_ != kNever && can_seal() && cursor_.size() <= kMaxAttachedCursorSize &&
                             cursor_limit_.get_ready_time() <= now;
    if (is_attached) primary_->attach_cursor(seal_newest_cursor());
    return is_attached;
  }

  void send_newest_cursor(Timestamp now) {
    cursor_send_time_ = kNever;
    if (!can_seal() || cursor_count_ == 0) return;
    if (cursor_limit_.get_ready_time() > now) {
      cursor_send_time_ = cursor_limit_.get_ready_time();
      return;
    }
    cursor_limit_.charge_bytes({1}, now);
    set_ingest_time(now);
    primary_->send_message(seal_newest_cursor());
    primary_->expect_update(now);
    frames_.end_batch(now);
  }

  /// Returns whether a closing desktop may still find its client.
  [[nodiscard]] bool poll_client_search(Timestamp now) {
    // Only a gateway that answers can tell that the client is absent. One that is merely silent may return.
    const bool is_client_absent = connections_.find_connection(&DesktopSideConnection::is_responsive) != nullptr &&
                                  connections_.find_connection(&DesktopSideConnection::has_client) == nullptr;
    if (!client_search_deadline_ || !is_client_absent) {
      client_search_deadline_ =
          std::min(now + kClientSearchTimeout, get_close_request_time() + kMaxClientSearchDuration);
    }
    if (epochs_.get_replacement_time() > now - kClientSearchTimeout && now < client_search_deadline_) return true;
    // A restarted desktop may have a client that it has not met yet.
    const bool is_restarted = epochs_.get_move_cause() == MoveCause::desktop_restarted ||
                              (frames_.find_stored_client() && now < get_close_request_time() + kClientSearchTimeout);
    const bool has_client = epochs_.get_client() ? !epochs_.get_client()->has_ended : is_restarted;
    return has_client && now < *client_search_deadline_ && (!is_client_absent || frames_.has_unacknowledged_frames());
  }

  /// A datagram can overtake a LossList, so it carries `end` only once the client has every outcome.
  void repeat_end(const SessionEnd& end, Timestamp now) {
    const bool is_answer_overdue = has_contact_after_end_ || now + kMaxEndContactDelay >= client_search_deadline_;
    if (primary_ == nullptr || !is_answer_overdue || now < end_repeat_time_) return;
    if (!std::exchange(end_repeat_time_, now + kEndRepeatInterval)) return;
    if (frames_.has_unacknowledged_frames()) {
      primary_->repeat_losses(frames_.get_losses());
    } else {
      primary_->send_end_to_end_message(EndToEndChannel::control, end);
    }
  }

  /// The end is announced through every gateway, because the primary may have just failed. The search for the
  /// client continues until it has confirmed the end, or until kClientSearchTimeout.
  bool settle_session(CloseReason reason, Timestamp now) override {
    flush_channel_acknowledgment(now);
    flush_audio_report(now);
    frames_.flush_frames(now);
    frames_.end_epoch(LossReason::session_closed);
    if (reason == CloseReason::session_closed) {
      if (!end_time_) end_time_ = now;
      const SessionEnd end{frames_.get_next_index(),
                           primary_ != nullptr ? LossReason::connection_lost : epochs_.get_interruption_reason()};
      for (DesktopSideConnection& connection : connections_) connection.announce_end(frames_.get_losses(), end);
      if (poll_client_search(now)) {
        repeat_end(end, now);
        epochs_.continue_client_search(now);
        return false;
      }
      defer_final_outcomes(false, end.end_index);
      frames_.save_end(epochs_.get_client() && epochs_.get_client()->has_ended);
    }
    if (primary_ != nullptr) primary_->start_close(reason, now);
    return primary_ == nullptr;
  }

  [[nodiscard]] bool has_undelivered_data() const override {
    return get_channels()->has_unacknowledged_bytes() && !(epochs_.get_client() && epochs_.get_client()->has_ended);
  }

  void report_outcomes(Timestamp now) override { losses_.report_losses(now); }

  void report_undelivered_data(Timestamp now) override {
    losses_.finish_reports(now);
    close_channels(now);
  }

  [[nodiscard]] Timestamp get_role_timeout() const override {
    Timestamp timeout = std::min({frames_.get_next_timeout(), losses_.get_next_timeout(), input_.get_next_timeout(),
                                  cursor_send_time_, stall_grants_.get_next_timeout(), get_channel_timeout(),
                                  is_closing() ? kNever : epochs_.get_next_timeout()});
    for (const DesktopSideConnection& connection : connections_) {
      if (const IngestChannel* channel = connection.get_ingest())
        timeout = std::min(timeout, channel->get_next_timeout());
    }
    return timeout;
  }

  void handle_role_timeout(Timestamp now) override {
    set_ingest_time(now);
    if (cursor_send_time_ != kNever && now >= std::min(cursor_send_time_, frames_.get_next_timeout())) {
      send_newest_cursor(now);
    }
    frames_.handle_timeout(now);
    const std::optional<KeyframeGrant> grant = stall_grants_.poll_grant(now);
    if (grant && primary_ != nullptr)
      handle_keyframe_grant(*primary_, *grant, now, monitors_.find_active_monitors(now));
    const std::optional<InputAcknowledgment> acknowledgment = input_.handle_timeout(now);
    if (acknowledgment) send_sealed_message(EndToEndChannel::control, *acknowledgment, now);
    handle_channel_timeout(now);
    for (const DesktopSideConnection& connection : connections_) {
      if (IngestChannel* channel = connection.get_ingest()) channel->handle_timeout();
    }
  }

  DesktopObserver& observer_;
  EncoderCapabilities encoder_;
  WallTime start_wall_time_;
  LossReporter losses_;
  FrameSender frames_;
  OpenMonitorSet monitors_;
  StallGrantTimer stall_grants_;
  InputReceiver input_;
  EpochController epochs_;
  CarriedPath path_;
  std::optional<std::uint64_t> activated_client_id_;  // Until that client has ended, or has its FinalOutcomes.
  std::vector<KeyframeGrant> deferred_grants_;  // They preceded the client's key share or position, or were futile.
  std::optional<Timestamp> end_time_;           // Of the first SessionEnd.
  bool has_contact_after_end_ = false;          // The client has reported since SessionEnd could have reached it.
  std::optional<Timestamp> end_repeat_time_;
  std::optional<Timestamp> client_search_deadline_;
  std::optional<GrantAnswer> grant_answer_;  // For the newest grant, until the next keyframe.
  FrameIndex grant_index_ = 0;               // The next index at that grant.
  Timestamp grant_time_;
  Timestamp keyframe_capture_time_ = Timestamp::min();
  PayloadRate rate_target_;
  FrameRate frame_rate_target_ = 0;
  Duration client_round_trip_{};
  bool has_camera_reference_ = false;  // The application has decoded the previous camera frame.
  bool has_input_ = !get_token().claims.observer;
  bool has_announced_input_ = has_input_;  // What the client assumes.
  CursorShapeSender cursor_shapes_;
  ByteVector cursor_;
  std::uint64_t cursor_count_ = 0;
  Duration cursor_batch_delay_{};
  Timestamp cursor_send_time_ = kNever;
  TokenBucket cursor_limit_ = create_message_limit();
  TokenBucket audio_limit_ = create_message_limit();
};

}  // namespace

std::unique_ptr<DesktopSession> create_desktop_session(const EndpointConfig& config, EncoderCapabilities encoder,
                                                       EndpointIo& io, DesktopObserver& observer, Timestamp now) {
  return std::make_unique<DesktopStateMachine>(config, encoder, io, observer, now);
}

}  // namespace vuora
