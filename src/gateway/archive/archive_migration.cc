#include "gateway/archive/archive_migration.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "gateway/archive/file_storage.h"
#include "gateway/archive/gateway_run_list.h"
#include "gateway/archive/value_file.h"
#include "platform/io/clock.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

constexpr std::string_view kArchiveListName = "used_archives.v1";
constexpr Duration kMigrationRetryInterval = 2s;
constexpr Duration kQueryCheckTimeout = 2s;
constexpr Duration kMarkerInterval = 1h;
constexpr Duration kMarkerRetryInterval = 10s;
/// While a copied archive has remaining gateways, for the list of peers and for that archive.
constexpr Duration kPeerListCheckInterval = 1s;
constexpr Duration kCopiedArchivePollInterval = 1min;

std::int64_t count_epoch_minutes(WallTime time) { return floor_to_minute(time).time_since_epoch().count(); }

std::string normalize_archive_location(const std::string& location) {
  return is_postgres_uri(location) ? location : resolve_storage_path(location).native();
}

/// The result may include the current archive.
ArchiveList load_archive_list(const MigrationConfig& config) {
  ArchiveList list{resolve_storage_path(config.data_directory), generate_random<std::uint64_t>()};
  if (auto stored_list = read_value_file<ArchiveList>(config.data_directory / kArchiveListName)) {
    // A copy of a data directory with another SQLite file is a second installation, which must not read the first.
    const std::filesystem::path original = std::exchange(stored_list->data_directory, list.data_directory);
    std::error_code error;
    const bool is_copy = original != list.data_directory && (exists(original / kArchiveListName, error) || error);
    // It may also be a move to another disk, which must not lose the history that has expired from the log.
    const bool may_lack_history =
        is_copy && config.gateway_id && may_have_expired_history(config.data_directory, config.log_retention);
    return is_copy && !may_lack_history && !is_postgres_uri(config.archive) ? list : *stored_list;
  }
  if (!config.gateway_id) return list;
  const std::int64_t start_minute =
      config.archive_retention > 0s ? count_epoch_minutes(get_wall_time() - config.archive_retention) : 0;
  DiscoveredArchives discovered =
      discover_archives(*config.gateway_id, config.data_directory, config.archive, config.log_retention);
  for (std::string& path : discovered.sqlite_paths) {
    list.archives.push_back({.location = std::move(path), .comparison_start_minute = start_minute});
  }
  // If this release has run before, the operator has deleted the list to discard an archive.
  if (read_gateway_runs(config.data_directory).empty())
    list.unlocated_archive = std::move(discovered.unlocated_archive);
  return list;
}

std::string describe_missing_archive(const MigrationConfig& config) {
  return fmt::format(
      "the archive is not the one that this gateway used before its upgrade, so it may lack history that is not "
      "in its log; start the gateway once with the previous `archive`, or delete {} to discard that history",
      (config.data_directory / kArchiveListName).native());
}

/// The operator has moved or deleted such a file.
bool is_removed_archive(const std::string& location) {
  std::error_code error;
  return !is_postgres_uri(location) && !std::filesystem::is_regular_file(location, error) &&
         (!error || error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory);
}

/// Returns whether `target` and the log together hold what the gateway has written to the database `source`.
bool has_recent_marker(SqlArchive& target, std::uint64_t marker_id, const UsedArchive& source) {
  const HistoryMarkers markers = target.read_markers();
  return markers.contains(marker_id) && count_epoch_minutes(markers.at(marker_id)) >= source.log_start_minute;
}

bool has_upload(SqlArchive& archive, const NewestUpload& upload) {
  return archive.read_watermarks(upload.uploader_id)[upload.segment_id].size >= upload.size;
}

/// Returns whether `target` shows that it has, or will get, what other gateways have uploaded to the database `source`.
/// No gateway has recorded progress beyond `copy_minute` in `source` before it was copied to `target`.
bool has_other_uploads(SqlArchive& target, const UsedArchive& source, Minute copy_minute) {
  ProgressByGateway progress = target.read_progress();
  const auto has_ended = [&](const GatewayRun& run) {
    const UploadProgress& row = progress[run.gateway_id];
    return std::pair(row.run_number, row.is_stopped) >= std::pair(run.run_number, true);
  };
  const auto has_used_target = [&](const GatewayRun& run) {
    return has_ended(run) || progress[run.gateway_id].end_minute > copy_minute;
  };
  return std::ranges::all_of(source.stopped_runs, has_ended) &&
         std::ranges::all_of(source.active_runs, has_used_target) &&
         std::ranges::all_of(source.newest_uploads,
                             [&](const NewestUpload& upload) { return has_upload(target, upload); });
}

