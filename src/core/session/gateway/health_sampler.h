#pragma once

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
  void poll_sample(const ClientConnection* connection, Timestamp now) {
    if (now >= sample_time_ + kSampleInterval) submit_sample(connection, now);
  }

 private:
  static constexpr Duration kSampleInterval = 200ms;

  /// The cumulative counts of a client connection.
  struct Counts {
    ConnectionId connection_id = 0;
    std::int64_t covered_count = 0;
    std::int64_t received_count = 0;  // Including those that the client's socket dropped.
    std::uint32_t request_count = 0;
    std::uint32_t lost_request_count = 0;
    LossComparison comparison;
  };

  void submit_sample(const ClientConnection* connection, Timestamp now);

  Timestamp sample_time_;
  WeightedFraction stream_stall_;
  Duration stall_duration_{};      // From the last heartbeat.
  Duration new_stall_duration_{};  // Reported since the last sample.
  GatewayCore& core_;
  Counts counts_;
};

}  // namespace vuora
