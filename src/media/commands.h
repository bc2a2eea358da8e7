#pragma once

// The subcommands of vuora-media. The path "-" is standard input or output.

#include "media/media_session.h"

namespace vuora {

/// Plays a clip in real time from the first grant, then closes the session.
void send_clip(const SessionOptions& options, const std::string& input_path);
/// Writes each decodable frame as an Annex B stream, until the session closes.
void receive_clip(const SessionOptions& options, const std::string& output_path);
/// Converts a clip to the frame file that the scenario key `video` plays.
void split_clip(const std::string& input_path, const std::string& output_path);

/// Streams an X display as H.264, and applies the viewer's input to it.
void send_display(const SessionOptions& options, const std::string& display_name, int frame_rate);
/// Shows an H.264 stream in a window, and sends the window's keys and pointer.
void view_display(const SessionOptions& options, bool shows_late_frames);

}  // namespace vuora