/// Omits a segment id that a Decoder would refuse.
std::vector<NewestUpload> read_decodable_uploads(SqlArchive& archive) {
  std::vector<NewestUpload> uploads = archive.read_newest_uploads();
  std::erase_if(uploads,
                [](const NewestUpload& upload) { return upload.segment_id != clamp_entry_time(upload.segment_id); });
  return uploads;
}

/// Adds what has_other_uploads needs to `used_archive`.
void record_other_uploads(UsedArchive& used_archive, SqlArchive& archive, GatewayId local_id, WallTime now) {
  ProgressByGateway progress = archive.read_progress();
  progress.erase(local_id);
  for (const auto& [id, row] : progress) {
    if (row.is_stopped) {
      used_archive.stopped_runs.push_back({id, row.run_number});
    } else if (is_active_progress(row, now)) {
      used_archive.active_runs.push_back({id, row.run_number});
    }
  }
  for (const NewestUpload& upload : read_decodable_uploads(archive)) {
    if (upload.uploader_id != local_id && !progress[upload.uploader_id].is_stopped) {
      used_archive.newest_uploads.push_back(upload);
    }
  }
}

bool has_more_uploads(const UsedArchive& source, SqlArchive& target) {
  DailyUploadCounts target_counts = target.count_daily_uploads();
  return std::ranges::any_of(SqlArchive(source.location, {}).count_daily_uploads(), [&](const auto& item) {
    return count_epoch_minutes(item.first.second) >= source.comparison_start_minute &&
           item.second > target_counts[item.first];
  });
}

/// Returns the log files in `source` that may have grown since `target` was copied from it, after `marker_minute`.
std::vector<std::pair<GatewayId, MinuteRange>> list_later_uploads(SqlArchive& source, SqlArchive& target,
                                                                  Minute marker_minute) {
  std::vector<std::pair<GatewayId, MinuteRange>> uploads;
  const ProgressByGateway progress = target.read_progress();
  for (const auto& [id, segment_range] : source.read_segment_ranges()) {
    const Minute start = progress.contains(id) ? std::min(marker_minute, progress.at(id).end_minute) : marker_minute;
    for (const auto& [segment_id, watermark] : source.read_watermarks(id)) {
      if (watermark.minutes.end >= start) uploads.emplace_back(id, watermark.minutes);
    }
  }
  return uploads;
}

bool is_copy_needed(const UsedArchive& source, std::uint64_t marker_id, const std::string& target_location,
                    const SqlArchiveConnector& connect_target) {
  if (is_removed_archive(source.location)) return false;
  if (source.comparison_start_minute) return has_more_uploads(source, *connect_target());
  return !is_postgres_uri(source.location) || !is_postgres_uri(target_location) ||
         !has_recent_marker(*connect_target(), marker_id, source);
}

/// Returns a row for each of the other gateways that have used `archive`.
ProgressByGateway read_peer_progress(SqlArchive& archive, std::optional<GatewayId> local_id) {
  ProgressByGateway progress = archive.read_progress();
  // A rollback to release 0.2.0 starts a run that records no number. Recorded numbers are times in ns.
  for (auto& [id, row] : progress) {
    if (row.has_upload_after_stop) ++row.run_number;
  }
  if (archive.had_schema()) {
    // Release 0.2.0 uploads without recording its progress.
    for (const auto& [id, segment_range] : archive.read_segment_ranges()) progress.try_emplace(id);
  }
  if (local_id) progress.erase(*local_id);
  return progress;
}

/// Throws ArchiveError if the copied archive `source` has since been recreated, and no gateway of this fleet uses it.
void verify_source_fleet(SqlArchive& source, SqlArchive& target, const MigrationConfig& config) {
  if (source.is_legacy_archive()) return;
  const HistoryMarkers markers = target.read_markers();
  if (std::ranges::any_of(source.read_markers(), [&](const auto& item) { return markers.contains(item.first); }))
    return;
  const ProgressByGateway progress = source.read_progress();
  for (const auto& [id, run_number] : read_gateway_runs(config.data_directory)) {
    if (progress.contains(id) && progress.at(id).run_number == run_number) return;
  }
  throw ArchiveError("it has been recreated since its copy, and no gateway of this fleet has used it since");
}

