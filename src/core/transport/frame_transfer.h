#pragma once

#include "core/protocol/frame.h"

namespace vuora {

/// A frame's recorded pacing rate covers at least this much of the time before it, and at most three times as much.
inline constexpr Duration kPacingRateWindow = 500ms;

/// The send times of a frame.
struct FrameTransfer {
  FrameDescriptor descriptor;
  Timestamp enqueue_time;
  std::optional<Timestamp> first_send_time;
  std::optional<Timestamp> last_send_time;  // Repairs included.
  Timestamp dequeue_time;                   // When its last data fragment first left, or it was discarded before that.
  /// The highest at which the frame, or the traffic since the previous one and within kPacingRateWindow, was sent.
  WireRate pacing_rate;
  WireRate capacity_estimate;
  /// Set if the frame cannot be complete at the client: it expired with fragments unsent, or reported lost and not
  /// repaired. Unset if it was acknowledged, or if what the client needs may still be in flight.
  std::optional<LossReason> loss_reason;
  bool is_acknowledged = false;
  float unsent_fraction = 0;  // Of its bytes. Valid if `first_send_time` is set.
  bool is_resent = false;     // Set only for a tracer: the desktop had given the frame to another gateway first.
};

class FrameTransferObserver {
 public:
  virtual ~FrameTransferObserver() = default;
  /// If enabled, called after each burst of a frame, and when a probe raises its `pacing_rate`.
  virtual void handle_frame_sent(const FrameTransfer& /*transfer*/) {}
  /// Called once for each frame.
  virtual void handle_frame_released(const FrameTransfer& transfer) = 0;
};

}  // namespace vuora
