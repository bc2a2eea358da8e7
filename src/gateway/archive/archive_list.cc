#include "gateway/archive/archive_list.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <set>

#include "core/base/error.h"
#include "core/ledger/error_tracker.h"
#include "core/ledger/log_format.h"
#include "gateway/archive/archive_copy.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/gateway_run_list.h"
#include "gateway/archive/value_file.h"
#include "platform/io/clock.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

constexpr std::string_view kArchiveListName = "used_archives.v2";

/// The format of used_archives.v1, from release 0.3.0. Only the members with a comment still matter.
struct VersionOneList {
  struct Upload {
    GatewayId uploader_id;
    SegmentId segment_id;
    std::size_t size;
  };
  struct RemainingGateway {
    GatewayRun run;
    bool was_listed;
    std::int64_t end_minute;
  };
  struct Entry {
    std::string location;  // As in UsedArchive.
    std::int64_t log_start_minute;
    std::optional<std::int64_t> comparison_start_minute;  // Set for a file of release 0.2.0, which has no marker.
    bool has_older_history;
    bool is_shared;
    bool is_copy_started;
    std::vector<GatewayRun> stopped_runs;
    std::vector<GatewayRun> active_runs;
    std::vector<Upload> newest_uploads;
    std::optional<std::int64_t> copy_minute;
    std::vector<RemainingGateway> remaining_gateways;  // They may have uploaded to it since its copy.
    bool is_unreachable;
    bool is_target_restricted;
  };
  struct UnlocatedArchive {
    GatewayId gateway_id;
    std::vector<SegmentId> segment_ids;
    bool is_missing;  // The gateway's archive before release 0.3.0 is none of the listed ones.
    bool may_lack_uploads;
  };

  std::string data_directory;
  std::uint64_t marker_id;      // Of every listed archive.
  std::vector<Entry> archives;  // Those that are not copied yet, and then the current one.
  std::optional<UnlocatedArchive> unlocated_archive;
  std::vector<Entry> copied_archives;
};

UsedArchives convert_version_one_list(const VersionOneList& stored, GatewayId gateway_id) {
  UsedArchives list{.has_unlisted_log = stored.unlocated_archive && !stored.unlocated_archive->is_missing &&
                                        !stored.unlocated_archive->may_lack_uploads};
  const auto add_archive = [&](const std::string& location, bool has_marker) {
    const std::uint64_t use_id = XXH3_64bits_withSeed(location.data(), location.size(), stored.marker_id);
    list.archives.push_back({use_id, has_marker ? stored.marker_id : 0, gateway_id, location});
  };
  if (stored.unlocated_archive && stored.unlocated_archive->is_missing) add_archive("", false);
  for (const VersionOneList::Entry& entry : stored.copied_archives) {
    if (!entry.remaining_gateways.empty()) add_archive(entry.location, true);
  }
  for (const VersionOneList::Entry& entry : stored.archives)
    add_archive(entry.location, !entry.comparison_start_minute);
  return list;
}

std::string normalize_location(const std::string& location) {
  return is_postgres_uri(location) ? location : resolve_storage_path(location).native();
}

/// Returns whether `archive`, at `location`, is the one that `used` describes, under the same or another name.
bool is_same_archive(const UsedArchive& used, SqlArchive& archive, const std::string& location) {
  if (used.location == location) return true;
  std::error_code error;
  const bool is_moved_file = !is_postgres_uri(used.location) && !is_postgres_uri(location) &&
                             !std::filesystem::exists(used.location, error) && !error;
  return archive.read_markers().contains(used.marker_id) && (is_moved_file || used.identity == archive.read_identity());
}

}  // namespace

UsedArchives read_used_archives(const std::filesystem::path& data_directory, GatewayId gateway_id) {
  if (auto list = read_value_file<UsedArchives>(data_directory / kArchiveListName)) return *list;
  if (const auto stored = read_value_file<VersionOneList>(data_directory / "used_archives.v1"))
    return convert_version_one_list(*stored, gateway_id);
  UsedArchives list;
  ErrorTracker<StorageError>().run_attempt([&] {
    const std::vector<SegmentFile> segments = list_segments(FileStorage(get_ledger_directory(data_directory)));
    list.has_unlisted_log = std::ranges::count(segments, SegmentKind::history, &SegmentFile::kind) > 0;
  });
  return list;
}

