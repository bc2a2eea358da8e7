#pragma once

#include "gateway/archive/sql_connection.h"
#include "gateway/policy/host_mark.h"

namespace vuora {

/// The policy log in SQLite or PostgreSQL. `policy_head` has one row, with the DatabaseState, and `policy_log` has a
/// snapshot and then a row for each revision. Not thread-safe.
class PolicyDatabase {
 public:
  /// `is_cancelled` ends a wait for the database.
  PolicyDatabase(std::string location, std::function<bool()> is_cancelled);

  /// `file_keys` seal and open the rows. Throws ArchiveError.
  [[nodiscard]] DatabaseReply handle_request(const DatabaseRequest& request, std::span<const ClusterKey> file_keys);

  /// Connects, unless a connection is open, and creates the tables if they are missing. Throws ArchiveError.
  [[nodiscard]] SqlConnection& get_connection();
  void close_connection() { connection_.reset(); }

 private:
  struct HeadRow {
    DatabaseState state;
    bool is_original = false;  // The database has not restarted, nor been restored or copied, since the row's write.
    std::int64_t key_digest = 0;
    std::int64_t spare_size = 0;  // How many more bytes of blocks may follow the snapshot.
  };

  [[nodiscard]] DatabaseReply run_request(const DatabaseRequest& request, std::span<const ClusterKey> file_keys);
  void begin_transaction();
  [[nodiscard]] HeadRow read_head();
  /// Gives the database a new id if its row is not original, or has `stale_id`.
  [[nodiscard]] HeadRow renew_id(std::optional<std::uint64_t> stale_id);
  /// Returns the spare size, or nothing if the database is not in the expected state.
  [[nodiscard]] std::optional<std::int64_t> write_update(const DatabaseState& expected_state, const LogUpdate& update,
                                                         std::span<const ClusterKey> file_keys);
  [[nodiscard]] LogUpdate read_update(const LogPosition& position, const LogPosition& head,
                                      std::span<const ClusterKey> file_keys);

  std::string location_;
  std::function<bool()> is_cancelled_;
  std::unique_ptr<SqlConnection> connection_;
  // An SQLite file has no server whose restart a restore needs, so these two show one.
  std::int64_t file_stamp_ = 0;
  std::optional<HostMark> mark_;
  std::int64_t sealed_key_digest_ = 0;  // The keys that this process has last seen the snapshot sealed with.
  bool is_damaged_ = false;
};

/// SQLite locks a whole file, so the log has its own beside `archive`. No upload or query then delays a revocation.
[[nodiscard]] std::string get_policy_location(const std::string& archive);

/// Returns a number that is equal only for gateways that name the same SQLite file on one host, or 0 for PostgreSQL.
[[nodiscard]] std::uint64_t compute_sqlite_file_id(const std::string& location);

}  // namespace vuora
