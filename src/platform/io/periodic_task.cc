#include "platform/io/periodic_task.h"

#include <set>
#include <utility>

#include "platform/io/clock.h"
#include "platform/io/process_settings.h"
#include "platform/io/thread_group.h"

namespace vuora {
namespace {

/// Each waits for another due time, so that starting an iteration rarely wakes a second thread.
constexpr std::size_t kIdleThreadCount = 3;
/// Further idle threads end once none has been added for this long.
constexpr Duration kSurplusThreadLifetime = 2s;
constexpr Duration kMaxTaskDelay = 24h;

}  // namespace

class PeriodicTask::Scheduler {
 public:
  Scheduler() {
    const std::scoped_lock lock(mutex_);
    for (std::size_t count = 0; count < kIdleThreadCount; ++count) add_thread();
    if (starting_thread_count_ == 0) throw std::runtime_error("the system refuses a thread for periodic tasks");
  }

  ~Scheduler() {
    {
      const std::scoped_lock lock(mutex_);
      is_stopping_ = true;
    }
    condition_.notify_all();
    threads_.wait_for_tasks();
  }

  /// The threads end with the last task.
  static std::shared_ptr<Scheduler> get_shared_instance() {
    static std::mutex mutex;
    static std::weak_ptr<Scheduler> instance;
    const std::scoped_lock lock(mutex);
    std::shared_ptr<Scheduler> scheduler = instance.lock();
    if (!scheduler) instance = scheduler = std::make_shared<Scheduler>();
    return scheduler;
  }

  void request_iteration(PeriodicTask& task) {
    const Timestamp now = get_monotonic_time();
    const std::scoped_lock lock(mutex_);
    if (!task.due_time_ || task.is_stopping_) {
      task.is_iteration_requested_ = true;
    } else if (*task.due_time_ > now) {
      queue_.erase({*task.due_time_, &task});
      queue_task(task, now);
      ensure_waiting_thread();
    }
  }

  void remove_task(PeriodicTask& task) {
    std::unique_lock lock(mutex_);
    task.is_stopping_ = true;
    while (!task.iteration_end_.wait_for(lock, 5ms, [&] { return task.due_time_.has_value(); })) {
      lock.unlock();
      if (task.cancel_iteration_) task.cancel_iteration_();
      lock.lock();
    }
    queue_.erase({*task.due_time_, &task});
  }

 private:
  // The caller of these four holds `mutex_`.
  void queue_task(PeriodicTask& task, Timestamp due_time) {
    task.due_time_ = due_time;
    if (!task.is_stopping_) queue_.emplace(due_time, &task);
  }

  void add_thread() {
    if (threads_.try_start_task([this]() noexcept { run_thread(); })) ++starting_thread_count_;
    last_addition_time_ = get_monotonic_time();
  }

  /// Makes some thread wake by the first due time.
  void ensure_waiting_thread() {
    if (queue_.empty() || starting_thread_count_ > 0) return;
    if (wake_times_.empty()) {
      add_thread();
    } else if (*wake_times_.begin() > queue_.begin()->first) {
      condition_.notify_one();
    }
  }

  /// Returns the first due time by which no other thread wakes for that task.
  [[nodiscard]] Timestamp choose_wake_time(Timestamp now) const {
    auto wake_time = wake_times_.begin();
    for (const auto& [due_time, task] : queue_) {
      if (wake_time == wake_times_.end() || *wake_time++ > due_time) return due_time;
    }
    return now + kMaxTaskDelay;
  }

  void run_thread() {
    std::unique_lock lock(mutex_);
    --starting_thread_count_;
    while (!is_stopping_) {
      const Timestamp now = get_monotonic_time();
      if (!queue_.empty() && queue_.begin()->first <= now) {
        run_iteration(*queue_.extract(queue_.begin()).value().second, lock);
      } else if (wake_times_.size() >= kIdleThreadCount && now >= last_addition_time_ + kSurplusThreadLifetime) {
        ensure_waiting_thread();
        return;
      } else {
        const auto wake_time = wake_times_.insert(choose_wake_time(now));
        condition_.wait_for(lock, *wake_time - now);
        wake_times_.erase(wake_time);
      }
    }
  }

  void run_iteration(PeriodicTask& task, std::unique_lock<std::mutex>& lock) {
    task.due_time_.reset();
    ensure_waiting_thread();
    lock.unlock();
    set_thread_name(task.name_.c_str());
    const Duration delay = std::clamp(task.run_iteration_(), Duration{}, kMaxTaskDelay);
    lock.lock();
    queue_task(task, get_monotonic_time() + (std::exchange(task.is_iteration_requested_, false) ? 0s : delay));
    task.iteration_end_.notify_one();
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::set<std::pair<Timestamp, PeriodicTask*>> queue_;
  std::multiset<Timestamp> wake_times_;  // One for each idle thread.
  std::size_t starting_thread_count_ = 0;
  Timestamp last_addition_time_;
  bool is_stopping_ = false;
  ThreadGroup threads_{SIZE_MAX};
};

PeriodicTask::PeriodicTask(std::string name, std::function<Duration()> run_iteration,
                           std::function<void()> cancel_iteration)
    : name_(std::move(name)),
      run_iteration_(std::move(run_iteration)),
      cancel_iteration_(std::move(cancel_iteration)),
      scheduler_(Scheduler::get_shared_instance()),
      due_time_(kNever) {
  request_iteration();
}

PeriodicTask::~PeriodicTask() { scheduler_->remove_task(*this); }

void PeriodicTask::request_iteration() { scheduler_->request_iteration(*this); }

}  // namespace vuora
