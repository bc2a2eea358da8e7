#include "gateway/archive/archive_discovery.h"

#include <algorithm>
#include <fstream>
#include <set>

#include "core/ledger/error_tracker.h"
#include "core/ledger/log_format.h"
#include "core/ledger/retention_clock.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/value_file.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

/// SQLite keeps the text of the schema in the first pages.
constexpr std::size_t kSchemaSearchSize = 65'536;
constexpr std::string_view kRetentionClockName = "retention_clock.v1";
/// A gateway whose archive works has uploaded a log file long before it starts one that is this much later.
constexpr Duration kMaxUploadDelay = 10min;

std::vector<std::filesystem::path> list_readable_directory(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator position(directory, error);
       position != std::filesystem::directory_iterator(); position.increment(error)) {
    paths.push_back(position->path());
  }
  return paths;
}

/// Does not use SQLite, which could modify another program's database.
bool looks_like_sqlite_archive(const std::filesystem::path& path) {
  std::string content(kSchemaSearchSize, '\0');
  std::ifstream(path, std::ios::binary).read(content.data(), std::ssize(content));
  return content.starts_with("SQLite format 3") && content.find("TABLE ledger_uploads") != std::string::npos;
}

/// Segment ids are unique, and an archive keeps a segment's watermark for as long as the log has the segment.
bool is_archive_of_log(SqlArchive& archive, GatewayId gateway_id, const std::set<SegmentId>& segment_ids) {
  const Watermarks watermarks = archive.read_watermarks(gateway_id);
  if (segment_ids.empty()) return watermarks.empty() && !archive.count_daily_uploads(gateway_id).empty();
  return std::ranges::any_of(segment_ids, [&](SegmentId id) { return watermarks.contains(id); });
}

/// Returns whether the end of the log that `watermarks` lack is short enough for a crash to have prevented its upload.
bool is_upload_recent(const Watermarks& watermarks, const std::vector<SegmentId>& segment_ids) {
  const auto first_missing = std::find_if(segment_ids.rbegin(), segment_ids.rend(), [&](SegmentId id) {
                               return watermarks.contains(id);
                             }).base();
  return first_missing == segment_ids.end() || segment_ids.back() - *first_missing < kMaxUploadDelay;
}

std::set<SegmentId> list_history_segment_ids(const std::filesystem::path& data_directory) {
  std::set<SegmentId> segment_ids;
  ErrorTracker<StorageError>().run_attempt([&] {
    for (const SegmentFile& segment : list_segments(FileStorage(get_ledger_directory(data_directory)))) {
      if (segment.kind == SegmentKind::history) segment_ids.insert(segment.id);
    }
  });
  return segment_ids;
}

}  // namespace

DiscoveredArchives discover_archives(GatewayId gateway_id, const std::filesystem::path& data_directory,
                                     const std::string& archive, Duration log_retention) {
  const std::set<SegmentId> segment_ids = list_history_segment_ids(data_directory);
  std::error_code error;
  if (segment_ids.empty() && !exists(data_directory / kRetentionClockName, error)) return {};
  // A Decoder refuses later times.
  UnlocatedArchive unlocated{gateway_id,
                             {segment_ids.begin(), segment_ids.upper_bound(clamp_entry_time(WallTime::max()))}};
  unlocated.may_lack_uploads =
      !may_have_expired_history(data_directory, log_retention) && is_upload_recent({}, unlocated.segment_ids);

  const std::filesystem::path resolved_directory = resolve_storage_path(data_directory);
  std::set directories{resolved_directory, resolved_directory.parent_path(),
                       (absolute(data_directory) / "..").lexically_normal()};
  if (!is_postgres_uri(archive)) directories.insert(resolve_storage_path(archive).parent_path());
  for (const std::filesystem::path& path : list_readable_directory("/dev/shm")) {
    // The HostChangeRecord of release 0.2.0.
    if (path.filename().native().starts_with("vuora-policy-")) {
      directories.insert(resolve_storage_path(path / "archive_directory"));
    }
  }
  std::set<std::string> paths;
  // A young gateway without a log has no history of its own. The gateways that have uploaded to its archive copy it.
  bool has_last_archive = segment_ids.empty() && unlocated.may_lack_uploads;
  for (const std::filesystem::path& directory : directories) {
    for (const std::filesystem::path& path : list_readable_directory(directory)) {
      // Closing a descriptor of `archive` would release the locks of this process's SQLite connections.
      if (!is_regular_file(path, error) || equivalent(path, archive, error) || !looks_like_sqlite_archive(path))
        continue;
      ErrorTracker<ArchiveError>().run_attempt([&] {
        SqlArchive candidate(path, {.timeout = 2s});
        if (is_archive_of_log(candidate, gateway_id, segment_ids)) {
          paths.insert(resolve_storage_path(path));
          has_last_archive |=
              segment_ids.empty() || candidate.read_watermarks(gateway_id).contains(*segment_ids.rbegin());
        }
      });
    }
  }
  return {{paths.begin(), paths.end()}, has_last_archive ? std::nullopt : std::optional(unlocated)};
}

bool UnlocatedArchive::matches_archive(SqlArchive& archive, const std::string& location) const {
  // Only this release adds a progress row with its uploads.
  if (!archive.had_schema() || (is_missing && archive.read_progress().contains(gateway_id))) return false;
  if (is_archive_of_log(archive, gateway_id, {segment_ids.begin(), segment_ids.end()})) {
    // A database may have been down for long. A file that lacks the end of the log is one that the gateway had left.
    return is_postgres_uri(location) || is_upload_recent(archive.read_watermarks(gateway_id), segment_ids);
  }
  return may_lack_uploads ? archive.is_legacy_archive() : segment_ids.empty() && archive.is_empty_legacy_archive();
}

bool may_have_expired_history(const std::filesystem::path& data_directory, Duration log_retention) {
  const std::set<SegmentId> segment_ids = list_history_segment_ids(data_directory);
  Duration age = segment_ids.empty() ? 0s : clamp_entry_time(get_wall_time()) - clamp_entry_time(*segment_ids.begin());
  // Only the gateway's user can read this file.
  ErrorTracker<std::runtime_error>().run_attempt([&] {
    const auto clock = read_value_file<RetentionClock>(data_directory / kRetentionClockName);
    if (clock) age = std::max(age, clock->running_duration);
  });
  // Both are lower bounds: an idle gateway writes no segment, and release 0.1.0 has no retention clock.
  return age > log_retention / 2;
}

}  // namespace vuora
