#pragma once

#include "core/congestion/peak_rate_filter.h"

namespace vuora {

/// Short frames cannot measure a link. This asks for trains of padding while the peak rate is in doubt or moving,
/// within a small fraction of the flow's rate.
class PeakRateVerifier {
 public:
  /// Returns the size of the train to send now, or 0. `available_rate` is the flow's part of the link.
  [[nodiscard]] WireBytes poll_train_size(const PeakRateFilter& filter, const DelayEstimator& delays,
                                          WireRate available_rate, Timestamp now);

 private:
  Timestamp train_time_ = Timestamp::min();
  Timestamp paid_time_ = kNever;  // Until which the padding allowance is spent.
  WireRate train_rate_;           // The peak rate at `train_time_`.
};

}  // namespace vuora
