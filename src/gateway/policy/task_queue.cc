#include "gateway/policy/task_queue.h"

#include "core/base/time.h"
#include "platform/io/process_settings.h"

namespace vuora {
namespace {

constexpr Duration kTemporaryThreadIdleTimeout = 2s;

}  // namespace

TaskQueue::TaskQueue(std::string thread_name, std::size_t max_thread_count)
    : thread_name_(std::move(thread_name)), threads_(max_thread_count) {
  if (!threads_.try_start_task([this] { run_tasks(true); }))
    throw std::runtime_error("cannot start the thread " + thread_name_);
}

TaskQueue::~TaskQueue() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  condition_.notify_all();
}

void TaskQueue::post_task(std::function<void()> task) {
  const std::scoped_lock lock(mutex_);
  if (is_stopping_) return;
  tasks_.push_back(std::move(task));
  if (tasks_.size() > idle_count_) std::ignore = threads_.try_start_task([this] { run_tasks(false); });
  condition_.notify_one();
}

void TaskQueue::run_tasks(bool is_permanent) {
  set_thread_name(thread_name_.c_str());
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_count_;
    condition_.wait_for(lock, is_permanent ? 1h : kTemporaryThreadIdleTimeout,
                        [this] { return is_stopping_ || !tasks_.empty(); });
    --idle_count_;
    if (is_stopping_ || (tasks_.empty() && !is_permanent)) return;
    if (tasks_.empty()) continue;
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
    lock.lock();
  }
}

}  // namespace vuora
