#include "core/scheduler/lead_planner.h"

#include <utility>

#include "core/protocol/frame.h"

namespace vuora {
namespace {

// Amounts of service are in time at the share.

/// A new frame is admitted if it ends with at most this lead. When too many flows borrow, virtual time slows down and
/// their leads grow, so this limit also rations the borrowing.
constexpr Duration kMaxAdmittedLead = 35ms;
/// The limit rises by this fraction of what a frame lacks of a whole deadline, so the newest frames are rejected first.
constexpr double kLeadPerProgress = 0.1;
/// An admitted frame may exceed its limits by this much before it is rejected.
constexpr Duration kRejectionHysteresis = 10ms;
/// The window moves a tag no further ahead of virtual time. An uncontended flow could otherwise gain a lead at nobody's
/// cost, and pause for it later.
constexpr Duration kMaxForcedLead = 60ms;
constexpr Duration kFinishMargin = 9ms;
/// A frame borrows as late as this fraction above the share permits, which spreads the cost to the other flows.
constexpr double kBorrowingFraction = 0.12;

}  // namespace

LeadPlanner::LeadPlanner(VirtualTime tag, const LeadReference& reference, bool is_onset)
    : taken_lead_(tag - reference.virtual_time), window_(get_lead(tag, reference), reference.now, is_onset) {}

void LeadPlanner::set_frame(const StartedFrame& frame, std::uint32_t weight) {
  if (std::exchange(deadline_, frame.deadline) != frame.deadline) verdict_ = Verdict::none;
  unsent_size_ = static_cast<double>(frame.unsent_size.count) / weight;
  frame_rate_ = frame.rate / weight;
  may_borrow_ = frame.may_borrow;
}

VirtualTime LeadPlanner::take_lead_change(VirtualTime tag, const LeadReference& reference) {
  const VirtualTime lead = tag + loan_ - reference.virtual_time;
  return lead - std::exchange(taken_lead_, lead);
}

void LeadPlanner::record_step(VirtualTime tag, const LeadReference& reference) {
  window_.record_lead(get_lead(tag, reference), reference.now);
  range_ = window_.compute_range(reference.share);
}

VirtualTime LeadPlanner::compute_window_credit(VirtualTime tag, const LeadReference& reference,
                                               Timestamp deadline) const {
  return window_.compute_range(reference.share, std::max(deadline - reference.now, 0ns)).max - get_lead(tag, reference);
}

VirtualTime LeadPlanner::compute_credit(VirtualTime tag, const LeadReference& reference, Timestamp deadline) const {
  return std::min(reference.virtual_time + compute_service(reference.share, kMaxAdmittedLead) - tag,
                  compute_window_credit(tag, reference, deadline));
}

VirtualTime LeadPlanner::plan_frame_lead(VirtualTime tag, const LeadReference& reference) {
  const Duration time_left = deadline_ - reference.now;
  const VirtualTime shortfall = unsent_size_ - compute_service(frame_rate_, time_left);
  const VirtualTime final_lead = tag - reference.virtual_time + shortfall;
  const VirtualTime progress = std::max(compute_service(frame_rate_, kFrameDeadline) - unsent_size_, 0.0);
  const VirtualTime excess =
      std::max(final_lead - compute_service(reference.share, kMaxAdmittedLead) - (progress * kLeadPerProgress),
               shortfall - compute_window_credit(tag, reference, deadline_));
  const VirtualTime max_excess =
      verdict_ == Verdict::admitted ? compute_service(reference.share, kRejectionHysteresis) : 0;
  verdict_ = excess <= max_excess ? Verdict::admitted : Verdict::rejected;
  if (verdict_ == Verdict::rejected) return -reference.max_lag;
  if (!may_borrow_) return 0;
  const VirtualTime deferred = compute_service(frame_rate_, time_left) * kBorrowingFraction;
  return std::max(final_lead + compute_service(frame_rate_, kFinishMargin) - deferred, 0.0);
}

VirtualTime LeadPlanner::plan_lead(VirtualTime tag, const LeadReference& reference) {
  const VirtualTime frame_lead = deadline_ == kNever ? 0 : plan_frame_lead(tag, reference);
  const VirtualTime offset = loan_ - reference.mean_lead;
  const VirtualTime limit = compute_service(reference.share, kMaxForcedLead);
  return std::clamp(std::clamp(frame_lead, range_.min - offset, range_.max - offset), -reference.max_lag - loan_,
                    limit);
}

}  // namespace vuora
