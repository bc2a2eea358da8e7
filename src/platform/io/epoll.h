#pragma once

#include <sys/epoll.h>

#include <span>

#include "core/base/time.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

[[nodiscard]] constexpr timespec to_timespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

/// An epoll instance. Each event carries its descriptor in `data.fd`.
class Epoll {
 public:
  Epoll() : epoll_(check_system_call(::epoll_create1(EPOLL_CLOEXEC), "create epoll instance")) {}

  [[nodiscard]] int get_descriptor() const { return epoll_.get(); }

  /// `operation` is EPOLL_CTL_ADD, EPOLL_CTL_MOD or EPOLL_CTL_DEL.
  void change_interest(int operation, int descriptor, std::uint32_t events) {
    epoll_event event{.events = events, .data = {.fd = descriptor}};
    check_system_call(::epoll_ctl(epoll_.get(), operation, descriptor, &event), "change epoll interest list");
  }

  /// Waits at most `timeout` for the first event, and returns the part of `buffer` that holds the pending events.
  [[nodiscard]] std::span<const epoll_event> read_events(std::span<epoll_event> buffer, Duration timeout) {
    const timespec limit = to_timespec(timeout);
    const auto capacity = static_cast<int>(buffer.size());
    int event_count = ::epoll_pwait2(epoll_.get(), buffer.data(), capacity, &limit, nullptr);
    // SIGCONT interrupts the wait. The input of the pause must still be read before any timer fires.
    if (event_count < 0 && errno == EINTR) event_count = ::epoll_wait(epoll_.get(), buffer.data(), capacity, 0);
    return buffer.first(check_system_call(event_count, "wait for epoll events"));
  }

 private:
  FileDescriptor epoll_;
};

}  // namespace vuora
