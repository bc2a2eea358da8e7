#pragma once

#include "core/protocol/heartbeat.h"

namespace vuora {

/// Sets the interval of an end's probes. A late gateway makes all its sessions probe at once, so at the shortest
/// interval they would keep a busy one late for ever. See journal/fleet-dialling.md.
class ProbePacer {
 public:
  /// Under the gap in other gateways' echoes that EchoMonitor takes for an outage of the endpoint.
  static constexpr Duration kMaxInterval = 170ms;

  /// Returns the interval that a gateway with `session_count` sessions, including standbys, can bear from all of them.
  [[nodiscard]] static constexpr Duration compute_interval(std::uint32_t session_count) {
    if (session_count < 500) return kProbeHeartbeatInterval;
    return session_count < 1'000 ? 100ms : kMaxInterval;
  }

  void set_base_interval(Duration interval) {
    base_interval_ = std::clamp(interval, kProbeHeartbeatInterval, kMaxInterval);
  }
  [[nodiscard]] Duration get_base_interval() const { return base_interval_; }
  [[nodiscard]] bool has_busy_gateway() const { return base_interval_ > kProbeHeartbeatInterval; }

  /// Returns whether the trouble has outlasted promise 5 by so much that probes take kMaxInterval and test no stream.
  /// The first quarter of each period still suffices for a test.
  [[nodiscard]] bool poll_relaxation(bool is_probing, Timestamp now) {
    if (!is_probing) start_time_.reset();
    if (is_probing && !start_time_) start_time_ = now;
    const Duration duration = now - start_time_.value_or(now);
    return duration >= kPeriod && duration % kPeriod >= kPeriod / 4;
  }

 private:
  static constexpr Duration kPeriod = 4s;

  Duration base_interval_ = kProbeHeartbeatInterval;
  std::optional<Timestamp> start_time_;
};

}  // namespace vuora
