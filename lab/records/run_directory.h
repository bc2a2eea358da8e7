#pragma once

#include <filesystem>

#include "lab/records/run_files.h"
#include "lab/scenario/scenario.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

VUORA_ENUM(RunKind, real, simulated);

// What a run may create in its directory, besides its tables and its copy of the scenario.
inline constexpr std::string_view kNodesDirectoryName = "nodes";  // Configuration, keys, ledgers, archive and services.
inline constexpr std::string_view kLogsDirectoryName = "logs";
inline constexpr std::string_view kVideoDirectoryName = "video";
inline constexpr std::string_view kSummaryFileName = "summary.json";
inline constexpr std::string_view kReportFileName = "report.html";

/// A status file of version 1 has no `version` key and no manifest.
inline constexpr std::int64_t kRunStatusVersion = 2;

struct RunStatus {
  std::int64_t version = kRunStatusVersion;
  RunKind kind = RunKind::real;
  std::string scenario_name;  // The original scenario's file name.
  bool is_finished = false;
  /// The files that the run wrote outside nodes/. Empty until it finishes.
  RunManifest manifest;
};

/// Creates `run_directory`, and excludes other runs from it for as long as the result lasts. Throws InputError if
/// another run is using it.
[[nodiscard]] FileDescriptor lock_run_directory(const std::filesystem::path& run_directory);

/// Validates the scenario and copies it, with its traces, into `run_directory`, which then stands alone.
/// Replaces an earlier run there. Throws InputError if the directory holds anything else that it would overwrite.
Scenario create_run_directory(const std::filesystem::path& scenario_path, const std::filesystem::path& run_directory,
                              RunKind kind);

/// Marks the run as finished, and records its manifest. The checker refuses a run without this mark as invalid.
void finish_run_directory(const std::filesystem::path& run_directory);

/// Removes the files of the run in `run_directory`, and keeps all others.
void remove_run(const std::filesystem::path& run_directory);

/// Throws InputError if `run_directory` holds no run, or if its inputs or tables differ from its manifest.
[[nodiscard]] RunStatus read_run_status(const std::filesystem::path& run_directory);

[[nodiscard]] std::filesystem::path get_run_scenario_path(const std::filesystem::path& run_directory);
[[nodiscard]] Scenario load_run_scenario(const std::filesystem::path& run_directory);

}  // namespace vuora
