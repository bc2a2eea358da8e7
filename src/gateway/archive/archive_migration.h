#pragma once

// An archive holds history that has expired from the log. The data directory therefore lists the archives that its
// gateway has used, and after a change of `archive` the gateway copies them into the new one.
//
// A new URI often names the same database, a promoted standby or a restored dump, none of which needs a whole copy.
// The gateway recognizes them by its marker: a row with a random id and a minute, up to which the archive has its
// history. It copies only the later uploads, whose gateways may have been retired since.

#include <atomic>
#include <filesystem>

#include "core/ledger/error_tracker.h"
#include "gateway/archive/archive_discovery.h"
#include "gateway/archive/remaining_gateways.h"

namespace vuora {

struct MigrationConfig {
  std::filesystem::path data_directory;
  std::string archive;
  /// Without it, the SQLite files of releases up to 0.2.0 are not searched for.
  std::optional<GatewayId> gateway_id;
  Duration log_retention{};
  Duration archive_retention{};  // 0 if the archive deletes nothing.
  /// Called with a previous PostgreSQL URI before each step of its copy, until it throws no ArchiveError.
  std::function<void(const std::string&)> leave_database = [](const std::string&) {};
};

/// The encoding of this and of ArchiveList is a disk format.
struct UsedArchive {
  std::string location;  // A URI or a canonical path.
  /// With PostgreSQL: the log has every entry that the gateway has uploaded since this minute.
  std::int64_t log_start_minute = 0;
  /// Set for a file from discover_archives, which may be a mere backup. Earlier history has expired.
  std::optional<std::int64_t> comparison_start_minute;
  bool has_older_history = false;  // Whether the gateway has uploaded an entry before `log_start_minute`.
  bool is_shared = false;          // Whether it has records of another gateway, which may have been retired since.
  bool is_copy_started = false;    // Of the uploads after the target's marker.
  std::vector<GatewayRun> stopped_runs;      // Of other gateways, which may never upload their log again.
  std::vector<GatewayRun> active_runs;       // Of other gateways, which may have uploaded more since.
  std::vector<NewestUpload> newest_uploads;  // Of other gateways. Before a copy, only of those that have not stopped.
  /// These two are set by a complete copy, as of its start.
  std::optional<std::int64_t> copy_minute;
  std::vector<RemainingGateway> remaining_gateways;
  bool is_unreachable = false;  // At the last poll after its copy. Queries then do not wait for it.
  /// The target records no progress, so `remaining_gateways` has every gateway of this archive, and only a watermark
  /// shows a move.
  bool is_target_restricted = false;

  bool operator==(const UsedArchive&) const = default;
};

struct ArchiveList {
  std::string data_directory;
  std::uint64_t marker_id = 0;
  std::vector<UsedArchive> archives;
  std::optional<UnlocatedArchive> unlocated_archive;
  std::vector<UsedArchive> copied_archives;  // Those that other gateways may still write to.

  bool operator==(const ArchiveList&) const = default;
};

class ArchiveMigration {
 public:
  /// `config.gateway_id` must be set. `is_cancelled` ends a wait for a previous archive.
  ArchiveMigration(MigrationConfig config, SqlArchiveConnector connect_archive, std::function<bool()> is_cancelled);

  /// Copies one batch, renews the marker and saves the list, as far as needed. Returns the delay until the next call.
  [[nodiscard]] Duration run_step();
  /// Saves the current state of the archive in the list, because the next process may find it unreachable.
  void run_final_step();
  /// Thread-safe. The previous lister is not called after this returns.
  void set_peer_lister(PeerLister list_peers);
  /// These three are thread-safe. Every writer of the ledger's tables must connect this way, because the first
  /// connection compares the archive with ArchiveList::unlocated_archive.
  [[nodiscard]] std::shared_ptr<SqlArchive> connect_archive() const;
  [[nodiscard]] bool has_pending_copy() const { return has_pending_copy_ || search_state_ == SearchState::missing; }
  void collect_health(LedgerHealth& health) const;

 private:
  enum class SearchState : std::uint8_t { unchecked, missing, complete };

  struct CopyProgress {
    WallTime start_time;
    HistoryMarkers markers;  // Of the source when the copy started, as are the next two.
    ProgressByGateway upload_progress;
    std::vector<NewestUpload> newest_uploads;
    std::optional<ConnectionKey> last_expired_key;
    std::optional<MinuteRowKey> last_minute_key;
    std::size_t damaged_row_count = 0;
    /// Set if the target lacks only these uploads.
    std::optional<std::vector<std::pair<GatewayId, MinuteRange>>> later_uploads;
    std::optional<Minute> step_counter;  // The value of the target's step marker, once this copy has written it.
  };

  [[nodiscard]] CopyProgress start_copy(const UsedArchive& source, SqlArchive& archive, SqlArchive& target) const;
  [[nodiscard]] std::optional<std::set<GatewayId>> list_peer_ids() const;
  /// Makes each copied archive pending again once one of its remaining gateways has left without moving.
  void check_copied_archives();
  /// Sets `source.is_copy_started` if one has. Returns false if `source` needs no further check.
  [[nodiscard]] bool update_remaining_gateways(UsedArchive& source);
  [[nodiscard]] bool is_list_deleted() const;
  /// Returns whether the operator has deleted the list, or an unreadable `source` has no history that the log lacks.
  [[nodiscard]] bool can_discard_archive(const UsedArchive& source) const;
  void migrate_last_archive();
  /// Returns false if nothing remains to be copied.
  bool copy_batch(UsedArchive& source);
  bool copy_later_uploads(UsedArchive& source, SqlArchive& target);
  /// Counts a step of the copy in a second marker, which the last step deletes. If the target lacks the previous count,
  /// it was overwritten or restored, so this resets `progress_` and returns false.
  [[nodiscard]] bool record_copy_step(SqlArchive& target, bool is_last_step);
  [[nodiscard]] std::uint64_t get_step_marker_id() const { return ~pending_.marker_id; }
  /// Returns false if the copy must restart.
  [[nodiscard]] bool finish_copy(UsedArchive& source, const CopyProgress& progress, SqlArchive& target);
  void write_marker();
  void save_list();

  MigrationConfig config_;
  SqlArchiveConnector connect_archive_;
  std::function<bool()> is_cancelled_;
  ArchiveList pending_;                 // Lacks the current archive.
  std::optional<UsedArchive> current_;  // Unset for a URI until it has worked, because it may be mistyped.
  std::optional<ArchiveList> saved_list_;
  std::optional<CopyProgress> progress_;  // Of the last of `pending_`.
  std::string target_identity_;           // At the last batch.
  Minute start_minute_;
  std::string left_location_;  // Of the last leave_database that succeeded.
  Timestamp next_marker_time_ = Timestamp::min();
  Timestamp next_poll_time_ = Timestamp::min();  // Of `pending_.copied_archives`.
  std::optional<std::set<GatewayId>> polled_peer_ids_;
  mutable std::mutex peer_lister_mutex_;
  PeerLister list_peers_;
  std::atomic<bool> has_pending_copy_;
  ErrorTracker<ArchiveError> errors_;
  mutable std::mutex first_connection_mutex_;
  mutable bool needs_comparison_ = false;
  mutable std::atomic<SearchState> search_state_ = SearchState::complete;  // For `pending_.unlocated_archive`.
};

/// Throws ArchiveError if `config.archive` still lacks the history in an earlier archive of the gateway.
/// `list_peers` is for a caller whose list of peers may be newer than the gateway's. It needs `config.gateway_id`.
void check_archive_migration(const MigrationConfig& config, const PeerLister& list_peers = {});

}  // namespace vuora
