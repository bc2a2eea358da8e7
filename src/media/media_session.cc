#include "media/media_session.h"

#include <fmt/core.h>

#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>
#include <utility>

#include "core/base/error.h"

namespace vuora {
namespace {

std::atomic<bool> has_stop_signal = false;

void handle_stop_signal(int signal) {
  has_stop_signal = true;
  std::signal(signal, SIG_DFL);
}

std::string read_token(const std::string& path) {
  std::ifstream file(path);
  if (!file) throw InputError(fmt::format("cannot read token file {}: {}", path, std::strerror(errno)));
  std::string token;
  file >> token;
  return token;
}

}  // namespace

MediaSession::MediaSession(SessionOptions options)
    : options_(std::move(options)), token_(read_token(options_.token_path)) {
  for (const std::string& address : options_.gateway_addresses) addresses_.push_back(address.c_str());
  std::signal(SIGINT, handle_stop_signal);
  std::signal(SIGTERM, handle_stop_signal);
}

bool MediaSession::is_running() const {
  if (close_cause_ == nullptr) return !has_stop_signal;
  const std::string_view cause = close_cause_.load();
  if (cause != "session_closed") throw std::runtime_error(fmt::format("the session was closed: {}", cause));
  return false;
}

bool MediaSession::sleep_until(Timestamp time) const {
  for (Timestamp now = get_session_time(); now < time && is_running(); now = get_session_time()) {
    std::this_thread::sleep_for(std::min(time - now, kPollInterval));
  }
  return is_running();
}

void MediaSession::open_session(vuora_desktop_config config) {
  config.session = create_config();
  check_status(vuora_open_desktop(&config, &handle_));
}

void MediaSession::open_session(vuora_client_config config) {
  config.session = create_config();
  check_status(vuora_open_client(&config, &handle_));
}

void MediaSession::close_session() {
  vuora_statistics statistics{};
  vuora_get_statistics(handle_, &statistics);
  vuora_destroy_session(handle_);
  fmt::print(stderr, "vuora-media: {} frames, {} bytes, {} frames lost\n", statistics.frame_count,
             statistics.frame_bytes, statistics.lost_frame_count);
}

void MediaSession::check_status(vuora_status status) {
  if (status == VUORA_ERROR_INVALID_ARGUMENT) throw InputError(vuora_get_last_error());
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
  static constexpr std::array kStateNames{"connecting", "active", "refused", "closed"};
  const std::string gateway = event.state == VUORA_STATE_ACTIVE ? fmt::format(" on gateway {}", event.gateway_id) : "";
  std::string cause = *event.cause != '\0' ? fmt::format(" ({})", event.cause) : "";
  if (std::string_view(event.cause) == "system_error") cause += fmt::format(": {}", vuora_get_last_error());
  fmt::print(stderr, "vuora-media: {}{}{}\n", kStateNames.at(event.state), gateway, cause);
  if (event.state == VUORA_STATE_CLOSED) close_cause_ = event.cause;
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
