#pragma once

#include <mutex>

#include "gateway/archive/sql_archive.h"

namespace vuora {

/// The one archive connection that all of a gateway's uploads use in turn. Thread-safe.
///
/// It stays open if the server has connections to spare. Otherwise it closes with its last handle, and reopens within
/// a budget, so that more entries share each connection. See journal/ledger-uploads.md.
class SharedArchive {
 public:
  /// `is_cancelled` ends a wait for the budget.
  SharedArchive(SqlArchiveConnector connect_archive, std::function<bool()> is_cancelled)
      : connect_archive_(std::move(connect_archive)), is_cancelled_(std::move(is_cancelled)) {}

  /// Each call of the handle occupies the connection only for its own duration. The handle must not outlive this.
  [[nodiscard]] std::shared_ptr<Archive> create_handle();
  /// Runs `operation`, and again on a new connection if an open one fails at once. Throws ArchiveError.
  void run_operation(const std::function<void(SqlArchive&)>& operation);

 private:
  class Handle;

  void open_connection();
  /// Closes a connection that may not stay open, unless a handle needs it.
  void release_connection();

  SqlArchiveConnector connect_archive_;
  std::function<bool()> is_cancelled_;
  std::atomic<int> handle_count_ = 0;

  std::mutex mutex_;
  std::shared_ptr<SqlArchive> archive_;
  ConnectionReuse reuse_ = ConnectionReuse::never;
  Timestamp next_connection_time_ = Timestamp::min();
};

}  // namespace vuora
