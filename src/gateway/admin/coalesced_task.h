#pragma once

#include <optional>

#include "gateway/directory/operation_health.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Runs a blocking operation on a thread of its own. One run serves all the requests before its start, and a caller
/// waits for it only until a timeout. Thread-safe.
class CoalescedTask {
 public:
  /// `operation` reports failure by an exception. It also runs if `is_due`, which is polled each second, returns true.
  CoalescedTask(std::string thread_name, const char* operation_name, std::function<void()> operation,
                std::function<bool()> is_due);

  /// Returns the ticket for wait_for_run.
  std::uint64_t request_run();
  /// Returns the error, unless a run that started after the request succeeds within `timeout`. It does not wait if
  /// the current run has already taken that long, or the previous one took that long to fail.
  [[nodiscard]] std::optional<std::string> wait_for_run(std::uint64_t ticket, Duration timeout);
  /// Returns the previous run's error, which is empty after a success, unless the current run has exceeded `timeout`.
  [[nodiscard]] std::string get_error(Duration timeout);

 private:
  void run_iteration();

  std::string timeout_error_;
  std::function<void()> operation_;
  std::function<bool()> is_due_;
  OperationHealth health_;
  std::mutex mutex_;
  std::condition_variable run_end_condition_;
  std::uint64_t requested_ticket_ = 0;
  std::uint64_t finished_ticket_ = 0;
  std::uint64_t succeeded_ticket_ = 0;
  std::optional<Timestamp> run_start_time_;
  Duration failure_duration_{};  // Of the previous run, or 0.
  std::string error_;
  PeriodicTask task_;
};

}  // namespace vuora
