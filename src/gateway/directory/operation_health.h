#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <set>
#include <string>

namespace vuora {

/// The state of an operation that is retried in the background. Logs each cause of an outage once. Thread-safe.
class OperationHealth {
 public:
  explicit OperationHealth(const char* operation_name) : operation_name_(operation_name) {}

  /// Runs `operation` and records its result. An exception is a failure. Returns whether it succeeded.
  bool run_operation(const std::function<void()>& operation);
  void record_success();
  [[nodiscard]] bool is_healthy() const { return is_healthy_; }

 private:
  const char* operation_name_;
  std::atomic<bool> is_healthy_ = true;
  std::mutex mutex_;
  std::set<std::string> logged_errors_;
};

}  // namespace vuora
