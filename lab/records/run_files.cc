#include "lab/records/run_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <fnmatch.h>
#include <sys/mman.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

#include "core/base/error.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

/// Extended patterns of fnmatch(3), in which `*` also matches a slash.
constexpr std::array kRunPathPatterns{
    "@(inputs|inputs.new|tables|nodes|logs|video|summary.json|report.html)",
    "inputs?(.new)/@(scenario.toml|+([0-9])-+([!/]))",
    "tables/+([a-z_])?(/+([!/]).@(rows|ring))",
    "nodes/@(cluster.key|plan.bin|start_time_ns|pgpass|archive?(-+([0-9])).sqlite?(-policy)?(-wal|-shm|-journal))",
    "nodes/@(gateway|desktop|client|relay)-+([0-9])?(.toml|.ready|.done|/*)",
    "tables/analysis.cbor",
    "nodes/@(endpoints|etcd|postgres|shard)?(/*)",
    "logs/@(@(gateway|desktop|client|relay|etcd)-+([0-9]).log|postgres.log|clocks.csv)",
    "video/+([0-9]).h264"};

bool is_run_path(const std::string& path) {
  return std::ranges::any_of(kRunPathPatterns,
                             [&](const char* pattern) { return ::fnmatch(pattern, path.c_str(), FNM_EXTMATCH) == 0; });
}

void collect_run_paths(const fs::path& run_directory, const std::string& path, bool follows_links,
                       std::vector<std::string>& paths) {
  const fs::file_status status =
      follows_links ? fs::status(run_directory / path) : fs::symlink_status(run_directory / path);
  if (!fs::exists(status) || !is_run_path(path)) return;
  if (fs::is_directory(status)) {
    for (const fs::directory_entry& entry : fs::directory_iterator(run_directory / path)) {
      collect_run_paths(run_directory, path / entry.path().filename(), follows_links, paths);
    }
  }
  paths.push_back(path);
}

std::string compute_file_checksum(const fs::path& path) {
  const std::size_t size = fs::file_size(path);
  const std::string operation = "cannot read " + path.string();
  std::shared_ptr<std::uint8_t> content;
  if (size > 0)
    content = map_memory(size, PROT_READ, MAP_PRIVATE, open_file(path, O_RDONLY, operation).get(), operation);
  return fmt::format("{:016x}", XXH3_64bits(content.get(), size));
}

[[noreturn]] void reject_damaged_run(const fs::path& path, std::string_view problem) {
  throw InputError(fmt::format("the run is damaged: {} {}", path.string(), problem));
}

}  // namespace

std::vector<std::string> list_run_paths(const fs::path& run_directory, std::string_view entry_name) {
  std::vector<std::string> paths;
  collect_run_paths(run_directory, std::string(entry_name), /*follows_links=*/false, paths);
  return paths;
}

RunManifest compute_manifest(const fs::path& run_directory, std::string_view entry_name) {
  std::vector<std::string> paths;
  collect_run_paths(run_directory, std::string(entry_name), /*follows_links=*/true, paths);
  RunManifest manifest;
  for (const std::string& path : paths) {
    if (fs::is_regular_file(run_directory / path)) manifest[path] = compute_file_checksum(run_directory / path);
  }
  return manifest;
}

void verify_manifest(const fs::path& run_directory, std::string_view entry_name, const RunManifest& expected) {
  RunManifest actual = compute_manifest(run_directory, entry_name);
  for (const auto& [path, checksum] : expected) {
    if (!path.starts_with(fmt::format("{}/", entry_name))) continue;
    const auto entry = actual.extract(path);
    if (entry.empty()) reject_damaged_run(run_directory / path, "is missing");
    if (entry.mapped() != checksum) reject_damaged_run(run_directory / path, "has changed since the run finished");
  }
  if (!actual.empty()) reject_damaged_run(run_directory / actual.begin()->first, "is not from this run");
}

void remove_unless_occupied(const fs::path& path) {
  if (!fs::is_directory(fs::symlink_status(path)) || fs::is_empty(path)) fs::remove(path);
}

}  // namespace vuora
