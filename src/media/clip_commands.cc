#include <fmt/core.h>

#include "core/protocol/codec.h"
#include "media/clip_reader.h"
#include "media/commands.h"
#include "media/output_file.h"
#include "media/receiving_session.h"
#include "media/sending_session.h"

namespace vuora {
namespace {

/// Lets the last frame use its whole 250 ms deadline before the session closes.
constexpr Duration kCloseDelay = 500ms;
/// If the input stalls for longer, the schedule moves, so that the frames that follow are not sent in one burst.
constexpr Duration kMaxScheduleLag = 100ms;
/// After a signal, the reader of the output must take something within this time.
constexpr Duration kOutputTimeout = 5s;

void flush_output(OutputFile& output) {
  for (Timestamp deadline = kNever; output.get_queued_size() > 0;) {
    if (output.write_chunk(MediaSession::kPollInterval)) {
      deadline = kNever;
    } else if (get_session_time() > deadline) {
      throw std::runtime_error(
          fmt::format("the reader of --output did not take the last {} bytes", output.get_queued_size()));
    } else if (MediaSession::has_received_signal()) {
      deadline = std::min(deadline, get_session_time() + kOutputTimeout);
    }
  }
}

}  // namespace

void send_clip(const SessionOptions& options, const std::string& input_path) {
  ClipReader reader(input_path);
  std::optional<ClipFrame> frame = reader.read_frame();
  SendingSession session(options, {});
  std::jthread interrupter = reader.interrupt_when([&] { return !session.is_running(); });
  session.wait_for_first_grant();
  ByteVector keyframe_storage;
  bool needs_keyframe = false;
  for (Timestamp send_time = get_session_time(); frame; frame = reader.read_frame()) {
    send_time = std::max(send_time + frame->interval, get_session_time() - kMaxScheduleLag);
    if (!session.sleep_until(send_time)) break;
    if (session.take_grant(0) || needs_keyframe) {
      frame = convert_to_keyframe(*frame, keyframe_storage);
      needs_keyframe = frame->type != ClipFrameType::keyframe;
    }
    session.submit_frame(0, frame->payload, frame->type == ClipFrameType::keyframe, get_session_time());
  }
  interrupter = {};
  session.sleep_until(get_session_time() + kCloseDelay);
  session.finish_session();
}

void receive_clip(const SessionOptions& options, const std::string& output_path) {
  ReceivingSession session(options, {});  // First, so that an invalid option leaves an existing output file intact.
  OutputFile output(output_path, [] { return !MediaSession::has_received_signal(); });
  const auto queue_frames = [&](Duration timeout) {
    for (const DecodableFrame& frame : session.take_frames(timeout)) {
      if (frame.monitor_id == 0) output.queue_bytes(frame.payload);
    }
  };
  while (session.is_running()) {
    if (output.get_queued_size() == 0) {
      queue_frames(MediaSession::kPollInterval);
    } else {
      output.write_chunk(MediaSession::kPollInterval);
    }
  }
  session.stop_session();
  queue_frames(0s);
  flush_output(output);
  session.finish_session();
}

void split_clip(const std::string& input_path, const std::string& output_path) {
  ClipReader reader(input_path);
  OutputFile output(output_path, [] { return true; });
  Encoder encoder;
  while (const std::optional<ClipFrame> frame = reader.read_frame()) {
    output.queue_bytes(encoder.encode_message(*frame));
    flush_output(output);
  }
}

}  // namespace vuora
