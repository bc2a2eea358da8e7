#pragma once

#include "core/session/endpoint/common/endpoint.h"
#include "core/session/endpoint/common/endpoint_observer.h"

namespace vuora {

class ReliableChannels;

class DesktopObserver : public EndpointObserver {
 public:
  virtual void handle_rate_target(PayloadRate target, Timestamp now) = 0;
  /// The first grant also tells the application to start capturing. Each names its monitor.
  virtual void handle_keyframe_grant(const KeyframeGrant& grant, Timestamp now) = 0;
  /// Frames that the desktop or a gateway discarded, or that an interruption lost. Each is reported once.
  virtual void handle_frames_lost(const LossNotice& notice, Timestamp now) = 0;
  /// Called exactly once for each event, in order.
  virtual void handle_input(ByteView payload, Timestamp now) = 0;
  /// The client restarted or was silent for 5 s. The application releases every held key and button.
  virtual void handle_input_reset(Timestamp now) = 0;
  /// Called once for each of a client's camera frames, in order. A new client's indexes start again.
  virtual void handle_camera_frame(const FrameOutcome& /*outcome*/, Timestamp /*now*/) {}

  // A session of create_observed_desktop handles the following itself.

  /// `token` is the desktop's for an observer's session, and is not authenticated. `gateway_id` has the observer.
  [[nodiscard]] virtual std::optional<ObserverRefusalReason> handle_invitation(
      const Token& /*token*/, GatewayId /*gateway_id*/, std::span<const GatewayAddresses> /*gateways*/,
      Timestamp /*now*/) {
    return ObserverRefusalReason::observers_disabled;
  }
  /// An epoch has started, and the client has proven its keys. It has been sent no content in this epoch.
  virtual void handle_client_arrival(MoveCause /*cause*/, Timestamp /*now*/) {}
  /// The primary has heard nothing from the client for `silence`, beyond their round trip.
  virtual void handle_client_silence(Duration /*silence*/, Timestamp /*now*/) {}
  virtual void handle_input_request(bool /*is_requested*/, Timestamp /*now*/) {}
};

struct EncodedFrame {
  ByteView payload;  // Empty for a tick that the encoder skipped.
  Timestamp capture_time;
  bool is_keyframe = false;
  std::optional<FrameIndex> reference_index;  // By default, the monitor's last frame that was not skipped.
  bool is_dropped = false;                    // The payload is empty although the screen changed.
  MonitorId monitor_id = 0;
};

/// `present`: content is sent to it. `ended`: it is absent, and has closed its session.
VUORA_ENUM(ClientPresence, absent, present, ended);

/// The owner of a session: it numbers the frames, chooses the gateway and raises the epoch.
class DesktopSession : public Endpoint {
 public:
  /// Gives the frame the next index and returns it. A frame that cannot be sent is reported lost at both ends.
  /// Throws InputError if its monitor is not open.
  virtual FrameIndex submit_frame(const EncodedFrame& frame, Timestamp now) = 0;
  /// At first, only monitor 0 is open. A monitor that opens gets a grant. Throws InputError if `monitors` is 0.
  virtual void set_open_monitors(MonitorMask monitors) = 0;
  [[nodiscard]] virtual FrameIndex get_next_frame_index() const = 0;
  /// Closes as `replaced`, for a driver that has learned of an active successor before any gateway has reported it.
  virtual void handle_replacement(Timestamp now) = 0;

  /// The newest update is delivered, also across a failover. Throws InputError over kMaxApplicationMessageSize.
  virtual void send_cursor(ByteView payload, Timestamp now) = 0;
  /// The newest shape is delivered, also to a later client. Throws InputError over kMaxCursorShapeSize.
  virtual void set_cursor_shape(ByteView shape, Timestamp now) = 0;
  /// The camera's decoder has lost its state. Frames are lost as `reference_lost` until a keyframe arrives.
  virtual void request_camera_keyframe(Timestamp now) = 0;
  /// Throws InputError over kMaxApplicationMessageSize.
  virtual void send_audio(ByteView payload, Timestamp capture_time, Timestamp now) = 0;
  void send_audio(ByteView payload, Timestamp now) { send_audio(payload, now, now); }
  /// The channels may outlive the session, so that their last bytes can be read.
  [[nodiscard]] virtual const std::shared_ptr<ReliableChannels>& get_channels() const = 0;
  virtual void renew_token(const Token& token, Duration token_age, Timestamp now) = 0;
  void renew_token(const Token& token, Timestamp now) { renew_token(token, Duration{}, now); }
  [[nodiscard]] virtual SessionStatistics get_statistics() const = 0;
  /// Returns whether the session is closing or closed, and so sends nothing that the application gives it.
  [[nodiscard]] virtual bool is_closing() const = 0;
  /// Returns nothing unless is_closing is true.
  [[nodiscard]] virtual std::optional<CloseReason> get_close_reason() const = 0;
  [[nodiscard]] virtual ClientPresence get_client_presence() const = 0;
  /// Tells the client, and any later one, whether its input is applied.
  virtual void announce_input_ownership(bool has_input, Timestamp now) = 0;
};

/// The session dials on its first handle_timeout. `io` and `observer` must outlive it.
[[nodiscard]] std::unique_ptr<DesktopSession> create_desktop_session(const EndpointConfig& config,
                                                                     EncoderCapabilities encoder, EndpointIo& io,
                                                                     DesktopObserver& observer, Timestamp now);

}  // namespace vuora
