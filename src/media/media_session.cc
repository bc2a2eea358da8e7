#include "media/media_session.h"

#include <fmt/core.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>
#include <utility>

#include "core/base/error.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

std::atomic<bool> has_stop_signal = false;

void handle_stop_signal(int signal) {
  has_stop_signal = true;
  std::signal(signal, SIG_DFL);
}

std::uint64_t sum_counts(const std::map<std::string_view, std::uint64_t>& counts) {
  std::uint64_t sum = 0;
  for (const auto& [name, count] : counts) sum += count;
  return sum;
}

void open_player(std::optional<AudioPlayer>& player) {
  try {
    player.emplace();
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "vuora-media: no sound will play: {}\n", error.what());
  }
}

std::string_view get_state_name(vuora_state state) {
  switch (state) {
    case VUORA_STATE_CONNECTING:
      return "connecting";
    case VUORA_STATE_ACTIVE:
      return "active";
    case VUORA_STATE_REFUSED:
      return "refused";
    case VUORA_STATE_CLOSED:
      break;
  }
  return "closed";
}

}  // namespace

std::string read_token(const std::string& path) {
  std::ifstream file(path);
  if (!file) throw InputError(fmt::format("cannot read token file {}: {}", path, std::strerror(errno)));
  std::string token;
  file >> token;
  return token;
}

MediaSession::MediaSession(SessionOptions options)
    : options_(std::move(options)),
      token_(read_token(options_.token_path)),
      secret_(options_.secret_path ? read_secret_file(*options_.secret_path) : "") {
  for (const std::string& address : options_.gateway_addresses) addresses_.push_back(address.c_str());
  std::signal(SIGINT, handle_stop_signal);
  std::signal(SIGTERM, handle_stop_signal);
  if (std::signal(SIGHUP, handle_stop_signal) == SIG_IGN) std::signal(SIGHUP, SIG_IGN);  // Under nohup.
}

bool MediaSession::has_received_signal() { return has_stop_signal; }

bool MediaSession::is_running() const { return close_cause_ == nullptr && !has_stop_signal && !has_stop_request_; }

bool MediaSession::sleep_until(Timestamp time) const {
  for (Timestamp now = get_session_time(); now < time && is_running(); now = get_session_time()) {
    std::this_thread::sleep_for(std::min(time - now, kPollInterval));
  }
  return is_running();
}

void MediaSession::open_session(vuora_desktop_config config, vuora_session_options callbacks) {
  config.session = create_config();
  complete_options(callbacks);
  check_status(vuora_open_desktop_with_options(&config, &callbacks, &handle_));
}

void MediaSession::open_session(vuora_client_config config, vuora_session_options callbacks) {
  config.session = create_config();
  complete_options(callbacks);
  check_status(vuora_open_client_with_options(&config, &callbacks, &handle_));
}

void MediaSession::complete_options(vuora_session_options& options) {
  options.struct_size = sizeof(vuora_session_options);
  options.secret = secret_.empty() ? nullptr : secret_.data();
  options.secret_size = secret_.size();
  if (options_.plays_audio) open_player(player_);
  if (player_) {
    options.handle_audio_frame = [](void* self, const vuora_audio_frame* frame) {
      get_session<MediaSession>(self).player_.value().play_frame(*frame);
    };
  }
  if (options_.records_audio) {
    recorder_.emplace([this](ByteView packet, Timestamp capture_time) {
      if (has_been_active_)
        vuora_send_audio_frame(handle_, packet.data(), packet.size(), capture_time.time_since_epoch().count());
    });
  }
}

void MediaSession::play_second_voice(const vuora_audio_frame& frame) {
  if (player_ && !std::exchange(has_heard_second_voice_, true)) open_player(second_player_);
  if (second_player_) second_player_->play_frame(frame);
}

