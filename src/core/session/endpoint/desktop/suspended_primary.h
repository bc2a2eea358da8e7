#pragma once

#include "core/session/endpoint/desktop/desktop_side_connection.h"

namespace vuora {

/// Follows the gateway that a reroute has left, and decides whether the session returns to it.
class SuspendedPrimary {
 public:
  enum class Step : std::uint8_t { wait, request_keyframe, return_session, confirm_move };

  /// `connection` must outlive this object. `order`, from 0 to 1, spreads the returns of a gateway's sessions.
  SuspendedPrimary(DesktopSideConnection& connection, MoveCause cause, double order, Timestamp now);

  [[nodiscard]] DesktopSideConnection& get_connection() const { return connection_; }
  /// Returns the cause with which the reroute would become a move.
  [[nodiscard]] MoveCause get_move_cause() const;
  void handle_primary_update(const SessionUpdate& update);
  [[nodiscard]] Step poll_step(DesktopSideConnection& primary, Timestamp now);
  [[nodiscard]] Timestamp get_next_timeout() const { return probe_time_; }

 private:
  /// Returns when the gateway last heard from the client.
  [[nodiscard]] Timestamp get_status_time() const;
  /// Returns whether the gateway has reached both ends since the reroute, and still does.
  [[nodiscard]] bool has_recovered(Timestamp now) const;

  DesktopSideConnection& connection_;
  MoveCause cause_;
  ConnectionId connection_id_;
  Duration return_delay_;
  Timestamp fault_start_time_;  // The earliest possible.
  Timestamp reroute_time_;
  Timestamp recovery_time_ = kNever;
  Timestamp probe_time_;
  Timestamp progress_request_time_ = kNever;
  Duration client_round_trip_;
  bool was_recovered_ = false;
  bool is_keyframe_requested_ = false;
  bool is_keyframe_pending_ = true;
};

}  // namespace vuora
