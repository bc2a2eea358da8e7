#pragma once

// After a divided check, no host has all records. The first one keeps the results in their place.

#include "lab/check/analysis.h"

namespace vuora {

[[nodiscard]] bool has_stored_analysis(const std::filesystem::path& run_directory);

/// Stores all but `clauses`, `groups` and `recoveries`, whose figures the tables hold.
void store_analysis(const std::filesystem::path& run_directory, const RunAnalysis& analysis);

/// Throws InputError if the file is damaged, or of a later version.
[[nodiscard]] RunAnalysis load_stored_analysis(const std::filesystem::path& run_directory);

}  // namespace vuora
