#pragma once

#include <functional>
#include <memory>
#include <string>
#include <variant>

#include "core/base/bytes.h"
#include "core/base/time.h"

namespace vuora {

using SqlValue = std::variant<std::int64_t, ByteVector>;
using SqlValues = std::vector<SqlValue>;

/// A result row whose columns are BIGINT or BYTEA, and not null.
class SqlRow {
 public:
  virtual ~SqlRow() = default;
  [[nodiscard]] virtual std::int64_t get_integer(int column) const = 0;
  [[nodiscard]] virtual ByteView get_bytes(int column) const = 0;
};

using SqlRowVisitor = std::function<void(const SqlRow&)>;

/// The SQL that differs between the databases.
struct SqlDialect {
  std::string_view begin_snapshot;
  std::string_view begin_write;
  /// Expressions that configure the transaction that evaluates them. Every write needs them, because a pooler such as
  /// PgBouncer runs each transaction on any of its connections.
  std::string_view write_settings;
  std::string_view lock_schema;  // Serializes the write transactions that evaluate it.
  /// Returns the name of each table, whether this role may insert into it, and whether it may create tables.
  std::string_view list_tables;
  std::string_view match_connections;  // A condition on ledger_connections that is equivalent to the one in `{}`.
  std::string_view can_read_accounts = "SELECT 1";  // Returns whether this role may read ledger_accounts.
  std::string_view table_options;
  std::string_view least;
  std::string_view greatest;
  std::string_view current_time_ms;  // A BIGINT expression.
  std::string_view skip_locked;      // Ends a SELECT that locks its rows, and omits those that are locked.
  /// BIGINT expressions, for a write and for a read of a row. With PostgreSQL, they are equal only until the server
  /// restarts or the row or its database is copied, one of which every restore does.
  std::string_view write_stamp = "0";
  std::string_view expected_stamp = "0";
};

/// How long a connection may stay open while it is idle. One to SQLite would not notice that its file was replaced.
enum class ConnectionReuse : std::uint8_t { never, briefly, indefinitely };

/// Not thread-safe. Closing the connection rolls back an open transaction.
class SqlConnection {
 public:
  virtual ~SqlConnection() = default;
  [[nodiscard]] virtual const SqlDialect& get_dialect() const = 0;
  /// Runs one statement, with a parameter for each `?`. `visit_row` may be empty, and must not use the connection.
  /// Throws ArchiveError, after which the connection must be closed.
  virtual void execute_statement(const std::string& sql, std::span<const SqlValue> parameters,
                                 const SqlRowVisitor& visit_row) = 0;
  /// Returns a text that two connections, on any hosts, share only if they use the same database and not a copy of it.
  /// It may change when a host or server restarts. Throws ArchiveError.
  [[nodiscard]] virtual std::string read_identity() = 0;
  [[nodiscard]] virtual ConnectionReuse read_reuse_limit() { return ConnectionReuse::never; }

  virtual void begin_write_transaction() {
    execute_statement(std::string(get_dialect().begin_write), {}, {});
    execute_statement(std::string("SELECT ").append(get_dialect().write_settings), {}, {});
  }
};

[[nodiscard]] bool has_table(SqlConnection& connection, std::string_view name);
/// Call it within a write transaction. It needs no privilege if the table exists.
void create_missing_table(SqlConnection& connection, std::string_view name, std::string_view columns);

class StallMonitor;

struct SqlOptions {
  bool is_writer = false;  // A writer creates a missing file and schema.
  /// The longest wait for a lock, or for a server that sends nothing.
  Duration timeout = 30s;
  /// Polled during each wait, which it ends early, and during an SQLite reader's statements.
  std::function<bool()> is_cancelled = [] { return false; };
  /// Optional. Observes the statements of SQLite, whose file operations have no timeout.
  StallMonitor* stall_monitor = nullptr;
};

[[nodiscard]] bool is_postgres_uri(std::string_view location);
/// Returns false for any URI, and for libpq's `keyword=value` form.
[[nodiscard]] bool is_sqlite_path(const std::string& location);
/// Throws InputError, without quoting `location`, if it is malformed or holds a password.
void validate_archive_location(const std::string& location);
/// `location` is an SQLite path or a PostgreSQL URI. Throws ArchiveError if the connection fails.
[[nodiscard]] std::unique_ptr<SqlConnection> open_sql_connection(const std::string& location,
                                                                 const SqlOptions& options);

}  // namespace vuora
