#include "core/session/endpoint/desktop/observed_desktop.h"

#include <algorithm>
#include <list>
#include <utility>

#include "core/base/error.h"
#include "core/protocol/codec.h"
#include "core/protocol/rendezvous.h"
#include "core/session/endpoint/common/sealed_messages.h"
#include "core/session/endpoint/desktop/observer_flow.h"
#include "core/session/endpoint/desktop/observer_keyframe_scheduler.h"

namespace vuora {
namespace {

/// Includes the flows that are closing.
constexpr std::size_t kMaxObserverFlowCount = 4 * kMaxObserverCount;

/// Returns whether an observer's link or client cannot have caused a move with `cause`.
bool is_gateway_event(MoveCause cause) {
  return cause == MoveCause::gateway_silent || cause == MoveCause::connection_closed ||
         cause == MoveCause::gateway_degraded || cause == MoveCause::drain;
}

class DesktopFanOut final : public ObservedDesktop, private DesktopObserver, private ObserverFlow::Owner {
 public:
  DesktopFanOut(const EndpointConfig& config, EncoderCapabilities encoder, ObserverOptions options, EndpointIo& io,
                DesktopObserver& application, Timestamp now)
      : application_(application),
        io_(io),
        options_(std::move(options)),
        config_(config),
        start_time_(now),
        keyframes_(options_.min_keyframe_budget),
        user_(create_desktop_session(config, encoder, io, *this, now)) {}

  void handle_connection_opened(ConnectionHandle handle, const ChannelSecrets& secrets, Timestamp now) override {
    route_event(handle, &Endpoint::handle_connection_opened, secrets, now);
  }
  void handle_connection_failed(ConnectionHandle handle, ConnectionError error, Timestamp now) override {
    route_event(handle, &Endpoint::handle_connection_failed, error, now);
  }
  void handle_connection_refused(ConnectionHandle handle, const DialRefusal& refusal, Timestamp now) override {
    route_event(handle, &Endpoint::handle_connection_refused, refusal, now);
  }
  void handle_connection_stalled(ConnectionHandle handle, ConnectionError error, Timestamp now) override {
    route_event(handle, &Endpoint::handle_connection_stalled, error, now);
  }
  void handle_stream_message(ConnectionHandle handle, ByteView message, Timestamp now) override {
    route_event(handle, &Endpoint::handle_stream_message, message, now);
  }
  void handle_datagram(ConnectionHandle handle, const DatagramArrival& arrival, Timestamp now) override {
    route_event(handle, &Endpoint::handle_datagram, arrival, now);
  }

  [[nodiscard]] Timestamp get_next_timeout() const override {
    Timestamp timeout = std::min(user_->get_next_timeout(), keyframes_.get_grant_time());
    for (const ObserverFlow& flow : flows_) {
      timeout = std::min({timeout, flow.get_session().get_next_timeout(), flow.get_input_return_time()});
    }
    return timeout;
  }

  void handle_timeout(Timestamp now) override {
    if (now >= user_->get_next_timeout()) user_->handle_timeout(now);
    for (const ObserverFlow& flow : flows_) {
      if (now >= flow.get_session().get_next_timeout()) flow.get_session().handle_timeout(now);
    }
    update_flows(now);
    const std::vector<KeyframeGrant> grants = keyframes_.poll_grants(rate_target_, monitors_, now);
    if (!grants.empty()) options_.record_grants();
    for (const KeyframeGrant& grant : grants) application_.handle_keyframe_grant(grant, now);
  }

  void close_session(Timestamp now) override {
    is_close_requested_ = true;
    user_->close_session(now);
    for (const ObserverFlow& flow : flows_) {
      keyframes_.remove_observer(flow.get_id());
      flow.get_session().close_session(now);
    }
  }

  [[nodiscard]] bool is_closed() const override { return user_->is_closed() && flows_.empty(); }

  FrameIndex submit_frame(const EncodedFrame& frame, Timestamp now) override {
    // An encoder whose keyframe precedes the first grant gets none.
    if (frame.is_keyframe && user_->get_client_presence() == ClientPresence::present) has_started_ = true;
    forward_frame(now);
    unforwarded_frame_ = {&frame, user_->get_next_frame_index()};
    try {
      const FrameIndex index = user_->submit_frame(frame, now);
      forward_frame(now);
      return index;
    } catch (...) {
      unforwarded_frame_.reset();
      throw;
    }
  }

