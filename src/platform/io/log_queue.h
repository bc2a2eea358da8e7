#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

namespace vuora {

struct LogQueueLimits {
  /// This many waiting lines move to a backlog file.
  std::size_t file_line_count = 10'000;
  /// About 25 MB. It applies while the disk is blocked or full too.
  std::size_t max_memory_line_count = 100'000;
  std::size_t max_backlog_bytes = 1'000'000'000;
  /// The backlog leaves this much of the disk to other files.
  std::size_t min_free_bytes = 1'000'000'000;
};

/// Writes lines to a descriptor on a thread of its own, so that a blocked reader blocks no caller. A long queue
/// moves to files, whose lines are written once the descriptor accepts them, by this object or its successor.
/// Thread-safe.
class LogQueue {
 public:
  /// Duplicates `descriptor`. `backlog_directory` is created when it is needed.
  LogQueue(int descriptor, std::filesystem::path backlog_directory, LogQueueLimits limits = {});
  /// Calls close_queue.
  ~LogQueue();

  /// `line` ends with a line feed. Returns false, and drops the line, if the memory and the backlog are full.
  bool queue_line(std::string line);
  /// Returns once the queued lines are written, or the oldest of them has waited for 200 ms.
  void flush_lines();
  /// Starts saving the lines that have waited for a second, so that they survive a crash. Call it periodically.
  void save_waiting_lines();
  /// Waits up to a second for the descriptor, and moves the remaining lines to files. Later lines are discarded.
  void close_queue();

 private:
  class Writer;
  std::shared_ptr<Writer> writer_;  // Shared with `thread_`, which cannot be joined while it is blocked.
  std::thread thread_;
  std::once_flag close_flag_;
};

}  // namespace vuora
