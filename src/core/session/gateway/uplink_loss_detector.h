#pragma once

#include <array>
#include <optional>

#include "core/protocol/heartbeat.h"
#include "core/session/gateway/trimmed_mean.h"

namespace vuora {

/// For this long after its last evidence of a fault, a gateway keeps testing itself and accepts no balancing move.
inline constexpr Duration kRecheckDuration = 20s;

/// What one client connection has counted since its previous sample.
struct PathLossSample {
  EnumArray<PathDirection, DeliveryCounts> datagrams;  // Of an active session only.
  LossComparison comparison;
  bool may_be_congested = false;  // The path has a queue, or the gateway paces below its configured rate.
  bool is_tunnelled = false;      // TCP hides its losses.
  /// The session has lately sent more than its link delivers. A queue for each flow then drops only this gateway's
  /// probes.
  bool overloads_link = false;
};

/// What the sessions need to know to plan their probes. The alignment makes its atomic lock-free.
struct alignas(4) ComparisonState {
  bool is_running = false;
  bool is_urgent = false;  // The probes are being lost, or too few have been counted to tell.
  PathDirection lossy_direction = PathDirection::downstream;
};

/// Decides whether the loss on the paths to a gateway's clients is the gateway's own. Not thread-safe.
///
/// Loss alone proves nothing, because the clients' links may cause it. A rise starts a comparison, in which each client
/// exchanges probes with this gateway and with another one. A sequential test then judges whose probes are lost.
/// If several clients take part, more than one must lose them, because a link may queue each flow separately.
class UplinkLossDetector {
 public:
  /// Returns whether `sample` completes the proof of excess loss. `session_count` sessions share the probes.
  [[nodiscard]] bool add_sample(SampleSourceId source_id, const PathLossSample& sample, int session_count,
                                Timestamp now);

  [[nodiscard]] ComparisonState get_state() const;

 private:
  struct DirectionState {
    PooledMean datagram_loss;
    PooledMean probe_loss;
    TrimmedMean excess_probe_loss;        // Beyond that of the other gateway's probes.
    std::array<double, 3> past_losses{};  // Of `datagram_loss`, one second apart, newest first.
  };

  struct Comparison {
    Timestamp start_time;
    Timestamp min_end_time;  // Unless it finds excess loss.
    double probe_count = 0;
    double congestion_balance = 0;  // The probes that were lost while `may_be_congested`, minus the other lost ones.
    std::optional<Timestamp> confirmation_time;  // Set once the evidence has been discarded. It counts again from then.
    EnumArray<PathDirection, DeliveryCounts> reference_counts;
    EnumArray<PathDirection, double> evidence;  // The CUSUM of the log-likelihood ratio.
  };

  /// Updates the means, and returns by how much the loss exceeds that of the last seconds.
  [[nodiscard]] double update_losses(const PathLossSample& sample, Timestamp now);
  /// Returns whether the evidence suffices.
  [[nodiscard]] bool update_evidence(Comparison& comparison, const LossComparison& counts, int session_count,
                                     Timestamp now);

  EnumArray<PathDirection, DirectionState> directions_;
  PathDirection lossy_direction_ = PathDirection::downstream;
  Timestamp history_time_ = Timestamp::min();  // When `past_losses` next advances.
  std::optional<Comparison> comparison_;
  Timestamp repetition_time_ = Timestamp::min();  // From when unchanged loss starts another comparison.
  Timestamp recheck_end_time_ = Timestamp::min();
  bool has_excess_loss_ = false;  // The result of the last comparison.
  double false_alarm_count_ = 0;  // Recent comparisons that found nothing. It decays.
};

}  // namespace vuora
