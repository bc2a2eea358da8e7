// A desktop, client or observer that uses every stream of the C API, and prints a CSV row for all that it sends and
// receives. An observer also attempts what its permissions exclude. feature_page.js is the same client for a browser.
//
// Its settings are environment variables: role, token, secret, addresses, instance and the fields of Features in
// fleet_groups.py. SIGUSR1 makes the screen static and ends all messages. SIGTERM closes the session.
#include <pthread.h>
#include <vuora/vuora.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <mutex>
#include <optional>
#include <random>
#include <span>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

namespace {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;

constexpr int64_t kTicksPerSecond = 50;
constexpr int64_t kTickNs = 1'000'000'000 / kTicksPerSecond;
constexpr size_t kMinFrameSize = 32;
constexpr size_t kBlockSize = 2000;
constexpr size_t kMaxBacklog = 60'000;
constexpr std::array kChannels{std::pair{0U, "channel0"}, std::pair{15U, "channel15"}};

std::string get_setting(const char* name) {
  if (const char* value = std::getenv(name)) return value;
  std::fprintf(stderr, "the environment variable %s is not set\n", name);
  std::exit(2);
}

double get_number(const char* name) { return std::stod(get_setting(name)); }

const bool kIsDesktop = get_setting("role") == "desktop";
const bool kIsObserver = get_setting("role") == "observer";
const auto kInstance = static_cast<uint32_t>(get_number("instance"));
const auto kMonitorCount = static_cast<uint32_t>(get_number("monitor_count"));
const auto kKeyframeInterval = static_cast<uint64_t>(get_number("keyframe_interval"));
const double kVideoBitsPerSecond = get_number("video_mbps") * 1e6;
const double kKeyframeBytes = get_number("keyframe_bytes");
const bool kIgnoresTargets = get_number("ignores_targets") != 0;
const bool kHasMessages = get_number("has_messages") != 0;

vuora_session* session = nullptr;
std::atomic<bool> has_started = false;
std::atomic<uint32_t> gateway_id = 0, epoch = 0;
std::atomic<uint64_t> target_bits_per_second = 0;
std::mutex grant_mutex;
std::array<std::optional<vuora_keyframe_grant>, VUORA_MAX_MONITOR_COUNT> grants;

// The columns are END_COLUMNS of fleet_record.py.
struct Row {
  const char* action;
  const char* stream;
  ByteView bytes{};
  const char* label = "";
  uint64_t index = 0;
  int64_t value = 0;
  bool is_keyframe = false;
  uint32_t monitor_id = 0;
  int64_t time_ns = vuora_get_time_ns();
};

void print_row(const Row& row) {
  std::array<uint32_t, 2> header{};
  if (row.bytes.size() >= sizeof header) std::memcpy(header.data(), row.bytes.data(), sizeof header);
  uint32_t checksum = 2166136261;  // FNV-1a
  for (const uint8_t byte : row.bytes) checksum = (checksum ^ byte) * 16777619;
  std::printf("%ld,%s,%s,%s,%ld,%ld,%d,%d,%u,%u,%zu,%u,%u,%u\n", row.time_ns, row.action, row.stream, row.label,
              static_cast<int64_t>(row.index), row.value, row.is_keyframe, static_cast<int32_t>(row.monitor_id),
              header[0], header[1], row.bytes.size(), checksum, gateway_id.load(), epoch.load());
}

void print_outcome(const char* stream, uint32_t monitor_id, const vuora_frame_outcome* frame) {
  const char* label = frame->loss_reason ? frame->loss_reason : "shown";
  print_row({"received",
             stream,
             {frame->data, frame->size},
             label,
             frame->index,
             frame->age_ns,
             frame->is_keyframe,
             monitor_id});
}

void print_audio(const char* label, const vuora_audio_frame* frame) {
  print_row({"received", "audio", {frame->data, frame->size}, label, frame->index, frame->age_ns});
}

// Returns whether the call succeeded. Exits on an error that correct use of the API never gets.
bool check_status(vuora_status status) {
  if (status == VUORA_ERROR_INVALID_ARGUMENT || status == VUORA_ERROR_SYSTEM) {
    std::fprintf(stderr, "%s\n", vuora_get_last_error());
    std::fflush(stdout);
    std::_Exit(1);
  }
  return status == VUORA_OK;
}

vuora_session_options make_options(const std::string& secret) {
  vuora_session_options options{};
  options.struct_size = sizeof options;
  options.secret = secret.data();
  options.secret_size = secret.size();
  options.handle_audio_frame = [](void*, const vuora_audio_frame* frame) { print_audio("other_end", frame); };
  if (kIsDesktop) {
    options.monitor_count = kMonitorCount;
    options.handle_camera_frame = [](void*, const vuora_frame_outcome* frame) { print_outcome("camera", 0, frame); };
    options.handle_monitor_grant = [](void*, uint32_t monitor_id, const vuora_keyframe_grant* grant) {
      const std::lock_guard lock(grant_mutex);
      grants.at(monitor_id) = *grant;
      has_started = true;
    };
    options.handle_observer = [](void*, const vuora_observer* observer) {
      const char* label = !observer->is_present ? "absent" : observer->has_input ? "has_input" : "present";
      print_row({"event", "observer", {}, label, std::stoul(observer->name), observer->permissions});
    };
    options.handle_observer_audio = [](void*, uint64_t, const vuora_audio_frame* frame) {
      print_audio("observer", frame);
    };
    return options;
  }
  options.handle_cursor_shape = [](void*, const uint8_t* data, size_t size) {
    print_row({"received", "cursor_shape", {data, size}});
  };
  options.handle_monitor_frame = [](void*, uint32_t monitor_id, const vuora_frame_outcome* frame) {
    has_started = true;
    print_outcome("video", monitor_id, frame);
  };
  options.handle_user_audio = [](void*, const vuora_audio_frame* frame) { print_audio("user", frame); };
  options.handle_input_ownership = [](void*, bool has_input) {
    print_row({.action = "event", .stream = "ownership", .value = has_input});
  };
  return options;
}

void open_desktop(const vuora_session_config& common_config, const vuora_session_options& options) {
  vuora_desktop_config config{};
  config.session = common_config;
  config.ignores_targets = kIgnoresTargets;
  config.supports_reference_recovery = get_number("supports_reference_recovery") != 0;
  config.handle_rate_target = [](void*, uint64_t rate) { target_bits_per_second = rate; };
  config.handle_frames_lost = [](void*, uint64_t first_index, uint32_t frame_count, const char* reason) {
    for (uint32_t offset = 0; offset < frame_count; ++offset) {
      print_row({"event", "frame_lost", {}, reason, first_index + offset});
    }
  };
  config.handle_input = [](void*, const uint8_t* data, size_t size) { print_row({"received", "input", {data, size}}); };
  config.handle_input_reset = [](void*) { print_row({"event", "input_reset"}); };
  check_status(vuora_open_desktop_with_options(&config, &options, &session));
}

void open_client(const vuora_session_config& common_config, const vuora_session_options& options) {
  vuora_client_config config{};
  config.session = common_config;
  config.handle_cursor = [](void*, const uint8_t* data, size_t size) {
    print_row({"received", "cursor", {data, size}});
  };
  config.handle_input_unconfirmed = [](void*, uint64_t first_index, uint64_t event_count) {
    for (uint64_t offset = 0; offset < event_count; ++offset) {
      print_row({.action = "event", .stream = "unconfirmed", .index = first_index + offset});
    }
  };
  check_status(vuora_open_client_with_options(&config, &options, &session));
}

void open_session() {
  const std::string token = get_setting("token"), secret = get_setting("secret");
  std::vector<std::string> addresses;
  std::istringstream address_list(get_setting("addresses"));
  for (std::string address; address_list >> address;) addresses.push_back(address);
  std::vector<const char*> address_pointers;
  for (const std::string& address : addresses) address_pointers.push_back(address.c_str());
  vuora_session_config config{};
  config.token = token.c_str();
  config.gateway_addresses = address_pointers.data();
  config.gateway_count = addresses.size();
  config.handle_event = [](void*, const vuora_session_event* event) {
    if (event->state == VUORA_STATE_ACTIVE) gateway_id = event->gateway_id, epoch = event->epoch;
    print_row({.action = "event", .stream = "state", .label = event->cause, .value = event->state});
  };
  (kIsDesktop ? open_desktop : open_client)(config, make_options(secret));
}

// Only the main thread uses it.
class Workload {
 public:
  void run_tick(int64_t time_ns, bool is_idle) {
    for (uint32_t monitor_id = 0; kIsDesktop && monitor_id < kMonitorCount; ++monitor_id) {
      submit_frame(monitor_id, time_ns, is_idle);
    }
    if (kHasMessages && !kIsObserver) {
      for (const auto& [channel, stream] : kChannels) read_channel(channel, stream);
    }
    if (kHasMessages && !is_idle) {
      send_message({"sent", "audio"}, 120,
                   [](ByteView bytes, Row&) { return vuora_send_audio(session, bytes.data(), bytes.size()); });
      kIsDesktop ? send_cursor() : send_input_and_camera();
      if (tick_count_ % 10 == 0) write_channel();
    }
    ++tick_count_;
  }

