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

struct DisplayOptions {
  std::string display_name;
  int frame_rate = 60;
  bool has_full_chroma = false;
  bool is_resizable = false;
  bool admits_observers = false;
  std::optional<std::string> camera_path;
};

struct ViewOptions {
  bool shows_late_frames = false;
  bool takes_input = false;
  std::optional<std::size_t> monitor_count;
  std::optional<std::string> camera_path;
};

/// Streams each monitor of an X display as H.264, and applies the viewer's input to it.
void send_display(const SessionOptions& session_options, const DisplayOptions& options);
/// Shows each monitor's H.264 stream in a window, and sends the windows' keys and pointer.
void view_display(const SessionOptions& session_options, const ViewOptions& options);
/// As an observer, writes the monitors and the sound to Matroska files, until the session closes.
void record_session(const SessionOptions& options, const std::string& output_path);

}  // namespace vuora
