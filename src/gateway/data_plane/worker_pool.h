#pragma once

#include <mutex>
#include <thread>

#include "gateway/data_plane/starvation_detector.h"
#include "gateway/data_plane/thread_count_controller.h"
#include "gateway/data_plane/worker.h"
#include "gateway/data_plane/worker_assignment.h"

namespace vuora {

/// Runs the workers on as few threads as their load permits, and at most one thread for each.
class WorkerPool {
 public:
  WorkerPool(std::vector<std::unique_ptr<Worker>> workers, SharedUplink& uplink);
  /// Closes every session, and waits until they have closed.
  ~WorkerPool();

  [[nodiscard]] std::span<const std::unique_ptr<Worker>> get_workers() const { return workers_; }

 private:
  struct alignas(64) RunState {
    std::atomic_flag is_running;
    std::atomic<Timestamp> due_time;  // When the worker's next iteration will have started, unless its thread is late.
  };

  struct Round {
    std::vector<Worker*> owned_workers;
    Timestamp wake_time = kNever;  // The earliest of `owned_workers`.
  };

  /// The state of one thread, which no other reads.
  struct ThreadState {
    std::size_t thread_index = 0;
    WakePolicy policy;
    std::vector<WorkerAssignment> assignments;
    std::uint64_t assignment_version = 0;
    Round round;
  };

  /// Reads the thread's assignments again if they have changed.
  void update_assignments(ThreadState& thread);
  /// Leaves the workers to the other threads until this one gets enough of a core again. The last thread keeps them.
  void suspend_starved_thread(std::size_t thread_index);
  /// Returns whether it is the turn of a suspended thread to probe its core, and this one's probe has succeeded.
  [[nodiscard]] bool poll_core_probe();
  /// Makes every thread wake and read its assignments again.
  void wake_threads();
  void run_thread(std::size_t thread_index);
  /// Runs one iteration of each assigned worker that the thread owns or that is overdue by `takeover_delay`, unless
  /// another thread is running it. Sets `thread.round`.
  void run_workers(ThreadState& thread, Duration takeover_delay, Timestamp now);

  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<RunState> run_states_;  // By worker.
  ThreadCountController controller_;
  SharedUplink& uplink_;
  std::atomic<std::uint64_t> assignment_version_ = 1;
  std::mutex usable_thread_mutex_;
  std::vector<std::size_t> usable_thread_indexes_;  // Those that are not suspended, in order. It is never empty.
  CoreProbeBackoff probe_backoff_;                  // Guarded by `usable_thread_mutex_`.
  std::atomic<bool> is_stopping_ = false;
  std::vector<EventCounter> thread_events_;
  std::vector<std::jthread> threads_;
};

}  // namespace vuora
