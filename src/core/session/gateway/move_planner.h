#pragma once

#include "core/session/gateway/gateway_core.h"

namespace vuora {

/// One session's planned moves at one gateway. As the primary, it asks the session to leave. As a standby, it reserves
/// the session's slot.
class MovePlanner {
 public:
  explicit MovePlanner(GatewayCore& core) : core_(core) {}
  MovePlanner(const MovePlanner&) = delete;
  MovePlanner& operator=(const MovePlanner&) = delete;
  ~MovePlanner() { expire_reservation(kNever); }

  [[nodiscard]] ReservationAnswer reserve_slot(const MoveRequest& request, std::uint32_t weight, Timestamp now);
  void expire_reservation(Timestamp now);
  /// Turns the active session's slot into a reservation for its return, or its client's, until `expiry_time`.
  void keep_slot(Timestamp expiry_time);
  [[nodiscard]] bool has_reservation() const { return reservation_expiry_time_.has_value(); }
  [[nodiscard]] bool has_kept_slot() const { return reservation_expiry_time_ && is_slot_kept_; }
  /// Takes the reserved slot or a free one for an activation, and returns whether there was one. The caller releases
  /// it.
  [[nodiscard]] bool acquire_slot(const Activate& request, Timestamp now);

  /// Returns the request for the desktop of the active session with `status`, if it should move. Call it once a second.
  /// `max_rate` is the limit of the session's tokens.
  [[nodiscard]] std::optional<MoveRequest> plan_move(const SessionStatus& status, WireRate max_rate, Timestamp now);
  /// Returns whether this gateway has asked the active session to leave, by a request or by its availability.
  [[nodiscard]] bool is_move_expected(Timestamp now) const;

 private:
  GatewayCore& core_;
  std::optional<Timestamp> reservation_expiry_time_;
  bool is_slot_kept_ = false;  // The reservation is from keep_slot.
  Timestamp request_expiry_time_ = Timestamp::min();
  Timestamp earliest_balancing_time_;
  int limited_second_count_ = 0;  // Rises in each second in which the uplink limits the session, and otherwise falls.
};

}  // namespace vuora
