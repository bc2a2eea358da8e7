#pragma once

#include <boost/container/flat_set.hpp>

#include "core/session/endpoint/desktop/desktop_session.h"

namespace vuora {

/// Tells a desktop's application of each lost frame exactly once. A frame that was sent counts as lost only on the word
/// of a gateway or the client, or as `session_closed` if its client has gone without confirming an outcome.
class LossReporter {
 public:
  explicit LossReporter(DesktopObserver& observer) : observer_(observer) {}

  void record_sent_frame(FrameIndex index) { sent_indexes_.insert(sent_indexes_.end(), index); }
  /// For a frame that was not sent.
  void queue_loss(FrameIndex index, LossReason reason);
  /// Affects only the frames that were sent and have no outcome yet.
  void record_loss(const LossNotice& notice);
  /// The same, if the next primary has given the client another reason. It waits briefly to hear which one the client
  /// took.
  void record_disputed_loss(const LossNotice& notice, Timestamp now);
  /// The client has an outcome for every frame before `index`.
  void confirm_outcomes(FrameIndex index);
  /// Keeps the unconfirmed frames after their confirmation, which may overtake the news of their loss.
  void mark_interrupted();

  /// Another client has replaced `client_id`, whose last confirmation may still be in transit.
  void retire_client(std::uint64_t client_id, Timestamp now);
  /// As confirm_outcomes, if `client_id` is the retired client.
  void confirm_retired_outcomes(std::uint64_t client_id, FrameIndex index);

  /// Makes the due callbacks. The losses that a callback itself causes wait for get_next_timeout.
  void report_losses(Timestamp now);
  /// Reports every loss and every unconfirmed frame. The session must accept no further frame.
  void finish_reports(Timestamp now);
  [[nodiscard]] Timestamp get_next_timeout() const {
    return std::min({report_time_.value_or(kNever), retired_deadline_, disputed_deadline_});
  }
  [[nodiscard]] const EnumArray<LossReason, std::uint64_t>& get_counts() const { return counts_; }

 private:
  using IndexSet = boost::container::flat_set<FrameIndex>;

  void accept_disputed_losses();
  void abandon_retired_frames();
  [[nodiscard]] IndexSet take_unconfirmed_indexes();

  DesktopObserver& observer_;
  IndexSet sent_indexes_;
  FrameIndex confirmed_index_ = 0;
  FrameIndex interrupted_end_index_ = 0;
  IndexSet retired_indexes_;  // Those that the retired client has not confirmed.
  std::uint64_t retired_client_id_ = 0;
  Timestamp retired_deadline_ = kNever;
  std::vector<LossNotice> disputed_notices_;
  Timestamp disputed_deadline_ = kNever;
  std::vector<LossNotice> pending_notices_;
  std::optional<Timestamp> report_time_;  // No callback is made before this. kNever during a callback.
  EnumArray<LossReason, std::uint64_t> counts_;
};

}  // namespace vuora
