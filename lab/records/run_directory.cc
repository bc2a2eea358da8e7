#include "lab/records/run_directory.h"

#include <fmt/core.h>
#include <toml++/toml.h>

#include <map>
#include <sstream>

#include "core/base/error.h"
#include "lab/records/frame_file.h"
#include "lab/records/table_part.h"
#include "platform/text/text_file.h"
#include "platform/text/toml_table.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStatusFileName = "vuora-run.toml";
constexpr std::string_view kInputsDirectoryName = "inputs";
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
  write_toml_file(run_directory / kStatusFileName, toml::table{{"kind", get_enum_name(status.kind)},
                                                               {"scenario_name", status.scenario_name},
                                                               {"finished", status.is_finished}});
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

}  // namespace

Scenario create_run_directory(const fs::path& scenario_path, const fs::path& run_directory, RunKind kind) {
  std::ignore = load_scenario(scenario_path);  // Its errors name the user's files, and precede any change.
  const fs::path staging_directory = run_directory / kStagingDirectoryName;
  std::error_code error;
  fs::create_directories(run_directory, error);
  if (error) throw InputError(fmt::format("cannot create {}: {}", run_directory.string(), error.message()));
  const RunStatus status{.kind = kind, .scenario_name = scenario_path.filename()};
  if (!fs::exists(run_directory / kStatusFileName)) {
    for (const std::string_view name : kRunEntryNames) reject_foreign_entry(run_directory / name);
    reject_foreign_entry(staging_directory);
    write_run_status(run_directory, status);
  }

  // The copy precedes the removal, because it can fail, and `scenario_path` may be the earlier run's own copy.
  fs::remove_all(staging_directory);
  fs::create_directory(staging_directory);
  ScenarioCopier(scenario_path, staging_directory).copy_scenario();
  write_run_status(run_directory, status);
  for (const std::string_view name : kRunEntryNames) fs::remove_all(run_directory / name);
  fs::rename(staging_directory, run_directory / kInputsDirectoryName);
  return load_run_scenario(run_directory);
}

void finish_run_directory(const fs::path& run_directory) {
  RunStatus status = read_run_status(run_directory);
  status.is_finished = true;
  write_run_status(run_directory, status);
}

RunStatus read_run_status(const fs::path& run_directory) {
  if (!fs::exists(run_directory / kStatusFileName)) {
    throw InputError(fmt::format("{} is not an output directory of `vuora run` or `vuora simulate`: it has no {}",
                                 run_directory.string(), kStatusFileName));
  }
  TomlTable table = TomlTable::parse_file(run_directory / kStatusFileName);
  return {.kind = table.read_enum<RunKind>("kind").value_or(RunKind::real),
          .scenario_name = table.read_string("scenario_name").value_or(""),
          .is_finished = table.read_boolean("finished").value_or(false)};
}

fs::path get_run_scenario_path(const fs::path& run_directory) {
  return run_directory / kInputsDirectoryName / kScenarioFileName;
}

Scenario load_run_scenario(const fs::path& run_directory) {
  return load_scenario(get_run_scenario_path(run_directory));
}

}  // namespace vuora
