#pragma once

#include "core/base/buffer_pool.h"
#include "core/session/endpoint/endpoint.h"
#include "core/session/endpoint/endpoint_observer.h"

namespace vuora {

class ReliableChannels;

struct FrameOutcome {
  FrameIndex index = 0;
  std::optional<LossReason> loss_reason;  // Unset if the frame is to be shown.
  ByteView payload;                       // For the decoder. A lost frame has one only if it is `late`: decode only.
  bool is_keyframe = false;
  Duration age{};  // Since capture, if there is a payload.
  GatewayId gateway_id = 0;
};

class ClientObserver : public EndpointObserver {
 public:
  /// Called exactly once for each frame index, in increasing order.
  virtual void handle_frame_outcome(const FrameOutcome& outcome, Timestamp now) = 0;
  /// Never called with an older update after a newer one.
  virtual void handle_cursor(ByteView payload, Timestamp now) = 0;
  /// These input events may or may not have been applied, and are never replayed.
  virtual void handle_input_unconfirmed(std::uint64_t first_index, std::uint64_t event_count, Timestamp now) = 0;
};

/// The user's end of a session.
class ClientSession : public Endpoint {
 public:
  /// Returns the event's index, or nothing if the bounded queue of unacknowledged events is full.
  /// Throws InputError over kMaxApplicationMessageSize.
  virtual std::optional<std::uint64_t> send_input(ByteView payload, Timestamp now) = 0;
  /// The decoder has lost its state. Predicted frames are lost as `reference_lost` until a keyframe arrives.
  virtual void request_keyframe(Timestamp now) = 0;
  /// Tells the encoder the frames per second that the decoder sustains. 0 is no limit.
  virtual void set_max_frame_rate(FrameRate frame_rate) = 0;
  /// States whether the application displays `late` frames that are decodable, which then need no replacement.
  virtual void set_late_frame_display(bool is_enabled) = 0;
  virtual void send_audio(ByteView payload, Timestamp now) = 0;
  /// The channels may outlive the session, so that their last bytes can be read.
  [[nodiscard]] virtual const std::shared_ptr<ReliableChannels>& get_channels() const = 0;
  virtual void renew_token(const Token& token, Duration token_age, Timestamp now) = 0;
  void renew_token(const Token& token, Timestamp now) { renew_token(token, Duration{}, now); }
  [[nodiscard]] virtual SessionStatistics get_statistics() const = 0;
  /// Returns whether the session is closing or closed, and so sends nothing that the application gives it.
  [[nodiscard]] virtual bool is_closing() const = 0;
};

/// The session dials on its first handle_timeout. `io`, `pool` and `observer` must outlive it.
[[nodiscard]] std::unique_ptr<ClientSession> create_client_session(const EndpointConfig& config, EndpointIo& io,
                                                                   BufferPool& pool, ClientObserver& observer,
                                                                   Timestamp now);

}  // namespace vuora
