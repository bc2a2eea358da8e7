#include "endpoint/api/session_thread.h"

#include <future>

#include "platform/io/clock.h"
#include "platform/io/process_settings.h"

namespace vuora {
namespace {

thread_local const SessionThread* current_session_thread = nullptr;

}  // namespace

void SessionThread::start_thread(std::function<void()> save_state,
                                 std::function<void(const std::string& message)> handle_failure) {
  thread_ = std::thread([this, save_state = std::move(save_state), handle_failure = std::move(handle_failure)] {
    current_session_thread = this;
    set_thread_name("vuora-session");
    std::optional<std::string> failure;
    try {
      loop_.run_until_closed(save_state);
    } catch (const std::exception& error) {
      failure = error.what();
    }
    {
      const std::scoped_lock lock(mutex_);
      has_ended_ = true;
    }
    condition_.notify_all();
    if (failure) handle_failure(*failure);
  });
}

void SessionThread::join_thread() {
  loop_.close_endpoints();
  thread_.join();
}

bool SessionThread::is_current_thread() const { return current_session_thread == this; }

bool SessionThread::run_task(const std::function<void(Timestamp now)>& task) {
  if (is_current_thread()) {
    if (!has_ended_) task(get_monotonic_time());
    return !has_ended_;
  }
  std::packaged_task<void(Timestamp)> packaged_task(std::cref(task));
  std::future<void> result = packaged_task.get_future();
  bool has_run = false;
  std::unique_lock lock(mutex_);
  if (has_ended_) return false;
  loop_.post_task([&](Timestamp now) {
    packaged_task(now);
    const std::scoped_lock task_lock(mutex_);
    has_run = true;
    condition_.notify_all();
  });
  condition_.wait(lock, [&] { return has_run || has_ended_; });
  if (has_run) result.get();
  return has_run;
}

}  // namespace vuora
