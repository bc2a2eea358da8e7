#pragma once

#include "core/congestion/round_trip_estimator.h"
#include "core/transport/path_status.h"
#include "core/transport/sent_history.h"

namespace vuora {

/// Expires when feedback is overdue. No later datagram reveals the loss of the last ones sent.
class TailLossTimer {
 public:
  /// The arguments must outlive the timer.
  TailLossTimer(const SentHistory& history, const RoundTripEstimator& round_trip, const PathStatus& path)
      : history_(history), round_trip_(round_trip), path_(path) {}

  /// Call after the history has recorded `burst`.
  void record_burst(const SentBurst& burst);
  /// Call after a report that covered new datagrams. `client_idle_time` is how long the client had received nothing
  /// when it sent the report.
  void record_report(Duration client_idle_time, Timestamp arrival_time);
  /// Restarts the expired timer, with exponential back-off.
  void record_expiry(Timestamp now);

  [[nodiscard]] Timestamp get_expiry_time() const { return std::min(tail_timeout_, pause_timeout_); }
  /// Returns whether it has expired since feedback last covered new datagrams.
  [[nodiscard]] bool has_expired() const { return expiry_count_ > 0; }

 private:
  void arm_timer(Duration client_idle_time, Timestamp now);
  /// Returns how much longer than the smoothed round trip a report of `size` bytes may take, without the client's
  /// delay.
  [[nodiscard]] Duration compute_report_slack(WireBytes size) const;

  Timestamp tail_timeout_ = kNever;
  Timestamp pause_timeout_ = kNever;  // When the report of a pause after the newest fragment is overdue.
  int expiry_count_ = 0;              // Since feedback last covered new datagrams.
  const SentHistory& history_;
  const RoundTripEstimator& round_trip_;
  const PathStatus& path_;
};

}  // namespace vuora
