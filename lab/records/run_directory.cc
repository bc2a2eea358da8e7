#include "lab/records/run_directory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <toml++/toml.h>

#include <map>
#include <sstream>
#include <thread>

#include "core/base/error.h"
#include "lab/records/frame_file.h"
#include "lab/records/table_part.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/text/text_file.h"
#include "platform/text/toml_table.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStatusFileName = "vuora-run.toml";
/// The cleanup process of an interrupted run holds the lock for less than this.
constexpr Duration kLockTimeout = 1s;
constexpr std::string_view kStagingDirectoryName = "inputs.new";
constexpr std::string_view kScenarioFileName = "scenario.toml";
constexpr std::array kRunEntryNames{kInputsDirectoryName, kTablesDirectoryName, kNodesDirectoryName, kLogsDirectoryName,
                                    kVideoDirectoryName,  kSummaryFileName,     kReportFileName};

void write_toml_file(const fs::path& path, const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::none) << '\n';
  write_text_file(path, text.str());
}

void write_run_status(const fs::path& run_directory, const RunStatus& status) {
  toml::array files;
  for (const auto& [path, checksum] : status.manifest) files.push_back(toml::table{{"path", path}, {"xxh3", checksum}});
  write_toml_file(run_directory / kStatusFileName, toml::table{{"version", status.version},
                                                               {"kind", get_enum_name(status.kind)},
                                                               {"scenario_name", status.scenario_name},
                                                               {"finished", status.is_finished},
                                                               {"files", std::move(files)}});
}

RunStatus parse_run_status(const fs::path& run_directory) {
  if (!fs::exists(run_directory / kStatusFileName)) {
    throw InputError(fmt::format("{} is not an output directory of `vuora run` or `vuora simulate`: it has no {}",
                                 run_directory.string(), kStatusFileName));
  }
  TomlTable table = TomlTable::parse_file(run_directory / kStatusFileName);
  RunStatus status{.version = table.read_integer("version", 1, kRunStatusVersion).value_or(1),
                   .kind = table.read_enum<RunKind>("kind").value_or(RunKind::real),
                   .scenario_name = table.read_string("scenario_name").value_or(""),
                   .is_finished = table.read_boolean("finished").value_or(false)};
  for (TomlTable& file : table.read_tables("files")) {
    status.manifest[file.read_string("path").value_or("")] = file.read_string("xxh3").value_or("");
  }
  if (status.version > 1 && status.is_finished && status.manifest.empty()) {
    throw InputError(fmt::format("the run is damaged: {} lists no files", (run_directory / kStatusFileName).string()));
  }
  return status;
}

/// Copies a scenario and the files that it names into one directory, and points the copy at those files.
class ScenarioCopier {
 public:
  ScenarioCopier(fs::path scenario_path, fs::path output_directory)
      : scenario_path_(std::move(scenario_path)), output_directory_(std::move(output_directory)) {}

  void copy_scenario() {
    toml::table root = toml::parse(read_text_file(scenario_path_));
    for (const std::string_view key : {"groups", "events"}) {
      if (toml::array* tables = root[key].as_array()) {
        for (toml::node& table : *tables) copy_named_files(*table.as_table());
      }
    }
    write_toml_file(output_directory_ / kScenarioFileName, root);
  }

 private:
  void copy_named_files(toml::table& table) {
    for (const std::string_view key : {"trace", "video", "capacity_trace", "link.capacity_trace"}) {
      auto* value = table.at_path(key).as_string();
      if (value == nullptr) continue;
      const fs::path source = scenario_path_.parent_path() / value->get();
      const std::string unique_name = fmt::format("{}-{}", copy_names_.size(), source.filename().string());
      const auto [entry, is_new] = copy_names_.emplace(source, unique_name);
      if (is_new) fs::copy_file(source, output_directory_ / unique_name);
      if (is_new && key == "video") create_frame_file(source, get_frame_file_path(output_directory_ / unique_name));
      *value = entry->second;
    }
  }

  fs::path scenario_path_;
  fs::path output_directory_;
  std::map<fs::path, std::string> copy_names_;
};

void reject_foreign_entry(const fs::path& path) {
  if (!fs::exists(fs::symlink_status(path))) return;
  throw InputError(
      fmt::format("{} exists and is not from an earlier run; choose another output directory", path.string()));
}

