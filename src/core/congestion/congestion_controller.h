#pragma once

#include <memory>
#include <optional>

#include "core/congestion/delivery_report.h"
#include "core/congestion/estimator_kind.h"
#include "core/protocol/heartbeat.h"
#include "core/protocol/rate_messages.h"

namespace vuora {

/// Padding to send once.
struct ProbeRequest {
  WireBytes train_size;  // Leaves at the pacing rate, and measures the peak rate.
  int ping_count = 0;    // Empty datagrams, which measure random loss.
  Duration ping_interval{};
};

struct RateDecision {
  WireRate peak_rate = kInitialCapacity;        // At which the link delivers one frame.
  double unproven_gain = 1;                     // By which it exceeds what the link has delivered.
  WireRate max_peak_rate = kMaxCapacity;        // An upper bound of it, if a recent train gave one.
  WireRate budget = kInitialCapacity;           // The limit of the mean rate of all datagrams.
  WireRate pacing_rate = kInitialCapacity;      // Within a frame.
  WireRate content_rate = kInitialCapacity;     // The part of the budget that video, repair and messages should fill.
  WireRate carried_share_limit;                 // For the next gateway; 0 if there is none.
  WireRate shaper_rate;                         // The same.
  WireBytes bucket_size;                        // Of that shaper.
  Duration max_own_queue = kFrameDeadline;      // That pacing above the peak rate may build in the link.
  Duration in_flight_allowance = 110ms;         // The in-flight limit is the budget over the round trip plus this.
  std::optional<WireBytes> max_in_flight_size;  // If set, it replaces that limit.
  Duration queue_delay{};
  Duration foreign_queue_delay{};
  Duration jitter{};
  bool is_measured = false;
  bool is_link_limited = false;     // The flow uses most of its budget, so it needs prompt feedback.
  bool has_standing_queue = false;  // Another program keeps the link's queue full.
  bool has_longer_route = false;    // The latest report showed that the minimum round trip is obsolete.
  double max_random_loss_rate = 1;  // Any further loss is congestion, and earns no parity.
};

/// Turns feedback into an estimate of the access link and the rates that follow from it.
class CongestionController {
 public:
  virtual ~CongestionController() = default;

  /// `carried` comes from the desktop, and is untrusted.
  [[nodiscard]] virtual ProbeRequest activate_path(const PathEstimate& carried, Timestamp now) = 0;
  [[nodiscard]] virtual ProbeRequest handle_report(const DeliveryReport& report, Timestamp now) = 0;
  /// The oldest datagram in flight has been unreported for `excess_delay` longer than an empty queue explains.
  virtual void handle_feedback_timeout(Duration excess_delay) = 0;
  /// Sets whether the encoder ignores its rate target, so that only the budget keeps the flow within its link.
  virtual void set_unresponsive(bool /*is_unresponsive*/) {}
  /// Call when a recovery frame has failed, and the budget would make the next one late too.
  virtual void handle_failed_recovery(WireRate /*uplink_share*/, Timestamp /*now*/) {}
  /// Call when recovery frames keep losing datagrams on a path that is too long for a retransmission. The next one has
  /// `size`, and may take `duration`.
  virtual void spread_recovery_frame(WireBytes /*size*/, Duration /*duration*/, Timestamp /*now*/) {}
  /// Sets the rate of the gateway's own uplink. Call before activate_path.
  virtual void set_uplink_rate(WireRate /*rate*/) {}
  /// Sets the downstream queue that a client of the same network has recently reported, if any.
  virtual void set_network_queue(const std::optional<QueueReport>& /*report*/) {}
  /// Undoes the latest cuts, whose cause was not the access link's congestion.
  virtual void forget_congestion() {}

  /// The reference stays valid, and follows the controller's state.
  [[nodiscard]] virtual const RateDecision& get_decision() const = 0;
};

[[nodiscard]] std::unique_ptr<CongestionController> create_congestion_controller(EstimatorKind kind);

}  // namespace vuora
