#pragma once

#include "core/session/endpoint/desktop/observed_desktop.h"
#include "core/session/endpoint/desktop/tagged_endpoint_io.h"

namespace vuora {

/// The desktop's end of one observer's session. It sends only what the observer's permissions include.
class ObserverFlow final : private DesktopObserver {
 public:
  class Owner {
   public:
    /// Precedes all content of each epoch.
    virtual void handle_arrival(ObserverFlow& flow, MoveCause cause, Timestamp now) = 0;
    virtual void handle_grant(ObserverFlow& flow, const KeyframeGrant& grant, Timestamp now) = 0;
    virtual void handle_observer_input(const ObserverFlow& flow, ByteView payload, Timestamp now) = 0;
    virtual void handle_takeover_request(ObserverFlow& flow, bool is_requested, Timestamp now) = 0;

   protected:
    ~Owner() = default;
  };

  /// `options` must outlive the flow. `tag` is for its TaggedEndpointIo.
  ObserverFlow(const EndpointConfig& config, const ObserverOptions& options, EndpointIo& io, std::uint32_t tag,
               Owner& owner, Timestamp now);

  [[nodiscard]] DesktopSession& get_session() const { return *session_; }
  [[nodiscard]] std::uint32_t get_tag() const { return tag_; }
  [[nodiscard]] SessionId get_id() const { return claims_.session_id; }
  [[nodiscard]] bool has_permission(Permission permission) const { return claims_.has_permission(permission); }

  /// Returns whether the application has been told that the observer is present.
  [[nodiscard]] bool is_announced() const { return is_announced_; }
  /// Tells the application, if either value has changed.
  void announce_state(bool is_present, bool has_input, Timestamp now);
  /// Returns whether the observer has closed, or has got no content for longer than a failover takes.
  [[nodiscard]] bool has_left(Timestamp now) const;
  /// Returns whether it has left so long ago that the flow is of no more use.
  [[nodiscard]] bool has_expired(Timestamp now) const;
  /// Returns when its absence returns the input to the user, or kNever.
  [[nodiscard]] Timestamp get_input_return_time() const;
  /// Returns true if the absence has just begun.
  bool poll_absence(Timestamp now);
  /// Closes without ending the session for its observer, which may return or find another desktop.
  void abandon_session(Timestamp now) { session_->handle_replacement(now); }
  /// Takes a later token of the same observer.
  void renew_token(const Token& token, Timestamp now);

  /// `index` is the frame's in the user's session.
  void submit_frame(EncodedFrame frame, FrameIndex index, Timestamp now);
  void send_cursor(ByteView payload, Timestamp now);
  void set_cursor_shape(ByteView shape, Timestamp now);
  void set_open_monitors(MonitorMask monitors);
  /// `encoded_audio` is an ObservedAudio.
  void send_audio(ByteView encoded_audio, Timestamp capture_time, Timestamp now);

 private:
  [[nodiscard]] bool may_send(Permission permission) const {
    return has_permission(permission) && !session_->is_closing();
  }

  void handle_session_event(const SessionEvent& event, Timestamp /*now*/) override {
    options_.record_event(get_id(), event);
  }
  void handle_audio(const AudioFrame& frame, Timestamp now) override;
  void handle_keyframe_grant(const KeyframeGrant& grant, Timestamp now) override;
  void handle_input(ByteView payload, Timestamp now) override { owner_.handle_observer_input(*this, payload, now); }
  void handle_input_reset(Timestamp now) override { owner_.handle_takeover_request(*this, false, now); }
  void handle_input_request(bool is_requested, Timestamp now) override {
    owner_.handle_takeover_request(*this, is_requested, now);
  }
  void handle_client_arrival(MoveCause cause, Timestamp now) override;
  void handle_client_silence(Duration silence, Timestamp now) override;
  [[nodiscard]] std::optional<ObserverRefusalReason> handle_invitation(const Token& token, GatewayId gateway_id,
                                                                       std::span<const GatewayAddresses> gateways,
                                                                       Timestamp now) override;
  // The encoder serves the user, and the observer's own renewal brings the next token.
  void handle_rate_target(PayloadRate /*target*/, Timestamp /*now*/) override {}
  void handle_frames_lost(const LossNotice& /*notice*/, Timestamp /*now*/) override {}
  void handle_token_expiring(Timestamp /*now*/) override {}

  const ObserverOptions& options_;
  Owner& owner_;
  std::uint32_t tag_;
  TokenClaims claims_;
  bool is_announced_ = false;
  bool has_input_ = false;
  Timestamp absence_time_;  // Since when it has got no content; kNever if it does.
  TaggedEndpointIo io_;
  std::unique_ptr<DesktopSession> session_;
};

}  // namespace vuora
