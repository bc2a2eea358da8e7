#include "lab/relay/event_dispatcher.h"

#include <poll.h>

#include <array>
#include <span>

#include "platform/io/clock.h"

namespace vuora {
namespace {

/// Keeps one round of reads short, so that it delays no due packet.
constexpr int kMaxEventCount = 32;

}  // namespace

void EventDispatcher::watch_descriptor(int descriptor, std::uint32_t events, Handler handler) {
  watches_.resize(std::max<std::size_t>(watches_.size(), descriptor + 1));
  Watch& watch = watches_[descriptor];
  if (watch.events == events) return;
  int operation = watch.events == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (events == 0) operation = EPOLL_CTL_DEL;
  epoll_.change_interest(operation, descriptor, events);
  watch = {events, std::move(handler)};
}

void EventDispatcher::wait_for_events(Duration timeout) const {
  pollfd request{.fd = epoll_.get_descriptor(), .events = POLLIN};
  const timespec limit = to_timespec(timeout);
  ::ppoll(&request, 1, &limit, nullptr);
}

std::size_t EventDispatcher::dispatch_events() {
  std::array<epoll_event, kMaxEventCount> buffer{};
  const Timestamp poll_time = get_monotonic_time();
  const std::span<const epoll_event> events = epoll_.read_events(buffer, 0s);
  for (const epoll_event& event : events) {
    const Watch watch = watches_[event.data.fd];  // A copy, because the handler may change any watch.
    if (watch.events != 0) watch.handler(event.events);
  }
  has_more_events_ = events.size() == buffer.size();
  if (!has_more_events_) last_poll_time_ = poll_time;
  return events.size();
}

}  // namespace vuora
