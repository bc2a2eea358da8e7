#include "core/session/gateway/inherited_picture.h"

#include "core/protocol/monitors.h"

namespace vuora {

InheritedPicture::InheritedPicture(const Activate& request)
    : continuation_(request.continuation.value()),
      is_keyframe_due_(continuation_.kind != ContinuationKind::reroute),
      has_several_monitors_(request.newest_change_indexes.size() > 1) {
  const std::size_t count = std::min(request.newest_change_indexes.size(), monitors_.size());
  for (std::size_t monitor_id = 0; monitor_id < count; ++monitor_id) {
    monitors_[monitor_id].change_index = request.newest_change_indexes[monitor_id];
    if (monitors_[monitor_id].change_index) unsettled_monitors_ |= get_monitor_bit(static_cast<MonitorId>(monitor_id));
  }
}

void InheritedPicture::record_frame(const FrameDescriptor& frame) {
  if (is_resent(frame.index)) return;
  unsettled_monitors_ &= static_cast<MonitorMask>(~get_monitor_bit(frame.monitor_id));
  if (frame.is_keyframe()) monitors_[frame.monitor_id].keyframe_index = frame.index;
}

MonitorMask InheritedPicture::take_stale_monitors(const ClientStatus& status) {
  MonitorMask stale_monitors = 0;
  for (MonitorId monitor_id = 0; (unsettled_monitors_ >> monitor_id) != 0; ++monitor_id) {
    const MonitorMask bit = get_monitor_bit(monitor_id);
    const std::optional<FrameIndex> index = monitors_[monitor_id].change_index;
    if ((unsettled_monitors_ & bit) == 0 || status.next_frame_index <= index) continue;
    unsettled_monitors_ ^= bit;
    const MonitorStatus monitor = get_monitor_status(status, monitor_id);
    if (monitor.last_decoded_index < index || monitor.newest_late_index) stale_monitors |= bit;
  }
  return stale_monitors;
}

bool InheritedPicture::lacks_keyframe(MonitorId monitor_id, const ClientStatus* status) const {
  if (!is_keyframe_due_) return false;
  if (status != nullptr) return (status->unrefreshed_monitors.value_or(0) & get_monitor_bit(monitor_id)) != 0;
  return continuation_.kind != ContinuationKind::planned_move && continuation_.kind != ContinuationKind::reroute_return;
}

bool InheritedPicture::needs_grant(MonitorId monitor_id, const ClientStatus* status) const {
  const std::optional<FrameIndex> index = monitors_[monitor_id].keyframe_index;
  return lacks_keyframe(monitor_id, status) && (!index || (status != nullptr && status->next_frame_index > index));
}

MonitorStatus get_monitor_status(const ClientStatus& status, MonitorId monitor_id) {
  if (status.monitors) return monitor_id < status.monitors->size() ? (*status.monitors)[monitor_id] : MonitorStatus{};
  if (monitor_id > 0) return {};
  return {status.last_decoded_index, status.last_undecodable_index, status.newest_late_index};
}

}  // namespace vuora
