#include "lab/check/parallel.h"

#include <algorithm>
#include <atomic>
#include <thread>

namespace vuora {

void run_in_parallel(const std::vector<std::function<void()>>& tasks) {
  std::vector<std::exception_ptr> errors(tasks.size());
  {
    std::vector<std::jthread> threads;
    threads.reserve(tasks.size());
    for (std::size_t index = 0; index < tasks.size(); ++index) {
      threads.emplace_back([&, index] {
        try {
          tasks[index]();
        } catch (...) {
          errors[index] = std::current_exception();
        }
      });
    }
  }
  for (const std::exception_ptr& error : errors) {
    if (error) std::rethrow_exception(error);
  }
}

void run_for_each_index(std::size_t index_count, const std::function<void(std::size_t)>& handle_index) {
  constexpr std::size_t kMinIndexesPerThread = 64;
  std::atomic<std::size_t> next_index = 0;
  const std::function<void()> handle_indexes = [&] {
    for (std::size_t index = next_index++; index < index_count; index = next_index++) handle_index(index);
  };
  const auto thread_count =
      std::min<std::size_t>(index_count / kMinIndexesPerThread, std::thread::hardware_concurrency());
  if (thread_count > 1) {
    run_in_parallel(std::vector(thread_count, handle_indexes));
  } else {
    handle_indexes();
  }
}

}  // namespace vuora
