#include "directory/operation_health.h"

#include <spdlog/spdlog.h>

namespace vuora {

bool OperationHealth::run_operation(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const std::exception& error) {
    if (is_healthy_.exchange(false)) spdlog::warn("{} failed: {}", operation_name_, error.what());
    return false;
  }
  record_success();
  return true;
}

void OperationHealth::record_success() {
  if (!is_healthy_.exchange(true)) spdlog::info("{} recovered", operation_name_);
}

}  // namespace vuora
