#pragma once

#include <vuora/vuora.h>

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "core/base/time.h"
#include "media/audio_devices.h"
#include "media/clipboard_link.h"
#include "media/session_time.h"

namespace vuora {

struct SessionOptions {
  std::vector<std::string> gateway_addresses;
  std::string token_path;
  std::optional<std::string> secret_path;
  std::string state_path;
  bool records_audio = false;
  bool plays_audio = false;
};

/// Throws InputError if the file cannot be read.
[[nodiscard]] std::string read_token(const std::string& path);

/// Owns a libvuora session: it logs the session's events, and renews its token from the token file.
/// The role's callbacks receive this object as `user_data`.
class MediaSession {
 public:
  /// How often the main thread looks at is_running while it waits.
  static constexpr Duration kPollInterval = 20ms;

  MediaSession(const MediaSession&) = delete;
  MediaSession& operator=(const MediaSession&) = delete;
  virtual ~MediaSession() = default;

  /// Returns whether SIGINT, SIGTERM or SIGHUP has arrived. A second one ends the process.
  [[nodiscard]] static bool has_received_signal();
  /// Returns false after the session has closed, after request_stop, or after such a signal.
  [[nodiscard]] bool is_running() const;
  /// Returns is_running, early if that becomes false.
  bool sleep_until(Timestamp time) const;
  /// Closes the session, and prints the number of frames and the reasons for the lost ones.
  void stop_session();
  /// Calls stop_session. Throws std::runtime_error if the session had closed for another reason than the other end's
  /// request, or if there were frames and all of them were lost.
  void finish_session();
  /// From now on, sends the text that is copied to `clipboard`, and gives it the other end's.
  void share_clipboard(std::unique_ptr<Clipboard> clipboard);
  /// Returns the state and its cause, or an empty string while the session is active.
  [[nodiscard]] std::string describe_problem() const;

 protected:
  explicit MediaSession(SessionOptions options);

  /// These complete the structs with what both roles have.
  void open_session(vuora_desktop_config config, vuora_session_options callbacks);
  void open_session(vuora_client_config config, vuora_session_options callbacks);
  /// Runs on the session's thread.
  virtual void handle_state_change() {}
  /// Waits for the last callback. A derived class calls it in its destructor. A second call does nothing.
  virtual void close_session();
  /// Plays a voice beside the other end's sound, if that plays. Only for callbacks.
  void play_second_voice(const vuora_audio_frame& frame);
  [[nodiscard]] bool has_been_active() const { return has_been_active_; }
  void request_stop() { has_stop_request_ = true; }
  /// Counts frames whatever their outcome.
  void count_frame(std::size_t size);
  /// Only for callbacks.
  void count_lost_frames(std::string_view reason, std::uint64_t count) { lost_frame_counts_[reason] += count; }
  [[nodiscard]] vuora_session* get_handle() const { return handle_; }
  /// Throws unless `status` is VUORA_OK, or VUORA_ERROR_CLOSED, which is_running reports.
  static void check_status(vuora_status status);

  template <typename Derived>
  [[nodiscard]] static Derived& get_session(void* user_data) {
    return static_cast<Derived&>(*static_cast<MediaSession*>(user_data));
  }

 private:
  [[nodiscard]] vuora_session_config create_config();
  /// Also opens the audio devices.
  void complete_options(vuora_session_options& options);
  void handle_event(const vuora_session_event& event);
  void renew_token();

  SessionOptions options_;
  std::vector<const char*> addresses_;
  std::string token_;
  std::string secret_;  // The broker secret; empty if the session has none.
  vuora_session* handle_ = nullptr;
  std::atomic<const char*> close_cause_ = nullptr;
  const char* cause_before_stop_ = nullptr;
  std::atomic<bool> has_been_active_ = false;
  std::atomic<bool> has_stop_request_ = false;
  std::optional<AudioRecorder> recorder_;
  std::optional<AudioPlayer> player_;
  std::optional<AudioPlayer> second_player_;  // It opens at its first packet.
  bool has_heard_second_voice_ = false;
  EventCounter channel_event_;
  std::optional<ClipboardLink> clipboard_;
  mutable std::mutex problem_mutex_;
  std::string problem_ = "connecting";
  std::uint64_t frame_count_ = 0;
  std::uint64_t frame_bytes_ = 0;
  std::map<std::string_view, std::uint64_t> lost_frame_counts_;  // By reason.
};

}  // namespace vuora
