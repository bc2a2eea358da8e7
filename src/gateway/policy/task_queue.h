#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>

#include "platform/io/thread_group.h"

namespace vuora {

/// Runs blocking tasks in their order on one permanent thread, and on temporary ones while all are busy. Thread-safe.
class TaskQueue {
 public:
  /// Throws std::runtime_error if the system refuses the permanent thread.
  TaskQueue(std::string thread_name, std::size_t max_thread_count);
  /// Waits for the running tasks, and discards the others.
  ~TaskQueue();

  /// `task` must not throw.
  void post_task(std::function<void()> task);

 private:
  void run_tasks(bool is_permanent);

  std::string thread_name_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::function<void()>> tasks_;
  std::size_t idle_count_ = 0;
  bool is_stopping_ = false;
  ThreadGroup threads_;
};

}  // namespace vuora
