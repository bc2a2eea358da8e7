#include "gateway/worker_pool.h"

#include <poll.h>

#include <boost/container/static_vector.hpp>

#include "io/clock.h"
#include "io/process_settings.h"
#include "io/wake_moderator.h"

namespace vuora {
namespace {

/// A busy thread wakes at most once in this interval times the number of workers; see journal/wake-ups.md.
constexpr Duration kWakeIntervalPerWorker = 55us;
constexpr double kBusyEventsPerSecond = 8'000;
/// Deferrable input wakes a thread at most once a millisecond, if two events or more then share the wake-up.
constexpr ModerationSettings kDeferrableModeration{.full_events_per_second = 2'000, .max_interval = 1ms};

/// Blocks until `wake_time`, `thread_event` or input for `workers`. Ignores deferrable input until `deferral_end_time`.
void wait_for_input(std::span<Worker* const> workers, EventCounter& thread_event, Timestamp wake_time,
                    Timestamp deferral_end_time) {
  const Timestamp now = get_monotonic_time();
  if (wake_time <= now) return;
  const bool is_deferring = now < deferral_end_time;
  boost::container::static_vector<pollfd, 1 + (2 * kMaxShardCount)> requests{
      {.fd = thread_event.get_descriptor(), .events = POLLIN}};
  for (const Worker* const worker : workers) {
    requests.push_back({.fd = worker->get_urgent_descriptor(), .events = POLLIN});
    if (!is_deferring) requests.push_back({.fd = worker->get_deferrable_descriptor(), .events = POLLIN});
  }
  const timespec timeout = to_timespec(std::min(wake_time, is_deferring ? deferral_end_time : now + 1h) - now);
  if (::ppoll(requests.data(), requests.size(), &timeout, nullptr) > 0 && requests.front().revents != 0) {
    thread_event.clear_events();
  }
}

}  // namespace

WorkerPool::WorkerPool(std::vector<std::unique_ptr<Worker>> workers)
    : workers_(std::move(workers)),
      owner_indexes_(workers_.size()),
      controller_(workers_.size(), get_monotonic_time()),
      thread_events_(workers_.size()) {
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    threads_.emplace_back([this, index] { run_thread(index); });
  }
}

WorkerPool::~WorkerPool() {
  for (const auto& worker : workers_) worker->request_stop();
  for (const auto& worker : workers_) worker->wait_until_stopped();
  is_stopping_ = true;
  for (EventCounter& event : thread_events_) event.signal_event();
}

void WorkerPool::update_ownership(std::size_t thread_index, std::vector<Worker*>& owned_workers) {
  const std::size_t thread_count = controller_.get_thread_count();
  owned_workers.clear();
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    if (owner_indexes_[index] != thread_index) continue;
    if (index % thread_count == thread_index) {
      owned_workers.push_back(workers_[index].get());
    } else {
      owner_indexes_[index] = index % thread_count;
      thread_events_[index % thread_count].signal_event();
    }
  }
}

void WorkerPool::run_thread(std::size_t thread_index) {
  set_thread_name("vuora-worker");
  minimize_timer_slack();
  WakeModerator moderator({kBusyEventsPerSecond, kWakeIntervalPerWorker * static_cast<int>(workers_.size())});
  WakeModerator deferrable_moderator(kDeferrableModeration);
  std::vector<Worker*> owned_workers;
  Timestamp report_time = get_monotonic_time();
  Duration busy_duration{};
  while (!is_stopping_) {
    update_ownership(thread_index, owned_workers);
    const Timestamp start_time = get_monotonic_time();
    Timestamp wake_time = kNever;
    for (Worker* const worker : owned_workers) {
      const std::size_t event_count = worker->run_iteration();
      moderator.count_events(event_count);
      deferrable_moderator.count_events(event_count);
      wake_time = std::min(wake_time, worker->get_wake_time());
    }
    const Timestamp end_time = get_monotonic_time();
    busy_duration += end_time - start_time;
    if (end_time - report_time >= ThreadCountController::kReportInterval && !owned_workers.empty()) {
      controller_.report_load(std::exchange(busy_duration, {}), std::exchange(report_time, end_time), end_time);
      continue;  // The thread count may have changed.
    }
    if (wake_time == Worker::kNoWait) continue;
    moderator.delay_wake();
    wait_for_input(owned_workers, thread_events_[thread_index], wake_time, deferrable_moderator.update_wake_time());
    const Timestamp now = get_monotonic_time();
    moderator.record_wake(now);
    deferrable_moderator.record_wake(now);
  }
}

}  // namespace vuora
