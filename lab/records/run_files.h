#pragma once

// Which files of a directory belong to a run, and whether they are intact.

#include <filesystem>
#include <map>
#include <string>
#include <vector>

namespace vuora {

inline constexpr std::string_view kInputsDirectoryName = "inputs";

/// The checksum of each file, by its path in the run directory.
using RunManifest = std::map<std::string, std::string>;

/// Returns the relative paths that a run could have written in the top-level entry `entry_name`. Follows no symbolic
/// link. Each directory comes after its contents.
[[nodiscard]] std::vector<std::string> list_run_paths(const std::filesystem::path& run_directory,
                                                      std::string_view entry_name);

/// Returns the run's files in the top-level directory `entry_name`.
[[nodiscard]] RunManifest compute_manifest(const std::filesystem::path& run_directory, std::string_view entry_name);

/// Throws InputError unless the run's files in the top-level directory `entry_name` are exactly those in `expected`.
void verify_manifest(const std::filesystem::path& run_directory, std::string_view entry_name,
                     const RunManifest& expected);

/// Removes a file, or a directory if it is empty.
void remove_unless_occupied(const std::filesystem::path& path);

}  // namespace vuora
