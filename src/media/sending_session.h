#pragma once

#include <optional>

#include "core/base/bytes.h"
#include "media/input_event.h"
#include "media/media_session.h"

namespace vuora {

/// The desktop end. The main thread polls what the callbacks have stored.
class SendingSession final : public MediaSession {
 public:
  /// `input_sink` may be null.
  SendingSession(const SessionOptions& options, bool obeys_targets, InputSink* input_sink);
  ~SendingSession() override { close_session(); }

  /// Returns early if the session stops.
  void wait_for_first_grant() const;
  /// Returns the byte budget of the grant that arrived since the last call, if there is one.
  [[nodiscard]] std::optional<std::size_t> take_grant();
  [[nodiscard]] bool has_grant() const { return byte_budget_ != kNoGrant; }
  void set_cursor_shape(ByteView shape) {
    check_status(vuora_set_cursor_shape(get_handle(), shape.data(), shape.size()));
  }
  /// Returns 0 before the first target.
  [[nodiscard]] std::int64_t get_target_bit_rate() const { return target_bit_rate_; }
  /// Returns the frames per second that the session permits, at most `max_frame_rate`.
  [[nodiscard]] int limit_frame_rate(int max_frame_rate) const;
  void submit_frame(ByteView payload, bool is_keyframe, Timestamp capture_time);

 private:
  static constexpr std::size_t kNoGrant = SIZE_MAX;

  void handle_message(const ViewerMessage& message);

  InputSink* input_sink_;
  std::atomic<std::size_t> byte_budget_ = kNoGrant;
  std::atomic<std::int64_t> target_bit_rate_ = 0;
};

}  // namespace vuora