 private:
  // A payload starts with its sender's instance and its sequence number among the stream's accepted messages.
  void send_message(Row row, size_t size, auto send) {
    const std::array header{kInstance, sequences_[row.stream]};
    Bytes bytes((size + 7) / 8 * 8);
    for (size_t offset = 0; offset < bytes.size(); offset += 8) {
      const uint64_t word = random_();
      std::memcpy(&bytes[offset], &word, sizeof word);
    }
    std::memcpy(bytes.data(), header.data(), sizeof header);
    row.bytes = ByteView(bytes).first(size);
    if (!check_status(send(row.bytes, row))) return;
    print_row(row);
    ++sequences_[row.stream];
  }

  void submit_frame(uint32_t monitor_id, int64_t capture_ns, bool is_static) {
    std::unique_lock lock(grant_mutex);
    const auto grant = std::exchange(grants[monitor_id], std::nullopt);
    lock.unlock();
    std::optional<uint64_t>& last_index = last_indexes_[monitor_id];
    // Each further monitor changes for 2 s in every 4.
    is_static |= monitor_id > 0 && (tick_count_ / (2 * kTicksPerSecond) + monitor_id) % 2 == 0;
    if (!grant && (is_static || !last_index)) return;
    const bool has_reference = grant && grant->has_reference;
    const bool is_keyframe = grant ? !has_reference : kKeyframeInterval > 0 && tick_count_ % kKeyframeInterval == 0;
    const double bytes_per_rate = 1.0 / 8 / kTicksPerSecond / kMonitorCount;
    double size = kVideoBitsPerSecond * bytes_per_rate * std::uniform_real_distribution(0.5, 1.5)(random_);
    if (is_keyframe) size = kKeyframeBytes;
    if (!kIgnoresTargets) size = std::min(size, grant ? grant->byte_budget : target_bits_per_second * bytes_per_rate);
    const uint64_t reference_index = has_reference ? grant->reference_index : last_index.value_or(0);
    const Row row{"sent",      "video",    {},        "", 0, static_cast<int64_t>(reference_index),
                  is_keyframe, monitor_id, capture_ns};
    send_message(row, std::max(static_cast<size_t>(size), kMinFrameSize), [&](ByteView bytes, Row& sent_row) {
      const vuora_frame frame{bytes.data(), bytes.size(), capture_ns, is_keyframe, has_reference, reference_index};
      const vuora_status status = vuora_submit_monitor_frame(session, monitor_id, &frame, &sent_row.index);
      last_index = sent_row.index;
      return status;
    });
  }

