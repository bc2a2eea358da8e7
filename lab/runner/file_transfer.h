#pragma once

#include <filesystem>

#include "lab/runner/host_group.h"
#include "lab/runner/runner.h"

namespace vuora {

/// Copies every host's tables, logs and video into host 0's run directory. After a divided check, the large tables
/// stay.
void gather_run_files(HostGroup& hosts, const std::filesystem::path& run_directory, CheckMode mode);

}  // namespace vuora
