#pragma once

#include "core/congestion/peak_rate_filter.h"

namespace vuora {

/// Frames of one datagram cannot measure a link. This asks for a train of padding once after the start, and whenever a
/// light flow's peak rate is in doubt: all its frames are late, it has fallen, or it was measured through far more
/// noise.
class PeakRateVerifier {
 public:
  /// Returns the size of the train to send now, or 0.
  [[nodiscard]] WireBytes poll_train_size(const PeakRateFilter& peak, bool has_fallen, Duration timing_error,
                                          Timestamp now);

 private:
  Timestamp wait_start_time_ = kNever;
  Timestamp train_time_ = Timestamp::min();
  Duration timing_error_{};  // At `train_time_`.
  WireRate train_rate_;
  int follow_up_count_ = 0;  // Includes the train that they follow.
  int backoff_shift_ = 0;
};

}  // namespace vuora
