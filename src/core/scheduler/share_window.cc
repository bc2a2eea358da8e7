#include "core/scheduler/share_window.h"

namespace vuora {
namespace {

/// The limits of a window's error, as time at the share. Of promise 3's 100 ms, a turn takes 13 ms on either side. A
/// stall takes 40 ms from every flow without warning, and its repayment adds up to 35 ms.
constexpr Duration kMaxDeficit = 37ms;
constexpr Duration kMaxSurplus = 50ms;
/// A flow needs this long to take a turn, so the windows that end in these steps also count.
constexpr std::int64_t kLookaheadStepCount = 2;
/// A window counts as backlogged from up to a frame's deadline before a large backlog; see journal/storm-start.md.
constexpr Duration kEarlierWindowSpan = 250ms;
/// The mean lead absorbs the surplus of a storm's first flows, which then seem to fall behind when they only repay it.
/// So a window that starts this soon after the backlog has no limit on its deficit.
constexpr Duration kOnsetDuration = 60ms;
/// A lead that would break the first window is repaid as late as this fraction of the share permits.
constexpr double kRepaymentFraction = 0.5;

}  // namespace

ShareWindow::ShareWindow(VirtualTime lead, Timestamp now, bool is_onset)
    : first_step_((now - kEarlierWindowSpan).time_since_epoch() / kStep),
      first_deficit_step_(is_onset ? (now + kOnsetDuration).time_since_epoch() / kStep : first_step_),
      step_(now.time_since_epoch() / kStep) {
  leads_.fill(lead);
}

void ShareWindow::record_lead(VirtualTime lead, Timestamp now) {
  const std::int64_t step = now.time_since_epoch() / kStep;
  for (step_ = std::max(step_, step - std::ssize(leads_)); step_ < step;) {
    leads_[static_cast<std::size_t>(++step_) % leads_.size()] = lead;
  }
}

LeadRange ShareWindow::compute_range(WireRate share, Duration delay) const {
  const VirtualTime max_surplus = compute_service(share, kMaxSurplus);
  const std::int64_t start_step = step_ + (delay / kStep) - kStepCount;
  const std::int64_t last_step = start_step + kLookaheadStepCount;
  if (last_step < first_step_) {
    const VirtualTime repayable = compute_service(share, kStep * (first_step_ - last_step)) * kRepaymentFraction;
    return {.max = get_lead(first_step_) + max_surplus + repayable};
  }
  LeadRange range;
  for (std::int64_t step = std::max(start_step, first_step_); step <= last_step; ++step) {
    if (step >= first_deficit_step_)
      range.min = std::max(range.min, get_lead(step) - compute_service(share, kMaxDeficit));
    range.max = std::min(range.max, get_lead(step) + max_surplus);
  }
  if (range.min > range.max) range.min = range.max = (range.min + range.max) / 2;
  return range;
}

}  // namespace vuora
