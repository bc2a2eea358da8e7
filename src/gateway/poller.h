#pragma once

#include <array>
#include <span>

#include "base/time.h"
#include "io/epoll.h"
#include "io/wake_moderator.h"

namespace vuora {

/// Waits for a worker's descriptors, with a timeout in nanoseconds and moderated wake-ups.
class Poller {
 public:
  /// The `wake_time` of a caller that has work left. Any other time may be delayed by moderation.
  static constexpr Timestamp kNoWait{};
  explicit Poller(ModerationSettings moderation);

  /// An event carries `descriptor` in `data.fd`. Closing the descriptor removes it.
  void add_descriptor(int descriptor, std::uint32_t events);
  /// Returns the pending events, after waiting for the first one until `wake_time`.
  [[nodiscard]] std::span<const epoll_event> wait_for_events(Timestamp wake_time);

 private:
  Epoll epoll_;
  WakeModerator moderator_;
  std::array<epoll_event, 1'024> events_{};
};

}  // namespace vuora
