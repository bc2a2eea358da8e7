#pragma once

#include <optional>

#include "core/base/time.h"

namespace vuora {

inline constexpr Duration kPrimaryHeartbeatInterval = 100ms;
inline constexpr Duration kStandbyHeartbeatInterval = 200ms;
/// Used on all of an endpoint's links while an echo is overdue on any of them.
inline constexpr Duration kProbeHeartbeatInterval = 50ms;

/// Judges one gateway by the echoes of the endpoint's own heartbeats, which covers both directions of the path.
class EchoMonitor {
 public:
  void record_heartbeat(Timestamp now);
  /// Returns false, and changes nothing, unless `echoed_time` is newer than every earlier echo's.
  bool record_echo(Timestamp echoed_time, Timestamp now);
  /// Records an echo from another gateway, which shows that the endpoint's own link and process work.
  void record_other_echo(Timestamp now);

  [[nodiscard]] Timestamp get_last_heartbeat_time() const { return last_heartbeat_time_; }
  [[nodiscard]] bool has_echoed() const { return echoed_time_.has_value(); }
  /// Returns for how long heartbeats have gone unanswered. A pause of the endpoint's process does not count.
  [[nodiscard]] Duration get_unanswered_time() const { return unanswered_time_; }
  [[nodiscard]] bool is_overdue() const;
  [[nodiscard]] bool is_silent() const;
  /// Returns whether the gateway is silent although another gateway has kept echoing.
  [[nodiscard]] bool has_failed() const;

 private:
  std::optional<Timestamp> echoed_time_;
  Timestamp last_heartbeat_time_;
  bool is_awaiting_echo_ = false;
  Duration unanswered_time_{};
  // The latest uninterrupted run of echoes from other gateways since this gateway's last echo.
  Timestamp other_echo_start_time_;
  Timestamp other_echo_end_time_;
};

}  // namespace vuora
