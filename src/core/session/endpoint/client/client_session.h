#pragma once

#include "core/base/buffer_pool.h"
#include "core/session/endpoint/common/endpoint.h"
#include "core/session/endpoint/common/endpoint_observer.h"

namespace vuora {

class ReliableChannels;

/// Unless it is a keyframe, the frame is predicted from the previous one.
struct CameraFrame {
  ByteView payload;
  Timestamp capture_time;
  bool is_keyframe = false;
};

/// What the camera's encoder should make of its next picture.
struct CameraTarget {
  PayloadRate rate;              // If 0, it skips the picture.
  PayloadBytes keyframe_budget;  // Unless 0, it makes a keyframe of at most this size.
};

class ClientObserver : public EndpointObserver {
 public:
  /// Called exactly once for each frame index, in increasing order.
  virtual void handle_frame_outcome(const FrameOutcome& outcome, Timestamp now) = 0;
  /// Never called with an older update after a newer one.
  virtual void handle_cursor(ByteView payload, Timestamp now) = 0;
  /// Called with the desktop's newest shape. A shape that a newer one replaced soon may be omitted.
  virtual void handle_cursor_shape(ByteView /*shape*/, Timestamp /*now*/) {}
  /// These input events may or may not have been applied, and are never replayed.
  virtual void handle_input_unconfirmed(std::uint64_t first_index, std::uint64_t event_count, Timestamp now) = 0;
  /// Only for an observer: as handle_audio, for the audio that the user's client sends.
  virtual void handle_user_audio(const AudioFrame& /*frame*/, Timestamp /*now*/) {}
  /// The result of ClientSession::has_input has changed.
  virtual void handle_input_ownership(bool /*has_input*/, Timestamp /*now*/) {}
};

/// The user's end of a session.
class ClientSession : public Endpoint {
 public:
  /// Returns the event's index, or nothing if the bounded queue of unacknowledged events is full.
  /// Throws InputError over kMaxApplicationMessageSize.
  virtual std::optional<std::uint64_t> send_input(ByteView payload, Timestamp now) = 0;
  /// The decoder has lost its state. Predicted frames are lost as `reference_lost` until a keyframe arrives.
  virtual void request_keyframe(Timestamp now) = 0;
  /// The same for one monitor's decoder. Throws InputError unless `monitor_id` is under kMaxMonitorCount.
  virtual void request_monitor_keyframe(std::uint32_t monitor_id, Timestamp now) = 0;
  /// Tells the encoder the frames per second that the decoder sustains. 0 is no limit.
  virtual void set_max_frame_rate(FrameRate frame_rate) = 0;
  /// States whether the application displays `late` frames that are decodable, which then need no replacement.
  virtual void set_late_frame_display(bool is_enabled) = 0;
  /// Throws InputError over kMaxApplicationMessageSize.
  virtual void send_audio(ByteView payload, Timestamp capture_time, Timestamp now) = 0;
  void send_audio(ByteView payload, Timestamp now) { send_audio(payload, now, now); }
  [[nodiscard]] virtual CameraTarget get_camera_target(Timestamp now) = 0;
  /// Returns the frame's index. The desktop gets its outcome. Throws InputError for an empty or oversized payload.
  virtual FrameIndex submit_camera_frame(const CameraFrame& frame, Timestamp now) = 0;
  /// The channels may outlive the session, so that their last bytes can be read.
  [[nodiscard]] virtual const std::shared_ptr<ReliableChannels>& get_channels() const = 0;
  virtual void renew_token(const Token& token, Duration token_age, Timestamp now) = 0;
  void renew_token(const Token& token, Timestamp now) { renew_token(token, Duration{}, now); }
  [[nodiscard]] virtual SessionStatistics get_statistics() const = 0;
  /// Returns whether the session is closing or closed, and so sends nothing that the application gives it.
  [[nodiscard]] virtual bool is_closing() const = 0;
  /// The desktop enforces an observer's permissions. observer_access.h reports them to an application.
  [[nodiscard]] virtual const TokenClaims& get_claims() const = 0;
  /// Returns whether the desktop applies this client's input, as far as it has announced.
  [[nodiscard]] virtual bool has_input() const = 0;
  /// An observer takes the input, or returns it to the user.
  virtual void request_input(bool is_requested, Timestamp now) = 0;
};

/// The session dials on its first handle_timeout. `io`, `pool` and `observer` must outlive it.
[[nodiscard]] std::unique_ptr<ClientSession> create_client_session(const EndpointConfig& config, EndpointIo& io,
                                                                   BufferPool& pool, ClientObserver& observer,
                                                                   Timestamp now);

}  // namespace vuora
