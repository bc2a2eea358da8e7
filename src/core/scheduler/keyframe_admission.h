#pragma once

#include "core/protocol/frame.h"
#include "core/protocol/messages.h"
#include "core/scheduler/grant_pacer.h"

namespace vuora {

/// What a flow could carry for a recovery frame.
struct RecoveryCapacity {
  PayloadRate rate;
  Duration send_budget{};         // From capture to the send deadline.
  Duration link_queue_delay{};    // What `send_budget` gains once the access link's queue has drained.
  std::size_t session_count = 1;  // Active on the gateway.
  bool is_overloaded = false;     // The flow uses all of `rate` with or without the recovery frame.
  bool is_resuming = false;       // The session has moved here, and has shown no keyframe since.
  /// The uplink limits `rate`, the encoder offers much of it, and the flow will soon have nothing to send.
  bool is_starving = false;
  bool has_broken_chain = false;  // See FrameQueue::has_broken_chain.
  bool is_planned = false;        // KeyframeTiming has timed the request, so nothing defers the grant.
};

/// Decides when one flow's encoder may produce a recovery frame, and how large. Requests coalesce: a flow has at most
/// one grant reserved or unanswered.
class KeyframeAdmission {
 public:
  /// A planned answer replaces a frame on which the flow would have spent its share, so its budget lasts this long.
  static constexpr Duration kPlannedBudgetDuration = 160ms;

  KeyframeAdmission(GrantPacer& grant_pacer, bool obeys_budgets, PayloadBytes last_keyframe_size);

  /// Returns a byte budget if a grant is due. Call it at get_poll_time for as long as the flow needs recovery.
  [[nodiscard]] std::optional<PayloadBytes> poll_grant(const RecoveryCapacity& capacity, Timestamp now);
  [[nodiscard]] Timestamp get_poll_time() const { return poll_time_; }

  /// Records a keyframe or a frame predicted from the granted reference. Returns whether it answers a grant.
  bool record_recovery_frame(PayloadBytes size, bool is_keyframe, Timestamp now);

  /// Returns the queue delay that a flow that keeps being shed must stay under for its picture to stay smooth
  /// through the next recovery. Returns nothing if its queue would then empty before the encoder answers.
  [[nodiscard]] std::optional<Duration> compute_queue_delay_limit(PayloadRate rate, Timestamp now) const;
  /// Returns how long a queue must last to cover the next request and its answer.
  [[nodiscard]] Duration get_answer_delay_bound() const;
  /// Returns whether the flow has needed a grant lately, other than its first.
  [[nodiscard]] bool is_recurring(Timestamp now) const;
  /// Returns the expected time from a request to its answer.
  [[nodiscard]] Duration get_answer_delay() const;
  /// Returns when the encoder's next keyframe of a storm is due, or kNever if there is no storm.
  [[nodiscard]] Timestamp predict_keyframe_time(Timestamp now) const;
  [[nodiscard]] bool obeys_budgets() const { return obeys_budgets_; }
  [[nodiscard]] bool is_awaiting_answer() const { return state_ == State::granted; }
  [[nodiscard]] PayloadBytes get_last_keyframe_size() const { return last_keyframe_size_; }
  [[nodiscard]] PayloadBytes get_budget() const { return budget_; }

 private:
  enum class State : std::uint8_t { idle, reserved, granted };

  struct UnsolicitedKeyframe {
    PayloadBytes size;
    Timestamp time;
    Duration interval{};  // Since the previous one.
  };

  [[nodiscard]] PayloadBytes compute_budget(const RecoveryCapacity& capacity) const;
  [[nodiscard]] WireBytes predict_wire_size(const RecoveryCapacity& capacity) const;
  [[nodiscard]] Timestamp predict_storm_end(PayloadRate rate) const;

  GrantPacer& grant_pacer_;
  bool declares_budget_support_;
  bool obeys_budgets_;
  State state_ = State::idle;
  PayloadBytes last_keyframe_size_;  // 0 until the encoder has answered a grant with a keyframe.
  PayloadBytes last_answer_size_;
  std::optional<Duration> last_answer_delay_;  // From the request. The first grant of an epoch does not count.
  Timestamp request_time_;
  GrantTicket ticket_;
  PayloadBytes budget_;
  Timestamp grant_time_ = Timestamp::min();
  Timestamp keyframe_size_time_ = Timestamp::min();
  std::optional<UnsolicitedKeyframe> unsolicited_;  // The newest one.
  Timestamp poll_time_ = Timestamp::min();
};

}  // namespace vuora
