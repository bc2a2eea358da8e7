#include "endpoint/endpoint_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "endpoint/endpoint_driver.h"
#include "platform/io/clock.h"
#include "platform/io/wake_moderator.h"

namespace vuora {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

/// While both have work, timers and input alternate in slices of this length.
constexpr Duration kTimeSlice = 250us;
/// After a longer gap between two clock readings, or a longer backlog, the sockets may hold input that makes a due
/// timer needless. Timers that take unread answers for silence would add to an overload.
constexpr Duration kPauseThreshold = 20ms;
/// Bounds the input that precedes the timers after a pause or in a backlog: a session has about this many sockets.
constexpr std::size_t kCatchUpEventsPerEndpoint = 8;
constexpr std::size_t kStreamReadSize = 262'144;
/// Only a loop with dozens of sessions has events this often.
constexpr Duration kDefaultWakeInterval = 200us;

}  // namespace

class EndpointLoop::State {
 public:
  void run_until_closed() {
    on_schedule_time_ = read_clock();
    while (has_work()) {
      const bool has_fired_all_timers = fire_due_timers();
      handle_iteration_();
      if (!has_fired_all_timers) {
        const bool has_backlog = backlog_start_time_ < last_clock_reading_ - kPauseThreshold;
        if (has_paused_ || has_backlog) {
          catch_up();
        } else {
          read_input(kTimeSlice);
        }
      } else if (has_work()) {
        wait_for_work();
      }
    }
    handle_iteration_();
  }

 private:
  friend class EndpointLoop;

  [[nodiscard]] bool has_work() const {
    return !context_.stopped() && (!timers_.empty() || environment_.closing_connection_count > 0);
  }

  [[nodiscard]] Timestamp get_next_timeout() const { return timers_.empty() ? kNever : timers_.begin()->first; }

  Timestamp read_clock() {
    const Timestamp now = get_monotonic_time();
    if (now - std::exchange(last_clock_reading_, now) > kPauseThreshold) has_paused_ = true;
    return now;
  }

  /// Returns false if timers are still due, but input must be read first.
  bool fire_due_timers() {
    const Timestamp start_time = read_clock();
    for (Timestamp now = start_time; get_next_timeout() <= now; now = read_clock()) {
      if (has_paused_ || now - start_time > kTimeSlice) return false;
      fire_first_timer(now);
    }
    return true;
  }

  /// Reads the input that has arrived so far, and then fires every timer that was due before. So neither starves the
  /// other in an overload, which only lengthens these rounds. See journal/fleet-cost.md.
  void catch_up() {
    const Timestamp start_time = last_clock_reading_;
    for (std::size_t count = 0; count <= drivers_.size(); ++count) {
      read_input(1h, kCatchUpEventsPerEndpoint);
      if (!may_have_input_ || (count > 0 && environment_.read_position > start_time)) break;
    }
    while (get_next_timeout() <= start_time) fire_first_timer(read_clock());
    has_paused_ = false;
  }

  void fire_first_timer(Timestamp now) {
    report_lateness(now);
    moderator_.count_events(1);
    timers_.begin()->second->fire_timer();
  }

  void report_lateness(Timestamp now) {
    const Duration lateness = now - std::max(timers_.begin()->second->get_due_time(), on_schedule_time_);
    if (lateness <= lateness_threshold_) return;
    on_schedule_time_ = now;
    handle_lateness_(lateness, now);
  }

  void report_read_delay(Timestamp now) {
    if (environment_.max_read_delay <= lateness_threshold_ || now - read_report_time_ < lateness_threshold_) return;
    read_report_time_ = now;
    handle_lateness_(std::exchange(environment_.max_read_delay, {}), now);
  }

  /// Returns whether there was any input.
  bool read_input(Duration max_duration, std::size_t max_event_count = SIZE_MAX) {
    const Timestamp deadline = read_clock() + max_duration;
    std::size_t event_count = 0;
    for (; last_clock_reading_ < deadline && event_count < max_event_count && context_.poll_one() > 0; read_clock())
      ++event_count;
    moderator_.count_events(event_count);
    may_have_input_ = last_clock_reading_ >= deadline || event_count == max_event_count;
    backlog_start_time_ = may_have_input_ ? std::min(backlog_start_time_, last_clock_reading_) : kNever;
    report_read_delay(last_clock_reading_);
    return event_count > 0;
  }