struct CopiedArchiveState {
  std::optional<ProgressByGateway> source_progress;  // Unset if the source is unreachable.
  /// Those that have a later run in the target without their uploads, such as an empty host under the same id.
  std::set<GatewayId> replaced_ids;
  bool has_removed_gateway = false;
};

/// Updates `source.remaining_gateways` and `source.newest_uploads`, without reading the source if
/// `source.is_unreachable` is set. Throws ArchiveError if the target is unreachable.
CopiedArchiveState poll_copied_archive(UsedArchive& source, const MigrationConfig& config,
                                       const SqlArchiveConnector& connect_target, const SqlOptions& source_options,
                                       const std::optional<std::set<GatewayId>>& peer_ids) {
  CopiedArchiveState state;
  std::vector<RemainingGateway>& gateways = source.remaining_gateways;
  ProgressByGateway target_progress =
      source.is_target_restricted ? ProgressByGateway() : connect_target()->read_progress();
  // A database that is down gets no uploads. It is needed only once queries cease to ask one of its gateways.
  ErrorTracker<ArchiveError>().run_attempt([&] {
    if (source.is_unreachable) return;
    SqlArchive archive(source.location, source_options);
    verify_source_fleet(archive, *connect_target(), config);
    source.newest_uploads = read_decodable_uploads(archive);
    state.source_progress = read_peer_progress(archive, config.gateway_id);
    refresh_remaining_gateways(gateways, *state.source_progress, target_progress);
  });
  const auto lacks_upload = [&](GatewayId id) {
    const auto upload = std::ranges::find(source.newest_uploads, id, &NewestUpload::uploader_id);
    return upload != source.newest_uploads.end() && !has_upload(*connect_target(), *upload);
  };
  for (RemainingGateway& gateway : gateways) {
    const auto [id, run_number] = gateway.run;
    if (peer_ids && peer_ids->contains(id)) gateway.was_listed = true;
    if (source.is_target_restricted && gateway.is_removed(peer_ids)) gateway.was_listed = lacks_upload(id);
    if (target_progress.contains(id) && target_progress.at(id).run_number > run_number && lacks_upload(id)) {
      state.replaced_ids.insert(id);
    }
  }
  if (is_postgres_uri(source.location) && !is_postgres_uri(config.archive)) {
    // A gateway on another host moves to its own file, so only its announcement shows that.
    for (const GatewayRun& run : read_gateway_runs(config.data_directory)) {
      UploadProgress& row = target_progress[run.gateway_id];
      if (run.run_number > row.run_number) row = {.run_number = run.run_number};
    }
  }
  std::erase_if(gateways, [&](const RemainingGateway& gateway) {
    return gateway.has_moved(target_progress) && !state.replaced_ids.contains(gateway.run.gateway_id);
  });
  state.has_removed_gateway =
      std::ranges::any_of(gateways, [&](const RemainingGateway& gateway) { return gateway.is_removed(peer_ids); });
  return state;
}

/// Returns whether a query would omit uploads that the copied archive `source` has received since its copy.
bool has_uncopied_uploads(UsedArchive source, const MigrationConfig& config, const SqlArchiveConnector& connect_target,
                          const PeerLister& list_peers) {
  if (is_removed_archive(source.location)) return false;
  // Without the peers, only a replacement can be detected, which looks like a move.
  if (!list_peers && std::ranges::none_of(source.remaining_gateways, [&](const RemainingGateway& gateway) {
        return gateway.has_moved(connect_target()->read_progress());
      })) {
    return false;
  }
  const CopiedArchiveState state = poll_copied_archive(source, config, connect_target, {.timeout = kQueryCheckTimeout},
                                                       list_peers ? list_peers() : std::nullopt);
  return state.has_removed_gateway || !state.replaced_ids.empty();
}

}  // namespace

