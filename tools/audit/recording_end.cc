// A desktop or a client on the C API, which prints a CSV row for everything that it sends and receives.
//
// Its settings are environment variables: role, token, secret, address, seed and the fields of Workload in
// scenario.py. SIGUSR1 makes the screen static and ends all messages. SIGTERM closes the session.
#include <pthread.h>
#include <vuora/vuora.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <string_view>
#include <utility>

namespace {

constexpr int64_t kTicksPerSecond = 60;
constexpr int64_t kTickNs = 1'000'000'000 / kTicksPerSecond;
constexpr size_t kMinFrameSize = 32;
// A channel's byte stream is recorded as numbered blocks.
constexpr size_t kBlockSize = 3000;
// This much arrives between SIGUSR1 and the close of the session.
constexpr size_t kMaxBacklog = 100'000;
constexpr std::array kChannelNames{"channel0", "channel1"};

const char* get_setting(const char* name) {
  if (const char* value = std::getenv(name)) return value;
  std::fprintf(stderr, "the environment variable %s is not set\n", name);
  std::exit(2);
}

double get_number(const char* name) { return std::stod(get_setting(name)); }

double compute_tick_bytes(double bits_per_second) { return bits_per_second / 8 / kTicksPerSecond; }

std::string_view view_bytes(const uint8_t* data, size_t size) { return {reinterpret_cast<const char*>(data), size}; }

struct Row {
  const char* table;
  const char* name = "";
  uint64_t index = 0;
  std::string_view bytes{};
  bool is_keyframe = false;
  int64_t value = 0;
  int64_t time_ns = vuora_get_time_ns();
};

class RecordingEnd {
 public:
  void open_session() {
    const char* address = get_setting("address");
    const std::string_view secret = get_setting("secret");
    vuora_session_config config{};
    config.token = get_setting("token");
    config.gateway_addresses = &address;
    config.gateway_count = 1;
    config.user_data = this;
    config.handle_event = [](void* end, const vuora_session_event* event) {
      if (event->state == VUORA_STATE_ACTIVE) cast_end(end).gateway_id_ = event->gateway_id;
      cast_end(end).print_row({.table = "states", .name = event->cause, .index = event->epoch, .value = event->state});
    };
    config.handle_audio = [](void* end, uint64_t, const uint8_t* data, size_t size) {
      cast_end(end).record_message("audio", view_bytes(data, size));
    };
    print_row({.table = "states", .value = VUORA_STATE_CONNECTING});
    const vuora_desktop_config desktop = make_desktop_config(config);
    const vuora_client_config client = make_client_config(config);
    check_status(is_desktop_ ? vuora_open_desktop_with_secret(&desktop, secret.data(), secret.size(), &session_)
                             : vuora_open_client_with_secret(&client, secret.data(), secret.size(), &session_));
  }

  void run_tick(int64_t time_ns, bool is_idle) {
    if (!has_peer_) return;
    if (is_desktop_) submit_frame(time_ns, is_idle);
    for (uint32_t channel = 0; channel < kChannelNames.size(); ++channel) {
      if (channel_tick_bytes_ > 0) read_channel(channel);
    }
    if (!is_idle) send_messages();
    ++tick_count_;
  }

  void close_session() { check_status(vuora_destroy_session(session_)); }

 private:
  static RecordingEnd& cast_end(void* user_data) { return *static_cast<RecordingEnd*>(user_data); }

  // Returns whether the call succeeded. Exits on an error that correct use of the API never gets.
  static bool check_status(vuora_status status) {
    if (status == VUORA_ERROR_INVALID_ARGUMENT || status == VUORA_ERROR_SYSTEM) {
      std::fprintf(stderr, "%s\n", vuora_get_last_error());
      std::_Exit(1);
    }
    return status == VUORA_OK;
  }

