#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "core/protocol/messages.h"
#include "core/session/gateway/ingest_hold_meter.h"
#include "core/session/gateway/uplink_loss_detector.h"
#include "core/session/gateway/uplink_loss_meter.h"

namespace vuora {

/// The stalls of one desktop's stream, apart from those of the gateway's own process.
struct StreamSample {
  int heartbeat_count = 0;
  double stall_ratio = 0;  // The stalls within kHealthWindow, as a multiple of what is tolerated.
  bool has_new_stall = false;
  Duration duration{};  // Over which the desktop sent the heartbeats.
};

/// The lost fraction of the segments that a gateway sent on a desktop's stream, and a lower bound for those it
/// received.
using SegmentLosses = std::array<WeightedFraction, 2>;

/// What one session has observed of the gateway's service since its previous sample.
struct HealthSample {
  PathLossSample path;
  StreamSample stream;
  SegmentLosses segments{};
  SampleSourceId source_id = 0;
};

/// Decides from all sessions' samples whether the gateway is degraded. Thread-safe.
class HealthMonitor {
 public:
  /// `process_stall_fraction` is the part of the last kHealthWindow in which the gateway did not run.
  void add_sample(const HealthSample& sample, double process_stall_fraction, Timestamp now);
  /// See IngestHoldMeter::record_datagram.
  void record_ingest_datagram(const SocketAddress& source, Duration extra_delay, Timestamp now);
  [[nodiscard]] double compute_held_fraction(Timestamp now) const { return ingest_holds_.compute_held_fraction(now); }
  /// Changes the number of active sessions, or of standbys, that share the probes of a comparison.
  void add_session_count(bool is_active, int count) { (is_active ? active_count_ : standby_count_) += count; }
  /// A gateway without sessions sleeps, and so notices none of its host's stalls.
  void record_first_session(Timestamp now) { observation_start_time_ = now; }
  [[nodiscard]] Timestamp get_observation_start_time() const { return observation_start_time_; }
  [[nodiscard]] SampleSourceId create_source_id() { return ++source_count_; }
  [[nodiscard]] int get_active_count() const { return active_count_; }
  [[nodiscard]] int get_session_count() const { return active_count_ + standby_count_; }

  /// Returns the cause of the newest evidence, if that is at most kRecoveryDelay old.
  [[nodiscard]] std::optional<DegradationCause> find_degradation(Timestamp now) const {
    return evidence_time_.load() >= now - kRecoveryDelay ? std::optional(cause_.load()) : std::nullopt;
  }
  [[nodiscard]] bool has_recent_degradation(Timestamp now) const {
    return evidence_time_.load() >= now - kRecheckDuration;
  }
  /// Returns whether the evidence is so recent that the fault probably continues.
  [[nodiscard]] bool is_fault_current(Timestamp now) const;
  [[nodiscard]] bool is_degraded(Timestamp now) const { return find_degradation(now).has_value(); }
  /// Returns whether any streams stall, even if only one does.
  [[nodiscard]] bool has_stalling_streams() const { return has_stalling_streams_; }
  /// The same, unless the only such stream belongs to a session other than `source_id`.
  [[nodiscard]] bool has_stalling_streams(SampleSourceId source_id) const;
  /// Returns whether the stream of `source_id` loses segments, whatever the others do.
  [[nodiscard]] bool is_stream_lossy(SampleSourceId source_id) const;
  [[nodiscard]] ComparisonState get_comparison_state() const { return comparison_state_; }
  /// See UplinkLossMeter::estimate_loss.
  [[nodiscard]] double estimate_uplink_loss(double common_loss, Timestamp now) const {
    const std::scoped_lock lock(mutex_);
    return uplink_loss_meter_.estimate_loss(common_loss, comparison_state_.load().lossy_direction, now);
  }

 private:
  /// Returns the higher mean of the two directions.
  double update_segment_losses(SampleSourceId source_id, const SegmentLosses& sample, Timestamp now);
  /// Returns whether only one of several streams stalls or loses segments.
  [[nodiscard]] bool is_ingest_fault_isolated(Timestamp now) const;
  void record_evidence(DegradationCause cause, Timestamp now);

  std::atomic<DegradationCause> cause_{};
  std::atomic<Timestamp> evidence_time_ = Timestamp::min();
  std::atomic<Timestamp> observation_start_time_;
  std::atomic<ComparisonState> comparison_state_;
  std::atomic<bool> has_stalling_streams_ = false;
  std::atomic<int> active_count_ = 0;
  std::atomic<int> standby_count_ = 0;
  std::atomic<SampleSourceId> source_count_ = 0;
  IngestHoldMeter ingest_holds_;

  mutable std::mutex mutex_;  // Guards the members below.
  std::optional<Timestamp> sample_time_;
  UplinkLossDetector uplink_loss_;
  UplinkLossMeter uplink_loss_meter_;
  TrimmedMean stall_ratio_;  // As a fraction of kMaxStallRatio.
  PooledMean stalled_stream_fraction_;
  std::array<TrimmedMean, 2> segment_losses_;
  // Of the last separate losses, newest first.
  std::array<Timestamp, 3> segment_loss_times_{Timestamp::min(), Timestamp::min(), Timestamp::min()};
  std::array<Timestamp, 2> stall_times_{Timestamp::min(),
                                        Timestamp::min()};  // Of the last separate stalls, newest first.
  double peak_process_stall_fraction_ = 0;  // Decays half as fast as a finished stall leaves kHealthWindow.
};

/// A gateway is degraded when it stalls for this fraction of kHealthWindow: a margin below promise 5's 30%, and well
/// above a lone stall of 300 ms.
inline constexpr double kDegradedStallFraction = 0.24;

}  // namespace vuora