ArchiveMigration::ArchiveMigration(MigrationConfig config, SqlArchiveConnector connect_archive,
                                   std::function<bool()> is_cancelled)
    : config_(std::move(config)),
      connect_archive_(std::move(connect_archive)),
      is_cancelled_(std::move(is_cancelled)),
      pending_(load_archive_list(config_)),
      start_minute_(floor_to_minute(get_wall_time())) {
  const std::string location = normalize_archive_location(config_.archive);
  if (const auto position = std::ranges::find(pending_.archives, location, &UsedArchive::location);
      position != pending_.archives.end()) {
    current_ = *position;
    pending_.archives.erase(position);
  }
  std::erase_if(pending_.copied_archives, [&](const UsedArchive& archive) { return archive.location == location; });
  if (!is_postgres_uri(location)) current_ = {location};
  has_pending_copy_ = !pending_.archives.empty();
  if (pending_.unlocated_archive) {
    search_state_ = pending_.unlocated_archive->is_missing ? SearchState::missing : SearchState::unchecked;
    needs_comparison_ = true;
  }
  ErrorTracker<std::runtime_error>().run_attempt([this] { save_list(); });  // run_step repeats it.
}

std::shared_ptr<SqlArchive> ArchiveMigration::connect_archive() const {
  std::unique_lock lock(first_connection_mutex_);
  if (!needs_comparison_) {
    lock.unlock();
    return connect_archive_();
  }
  std::shared_ptr<SqlArchive> archive = connect_archive_();
  search_state_ = pending_.unlocated_archive.value().matches_archive(*archive, config_.archive) ? SearchState::complete
                                                                                                : SearchState::missing;
  needs_comparison_ = false;
  // After the caller's upload, the archive would pass the next process's comparison.
  ErrorTracker<std::runtime_error>().run_attempt([this] {
    const std::filesystem::path path = config_.data_directory / kArchiveListName;
    std::optional<ArchiveList> list = read_value_file<ArchiveList>(path);
    if (search_state_ != SearchState::missing || !list || !list->unlocated_archive) return;
    if (!std::exchange(list->unlocated_archive->is_missing, true)) write_value_file(path, *list, kQueryFileMode);
  });
  return archive;
}

void ArchiveMigration::collect_health(LedgerHealth& health) const {
  errors_.add_to_status(health.archive);
  if (health.archive.current_error.empty() && search_state_ == SearchState::missing) {
    health.archive.current_error = describe_missing_archive(config_);
  }
}

bool ArchiveMigration::is_list_deleted() const {
  std::error_code error;
  return saved_list_ && !exists(config_.data_directory / kArchiveListName, error) && !error;
}

Duration ArchiveMigration::run_step() {
  Duration delay = kMarkerInterval;
  if (pending_.archives.empty() && !pending_.copied_archives.empty()) {
    check_copied_archives();
    delay = kPeerListCheckInterval;
  }
  if (!pending_.archives.empty()) {
    delay = errors_.run_attempt([this] { migrate_last_archive(); }) ? 0s : kMigrationRetryInterval;
    has_pending_copy_ = !pending_.archives.empty();
  }
  // The replicator reports a failing archive, and the log writer a failing disk.
  if (!ErrorTracker<ArchiveError>().run_attempt([this] { write_marker(); })) {
    delay = std::min(delay, kMarkerRetryInterval);
  }
  if (search_state_ == SearchState::missing) {
    if (is_list_deleted()) {
      search_state_ = SearchState::complete;
      next_marker_time_ = Timestamp::min();
    }
    delay = std::min(delay, kMigrationRetryInterval);
  }
  if (!ErrorTracker<std::runtime_error>().run_attempt([this] { save_list(); })) {
    delay = std::min(delay, kMigrationRetryInterval);
  }
  return delay;
}

void ArchiveMigration::run_final_step() {
  next_marker_time_ = Timestamp::min();
  if (is_postgres_uri(config_.archive)) std::ignore = run_step();
}

void ArchiveMigration::set_peer_lister(PeerLister list_peers) {
  const std::scoped_lock lock(peer_lister_mutex_);
  list_peers_ = std::move(list_peers);
}

std::optional<std::set<GatewayId>> ArchiveMigration::list_peer_ids() const {
  const std::scoped_lock lock(peer_lister_mutex_);
  return list_peers_ ? list_peers_() : std::nullopt;
}