void MediaSession::share_clipboard(std::unique_ptr<Clipboard> clipboard) {
  check_status(vuora_set_channel_callback(handle_, [](void* self, std::uint32_t /*channel*/) {
    get_session<MediaSession>(self).channel_event_.signal_event();
  }));
  clipboard_.emplace(handle_, std::move(clipboard), channel_event_);
}

std::string MediaSession::describe_problem() const {
  const std::scoped_lock lock(problem_mutex_);
  return problem_;
}

void MediaSession::stop_session() {
  if (handle_ != nullptr) cause_before_stop_ = close_cause_;
  close_session();
}

void MediaSession::finish_session() {
  stop_session();
  if (cause_before_stop_ != nullptr && std::string_view(cause_before_stop_) != "session_closed") {
    throw std::runtime_error(fmt::format("the session was closed: {}", cause_before_stop_));
  }
  if (frame_count_ > 0 && sum_counts(lost_frame_counts_) >= frame_count_)
    throw std::runtime_error("every frame was lost");
}

void MediaSession::close_session() {
  if (handle_ == nullptr) return;
  recorder_.reset();
  clipboard_.reset();
  vuora_destroy_session(handle_);
  handle_ = nullptr;
  player_.reset();
  second_player_.reset();
  std::string reasons;
  for (const auto& [reason, count] : lost_frame_counts_) {
    reasons += fmt::format("{} {} {}", reasons.empty() ? ':' : ',', count, reason);
  }
  fmt::print(stderr, "vuora-media: {} frames, {} bytes, {} frames lost{}\n", frame_count_, frame_bytes_,
             sum_counts(lost_frame_counts_), reasons);
}

void MediaSession::count_frame(std::size_t size) {
  ++frame_count_;
  frame_bytes_ += size;
}

void MediaSession::check_status(vuora_status status) {
  if (status == VUORA_ERROR_INVALID_ARGUMENT || status == VUORA_ERROR_NOT_PERMITTED)
    throw InputError(vuora_get_last_error());
  if (status != VUORA_OK && status != VUORA_ERROR_CLOSED) throw std::runtime_error(vuora_get_last_error());
}

vuora_session_config MediaSession::create_config() {
  return {.token = token_.c_str(),
          .gateway_addresses = addresses_.data(),
          .gateway_count = addresses_.size(),
          .user_data = this,
          .handle_event = [](void* self, const auto* event) { get_session<MediaSession>(self).handle_event(*event); },
          .handle_token_expiring = [](void* self) { get_session<MediaSession>(self).renew_token(); },
          .state_file = options_.state_path.empty() ? nullptr : options_.state_path.c_str()};
}

void MediaSession::handle_event(const vuora_session_event& event) {
  const std::string gateway = event.state == VUORA_STATE_ACTIVE ? fmt::format(" on gateway {}", event.gateway_id) : "";
  std::string cause = *event.cause != '\0' ? fmt::format(" ({})", event.cause) : "";
  if (std::string_view(event.cause) == "system_error") cause += fmt::format(": {}", vuora_get_last_error());
  fmt::print(stderr, "vuora-media: {}{}{}\n", get_state_name(event.state), gateway, cause);
  if (event.state == VUORA_STATE_ACTIVE) has_been_active_ = true;
  if (event.state == VUORA_STATE_CLOSED) close_cause_ = event.cause;
  {
    const std::scoped_lock lock(problem_mutex_);
    problem_ = event.state == VUORA_STATE_ACTIVE ? "" : std::string(get_state_name(event.state)) + cause;
  }
  handle_state_change();
}

void MediaSession::renew_token() {
  try {
    std::string token = read_token(options_.token_path);
    if (token == token_) throw InputError(options_.token_path + " still holds the token that is about to expire");
    check_status(vuora_renew_token(handle_, token.c_str()));
    token_ = std::move(token);
  } catch (const std::exception& error) {
    fmt::print(stderr, "vuora-media: cannot renew the token: {}\n", error.what());
  }
}

}  // namespace vuora
