#include "gateway/directory/operation_health.h"

#include <spdlog/spdlog.h>

namespace vuora {

/// Bounds the log of an outage whose error text varies.
constexpr std::size_t kMaxLoggedErrorCount = 16;

bool OperationHealth::run_operation(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const std::exception& error) {
    is_healthy_ = false;
    const std::scoped_lock lock(mutex_);
    if (logged_errors_.size() < kMaxLoggedErrorCount && logged_errors_.insert(error.what()).second) {
      spdlog::warn("{} failed: {}", operation_name_, error.what());
    }
    return false;
  }
  record_success();
  return true;
}

void OperationHealth::record_success() {
  if (is_healthy_.exchange(true)) return;
  spdlog::info("{} recovered", operation_name_);
  const std::scoped_lock lock(mutex_);
  logged_errors_.clear();
}

}  // namespace vuora