void ArchiveMigration::check_copied_archives() {
  if (is_list_deleted()) pending_.copied_archives.clear();
  std::optional<std::set<GatewayId>> peer_ids = list_peer_ids();
  if (get_monotonic_time() < next_poll_time_ && peer_ids == polled_peer_ids_) return;
  polled_peer_ids_ = std::move(peer_ids);
  bool has_read_target = true;
  std::vector<UsedArchive> copied_archives;
  for (UsedArchive& source : pending_.copied_archives) {
    bool is_needed = !is_removed_archive(source.location);
    if (is_needed &&
        !ErrorTracker<ArchiveError>().run_attempt([&] { is_needed = update_remaining_gateways(source); })) {
      has_read_target = false;
    }
    if (is_needed) (source.is_copy_started ? pending_.archives : copied_archives).push_back(std::move(source));
  }
  pending_.copied_archives = std::move(copied_archives);
  next_poll_time_ = get_monotonic_time() + (has_read_target ? kCopiedArchivePollInterval : kMigrationRetryInterval);
  has_pending_copy_ = !pending_.archives.empty();
  ErrorTracker<std::runtime_error>().run_attempt([this] { save_list(); });  // Queries must fail before the copy blocks.
}

bool ArchiveMigration::update_remaining_gateways(UsedArchive& source) {
  source.is_unreachable = false;
  CopiedArchiveState state = poll_copied_archive(
      source, config_, [this] { return connect_archive(); }, {.is_cancelled = is_cancelled_}, polled_peer_ids_);
  source.is_unreachable = !state.source_progress;
  if (source.is_unreachable && source.is_target_restricted) {
    // A wipe of the gateway or the log's retention later deletes the watermark that shows its move.
    std::vector<NewestUpload> missing_uploads;
    std::ranges::copy_if(source.newest_uploads, std::back_inserter(missing_uploads),
                         [this](const NewestUpload& upload) { return !has_upload(*connect_archive(), upload); });
    source.newest_uploads = std::move(missing_uploads);
  }
  std::vector<RemainingGateway>& gateways = source.remaining_gateways;
  const WallTime now = get_wall_time();
  const bool is_copy_old = source.copy_minute < count_epoch_minutes(now - config_.log_retention);
  // A gateway that has moved counts as replaced until it has uploaded its log, and then needs no unreachable source.
  const auto has_left = [&](const RemainingGateway& gateway) {
    const GatewayId id = gateway.run.gateway_id;
    return state.source_progress && !source.is_target_restricted &&
           (state.replaced_ids.contains(id) || gateway.has_retired((*state.source_progress)[id], now));
  };
  source.is_copy_started = state.has_removed_gateway || std::ranges::any_of(gateways, has_left);
  if (source.is_copy_started) return true;
  if (is_copy_old && source.is_target_restricted) return false;
  if (is_copy_old) std::erase_if(gateways, [](const RemainingGateway& gateway) { return !gateway.was_listed; });
  return !gateways.empty() || !is_copy_old;
}

bool ArchiveMigration::can_discard_archive(const UsedArchive& source) const {
  if (!is_postgres_uri(source.location) || is_cancelled_()) return false;
  if (is_list_deleted()) return true;
  if (progress_ || source.is_copy_started) return false;
  const std::shared_ptr<SqlArchive> target = connect_archive();  // The failure may have been the target's.
  // A failed database may be replaced by an empty one, by a standby, or by the previous SQLite file.
  if (!source.is_shared && !source.has_older_history) return true;
  if (source.is_shared && !is_postgres_uri(config_.archive)) return false;
  return has_recent_marker(*target, pending_.marker_id, source) && has_other_uploads(*target, source, start_minute_);
}

void ArchiveMigration::migrate_last_archive() {
  UsedArchive& source = pending_.archives.back();
  // A read-only database can still be copied.
  if (is_postgres_uri(source.location) && source.location != left_location_ && !is_cancelled_() &&
      ErrorTracker<ArchiveError>().run_attempt([&] { config_.leave_database(source.location); })) {
    left_location_ = source.location;
  }
  if (is_removed_archive(source.location)) {
    spdlog::warn("the previous archive {} does not exist, so its history is not copied", source.location);
  } else {
    try {
      if (copy_batch(source)) return;
      spdlog::info("the archive holds all history of the previous archive {}", source.location);
    } catch (const ArchiveError& copy_error) {
      if (!can_discard_archive(source)) {
        throw ArchiveError(fmt::format("cannot copy the previous archive {}: {}", source.location, copy_error.what()));
      }
      spdlog::warn("the previous archive {} is unavailable, so only the log is uploaded: {}", source.location,
                   copy_error.what());
    }
  }
  pending_.archives.pop_back();
  progress_.reset();
  next_marker_time_ = Timestamp::min();
}

