#include <cstdio>
#include <cstring>
#include <system_error>

#include "core/base/error.h"
#include "core/protocol/codec.h"
#include "media/clip_reader.h"
#include "media/commands.h"
#include "media/receiving_session.h"
#include "media/sending_session.h"

namespace vuora {
namespace {

/// Lets the last frame use its whole 250 ms deadline before the session closes.
constexpr Duration kCloseDelay = 500ms;
/// If the input stalls for longer, the schedule moves, so that the frames that follow are not sent in one burst.
constexpr Duration kMaxScheduleLag = 100ms;

class OutputFile {
 public:
  explicit OutputFile(const std::string& path)
      : error_prefix_("cannot write " + path),
        file_(path == "-" ? stdout : std::fopen(path.c_str(), "wb"), std::fclose) {
    if (!file_) throw InputError(error_prefix_ + ": " + std::strerror(errno));
  }

  void write_bytes(ByteView bytes) {
    if (std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) != bytes.size() || std::fflush(file_.get()) != 0) {
      throw std::system_error(errno, std::generic_category(), error_prefix_);
    }
  }

 private:
  std::string error_prefix_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
};

}  // namespace

void send_clip(const SessionOptions& options, const std::string& input_path) {
  ClipReader reader(input_path);
  std::optional<ClipFrame> frame = reader.read_frame();
  SendingSession session(options, /*obeys_targets=*/false, nullptr);
  session.wait_for_first_grant();
  ByteVector keyframe_storage;
  bool needs_keyframe = false;
  for (Timestamp send_time = get_session_time(); frame; frame = reader.read_frame()) {
    send_time = std::max(send_time + frame->interval, get_session_time() - kMaxScheduleLag);
    if (!session.sleep_until(send_time)) break;
    if (session.take_grant() || needs_keyframe) {
      frame = convert_to_keyframe(*frame, keyframe_storage);
      needs_keyframe = frame->type != ClipFrameType::keyframe;
    }
    session.submit_frame(frame->payload, frame->type == ClipFrameType::keyframe, get_session_time());
  }
  session.sleep_until(get_session_time() + kCloseDelay);
  session.finish_session();
}

void receive_clip(const SessionOptions& options, const std::string& output_path) {
  ReceivingSession session(options);  // First, so that an invalid option leaves an existing output file intact.
  OutputFile output(output_path);
  const auto write_frames = [&](Duration timeout) {
    for (const DecodableFrame& frame : session.take_frames(timeout)) output.write_bytes(frame.payload);
  };
  while (session.is_running()) write_frames(MediaSession::kPollInterval);
  write_frames(0s);
  session.finish_session();
}

void split_clip(const std::string& input_path, const std::string& output_path) {
  ClipReader reader(input_path);
  OutputFile output(output_path);
  Encoder encoder;
  while (const std::optional<ClipFrame> frame = reader.read_frame()) output.write_bytes(encoder.encode_message(*frame));
}

}  // namespace vuora
