#pragma once

#include <filesystem>

namespace vuora {

/// Returns the path of the frame file beside a run directory's copy of a clip.
[[nodiscard]] inline std::filesystem::path get_frame_file_path(std::filesystem::path video_path) {
  return video_path += ".frames";
}

/// Runs `vuora-media split` from this program's directory, so that this program links no media library.
/// Throws InputError if it is missing or refuses the clip.
void create_frame_file(const std::filesystem::path& video_path, const std::filesystem::path& output_path);

}  // namespace vuora
