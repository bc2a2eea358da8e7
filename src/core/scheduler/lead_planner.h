#pragma once

#include "core/scheduler/flow_state.h"
#include "core/scheduler/share_window.h"

namespace vuora {

/// What the leads of a shard's flows are measured against.
struct LeadReference {
  Timestamp now;
  VirtualTime virtual_time = 0;
  VirtualTime mean_lead = 0;  // See FairShares::get_mean_lead.
  WireRate share;             // Per unit of weight.
  VirtualTime max_lag = 0;    // How far a tag may trail `virtual_time`, which is less than the credit that it can keep.
};

/// Decides how far one backlogged flow's tag runs ahead of virtual time. A frame that would narrowly miss its deadline
/// at the share is admitted, and borrows the service that it lacks. One that would miss it even then is rejected, and
/// lends service. The flow's ShareWindow overrides both; see journal/whole-frames.md.
class LeadPlanner {
 public:
  /// See ShareWindow for `is_onset`.
  LeadPlanner(VirtualTime tag, const LeadReference& reference, bool is_onset);

  void set_frame(const StartedFrame& frame, std::uint32_t weight);
  /// Records service that the flow's tag omits, because tokens paid for it.
  void add_loan(VirtualTime service) { loan_ += service; }
  /// Records that the tag has advanced by `unused` without service.
  void repay_loan(VirtualTime unused) { loan_ = std::max(loan_ - unused, 0.0); }
  [[nodiscard]] VirtualTime get_loan() const { return loan_; }

  /// Returns the flow's service beyond virtual time since the previous call.
  [[nodiscard]] VirtualTime take_lead_change(VirtualTime tag, const LeadReference& reference);
  /// Must be called once in each ShareWindow::kStep.
  void record_step(VirtualTime tag, const LeadReference& reference);

  /// Admits or rejects the frame, and returns the lead of `tag` over virtual time at which the flow takes a turn.
  [[nodiscard]] VirtualTime plan_lead(VirtualTime tag, const LeadReference& reference);
  /// Returns the service beyond the share that a new frame with `deadline` may get. It is negative if the flow owes.
  [[nodiscard]] VirtualTime compute_credit(VirtualTime tag, const LeadReference& reference, Timestamp deadline) const;
  [[nodiscard]] bool has_rejected_frame() const { return verdict_ == Verdict::rejected; }
  [[nodiscard]] bool has_rejected_frame(Timestamp deadline) const {
    return has_rejected_frame() && deadline == deadline_;
  }

 private:
  enum class Verdict : std::uint8_t { none, admitted, rejected };

  [[nodiscard]] VirtualTime get_lead(VirtualTime tag, const LeadReference& reference) const {
    return tag + loan_ - reference.virtual_time - reference.mean_lead;
  }
  /// Returns the service beyond the share that the window permits by `deadline`.
  [[nodiscard]] VirtualTime compute_window_credit(VirtualTime tag, const LeadReference& reference,
                                                  Timestamp deadline) const;
  [[nodiscard]] VirtualTime plan_frame_lead(VirtualTime tag, const LeadReference& reference);

  VirtualTime loan_ = 0;
  VirtualTime taken_lead_;
  VirtualTime unsent_size_ = 0;  // This and the next are per unit of weight.
  WireRate frame_rate_;
  Timestamp deadline_ = kNever;
  bool may_borrow_ = false;
  Verdict verdict_ = Verdict::none;
  LeadRange range_;  // As of the last step.
  ShareWindow window_;
};

}  // namespace vuora