  void set_open_monitors(MonitorMask monitors) override {
    user_->set_open_monitors(monitors);
    if (unforwarded_frame_) forward_frame(unforwarded_frame_->frame->capture_time);
    monitors_ = monitors;
    for (ObserverFlow& flow : flows_) flow.set_open_monitors(monitors);
  }

  void send_cursor(ByteView payload, Timestamp now) override {
    user_->send_cursor(payload, now);
    (cursor_ ? *cursor_ : cursor_.emplace()).assign(payload.begin(), payload.end());
    for (ObserverFlow& flow : flows_) flow.send_cursor(payload, now);
  }

  void set_cursor_shape(ByteView shape, Timestamp now) override {
    user_->set_cursor_shape(shape, now);
    cursor_shape_.emplace(shape.begin(), shape.end());
    for (ObserverFlow& flow : flows_) flow.set_cursor_shape(shape, now);
  }

  void send_audio(ByteView payload, Timestamp capture_time, Timestamp now) override {
    user_->send_audio(payload, capture_time, now);
    forward_audio({Role::desktop, audio_count_++, payload}, capture_time, now);
  }

  void set_input_owner(SessionId observer_id, Timestamp now) override {
    ObserverFlow* const flow = find_flow(observer_id);
    if (observer_id != 0 && (flow == nullptr || !flow->is_announced() || !flow->has_permission(Permission::input))) {
      throw InputError("observer_id must be 0 or that of a present observer with the permission \"input\", got " +
                       std::to_string(observer_id));
    }
    hand_over_input(flow, now);
  }

  void handle_replacement(Timestamp now) override { user_->handle_replacement(now); }
  void request_camera_keyframe(Timestamp now) override { user_->request_camera_keyframe(now); }
  void renew_token(const Token& token, Duration token_age, Timestamp now) override {
    user_->renew_token(token, token_age, now);
  }
  void announce_input_ownership(bool has_input, Timestamp now) override {
    user_->announce_input_ownership(has_input, now);
  }
  [[nodiscard]] FrameIndex get_next_frame_index() const override { return user_->get_next_frame_index(); }
  [[nodiscard]] const std::shared_ptr<ReliableChannels>& get_channels() const override { return user_->get_channels(); }
  [[nodiscard]] SessionStatistics get_statistics() const override { return user_->get_statistics(); }
  [[nodiscard]] bool is_closing() const override { return user_->is_closing(); }
  [[nodiscard]] std::optional<CloseReason> get_close_reason() const override { return user_->get_close_reason(); }
  [[nodiscard]] ClientPresence get_client_presence() const override { return user_->get_client_presence(); }

 private:
  struct UnforwardedFrame {
    const EncodedFrame* frame = nullptr;
    FrameIndex index = 0;
  };

  void route_event(ConnectionHandle handle, auto method, const auto& argument, Timestamp now) {
    const std::uint32_t tag = TaggedEndpointIo::get_tag(handle);
    if (tag == 0) {
      (*user_.*method)(handle, argument, now);
    } else if (const auto flow = std::ranges::find(flows_, tag, &ObserverFlow::get_tag); flow != flows_.end()) {
      (flow->get_session().*method)(TaggedEndpointIo::remove_tag(handle), argument, now);
    }
    update_flows(now);
  }

  /// Returns null if the observer has no flow, or only closing ones.
  [[nodiscard]] ObserverFlow* find_flow(SessionId observer_id) {
    const auto match = std::ranges::find_if(flows_, [observer_id](const ObserverFlow& flow) {
      return flow.get_id() == observer_id && !flow.get_session().is_closing();
    });
    return match != flows_.end() ? &*match : nullptr;
  }

  /// The user's frame goes first. A callback that it causes may submit the next, which must not overtake it.
  void forward_frame(Timestamp now) {
    const std::optional<UnforwardedFrame> item = std::exchange(unforwarded_frame_, std::nullopt);
    if (!item) return;
    for (ObserverFlow& flow : flows_) flow.submit_frame(*item->frame, item->index, now);
    if (item->frame->is_keyframe && !item->frame->payload.empty()) keyframes_.record_keyframe(item->frame->monitor_id);
  }

  void forward_audio(const ObservedAudio& audio, Timestamp capture_time, Timestamp now) {
    if (flows_.empty()) return;
    const ByteView encoded_audio = encoder_.encode_message(audio);
    for (ObserverFlow& flow : flows_) flow.send_audio(encoded_audio, capture_time, now);
  }

