#pragma once

#include <boost/container/static_vector.hpp>

#include "core/base/units.h"

namespace vuora {

/// Remembers enough of the recent deliveries to tell, for any rate, how large a token bucket they needed. That is the
/// lower convex hull of the delivered bytes over time.
class DeliveryEnvelope {
 public:
  /// Adds `size` bytes that were sent from `send_time` on.
  void add_bytes(WireBytes size, Timestamp send_time);
  /// Returns the most by which the bytes of an interval that ends at `end_time` exceed what `rate` carries in it.
  [[nodiscard]] WireBytes compute_excess(WireRate rate, Timestamp end_time) const;

 private:
  struct Point {
    Timestamp time;
    WireBytes size;  // Of everything before `time`.
  };

  WireBytes size_;
  boost::container::static_vector<Point, 8> points_;
};

}  // namespace vuora
