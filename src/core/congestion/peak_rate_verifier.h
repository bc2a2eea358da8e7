#pragma once

#include "core/congestion/peak_rate_filter.h"

namespace vuora {

/// Frames of one datagram cannot tell a slower link from a short queue. This asks for a train of padding once after the
/// start, and whenever all of a light flow's frames have been late for the peak rate.
class PeakRateVerifier {
 public:
  /// Returns the size of the train to send now, or 0.
  [[nodiscard]] WireBytes poll_train_size(const PeakRateFilter& peak, Timestamp now);

 private:
  Timestamp wait_start_time_ = kNever;
  Timestamp train_time_ = Timestamp::min();
  int backoff_shift_ = 0;
};

}  // namespace vuora
