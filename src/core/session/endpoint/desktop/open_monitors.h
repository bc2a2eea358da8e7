#pragma once

#include <array>
#include <bit>
#include <utility>

#include "core/base/error.h"
#include "core/protocol/messages.h"
#include "core/protocol/monitors.h"

namespace vuora {

/// A desktop's open monitors, and which of them a grant is for.
class OpenMonitorSet {
 public:
  /// Returns whether the set has changed.
  bool set_monitors(MonitorMask monitors) {
    if (monitors == 0) throw InputError("at least one monitor must be open");
    has_had_several_ = has_had_several_ || monitors != 1;
    return std::exchange(monitors_, monitors) != monitors;
  }

  [[nodiscard]] MonitorMask get_monitors() const { return monitors_; }
  /// Returns whether any monitor but the first has been open, after which messages name their monitor.
  [[nodiscard]] bool has_had_several() const { return has_had_several_; }

  /// Returns the frames per second of each monitor at which headers take at most about a third of `rate_target`, or 0
  /// if that is no limit. The gateway's `frame_rate_target` is a further one.
  [[nodiscard]] FrameRate limit_frame_rate(PayloadRate rate_target, FrameRate frame_rate_target) const {
    constexpr double kMinMeanFrameSize = 400;
    constexpr double kMinFrameRate = 5;
    constexpr double kUnlimitedFrameRate = 60;
    const int count = std::popcount(monitors_);
    const double frame_rate = std::max(rate_target.bytes_per_second / (kMinMeanFrameSize * count), kMinFrameRate);
    if (count == 1 || rate_target == PayloadRate{} || frame_rate >= kUnlimitedFrameRate) return frame_rate_target;
    return std::min(static_cast<FrameRate>(frame_rate), frame_rate_target > 0 ? frame_rate_target : UINT32_MAX);
  }

  /// Throws InputError unless the monitor is open.
  void record_frame(MonitorId monitor_id, bool has_payload, Timestamp now) {
    if (!is_open(monitor_id)) throw InputError("monitor " + std::to_string(monitor_id) + " is not open");
    if (has_payload) idle_times_[monitor_id] = now + kFrameDeadline;
  }

  /// Returns the monitors whose frames may still be in a queue, or all if there are none.
  [[nodiscard]] MonitorMask find_active_monitors(Timestamp now) const {
    MonitorMask monitors = 0;
    for (MonitorId monitor_id = 0; monitor_id < kMaxMonitorCount; ++monitor_id) {
      if (is_open(monitor_id) && idle_times_[monitor_id] > now) monitors |= get_monitor_bit(monitor_id);
    }
    return monitors != 0 ? monitors : monitors_;
  }

  /// Calls `handle_grant` with the part of `grant` for each of its monitors that is among `candidates` and open.
  void divide_grant(const KeyframeGrant& grant, MonitorMask candidates, const auto& handle_grant) const {
    if (grant.monitor_id) candidates = is_open(*grant.monitor_id) ? get_monitor_bit(*grant.monitor_id) : 0;
    const int count = std::popcount(static_cast<MonitorMask>(candidates & monitors_));
    for (MonitorId monitor_id = 0; monitor_id < kMaxMonitorCount; ++monitor_id) {
      if ((candidates & get_monitor_bit(monitor_id)) == 0 || !is_open(monitor_id)) continue;
      // A gateway that does not know the monitors yet has seen only the first one's frames.
      const bool has_reference = grant.monitor_id || monitor_id == 0;
      handle_grant(
          KeyframeGrant{count > 1 ? std::max(grant.byte_budget / count, kMinKeyframeBudget) : grant.byte_budget,
                        has_reference ? grant.reference_index : std::nullopt, monitor_id});
    }
  }

 private:
  [[nodiscard]] bool is_open(MonitorId monitor_id) const {
    return monitor_id < kMaxMonitorCount && (monitors_ & get_monitor_bit(monitor_id)) != 0;
  }

  MonitorMask monitors_ = 1;
  bool has_had_several_ = false;
  std::array<Timestamp, kMaxMonitorCount> idle_times_{};
};

}  // namespace vuora
