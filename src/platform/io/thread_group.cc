#include "platform/io/thread_group.h"

#include <utility>

#include "core/base/time.h"

namespace vuora {

bool ThreadGroup::try_start_task(const std::function<void()>& task) {
  if (count_running_tasks() >= max_thread_count_) return false;
  try {
    // The future would keep the resources of `task` until count_running_tasks erases it.
    tasks_.push_back(std::async(std::launch::async, [copy = task]() mutable { std::exchange(copy, nullptr)(); }));
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

std::size_t ThreadGroup::count_running_tasks() {
  std::erase_if(tasks_, [](const auto& task) { return task.wait_for(0s) == std::future_status::ready; });
  return tasks_.size();
}

}  // namespace vuora
