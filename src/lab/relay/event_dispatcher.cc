#include "lab/relay/event_dispatcher.h"

#include <poll.h>

#include <array>
#include <span>

namespace vuora {
namespace {

/// Keeps one round of reads short, so that it delays no due packet.
constexpr int kMaxEventCount = 32;

}  // namespace

EventDispatcher::EventDispatcher() : epoll_(check_system_call(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void EventDispatcher::watch_descriptor(int descriptor, std::uint32_t events, Handler handler) {
  watches_.resize(std::max<std::size_t>(watches_.size(), descriptor + 1));
  Watch& watch = watches_[descriptor];
  if (watch.events == events) return;
  int operation = watch.events == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (events == 0) operation = EPOLL_CTL_DEL;
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  check_system_call(::epoll_ctl(epoll_.get(), operation, descriptor, &event), "epoll_ctl");
  watch = {events, std::move(handler)};
}

void EventDispatcher::wait_for_events(Duration timeout) const {
  pollfd request{.fd = epoll_.get(), .events = POLLIN};
  const timespec limit{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  ::ppoll(&request, 1, &limit, nullptr);
}

std::size_t EventDispatcher::dispatch_events() {
  std::array<epoll_event, kMaxEventCount> events{};
  const std::size_t event_count = std::max(::epoll_wait(epoll_.get(), events.data(), kMaxEventCount, 0), 0);
  for (const epoll_event& event : std::span(events).first(event_count)) {
    const Watch watch = watches_[event.data.fd];  // A copy, because the handler may change any watch.
    if (watch.events != 0) watch.handler(event.events);
  }
  has_more_events_ = event_count == events.size();
  return event_count;
}

}  // namespace vuora
