#pragma once

#include <array>
#include <span>

#include "core/scheduler/cpu_limiter.h"
#include "core/scheduler/cpu_meter.h"
#include "core/scheduler/max_min.h"
#include "core/scheduler/session_limiter.h"
#include "core/scheduler/uplink_estimator.h"
#include "core/scheduler/uplink_status.h"
#include "core/scheduler/worker_meter.h"

namespace vuora {

/// How often a shard that has sessions publishes its ShardLoad.
inline constexpr Duration kLoadInterval = 50ms;

/// What one shard has measured since its previous load.
struct ShardLoad {
  std::vector<FlowDemand> demands;
  std::vector<PathSample> paths;  // Of the clients that have reported.
  WireRate offered_rate;
  WireRate deliverable_rate;  // The part of it that the flows' links and tokens permit.
  WireRate covered_rate;      // The bytes that clients have reported as received or lost.
  WireRate delivered_rate;
  std::size_t delayed_flow_count = 0;  // Flows whose frames wait outside the gateway's queue.
  FlowMix flows;
  WorkerLoad worker;
};

/// Sets the gateway's pacing rate: the least of the configured rate, what the real uplink carries, and what the busiest
/// worker sustains with slack. Not thread-safe.
class PacingRateController {
 public:
  PacingRateController(WireRate configured_rate, Timestamp now)
      : configured_rate_(configured_rate), uplink_(configured_rate), cpu_(configured_rate), update_time_(now) {}

  /// Does nothing within kLoadInterval of the last update. `loads` has each shard's newest. `sent` is cumulative.
  void update_rate(std::span<const ShardLoad> loads, WireBytes sent, CpuMeter& cpu_meter, Timestamp now);

  [[nodiscard]] WireRate get_rate() const { return std::min(uplink_.get_limit(), cpu_.get_rate_limit()); }
  [[nodiscard]] WireRate get_uplink_limit() const { return uplink_.get_limit(); }
  [[nodiscard]] const CpuLimiter& get_cpu_limiter() const { return cpu_; }
  [[nodiscard]] std::size_t get_session_limit() const { return sessions_.get_limit(); }
  [[nodiscard]] WireRate get_configured_rate() const { return configured_rate_; }
  [[nodiscard]] std::uint32_t get_drain_count() const { return uplink_.get_drain_count(); }
  [[nodiscard]] PacingConstraint get_constraint() const;
  [[nodiscard]] const UplinkHealth& get_health() const { return health_; }

 private:
  struct TrafficRates {
    WireRate sent;
    WireRate covered;
    WireRate delivered;
  };

  void update_loss_fraction(double sample, Timestamp now);

  WireRate configured_rate_;
  UplinkEstimator uplink_;
  CpuLimiter cpu_;
  SessionLimiter sessions_;
  Timestamp update_time_;
  WireBytes sent_;
  TrafficRates previous_rates_;
  std::vector<PathSample> paths_;
  std::deque<std::pair<Timestamp, double>> loss_samples_;
  UplinkHealth health_;
};

}  // namespace vuora
