#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "core/base/time.h"

namespace vuora {

/// Bounds the traffic that only this host has a record of. The count of a sent datagram is replicated once the
/// client's feedback covers it, or either end acknowledges a checkpoint that includes it.
class ReplicationWindow {
 public:
  /// Promise 4 allows 100 ms. The rest is for a send call that starts just inside the window.
  static constexpr Duration kMaxUnreplicatedAge = 98ms;

  /// `sent_count` is the connection's cumulative datagram count.
  void record_send(std::int64_t sent_count, Timestamp now) {
    if (sends_.empty() || (now - sends_.back().start_time > kSendResolution && sends_.size() < sends_.capacity())) {
      sends_.push_back({.start_time = now});
    }
    sends_.back().sent_count = sent_count;
  }

  void record_checkpoint(std::uint64_t version, std::int64_t sent_count) {
    if (checkpoints_.size() == checkpoints_.capacity()) checkpoints_.erase(checkpoints_.begin());
    checkpoints_.push_back({version, sent_count});
  }

  void acknowledge_checkpoint(std::uint64_t version) {
    while (!checkpoints_.empty() && checkpoints_.front().version <= version) {
      acknowledge_count(checkpoints_.front().sent_count);
      receipt_deadline_ = kNever;
      checkpoints_.erase(checkpoints_.begin());
    }
  }

  void acknowledge_count(std::int64_t sent_count) {
    while (!sends_.empty() && sends_.front().sent_count <= sent_count) sends_.erase(sends_.begin());
  }

  /// Records a checkpoint that only the client gets, whose receipt is expected after `round_trip`.
  void await_receipt(Duration round_trip, Timestamp now) {
    receipt_timeout_ = std::max(round_trip + kReceiptMargin, kMinReceiptTimeout);
    receipt_deadline_ = std::min(receipt_deadline_, now + receipt_timeout_);
  }

  [[nodiscard]] Timestamp get_receipt_deadline() const { return receipt_deadline_; }

  /// Returns true once if an awaited receipt is overdue, and the desktop has not confirmed its count either.
  [[nodiscard]] bool poll_receipt_timeout(Timestamp now) {
    if (now < receipt_deadline_) return false;
    const bool is_overdue = get_unreplicated_age(now) >= receipt_timeout_;
    receipt_deadline_ = sends_.empty() || is_overdue ? kNever : sends_.front().start_time + receipt_timeout_;
    return is_overdue;
  }

  [[nodiscard]] bool is_receipt_pending() const { return receipt_deadline_ != kNever && !sends_.empty(); }

  [[nodiscard]] Duration get_unreplicated_age(Timestamp now) const {
    return sends_.empty() ? Duration{} : now - sends_.front().start_time;
  }

  /// Returns whether the connection may send a datagram of any kind.
  [[nodiscard]] bool is_open(Timestamp now) const { return get_unreplicated_age(now) <= kMaxUnreplicatedAge; }

 private:
  static constexpr Duration kSendResolution = 5ms;
  /// Leaves an upload the other half of promise 4's 100 ms.
  static constexpr Duration kMinReceiptTimeout = 50ms;
  static constexpr Duration kReceiptMargin = 10ms;

  struct SendInterval {
    Timestamp start_time;
    std::int64_t sent_count = 0;
  };
  struct Checkpoint {
    std::uint64_t version = 0;
    std::int64_t sent_count = 0;
  };

  Timestamp receipt_deadline_ = kNever;
  Duration receipt_timeout_{};
  boost::container::static_vector<Checkpoint, 4> checkpoints_;
  boost::container::static_vector<SendInterval, (kMaxUnreplicatedAge / kSendResolution) + 2> sends_;
};

}  // namespace vuora