  vuora_desktop_config make_desktop_config(const vuora_session_config& session) const {
    vuora_desktop_config config{};
    config.session = session;
    config.ignores_targets = ignores_targets_;
    config.supports_reference_recovery = get_number("supports_reference_recovery") != 0;
    config.handle_rate_target = [](void* end, uint64_t rate) { cast_end(end).target_bits_per_second_ = rate; };
    config.handle_keyframe_grant = [](void* end, const vuora_keyframe_grant* grant) {
      const std::lock_guard lock(cast_end(end).grant_mutex_);
      cast_end(end).grant_ = *grant;
      cast_end(end).has_peer_ = true;
    };
    config.handle_input = [](void* end, const uint8_t* data, size_t size) {
      cast_end(end).record_message("input", view_bytes(data, size));
    };
    return config;
  }

  static vuora_client_config make_client_config(const vuora_session_config& session) {
    vuora_client_config config{};
    config.session = session;
    config.handle_frame = [](void* end, const vuora_frame_outcome* frame) {
      cast_end(end).has_peer_ = true;
      cast_end(end).print_row({"outcomes", frame->loss_reason ? frame->loss_reason : "shown", frame->index,
                               view_bytes(frame->data, frame->size), frame->is_keyframe, frame->age_ns});
    };
    config.handle_cursor = [](void* end, const uint8_t* data, size_t size) {
      cast_end(end).record_message("cursor", view_bytes(data, size));
    };
    config.handle_input_unconfirmed = [](void* end, uint64_t first_index, uint64_t event_count) {
      for (uint64_t index = first_index; index < first_index + event_count; ++index) {
        cast_end(end).print_row({"unconfirmed", "input", cast_end(end).first_message_index_ + index});
      }
    };
    return config;
  }

  // Each row is one write, so a killed process loses no row that it has printed.
  void print_row(const Row& row) const {
    dprintf(1, "%s,%ld,%u,%s,%lu,%zu,%u,%d,%ld\n", row.table, row.time_ns, gateway_id_.load(), row.name, row.index,
            row.bytes.size(), static_cast<uint32_t>(std::hash<std::string_view>()(row.bytes)), row.is_keyframe,
            row.value);
  }

  std::string generate_payload(uint64_t index, size_t size) {
    std::string bytes(size, 0);
    for (size_t offset = 0; offset < size; offset += sizeof index) {
      const uint64_t word = offset == 0 ? index : random_();
      std::memcpy(&bytes[offset], &word, std::min(sizeof word, size - offset));
    }
    return bytes;
  }

  void record_message(const char* name, std::string_view bytes) const {
    uint64_t index = 0;
    std::memcpy(&index, bytes.data(), std::min(sizeof index, bytes.size()));
    print_row({"received", name, index, bytes});
  }

  void submit_frame(int64_t capture_ns, bool is_static) {
    std::unique_lock lock(grant_mutex_);
    const auto grant = std::exchange(grant_, std::nullopt);
    lock.unlock();
    if (is_static && !grant) return;
    const bool has_reference = grant && grant->has_reference;
    const bool is_keyframe = grant ? !has_reference : keyframe_interval_ > 0 && tick_count_ % keyframe_interval_ == 0;
    double size = is_keyframe ? keyframe_bytes_ : delta_bytes_ * std::uniform_real_distribution(0.7, 1.3)(random_);
    if (!ignores_targets_)
      size = std::min<double>(size, grant ? grant->byte_budget : compute_tick_bytes(target_bits_per_second_));
    const std::string bytes = generate_payload(tick_count_, std::max(static_cast<size_t>(size), kMinFrameSize));
    const uint64_t reference_index = has_reference ? grant->reference_index : frame_index_;
    const vuora_frame frame{reinterpret_cast<const uint8_t*>(bytes.data()),
                            bytes.size(),
                            capture_ns,
                            is_keyframe,
                            has_reference,
                            reference_index};
    if (check_status(vuora_submit_frame(session_, &frame, &frame_index_))) {
      print_row({"captured", "", frame_index_, bytes, is_keyframe, static_cast<int64_t>(reference_index), capture_ns});
    }
  }

  // Numbers and records only the messages that `send` accepts.
  void send_message(const char* name, uint64_t& message_count, size_t size, auto send) {
    const std::string bytes = generate_payload(first_message_index_ + message_count, size);
    const Row row{"sent", name, first_message_index_ + message_count, bytes};
    if (!check_status(send(session_, bytes.data(), size))) return;
    print_row(row);
    ++message_count;
  }

