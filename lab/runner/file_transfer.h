#pragma once

#include <filesystem>

#include "lab/runner/host_group.h"

namespace vuora {

/// Copies every host's tables, logs and video into host 0's run directory. Replaces no file there.
void gather_run_files(HostGroup& hosts, const std::filesystem::path& run_directory);

}  // namespace vuora