ArchiveMigration::CopyProgress ArchiveMigration::start_copy(const UsedArchive& source, SqlArchive& archive,
                                                            SqlArchive& target) const {
  if (source.copy_minute) verify_source_fleet(archive, target, config_);
  return {get_wall_time(), archive.read_markers(), read_peer_progress(archive, config_.gateway_id),
          read_decodable_uploads(archive)};
}

bool ArchiveMigration::copy_batch(UsedArchive& source) {
  std::shared_ptr<SqlArchive> target = connect_archive();
  // A database that was recreated, restored or replaced by its standby may lack the earlier batches.
  if (std::string identity = target->read_identity(); identity != target_identity_) {
    target_identity_ = std::move(identity);
    progress_.reset();
  }
  if (progress_ ? progress_->later_uploads.has_value()
                : !is_copy_needed(source, pending_.marker_id, config_.archive, [&] { return target; })) {
    return is_postgres_uri(source.location) && copy_later_uploads(source, *target);
  }
  if (source.comparison_start_minute) {
    source.comparison_start_minute.reset();  // The list is saved first, because a partial copy changes the counts.
    return true;
  }
  SqlArchive archive(source.location, {.is_cancelled = is_cancelled_});
  if (!progress_) progress_ = start_copy(source, archive, *target);
  if (!record_copy_step(*target, false)) return true;
  // These come first, so that the target never has a late handover without the key that excludes it.
  if (target->copy_expired_keys(archive, progress_->last_expired_key)) return true;
  if (const MinuteRowBatch batch = archive.read_minute_rows(progress_->last_minute_key); batch.last_key) {
    target->write_batch(config_.gateway_id.value(), batch.entries, {});
    progress_->last_minute_key = batch.last_key;
    progress_->damaged_row_count += batch.damaged_row_count;
    return true;
  }
  if (progress_->damaged_row_count > 0) {
    throw ArchiveError(
        fmt::format("{} of its rows are damaged, and all others are copied", progress_->damaged_row_count));
  }
  return !finish_copy(source, *progress_, *target);
}

bool ArchiveMigration::copy_later_uploads(UsedArchive& source, SqlArchive& target) {
  SqlArchive archive(source.location, {.is_cancelled = is_cancelled_});
  if (!progress_) {
    if (!archive.had_schema() || archive.read_identity() == target.read_identity()) return false;
    CopyProgress progress = start_copy(source, archive, target);
    HistoryMarkers target_markers = target.read_markers();
    // The gateway of a new marker may have copied an archive of its own, which only a whole copy includes.
    if (std::ranges::all_of(progress.markers, [&](const auto& item) { return target_markers.contains(item.first); })) {
      Minute start = target_markers[pending_.marker_id];
      if (source.copy_minute) start = std::min(start, Minute{std::chrono::minutes{*source.copy_minute}});
      progress.later_uploads = list_later_uploads(archive, target, start);
    }
    progress_ = std::move(progress);
    source.is_copy_started = true;
    return true;
  }
  auto& uploads = progress_->later_uploads.value();
  if (uploads.empty()) return !finish_copy(source, *progress_, target);
  if (!record_copy_step(target, false)) return true;
  const auto [uploader_id, minutes] = uploads.back();
  const std::vector<LedgerEntry> entries = archive.read_uploaded_entries(uploader_id, minutes);
  target.write_batch(uploader_id, entries, {});
  uploads.pop_back();
  return true;
}

bool ArchiveMigration::record_copy_step(SqlArchive& target, bool is_last_step) {
  if (target.is_restricted()) return true;
  std::optional<Minute>& counter = progress_.value().step_counter;
  const std::optional<Minute> next_counter =
      is_last_step ? std::nullopt : std::optional(counter.value_or(Minute{}) + 1min);
  const std::optional<Minute> stored_counter = target.exchange_marker(get_step_marker_id(), next_counter);
  if (counter && stored_counter != counter) {
    progress_.reset();
    return false;
  }
  counter = next_counter;
  return true;
}

