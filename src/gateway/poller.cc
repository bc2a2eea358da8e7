#include "gateway/poller.h"

#include "io/clock.h"

namespace vuora {

Poller::Poller(ModerationSettings moderation)
    : epoll_(check_system_call(::epoll_create1(EPOLL_CLOEXEC), "create epoll instance")), moderator_(moderation) {}

void Poller::add_descriptor(int descriptor, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  check_system_call(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "add descriptor to epoll");
}

std::span<const epoll_event> Poller::wait_for_events(Timestamp wake_time) {
  const bool is_waiting = wake_time != kNoWait;
  if (is_waiting) moderator_.delay_wake();
  const Timestamp now = get_monotonic_time();
  const Duration wait_duration = wake_time > now ? std::min<Duration>(wake_time - now, 1h) : 0ns;
  const timespec timeout{.tv_sec = wait_duration / 1s, .tv_nsec = (wait_duration % 1s).count()};
  int event_count = ::epoll_pwait2(epoll_.get(), events_.data(), static_cast<int>(events_.size()), &timeout, nullptr);
  // SIGCONT interrupts the wait. The input of the pause must still be read before any timer fires.
  if (event_count < 0 && errno == EINTR) {
    event_count = ::epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), 0);
  }
  moderator_.count_events(check_system_call(event_count, "wait for epoll events"));
  if (is_waiting) moderator_.record_wake(get_monotonic_time());
  return std::span(events_).first(event_count);
}

}  // namespace vuora