  void send_messages() {
    if (is_desktop_) {
      send_message("cursor", cursor_count_, 16, vuora_send_cursor);
    } else if (tick_count_ % 2 == 0) {
      send_message("input", input_count_, 16,
                   [](auto... arguments) { return vuora_send_input(arguments..., nullptr); });
    }
    if (has_audio_) send_message("audio", audio_count_, 80, vuora_send_audio);
    for (channel_credit_bytes_ += channel_tick_bytes_; channel_credit_bytes_ >= kBlockSize;
         channel_credit_bytes_ -= kBlockSize) {
      const uint32_t channel = random_() % kChannelNames.size();
      size_t backlog = 0;
      if (!check_status(vuora_get_channel_backlog(session_, channel, &backlog)) || backlog > kMaxBacklog) continue;
      send_message(kChannelNames[channel], block_counts_[channel], kBlockSize, [&](auto session, auto... arguments) {
        return vuora_write_channel(session, channel, arguments..., nullptr);
      });
    }
  }

  void read_channel(uint32_t channel) {
    std::string& block = partial_blocks_[channel];
    for (;;) {
      std::array<char, kBlockSize> buffer{};
      size_t size = 0;
      const vuora_status status =
          vuora_read_channel(session_, channel, buffer.data(), kBlockSize - block.size(), &size);
      if (status == VUORA_ERROR_CHANNEL_RESET) {
        print_row({"received", "channel_reset", channel});
        block.clear();
      }
      if (!check_status(status) || size == 0) return;
      block.append(buffer.data(), size);
      if (block.size() == kBlockSize) record_message(kChannelNames[channel], std::exchange(block, {}));
    }
  }

  const bool is_desktop_ = get_setting("role") == std::string_view("desktop");
  const bool ignores_targets_ = get_number("ignores_targets") != 0;
  const bool has_audio_ = get_number("has_audio") != 0;
  const double delta_bytes_ = compute_tick_bytes(get_number("video_mbps") * 1e6);
  const double keyframe_bytes_ = get_number("keyframe_bytes");
  const double channel_tick_bytes_ = compute_tick_bytes(get_number("channel_mbps") * 1e6);
  const uint64_t keyframe_interval_ = get_number("keyframe_interval");
  // A later process has a higher seed, so message indexes are unique in a run and rise across restarts.
  const uint64_t first_message_index_ = get_number("seed") * 1e6;

  vuora_session* session_ = nullptr;
  std::mt19937_64 random_{first_message_index_};
  uint64_t tick_count_ = 0, frame_index_ = 0, cursor_count_ = 0, input_count_ = 0, audio_count_ = 0;
  std::array<uint64_t, kChannelNames.size()> block_counts_{};
  std::array<std::string, kChannelNames.size()> partial_blocks_;
  double channel_credit_bytes_ = 0;

  // The session's thread writes these.
  std::atomic<bool> has_peer_ = false;
  std::atomic<uint32_t> gateway_id_ = 0;
  std::atomic<uint64_t> target_bits_per_second_ = 0;
  std::mutex grant_mutex_;
  std::optional<vuora_keyframe_grant> grant_;
};

}  // namespace

int main() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  RecordingEnd end;
  end.open_session();
  bool is_idle = false;
  for (int64_t tick_ns = vuora_get_time_ns();;) {
    const timespec timeout{0, std::max<int64_t>(tick_ns - vuora_get_time_ns(), 0)};
    const int signal_number = sigtimedwait(&signals, nullptr, &timeout);
    if (signal_number == SIGTERM) break;
    is_idle |= signal_number == SIGUSR1;
    if (const int64_t lateness_ns = vuora_get_time_ns() - tick_ns; lateness_ns >= 0) {
      tick_ns += lateness_ns / kTickNs * kTickNs;  // A paused process captures nothing.
      end.run_tick(tick_ns, is_idle);
      tick_ns += kTickNs;
    }
  }
  end.close_session();
}
