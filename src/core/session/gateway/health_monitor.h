#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "core/protocol/messages.h"
#include "core/session/gateway/uplink_loss_detector.h"

namespace vuora {

/// What one session has observed of the gateway's service since its previous sample.
struct HealthSample {
  PathLossSample path;
  WeightedFraction stream_stall;  // DesktopHeartbeat::stall_duration as a fraction of kHealthWindow, by heartbeat.
  bool has_new_stall = false;
};

/// Decides from all sessions' samples whether the gateway is degraded. Thread-safe.
class HealthMonitor {
 public:
  /// `process_stall_fraction` is the part of the last kHealthWindow in which the gateway did not run.
  void add_sample(const HealthSample& sample, double process_stall_fraction, Timestamp now);
  /// Changes the number of active sessions, or of standbys, that share the probes of a comparison.
  void add_session_count(bool is_active, int count) { (is_active ? active_count_ : standby_count_) += count; }
  [[nodiscard]] int get_active_count() const { return active_count_; }
  [[nodiscard]] int get_session_count() const { return active_count_ + standby_count_; }

  /// Returns the cause of the newest evidence, if that is at most `max_age` old.
  [[nodiscard]] std::optional<DegradationCause> find_degradation(Timestamp now,
                                                                 Duration max_age = kRecoveryDelay) const {
    return evidence_time_.load() >= now - max_age ? std::optional(cause_.load()) : std::nullopt;
  }
  [[nodiscard]] bool is_degraded(Timestamp now) const { return find_degradation(now).has_value(); }
  /// See UplinkLossDetector::get_compared_direction.
  [[nodiscard]] std::optional<PathDirection> get_compared_direction() const { return compared_direction_; }

 private:
  void record_evidence(DegradationCause cause, Timestamp now);

  std::atomic<DegradationCause> cause_{};
  std::atomic<Timestamp> evidence_time_ = Timestamp::min();
  std::atomic<std::optional<PathDirection>> compared_direction_;
  std::atomic<int> active_count_ = 0;
  std::atomic<int> standby_count_ = 0;

  std::mutex mutex_;  // Guards the members below.
  std::optional<Timestamp> sample_time_;
  UplinkLossDetector uplink_loss_;
  PooledMean stream_stall_;
  std::array<Timestamp, 2> stall_times_{Timestamp::min(),
                                        Timestamp::min()};  // Of the last separate stalls, newest first.
  double peak_process_stall_fraction_ = 0;  // Decays half as fast as a finished stall leaves kHealthWindow.
};

/// A gateway is degraded when it stalls for this fraction of kHealthWindow: a margin below promise 5's 30%, and well
/// above a lone stall of 300 ms.
inline constexpr double kDegradedStallFraction = 0.22;

}  // namespace vuora
