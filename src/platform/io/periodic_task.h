#pragma once

#include <condition_variable>
#include <functional>
#include <future>

#include "core/base/time.h"

namespace vuora {

/// Calls a function repeatedly on a thread of its own.
class PeriodicTask {
 public:
  /// `run_iteration` returns the delay until its next call, and ends the process if it throws.
  /// The destructor calls the optional `cancel_iteration` repeatedly until the thread has ended.
  PeriodicTask(std::string thread_name, std::function<Duration()> run_iteration,
               std::function<void()> cancel_iteration = {});
  ~PeriodicTask();

  /// Skips the current delay, or the next one if an iteration is running.
  void request_iteration();

 private:
  /// Returns false if the task must stop.
  bool wait_for_next_iteration(Duration delay);

  std::function<void()> cancel_iteration_;
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_iteration_requested_ = false;
  bool is_stopping_ = false;
  std::future<void> thread_;
};

}  // namespace vuora
