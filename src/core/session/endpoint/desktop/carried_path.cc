#include "core/session/endpoint/desktop/carried_path.h"

#include <cmath>

#include "core/congestion/delivery_report.h"

namespace vuora {
namespace {

// The client's copy of the capacity estimate is renewed when it errs by this fraction, at most once per interval.
constexpr double kPathCopyThreshold = 0.05;
constexpr Duration kMinPathCopyInterval = 500ms;

}  // namespace

bool CarriedPath::update_estimate(const PathEstimate& path, Timestamp now) {
  if (path.capacity <= WireRate{}) return false;
  path_ = path;
  if (now < copy_time_ || std::abs((copied_capacity_ / path.capacity) - 1) < kPathCopyThreshold) return false;
  copied_capacity_ = path.capacity;
  copy_time_ = now + kMinPathCopyInterval;
  return true;
}

void CarriedPath::handle_client_change() {
  // The new client may be on the same link or on another, so it starts at the lower of the two rates.
  path_ = {.capacity = std::min(path_.capacity, kInitialCapacity), .bucket_size = path_.bucket_size};
  copied_capacity_ = {};
}

}  // namespace vuora
