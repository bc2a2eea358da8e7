#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "core/base/socket_address.h"
#include "core/base/time.h"

namespace vuora {

/// Measures the short periods in which a gateway read none of its desktops' datagrams although some were due, because
/// the network held them or no worker ran. They lose nothing, and are too short for a desktop to take for a stall. See
/// journal/slow-hosts.md. Thread-safe.
class IngestHoldMeter {
 public:
  /// Records a datagram that took `extra_delay` longer to be read than its session's previous one. Returns whether it
  /// has added to the holds.
  bool record_datagram(const SocketAddress& source, Duration extra_delay, Timestamp now);
  /// Returns the part of the last kHealthWindow that the holds filled.
  [[nodiscard]] double compute_held_fraction(Timestamp now) const;

 private:
  struct Period {
    Timestamp start_time;
    Timestamp end_time;
  };
  struct OverdueHost {
    decltype(SocketAddress::ip) ip{};
    Timestamp due_time = kNever;
  };

  bool add_hold(Period hold);

  std::atomic<Timestamp> read_time_ = Timestamp::min();
  mutable std::mutex mutex_;                            // Guards the members below, and changes of `read_time_`.
  Period silence_{Timestamp::min(), Timestamp::min()};  // The newest that is long enough for a hold.
  OverdueHost first_host_;                              // Its datagram was the first that was due in `silence_`.
  std::deque<Period> holds_;
};

}  // namespace vuora
