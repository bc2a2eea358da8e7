#include "gateway/data_plane/worker_pool.h"

#include <poll.h>

#include <boost/container/small_vector.hpp>
#include <numeric>

#include "platform/io/clock.h"
#include "platform/io/process_settings.h"
#include "platform/io/wake_moderator.h"

namespace vuora {
namespace {

/// Another thread runs a worker that is overdue by this time, because its own thread may be waiting for a core.
constexpr Duration kTakeoverDelay = 300us;
/// The same for a thread that has work left. Without it, busy threads would keep moving workers between their caches.
constexpr Duration kBusyTakeoverDelay = 2ms;
constexpr Duration kProbePollInterval = 10ms;

/// Blocks until `wake_time`, `thread_event` or input for `workers`, as far as `limits` permit.
void wait_for_input(std::span<Worker* const> workers, EventCounter& thread_event, Timestamp wake_time,
                    const WakeLimits& limits) {
  delay_wake(limits.urgent_input);
  if (limits.expects_input) return;
  wake_time = std::max(wake_time, limits.timer);
  const Timestamp now = get_monotonic_time();
  if (wake_time <= now) return;
  const bool is_deferring = now < limits.deferrable_input;
  boost::container::small_vector<pollfd, 32> requests{{.fd = thread_event.get_descriptor(), .events = POLLIN}};
  for (const Worker* const worker : workers) {
    requests.push_back({.fd = worker->get_urgent_descriptor(), .events = POLLIN});
    if (!is_deferring) requests.push_back({.fd = worker->get_deferrable_descriptor(), .events = POLLIN});
  }
  const timespec timeout = to_timespec(std::min(wake_time, is_deferring ? limits.deferrable_input : now + 1h) - now);
  if (::ppoll(requests.data(), requests.size(), &timeout, nullptr) > 0 && requests.front().revents != 0) {
    thread_event.clear_events();
  }
}

}  // namespace

WorkerPool::WorkerPool(std::vector<std::unique_ptr<Worker>> workers, SharedUplink& uplink)
    : workers_(std::move(workers)),
      run_states_(workers_.size()),
      controller_(workers_.size(), get_monotonic_time(), count_available_cores()),
      uplink_(uplink),
      usable_thread_indexes_(workers_.size()),
      thread_events_(workers_.size()) {
  std::iota(usable_thread_indexes_.begin(), usable_thread_indexes_.end(), 0);
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    threads_.emplace_back([this, index] { run_thread(index); });
  }
}

WorkerPool::~WorkerPool() {
  for (const auto& worker : workers_) worker->request_stop();
  for (const auto& worker : workers_) worker->wait_until_stopped();
  is_stopping_ = true;
  wake_threads();
}

void WorkerPool::wake_threads() {
  ++assignment_version_;
  for (EventCounter& event : thread_events_) event.signal_event();
}

void WorkerPool::update_assignments(ThreadState& thread) {
  const std::uint64_t version = assignment_version_;
  if (std::exchange(thread.assignment_version, version) == version) return;
  const std::scoped_lock lock(usable_thread_mutex_);
  const std::size_t active_count = std::min(controller_.get_thread_count(), usable_thread_indexes_.size());
  thread.assignments =
      assign_workers(workers_.size(), std::span(usable_thread_indexes_).first(active_count), thread.thread_index);
}

bool WorkerPool::poll_core_probe() {
  std::unique_lock lock(usable_thread_mutex_);
  if (!probe_backoff_.start_probe(get_monotonic_time())) return false;
  lock.unlock();
  if (!probe_core_share()) return false;
  lock.lock();
  probe_backoff_.record_success();
  return true;
}

void WorkerPool::suspend_starved_thread(std::size_t thread_index) {
  std::unique_lock lock(usable_thread_mutex_);
  if (usable_thread_indexes_.size() == 1) return;
  std::erase(usable_thread_indexes_, thread_index);
  lock.unlock();
  wake_threads();
  while (!is_stopping_ && !poll_core_probe()) std::this_thread::sleep_for(kProbePollInterval);
  lock.lock();
  usable_thread_indexes_.insert(std::ranges::lower_bound(usable_thread_indexes_, thread_index), thread_index);
  lock.unlock();
  wake_threads();
}

void WorkerPool::run_workers(ThreadState& thread, Duration takeover_delay, Timestamp now) {
  update_assignments(thread);
  thread.round.owned_workers.clear();
  thread.round.wake_time = kNever;
  for (const auto [index, owner_index] : thread.assignments) {
    RunState& state = run_states_[index];
    const bool is_owner = owner_index == thread.thread_index;
    const bool is_due = is_owner || now - state.due_time.load(std::memory_order_relaxed) > takeover_delay;
    if (!is_due || state.is_running.test_and_set()) continue;
    thread.policy.count_events(workers_[index]->run_iteration());
    const Timestamp wake_time = workers_[index]->get_wake_time();
    state.due_time.store(get_monotonic_time() + thread.policy.get_max_interval(), std::memory_order_relaxed);
    state.is_running.clear();
    if (assignment_version_ != thread.assignment_version) {
      for (EventCounter& event : thread_events_) event.signal_event();  // A new owner may have skipped the worker.
    } else if (!is_owner) {
      thread_events_[owner_index].signal_event();  // Its wake time is outdated, or it has skipped the worker.
    }
    if (!is_owner) continue;
    thread.round.owned_workers.push_back(workers_[index].get());
    thread.round.wake_time = std::min(thread.round.wake_time, wake_time);
  }
}

void WorkerPool::run_thread(std::size_t thread_index) {
  set_thread_name("vuora-worker");
  minimize_timer_slack();
  ThreadState thread{.thread_index = thread_index, .policy = WakePolicy(workers_.size())};
  Timestamp report_time = get_monotonic_time();
  Duration busy_duration{};
  StarvationDetector starvation;
  bool has_work_left = false;
  while (!is_stopping_) {
    const Timestamp start_time = get_monotonic_time();
    run_workers(thread, has_work_left ? kBusyTakeoverDelay : kTakeoverDelay, start_time);
    has_work_left = thread.round.wake_time == Worker::kNoWait;
    const Timestamp now = get_monotonic_time();
    busy_duration += now - start_time;
    uplink_.get_cpu_meter().add_busy_time(thread_index, controller_.scale_to_all_threads(now - start_time));
    if (now - report_time >= ThreadCountController::kReportInterval) {
      if (controller_.set_quota(uplink_.get_cpu_meter().get_quota())) wake_threads();
      if (controller_.report_load(thread_index, busy_duration, std::exchange(report_time, now), now)) wake_threads();
      if (starvation.record_usage(std::exchange(busy_duration, {}), read_thread_usage()) ||
          (starvation.needs_scheduler_times(now) && starvation.record_scheduler_times(read_scheduler_times(), now))) {
        suspend_starved_thread(thread_index);
        continue;
      }
    }
    if (has_work_left) continue;
    thread.policy.set_cpu_shortage(uplink_.is_batching());
    wait_for_input(thread.round.owned_workers, thread_events_[thread_index], thread.round.wake_time,
                   thread.policy.compute_limits(controller_.get_thread_count(), start_time));
    const Timestamp due_time = std::max(thread.round.wake_time, now + thread.policy.get_max_interval());
    if (const Timestamp end_time = get_monotonic_time(); end_time > due_time) {
      uplink_.get_cpu_meter().add_lost_time(thread_index, end_time - due_time);
    }
  }
}

}  // namespace vuora
