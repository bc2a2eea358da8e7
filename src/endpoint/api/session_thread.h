#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "endpoint/endpoint_loop.h"

namespace vuora {

/// Runs an EndpointLoop on a thread of its own, and lets other threads call into it synchronously.
class SessionThread {
 public:
  /// Only for set-up, before start_thread.
  [[nodiscard]] EndpointLoop& get_loop() { return loop_; }

  /// `handle_failure` runs on the thread if an exception ends the loop. `save_state` runs first, while tasks still do.
  void start_thread(std::function<void()> save_state, std::function<void(const std::string& message)> handle_failure);
  /// Closes the endpoints and waits for the thread. Call it before destroying what the endpoints refer to.
  void join_thread();
  [[nodiscard]] bool is_current_thread() const;

  /// Runs `task` on the thread, waits for it and rethrows its exception. Returns false if the loop has ended.
  [[nodiscard]] bool run_task(const std::function<void(Timestamp now)>& task);

 private:
  EndpointLoop loop_;
  std::mutex mutex_;
  std::condition_variable condition_;
  bool has_ended_ = false;
  std::thread thread_;
};

}  // namespace vuora
