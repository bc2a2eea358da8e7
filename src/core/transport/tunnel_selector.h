#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace vuora {

/// Moves a client to the TCP tunnel when that answers while UDP stays silent, and back when a UDP datagram arrives.
/// An outage or an overloaded host silences both routes, so it moves nothing.
class TunnelSelector {
 public:
  [[nodiscard]] bool is_tunnelled() const { return is_tunnelled_; }
  [[nodiscard]] bool is_undecided() const { return !is_tunnelled_ && (!has_udp_answered_ || fallback_time_ != kNever); }

  /// For a client that already knows that UDP is blocked. UDP is still tried.
  void select_tunnel() {
    is_tunnelled_ = true;
    fallback_time_ = Timestamp::min();
  }

  /// The gateway's datagrams arrive but answer nothing, so UDP may be blocked only towards it. Suspends
  /// record_udp_arrival until the next record_udp_answer.
  void require_udp_answer() { is_answer_required_ = true; }

  void record_udp_arrival() {
    if (!is_answer_required_) record_udp_answer();
  }

  /// For a datagram which shows that UDP passes in both directions.
  void record_udp_answer() {
    *this = {};
    has_udp_answered_ = true;
  }

  void record_tunnel_arrival(Timestamp now) {
    // Only a driver without a UDP socket uses the tunnel before the first trial.
    if (!has_udp_answered_ && !has_started_trial_) select_tunnel();
    if (unanswered_count_ > kMinUnansweredCount) fallback_time_ = std::min(fallback_time_, now + kFallbackDelay);
  }

  /// Call before each report. Returns whether to also try the route that is not selected.
  [[nodiscard]] bool record_report(Timestamp now) {
    if (unanswered_count_++ == 0) trial_time_ = now + get_trial_delay();
    is_tunnelled_ = now >= fallback_time_;
    if (unanswered_count_ <= kMinUnansweredCount || now < trial_time_) return false;
    trial_time_ = now + kTrialInterval;
    has_started_trial_ = true;
    return true;
  }

 private:
  static constexpr Duration kFirstTrialDelay = 300ms;
  static constexpr Duration kTrialInterval = 500ms;
  /// An echo is overdue 310 ms after the previous one, so this completes kTrialInterval without an answer.
  static constexpr Duration kOverdueEchoTrialDelay = 180ms;
  /// How long UDP may lag behind the tunnel's answer. It spans two of a primary's echoes.
  static constexpr Duration kFallbackDelay = 250ms;
  /// Keeps the random loss of a standby's infrequent heartbeats from starting a trial.
  static constexpr std::int64_t kMinUnansweredCount = 4;

  [[nodiscard]] Duration get_trial_delay() const {
    if (!has_udp_answered_) return kFirstTrialDelay;
    return is_answer_required_ ? kOverdueEchoTrialDelay : kTrialInterval;
  }

  bool is_tunnelled_ = false;
  bool has_udp_answered_ = false;
  bool has_started_trial_ = false;
  bool is_answer_required_ = false;
  std::int64_t unanswered_count_ = 0;  // Reports since the last UDP arrival.
  Timestamp trial_time_;
  Timestamp fallback_time_ = kNever;
};

}  // namespace vuora
