#pragma once

#include "core/scheduler/path_sample.h"

namespace vuora {

/// The gateway's traffic over about the last 100 ms.
struct UplinkObservation {
  WireRate sent_rate;
  WireRate delivered_rate;   // As the clients have confirmed it.
  double loss_fraction = 0;  // Of all paths' bytes together.
  CommonImpairment common;
};

/// Finds the rate of an uplink that carries less than is configured. When delay or loss rises on the paths to unrelated
/// clients, it paces just under the rate that was delivered. If that removes the delay or loss, the uplink was its
/// cause. Otherwise the limit is lifted, and only a further rise counts. See journal/real-uplink.md. Not thread-safe.
class UplinkEstimator {
 public:
  explicit UplinkEstimator(WireRate max_rate) : max_rate_(max_rate), limit_(max_rate) {}

  /// Call it about every 50 ms. `interval` is the time since the previous call.
  void update_limit(UplinkObservation observation, Duration interval, Timestamp now);
  [[nodiscard]] WireRate get_limit() const { return limit_; }
  /// Returns how often a lower limit has removed delay or loss, which the paths must then not blame on their links.
  [[nodiscard]] std::uint32_t get_drain_count() const { return drain_count_; }

 private:
  enum class State : std::uint8_t {
    unlimited,
    draining,  // The limit is under the capacity, and the effect of that has not been reported yet.
    probing,   // The limit rises, slowly while it is near the capacity.
  };

  struct Drain {
    Timestamp start_time;
    bool is_confirmed = false;  // An earlier drain has shown that the uplink is the bottleneck.
    bool is_exact = false;      // A probe has passed the capacity, or a long queue has given many samples of it.
    double sample_count = 0;    // The weight of the observations in `capacity_`.
    WireRate max_capacity;      // The probe passed the capacity between `capacity_` and this rate.
    Duration max_queue_delay{};
    Duration queue_delay{};  // Of the latest observation.
    double max_loss_fraction = 0;
  };

  /// Returns the delivered rate plus the random loss, which has used the uplink too.
  [[nodiscard]] WireRate compute_carried_rate(const UplinkObservation& observation) const;
  [[nodiscard]] bool has_queue(const CommonImpairment& common) const;
  [[nodiscard]] bool has_loss(const UplinkObservation& observation) const;
  void start_draining(const UplinkObservation& observation, Timestamp now);
  void continue_draining(const UplinkObservation& observation, Timestamp now);
  void finish_draining(const UplinkObservation& observation, Duration queue_delay);
  void raise_limit(const UplinkObservation& observation, Duration interval, Timestamp now);

  WireRate max_rate_;
  WireRate limit_;
  WireRate capacity_;
  State state_ = State::unlimited;
  std::uint32_t drain_count_ = 0;
  WireRate mean_carried_rate_;
  WireRate mean_limit_;  // While probing. It lags as far as the reports do.
  double mean_loss_fraction_ = 0;
  int congested_count_ = 0;      // Of consecutive observations.
  bool has_deep_queue_ = false;  // The uplink delays datagrams long before it drops one.
  Drain drain_;                  // The newest one.
  Duration ignored_delay_{};     // The common delay and loss that a lower rate did not remove.
  double ignored_loss_fraction_ = 0;
};

}  // namespace vuora
