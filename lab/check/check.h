#pragma once

#include <filesystem>
#include <iosfwd>
#include <string>
#include <vector>

namespace vuora {

inline constexpr int kExitPromiseBroken = 1;
inline constexpr int kExitRunInvalid = 3;

struct CheckResult {
  int exit_code = 0;                  // 0 if every promise holds.
  std::vector<std::string> failures;  // One line for each broken clause, and for each reason why the run is invalid.
};

/// Checks the five promises from a finished run's records, prints the results to `output` and writes summary.json.
/// Throws InputError if `run_directory` holds no run, or a damaged one.
CheckResult check_run(const std::filesystem::path& run_directory, std::ostream& output);

}  // namespace vuora