  void send_cursor() {
    if (tick_count_ % 2 == 0) {
      send_message({"sent", "cursor"}, 16,
                   [](ByteView bytes, Row&) { return vuora_send_cursor(session, bytes.data(), bytes.size()); });
    }
    if (tick_count_ % (3 * kTicksPerSecond) == 0) {
      send_message({"sent", "cursor_shape"}, 4100,
                   [](ByteView bytes, Row&) { return vuora_set_cursor_shape(session, bytes.data(), bytes.size()); });
    }
  }

  void send_input_and_camera() {
    if (kIsObserver && tick_count_ % (4 * kTicksPerSecond) == 0) {
      check_status(vuora_request_input(session, tick_count_ / (4 * kTicksPerSecond) % 2 == 1));
    }
    if (tick_count_ % 2 == 0) {
      send_message({"sent", "input"}, tick_count_ % 50 == 0 ? 900 : 16, [](ByteView bytes, Row& row) {
        return vuora_send_input(session, bytes.data(), bytes.size(), &row.index);
      });
    }
    vuora_camera_target target{sizeof target, 0, 0};
    if (tick_count_ % 3 != 0 || !check_status(vuora_get_camera_target(session, &target))) return;
    if (target.bits_per_second == 0) return;
    const bool is_keyframe = target.keyframe_budget > 0;
    const size_t size = is_keyframe ? target.keyframe_budget : target.bits_per_second * 3 / 8 / kTicksPerSecond;
    send_message({.action = "sent", .stream = "camera", .is_keyframe = is_keyframe},
                 std::clamp<size_t>(size, kMinFrameSize, 3000), [&](ByteView bytes, Row& row) {
                   const vuora_frame frame{bytes.data(), bytes.size(), row.time_ns, is_keyframe, false, 0};
                   const vuora_status status = vuora_submit_camera_frame(session, &frame, &row.index);
                   row.value = static_cast<int64_t>(row.index) - 1;
                   return status;
                 });
  }

