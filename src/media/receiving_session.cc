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

ReceivingSession::ReceivingSession(const SessionOptions& options) : MediaSession(options) {
  vuora_client_config config{};
  config.handle_frame = [](void* self, const vuora_frame_outcome* outcome) {
    auto& session = get_session<ReceivingSession>(self);
    // A tick of an unchanged screen is no frame.
    if (outcome->loss_reason != nullptr && std::string_view(outcome->loss_reason) == "encoder_skipped") return;
    session.count_frame(outcome->size);
    if (outcome->loss_reason != nullptr) session.count_lost_frames(outcome->loss_reason, 1);
    if (outcome->size > 0) session.queue_frame(*outcome);
  };
  config.handle_input_unconfirmed = [](void* /*self*/, std::uint64_t /*first_index*/, std::uint64_t event_count) {
    fmt::print(stderr, "vuora-media: {} input events may not have reached the desktop\n", event_count);
  };
  open_session(config, [](void* self, const std::uint8_t* data, std::size_t size) {
    auto& session = get_session<ReceivingSession>(self);
    const std::scoped_lock lock(session.mutex_);
    session.cursor_shape_ = CursorImage::decode_shape({data, size});
  });
}

void ReceivingSession::close_session() {
  if (get_handle() == nullptr) return;
  {
    const std::scoped_lock lock(mutex_);
    is_closing_ = true;
  }
  condition_.notify_all();
  close_desktop();
  MediaSession::close_session();
}

void ReceivingSession::close_desktop() {
  vuora_statistics statistics{};
  const auto is_open = [&] {
    return vuora_get_statistics(get_handle(), &statistics) == VUORA_OK && statistics.state != VUORA_STATE_CLOSED;
  };
  if (!is_open() || !has_been_active()) return;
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

void ReceivingSession::send_input(const ViewerMessage& message) {
  ByteVector bytes;
  encode_value(message, bytes);
  const vuora_status status = vuora_send_input(get_handle(), bytes.data(), bytes.size(), nullptr);
  if (status != VUORA_OK) fmt::print(stderr, "vuora-media: input was not sent: {}\n", vuora_get_last_error());
}

void ReceivingSession::queue_frame(const vuora_frame_outcome& outcome) {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [&] { return queued_size_ < kMaxQueuedSize || is_closing_; });
  frames_.push_back({.payload = {outcome.data, outcome.data + outcome.size},
                     .is_shown = outcome.loss_reason == nullptr || shows_late_frames_,
                     .is_keyframe = outcome.is_keyframe,
                     .arrival_time = get_session_time()});
  queued_size_ += outcome.size;
  condition_.notify_all();
}

}  // namespace vuora
