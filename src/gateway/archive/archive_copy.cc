#include "gateway/archive/archive_copy.h"

#include <fmt/ranges.h>

#include <set>

#include "core/base/error.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/gateway_retirement.h"
#include "gateway/archive/log_losses.h"

namespace vuora {
namespace {

/// A running gateway records its progress at least every 90 s.
constexpr Duration kMaxActiveProgressAge = 3min;
constexpr Duration kCopyTimeout = 5min;

void write_previous_archives(SqlArchive& archive, const std::vector<PreviousArchive>& previous_archives) {
  if (previous_archives.empty()) return;
  SqlConnection& connection = archive.get_connection();
  connection.begin_write_transaction();
  create_missing_table(connection, "ledger_previous_archives",
                       R"(use_id BIGINT PRIMARY KEY, marker_id BIGINT NOT NULL, gateway_id BIGINT NOT NULL,
                          location BYTEA NOT NULL, state BIGINT NOT NULL)");
  for (const auto& [used, state] : previous_archives) {
    connection.execute_statement(
        R"(INSERT INTO ledger_previous_archives AS existing VALUES (?, ?, ?, ?, ?)
           ON CONFLICT (use_id) DO UPDATE SET state = excluded.state WHERE existing.state < excluded.state)",
        encode_row(used.use_id, used.marker_id, used.gateway_id, used.location, static_cast<std::uint64_t>(state)), {});
  }
  connection.execute_statement("COMMIT", {}, {});
}

/// Returns the number of entries. Throws ArchiveError if a row is damaged, after it has copied the others.
std::size_t copy_rows(SqlArchive& source, SqlArchive& target) {
  // These come first, so that the target never has a late handover without the key that excludes it.
  for (std::optional<ConnectionKey> last_key; target.copy_expired_keys(source, last_key);) {
  }
  std::size_t entry_count = 0;
  std::size_t damaged_row_count = 0;
  std::optional<ConnectionKey> last_key;
  do {
    CopiedBatch batch = source.read_connections(last_key);
    for (const auto& [key, history] : batch.contents) entry_count += history.get_entries().size();
    target.write_copied_connections(std::move(batch.contents));
    damaged_row_count += batch.damaged_row_count;
    last_key = batch.last_key;
  } while (last_key);
  target.copy_uploads(source);
  for (const auto& [gateway_id, run_number] : read_retirements(source.get_connection()))
    write_retirement(target.get_connection(), gateway_id, run_number);
  for (const StoredLogLoss& stored : read_log_losses(source.get_connection()))
    store_log_loss(target.get_connection(), stored);
  if (damaged_row_count == 0) return entry_count;
  throw ArchiveError(fmt::format(
      "{} rows of the previous archive are damaged, and all others are copied; copy a backup of it, or discard it",
      damaged_row_count));
}

}  // namespace

std::map<std::uint64_t, PreviousArchive> read_previous_archives(SqlArchive& archive) {
  std::map<std::uint64_t, PreviousArchive> previous_archives;
  if (!has_table(archive.get_connection(), "ledger_previous_archives")) return previous_archives;
  archive.get_connection().execute_statement(
      "SELECT use_id, marker_id, gateway_id, location, state FROM ledger_previous_archives", {},
      [&](const SqlRow& row) {
        const auto read_id = [&](int column) { return static_cast<std::uint64_t>(row.get_integer(column)); };
        previous_archives[read_id(0)] = {
            {read_id(0), read_id(1), static_cast<GatewayId>(read_id(2)), std::string(view_as_text(row.get_bytes(3)))},
            read_id(4) < kEnumSize<PreviousArchiveState> ? kEnumValues<PreviousArchiveState>[read_id(4)]
                                                         : PreviousArchiveState::pending};
      });
  return previous_archives;
}

std::size_t add_previous_archives(SqlArchive& archive, std::span<const UsedArchive> used_archives) {
  if (used_archives.empty()) return 0;
  const std::map<std::uint64_t, PreviousArchive> known_archives = read_previous_archives(archive);
  std::vector<PreviousArchive> new_archives;
  for (const UsedArchive& used : used_archives) {
    if (!known_archives.contains(used.use_id)) new_archives.push_back({used});
  }
  write_previous_archives(archive, new_archives);
  return new_archives.size();
}

