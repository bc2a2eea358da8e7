#include "gateway/admin/coalesced_task.h"

#include "platform/io/clock.h"
#include "platform/io/running_timeout.h"

namespace vuora {

CoalescedTask::CoalescedTask(std::string thread_name, const char* operation_name, std::function<void()> operation,
                             std::function<bool()> is_due)
    : timeout_error_(std::string(operation_name) + " timed out"),
      operation_(std::move(operation)),
      is_due_(std::move(is_due)),
      health_(operation_name),
      task_(std::move(thread_name), [this] {
        run_iteration();
        return Duration{1s};
      }) {}

std::uint64_t CoalescedTask::request_run() {
  const std::scoped_lock lock(mutex_);
  task_.request_iteration();
  return ++requested_ticket_;
}

std::optional<std::string> CoalescedTask::wait_for_run(std::uint64_t ticket, Duration timeout) {
  std::unique_lock lock(mutex_);
  const Timestamp now = get_monotonic_time();
  if (std::max(failure_duration_, now - run_start_time_.value_or(now)) < timeout) {
    RunningTimeout(timeout).wait_for_event([&](Timestamp deadline) {
      return run_end_condition_.wait_until(lock, deadline, [&] { return finished_ticket_ >= ticket; });
    });
  }
  if (succeeded_ticket_ >= ticket) return std::nullopt;
  return finished_ticket_ >= ticket ? error_ : timeout_error_;
}

std::string CoalescedTask::get_error(Duration timeout) {
  const std::scoped_lock lock(mutex_);
  return run_start_time_ && get_monotonic_time() - *run_start_time_ > timeout ? timeout_error_ : error_;
}

void CoalescedTask::run_iteration() {
  const bool is_due = is_due_();
  std::unique_lock lock(mutex_);
  const std::uint64_t ticket = requested_ticket_;
  if (ticket == finished_ticket_ && !is_due) return;
  const Timestamp start_time = get_monotonic_time();
  run_start_time_ = start_time;
  lock.unlock();
  std::string error_text;
  const bool has_succeeded = health_.run_operation([&] {
    try {
      operation_();
    } catch (const std::exception& error) {
      error_text = error.what();
      throw;
    }
  });
  lock.lock();
  run_start_time_.reset();
  finished_ticket_ = ticket;
  if (has_succeeded) succeeded_ticket_ = ticket;
  failure_duration_ = has_succeeded ? Duration{} : get_monotonic_time() - start_time;
  error_ = std::move(error_text);
  run_end_condition_.notify_all();
}

}  // namespace vuora
