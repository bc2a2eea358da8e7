#pragma once

#include <boost/intrusive/set.hpp>
#include <functional>

#include "core/base/time.h"

namespace vuora {

/// The scenario's time 0 on the virtual clock.
inline constexpr Timestamp kVirtualStartTime{};

class VirtualClock;

/// A one-shot timer. Timers with equal expiry fire in the order in which they were set. Destruction cancels it.
class VirtualTimer
    : public boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  VirtualTimer(VirtualClock& clock, std::function<void()> handle_expiry)
      : clock_(clock), handle_expiry_(std::move(handle_expiry)) {}
  VirtualTimer(const VirtualTimer&) = delete;
  VirtualTimer& operator=(const VirtualTimer&) = delete;

  /// A time in the past means now, and kNever cancels the timer.
  void set_expiry(Timestamp time);
  [[nodiscard]] Timestamp get_expiry() const { return expiry_; }

  bool operator<(const VirtualTimer& other) const { return expiry_ < other.expiry_; }

 private:
  friend class VirtualClock;

  Timestamp expiry_ = kNever;
  VirtualClock& clock_;
  std::function<void()> handle_expiry_;
};

class VirtualClock {
 public:
  [[nodiscard]] Timestamp get_time() const { return now_; }
  [[nodiscard]] Timestamp get_next_expiry() const { return timers_.empty() ? kNever : timers_.begin()->expiry_; }

  /// `time` must not be after get_next_expiry.
  void advance_to(Timestamp time) { now_ = std::max(now_, time); }
  void fire_due_timers();

 private:
  friend class VirtualTimer;

  Timestamp now_ = kVirtualStartTime;
  boost::intrusive::multiset<VirtualTimer, boost::intrusive::constant_time_size<false>> timers_;
};

}  // namespace vuora