ArchiveList::ArchiveList(std::filesystem::path data_directory, GatewayId gateway_id, const std::string& location)
    : data_directory_(std::move(data_directory)),
      gateway_id_(gateway_id),
      location_(normalize_location(location)),
      list_(read_used_archives(data_directory_, gateway_id)) {
  save_list();  // A log that this process starts is not older than the list.
}

UsedArchive ArchiveList::take_current_entry(SqlArchive& archive) {
  std::vector<UsedArchive>& archives = list_.archives;
  if (list_.has_unlisted_log && archive.read_watermarks(gateway_id_).empty())
    archives.insert(archives.begin(), {.use_id = generate_random<std::uint64_t>(), .gateway_id = gateway_id_});
  list_.has_unlisted_log = false;
  // After a return to an archive, its earlier copy lacks the new uploads, so the use needs a new id.
  UsedArchive current{.use_id = generate_random<std::uint64_t>(), .gateway_id = gateway_id_};
  if (!archives.empty() && is_same_archive(archives.back(), archive, location_)) {
    current = archives.back();
    archives.pop_back();
  }
  std::erase_if(archives, [this](const UsedArchive& used) { return used.location == location_; });
  current.marker_id = current.use_id;
  current.location = location_;
  return current;
}

void ArchiveList::register_archive(SqlArchive& archive, bool repeats) {
  const std::scoped_lock lock(mutex_);
  if (is_registered_ && !repeats) return;
  std::string identity = archive.read_identity();
  const UsedArchives previous_list = list_;
  UsedArchive current = take_current_entry(archive);
  const std::vector<UsedArchive> previous_archives = list_.archives;
  current.identity = std::move(identity);
  list_.archives.push_back(current);
  if (list_ != previous_list || !is_saved_) save_list();

  if (!archive.read_markers().contains(current.marker_id))
    archive.write_markers({{current.marker_id, floor_to_minute(clamp_entry_time(get_wall_time()))}});
  if (add_previous_archives(archive, previous_archives) > 0)
    spdlog::warn("`archive` has changed, so ledger queries fail until you run `vuora archive copy` or `discard`");
  is_registered_ = true;
}

void ArchiveList::save_list() {
  // The log writer reports a failing disk.
  is_saved_ = ErrorTracker<std::runtime_error>().run_attempt(
      [this] { write_value_file(data_directory_ / kArchiveListName, list_, kQueryFileMode); });
}

void check_previous_archives(const std::string& archive, const SqlOptions& options,
                             std::span<const std::filesystem::path> data_directories) {
  const std::string location = normalize_location(archive);
  std::optional<SqlArchive> connection;
  if (is_postgres_uri(archive) || std::filesystem::exists(archive)) connection.emplace(archive, options);
  std::map<std::uint64_t, PreviousArchive> previous_archives;
  if (connection) previous_archives = read_previous_archives(*connection);
  for (const std::filesystem::path& directory : data_directories) {
    for (const UsedArchive& used : read_used_archives(directory, 0).archives) {
      if (used.location != location && !(connection && is_same_archive(used, *connection, location)))
        previous_archives.try_emplace(used.use_id, PreviousArchive{used});
    }
  }
  std::set<std::string> locations;
  for (const auto& [use_id, previous] : previous_archives) {
    if (previous.state != PreviousArchiveState::pending) continue;
    const UsedArchive& used = previous.used_archive;
    locations.insert(used.location.empty() ? fmt::format("of gateway {}", used.gateway_id) : used.location);
  }
  if (locations.empty()) return;
  throw ArchiveError(fmt::format(
      "the archive lacks the history in the previous archive {}; once every gateway has started with the new one, run "
      "`vuora archive copy --from PREVIOUS`, or `vuora archive discard` to do without that history",
      fmt::join(locations, " and ")));
}

}  // namespace vuora
