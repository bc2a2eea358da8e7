#pragma once

#include <boost/circular_buffer.hpp>
#include <cstddef>
#include <functional>
#include <utility>

#include "core/base/time.h"

namespace vuora {

/// Converts recent readings of the local monotonic clock, which a time daemon may slew by up to 10%, to a clock that
/// runs at the constant rate of the host's oscillator. Echoes cannot distinguish a slew from a change of queue delay.
class UnslewedClock {
 public:
  /// `read_slew` returns the monotonic clock minus the unslewed one.
  explicit UnslewedClock(std::function<Duration()> read_slew) : read_slew_(std::move(read_slew)) {}

  void record_slew(Timestamp now);
  /// Exact for a `time` that was passed to record_slew, and interpolated between two such times.
  [[nodiscard]] Timestamp remove_slew(Timestamp time) const;

 private:
  struct Reading {
    Timestamp time;
    Duration slew{};
  };

  // Together they cover 1.6 s: a geostationary round trip behind a 1 s queue.
  static constexpr Duration kMinReadingInterval = 25ms;
  static constexpr std::size_t kMaxReadingCount = 64;

  std::function<Duration()> read_slew_;
  boost::circular_buffer<Reading> readings_{kMaxReadingCount};
};

}  // namespace vuora
