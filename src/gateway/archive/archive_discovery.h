#pragma once

// Releases up to 0.2.0 do not record their archive's location in the data directory. This finds their SQLite files.

#include <filesystem>
#include <vector>

#include "core/protocol/types.h"

namespace vuora {

/// Returns the canonical paths of the SQLite files, other than `archive`, to which the data directory's gateway has
/// uploaded. It searches the data directory, its parent, the directory of `archive`, and every directory in which a
/// gateway has had an archive since the host booted. It skips what it cannot read.
[[nodiscard]] std::vector<std::string> discover_sqlite_archives(GatewayId gateway_id,
                                                                const std::filesystem::path& data_directory,
                                                                const std::string& archive);

}  // namespace vuora
