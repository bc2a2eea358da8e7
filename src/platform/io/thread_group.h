#pragma once

#include <functional>
#include <future>
#include <vector>

namespace vuora {

/// Runs each task on a new thread, so that an idle group has none and a blocked task delays no other.
/// The destructor waits for the tasks. Not thread-safe.
class ThreadGroup {
 public:
  explicit ThreadGroup(std::size_t max_thread_count) : max_thread_count_(max_thread_count) {}

  /// Returns false, and does not run `task`, if `max_thread_count` tasks are running or the system refuses a thread.
  /// An exception from `task` is discarded.
  [[nodiscard]] bool try_start_task(const std::function<void()>& task);
  [[nodiscard]] std::size_t count_running_tasks();
  void wait_for_tasks() { tasks_.clear(); }

 private:
  std::size_t max_thread_count_;
  std::vector<std::future<void>> tasks_;
};

}  // namespace vuora
