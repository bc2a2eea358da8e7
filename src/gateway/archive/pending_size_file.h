#pragma once

// A file beside the log with the durable size of each segment that the archive lacks. A truncated or deleted segment
// would otherwise look like one whose last write was interrupted, or like none at all.

#include <filesystem>

#include "core/ledger/archive.h"

namespace vuora {

/// Returns no sizes if the file is missing, damaged or unreadable.
[[nodiscard]] WatermarkSizes read_pending_sizes(const std::filesystem::path& ledger_directory);
/// Throws std::system_error on failure.
void write_pending_sizes(const std::filesystem::path& ledger_directory, const WatermarkSizes& sizes);

}  // namespace vuora
