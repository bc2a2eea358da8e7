#pragma once

#include "core/session/endpoint/clock_offset.h"
#include "core/session/endpoint/peer_messages.h"

namespace vuora {

/// The estimate of the client's access link, which the desktop carries from one gateway to the next.
/// The client keeps a copy, which survives a restart of the desktop.
class CarriedPath {
 public:
  explicit CarriedPath(Timestamp now) : creation_time_(now) {}

  /// Stores the estimate of the primary, whose clock is `clock`. Returns whether the client needs it as a new copy.
  [[nodiscard]] bool update_estimate(const PathEstimate& path, const ClockOffset& clock, Timestamp now);
  /// Takes the client's copy. Only a desktop that has not activated a gateway yet calls this.
  void restore_copy(const FailureReport& report, Timestamp now);
  void handle_client_change();
  /// Returns the estimate for the Activate message of `epoch`, to the gateway whose clock is `clock`.
  [[nodiscard]] PathEstimate prepare_activation(Epoch epoch, Timestamp client_start_time, const ClockOffset& clock,
                                                Timestamp now);

 private:
  Timestamp creation_time_;
  PathEstimate path_;
  PacingLimit pacing_limit_;
  WireRate copied_capacity_;
  bool is_copy_from_startup_ = false;
  Timestamp copy_time_ = Timestamp::min();
};

}  // namespace vuora