  /// `owner` is null for the user.
  void hand_over_input(ObserverFlow* owner, Timestamp now) {
    ObserverFlow* const previous_owner = std::exchange(input_owner_, owner);
    if (previous_owner == owner) return;
    user_->announce_input_ownership(owner == nullptr, now);
    application_.handle_input_reset(now);
    // A callback may have handed the input over again.
    for (ObserverFlow* const flow : {previous_owner, owner}) {
      if (flow != nullptr) flow->announce_state(flow->is_announced(), flow == input_owner_, now);
    }
  }

  void announce_departure(ObserverFlow& flow, Timestamp now) {
    if (!flow.is_announced()) return;
    keyframes_.remove_observer(flow.get_id());
    flow.announce_state(false, false, now);
    if (&flow == input_owner_) hand_over_input(nullptr, now);
  }

  void abandon_flow(ObserverFlow& flow, Timestamp now) {
    flow.abandon_session(now);
    announce_departure(flow, now);
  }

  /// No session is in a call, so this may erase flows.
  void update_flows(Timestamp now) {
    const std::optional<CloseReason> close_reason = user_->get_close_reason();
    for (ObserverFlow& flow : flows_) {
      DesktopSession& session = flow.get_session();
      if (flow.poll_absence(now) && flow.has_permission(Permission::watch))
        keyframes_.expect_request(flow.get_id(), now);

      if (close_reason == CloseReason::session_closed) {
        session.close_session(now);
      } else if (close_reason || flow.has_expired(now)) {
        // After an end or a revocation, the gateways tell the observer that reason.
        abandon_flow(flow, now);
      }
      if (session.is_closing() || flow.has_left(now)) announce_departure(flow, now);
      if (now >= flow.get_input_return_time()) hand_over_input(nullptr, now);
    }
    flows_.remove_if([this](const ObserverFlow& flow) {
      if (!flow.get_session().is_closed()) return false;
      if (find_flow(flow.get_id()) == nullptr) keyframes_.remove_observer(flow.get_id());
      return true;
    });
  }

  /// Returns whether another observer may join, for which it may abandon one that has left.
  [[nodiscard]] bool reserve_position(Timestamp now) {
    std::size_t open_count = 0;
    ObserverFlow* departed = nullptr;
    for (ObserverFlow& flow : flows_) {
      if (flow.get_session().is_closing()) continue;
      ++open_count;
      if (flow.has_left(now)) departed = &flow;
    }
    if (flows_.size() >= kMaxObserverFlowCount || (open_count >= kMaxObserverCount && departed == nullptr))
      return false;
    if (open_count >= kMaxObserverCount) abandon_flow(*departed, now);
    return true;
  }

  [[nodiscard]] std::optional<ObserverRefusalReason> handle_invitation(const Token& token, GatewayId gateway_id,
                                                                       std::span<const GatewayAddresses> gateways,
                                                                       Timestamp now) override {
    // Before the user's video has started, the frame indexes are not final. The gateway repeats the invitation.
    if (!has_started_ || is_close_requested_ || is_closing()) return std::nullopt;
    const SessionId observer_id = token.claims.session_id;
    if (token.claims.get_user_session_id() != config_.token.claims.session_id) return std::nullopt;
    if (ObserverFlow* const flow = find_flow(observer_id)) {
      flow->renew_token(token, now);
      return std::nullopt;
    }
    if (!reserve_position(now)) return ObserverRefusalReason::observer_limit;
    ++flow_count_;
    EndpointConfig config{
        .token = token,
        .gateways = gateways.empty() ? config_.gateways : std::vector(gateways.begin(), gateways.end()),
        .seed_addresses = gateways.empty() ? config_.seed_addresses : std::vector<std::string>{},
        .preferred_gateway = gateway_id,
        .next_frame_index = user_->get_next_frame_index(),
        .seed = mix_bits(config_.seed + flow_count_),
        .start_wall_time = config_.start_wall_time + (now - start_time_),
        .broker_secret = config_.broker_secret,
        .read_clock_slew = config_.read_clock_slew,
        .read_suspended_duration = config_.read_suspended_duration,
        .record_dial = std::bind_front(options_.record_dial, observer_id),
        .reroutes_on_silence = config_.reroutes_on_silence};
    ObserverFlow& flow = flows_.emplace_back(config, options_, io_, flow_count_, static_cast<Owner&>(*this), now);
    flow.set_open_monitors(monitors_);
    if (cursor_) flow.send_cursor(*cursor_, now);
    if (cursor_shape_) flow.set_cursor_shape(*cursor_shape_, now);
    if (flow.has_permission(Permission::watch)) keyframes_.expect_request(observer_id, now);
    return std::nullopt;
  }

