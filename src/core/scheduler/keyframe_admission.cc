#include "core/scheduler/keyframe_admission.h"

#include "core/protocol/smoothness.h"

namespace vuora {
namespace {

/// The size that is reserved for an encoder that has not shown a larger keyframe.
constexpr PayloadBytes kTypicalKeyframeSize{300'000};
/// A recovery frame of this transmission time arrives while the picture still counts as smooth.
constexpr Duration kBudgetDuration = 80ms;
/// Budgets shrink so that every session of the gateway can be granted within this time.
constexpr Duration kMaxStagger = 500ms;
/// A failed gateway's sessions all resume within 100 ms, before `session_count` shows it and perhaps on many gateways.
constexpr PayloadBytes kMaxResumeBudget{80'000};
/// The interval of grants that go unanswered, or whose keyframe is not expected to fit.
constexpr Duration kRetryInterval = 1s;
constexpr Duration kMinGrantInterval = 50ms;
/// A frame interval at 60 Hz, and jitter.
constexpr Duration kFrameTimeVariation = 20ms;
constexpr double kWireBytesPerPayloadByte = 1.08;

}  // namespace

KeyframeAdmission::KeyframeAdmission(GrantPacer& grant_pacer, bool obeys_budgets, PayloadBytes last_keyframe_size)
    : grant_pacer_(grant_pacer),
      declares_budget_support_(obeys_budgets),
      obeys_budgets_(obeys_budgets),
      last_keyframe_size_(std::clamp(last_keyframe_size, {}, kMaxFrameSize)) {}

PayloadBytes KeyframeAdmission::compute_budget(const RecoveryCapacity& capacity) const {
  const auto stagger_size = static_cast<double>((grant_pacer_.get_grant_rate() * kMaxStagger).count);
  const PayloadBytes session_budget{
      static_cast<std::int64_t>(stagger_size / static_cast<double>(capacity.session_count))};
  const PayloadBytes deadline_budget = capacity.rate * std::min(kBudgetDuration, capacity.send_budget / 2);
  const PayloadBytes planned_budget = capacity.rate * std::min(kPlannedBudgetDuration, capacity.send_budget * 3 / 4);
  return std::clamp(capacity.is_planned ? planned_budget : std::min(session_budget, deadline_budget),
                    kMinKeyframeBudget, capacity.is_resuming ? kMaxResumeBudget : kMaxFrameSize);
}

WireBytes KeyframeAdmission::predict_wire_size(const RecoveryCapacity& capacity) const {
  const PayloadBytes frame_size =
      obeys_budgets_ || last_keyframe_size_.count == 0
          ? std::min(compute_budget(capacity), std::max(last_keyframe_size_, kTypicalKeyframeSize))
          : last_keyframe_size_;
  // No frame occupies the uplink beyond its deadline, however large it is.
  const PayloadBytes sent_size = std::min(frame_size, capacity.rate * kFrameDeadline);
  return {static_cast<std::int64_t>(static_cast<double>(sent_size.count) * kWireBytesPerPayloadByte)};
}

std::optional<PayloadBytes> KeyframeAdmission::poll_grant(const RecoveryCapacity& capacity, Timestamp now) {
  if (!capacity.has_broken_chain && !capacity.is_planned)
    poll_time_ = std::max(poll_time_, predict_storm_end(capacity.rate));
  if (now < poll_time_) return std::nullopt;
  // An overloaded flow's keyframe replaces its deltas and slows no other flow, so it need not wait for a ticket.
  const bool needs_ticket = !capacity.is_planned && (!capacity.is_overloaded || last_answer_size_.count == 0);
  if (state_ != State::reserved) {
    const bool would_fit =
        obeys_budgets_ || last_keyframe_size_ / capacity.rate <= capacity.send_budget + capacity.link_queue_delay;
    // A starving flow is owed its share, so it spends that even on a keyframe that will probably expire.
    if (!would_fit && !capacity.is_starving && !capacity.is_planned && now < grant_time_ + kRetryInterval) {
      poll_time_ = std::min(now + kFrameTimeVariation, grant_time_ + kRetryInterval);
      return std::nullopt;
    }
    state_ = State::reserved;
    request_time_ = now;
    if (needs_ticket) ticket_ = grant_pacer_.reserve_grant(predict_wire_size(capacity), now);
  }
  if (!needs_ticket) ticket_ = {};
  poll_time_ = std::min(grant_pacer_.get_grant_time(ticket_, now), now + kMinGrantInterval);
  if (now < poll_time_) return std::nullopt;
  state_ = State::granted;
  budget_ = compute_budget(capacity);
  grant_time_ = now;
  poll_time_ = now + kRetryInterval;
  return budget_;
}

bool KeyframeAdmission::record_recovery_frame(PayloadBytes size, bool is_keyframe, Timestamp now) {
  // A pending reservation stays, so that an encoder that sends unsolicited keyframes cannot pile reservations up.
  if (state_ == State::reserved && now >= grant_pacer_.get_grant_time(ticket_, now)) state_ = State::idle;
  if (state_ != State::granted) {
    if (is_keyframe) unsolicited_ = {size, now, unsolicited_ ? now - unsolicited_->time : Duration::max()};
    return false;
  }
  state_ = State::idle;
  poll_time_ = grant_time_ + kMinGrantInterval;
  obeys_budgets_ = declares_budget_support_ && size <= budget_ * 2;
  // An unsolicited keyframe can arrive in place of the answer, so the smallest recent size counts.
  if (is_keyframe && (size <= last_keyframe_size_ || now > keyframe_size_time_ + kRetryInterval)) {
    last_keyframe_size_ = size;
    keyframe_size_time_ = now;
  }
  if (std::exchange(last_answer_size_, size).count > 0) last_answer_delay_ = now - request_time_;
  return true;
}

/// An encoder whose own keyframes fill its share needs no grant. They would also count as answers, and hide its
/// overload.
Timestamp KeyframeAdmission::predict_storm_end(PayloadRate rate) const {
  if (!unsolicited_ || unsolicited_->interval > std::min<Duration>(kFrameDeadline, unsolicited_->size / rate)) {
    return Timestamp::min();
  }
  return unsolicited_->time + unsolicited_->interval + kFrameTimeVariation;
}

Timestamp KeyframeAdmission::predict_keyframe_time(Timestamp now) const {
  if (!unsolicited_ || unsolicited_->interval > kRetryInterval) return kNever;
  const Timestamp time = unsolicited_->time + unsolicited_->interval;
  return now > time + kFrameTimeVariation ? kNever : time;
}

Duration KeyframeAdmission::get_answer_delay() const { return last_answer_delay_.value_or(kMinGrantInterval); }

std::optional<Duration> KeyframeAdmission::compute_queue_delay_limit(PayloadRate rate, Timestamp now) const {
  constexpr Duration kForecastError = 10ms;
  if (!is_recurring(now)) return std::nullopt;
  const Duration delay_limit = kSmoothPictureAge - kForecastError - last_answer_size_ / rate;
  if (delay_limit < get_answer_delay_bound()) return std::nullopt;
  return delay_limit;
}

Duration KeyframeAdmission::get_answer_delay_bound() const {
  constexpr Duration kAssumedAnswerDelay = 150ms;
  return last_answer_delay_.value_or(kAssumedAnswerDelay) + kFrameTimeVariation;
}

bool KeyframeAdmission::is_recurring(Timestamp now) const {
  return last_answer_delay_ && now <= grant_time_ + kRetryInterval;
}

}  // namespace vuora
