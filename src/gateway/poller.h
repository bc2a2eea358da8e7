#pragma once

#include <sys/epoll.h>

#include <array>
#include <span>

#include "base/time.h"
#include "io/file_descriptor.h"

namespace vuora {

/// Waits for a worker's descriptors. Under load it coalesces wake-ups, as a network card moderates interrupts.
class Poller {
 public:
  Poller();

  /// An event carries `descriptor` in `data.fd`. Closing the descriptor removes it.
  void add_descriptor(int descriptor, std::uint32_t events);
  /// Returns the pending events, after waiting for the first one until `wake_time`.
  [[nodiscard]] std::span<const epoll_event> wait_for_events(Timestamp wake_time);

 private:
  void update_wake_interval(Timestamp now);

  FileDescriptor epoll_;
  Duration min_wake_interval_{};
  Timestamp last_wake_time_;
  Timestamp window_start_time_;
  std::size_t window_event_count_ = 0;
  std::array<epoll_event, 1'024> events_{};
};

}  // namespace vuora
