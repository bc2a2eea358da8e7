#pragma once

#include <optional>

#include "core/congestion/rate_meter.h"
#include "core/session/gateway/client_connection.h"

namespace vuora {

/// Gives the gateway's HealthMonitor the observations of one session, whether this gateway is its primary or not.
class HealthSampler {
 public:
  HealthSampler(GatewayCore& core, Timestamp now);
  HealthSampler(const HealthSampler&) = delete;
  HealthSampler& operator=(const HealthSampler&) = delete;
  ~HealthSampler();

  void record_heartbeat(const DesktopHeartbeat& heartbeat, Timestamp now);
  /// Submits a sample if one is due. `connection` may be null. It needs no timer, because heartbeats call it.
  void poll_sample(ClientConnection* connection, Timestamp now) {
    if (now >= sample_time_) submit_sample(connection, now);
  }

 private:
  /// The cumulative counts of a client connection.
  struct Counts {
    ConnectionId connection_id = 0;
    WireBytes sent_size;
    PathLossSample path;
  };

  void submit_sample(ClientConnection* connection, Timestamp now);
  void set_active(bool is_active);
  [[nodiscard]] PathLossSample sample_path(ClientConnection& connection, Timestamp now);
  [[nodiscard]] std::optional<ComparisonPlan> plan_comparison(const PathStatus& path) const;

  Timestamp sample_time_;  // Of the next sample.
  WeightedFraction stream_stall_;
  Duration stall_duration_{};      // From the last heartbeat.
  Duration new_stall_duration_{};  // Reported since the last sample.
  GatewayCore& core_;
  bool is_active_ = false;
  Counts counts_;
  RateMeter send_rate_{500ms};
};

}  // namespace vuora
