#pragma once

#include <mutex>

#include "core/ledger/ledger_health.h"

namespace vuora {

/// Records the outcome of each attempt at an operation that fails by throwing `Error`. Thread-safe.
template <typename Error>
class ErrorTracker {
 public:
  /// Returns whether `operation` succeeded.
  template <typename Operation>
  bool run_attempt(const Operation& operation) {
    std::string message;
    try {
      operation();
    } catch (const Error& error) {
      message = error.what();
    }
    record_outcome(message);
    return message.empty();
  }

  /// An empty `error_message` records a success.
  void record_outcome(const std::string& error_message) {
    const std::scoped_lock lock(mutex_);
    status_.current_error = error_message;
    if (!error_message.empty()) ++status_.error_count;
  }

  void add_to_status(ErrorStatus& total) const {
    const std::scoped_lock lock(mutex_);
    total.error_count += status_.error_count;
    if (total.current_error.empty()) total.current_error = status_.current_error;
  }

 private:
  mutable std::mutex mutex_;
  ErrorStatus status_;
};

}  // namespace vuora
