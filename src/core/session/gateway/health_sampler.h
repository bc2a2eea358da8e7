#pragma once

#include <optional>

#include "core/congestion/rate_meter.h"
#include "core/session/gateway/session_endpoints.h"

namespace vuora {

/// Gives the gateway's HealthMonitor the observations of one session, whether this gateway is its primary or not.
class HealthSampler {
 public:
  HealthSampler(GatewayCore& core, Timestamp now);
  HealthSampler(const HealthSampler&) = delete;
  HealthSampler& operator=(const HealthSampler&) = delete;
  ~HealthSampler();

  void record_heartbeat(const DesktopHeartbeat& heartbeat, bool has_datagram_path, Timestamp now);
  /// Call after the messages of a datagram from the desktop have been handled.
  void record_datagram(const SocketAddress& source, Timestamp now);
  [[nodiscard]] GatewayHealth describe_health(Timestamp now) const;
  /// Returns whether the desktop's stream is silent, or has recently stalled for long enough to lose frames.
  [[nodiscard]] bool has_stalled_stream(Timestamp now) const;
  /// Returns whether the desktop's connection has just lost or delayed a packet.
  [[nodiscard]] bool has_lossy_stream(Timestamp now) const { return now < stream_test_end_time_; }
  [[nodiscard]] bool is_on_busy_gateway() const { return is_active_ && !needs_extra_samples(); }
  /// Submits a sample if one is due. It needs no timer, because heartbeats call it.
  void poll_sample(const SessionEndpoints& endpoints, Timestamp now) {
    if (now >= sample_time_) submit_sample(endpoints, now);
  }

 private:
  /// The cumulative counts of a client connection.
  struct Counts {
    ConnectionId connection_id = 0;
    WireBytes sent_size;
    std::uint32_t other_datagram_count = 0;  // Without echoes and probes.
    PathLossSample path;
  };

  void submit_sample(const SessionEndpoints& endpoints, Timestamp now);
  void set_active(bool is_active);
  /// Returns whether this is one of so few active sessions that their own traffic may not reveal 10% loss in time.
  [[nodiscard]] bool needs_extra_samples() const;
  [[nodiscard]] StreamSample sample_stream(double own_stall_fraction);
  [[nodiscard]] SegmentLosses sample_segments(const EndpointStream& stream, Timestamp now);
  [[nodiscard]] PathLossSample sample_path(ClientConnection& connection, Timestamp now);
  [[nodiscard]] IdlePlan plan_idle_traffic(const PathStatus& path, Duration round_trip, Timestamp now) const;
  [[nodiscard]] WireRate compute_probe_budget(const PathStatus& path, bool is_urgent) const;
  [[nodiscard]] std::optional<ComparisonPlan> plan_comparison(const PathStatus& path) const;

  Timestamp sample_time_;      // Of the next sample.
  int heartbeat_count_ = 0;    // Since the last sample.
  Duration heartbeat_span_{};  // Over which the desktop sent them.
  std::optional<DesktopHeartbeat> heartbeat_;
  Timestamp heartbeat_arrival_time_;
  // Of the newest heartbeat in a datagram. The send time is on the desktop's clock.
  std::optional<Timestamp> datagram_send_time_;
  Timestamp datagram_read_time_;
  Timestamp stream_test_end_time_ = Timestamp::min();
  Duration new_stall_duration_{};  // Reported since the last sample.
  StreamId counted_stream_id_ = 0;
  std::optional<SegmentCounts> segment_counts_;
  GatewayCore& core_;
  SampleSourceId source_id_;
  bool is_active_ = false;
  bool is_standby_lossy_ = false;  // Its desktop cannot tell the loss from jitter.
  Counts counts_;
  Timestamp busy_time_;  // When the connection last sent more than its echoes and probes.
  IdlePlan idle_plan_;
  std::int64_t overflow_count_ = 0;  // Of the client's socket.
  Timestamp overflow_time_ = Timestamp::min();
  double own_stall_fraction_ = 0;  // At the previous sample.
  Timestamp own_stall_time_ = Timestamp::min();
  RateMeter send_rate_{500ms};
};

}  // namespace vuora
