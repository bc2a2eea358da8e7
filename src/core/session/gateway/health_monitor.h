#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "core/protocol/messages.h"

namespace vuora {

/// A sum of weighted fractions.
struct WeightedFraction {
  double sum = 0;
  double weight = 0;
};

/// What one session has observed of the gateway's service since its previous sample.
struct HealthSample {
  WeightedFraction downstream_loss;  // By datagram.
  WeightedFraction upstream_loss;    // By echo request.
  WeightedFraction stream_stall;     // DesktopHeartbeat::stall_duration as a fraction of kHealthWindow, by heartbeat.
  LossComparison comparison;
  bool has_new_stall = false;
};

/// Decides from all sessions' samples whether the gateway is degraded. Thread-safe.
///
/// Loss alone proves nothing, because the clients' own links may cause it. It starts a comparison, in which each client
/// probes this gateway and another one alike.
class HealthMonitor {
 public:
  /// `process_stall_fraction` is the part of the last kHealthWindow in which the gateway did not run.
  void add_sample(const HealthSample& sample, double process_stall_fraction, Timestamp now);
  /// Changes the number of sessions that share the probes of a comparison.
  void add_session_count(int count) { session_count_ += count; }

  /// Returns the cause of the newest evidence, if that is at most `max_age` old.
  [[nodiscard]] std::optional<DegradationCause> find_degradation(Timestamp now,
                                                                 Duration max_age = kRecoveryDelay) const {
    return evidence_time_.load() >= now - max_age ? std::optional(cause_.load()) : std::nullopt;
  }
  [[nodiscard]] bool is_degraded(Timestamp now) const { return find_degradation(now).has_value(); }
  /// Returns the interval of each client's probes while a comparison runs.
  [[nodiscard]] std::optional<Duration> get_comparison_interval() const;

 private:
  struct Comparison {
    Timestamp start_time;
    double min_loss = 0;  // The lowest mean loss since `start_time`.
    double request_count = 0;
    double loss_count = 0;
    double reference_loss_count = 0;

    /// Returns this gateway's excess loss as a multiple of the least that is both significant and harmful.
    [[nodiscard]] double compute_evidence() const;
  };

  void record_evidence(DegradationCause cause, Timestamp now);
  void update_comparison(const LossComparison& counts, double loss, Timestamp now);

  std::atomic<DegradationCause> cause_{};
  std::atomic<Timestamp> evidence_time_ = Timestamp::min();
  std::atomic<bool> is_comparing_ = false;
  std::atomic<int> session_count_ = 0;

  std::mutex mutex_;  // Guards the members below.
  std::optional<Timestamp> sample_time_;
  WeightedFraction downstream_loss_;
  WeightedFraction upstream_loss_;
  WeightedFraction stream_stall_;
  std::array<Timestamp, 2> stall_times_{Timestamp::min(),
                                        Timestamp::min()};  // Of the last separate stalls, newest first.
  double peak_process_stall_fraction_ = 0;  // Decays half as fast as a finished stall leaves kHealthWindow.
  std::optional<Comparison> comparison_;
  Timestamp comparison_end_time_ = Timestamp::min();
  bool has_excess_loss_ = false;  // The result of the last comparison.
  double explained_loss_ = 0;     // The mean loss that the last comparison attributed to the clients' links.
};

/// A gateway is degraded when it stalls for this fraction of kHealthWindow: a margin below promise 5's 30%, and well
/// above a lone stall of 300 ms.
inline constexpr double kDegradedStallFraction = 0.22;

}  // namespace vuora
