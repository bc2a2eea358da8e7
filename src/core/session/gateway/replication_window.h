#pragma once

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
      checkpoints_.erase(checkpoints_.begin());
    }
  }

  void acknowledge_count(std::int64_t sent_count) {
    while (!sends_.empty() && sends_.front().sent_count <= sent_count) sends_.erase(sends_.begin());
  }

  [[nodiscard]] Duration get_unreplicated_age(Timestamp now) const {
    return sends_.empty() ? Duration{} : now - sends_.front().start_time;
  }

  /// Returns whether the connection may send a datagram of any kind.
  [[nodiscard]] bool is_open(Timestamp now) const { return get_unreplicated_age(now) <= kMaxUnreplicatedAge; }

 private:
  static constexpr Duration kSendResolution = 5ms;

  struct SendInterval {
    Timestamp start_time;
    std::int64_t sent_count = 0;
  };
  struct Checkpoint {
    std::uint64_t version = 0;
    std::int64_t sent_count = 0;
  };

  boost::container::static_vector<Checkpoint, 4> checkpoints_;
  boost::container::static_vector<SendInterval, (kMaxUnreplicatedAge / kSendResolution) + 2> sends_;
};

}  // namespace vuora
