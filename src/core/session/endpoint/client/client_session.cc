#include "core/session/endpoint/client/client_session.h"

#include <bit>

#include "core/protocol/monitors.h"
#include "core/session/endpoint/client/camera_sender.h"
#include "core/session/endpoint/client/desktop_search.h"
#include "core/session/endpoint/client/frame_sequencer.h"
#include "core/session/endpoint/client/input_sender.h"
#include "core/session/endpoint/client/interruption_log.h"
#include "core/session/endpoint/client/link_monitor.h"
#include "core/session/endpoint/client/link_state_store.h"
#include "core/session/endpoint/client/picture_monitor.h"
#include "core/session/endpoint/client/stream_replacer.h"
#include "core/session/endpoint/common/cursor_shapes.h"
#include "core/session/endpoint/common/session_base.h"

namespace vuora {
namespace {

/// No display is faster, so a higher limit is not worth its bytes in each report.
constexpr FrameRate kUnlimitedFrameRate = 500;
// Four seconds at 60 fps, which covers four of TCP's retransmissions.
constexpr std::size_t kMaxUnopenedFrameCount = 256;
// After SessionEnd, the primary has this long to send its last frames and close.
constexpr Duration kEndTimeout = 800ms;
// A desktop that has reopened since its FinalOutcomes may be at other gateways, where promise 5 finds it in this time.
constexpr Duration kReopenSearchTimeout = 2s;
// Input and audio also take the standby for this long after its RouteProbe, by when a reroute has arrived.
constexpr Duration kDetourDuration = 100ms;

class ClientStateMachine final : public SessionBase<ClientSession, ClientSideConnection>,
                                 private FrameSequencer::Observer {
 public:
  ClientStateMachine(const EndpointConfig& config, EndpointIo& io, BufferPool& pool, ClientObserver& observer,
                     Timestamp now)
      : SessionBase(config, io, observer, now),
        observer_(observer),
        pool_(pool),
        sequencer_(config.next_frame_index, *this),
        input_(observer),
        search_(connections_, config.next_frame_index > 0),
        replacer_(connections_),
        link_store_(config.token.claims.session_id, config.record_region) {
    connections_.set_link_state(link_store_.load_state(now));
  }

  void handle_connection_opened(ConnectionHandle connection_handle, const ChannelSecrets& datagram_secrets,
                                Timestamp now) override {
    if (ClientSideConnection* connection = find_connection(connection_handle)) {
      connection->open_path(get_token().claims.session_id, datagram_secrets, pool_, now);
      if (is_udp_blocked_) connection->select_tunnel();
    }
    SessionBase::handle_connection_opened(connection_handle, datagram_secrets, now);
  }

  void handle_datagram(ConnectionHandle connection_handle, const DatagramArrival& arrival, Timestamp now) override {
    ClientSideConnection* connection = find_connection(connection_handle);
    if (connection == nullptr || connection->get_phase() == ConnectionPhase::lingering) return;
    is_udp_blocked_ = arrival.route.is_tunnelled && connection->is_tunnelled();
    ClientSideConnection::Delivery& delivery = connection->receive_datagram(arrival, now);
    for (Decoder decoder(delivery.encoded_messages); !decoder.get_remaining_bytes().empty();) {
      const auto message = decoder.decode_value<GatewayDatagramMessage>();
      if (!message) break;
      std::visit(
          Overloaded{[&](const ClientEcho& echo) { handle_client_echo(*connection, echo, arrival.arrival_time, now); },
                     [&](const EndToEndMessage& end_to_end_message) {
                       handle_end_to_end_message(*connection, end_to_end_message, now);
                     },
                     [&](const CursorUpdate& update) { handle_cursor(*connection, update, now); },
                     [&](const LossProbe& probe) { connection->get_losses().record_probe(probe); },
                     [&](const LossNotice& notice) { handle_notice(*connection, notice, now); },
                     [](UnknownMessage /*message*/) {}},
          *message);
    }
    for (PooledBuffer& body : delivery.frame_bodies) handle_frame_body(*connection, std::move(body), now);
    connection->finish_if_drained(now);
    if (connection->get_phase() == ConnectionPhase::finished) request_update(now);
  }

  std::optional<std::uint64_t> send_input(ByteView payload, Timestamp now) override {
    check_message_size(payload);
    if (is_closing()) return std::nullopt;
    const std::optional<std::uint64_t> index = input_.queue_event(payload, now);
    send_input_batches(now);
    return index;
  }

  void set_max_frame_rate(FrameRate frame_rate) override {
    max_frame_rate_ = frame_rate > 0 && frame_rate < kUnlimitedFrameRate ? std::optional(frame_rate) : std::nullopt;
  }

  void set_late_frame_display(bool is_enabled) override { sequencer_.set_late_frame_display(is_enabled); }

  void request_keyframe(Timestamp now) override {
    sequencer_.request_keyframe(predict_request_time(now));
    if (primary_ != nullptr) send_status(*primary_, now);
  }

  void request_monitor_keyframe(std::uint32_t monitor_id, Timestamp now) override {
    sequencer_.request_monitor_keyframe(convert_monitor_id(monitor_id), predict_request_time(now));
    if (primary_ != nullptr) send_status(*primary_, now);
  }

  [[nodiscard]] CameraTarget get_camera_target(Timestamp now) override {
    return camera_.compute_target(get_camera_round_trip(), now);
  }

  FrameIndex submit_camera_frame(const CameraFrame& frame, Timestamp now) override {
    return camera_.submit_frame(frame, get_camera_round_trip(), now);
  }

  [[nodiscard]] const TokenClaims& get_claims() const override { return get_token().claims; }
  [[nodiscard]] bool has_input() const override { return has_input_; }

  void request_input(bool is_requested, Timestamp now) override {
    get_media_channel().write_record(InputRequest{is_requested}, now);
  }

  [[nodiscard]] SessionStatistics get_statistics() const override {
    SessionStatistics statistics = add_audio_statistics(add_connection_statistics(picture_.get_statistics()));
    if (primary_ != nullptr) statistics.link = link_.get_statistics();
    statistics.is_tunnelled = primary_ != nullptr && primary_->is_tunnelled();
    return statistics;
  }

 private:
  /// A request takes at least until then to reach the encoder, even on an asymmetric path.
  [[nodiscard]] Timestamp predict_request_time(Timestamp now) const {
    return now + (connections_.get_round_trip() / 4);
  }

  void handle_role_message(ClientSideConnection& connection, const GatewayToClient& message, Timestamp now) override {
    if (const auto* end_to_end_message = std::get_if<EndToEndMessage>(&message))
      handle_end_to_end_message(connection, *end_to_end_message, now);
    if (const auto* checkpoint = std::get_if<SignedCheckpoint>(&message)) {
      handovers_.save_open_record(*checkpoint);
      connection.handle_checkpoint(*checkpoint);
    }
    if (const auto* referral = std::get_if<Referral>(&message))
      connections_.get_ranking().add_referral(referral->gateways, now);
    if (const auto* refusal = std::get_if<ObserverRefusal>(&message); refusal != nullptr && primary_ == nullptr)
      report_state(SessionState::refused, get_enum_name(refusal->reason), now);
    // The stream may overtake the datagrams of a frame that is merely unacknowledged.
    const auto* notice = std::get_if<LossNotice>(&message);
    if (notice == nullptr) return;
    if (notice->reason != LossReason::late) handle_notice(connection, *notice, now);
    if (&connection == primary_) noticed_end_index_ = std::max(noticed_end_index_, notice->get_end_index());
  }

  void handle_connection_established(ClientSideConnection& connection, Timestamp /*now*/) override {
    const ClientToDesktop share = get_cipher().get_key_share();
    connection.send_common_message(EndToEndMessage{EndToEndChannel::key_share, Encoder().encode_message(share)});
  }

  void handle_authentic_sender(const ClientSideConnection& connection, std::uint64_t sender_id,
                               Timestamp now) override {
    if (&connection != primary_) {
      if (!connection.is_activated()) early_sender_ids_[connection.get_parameters().id] = sender_id;
      return;
    }
    verify_assumed_desktop(sender_id, now);
    if (std::exchange(is_sender_confirmed_, true)) return;
    const bool had_desktop = get_cipher().get_selected_id().has_value();
    const bool is_new_desktop = get_cipher().select_counterpart(sender_id);
    if (is_new_desktop) {
      desktop_start_ = connection.get_desktop_id() == sender_id ? connection.get_desktop_start() : std::nullopt;
    }
    if (is_new_desktop && had_desktop) {
      primary_->update_counters().may_lack_upstream_audio.value |= get_audio_sender().has_unreported_frames();
      reset_counterpart_state(now);
      cursor_index_.reset();
      camera_.require_keyframe();
      set_input_ownership(!get_claims().observer, now);
    }
    // A predecessor's delayed state may have displaced this one before the activation.
    if (const std::optional<DesktopState> state = primary_->get_desktop_state();
        state && state->instance_id == sender_id) {
      handle_desktop_state(*primary_, *state, now);
    }
    report_state(SessionState::active, "", now);
    open_waiting_frames(now);
  }

  /// Call when the primary's key share or an authentic payload names the desktop. If the epoch was taken to continue
  /// another desktop's frames, it starts again.
  void verify_assumed_desktop(std::uint64_t desktop_id, Timestamp now) {
    if (!std::exchange(is_desktop_assumed_, false) || desktop_id == get_cipher().get_selected_id()) return;
    is_sender_confirmed_ = false;
    restart_frames(now);
  }

  /// Gives up the decoder's references, and the previous primary's frames.
  void restart_frames(Timestamp now) {
    if (previous_primary_ != nullptr)
      std::exchange(previous_primary_, nullptr)->start_close(CloseReason::session_moved, now);
    sequencer_.start_epoch(first_frame_index_);
  }

  void open_waiting_frames(Timestamp now) {
    for (PooledBuffer& body : std::exchange(unopened_frames_, {})) handle_frame_body(*primary_, std::move(body), now);
  }

  void handle_role_content(const SealedContent& content, Timestamp now) override {
    if (const auto* acknowledgment = std::get_if<InputAcknowledgment>(&content)) {
      if (input_desktop_id_ == get_cipher().get_selected_id()) {
        adopt_input_stream(input_desktop_id_.value(), acknowledgment->stream_id, now);
      }
      input_.handle_acknowledgment(*acknowledgment, now);
    }
  }

  void set_input_ownership(bool has_input, Timestamp now) {
    if (std::exchange(has_input_, has_input) != has_input) observer_.handle_input_ownership(has_input, now);
  }

  void deliver_audio(const AudioFrame& frame, Timestamp now) override {
    if (!get_claims().observer) {
      observer_.handle_audio(frame, now);
    } else if (const auto audio = Decoder(frame.payload).decode_value<ObservedAudio>()) {
      const AudioFrame original{audio->index, audio->payload, frame.age};
      audio->source == Role::client ? observer_.handle_user_audio(original, now)
                                    : observer_.handle_audio(original, now);
    }
  }

  void handle_media_record(const MediaRecord& record, Timestamp now) override {
    if (std::holds_alternative<CameraKeyframeRequest>(record)) camera_.require_keyframe();
    if (const auto* ownership = std::get_if<InputOwnership>(&record)) set_input_ownership(ownership->has_input, now);
    if (const auto* shape = std::get_if<CursorShapeRecord>(&record)) {
      observer_.handle_cursor_shape(cursor_shapes_.accept_record(*shape), now);
    }
  }

  [[nodiscard]] Timestamp convert_send_time(Timestamp now) const override { return now; }
  [[nodiscard]] Duration measure_audio_age(Timestamp capture_time, Timestamp now) const override {
    return measure_frame_age(capture_time, now).total;
  }

  [[nodiscard]] std::optional<Duration> get_camera_round_trip() const {
    return can_seal() && is_sender_confirmed_ ? std::optional(primary_->get_clock().get_min_round_trip())
                                              : std::nullopt;
  }

  /// A desktop's stream ids increase, and a datagram may overtake an earlier announcement.
  void adopt_input_stream(std::uint64_t desktop_id, InputStreamId stream_id, Timestamp now) {
    const bool is_same_desktop = std::exchange(input_desktop_id_, desktop_id) == desktop_id;
    if (is_same_desktop && static_cast<std::int32_t>(stream_id - input_.get_stream_id().value()) < 0) return;
    input_.set_stream_id(stream_id, now);
  }

  void handle_client_echo(ClientSideConnection& connection, const ClientEcho& echo, Timestamp arrival_time,
                          Timestamp now) {
    const ReceiveCounters& counters = connection.update_counters().counters;
    const DeliveryCounts counts{static_cast<std::uint32_t>(counters.covered.datagram_count),
                                static_cast<std::uint32_t>(counters.received.datagram_count)};
    connection.set_delivery_counts(counts);
    const bool was_silent = connection.get_echoes().has_echoed() && connection.get_echoes().is_silent();
    const bool was_stalled = connection.needs_new_stream(now);
    if (search_.handle_echo(connection, echo, arrival_time, now)) {
      if (was_stalled && !connection.needs_new_stream(now)) connections_.cancel_parallel_dials(connection);
      if (was_silent && &connection != primary_) replacer_.record_outage_end(now);
      link_store_.save_state(connections_.get_link_state(), now);
      if (echo.network_queue) connection.add_network_queue(*echo.network_queue);
      if (&connection == primary_ && echo.is_desktop_attached) picture_.record_contact(now);
      if (&connection == primary_) link_.record_echo(echo, counts, arrival_time);
    }
    if (echo.epoch > connection.get_epoch() && connection.is_established() && !refuse_replaced_desktop(connection)) {
      handle_activation(connection, echo, now);
    }
  }

  /// Returns whether the desktop behind `connection` has had a successor, and if so tells it. No gateway can do that
  /// once the successor has gone.
  bool refuse_replaced_desktop(ClientSideConnection& connection) {
    const std::optional<std::uint64_t> desktop_id = connection.get_desktop_id();
    const auto& start = connection.get_desktop_start();
    const bool is_older =
        desktop_id != get_cipher().get_selected_id() && start && desktop_start_ && start->is_before(*desktop_start_);
    if (!desktop_id || !(is_older || get_cipher().is_retired(*desktop_id))) return false;
    connection.send_reliable_message(DesktopReplaced{*desktop_id});
    return true;
  }

  void handle_activation(ClientSideConnection& connection, const ClientEcho& echo, Timestamp now) {
    connection.set_epoch(echo.epoch);
    request_update(now);
    if (echo.epoch <= epoch_) {
      // A restarted desktop repeats an epoch if it chose from an outdated report. No gateway has failed then.
      connection.start_close(echo.epoch == epoch_ ? CloseReason::peer_detached : CloseReason::session_moved, now);
      return;
    }
    // The final record follows only after the close timeout, which the session may not outlast.
    if (primary_ != nullptr) handovers_.add_record(update_record(*primary_, now));
    // The echo can overtake the key share, which takes the stream. See verify_assumed_desktop.
    const bool is_same_desktop = connection.get_desktop_id()
                                     ? connection.get_desktop_id() == get_cipher().get_selected_id()
                                     : echo.epoch == epoch_ + 1;
    const bool is_continued = echo.continuation && is_sender_confirmed_ && is_same_desktop;
    if (is_continued) sequencer_.continue_epoch(*echo.continuation, now);
    if (previous_primary_ != &connection) release_previous_primary();
    previous_primary_ = std::exchange(primary_, &connection);
    if (previous_primary_ == primary_) previous_primary_ = nullptr;
    epoch_ = echo.epoch;
    first_frame_index_ = echo.first_frame_index;
    noticed_end_index_ = 0;
    link_ = {};
    if (is_continued) {
      if (previous_primary_ != nullptr) send_heartbeat(*previous_primary_, now);
      if (get_next_frame_index() >= first_frame_index_) release_previous_primary();
    } else {
      restart_frames(now);
    }
    interruption_end_index_ = is_continued ? echo.continuation->resent_end_index : echo.first_frame_index;
    poll_interruption_report();
    send_heartbeat(connection, now);
    input_.restart_transmission(connection.get_clock().get_min_round_trip());
    restart_channels(connection.get_clock().get_min_round_trip(), now);
    is_sender_confirmed_ = is_continued;
    is_desktop_assumed_ = is_continued && !connection.get_desktop_id();
    unopened_frames_.clear();
    if (const auto sender = early_sender_ids_.extract(connection.get_parameters().id)) {
      handle_authentic_sender(connection, sender.mapped(), now);
    }
    if (!refuse_mismatched_desktop(now)) report_state(SessionState::active, "", now);
  }

  void release_previous_primary() {
    if (previous_primary_ != nullptr) std::exchange(previous_primary_, nullptr)->mark_standby();
  }

  /// Returns the connection on which frame `index` is expected, or null.
  [[nodiscard]] ClientSideConnection* find_carrier(FrameIndex index) const {
    return previous_primary_ != nullptr && index < first_frame_index_ ? previous_primary_ : primary_;
  }

  void answer_route_probe(ClientSideConnection& connection, Timestamp now) {
    if (&connection == primary_ || !is_sender_confirmed_ || !get_next_frame_index()) return;
    const bool is_silent = primary_ == nullptr || !primary_->has_received_since(now - kRouteSilence);
    connection.queue_end_to_end_message(EndToEndChannel::control,
                                        RouteAnswer{get_next_frame_index().value(), is_silent});
    send_status(connection, now);
    if (!is_silent || primary_ == nullptr) return;
    detour_handle_ = connection.get_parameters().id;
    if (std::exchange(detour_end_time_, now + kDetourDuration) < now)
      input_.restart_transmission(connection.get_clock().get_min_round_trip());
  }

  /// Returns whether the primary's desktop has another broker secret, and if so reports that.
  bool refuse_mismatched_desktop(Timestamp now) {
    const std::optional<std::uint64_t> desktop_id = primary_ != nullptr ? primary_->get_desktop_id() : std::nullopt;
    if (is_sender_confirmed_ || !desktop_id || !has_secret_mismatch(*desktop_id)) return false;
    report_state(SessionState::refused, kSecretMismatchCause, now);
    return true;
  }

  void send_interrupted_frames(ClientSideConnection& connection) const {
    if (!interruptions_.get_frames().notices.empty()) connection.send_reliable_message(interruptions_.get_frames());
  }

  void poll_interruption_report() {
    if (!interruption_end_index_ || primary_ == nullptr || get_next_frame_index() < interruption_end_index_) return;
    interruption_end_index_.reset();
    send_interrupted_frames(*primary_);
  }

  [[nodiscard]] std::optional<FrameIndex> get_next_frame_index() const {
    return sequencer_.get_status().next_frame_index;
  }

  void handle_end_to_end_message(ClientSideConnection& connection, const EndToEndMessage& end_to_end_message,
                                 Timestamp now) {
    const auto message = Decoder(end_to_end_message.payload).decode_value<DesktopToClient>();
    if (!message) return;
    if (const auto* share = std::get_if<KeyShare>(&*message)) {
      connection.set_desktop_id(share->instance_id);
      connection.set_desktop_start(std::nullopt);
      if (const auto& start = end_to_end_message.desktop_start) {
        connection.set_desktop_start(
            {{get_instance_age(now) - start->instance_age, start->wall_time, start->gateway_wall_time}});
      }
    }
    if (!std::holds_alternative<SealedMessage>(*message) && refuse_replaced_desktop(connection)) return;
    std::visit(
        Overloaded{[&](const KeyShare& share) {
                     handle_key_share(share, now);
                     if (&connection == primary_) {
                       verify_assumed_desktop(share.instance_id, now);
                       open_waiting_frames(now);
                     }
                     refuse_mismatched_desktop(now);
                   },
                   [&](const SealedMessage& sealed) { handle_sealed_message(connection, sealed, now); },
                   [&](const DesktopState& state) { handle_desktop_state(connection, state, now); },
                   [&](const LossList& list) {
                     for (const LossNotice& notice : list.notices) sequencer_.add_notice(notice, now);
                   },
                   [&](const RouteProbe& /*probe*/) { answer_route_probe(connection, now); },
                   [&](const PathEstimate& path) { path_ = path; },
                   [&](const OpenMonitors& open) {
                     sequencer_.add_monitors(std::bit_width(open.monitors));
                     picture_.set_open_monitors(open.monitors, now);
                   },
                   [&](const GrantAnswer& answer) {
                     if (&connection == primary_) sequencer_.record_grant(answer.first_index);
                   },
                   [&](const FinalOutcomes& outcomes) { receive_final_outcomes(connection, outcomes, now); },
                   [&](const SessionEnd& end) { handle_session_end(end, now); }, [](UnknownMessage /*message*/) {}},
        *message);
    send_input_batches(now);
  }

  void handle_desktop_state(ClientSideConnection& connection, const DesktopState& state, Timestamp now) {
    connection.set_desktop_state(state);
    if (!search_.handle_desktop_state(state, epoch_, now)) return;
    adopt_input_stream(state.instance_id, state.input_stream_id, now);
    if (epoch_ > 0 && !has_working_primary())
      send_heartbeat(connection, now);  // A restarted desktop awaits the report.
    const bool was_fleet_full = std::exchange(is_fleet_full_, state.is_fleet_full);
    if (is_fleet_full_ && !has_working_primary()) report_state(SessionState::refused, kFleetFullCause, now);
    if (was_fleet_full && !is_fleet_full_ && !refuse_mismatched_desktop(now)) {
      report_state(primary_ != nullptr ? SessionState::active : SessionState::connecting, "", now);
    }
  }

  void handle_late_message(const EndToEndMessage& end_to_end_message, Timestamp now) override {
    const auto message = Decoder(end_to_end_message.payload).decode_value<DesktopToClient>();
    if (const auto* outcomes = message ? std::get_if<FinalOutcomes>(&*message) : nullptr) {
      handle_final_outcomes(*outcomes, now);
    }
  }

  /// Returns whether `outcomes` are from the selected desktop, or from a successor that never met this client.
  [[nodiscard]] bool are_outcomes_current(const FinalOutcomes& outcomes) {
    if (outcomes.desktop_instance_id == get_cipher().get_selected_id()) return true;
    return desktop_start_ && outcomes.restart_time > desktop_start_->wall_time &&
           outcomes.end_index >= get_next_frame_index();
  }

  void receive_final_outcomes(ClientSideConnection& connection, const FinalOutcomes& outcomes, Timestamp now) {
    if (!are_outcomes_current(outcomes)) return;
    // Before a Welcome, a Close follows the message, but a closing client does not wait for it.
    const bool is_refused = connection.get_phase() == ConnectionPhase::dialling;
    if (is_refused) connection.record_close_reason(CloseReason::replaced);
    if (is_refused || is_closing() || outcomes.is_replaced ||
        connection.get_desktop_id() == outcomes.desktop_instance_id) {
      handle_final_outcomes(outcomes, now);
      return;
    }
    if (!pending_outcomes_) reopen_deadline_ = now + kReopenSearchTimeout;
    pending_outcomes_ = outcomes;
  }

  void apply_pending_outcomes(Timestamp now) {
    if (const auto outcomes = std::exchange(pending_outcomes_, std::nullopt)) handle_final_outcomes(*outcomes, now);
  }

  void handle_final_outcomes(const FinalOutcomes& outcomes, Timestamp now) {
    if (end_ || has_final_notices_ || !are_outcomes_current(outcomes)) return;
    final_losses_.emplace();
    for (const LossNotice& notice : outcomes.notices) final_losses_->add_notice(notice);
    end_ = {outcomes.end_index, outcomes.restart_time ? LossReason::desktop_restarted : LossReason::session_closed};
    end_deadline_ = now + kEndTimeout;
    request_close(outcomes.is_replaced ? CloseReason::replaced : CloseReason::session_closed, now);
    if (primary_ == nullptr) settle_frames(now);
  }

  void handle_session_end(const SessionEnd& end, Timestamp now) {
    if (final_losses_) return;
    if (!end_) end_deadline_ = now + kEndTimeout;
    end_ = end;
    request_close(CloseReason::session_closed, now);
  }

  void handle_cursor(ClientSideConnection& connection, const CursorUpdate& update, Timestamp now) {
    if (&connection != primary_) return;
    const std::optional<ByteView> payload =
        open_message(connection, {PayloadKind::cursor, update.index}, update.payload, now);
    // The desktop repeats its newest update on each new primary.
    if (!payload || !connection.accept_cursor(update) || update.index <= cursor_index_) return;
    cursor_index_ = update.index;
    observer_.handle_cursor(*payload, now);
  }

  void handle_notice(const ClientSideConnection& connection, LossNotice notice, Timestamp now) {
    if (&connection == previous_primary_) {
      if (notice.first_index >= first_frame_index_) return;
      notice.frame_count =
          static_cast<std::uint32_t>(std::min(notice.get_end_index(), first_frame_index_) - notice.first_index);
    } else if (&connection != primary_ &&
               !(is_closing() && (connection.is_activated() || connection.get_epoch() == 0))) {
      return;
    }
    sequencer_.add_notice(notice, now);
  }

  void handle_frame_body(const ClientSideConnection& connection, PooledBuffer body, Timestamp now) {
    Decoder decoder(body.get_bytes());
    std::optional<FrameDescriptor> descriptor = decoder.decode_value<FrameDescriptor>();
    if (!descriptor || primary_ == nullptr || &connection != find_carrier(descriptor->index)) return;
    const MutableByteView sealed = body.get_bytes().last(decoder.get_remaining_bytes().size());
    // The key share travels on the stream, which a frame can overtake. KeyConfirmation follows it there.
    const bool may_lack_keys = !is_sender_confirmed_ || (&connection == primary_ && !connection.get_desktop_id());
    if (may_lack_keys && !get_cipher().has_sender_keys(sealed) && unopened_frames_.size() < kMaxUnopenedFrameCount) {
      unopened_frames_.push_back(std::move(body));
      return;
    }
    const auto plaintext = get_cipher().open_payload(SealContext::from_frame(*descriptor), sealed);
    if (plaintext) handle_authentic_sender(connection, plaintext->sender_id, now);
    if (!plaintext || plaintext->sender_id != get_cipher().get_selected_id()) {
      sequencer_.add_notice({descriptor->index, 1, LossReason::authentication_failed, descriptor->monitor_id}, now);
      return;
    }
    const auto age =
        &connection != primary_ ? std::optional(measure_age(connection, descriptor->capture_time, now)) : std::nullopt;
    sequencer_.add_frame({*descriptor, std::move(body), plaintext->bytes, connection.get_gateway_id(), age, now}, now);
  }

  /// The sequencer holds frames only while there is a primary.
  [[nodiscard]] FrameAge measure_frame_age(Timestamp capture_time, Timestamp now) const override {
    return measure_age(*primary_, capture_time, now);
  }

  [[nodiscard]] static FrameAge measure_age(const ClientSideConnection& connection, Timestamp capture_time,
                                            Timestamp now) {
    const ClockOffset& clock = connection.get_clock();
    // Negative if every echo has waited longer than this frame.
    const Duration queue_delay = connection.get_unqueued_send_time(now, now) - capture_time;
    return {.total = std::max(queue_delay + (clock.get_min_round_trip() / 2), Duration{}),
            .max_queue_delay = queue_delay + clock.estimate_hidden_delay()};
  }

  void handle_outcome(FrameOutcome outcome, Timestamp now) override {
    Duration round_trip{};
    if (primary_ != nullptr) {
      primary_->release_frames_before(outcome.index + 1);
      round_trip = primary_->get_clock().get_min_round_trip();
      last_gateway_id_ = find_carrier(outcome.index)->get_gateway_id();
    }
    if (outcome.payload.empty()) outcome.gateway_id = last_gateway_id_;
    if (outcome.index + 1 >= first_frame_index_) release_previous_primary();
    picture_.record_outcome(outcome, round_trip / 2, now);
    interruptions_.record_outcome(outcome);
    poll_interruption_report();
    if (const auto request_index = sequencer_.take_ended_request(); request_index && primary_ != nullptr) {
      primary_->send_reliable_message(KeyframeRequestEnd{*request_index});
    }
    observer_.handle_frame_outcome(outcome, now);
    if (primary_ != nullptr && outcome.loss_reason != LossReason::encoder_skipped) save_record(*primary_);
  }

  [[nodiscard]] LossReason explain_missing_frame(FrameIndex index, Timestamp now) const override {
    if (final_losses_) return final_losses_->find_reason(index).value_or(end_.value().interruption_reason);
    // A primary that has lost its desktop never had the session's last frames.
    const bool is_interrupted = primary_ == nullptr || (end_ && !primary_->is_desktop_attached());
    if (is_interrupted) return end_.value_or(SessionEnd{}).interruption_reason;
    const bool awaits_key_share = std::ranges::any_of(unopened_frames_, [&](const PooledBuffer& body) {
      const auto descriptor = Decoder(body.get_bytes()).decode_value<FrameDescriptor>();
      return descriptor && descriptor->index == index;
    });
    return awaits_key_share ? LossReason::late : find_carrier(index)->explain_missing_frame(index, now);
  }

  [[nodiscard]] Timestamp get_reordering_deadline(FrameIndex index) const override {
    return primary_ != nullptr ? find_carrier(index)->get_reordering_deadline(index) : Timestamp::min();
  }

  [[nodiscard]] bool has_working_primary() const { return primary_ != nullptr && primary_->reaches_counterpart(); }

  /// Keeps the connection's current counts for this client's successor.
  void save_record(ClientSideConnection& connection) {
    if (connection.get_connection_id() == 0) return;
    ClientRecord& record = connection.update_counters();
    if (&connection == primary_) picture_.flush_frame_counts(record);
    if (!record.is_closed) handovers_.save_open_record(record);
  }

  void send_status(ClientSideConnection& connection, Timestamp now) {
    ClientStatus status = sequencer_.get_status();
    status.highest_epoch = epoch_;
    status.max_frame_rate = max_frame_rate_;
    save_record(connection);  // The gateway takes the feedback as proof that its count has a copy here.
    connection.send_status(status, now);
  }

  void send_heartbeat(ClientSideConnection& connection, Timestamp now) override {
    if (connection.is_record_due(now)) {
      connection.queue_message(update_record(connection, now));
      connection.probe_stream(now);
    }
    // A silent connection carries the report too, because it may be cut only towards the client.
    if (!has_working_primary()) queue_failure_report(connection, now);
    send_status(connection, now);
  }

  void queue_failure_report(ClientSideConnection& carrier, Timestamp now) {
    FailureReport report{replacer_.list_failed_connections(now), path_};
    if (report.connection_ids.empty()) return;
    if (primary_ != nullptr && primary_->is_tunnelled() && primary_->has_stream())
      report.open_tunnel_id = primary_->get_connection_id();
    carrier.queue_message(EndToEndMessage{EndToEndChannel::control, Encoder().encode_message(ClientToDesktop{report})});
  }

  /// An end-to-end message may fill a datagram, so a due record goes in a datagram of its own.
  void send_to_counterpart(EndToEndChannel channel, const SealedMessage& message, Timestamp now) override {
    if (channel == EndToEndChannel::reliable) {
      primary_->send_reliable_message(message);
      return;
    }
    ClientSideConnection* const detour = now < detour_end_time_ ? find_connection(detour_handle_) : nullptr;
    if (detour != nullptr && detour != primary_ && detour->is_established() && channel != EndToEndChannel::bulk) {
      detour->queue_end_to_end_message(channel, message);
      send_status(*detour, now);
    }
    primary_->queue_end_to_end_message(channel, message);
    send_status(*primary_, now);
    if (primary_->is_record_due(now)) send_heartbeat(*primary_, now);
  }

  void send_input_batches(Timestamp now) {
    if (!can_seal()) return;
    while (const std::optional<InputBatch> batch = input_.poll_batch(primary_->is_lossy(), now)) {
      send_sealed_message(EndToEndChannel::control, *batch, now);
    }
  }

  const ClientRecord& update_record(ClientSideConnection& connection, Timestamp now) {
    ClientRecord& record = connection.update_record(now);
    if (&connection == primary_ || (primary_ == nullptr && is_closing())) {
      picture_.flush_counts(record, now);
      flush_audio_counts(record);
    }
    return record;
  }

  void flush_audio_counts(ClientRecord& record) {
    const SessionStatistics counts = add_audio_statistics({});
    record.downstream_audio.value.add_difference(counts.received_audio,
                                                 std::exchange(flushed_received_audio_, counts.received_audio));
    record.upstream_audio.value.add_difference(counts.sent_audio,
                                               std::exchange(flushed_sent_audio_, counts.sent_audio));
  }

  void retire_connection(ClientSideConnection& connection, Timestamp now) override {
    early_sender_ids_.erase(connection.get_parameters().id);
    if (&connection == previous_primary_) previous_primary_ = nullptr;
    if (connection.get_connection_id() == 0 && &connection != primary_) return;
    if (is_closing() && (&connection == primary_ || primary_ == nullptr)) settle_frames(now);
    if (&connection == primary_)
      connection.update_counters().may_lack_upstream_audio.value |= get_audio_sender().has_unreported_frames();
    hand_over_records(connection, now);
    connection.send_stream_record();
    replacer_.retire_connection(connection, &connection == primary_ && !is_closing(), now);
    if (&connection != primary_) return;
    last_record_ = connection.update_counters();
    has_final_notices_ = connection.get_received_close_reason() == CloseReason::replaced;
    primary_ = nullptr;
    release_previous_primary();
    sequencer_.end_epoch();
    report_state(is_fleet_full_ ? SessionState::refused : SessionState::connecting,
                 is_fleet_full_ ? kFleetFullCause : connection.explain_end(), now);
  }

  void update_connections(Timestamp now) override {
    if (is_close_requested()) get_audio_sender().end_stream(now);
    replacer_.redial_streams(now);
    search_.choose_gateways(has_working_primary(), now);
    if (now >= reopen_deadline_ &&
        connections_.find_connection(&ClientSideConnection::reaches_counterpart) == nullptr) {
      apply_pending_outcomes(now);
    }
  }

  void hand_over_records(ClientSideConnection& connection, Timestamp now) {
    handovers_.add_record(update_record(connection, now));
    if (const std::optional<SignedCheckpoint> checkpoint = connection.take_checkpoint())
      handovers_.add_record(*checkpoint);
  }

  /// An echo is often overdue on a lossy link, so a client whose desktop has the checkpoints waits for silence.
  void back_up_records(ClientSideConnection& connection, Timestamp now) override {
    const bool is_urgent = is_closing() || !has_working_primary() || connection.get_echoes().is_silent();
    if (is_urgent && connection.poll_overdue_echo()) hand_over_records(connection, now);
  }

  void announce_end() {
    if (announced_end_ && announced_end_->next_frame_index == get_next_frame_index()) return;
    announced_end_ = {get_instance_id(), get_next_frame_index()};
    for (ClientSideConnection& connection : connections_) {
      if (connection.get_connection_id() == 0) continue;
      send_interrupted_frames(connection);
      connection.send_reliable_message(*announced_end_);
    }
  }

  /// Gives the session's last frames their outcomes. A record must still be open to count them.
  void settle_frames(Timestamp now) {
    sequencer_.settle_frames(end_ ? end_->end_index : noticed_end_index_, now);
    if (!sequencer_.is_settled()) return;
    announce_end();
    if (final_losses_ && primary_ == nullptr && last_record_ && !has_open_record()) {
      ++last_record_->version;
      picture_.flush_frame_counts(*last_record_);
      handovers_.add_record(std::exchange(last_record_, std::nullopt).value());
    }
  }

  [[nodiscard]] bool has_open_record() const {
    return connections_.find_connection([](const ClientSideConnection& connection) {
      return connection.is_established() || connection.get_phase() == ConnectionPhase::closing;
    }) != nullptr;
  }

  [[nodiscard]] bool can_count_outcomes() const { return has_open_record() || (final_losses_ && last_record_); }

  bool settle_session(CloseReason reason, Timestamp now) override {
    flush_channel_acknowledgment(now);
    apply_pending_outcomes(now);
    if (!announced_end_ && (!end_ || get_next_frame_index() >= end_->end_index)) announce_end();
    if (primary_ != nullptr) {
      if (!end_) primary_->start_close(reason, now);
      if (primary_->is_established() && now >= end_deadline_) primary_->set_finished();
      return false;
    }
    input_.abandon_events(now);
    if (!can_count_outcomes()) return true;
    settle_frames(now);
    return sequencer_.is_settled();
  }

  [[nodiscard]] bool has_undelivered_data() const override {
    return input_.has_unacknowledged_events() || get_channels()->has_unacknowledged_bytes() ||
           (has_working_primary() && get_audio_sender().has_unreported_frames());
  }

  void report_undelivered_data(Timestamp now) override {
    input_.abandon_events(now);
    close_channels(now);
  }

  /// A closing client reports no outcome that its ledger records would lack.
  [[nodiscard]] Timestamp get_sequencer_timeout() const {
    return is_closing() && !can_count_outcomes() ? kNever : sequencer_.get_next_timeout();
  }

  [[nodiscard]] Timestamp get_role_timeout() const override {
    Timestamp timeout = std::min({get_sequencer_timeout(), input_.get_next_timeout(), get_channel_timeout()});
    for (const ClientSideConnection& connection : connections_)
      timeout = std::min(timeout, connection.get_feedback_time());
    return timeout;
  }

  void handle_role_timeout(Timestamp now) override {
    picture_.record_activity(now);
    if (now >= get_sequencer_timeout()) sequencer_.handle_timeout(now);
    input_.handle_timeout(now);
    send_input_batches(now);
    handle_channel_timeout(now);
    for (ClientSideConnection& connection : connections_) {
      if (now >= connection.get_feedback_time()) send_heartbeat(connection, now);
    }
  }

  ClientObserver& observer_;
  BufferPool& pool_;
  FrameSequencer sequencer_;
  PictureMonitor picture_;
  LinkMonitor link_;
  AudioCounters flushed_received_audio_;  // What the ledger records have counted.
  AudioCounters flushed_sent_audio_;
  CursorShapeReceiver cursor_shapes_;
  CameraSender camera_{get_media_channel()};
  std::optional<FrameRate> max_frame_rate_;
  InterruptionLog interruptions_;
  std::optional<FrameIndex> interruption_end_index_;  // The epoch's first index, until the desktop has had its report.
  InputSender input_;
  std::optional<std::uint64_t> input_desktop_id_;  // The instance whose stream `input_` uses.
  DesktopSearch search_;
  StreamReplacer replacer_;
  LinkStateStore link_store_;
  PathEstimate path_;
  ConnectionHandle detour_handle_ = 0;  // Of the standby that the last RouteProbe came through.
  Timestamp detour_end_time_ = Timestamp::min();
  GatewayId last_gateway_id_ = 0;
  FrameIndex first_frame_index_ = 0;                  // Of the epoch.
  ClientSideConnection* previous_primary_ = nullptr;  // While it may still deliver a frame before that index.
  std::optional<std::uint64_t> cursor_index_;
  bool is_sender_confirmed_ = false;  // An authentic payload has arrived in this epoch.
  bool is_desktop_assumed_ = false;   // Only its number shows that the epoch is from the selected desktop.
  std::map<ConnectionHandle, std::uint64_t>
      early_sender_ids_;  // Of a KeyConfirmation that has overtaken its epoch's echo.
  std::vector<PooledBuffer> unopened_frames_;
  std::optional<ClientSideConnection::DesktopStartTimes> desktop_start_;  // Of the selected instance.
  std::optional<FinalOutcomes> pending_outcomes_;                         // Until `reopen_deadline_`.
  Timestamp reopen_deadline_ = kNever;
  std::optional<SessionEnd> end_;
  std::optional<LossMap> final_losses_;      // From FinalOutcomes.
  std::optional<ClientRecord> last_record_;  // The last primary's, which counts those if no record is open.
  bool has_final_notices_ = false;           // The last primary has sent them itself, before it closed as `replaced`.
  FrameIndex noticed_end_index_ = 0;  // From the last primary's closing notices. It replaces a missing SessionEnd.
  Timestamp end_deadline_ = kNever;
  bool is_udp_blocked_ = false;  // As the newest datagram shows. It saves a new connection the search for its route.
  bool is_fleet_full_ = false;
  bool has_input_ = !get_token().claims.observer;
  std::optional<ClientEnd> announced_end_;
};

}  // namespace

std::unique_ptr<ClientSession> create_client_session(const EndpointConfig& config, EndpointIo& io, BufferPool& pool,
                                                     ClientObserver& observer, Timestamp now) {
  return std::make_unique<ClientStateMachine>(config, io, pool, observer, now);
}

}  // namespace vuora
