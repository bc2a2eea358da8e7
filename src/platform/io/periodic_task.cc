#include "platform/io/periodic_task.h"

#include "platform/io/process_settings.h"

namespace vuora {

PeriodicTask::PeriodicTask(std::string thread_name, std::function<Duration()> run_iteration,
                           std::function<void()> cancel_iteration)
    : cancel_iteration_(std::move(cancel_iteration)),
      thread_(std::async(std::launch::async,
                         [this, name = std::move(thread_name), run = std::move(run_iteration)]() noexcept {
                           set_thread_name(name.c_str());
                           for (Duration delay{}; wait_for_next_iteration(delay);) delay = run();
                         })) {}

PeriodicTask::~PeriodicTask() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    condition_.notify_one();
  }
  while (cancel_iteration_ && thread_.wait_for(5ms) == std::future_status::timeout) cancel_iteration_();
  thread_.wait();
}

void PeriodicTask::request_iteration() {
  const std::scoped_lock lock(mutex_);
  is_iteration_requested_ = true;
  condition_.notify_one();
}

bool PeriodicTask::wait_for_next_iteration(Duration delay) {
  std::unique_lock lock(mutex_);
  condition_.wait_for(lock, delay, [this] { return is_iteration_requested_ || is_stopping_; });
  is_iteration_requested_ = false;
  return !is_stopping_;
}

}  // namespace vuora
