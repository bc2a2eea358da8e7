#pragma once

#include <optional>

#include "core/base/time.h"

namespace vuora {

/// Bounds a gateway's clock minus the local clock from timestamp echoes.
/// Queueing and stalls only loosen a sample, so the tightest bounds are kept, and relaxed at the maximum drift rate.
class ClockOffset {
 public:
  struct Sample {
    Timestamp local_send_time;
    Timestamp gateway_receive_time;
    Timestamp gateway_send_time;
    Timestamp local_receive_time;

    /// The gateway supplies three of the times. add_sample could overflow on a sample that fails this check.
    [[nodiscard]] bool is_plausible() const {
      return local_receive_time - local_send_time < 24h &&
             std::chrono::abs(gateway_send_time - gateway_receive_time) < 24h;
    }
  };

  void add_sample(const Sample& sample);

  /// Returns a reading that the gateway's clock had certainly reached at `local_time`.
  [[nodiscard]] Timestamp get_earliest_gateway_time(Timestamp local_time) const { return local_time + lower_bound_; }
  /// Returns the latest possible reading of the gateway's clock at `local_time`, less the likely upstream delay.
  /// That delay is half the minimum round trip, and shrinks to 0.5 ms when a standing downstream queue may inflate it.
  [[nodiscard]] Timestamp estimate_gateway_time(Timestamp local_time) const;
  [[nodiscard]] Duration get_min_round_trip() const { return min_round_trip_; }

 private:
  std::optional<Timestamp> last_sample_time_;
  Duration lower_bound_{};
  Duration upper_bound_{};
  Duration min_round_trip_{};
  Duration queue_asymmetry_{};  // The mean delay above the minimum, downstream minus upstream.
  int averaged_sample_count_ = 0;
};

}  // namespace vuora
