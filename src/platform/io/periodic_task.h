#pragma once

#include <condition_variable>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>

#include "core/base/time.h"

namespace vuora {

/// Calls a function repeatedly. The process's tasks share threads, and a thread is added whenever all are busy, so a
/// blocked task delays no other unless the system refuses threads.
class PeriodicTask {
 public:
  /// `run_iteration` returns the delay until its next call, and ends the process if it throws. Its thread has `name`.
  /// The destructor calls the optional `cancel_iteration` repeatedly until a running iteration has ended.
  PeriodicTask(std::string name, std::function<Duration()> run_iteration, std::function<void()> cancel_iteration = {});
  PeriodicTask(const PeriodicTask&) = delete;
  PeriodicTask& operator=(const PeriodicTask&) = delete;
  ~PeriodicTask();

  /// Skips the current delay, or the next one if an iteration is running.
  void request_iteration();

 private:
  class Scheduler;

  std::string name_;
  std::function<Duration()> run_iteration_;
  std::function<void()> cancel_iteration_;
  std::shared_ptr<Scheduler> scheduler_;
  // The scheduler's mutex guards the rest.
  std::optional<Timestamp> due_time_;  // Unset while an iteration runs.
  bool is_iteration_requested_ = false;
  bool is_stopping_ = false;
  std::condition_variable iteration_end_;
};

}  // namespace vuora
