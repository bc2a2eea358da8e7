#include "gateway/poller.h"

#include <algorithm>
#include <thread>

#include "io/clock.h"

namespace vuora {
namespace {

/// The minimum interval between wake-ups grows from zero to its maximum between these event rates.
/// See journal/gateway-cpu.md for what each value costs in delay and saves in CPU time.
constexpr double kLowEventsPerSecond = 12'000;
constexpr double kHighEventsPerSecond = 30'000;
constexpr Duration kMaxWakeInterval = 250us;
constexpr Duration kRateWindow = 50ms;

}  // namespace

Poller::Poller() : epoll_(check_system_call(::epoll_create1(EPOLL_CLOEXEC), "create epoll instance")) {}

void Poller::add_descriptor(int descriptor, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  check_system_call(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "add descriptor to epoll");
}

std::span<const epoll_event> Poller::wait_for_events(Timestamp wake_time) {
  Timestamp now = get_monotonic_time();
  update_wake_interval(now);
  const bool is_waiting = wake_time > now;
  if (is_waiting && now < last_wake_time_ + min_wake_interval_) {
    std::this_thread::sleep_for(last_wake_time_ + min_wake_interval_ - now);
    now = get_monotonic_time();
  }
  const Duration wait_duration = wake_time > now ? std::min<Duration>(wake_time - now, 1h) : 0ns;
  const timespec timeout{.tv_sec = wait_duration / 1s, .tv_nsec = (wait_duration % 1s).count()};
  int event_count = ::epoll_pwait2(epoll_.get(), events_.data(), static_cast<int>(events_.size()), &timeout, nullptr);
  // SIGCONT interrupts the wait. The input of the pause must still be read before any timer fires.
  if (event_count < 0 && errno == EINTR) {
    event_count = ::epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), 0);
  }
  window_event_count_ += check_system_call(event_count, "wait for epoll events");
  if (is_waiting) last_wake_time_ = get_monotonic_time();
  return std::span(events_).first(event_count);
}

void Poller::update_wake_interval(Timestamp now) {
  if (now - window_start_time_ < kRateWindow) return;
  const double events_per_second = static_cast<double>(std::exchange(window_event_count_, 0)) /
                                   to_seconds(now - std::exchange(window_start_time_, now));
  const double load = (events_per_second - kLowEventsPerSecond) / (kHighEventsPerSecond - kLowEventsPerSecond);
  min_wake_interval_ = from_seconds(to_seconds(kMaxWakeInterval) * std::clamp(load, 0.0, 1.0));
}

}  // namespace vuora
