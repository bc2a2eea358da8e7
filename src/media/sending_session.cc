#include "media/sending_session.h"

#include <fmt/format.h>

#include "core/protocol/codec.h"

namespace vuora {
namespace {

/// Covers the pauses of typing.
constexpr Duration kInteractionDuration = 2s;

}  // namespace

SendingSession::SendingSession(const SessionOptions& options, const DesktopSettings& settings)
    : MediaSession(options), input_sink_(settings.input_sink), grants_(settings.monitor_count) {
  vuora_desktop_config config{.ignores_targets = !settings.obeys_targets};
  config.handle_rate_target = [](void* self, std::uint64_t bits_per_second) {
    get_session<SendingSession>(self).target_bit_rate_ = static_cast<std::int64_t>(bits_per_second);
  };
  config.handle_frames_lost = [](void* self, std::uint64_t /*first_index*/, std::uint32_t count, const char* reason) {
    get_session<SendingSession>(self).count_lost_frames(reason, count);
  };
  config.handle_input = [](void* self, const std::uint8_t* data, std::size_t size) {
    const std::optional<ViewerMessage> message = Decoder({data, size}).decode_value<ViewerMessage>();
    if (message) get_session<SendingSession>(self).handle_message(*message);
  };
  if (input_sink_ != nullptr) {
    config.handle_input_reset = [](void* self) { get_session<SendingSession>(self).input_sink_->release_held_input(); };
  }
  vuora_session_options callbacks{.monitor_count = static_cast<std::uint32_t>(settings.monitor_count)};
  callbacks.handle_monitor_grant = [](void* self, std::uint32_t monitor_id, const vuora_keyframe_grant* grant) {
    get_session<SendingSession>(self).handle_grant(monitor_id, grant->byte_budget);
  };
  if (settings.admits_observers) {
    callbacks.handle_observer = [](void* self, const vuora_observer* observer) {
      get_session<SendingSession>(self).handle_observer(*observer);
    };
    callbacks.handle_observer_audio = [](void* self, std::uint64_t observer_id, const vuora_audio_frame* frame) {
      auto& session = get_session<SendingSession>(self);
      if (observer_id == session.input_observer_id_) session.play_second_voice(*frame);
    };
  }
  if (settings.camera_path) {
    camera_.emplace(*settings.camera_path);
    callbacks.handle_camera_frame = [](void* self, const vuora_frame_outcome* outcome) {
      auto& session = get_session<SendingSession>(self);
      if (session.camera_->queue_frame({outcome->data, outcome->size}, outcome->is_keyframe)) {
        vuora_request_camera_keyframe(session.get_handle());
      }
    };
  }
  open_session(config, callbacks);
}

void SendingSession::close_session() {
  MediaSession::close_session();
  camera_.reset();
}

void SendingSession::wait_for_first_grant() const {
  while (!has_grant() && sleep_until(get_session_time() + kPollInterval)) {
  }
}

bool SendingSession::has_grant() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(grants_, [](const GrantState& grant) { return grant.byte_budget.has_value(); });
}

bool SendingSession::was_granted(std::uint32_t monitor_id) const {
  const std::scoped_lock lock(mutex_);
  return grants_.at(monitor_id).was_granted;
}

std::optional<std::size_t> SendingSession::take_grant(std::uint32_t monitor_id) {
  const std::scoped_lock lock(mutex_);
  return std::exchange(grants_.at(monitor_id).byte_budget, std::nullopt);
}

std::optional<std::vector<MonitorSize>> SendingSession::take_layout_request() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(layout_request_, std::nullopt);
}

int SendingSession::limit_frame_rate(int max_frame_rate) const {
  std::uint32_t target = 0;
  check_status(vuora_get_frame_rate_target(get_handle(), &target));
  return target > 0 && std::cmp_less(target, max_frame_rate) ? static_cast<int>(target) : max_frame_rate;
}

std::size_t SendingSession::get_frame_size_limit() const {
  std::uint64_t size = 0;
  if (get_session_time() < interaction_end_time_.load()) check_status(vuora_get_frame_size_limit(get_handle(), &size));
  return size;
}

void SendingSession::set_monitor_count(std::size_t count) {
  {
    const std::scoped_lock lock(mutex_);
    grants_.resize(count);
  }
  check_status(vuora_set_open_monitors(get_handle(), (1U << count) - 1));
}

void SendingSession::submit_frame(std::uint32_t monitor_id, ByteView payload, bool is_keyframe,
                                  Timestamp capture_time) {
  const vuora_frame frame{.data = payload.data(),
                          .size = payload.size(),
                          .capture_time_ns = capture_time.time_since_epoch().count(),
                          .is_keyframe = is_keyframe};
  const vuora_status status = vuora_submit_monitor_frame(get_handle(), monitor_id, &frame, nullptr);
  check_status(status);
  if (status == VUORA_OK) count_frame(payload.size());
}

void SendingSession::set_cursor_shape(const CursorImage& shape) {
  const ByteVector bytes = shape.encode_shape();
  check_status(vuora_set_cursor_shape(get_handle(), bytes.data(), bytes.size()));
}

void SendingSession::send_cursor(const CursorPosition& position) {
  const auto bytes = position.encode_position();
  check_status(vuora_send_cursor(get_handle(), bytes.data(), bytes.size()));
}

void SendingSession::handle_grant(std::uint32_t monitor_id, std::size_t byte_budget) {
  const std::scoped_lock lock(mutex_);
  if (monitor_id < grants_.size()) grants_[monitor_id] = {.was_granted = true, .byte_budget = byte_budget};
  wake_event_.signal_event();
}

void SendingSession::handle_observer(const vuora_observer& observer) {
  if (observer.id == input_observer_id_) input_observer_id_ = 0;
  if (observer.has_input) input_observer_id_ = observer.id;
  const char* const state = !observer.is_present ? "has left" : observer.has_input ? "has the input" : "is present";
  fmt::print(stderr, "vuora-media: observer {} {:?} {}\n", observer.id, std::string_view(observer.name), state);
}

void SendingSession::handle_message(const ViewerMessage& message) {
  if (input_observer_id_ != 0 && !std::holds_alternative<InputEvent>(message)) return;  // Only the user may.
  if (std::holds_alternative<CloseRequest>(message)) {
    request_stop();
  } else if (const auto* request = std::get_if<LayoutRequest>(&message)) {
    const std::scoped_lock lock(mutex_);
    layout_request_ = request->sizes;
    wake_event_.signal_event();
  } else if (input_sink_ != nullptr) {
    interaction_end_time_ = get_session_time() + kInteractionDuration;
    input_sink_->apply_event(std::get<InputEvent>(message));
  }
}

}  // namespace vuora
