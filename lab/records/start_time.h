#pragma once

// The scenario's time 0 in a real run, on this host's monotonic clock. The runner sets it once every node is ready.

#include <filesystem>
#include <optional>

#include "core/base/time.h"

namespace vuora {

void publish_start_time(const std::filesystem::path& run_directory, Timestamp start_time);

/// Returns nothing before publish_start_time.
[[nodiscard]] std::optional<Timestamp> read_start_time(const std::filesystem::path& run_directory);

}  // namespace vuora
