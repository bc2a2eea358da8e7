#pragma once

#include "core/protocol/messages.h"

namespace vuora {

/// The state of a desktop's ReservationRequest at one gateway.
class Reservation {
 public:
  enum class State : std::uint8_t { none, requested, granted, refused };

  void record_request(MoveCause cause, Timestamp now) {
    is_for_balancing_ = is_balancing_move(cause);
    state_ = State::requested;
    expiry_time_ = now + kReservationLifetime;
  }

  void handle_answer(const ReservationAnswer& answer, Timestamp now) {
    if (state_ != State::requested) return;
    state_ = answer.keyframe_budget ? State::granted : State::refused;
    keyframe_budget_ = answer.keyframe_budget.value_or(PayloadBytes{});
    if (state_ == State::refused) expiry_time_ = now + kDestinationSearchTimeout;
  }

  /// A gateway that had no spare rate for a balancing move may still accept a move for another `cause`.
  void expire_state(std::optional<MoveCause> cause, Timestamp now) {
    const bool is_outdated = is_refused() && is_for_balancing_ && cause && !is_balancing_move(*cause);
    if (now >= expiry_time_ || is_outdated) state_ = State::none;
  }

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool is_refused() const { return state_ == State::refused; }
  /// Returns whether the gateway may be keeping a slot for this session.
  [[nodiscard]] bool is_open() const { return state_ == State::requested || state_ == State::granted; }
  [[nodiscard]] PayloadBytes get_keyframe_budget() const { return keyframe_budget_; }

 private:
  State state_ = State::none;
  bool is_for_balancing_ = false;
  Timestamp expiry_time_ = kNever;
  PayloadBytes keyframe_budget_;
};

}  // namespace vuora
