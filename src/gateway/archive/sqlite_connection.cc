#include "gateway/archive/sqlite_connection.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sqlite3.h>
#include <sys/stat.h>

#include <filesystem>
#include <thread>
#include <unordered_map>

#include "core/ledger/archive.h"
#include "gateway/archive/stall_monitor.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

constexpr Duration kLockRetryInterval = 10ms;
/// A writer that waits for readers keeps new readers out. These bound one such wait, before and within a transaction.
constexpr Duration kReaderWaitTimeout = 500ms;
constexpr Duration kCommitLockTimeout = 5s;
constexpr int kInstructionsPerCancellationPoll = 100'000;

class SqliteRow final : public SqlRow {
 public:
  explicit SqliteRow(sqlite3_stmt* statement) : statement_(statement) {}

  [[nodiscard]] std::int64_t get_integer(int column) const override { return sqlite3_column_int64(statement_, column); }
  [[nodiscard]] ByteView get_bytes(int column) const override {
    return {static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_, column)),
            static_cast<std::size_t>(sqlite3_column_bytes(statement_, column))};
  }

 private:
  sqlite3_stmt* statement_;
};

/// Keeps SQLite's rollback journal: the archive stays one file, which a user can read without write permission.
class SqliteConnection final : public SqlConnection {
 public:
  SqliteConnection(std::string path, SqlOptions options)
      : path_(std::move(path)), options_(std::move(options)), lock_timeout_(options_.timeout) {
    try {
      if (options_.is_writer) create_directories_durably(std::filesystem::path(path_).parent_path());
    } catch (const std::system_error& error) {
      throw ArchiveError(fmt::format("archive {}: {}", path_, error.code().message()));
    }
    // A reader also asks for write access, to roll back the transaction of a writer that was killed.
    const int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX | (options_.is_writer ? SQLITE_OPEN_CREATE : 0);
    sqlite3* database = nullptr;
    const int result = sqlite3_open_v2(path_.c_str(), &database, flags, nullptr);
    database_.reset(database);
    check_result(result);
    check_result(sqlite3_busy_handler(database, wait_for_lock, this));
    if (!options_.is_writer)
      sqlite3_progress_handler(database, kInstructionsPerCancellationPoll, poll_cancellation, this);
  }

  [[nodiscard]] const SqlDialect& get_dialect() const override {
    static constexpr SqlDialect kDialect{
        .begin_snapshot = "BEGIN",
        .begin_write = "BEGIN IMMEDIATE",
        .write_settings = "1",
        .lock_schema = "SELECT 1",
        .list_tables = "SELECT name, 1, 1 FROM sqlite_schema WHERE type = 'table'",
        // Reads the rows in key order. In an index's order, a month takes five times as long.
        .match_connections =
            "(session_id, connection_id) IN (SELECT session_id, connection_id FROM ledger_connections WHERE {})",
        .table_options = "WITHOUT ROWID",
        .least = "MIN",
        .greatest = "MAX",
        .current_time_ms = "CAST((julianday('now') - 2440587.5) * 86400000 AS BIGINT)"};
    return kDialect;
  }

  void execute_statement(const std::string& sql, std::span<const SqlValue> parameters,
                         const SqlRowVisitor& visit_row) override {
    const auto call = monitor_call();
    sqlite3_stmt* statement = prepare_statement(sql);
    int index = 0;
    for (const SqlValue& parameter : parameters) check_result(bind_parameter(statement, ++index, parameter));
    int result = sqlite3_step(statement);
    for (; result == SQLITE_ROW; result = sqlite3_step(statement)) {
      if (visit_row) visit_row(SqliteRow(statement));
    }
    check_result(result);
    sqlite3_reset(statement);
  }

  [[nodiscard]] std::string read_identity() override {
    struct statx status{};
    if (::statx(AT_FDCWD, path_.c_str(), 0, STATX_INO | STATX_BTIME, &status) < 0) {
      throw ArchiveError(fmt::format("archive {}: {}", path_, std::generic_category().message(errno)));
    }
    return fmt::format("{} {} {} {}.{} {}", status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                       status.stx_btime.tv_sec, status.stx_btime.tv_nsec, read_file("/proc/sys/kernel/random/boot_id"));
  }

