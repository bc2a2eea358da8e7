#include "core/session/endpoint/desktop/loss_reporter.h"

#include <utility>

namespace vuora {
namespace {

// An application that answers each loss with a frame then submits at 60 fps while there is no gateway.
constexpr Duration kNestedReportDelay = 16ms;
// The client's report follows an activation within a round trip and a retransmission.
constexpr Duration kClientReportTimeout = 1s;
// Over a minute of frames in transit at 60 fps.
constexpr std::size_t kMaxInterruptedFrameCount = 4'096;

}  // namespace

void LossReporter::queue_loss(FrameIndex index, LossReason reason) {
  if (reason != LossReason::encoder_skipped) ++counts_[reason];
  LossNotice* const last = pending_notices_.empty() ? nullptr : &pending_notices_.back();
  if (last != nullptr && last->reason == reason && last->get_end_index() == index) {
    ++last->frame_count;
  } else {
    pending_notices_.push_back({index, 1, reason});
  }
}

void LossReporter::record_loss(const LossNotice& notice) {
  for (IndexSet* indexes : {&retired_indexes_, &sent_indexes_}) {
    const auto first = indexes->lower_bound(notice.first_index);
    auto end = first;
    for (; end != indexes->end() && *end < notice.get_end_index(); ++end) queue_loss(*end, notice.reason);
    indexes->erase(first, end);
  }
}

void LossReporter::record_disputed_loss(const LossNotice& notice, Timestamp now) {
  disputed_notices_.push_back(notice);
  disputed_deadline_ = std::min(disputed_deadline_, now + kClientReportTimeout);
}

void LossReporter::accept_disputed_losses() {
  for (const LossNotice& notice : std::exchange(disputed_notices_, {})) record_loss(notice);
  disputed_deadline_ = kNever;
}

void LossReporter::confirm_outcomes(FrameIndex index) {
  confirmed_index_ = std::max(confirmed_index_, index);
  sent_indexes_.erase(sent_indexes_.lower_bound(std::min(interrupted_end_index_, index)),
                      sent_indexes_.lower_bound(index));
  while (sent_indexes_.size() > kMaxInterruptedFrameCount && *sent_indexes_.begin() < index) {
    sent_indexes_.erase(sent_indexes_.begin());
  }
}

void LossReporter::mark_interrupted() {
  if (!sent_indexes_.empty()) interrupted_end_index_ = *sent_indexes_.rbegin() + 1;
}

LossReporter::IndexSet LossReporter::take_unconfirmed_indexes() {
  const auto first = sent_indexes_.lower_bound(confirmed_index_);
  IndexSet indexes(first, sent_indexes_.end());
  sent_indexes_.erase(first, sent_indexes_.end());
  return indexes;
}

void LossReporter::retire_client(std::uint64_t client_id, Timestamp now) {
  IndexSet indexes = take_unconfirmed_indexes();
  if (indexes.empty()) return;
  abandon_retired_frames();
  retired_indexes_ = std::move(indexes);
  retired_client_id_ = client_id;
  retired_deadline_ = now + kClientReportTimeout;
}

void LossReporter::confirm_retired_outcomes(std::uint64_t client_id, FrameIndex index) {
  if (client_id != retired_client_id_) return;
  retired_indexes_.erase(retired_indexes_.begin(), retired_indexes_.lower_bound(index));
}

void LossReporter::abandon_retired_frames() {
  for (const FrameIndex index : std::exchange(retired_indexes_, {})) {
    queue_loss(index, LossReason::session_closed);
  }
  retired_deadline_ = kNever;
}

void LossReporter::finish_reports(Timestamp now) {
  accept_disputed_losses();
  retired_indexes_.merge(take_unconfirmed_indexes());
  abandon_retired_frames();
  report_time_.reset();
  report_losses(now);
}

void LossReporter::report_losses(Timestamp now) {
  if (now >= disputed_deadline_) accept_disputed_losses();
  if (now >= retired_deadline_) abandon_retired_frames();
  if (pending_notices_.empty() || now < report_time_) return;
  report_time_ = kNever;
  for (const LossNotice& notice : std::exchange(pending_notices_, {})) observer_.handle_frames_lost(notice, now);
  report_time_ = pending_notices_.empty() ? std::nullopt : std::optional(now + kNestedReportDelay);
}

}  // namespace vuora