  // The events of the observers' sessions.

  void handle_arrival(ObserverFlow& flow, MoveCause cause, Timestamp now) override {
    if (!flow.has_permission(Permission::watch)) return;
    keyframes_.expect_request(flow.get_id(), now);
    if (is_gateway_event(cause)) keyframes_.record_failover(flow.get_id());
  }

  void handle_grant(ObserverFlow& flow, const KeyframeGrant& grant, Timestamp now) override {
    keyframes_.add_request(flow.get_id(), grant, now);
  }

  void handle_observer_input(const ObserverFlow& flow, ByteView payload, Timestamp now) override {
    if (&flow == input_owner_) application_.handle_input(payload, now);
  }

  void handle_takeover_request(ObserverFlow& flow, bool is_requested, Timestamp now) override {
    if (is_requested ? flow.is_announced() : &flow == input_owner_)
      hand_over_input(is_requested ? &flow : nullptr, now);
  }

  // The events of the user's session.

  void handle_session_event(const SessionEvent& event, Timestamp now) override {
    if (event.state == SessionState::connecting) keyframes_.expect_request(0, now);
    // The application gets no callback after this one.
    if (event.state == SessionState::closed) {
      for (ObserverFlow& flow : flows_) announce_departure(flow, now);
    }
    application_.handle_session_event(event, now);
  }

  void handle_audio(const AudioFrame& frame, Timestamp now) override {
    application_.handle_audio(frame, now);
    forward_audio({Role::client, frame.index, frame.payload}, now - frame.age, now);
  }

  void handle_rate_target(PayloadRate target, Timestamp now) override {
    rate_target_ = target;
    application_.handle_rate_target(target, now);
  }

  void handle_keyframe_grant(const KeyframeGrant& grant, Timestamp now) override {
    has_started_ = true;
    keyframes_.record_user_grant(now);
    application_.handle_keyframe_grant(grant, now);
  }

  void handle_input(ByteView payload, Timestamp now) override {
    if (input_owner_ == nullptr) application_.handle_input(payload, now);
  }

  void handle_input_reset(Timestamp now) override {
    if (input_owner_ == nullptr) application_.handle_input_reset(now);
  }

  void handle_token_expiring(Timestamp now) override { application_.handle_token_expiring(now); }
  void handle_channel_change(std::uint32_t channel, Timestamp now) override {
    application_.handle_channel_change(channel, now);
  }
  void handle_frames_lost(const LossNotice& notice, Timestamp now) override {
    application_.handle_frames_lost(notice, now);
  }
  void handle_camera_frame(const FrameOutcome& outcome, Timestamp now) override {
    application_.handle_camera_frame(outcome, now);
  }

  DesktopObserver& application_;
  EndpointIo& io_;
  ObserverOptions options_;
  EndpointConfig config_;
  Timestamp start_time_;
  ObserverKeyframeScheduler keyframes_;
  std::list<ObserverFlow> flows_;
  std::uint32_t flow_count_ = 0;         // Ever created. It is the newest one's tag.
  ObserverFlow* input_owner_ = nullptr;  // Null for the user.
  bool has_started_ = false;
  bool is_close_requested_ = false;
  std::optional<UnforwardedFrame> unforwarded_frame_;
  PayloadRate rate_target_;
  MonitorMask monitors_ = 1;
  std::optional<ByteVector> cursor_;
  std::optional<ByteVector> cursor_shape_;
  std::uint64_t audio_count_ = 0;
  Encoder encoder_;
  std::unique_ptr<DesktopSession> user_;
};

}  // namespace

std::unique_ptr<ObservedDesktop> create_observed_desktop(const EndpointConfig& config, EncoderCapabilities encoder,
                                                         ObserverOptions options, EndpointIo& io,
                                                         DesktopObserver& observer, Timestamp now) {
  return std::make_unique<DesktopFanOut>(config, encoder, std::move(options), io, observer, now);
}

}  // namespace vuora
