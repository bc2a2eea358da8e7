#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "core/protocol/types.h"

namespace vuora {

/// The latest issue time of each session's tokens. It outlasts a restart, so that a change after a clock's correction
/// still gets a later time. The file has lines of a session id and nanoseconds since 1970. Thread-safe.
class IssueTimeLog {
 public:
  explicit IssueTimeLog(std::filesystem::path path);

  /// Does not wait for I/O.
  void record_time(SessionId session_id, WallTime issue_time);
  [[nodiscard]] WallTime get_max_time(SessionId session_id) const;
  /// Writes the new times, and forgets those of expired tokens. Only one thread may call it at a time. If it throws,
  /// the next call tries again.
  void save_times(WallTime now);

 private:
  std::filesystem::path path_;
  std::size_t free_line_count_ = 0;  // How many lines may be appended before the file is rewritten.
  mutable std::mutex mutex_;
  std::map<SessionId, WallTime> times_;
  std::map<SessionId, WallTime> unsaved_times_;
  bool has_save_failed_ = false;
};

}  // namespace vuora
