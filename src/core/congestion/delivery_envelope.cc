#include "core/congestion/delivery_envelope.h"

#include <algorithm>

#include "core/congestion/pacing_limits.h"

namespace vuora {

void DeliveryEnvelope::add_bytes(WireBytes size, Timestamp send_time) {
  while (points_.size() >= 2) {
    const Point& last = points_.back();
    const Point& previous = points_[points_.size() - 2];
    if (static_cast<double>((size_ - last.size).count) * to_seconds(last.time - previous.time) >
        static_cast<double>((last.size - previous.size).count) * to_seconds(send_time - last.time)) {
      break;
    }
    points_.pop_back();
  }
  // Over a long interval, a small error of the rate would look like a bucket.
  if (!points_.empty() && points_.front().time < send_time - kSettlingTime) points_.erase(points_.begin());
  if (points_.empty() || (points_.size() < points_.capacity() && send_time > points_.back().time)) {
    points_.push_back({send_time, size_});
  }
  size_ += size;
}

WireBytes DeliveryEnvelope::compute_excess(WireRate rate, Timestamp end_time) const {
  WireBytes excess;
  for (const Point& point : points_) excess = std::max(excess, size_ - point.size - rate * (end_time - point.time));
  return excess;
}

}  // namespace vuora