  void write_channel() {
    const auto [channel, stream] = kChannels[random_() % kChannels.size()];
    size_t backlog = 0;
    if (vuora_get_channel_backlog(session, channel, &backlog) == VUORA_OK && backlog > kMaxBacklog) return;
    send_message({"sent", stream}, kBlockSize, [&](ByteView bytes, Row&) {
      return vuora_write_channel(session, channel, bytes.data(), bytes.size(), nullptr);
    });
  }

  void read_channel(uint32_t channel, const char* stream) {
    for (Bytes& block = partial_blocks_[channel];;) {
      std::array<uint8_t, kBlockSize> buffer{};
      size_t size = 0;
      const vuora_status status = vuora_read_channel(session, channel, buffer.data(), kBlockSize - block.size(), &size);
      if (status == VUORA_ERROR_CHANNEL_RESET) print_row({"event", "channel_reset"});
      if (!check_status(status) || size == 0) return;
      block.insert(block.end(), buffer.begin(), buffer.begin() + size);
      if (block.size() == kBlockSize) print_row({"received", stream, std::exchange(block, {})});
    }
  }

  std::mt19937_64 random_{kInstance};
  uint64_t tick_count_ = 0;
  std::map<std::string, uint32_t> sequences_;
  std::map<uint32_t, Bytes> partial_blocks_;
  std::array<std::optional<uint64_t>, VUORA_MAX_MONITOR_COUNT> last_indexes_;
};

}  // namespace

int main() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  open_session();
  Workload workload;
  bool is_idle = false;
  for (int64_t tick_ns = vuora_get_time_ns();;) {
    const timespec timeout{0, std::max<int64_t>(tick_ns - vuora_get_time_ns(), 0)};
    const int signal_number = sigtimedwait(&signals, nullptr, &timeout);
    if (signal_number == SIGTERM) break;
    is_idle |= signal_number == SIGUSR1;
    if (const int64_t lateness_ns = vuora_get_time_ns() - tick_ns; lateness_ns >= 0) {
      tick_ns += lateness_ns / kTickNs * kTickNs;
      if (has_started) workload.run_tick(tick_ns, is_idle);
      tick_ns += kTickNs;
    }
  }
  check_status(vuora_destroy_session(session));
}