/// Returns whether the file at `path`, which list_run_paths returned, is from the run with `status`.
bool is_from_run(const fs::path& run_directory, const RunStatus& status, const std::string& path) {
  // `check` and `report` write these two after the manifest. A failed write leaves them empty.
  if (path == kSummaryFileName || path == kReportFileName) {
    const std::string text = read_file(run_directory / path);
    return text.empty() || text.starts_with("{\n  \"scenario\": ") ||
           text.find("<title>Vuora report: ") != std::string::npos;
  }
  // The gateways' files and the archive can be used after the run, so the manifest omits them.
  if (!status.manifest.empty() && !path.starts_with(kNodesDirectoryName)) return status.manifest.contains(path);
  return status.kind == RunKind::real ||
         !(path.starts_with(kNodesDirectoryName) || path.starts_with(kLogsDirectoryName));
}

/// Throws InputError for anything that a new run could overwrite, and that is not from the earlier one.
void reject_foreign_files(const fs::path& run_directory) {
  const RunStatus status = parse_run_status(run_directory);
  for (const std::string_view name : kRunEntryNames) {
    for (const std::string& path : list_run_paths(run_directory, name)) {
      if (fs::is_directory(fs::symlink_status(run_directory / path))) continue;
      if (!is_from_run(run_directory, status, path)) reject_foreign_entry(run_directory / path);
    }
  }
}

void remove_run_entry(const fs::path& run_directory, std::string_view name) {
  for (const std::string& path : list_run_paths(run_directory, name)) remove_unless_occupied(run_directory / path);
}

}  // namespace

FileDescriptor lock_run_directory(const fs::path& run_directory) {
  std::error_code error;
  fs::create_directories(run_directory, error);
  if (error) throw InputError(fmt::format("cannot create {}: {}", run_directory.string(), error.message()));
  const std::string operation = "cannot lock " + run_directory.string();
  FileDescriptor lock = open_file(run_directory, O_RDONLY, operation);
  const Timestamp deadline = get_monotonic_time() + kLockTimeout;
  while (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    check_system_call(errno == EWOULDBLOCK ? 0 : -1, operation);
    if (get_monotonic_time() > deadline) throw InputError(run_directory.string() + " is in use by another run");
    std::this_thread::sleep_for(20ms);
  }
  return lock;
}

Scenario create_run_directory(const fs::path& scenario_path, const fs::path& run_directory, RunKind kind) {
  std::ignore = load_scenario(scenario_path);  // Its errors name the user's files, and precede any change.
  const fs::path staging_directory = run_directory / kStagingDirectoryName;
  fs::create_directories(run_directory);
  const RunStatus status{.kind = kind, .scenario_name = scenario_path.filename()};
  if (!fs::exists(run_directory / kStatusFileName)) {
    for (const std::string_view name : kRunEntryNames) reject_foreign_entry(run_directory / name);
    reject_foreign_entry(staging_directory);
    write_run_status(run_directory, status);
  }
  reject_foreign_files(run_directory);

  // The copy precedes the removal, because it can fail, and `scenario_path` may be the earlier run's own copy.
  remove_run_entry(run_directory, kStagingDirectoryName);
  fs::create_directory(staging_directory);
  ScenarioCopier(scenario_path, staging_directory).copy_scenario();
  write_run_status(run_directory, {.kind = parse_run_status(run_directory).kind});
  for (const std::string_view name : kRunEntryNames) remove_run_entry(run_directory, name);
  write_run_status(run_directory, status);
  fs::create_directory(run_directory / kInputsDirectoryName);
  for (const std::string& path : list_run_paths(run_directory, kStagingDirectoryName)) {
    if (path == kStagingDirectoryName) continue;
    fs::rename(run_directory / path, run_directory / kInputsDirectoryName / fs::path(path).filename());
  }
  remove_unless_occupied(staging_directory);
  return load_run_scenario(run_directory);
}

void finish_run_directory(const fs::path& run_directory) {
  RunStatus status = parse_run_status(run_directory);
  status.is_finished = true;
  for (const std::string_view name :
       {kInputsDirectoryName, kTablesDirectoryName, kLogsDirectoryName, kVideoDirectoryName}) {
    status.manifest.merge(compute_manifest(run_directory, name));
  }
  write_run_status(run_directory, status);
}

void remove_run(const fs::path& run_directory) {
  reject_foreign_files(run_directory);
  for (const std::string_view name : kRunEntryNames) remove_run_entry(run_directory, name);
  fs::remove(run_directory / kStatusFileName);
}

RunStatus read_run_status(const fs::path& run_directory) {
  RunStatus status = parse_run_status(run_directory);
  if (status.manifest.empty()) return status;
  verify_manifest(run_directory, kInputsDirectoryName, status.manifest);
  verify_manifest(run_directory, kTablesDirectoryName, status.manifest);
  return status;
}

fs::path get_run_scenario_path(const fs::path& run_directory) {
  return run_directory / kInputsDirectoryName / kScenarioFileName;
}

Scenario load_run_scenario(const fs::path& run_directory) {
  return load_scenario(get_run_scenario_path(run_directory));
}

}  // namespace vuora
