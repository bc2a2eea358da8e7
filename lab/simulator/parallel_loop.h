#pragma once

#include <atomic>
#include <barrier>
#include <functional>
#include <thread>
#include <vector>

namespace vuora {

/// Runs the iterations of a loop on threads that persist between loops, thousands of times a second.
class ParallelLoop {
 public:
  using Body = std::function<void(std::size_t index)>;

  /// `thread_count` includes the calling thread.
  explicit ParallelLoop(std::size_t thread_count);
  ParallelLoop(const ParallelLoop&) = delete;
  ParallelLoop& operator=(const ParallelLoop&) = delete;
  ~ParallelLoop();

  /// Calls `body` with each index from `begin` to before `end`. Rethrows the exception of the lowest index, if any.
  void run_iterations(std::size_t begin, std::size_t end, const Body& body);

 private:
  void take_iterations();

  const Body* body_ = nullptr;  // Null tells the threads to end.
  std::atomic<std::size_t> next_index_ = 0;
  std::vector<std::exception_ptr> errors_;  // By index.
  std::barrier<> barrier_;
  std::vector<std::jthread> threads_;
};

}  // namespace vuora
