#pragma once

#include <array>

#include "core/protocol/messages.h"

namespace vuora {

/// What a flow owes the picture that it has taken over from another gateway, beyond the recovery of its own losses.
class InheritedPicture {
 public:
  /// `request.continuation` must be set.
  explicit InheritedPicture(const Activate& request);

  [[nodiscard]] const Continuation& get_continuation() const { return continuation_; }
  [[nodiscard]] bool is_resent(FrameIndex index) const { return index < continuation_.resent_end_index; }
  /// Returns the monitor's newest change before the activation, unless it has had none.
  [[nodiscard]] std::optional<FrameIndex> get_change_index(MonitorId monitor_id) const {
    return monitors_[monitor_id].change_index;
  }

  /// Returns whether OpenMonitors follows the activation, so that a grant must wait for it.
  [[nodiscard]] bool has_several_monitors() const { return has_several_monitors_; }

  void record_frame(const FrameDescriptor& frame);
  /// See ConfirmReroute.
  void confirm_reroute() { is_keyframe_due_ = true; }

  /// Returns each monitor once whose newest change the client has settled without showing it. No gateway may know of
  /// that loss, and a static screen sends no later frame that would reveal it. `status` is from this epoch.
  [[nodiscard]] MonitorMask take_stale_monitors(const ClientStatus& status);
  /// Returns whether the monitor's next recovery frame must be a keyframe. `status` is null until the client has
  /// confirmed the epoch.
  [[nodiscard]] bool lacks_keyframe(MonitorId monitor_id, const ClientStatus* status) const;
  /// The same, unless a keyframe is on its way.
  [[nodiscard]] bool needs_grant(MonitorId monitor_id, const ClientStatus* status) const;

 private:
  struct Monitor {
    std::optional<FrameIndex> change_index;
    std::optional<FrameIndex> keyframe_index;  // Of the newest one that was not resent.
  };

  Continuation continuation_;
  bool is_keyframe_due_;
  bool has_several_monitors_;
  MonitorMask unsettled_monitors_ = 0;  // Those whose `change_index` is their newest, and has no known outcome.
  std::array<Monitor, kMaxMonitorCount> monitors_;
};

/// Returns the part of `status` that describes one monitor.
[[nodiscard]] MonitorStatus get_monitor_status(const ClientStatus& status, MonitorId monitor_id);

}  // namespace vuora
