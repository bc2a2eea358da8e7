#include "media/video_input.h"

#include <csignal>

#include "core/base/error.h"
#include "core/base/time.h"

namespace vuora {
namespace {

constexpr const char* kInputOptions =
    "protocol_whitelist=file,pipe"        // A playlist must not open network connections.
    ":framerate=60"                       // For a raw stream that states no rate.
    ":analyzeduration=1:fpsprobesize=0";  // Whatever probing reads ahead from a live pipe adds to the delay.
constexpr Duration kInterruptInterval = 20ms;

}  // namespace

VideoInput::VideoInput(const std::string& path) : error_prefix_("cannot read video from " + path) {
  AVDictionary* options = nullptr;
  av_dict_parse_string(&options, kInputOptions, "=", ":", 0);
  AVFormatContext* format = check_allocation(avformat_alloc_context());
  format->interrupt_callback = {[](void* self) -> int { return static_cast<VideoInput*>(self)->is_interrupted_; },
                                this};
  const int result = avformat_open_input(&format, (path == "-" ? "pipe:0" : "file:" + path).c_str(), nullptr, &options);
  av_dict_free(&options);
  check_av_call<InputError>(result, error_prefix_);
  format_.reset(format);
  check_av_call<InputError>(avformat_find_stream_info(format, nullptr), error_prefix_);
  const int index = av_find_best_stream(format, AVMEDIA_TYPE_VIDEO, -1, -1, nullptr, 0);
  stream_ = format->streams[check_av_call<InputError>(index, error_prefix_)];
}

bool VideoInput::read_packet(AVPacket& packet) {
  do {
    av_packet_unref(&packet);
    const int result = av_read_frame(format_.get(), &packet);
    if (is_interrupted_ || result == AVERROR_EOF) return false;
    check_av_call<InputError>(result, error_prefix_);
  } while (packet.stream_index != stream_->index || packet.size == 0);
  return true;
}

std::jthread VideoInput::interrupt_when(std::function<bool()> condition) {
  // Without SA_RESTART, the signal ends a blocked read, after which FFmpeg calls interrupt_callback.
  struct sigaction action{};
  action.sa_handler = [](int /*signal*/) {};
  ::sigaction(SIGURG, &action, nullptr);
  return std::jthread(
      [this, condition = std::move(condition), reading_thread = ::pthread_self()](const std::stop_token& stop_token) {
        for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kInterruptInterval)) {
          if (!condition()) continue;
          is_interrupted_ = true;
          ::pthread_kill(reading_thread, SIGURG);
        }
      });
}

}  // namespace vuora