bool ArchiveMigration::finish_copy(UsedArchive& source, const CopyProgress& progress, SqlArchive& target) {
  if (!record_copy_step(target, true)) return false;
  // A gateway that is down cannot record its progress in the target.
  for (const auto& [id, row] : progress.upload_progress) {
    if (is_copyable_progress(row)) target.add_copied_progress(id, row);
  }
  target.write_markers(progress.markers);  // Other gateways of a shared source then need no whole copy.
  source.is_target_restricted = target.is_restricted();
  source.remaining_gateways = list_remaining_gateways(
      progress.upload_progress, target.is_restricted() ? std::nullopt : std::optional(target.read_progress()),
      list_peer_ids(), progress.start_time);
  source.newest_uploads = progress.newest_uploads;
  source.copy_minute = count_epoch_minutes(progress.start_time);
  source.is_copy_started = false;
  source.is_unreachable = false;
  pending_.copied_archives.push_back(source);
  return true;
}

void ArchiveMigration::write_marker() {
  const Timestamp now = get_monotonic_time();
  if (now < next_marker_time_) return;
  const std::shared_ptr<SqlArchive> archive = connect_archive();
  const WallTime wall_time = clamp_entry_time(get_wall_time());
  if (!has_pending_copy()) archive->write_markers({{pending_.marker_id, floor_to_minute(wall_time)}});
  if (is_postgres_uri(config_.archive)) {
    const Minute log_start = floor_to_minute(wall_time + (2 * kMarkerInterval) - config_.log_retention);
    HistoryMarkers markers = archive->read_markers();
    markers.erase(get_step_marker_id());
    UsedArchive used_archive{
        .location = config_.archive,
        .log_start_minute = count_epoch_minutes(log_start),
        .has_older_history = archive->has_upload_before(config_.gateway_id.value(), log_start),
        .is_shared = markers.size() > 1 || std::ranges::any_of(archive->read_segment_ranges(), [&](const auto& item) {
                       return item.first != config_.gateway_id;
                     })};
    record_other_uploads(used_archive, *archive, config_.gateway_id.value(), wall_time);
    current_ = std::move(used_archive);
  }
  next_marker_time_ = now + kMarkerInterval;
}

void ArchiveMigration::save_list() {
  std::unique_lock lock(first_connection_mutex_, std::defer_lock);
  if (search_state_ != SearchState::complete) lock.lock();  // connect_archive may write the list too.
  ArchiveList list = pending_;
  if (current_) list.archives.push_back(*current_);
  if (search_state_ == SearchState::complete) list.unlocated_archive.reset();
  if (list.unlocated_archive) list.unlocated_archive->is_missing = search_state_ == SearchState::missing;
  if (list == saved_list_) return;
  const std::filesystem::path path = config_.data_directory / kArchiveListName;
  if (read_value_file<ArchiveList>(path) != list) write_value_file(path, list, kQueryFileMode);
  saved_list_ = std::move(list);
}

void check_archive_migration(const MigrationConfig& config, const PeerLister& list_peers) {
  ArchiveList list = load_archive_list(config);
  const auto connect_target = [&] {
    return std::make_shared<SqlArchive>(config.archive, SqlOptions{.timeout = kQueryCheckTimeout});
  };
  if (list.unlocated_archive && (list.unlocated_archive->is_missing ||
                                 !list.unlocated_archive->matches_archive(*connect_target(), config.archive))) {
    throw ArchiveError(describe_missing_archive(config));
  }
  for (UsedArchive& source : list.copied_archives) {
    source.is_copy_started = has_uncopied_uploads(source, config, connect_target, list_peers);
    if (source.is_copy_started) list.archives.push_back(source);
  }
  for (const UsedArchive& source : list.archives) {
    if (source.location == normalize_archive_location(config.archive) ||
        (!source.is_copy_started && !is_copy_needed(source, list.marker_id, config.archive, connect_target) &&
         (!is_postgres_uri(source.location) || has_other_uploads(*connect_target(), source, Minute::max())))) {
      continue;
    }
    throw ArchiveError(fmt::format(
        "the gateway has yet to copy its previous archive {} into the current one; see `archive_error` in its status, "
        "or {} to discard that history",
        source.location,
        is_postgres_uri(source.location) ? "delete " + (config.data_directory / kArchiveListName).native()
                                         : "move the file away"));
  }
}

}  // namespace vuora