  void wait_for_work() {
    if (may_have_input_) {
      read_input(kTimeSlice);
      return;
    }
    delay_wake(last_wake_time_ + moderator_.update_interval(last_clock_reading_));
    last_wake_time_ = read_clock();
    if (read_input(kTimeSlice) || get_next_timeout() <= last_clock_reading_) return;
    arm_wake_timer();
    context_.run_one();
    last_wake_time_ = read_clock();
    moderator_.count_events(1);
    read_input(kTimeSlice);
  }

  /// Never moves the timer later: most such moves are undone before it expires, and each would cost a system call.
  void arm_wake_timer() {
    if (get_next_timeout() >= wake_time_) return;
    wake_time_ = get_next_timeout();
    wake_timer_.expires_at(wake_time_);
    wake_timer_.async_wait([this](error_code error) {
      if (!error) wake_time_ = kNever;
    });
  }

  std::shared_ptr<void> precise_timers_ = request_precise_timers();
  BufferPool pool_;  // Outlives `context_`, whose pending handlers own links.
  ByteVector stream_scratch_ = ByteVector(kStreamReadSize);
  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{context_.get_executor()};
  ConnectionEnvironment environment_{.context = context_, .pool = pool_, .stream_scratch = stream_scratch_};
  asio::steady_timer wake_timer_{context_};
  Timestamp wake_time_ = kNever;
  WakeModerator moderator_{kDefaultWakeInterval};
  Timestamp last_wake_time_;
  std::optional<asio::signal_set> signals_;
  EndpointTimerQueue timers_;
  std::deque<EndpointDriver> drivers_;
  Timestamp last_clock_reading_;
  bool has_paused_ = false;
  bool may_have_input_ = false;            // The last time slice ended before the input did.
  Timestamp backlog_start_time_ = kNever;  // Since when that has been so.
  Timestamp read_report_time_;
  Timestamp on_schedule_time_;  // No lateness before this time is left to report.
  Duration lateness_threshold_ = Duration::max();
  LatenessHandler handle_lateness_;
  std::function<void()> handle_iteration_ = [] {};
};

EndpointLoop::EndpointLoop() : state_(std::make_unique<State>()) {}

EndpointLoop::~EndpointLoop() = default;

BufferPool& EndpointLoop::get_pool() { return state_->pool_; }

void EndpointLoop::add_endpoint(const EndpointFactory& create_endpoint, ConnectionOptions options) {
  state_->drivers_.emplace_back(state_->environment_, state_->timers_, create_endpoint, std::move(options));
}

void EndpointLoop::set_lateness_handler(Duration threshold, LatenessHandler handle_lateness) {
  state_->lateness_threshold_ = threshold;
  state_->handle_lateness_ = std::move(handle_lateness);
}

void EndpointLoop::set_iteration_handler(std::function<void()> handle_iteration) {
  state_->handle_iteration_ = std::move(handle_iteration);
}

void EndpointLoop::set_send_handler(std::function<void()> prepare_send) {
  state_->environment_.prepare_send = std::move(prepare_send);
}

void EndpointLoop::set_discard_handler(std::function<void(const std::string&, ByteView)> handle_discard) {
  state_->environment_.handle_discard = std::move(handle_discard);
}

void EndpointLoop::set_wake_interval(Duration interval) { state_->moderator_ = WakeModerator(interval); }

void EndpointLoop::close_on_signals() {
  state_->signals_.emplace(state_->context_, SIGINT, SIGTERM).async_wait([this](error_code error, int /*signal*/) {
    if (!error) close_endpoints();
  });
}

void EndpointLoop::run_until_closed(const std::function<void()>& handle_exception) {
  try {
    state_->run_until_closed();
  } catch (...) {
    handle_exception();
    state_->drivers_.clear();
    throw;
  }
  state_->drivers_.clear();
}

void EndpointLoop::post_task(std::function<void(Timestamp now)> task) {
  asio::post(state_->context_, [this, task = std::move(task)] {
    task(get_monotonic_time());
    for (EndpointDriver& driver : state_->drivers_) driver.update_timer();
  });
}

void EndpointLoop::close_endpoints() {
  post_task([this](Timestamp now) {
    for (const auto& [timeout, driver] : state_->timers_) driver->get_endpoint().close_session(now);
  });
}

void EndpointLoop::stop_loop() { state_->context_.stop(); }

}  // namespace vuora
