#pragma once

#include <mutex>
#include <set>

#include "platform/io/clock.h"

namespace vuora {

/// Measures how long calls that have no timeout, such as a write to a file, have been blocked. Thread-safe.
class StallMonitor {
 public:
  /// Marks a call as running during its own lifetime.
  class Call {
   public:
    explicit Call(StallMonitor& monitor) : monitor_(monitor) {
      const std::scoped_lock lock(monitor_.mutex_);
      position_ = monitor_.start_times_.insert(get_monotonic_time());
    }
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call() {
      const std::scoped_lock lock(monitor_.mutex_);
      monitor_.start_times_.erase(position_);
    }

   private:
    StallMonitor& monitor_;
    std::multiset<Timestamp>::iterator position_;
  };

  /// Returns the duration of the oldest running call, or 0.
  [[nodiscard]] Duration get_stall_duration() const {
    const std::scoped_lock lock(mutex_);
    return start_times_.empty() ? Duration{} : get_monotonic_time() - *start_times_.begin();
  }

 private:
  mutable std::mutex mutex_;
  std::multiset<Timestamp> start_times_;
};

}  // namespace vuora
