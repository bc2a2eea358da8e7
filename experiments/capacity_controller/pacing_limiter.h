#pragma once

#include <boost/container/static_vector.hpp>

#include "congestion_controller.h"

namespace vuora::capacity_controller {

/// Keeps the pacing rate within promise 3's 1.25 times the capacity, whatever the estimate is. Each lower bound of the
/// capacity permits a pacing rate for kPacingLimitLifetime, and the highest unexpired one applies.
class PacingLimiter {
 public:
  /// `bound` is a rate that the link carried at `send_time`.
  void add_capacity_bound(WireRate bound, Timestamp send_time);
  /// Takes `capacity` as a bound for as long as a proof of it may take.
  void assume_capacity(WireRate capacity, Timestamp now);
  void add_limit(const PacingLimit& limit);
  void expire_limits(Timestamp now);

  /// Returns the limit that applies now.
  [[nodiscard]] PacingLimit get_limit() const;
  /// Returns the longest-lived limit of at least `rate`, or the one that applies now if that is lower.
  [[nodiscard]] PacingLimit find_last_limit(WireRate rate) const;

 private:
  static constexpr std::size_t kMaxLimitCount = 8;

  /// By ascending expiry time and descending rate.
  boost::container::static_vector<PacingLimit, kMaxLimitCount> limits_;
};

}  // namespace vuora::capacity_controller