ArchiveCopyResult copy_archive(const std::string& source_location, const std::string& target_location, WallTime now) {
  validate_archive_location(source_location);
  if (!is_postgres_uri(source_location) && !std::filesystem::exists(source_location))
    throw InputError(source_location + " does not exist");
  SqlArchive source(source_location, {.timeout = kCopyTimeout});
  if (!source.had_schema()) throw InputError(source_location + " holds no ledger");
  SqlArchive target(target_location, {.is_writer = true, .timeout = kCopyTimeout});
  // All of these are read first, so that the rows include what they vouch for.
  const std::map<std::uint64_t, PreviousArchive> left_archives = read_previous_archives(target);
  const std::map<std::uint64_t, PreviousArchive> inherited_archives = read_previous_archives(source);
  const HistoryMarkers markers = source.read_markers();
  const ProgressByGateway progress = source.read_progress();
  const bool is_same_database = source.read_identity() == target.read_identity();
  ArchiveCopyResult result{is_same_database ? 0 : copy_rows(source, target)};

  std::vector<PreviousArchive> settled_archives;
  std::set<GatewayId> moved_ids;
  for (const auto& [use_id, previous] : left_archives) {
    const UsedArchive& used = previous.used_archive;
    if (used.marker_id != 0 ? !markers.contains(used.marker_id)
                            : is_same_database || source.read_watermarks(used.gateway_id).empty()) {
      continue;
    }
    settled_archives.push_back({used, PreviousArchiveState::copied});
    moved_ids.insert(used.gateway_id);
  }
  std::set<GatewayId> remaining_ids;
  const ProgressByGateway target_progress = target.read_progress();
  for (const auto& [id, row] : is_same_database ? ProgressByGateway{} : progress) {
    const bool has_later_run = target_progress.contains(id) && target_progress.at(id).run_number > row.run_number;
    // A gateway records no minute until it has uploaded its log. Its run number is its start time.
    const WallTime active_time = std::max<WallTime>(row.end_minute, WallTime{Duration{row.run_number}});
    if (!row.is_stopped && !moved_ids.contains(id) && !has_later_run && active_time >= now - kMaxActiveProgressAge)
      remaining_ids.insert(id);
    // A gateway that is down cannot record its progress in the target.
    if (row.end_minute > Minute{}) target.add_copied_progress(id, row);
  }
  if (!remaining_ids.empty()) {
    throw ArchiveError(fmt::format(
        "gateways [{}] still use the previous archive; repeat the copy once they have moved, or have been down for {} "
        "minutes",
        fmt::join(remaining_ids, ", "), kMaxActiveProgressAge / 1min));
  }
  // The source's own previous archives are now the target's, except for the target itself.
  const HistoryMarkers target_markers = target.read_markers();
  for (const auto& [use_id, previous] : inherited_archives) {
    if (!target_markers.contains(use_id) || previous.state != PreviousArchiveState::pending)
      settled_archives.push_back(previous);
  }
  write_previous_archives(target, settled_archives);
  for (const auto& [use_id, previous] : read_previous_archives(target))
    result.pending_count += previous.state == PreviousArchiveState::pending ? 1 : 0;
  return result;
}

std::vector<UsedArchive> discard_previous_archives(const std::string& archive,
                                                   const std::optional<std::string>& previous_location) {
  SqlArchive connection(archive, {.is_writer = true});
  std::vector<PreviousArchive> discarded_archives;
  std::vector<UsedArchive> used_archives;
  for (const auto& [use_id, previous] : read_previous_archives(connection)) {
    const std::string& location = previous.used_archive.location;
    const bool is_selected = !previous_location || location == *previous_location ||
                             location == resolve_storage_path(*previous_location).native();
    if (previous.state != PreviousArchiveState::pending || !is_selected) continue;
    discarded_archives.push_back({previous.used_archive, PreviousArchiveState::discarded});
    used_archives.push_back(previous.used_archive);
  }
  write_previous_archives(connection, discarded_archives);
  return used_archives;
}

}  // namespace vuora
