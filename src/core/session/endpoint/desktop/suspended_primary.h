#pragma once

#include "core/session/endpoint/desktop/desktop_side_connection.h"

namespace vuora {

/// Follows the gateway that a reroute has left, and decides whether the session returns to it.
class SuspendedPrimary {
 public:
  enum class Step : std::uint8_t { wait, request_keyframe, return_session, force_return, confirm_move };

  /// `connection` must outlive this object. `order`, from 0 to 1, spreads the returns of a gateway's sessions.
  SuspendedPrimary(DesktopSideConnection& connection, MoveCause cause, double order, Timestamp now);

  [[nodiscard]] DesktopSideConnection& get_connection() const { return connection_; }
  /// Returns the cause with which the reroute would become a move.
  [[nodiscard]] MoveCause get_move_cause() const;
  void handle_primary_update(const SessionUpdate& update, Timestamp now);
  /// Call these two for each update and each answer that arrives from the suspended gateway.
  void handle_echo(Timestamp now);
  void handle_route_answer(const RouteAnswer& answer, Timestamp now);
  [[nodiscard]] Step poll_step(DesktopSideConnection& primary, Timestamp now);
  [[nodiscard]] Timestamp get_next_timeout() const { return probe_time_; }

 private:
  /// Returns when the gateway last heard from the client.
  [[nodiscard]] Timestamp get_status_time() const;
  /// Returns the earliest time at which the client may have confirmed the gateway's last datagram that arrived.
  [[nodiscard]] Timestamp get_delivery_time() const;
  [[nodiscard]] bool is_awaiting_keyframe() const { return is_keyframe_requested_ && is_keyframe_pending_; }
  /// Returns whether the gateway has reached both ends since the reroute, and still does.
  [[nodiscard]] bool has_recovered(const DesktopSideConnection& primary, Timestamp now) const;
  /// Returns whether the fault may be more than a lone stall, so that promise 5 requires a keyframe.
  [[nodiscard]] bool may_exceed_stall(Timestamp now) const;
  /// Returns whether the fault has certainly lasted longer than a stall after which the session must return.
  [[nodiscard]] bool is_fault_lasting(Timestamp now) const;
  /// Returns whether the new primary is late, or does not reach the client.
  [[nodiscard]] bool is_primary_failing(const DesktopSideConnection& primary, Timestamp now) const;
  [[nodiscard]] Step poll_return(DesktopSideConnection& primary, Timestamp now);

  DesktopSideConnection& connection_;
  MoveCause cause_;
  ConnectionId connection_id_;
  Duration return_delay_;
  Timestamp fault_start_time_;  // The earliest possible.
  Timestamp reroute_time_;
  Timestamp recovery_time_ = kNever;
  Timestamp probe_time_;
  Timestamp progress_request_time_ = kNever;
  Timestamp echo_time_ = kNever;              // Of the first echo after the reroute.
  Timestamp unanswered_probe_time_ = kNever;  // Of the oldest one since that echo.
  std::optional<Timestamp> answer_time_;
  Timestamp client_contact_time_ = kNever;  // Since when the new primary has had the client's feedback on time.
  Duration client_round_trip_;
  bool is_primary_silent_ = false;  // As the client last reported.
  bool was_recovered_ = false;
  bool has_relapsed_ = false;  // The gateway has had another fault since it recovered.
  bool is_keyframe_requested_ = false;
  bool is_keyframe_pending_ = true;
};

}  // namespace vuora
