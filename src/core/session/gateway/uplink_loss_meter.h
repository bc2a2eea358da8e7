#pragma once

#include "core/protocol/heartbeat.h"
#include "core/session/gateway/pooled_mean.h"

namespace vuora {

/// Estimates the loss of the gateway's own uplink, from the probes that its clients exchange with it and with another
/// gateway. Not thread-safe.
class UplinkLossMeter {
 public:
  /// `counts` are those since one client's previous report.
  void add_counts(const LossComparison& counts, Timestamp now);

  /// Returns the excess loss of this gateway's recent probes in `direction`. Without any, it returns the `common_loss`
  /// of the active sessions, less what their own links lost in the last comparison.
  [[nodiscard]] double estimate_loss(double common_loss, PathDirection direction, Timestamp now) const;

 private:
  struct ComparedLosses {
    WeightedFraction tested;
    WeightedFraction reference;
  };

  EnumArray<PathDirection, ComparedLosses> losses_;
  Timestamp expiry_time_ = Timestamp::min();
};

}  // namespace vuora
