#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace vuora {

/// Simulates and checks the fault case of `seed` in `run_directory`. Returns a line for each failure.
[[nodiscard]] std::vector<std::string> run_fault_case(std::uint64_t seed, const std::filesystem::path& run_directory);

struct FaultSearchConfig {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1'000;
  std::size_t job_count = 1;
  std::filesystem::path output_directory;
  bool keeps_passing_runs = false;
};

struct FaultSearchResult {
  std::set<std::uint64_t> failing_seeds;
  std::map<std::string_view, std::set<std::uint64_t>> seeds_by_clause;  // A crash or an error counts as "error".
};

/// Runs each seed in a child process, so that a crash or an endless loop is reported as that seed's failure.
/// Prints the failures, and keeps their runs as `output_directory/seed-N`.
/// The calling process must have one thread and no other children.
[[nodiscard]] FaultSearchResult search_faults(const FaultSearchConfig& config);

}  // namespace vuora
