#pragma once

#include <algorithm>
#include <span>
#include <vector>

namespace vuora {

/// A worker that a thread runs: always if it is the owner, and otherwise when the owner is late.
struct WorkerAssignment {
  std::size_t worker_index = 0;
  std::size_t owner_index = 0;  // Of the thread that waits for the worker's input and timers.

  bool operator==(const WorkerAssignment&) const = default;
};

/// Spreads the workers over the threads with `active_indexes`, and returns the part of the thread with `thread_index`.
/// A thread stands in for only a few others, because each round reads a cache line of every worker that it may run.
[[nodiscard]] inline std::vector<WorkerAssignment> assign_workers(std::size_t worker_count,
                                                                  std::span<const std::size_t> active_indexes,
                                                                  std::size_t thread_index) {
  constexpr std::size_t kMaxBackupThreadCount = 3;
  const std::size_t thread_count = active_indexes.size();
  const auto rank = static_cast<std::size_t>(std::ranges::find(active_indexes, thread_index) - active_indexes.begin());
  std::vector<WorkerAssignment> assignments;
  for (std::size_t index = 0; index < worker_count && rank < thread_count; ++index) {
    if ((index + thread_count - rank) % thread_count > kMaxBackupThreadCount) continue;
    assignments.push_back({.worker_index = index, .owner_index = active_indexes[index % thread_count]});
  }
  return assignments;
}

}  // namespace vuora
