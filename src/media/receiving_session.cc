#include "media/receiving_session.h"

#include <fmt/core.h>

#include <thread>

#include "core/protocol/codec.h"

namespace vuora {
namespace {

/// 10 s at 25 Mbps. A full queue blocks the session's thread, and the session then recovers as from any client pause.
/// Dropping frames here would corrupt the frames that are predicted from them.
constexpr std::size_t kMaxQueuedSize = 32'000'000;
/// Covers a failover.
constexpr Duration kCloseRequestTimeout = 3s;

}  // namespace

ReceivingSession::ReceivingSession(const SessionOptions& options, ClientSettings settings)
    : MediaSession(options), settings_(std::move(settings)) {
  if (settings_.camera_path) camera_.emplace(*settings_.camera_path);
  vuora_client_config config{};
  config.handle_input_unconfirmed = [](void* /*self*/, std::uint64_t /*first_index*/, std::uint64_t event_count) {
    fmt::print(stderr, "vuora-media: {} input events may not have reached the desktop\n", event_count);
  };
  config.handle_cursor = [](void* self, const std::uint8_t* data, std::size_t size) {
    auto& session = get_session<ReceivingSession>(self);
    session.apply_change(
        [&](auto& /*lock*/) { session.cursor_position_ = CursorPosition::decode_position({data, size}); });
  };
  vuora_session_options callbacks{};
  callbacks.handle_cursor_shape = [](void* self, const std::uint8_t* data, std::size_t size) {
    auto& session = get_session<ReceivingSession>(self);
    session.apply_change([&](auto& /*lock*/) { session.cursor_shape_ = CursorImage::decode_shape({data, size}); });
  };
  callbacks.handle_monitor_frame = [](void* self, std::uint32_t monitor_id, const vuora_frame_outcome* outcome) {
    get_session<ReceivingSession>(self).handle_outcome(monitor_id, *outcome);
  };
  if (settings_.queues_audio) {
    callbacks.handle_audio_frame = [](void* self, const vuora_audio_frame* frame) {
      get_session<ReceivingSession>(self).queue_audio(AudioSource::desktop, *frame);
    };
  }
  callbacks.handle_user_audio = [](void* self, const vuora_audio_frame* frame) {
    auto& session = get_session<ReceivingSession>(self);
    if (session.settings_.queues_audio) session.queue_audio(AudioSource::user, *frame);
    session.play_second_voice(*frame);
  };
  callbacks.handle_input_ownership = [](void* self, bool has_input) {
    auto& session = get_session<ReceivingSession>(self);
    session.apply_change([&](auto& /*lock*/) { session.has_input_ = has_input; });
  };
  open_session(config, callbacks);
  vuora_get_permissions(get_handle(), &permissions_);
  if (camera_) camera_->start_sending(get_handle());
}

void ReceivingSession::close_session() {
  if (get_handle() == nullptr) return;
  {
    const std::scoped_lock lock(mutex_);
    is_closing_ = true;
  }
  condition_.notify_all();
  camera_.reset();
  close_desktop();
  MediaSession::close_session();
}

void ReceivingSession::close_desktop() {
  vuora_statistics statistics{};
  const auto is_open = [&] {
    return vuora_get_statistics(get_handle(), &statistics) == VUORA_OK && statistics.state != VUORA_STATE_CLOSED;
  };
  if (!is_open() || !has_been_active() || !has_permission(VUORA_PERMISSION_USER) || !has_input()) return;
  send_input(CloseRequest{});
  const Timestamp deadline = get_session_time() + kCloseRequestTimeout;
  while (is_open() && get_session_time() < deadline) std::this_thread::sleep_for(kPollInterval);
}

std::vector<DecodableFrame> ReceivingSession::take_frames(Duration timeout) {
  std::unique_lock lock(mutex_);
  condition_.wait_for(lock, timeout, [&] { return !frames_.empty(); });
  queued_size_ = 0;
  condition_.notify_all();
  return std::exchange(frames_, {});
}

std::optional<CursorImage> ReceivingSession::take_cursor_shape() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(cursor_shape_, std::nullopt);
}

std::optional<CursorPosition> ReceivingSession::take_cursor_position() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(cursor_position_, std::nullopt);
}

std::vector<AudioPacket> ReceivingSession::take_audio_packets() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(audio_packets_, {});
}

bool ReceivingSession::has_input() const {
  const std::scoped_lock lock(mutex_);
  return has_input_.value_or(has_permission(VUORA_PERMISSION_USER));
}

void ReceivingSession::send_input(const ViewerMessage& message) {
  if (!has_input() || !(has_permission(VUORA_PERMISSION_USER) || std::holds_alternative<InputEvent>(message))) return;
  ByteVector bytes;
  encode_value(message, bytes);
  const vuora_status status = vuora_send_input(get_handle(), bytes.data(), bytes.size(), nullptr);
  if (status != VUORA_OK) fmt::print(stderr, "vuora-media: input was not sent: {}\n", vuora_get_last_error());
}

void ReceivingSession::handle_outcome(std::uint32_t monitor_id, const vuora_frame_outcome& outcome) {
  // A tick of an unchanged screen is no frame.
  if (outcome.loss_reason != nullptr && std::string_view(outcome.loss_reason) == "encoder_skipped") return;
  count_frame(outcome.size);
  if (outcome.loss_reason != nullptr) count_lost_frames(outcome.loss_reason, 1);
  if (outcome.size == 0) return;
  const Timestamp capture_time = get_session_time() - Duration{outcome.age_ns};
  apply_change([&](std::unique_lock<std::mutex>& lock) {
    wait_for_room(lock, outcome.size);
    frames_.push_back({.payload = {outcome.data, outcome.data + outcome.size},
                       .is_shown = outcome.loss_reason == nullptr || shows_late_frames_,
                       .is_keyframe = outcome.is_keyframe,
                       .arrival_time = get_session_time(),
                       .capture_time = capture_time,
                       .monitor_id = monitor_id});
  });
}

void ReceivingSession::queue_audio(AudioSource source, const vuora_audio_frame& frame) {
  const Timestamp capture_time = get_session_time() - Duration{frame.age_ns};
  std::unique_lock lock(mutex_);
  wait_for_room(lock, frame.size);
  audio_packets_.push_back({source, frame.index, capture_time, {frame.data, frame.data + frame.size}});
}

void ReceivingSession::wait_for_room(std::unique_lock<std::mutex>& lock, std::size_t size) {
  condition_.wait(lock, [&] { return queued_size_ < kMaxQueuedSize || is_closing_; });
  queued_size_ += size;
}

}  // namespace vuora
