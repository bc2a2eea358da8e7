#include "core/transport/tail_loss_timer.h"

namespace vuora {
namespace {

/// On a path that is nearly free of loss, an overdue report more likely means a late host than a loss.
constexpr Duration kLateHostAllowance = 12ms;
/// The timeout doubles after this many expiries, and then again up to the limit.
constexpr int kPromptTailTimeoutCount = 2;
constexpr int kMaxTailBackoffShift = 3;

}  // namespace

void TailLossTimer::record_burst(const SentBurst& burst) {
  if (tail_timeout_ == kNever && burst.elicits_feedback()) arm_timer(0ms, burst.return_time);
  if (burst.has_fragments()) pause_timeout_ = kNever;
  if (burst.type == DatagramType::lazy_fragment) {
    pause_timeout_ = burst.return_time + round_trip_.get_smoothed() +
                     compute_report_slack(burst.get_traffic().wire_bytes) + kMaxFeedbackDelay + kLateHostAllowance;
  }
}

void TailLossTimer::record_report(Duration client_idle_time, Timestamp arrival_time) {
  expiry_count_ = 0;
  arm_timer(client_idle_time, arrival_time);
}

void TailLossTimer::record_expiry(Timestamp now) {
  pause_timeout_ = kNever;
  const int backoff_shift = std::clamp(++expiry_count_ - kPromptTailTimeoutCount, 0, kMaxTailBackoffShift);
  tail_timeout_ = now + path_.retransmission_timeout * (1 << backoff_shift);
}

void TailLossTimer::arm_timer(Duration client_idle_time, Timestamp now) {
  const SentBurst* oldest = history_.find_oldest_eliciting_burst();
  if (oldest == nullptr) {
    tail_timeout_ = pause_timeout_ = kNever;
    return;
  }
  const Duration slack = compute_report_slack(oldest->get_datagram_wire_size());
  // The datagram arrives after its own trip, or after the last one reported if it is queued behind that one. A report
  // from after that time which lacks it shows its loss.
  const Timestamp due_time = std::max(oldest->return_time + round_trip_.get_smoothed(), now - client_idle_time) + slack;
  tail_timeout_ = due_time <= now ? now
                                  : due_time + (is_lazy_type(oldest->type) ? kMaxLazyFeedbackDelay + kLateHostAllowance
                                                                           : kMaxFeedbackDelay);
}

Duration TailLossTimer::compute_report_slack(WireBytes size) const {
  return round_trip_.get_upper_bound() - round_trip_.get_smoothed() + size / path_.drain_rate;
}

}  // namespace vuora
