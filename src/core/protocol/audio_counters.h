#pragma once

#include <cstdint>

namespace vuora {

/// What the receiver of one direction's audio has counted, in frames.
struct AudioCounters {
  std::uint64_t received_count = 0;  // Given to the application.
  std::uint64_t repaired_count = 0;  // Of those, taken from a redundant copy.
  std::uint64_t lost_count = 0;      // Known once a later frame has arrived.
  std::uint32_t jitter_us = 0;       // The newest interarrival jitter of RFC 3550.

  /// Adds what was counted between two readings, and takes the newer one's jitter.
  void add_difference(const AudioCounters& newer, const AudioCounters& older) {
    received_count += newer.received_count - older.received_count;
    repaired_count += newer.repaired_count - older.repaired_count;
    lost_count += newer.lost_count - older.lost_count;
    jitter_us = newer.jitter_us;
  }

  bool operator==(const AudioCounters&) const = default;
};

}  // namespace vuora
