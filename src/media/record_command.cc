#include "core/base/error.h"
#include "core/protocol/token.h"
#include "media/commands.h"
#include "media/receiving_session.h"
#include "media/recording.h"

namespace vuora {

void record_session(const SessionOptions& options, const std::string& output_path) {
  if (const auto token = parse_token(read_token(options.token_path)); token && !token->claims.observer) {
    throw InputError("--token-file must hold an observer's token, because the user's would replace the user");
  }
  Recording recording(output_path);
  ReceivingSession session(options, {.queues_audio = true});
  session.show_late_frames();  // They are as good as any other here, so they need no replacement.
  const auto add_packets = [&] {
    for (const AudioPacket& packet : session.take_audio_packets()) recording.add_audio(packet);
    for (DecodableFrame& frame : session.take_frames(0s)) recording.add_frame(std::move(frame));
  };
  while (session.sleep_until(get_session_time() + Recording::kPointerInterval)) {
    const Timestamp now = get_session_time();
    if (const auto position = session.take_cursor_position()) recording.add_pointer(*position, now);
    add_packets();
    recording.write_packets(now);
    for (const std::uint32_t monitor_id : recording.take_keyframe_requests()) session.request_keyframe(monitor_id);
  }
  const Timestamp end_time = get_session_time();
  session.stop_session();
  add_packets();
  recording.finish_recording(end_time);
  session.finish_session();
}

}  // namespace vuora
