#include "gateway/archive/archive_migration.h"

#include <spdlog/spdlog.h>

#include "gateway/archive/archive_schema.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/value_file.h"

namespace vuora {
namespace {

constexpr std::string_view kArchiveListName = "sqlite_archives.v1";
constexpr std::size_t kMigrationBatchSize = 4'096;
constexpr Duration kMigrationRetryInterval = 2s;

/// Its encoding is a disk format. The paths are canonical.
struct ArchiveList {
  std::string data_directory;
  std::vector<std::string> paths;

  bool operator==(const ArchiveList&) const = default;
};

/// Returns the SQLite files whose history `archive` may lack.
std::vector<std::string> list_earlier_archives(const std::filesystem::path& data_directory,
                                               const std::string& archive) {
  ArchiveList list = read_value_file<ArchiveList>(data_directory / kArchiveListName).value_or(ArchiveList{});
  if (is_postgres_uri(archive)) return list.paths;
  // A copy of a data directory with another SQLite file is a second installation, which must not read the first.
  if (list.data_directory != resolve_storage_path(data_directory).native()) return {};
  std::erase(list.paths, resolve_storage_path(archive).native());
  return list.paths;
}

/// The operator has moved or deleted such a file.
bool is_removed_archive(const std::string& path) {
  std::error_code error;
  return !std::filesystem::is_regular_file(path, error) &&
         (!error || error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory);
}

}  // namespace

ArchiveMigration::ArchiveMigration(GatewayId gateway_id, const std::filesystem::path& data_directory,
                                   const std::string& archive)
    : gateway_id_(gateway_id),
      data_directory_(data_directory),
      archive_(archive),
      pending_paths_(list_earlier_archives(data_directory, archive)) {
  try_save_paths();
}

void ArchiveMigration::try_save_paths() {
  // The log writer reports a failing disk.
  is_saved_ = ErrorTracker<std::runtime_error>().run_attempt([this] { save_paths(); });
}

Duration ArchiveMigration::run_step(const ArchiveConnector& connect_archive) {
  if (!is_saved_) try_save_paths();
  if (pending_paths_.empty()) return is_saved_ ? 24h : kMigrationRetryInterval;
  return errors_.run_attempt([&] { copy_batch(connect_archive); }) ? 0s : kMigrationRetryInterval;
}

void ArchiveMigration::copy_batch(const ArchiveConnector& connect_archive) {
  const std::string& path = pending_paths_.back();
  std::vector<LedgerEntry> entries;
  RowKey last_key{};
  if (is_removed_archive(path)) {
    spdlog::warn("the previous archive {} does not exist, so its history is not copied", path);
  } else if (const auto source = open_sql_connection(path, {.timeout = kMigrationRetryInterval});
             has_archive_schema(*source)) {
    source->execute_statement(
        fmt::format(R"(SELECT m.minute, m.gateway_record, m.client_record, c.account, m.session_id, m.connection_id
                       FROM ledger_minutes AS m CROSS JOIN ledger_connections AS c USING (session_id, connection_id)
                       WHERE {} ORDER BY m.session_id, m.connection_id, m.minute LIMIT {})",
                    copied_key_ ? "(m.session_id, m.connection_id, m.minute) > (?, ?, ?)" : "TRUE",
                    kMigrationBatchSize),
        copied_key_ ? SqlValues(copied_key_->begin(), copied_key_->end()) : SqlValues{}, [&](const SqlRow& row) {
          entries.push_back(decode_entry(row, view_as_text(row.get_bytes(3))));
          last_key = {row.get_integer(4), row.get_integer(5), row.get_integer(0)};
        });
    if (entries.empty()) spdlog::info("the archive holds all history of the previous archive {}", path);
  }
  if (entries.empty()) {
    pending_paths_.pop_back();
    copied_key_.reset();
    is_saved_ = false;
  } else {
    connect_archive()->write_batch(gateway_id_, entries, {});
    copied_key_ = last_key;
  }
}

void ArchiveMigration::save_paths() {
  ArchiveList list{resolve_storage_path(data_directory_), pending_paths_};
  if (!is_postgres_uri(archive_)) list.paths.push_back(resolve_storage_path(archive_));
  const std::filesystem::path path = data_directory_ / kArchiveListName;
  if (read_value_file<ArchiveList>(path) == list) return;
  write_value_file(path, list);
  permissions(path, std::filesystem::perms::group_read,
              std::filesystem::perm_options::add);  // Queries read it, like the log.
}

void check_archive_migration(const std::filesystem::path& data_directory, const std::string& archive) {
  for (const std::string& path : list_earlier_archives(data_directory, archive)) {
    if (is_removed_archive(path)) continue;
    throw ArchiveError(fmt::format(
        "the gateway has yet to copy its previous archive {} into the current one; see `archive_error` in its status, "
        "or move the file away to discard that history",
        path));
  }
}

}  // namespace vuora
