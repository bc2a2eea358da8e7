// One end of a session, on the C API. Times are in seconds on the monotonic clock, and $VUORA_TOKEN has the token.
//
// Usage: stream_end client ADDRESS START_TIME END_TIME
//        stream_end desktop ADDRESS START_TIME END_TIME STATIC_TIME FRAME_RATE MAX_BITS_PER_SECOND
// The client prints "index,time,outcome" for each frame, and the desktop "index,tick_index,time,size,rate_target".
#include <vuora/vuora.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cinttypes>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <string>
#include <thread>
#include <vector>

namespace {

/// Frames that are already in the encoder's pipeline when a rate target or a grant arrives.
constexpr std::size_t kPipelineFrameCount = 3;
/// After the pipeline, the output rate approaches a new target exponentially. See journal/webrtc-comparison.md.
constexpr double kRateTimeConstantSeconds = 0.1;
/// The size of a keyframe over that of a delta frame, if the grant's budget allows it.
constexpr double kKeyframeSizeRatio = 5;
/// About the size of a 1080p H.264 frame in which every macroblock is skipped.
constexpr double kMinFrameSize = 100;

struct Content {
  double start_time;
  double end_time;
  double static_time;  ///< The screen does not change from this time on.
  double frame_rate;
  double max_bit_rate;
};

struct Feedback {
  double target_bit_rate = 0;
  double keyframe_budget = 0;  ///< 0 without a grant.
};

std::atomic<double> newest_target_bit_rate;
std::atomic<double> pending_keyframe_budget;

double get_time() { return static_cast<double>(vuora_get_time_ns()) / 1e9; }

void sleep_until(double time) { std::this_thread::sleep_for(std::chrono::duration<double>(time - get_time())); }

void check_status(vuora_status status) {
  if (status == VUORA_OK) return;
  std::fprintf(stderr, "stream_end: %s\n", vuora_get_last_error());
  std::quick_exit(1);
}

void print_event(void* /*user_data*/, const vuora_session_event* event) {
  std::fprintf(stderr, "%.6f state %d gateway %u %s\n", get_time(), event->state, event->gateway_id, event->cause);
}

void print_outcome(void* /*user_data*/, const vuora_frame_outcome* outcome) {
  const char* name = outcome->loss_reason != nullptr ? outcome->loss_reason : "shown";
  std::printf("%" PRIu64 ",%.6f,%s\n", outcome->index, get_time(), name);
}

void store_rate_target(void* /*user_data*/, std::uint64_t bits_per_second) {
  newest_target_bit_rate = static_cast<double>(bits_per_second);
}

void store_grant(void* /*user_data*/, const vuora_keyframe_grant* grant) {
  pending_keyframe_budget = static_cast<double>(grant->byte_budget);
}

void submit_frames(vuora_session* session, const Content& content) {
  const std::vector<std::uint8_t> payload(VUORA_MAX_FRAME_SIZE);
  const double rate_gain = 1 - std::exp(-1 / (kRateTimeConstantSeconds * content.frame_rate));
  std::deque<Feedback> pipeline;
  double bit_rate = 0;
  for (int tick_index = 0; tick_index < (content.end_time - content.start_time) * content.frame_rate; ++tick_index) {
    const double tick_time = content.start_time + (tick_index / content.frame_rate);
    sleep_until(tick_time);
    const double keyframe_budget = pending_keyframe_budget.exchange(0);
    const Feedback newest{.target_bit_rate = newest_target_bit_rate, .keyframe_budget = keyframe_budget};
    if (pipeline.empty()) {  // The first grant starts the capture, and is answered at once.
      if (keyframe_budget == 0) continue;
      bit_rate = std::min(newest.target_bit_rate, content.max_bit_rate);
      pipeline.assign(kPipelineFrameCount, {.target_bit_rate = newest.target_bit_rate});
      pipeline.push_front(newest);
    } else {
      pipeline.push_back(newest);
    }
    const Feedback due = pipeline.front();
    pipeline.pop_front();
    bit_rate += rate_gain * (std::min(due.target_bit_rate, content.max_bit_rate) - bit_rate);

    const bool is_keyframe = due.keyframe_budget > 0;
    const double delta_size = std::max(kMinFrameSize, bit_rate / 8 / content.frame_rate);
    double size = tick_time < content.static_time ? delta_size : 0;
    if (is_keyframe) size = std::min(due.keyframe_budget, kKeyframeSizeRatio * delta_size);
    vuora_frame frame{};
    frame.data = payload.data();
    frame.size = static_cast<std::size_t>(std::lround(size));
    frame.is_keyframe = is_keyframe;
    const double submit_time = get_time();
    std::uint64_t index = 0;
    check_status(vuora_submit_frame(session, &frame, &index));
    std::printf("%" PRIu64 ",%d,%.6f,%zu,%.0f\n", index, tick_index, submit_time, frame.size, newest.target_bit_rate);
  }
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv, argv + argc);
  const bool is_desktop = argc == 8 && arguments[1] == "desktop";
  if (!is_desktop && (argc != 5 || arguments[1] != "client")) {
    std::fputs("usage: stream_end client|desktop ADDRESS START_TIME END_TIME", stderr);
    std::fputs(" [STATIC_TIME FRAME_RATE MAX_BITS_PER_SECOND]\n", stderr);
    return 2;
  }
  const auto parse_argument = [&](std::size_t index) { return std::stod(arguments[index]); };
  vuora_session_config session_config{};
  session_config.token = std::getenv("VUORA_TOKEN");
  session_config.gateway_addresses = &argv[2];
  session_config.gateway_count = 1;
  session_config.handle_event = print_event;
  vuora_session* session = nullptr;
  sleep_until(parse_argument(3));
  if (is_desktop) {
    const Content content{.start_time = parse_argument(3),
                          .end_time = parse_argument(4),
                          .static_time = parse_argument(5),
                          .frame_rate = parse_argument(6),
                          .max_bit_rate = parse_argument(7)};
    newest_target_bit_rate = content.max_bit_rate;
    vuora_desktop_config config{};
    config.session = session_config;
    config.handle_rate_target = store_rate_target;
    config.handle_keyframe_grant = store_grant;
    check_status(vuora_open_desktop(&config, &session));
    submit_frames(session, content);
  } else {
    vuora_client_config config{};
    config.session = session_config;
    config.handle_frame = print_outcome;
    check_status(vuora_open_client(&config, &session));
    sleep_until(parse_argument(4));
    vuora_statistics statistics{};
    check_status(vuora_get_statistics(session, &statistics));
    if (!statistics.has_standby) std::fputs("warning: the client has no standby\n", stderr);
    if (statistics.is_tunnelled) std::fputs("warning: the client receives over TCP\n", stderr);
  }
  check_status(vuora_destroy_session(session));
}
