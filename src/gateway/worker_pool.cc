#include "gateway/worker_pool.h"

#include <poll.h>

#include <bit>

#include "gateway/starvation_detector.h"
#include "platform/io/clock.h"
#include "platform/io/process_settings.h"
#include "platform/io/wake_moderator.h"

namespace vuora {
namespace {

/// Any active thread runs a worker that has not run for this long, because its own thread may be waiting for a core.
constexpr Duration kTakeoverDelay = WakePolicy::kMaxDeferral + 300us;
/// The same for a thread that has work left. Without it, busy threads would keep moving workers between their caches.
constexpr Duration kBusyTakeoverDelay = 3ms;
constexpr Duration kStarvationProbeInterval = 250ms;

static_assert(kMaxShardCount <= 64, "usable_thread_mask_ needs a bit for each thread");

/// Blocks until `wake_time`, `thread_event` or input for `workers`, as far as `limits` permit.
void wait_for_input(std::span<Worker* const> workers, EventCounter& thread_event, Timestamp wake_time,
                    const WakeLimits& limits) {
  delay_wake(limits.urgent_input);
  if (limits.expects_input) return;
  wake_time = std::max(wake_time, limits.timer);
  const Timestamp now = get_monotonic_time();
  if (wake_time <= now) return;
  const bool is_deferring = now < limits.deferrable_input;
  boost::container::static_vector<pollfd, 1 + (2 * kMaxShardCount)> requests{
      {.fd = thread_event.get_descriptor(), .events = POLLIN}};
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

WorkerPool::WorkerPool(std::vector<std::unique_ptr<Worker>> workers)
    : workers_(std::move(workers)),
      run_states_(workers_.size()),
      controller_(workers_.size(), get_monotonic_time(), count_available_cores()),
      usable_thread_mask_(UINT64_MAX >> (64 - workers_.size())),
      thread_events_(workers_.size()) {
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
  for (EventCounter& event : thread_events_) event.signal_event();
}

std::size_t WorkerPool::get_owner_index(std::size_t worker_index) const {
  std::uint64_t mask = usable_thread_mask_;
  const std::size_t active_count = std::min<std::size_t>(controller_.get_thread_count(), std::popcount(mask));
  for (std::size_t rank = worker_index % active_count; rank > 0; --rank) mask &= mask - 1;
  return std::countr_zero(mask);
}

void WorkerPool::suspend_starved_thread(std::size_t thread_index) {
  const std::uint64_t thread_bit = std::uint64_t{1} << thread_index;
  std::uint64_t mask = usable_thread_mask_;
  do {
    if (mask == thread_bit) return;
  } while (!usable_thread_mask_.compare_exchange_weak(mask, mask & ~thread_bit));
  wake_threads();
  while (!is_stopping_ && !probe_core_share()) std::this_thread::sleep_for(kStarvationProbeInterval);
  usable_thread_mask_ |= thread_bit;
  wake_threads();
}

WorkerPool::Round WorkerPool::run_workers(std::size_t thread_index, WakePolicy& policy, Duration takeover_delay,
                                          Timestamp now) {
  Round round;
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    RunState& state = run_states_[index];
    const bool is_overdue = now - state.end_time.load(std::memory_order_relaxed) > takeover_delay;
    if ((get_owner_index(index) != thread_index && !is_overdue) || state.is_running.test_and_set()) continue;
    policy.count_events(workers_[index]->run_iteration());
    const Timestamp wake_time = workers_[index]->get_wake_time();
    state.end_time.store(get_monotonic_time(), std::memory_order_relaxed);
    state.is_running.clear();
    if (const std::size_t owner_index = get_owner_index(index); owner_index != thread_index) {
      thread_events_[owner_index].signal_event();  // Its wake time is outdated, or it has skipped the worker.
    } else {
      round.owned_workers.push_back(workers_[index].get());
      round.wake_time = std::min(round.wake_time, wake_time);
    }
  }
  return round;
}

void WorkerPool::run_thread(std::size_t thread_index) {
  set_thread_name("vuora-worker");
  minimize_timer_slack();
  WakePolicy policy(workers_.size());
  Timestamp report_time = get_monotonic_time();
  Duration busy_duration{};
  StarvationDetector starvation;
  bool has_work_left = false;
  while (!is_stopping_) {
    const Timestamp start_time = get_monotonic_time();
    const Round round =
        run_workers(thread_index, policy, has_work_left ? kBusyTakeoverDelay : kTakeoverDelay, start_time);
    has_work_left = round.wake_time == Worker::kNoWait;
    const Timestamp now = get_monotonic_time();
    busy_duration += now - start_time;
    if (now - report_time >= ThreadCountController::kReportInterval) {
      if (controller_.report_load(thread_index, busy_duration, std::exchange(report_time, now), now)) wake_threads();
      if (starvation.record_usage(std::exchange(busy_duration, {}), read_thread_usage()) ||
          (starvation.needs_scheduler_times(now) && starvation.record_scheduler_times(read_scheduler_times(), now))) {
        suspend_starved_thread(thread_index);
        continue;
      }
    }
    if (has_work_left) continue;
    wait_for_input({round.owned_workers.data(), round.owned_workers.size()}, thread_events_[thread_index],
                   round.wake_time, policy.compute_limits(controller_.get_thread_count(), start_time));
  }
}

}  // namespace vuora
