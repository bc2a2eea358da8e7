#pragma once

#include <functional>
#include <future>
#include <vector>

namespace vuora {

/// Runs each task on a thread of its own, waits for all, and rethrows the exception of the first one that failed.
inline void run_in_parallel(std::initializer_list<std::function<void()>> tasks) {
  std::vector<std::future<void>> results;
  for (const auto& task : tasks) results.push_back(std::async(std::launch::async, task));
  for (auto& result : results) result.get();
}

}  // namespace vuora
