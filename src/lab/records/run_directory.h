#pragma once

#include <filesystem>

#include "lab/scenario/scenario.h"

namespace vuora {

VUORA_ENUM(RunKind, real, simulated);

/// Validates the scenario and copies it, with its traces, into `run_directory`, which then stands alone.
/// Replaces an earlier run there. Throws InputError if the directory holds anything else that it would overwrite.
Scenario create_run_directory(const std::filesystem::path& scenario_path, const std::filesystem::path& run_directory,
                              RunKind kind);

/// Marks the run as finished. The checker refuses a run without this mark as invalid.
void finish_run_directory(const std::filesystem::path& run_directory);

[[nodiscard]] Scenario load_run_scenario(const std::filesystem::path& run_directory);

}  // namespace vuora
