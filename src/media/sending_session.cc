#include "media/sending_session.h"

#include "core/protocol/codec.h"

namespace vuora {

SendingSession::SendingSession(const SessionOptions& options, bool obeys_targets, InputSink* input_sink)
    : MediaSession(options), input_sink_(input_sink) {
  vuora_desktop_config config{.ignores_targets = !obeys_targets};
  config.handle_rate_target = [](void* self, std::uint64_t bits_per_second) {
    get_session<SendingSession>(self).target_bit_rate_ = static_cast<std::int64_t>(bits_per_second);
  };
  config.handle_keyframe_grant = [](void* self, const vuora_keyframe_grant* grant) {
    get_session<SendingSession>(self).byte_budget_ = grant->byte_budget;
  };
  config.handle_frames_lost = [](void* self, std::uint64_t /*first_index*/, std::uint32_t count, const char* reason) {
    get_session<SendingSession>(self).count_lost_frames(reason, count);
  };
  config.handle_input = [](void* self, const std::uint8_t* data, std::size_t size) {
    const std::optional<ViewerMessage> message = Decoder({data, size}).decode_value<ViewerMessage>();
    if (message) get_session<SendingSession>(self).handle_message(*message);
  };
  if (input_sink != nullptr) {
    config.handle_input_reset = [](void* self) { get_session<SendingSession>(self).input_sink_->release_held_input(); };
  }
  open_session(config);
}

void SendingSession::wait_for_first_grant() const {
  while (byte_budget_ == kNoGrant && sleep_until(get_session_time() + kPollInterval)) {
  }
}

std::optional<std::size_t> SendingSession::take_grant() {
  const std::size_t byte_budget = byte_budget_.exchange(kNoGrant);
  return byte_budget != kNoGrant ? std::optional(byte_budget) : std::nullopt;
}

int SendingSession::limit_frame_rate(int max_frame_rate) const {
  std::uint32_t target = 0;
  check_status(vuora_get_frame_rate_target(get_handle(), &target));
  return target > 0 && std::cmp_less(target, max_frame_rate) ? static_cast<int>(target) : max_frame_rate;
}

void SendingSession::submit_frame(ByteView payload, bool is_keyframe, Timestamp capture_time) {
  const vuora_frame frame{.data = payload.data(),
                          .size = payload.size(),
                          .capture_time_ns = capture_time.time_since_epoch().count(),
                          .is_keyframe = is_keyframe};
  const vuora_status status = vuora_submit_frame(get_handle(), &frame, nullptr);
  check_status(status);
  if (status == VUORA_OK) count_frame(payload.size());
}

void SendingSession::handle_message(const ViewerMessage& message) {
  if (std::holds_alternative<CloseRequest>(message)) {
    request_stop();
  } else if (input_sink_ != nullptr) {
    input_sink_->apply_event(std::get<InputEvent>(message));
  }
}

}  // namespace vuora
