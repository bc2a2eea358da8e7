#pragma once

#include "core/protocol/messages.h"

namespace vuora {

/// The state of a desktop's ReservationRequest at one gateway.
class Reservation {
 public:
  enum class State : std::uint8_t { none, requested, granted, refused };

  void record_request(MoveCause cause, Timestamp now) {
    cause_ = cause;
    state_ = State::requested;
    request_time_ = now;
    expiry_time_ = now + kReservationLifetime;
  }

  void handle_answer(const ReservationAnswer& answer, Timestamp now) {
    if (state_ != State::requested) return;
    state_ = answer.is_granted ? State::granted : State::refused;
    if (state_ == State::refused) expiry_time_ = now + kDestinationSearchTimeout;
  }

  /// A gateway that had no spare rate for a balancing move may still accept a move for another `cause`.
  void expire_state(std::optional<MoveCause> cause, Timestamp now) {
    const bool is_outdated = is_refused() && is_balancing_move(cause_) && cause && !is_balancing_move(*cause);
    if (now >= expiry_time_ || is_outdated) state_ = State::none;
  }

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] MoveCause get_cause() const { return cause_; }
  [[nodiscard]] Timestamp get_request_time() const { return request_time_; }
  [[nodiscard]] bool is_refused() const { return state_ == State::refused; }
  /// Returns whether the gateway may be keeping a slot for this session.
  [[nodiscard]] bool is_open() const { return state_ == State::requested || state_ == State::granted; }

 private:
  State state_ = State::none;
  MoveCause cause_ = MoveCause::drain;
  Timestamp request_time_;
  Timestamp expiry_time_ = kNever;
};

}  // namespace vuora
