#pragma once

#include <thread>

#include "gateway/thread_count_controller.h"
#include "gateway/worker.h"

namespace vuora {

/// Runs the workers on as few threads as their load permits, and at most one thread for each.
class WorkerPool {
 public:
  explicit WorkerPool(std::vector<std::unique_ptr<Worker>> workers);
  /// Closes every session, and waits until they have closed.
  ~WorkerPool();

  [[nodiscard]] std::span<const std::unique_ptr<Worker>> get_workers() const { return workers_; }

 private:
  void run_thread(std::size_t thread_index);
  /// Passes on the workers that now belong to other threads, and sets `owned_workers` to those of this thread.
  void update_ownership(std::size_t thread_index, std::vector<Worker*>& owned_workers);

  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<std::atomic<std::size_t>> owner_indexes_;  // By worker. Only the owning thread changes an element.
  ThreadCountController controller_;
  std::atomic<bool> is_stopping_ = false;
  std::vector<EventCounter> thread_events_;
  std::vector<std::jthread> threads_;
};

}  // namespace vuora
