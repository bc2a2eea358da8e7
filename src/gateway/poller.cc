#include "gateway/poller.h"

#include "io/clock.h"

namespace vuora {

Poller::Poller(ModerationSettings moderation) : moderator_(moderation) {}

void Poller::add_descriptor(int descriptor, std::uint32_t events) {
  epoll_.change_interest(EPOLL_CTL_ADD, descriptor, events);
}

std::span<const epoll_event> Poller::wait_for_events(Timestamp wake_time) {
  const bool is_waiting = wake_time != kNoWait;
  if (is_waiting) moderator_.delay_wake();
  const Timestamp now = get_monotonic_time();
  const Duration wait_duration = wake_time > now ? std::min<Duration>(wake_time - now, 1h) : 0ns;
  const std::span<const epoll_event> events = epoll_.read_events(events_, wait_duration);
  moderator_.count_events(events.size());
  if (is_waiting) moderator_.record_wake(get_monotonic_time());
  return events;
}

}  // namespace vuora