  void begin_write_transaction() override {
    wait_for_readers();
    SqlConnection::begin_write_transaction();
  }

 private:
  using Statement = std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)>;

  /// Returns once no other connection has a lock. Between its attempts it holds none, so that new readers can pass.
  void wait_for_readers() {
    const Timestamp deadline = get_monotonic_time() + options_.timeout;
    lock_timeout_ = std::min(options_.timeout, kReaderWaitTimeout);
    int result = try_exclusive_lock();
    while (result == SQLITE_BUSY && get_monotonic_time() < deadline && !options_.is_cancelled()) {
      std::this_thread::sleep_for(lock_timeout_);
      result = try_exclusive_lock();
    }
    lock_timeout_ = options_.timeout;
    check_result(result);
  }

  int try_exclusive_lock() {
    const auto call = monitor_call();
    return sqlite3_exec(database_.get(), "BEGIN EXCLUSIVE; ROLLBACK", nullptr, nullptr, nullptr);
  }

  [[nodiscard]] std::optional<StallMonitor::Call> monitor_call() const {
    if (options_.stall_monitor == nullptr) return std::nullopt;
    return std::optional<StallMonitor::Call>(std::in_place, *options_.stall_monitor);
  }

  static int poll_cancellation(void* context) {
    return static_cast<const SqliteConnection*>(context)->options_.is_cancelled() ? 1 : 0;
  }

  static int wait_for_lock(void* context, int retry_count) {
    const auto& connection = *static_cast<const SqliteConnection*>(context);
    const bool is_writing = sqlite3_txn_state(connection.database_.get(), nullptr) == SQLITE_TXN_WRITE;
    const Duration timeout = std::min(connection.lock_timeout_, is_writing ? kCommitLockTimeout : Duration::max());
    if (kLockRetryInterval * retry_count >= timeout || connection.options_.is_cancelled()) return 0;
    std::this_thread::sleep_for(kLockRetryInterval);
    return 1;
  }

  static int bind_parameter(sqlite3_stmt* statement, int index, const SqlValue& parameter) {
    const auto* bytes = std::get_if<ByteVector>(&parameter);
    if (bytes == nullptr) return sqlite3_bind_int64(statement, index, std::get<std::int64_t>(parameter));
    if (bytes->empty()) return sqlite3_bind_zeroblob(statement, index, 0);  // A null pointer would bind NULL.
    return sqlite3_bind_blob64(statement, index, bytes->data(), bytes->size(), SQLITE_STATIC);
  }

  sqlite3_stmt* prepare_statement(const std::string& sql) {
    if (const auto cached = statements_.find(sql); cached != statements_.end()) return cached->second.get();
    sqlite3_stmt* statement = nullptr;
    check_result(sqlite3_prepare_v2(database_.get(), sql.c_str(), -1, &statement, nullptr));
    statements_.try_emplace(sql, statement, sqlite3_finalize);
    return statement;
  }

  void check_result(int result) const {
    if (result == SQLITE_OK || result == SQLITE_DONE) return;
    throw ArchiveError(fmt::format("archive {}: {}", path_, sqlite3_errmsg(database_.get())));
  }

  std::string path_;
  SqlOptions options_;
  Duration lock_timeout_;
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> database_{nullptr, sqlite3_close};
  std::unordered_map<std::string, Statement> statements_;
};

}  // namespace

std::unique_ptr<SqlConnection> open_sqlite_connection(const std::string& path, const SqlOptions& options) {
  // With its memory statistics, SQLite takes one mutex for every allocation of every thread.
  [[maybe_unused]] static const int configuration_result = sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0);
  // An absolute path cannot be one of SQLite's special names, such as :memory:.
  auto connection = std::make_unique<SqliteConnection>(std::filesystem::absolute(path), options);
  // Without EXTRA, a power loss just after a commit can roll it back.
  if (options.is_writer) connection->execute_statement("PRAGMA synchronous = EXTRA", {}, {});
  return connection;
}

}  // namespace vuora
