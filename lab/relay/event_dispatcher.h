#pragma once

#include <functional>
#include <vector>

#include "core/base/time.h"
#include "platform/io/epoll.h"

namespace vuora {

/// Level-triggered epoll with a handler for each descriptor.
class EventDispatcher {
 public:
  using Handler = std::function<void(std::uint32_t events)>;

  /// Replaces the events that `descriptor` is watched for. Pass no events before closing it.
  void watch_descriptor(int descriptor, std::uint32_t events, Handler handler = {});
  /// Waits until a descriptor is ready, for at most `timeout`.
  void wait_for_events(Duration timeout) const;
  /// Calls the handlers of the ready descriptors, without waiting. Returns their number.
  std::size_t dispatch_events();
  /// Returns whether the last dispatch_events reached its limit of descriptors.
  [[nodiscard]] bool has_more_events() const { return has_more_events_; }
  /// Returns a time at which every descriptor that was ready has since been handled by an earlier dispatch_events.
  [[nodiscard]] Timestamp get_last_poll_time() const { return last_poll_time_; }

 private:
  struct Watch {
    std::uint32_t events = 0;
    Handler handler;
  };

  Epoll epoll_;
  bool has_more_events_ = false;
  Timestamp last_poll_time_;
  std::vector<Watch> watches_;  // By descriptor.
};

}  // namespace vuora
