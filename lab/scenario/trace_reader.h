#pragma once

// Both functions throw InputError with the file, line and cause. docs/scenarios.md lists the accepted forms.

#include "lab/scenario/scenario.h"

namespace vuora {

/// Reads the columns timestamp_us, size_bytes and keyframe, or ffprobe's packet list.
[[nodiscard]] FrameTrace read_frame_trace(const std::filesystem::path& path);

/// Reads the columns time_ms and capacity_kbps.
[[nodiscard]] CapacityTrace read_capacity_trace(const std::filesystem::path& path);

[[nodiscard]] WireRate compute_mean_capacity(const CapacityTrace& trace);

}  // namespace vuora
