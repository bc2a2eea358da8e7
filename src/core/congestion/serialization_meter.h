#pragma once

#include "core/congestion/delivery_report.h"

namespace vuora {

/// Measures a link from datagrams that waited behind nothing: their delays are proportional to their sizes. It needs no
/// train, so it also works while a share limit keeps the pacing rate below the capacity.
class SerializationMeter {
 public:
  /// `size` and `delay` exclude what the base delay includes. Returns whether get_rate was confirmed just now.
  [[nodiscard]] bool add_sample(WireBytes size, Duration delay);
  /// Returns the rate of the fastest recent datagram.
  [[nodiscard]] WireRate get_rate() const { return window_.rate; }
  /// Returns whether several recent datagrams took the time that `rate` explains, and none took less.
  [[nodiscard]] bool agrees_with(WireRate rate) const;

 private:
  /// Consecutive samples, of which none was faster than `rate`.
  struct Window {
    WireRate rate;
    WireBytes min_size;  // This and the next two describe the samples that had `rate`.
    WireBytes max_size;
    int match_count = 0;
    int sample_count = 0;
  };

  Window window_;
  Window previous_window_;
};

}  // namespace vuora
