#include "core/congestion/bucket_tester.h"

#include <algorithm>
#include <random>
#include <utility>

#include "core/congestion/pacing_limits.h"

namespace vuora {
namespace {

/// Empties a bucket of 128 KB whose rate is under 0.8 times that of the train.
constexpr WireBytes kBucketTestSize{640'000};
constexpr Duration kMaxBucketTestDuration = 1s;
/// A train that took this much longer than the line needs has shared the uplink.
constexpr double kContendedTestRatio = 1.3;
/// A link that still looks unshaped this long after the planned time needs no test.
constexpr Duration kBucketTestWindow = 200ms;

}  // namespace

void BucketTester::schedule_test(WireRate line_rate, Timestamp deadline, Timestamp now) {
  line_rate_ = line_rate;
  deadline_ = deadline;
  const Duration max_delay = std::max(deadline - now - 2 * kBucketTestWindow - 2 * (kBucketTestSize / line_rate), 0ns);
  std::minstd_rand generator(static_cast<std::uint32_t>(now.time_since_epoch().count()));
  due_time_ = now + from_seconds(to_seconds(max_delay) / 2 * std::generate_canonical<float, 1>(generator));
}

bool BucketTester::is_due(Timestamp now) const {
  return now >= due_time_ && now < std::min(due_time_ + kBucketTestWindow, deadline_ - 2 * kBucketTestWindow);
}

WireBytes BucketTester::start_test(WireRate peak_rate, Timestamp now) {
  const WireBytes size = std::min(kBucketTestSize, peak_rate * kMaxBucketTestDuration);
  due_time_ = kNever;
  missing_size_ = size / 2;
  late_time_ = line_rate_ < kFastLineRate ? now + size / (line_rate_ / kContendedTestRatio) : kNever;
  return size;
}

void BucketTester::finish_test(Duration round_trip, Timestamp now) {
  const bool was_cancelled = std::exchange(missing_size_, {}) > WireBytes{};
  if (now - round_trip > std::exchange(late_time_, kNever) || was_cancelled) schedule_test(line_rate_, deadline_, now);
}

}  // namespace vuora
