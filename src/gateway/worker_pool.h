#pragma once

#include <boost/container/static_vector.hpp>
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
  struct alignas(64) RunState {
    std::atomic_flag is_running;
    std::atomic<Timestamp> end_time;  // Of the worker's last iteration.
  };

  struct Round {
    boost::container::static_vector<Worker*, kMaxShardCount> owned_workers;
    Timestamp wake_time = kNever;  // The earliest of `owned_workers`.
  };

  /// Returns the index of the thread that waits for the worker's input and timers.
  [[nodiscard]] std::size_t get_owner_index(std::size_t worker_index) const;
  /// Leaves the workers to the other threads until this one gets enough of a core again. The last thread keeps them.
  void suspend_starved_thread(std::size_t thread_index);
  void wake_threads();
  void run_thread(std::size_t thread_index);
  /// Runs one iteration of each worker that the thread owns or that is overdue, unless another thread is running it.
  [[nodiscard]] Round run_workers(std::size_t thread_index, WakePolicy& policy, Duration takeover_delay, Timestamp now);

  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<RunState> run_states_;  // By worker.
  ThreadCountController controller_;
  std::atomic<std::uint64_t> usable_thread_mask_;  // A bit for each thread that is not suspended. It is never 0.
  std::atomic<bool> is_stopping_ = false;
  std::vector<EventCounter> thread_events_;
  std::vector<std::jthread> threads_;
};

}  // namespace vuora
