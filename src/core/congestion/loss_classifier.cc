#include "core/congestion/loss_classifier.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

/// The random loss rate is averaged over this many small datagrams.
constexpr double kSmallDatagramWindow = 400;
/// Above the 10% that the promises cover.
constexpr double kMaxRandomLossRate = 0.12;
/// The tolerated loss rate is this multiple of the random one, whose estimate rests on few losses, plus a constant.
constexpr double kRandomLossMargin = 1.5;
constexpr double kToleratedLossRate = 0.03;
constexpr double kToleratedQueueLossRate = 0.002;
/// The excess of losses that is significant. A loss has up to this much more weight where few are tolerated.
constexpr double kSignificantExcessCount = 10;
constexpr double kQueueLossWeight = 3;
/// A run of losses is one event, so it counts as at most this many.
constexpr std::int64_t kMaxCountedRunLength = 3;
/// Heavier loss is congestion without a test.
constexpr double kMaxTestedLossRate = 0.25;
/// Limits the cost of the tests on a policed link.
constexpr Duration kTestInterval = 10s;

}  // namespace

void LossClassifier::update_random_loss(const LossSample& sample) {
  small_count_ += static_cast<double>(sample.small_count);
  small_lost_count_ += static_cast<double>(sample.small_lost_count);
  const double decay = std::min(kSmallDatagramWindow / small_count_, 1.0);
  small_count_ *= decay;
  small_lost_count_ *= decay;
}

LossVerdict LossClassifier::add_sample(const LossSample& sample, bool has_queue, Timestamp now) {
  // A queue that is limited in datagrams drops small ones too, so it can raise the estimate only this far.
  if (!has_queue || small_lost_count_ < small_count_ * kToleratedLossRate) update_random_loss(sample);
  const bool is_testing = missing_test_count_ > 0 && now < next_test_time_;
  missing_test_count_ -= is_testing ? sample.small_count : 0;

  const double random_rate = std::min(small_lost_count_ / small_count_, kMaxRandomLossRate);
  const double tolerated_rate =
      (random_rate * kRandomLossMargin) + (has_queue ? kToleratedQueueLossRate : kToleratedLossRate);
  const std::int64_t counted_count =
      std::min(sample.lost_count, (sample.lost_count - sample.consecutive_count) * kMaxCountedRunLength);
  excursion_.excess_count +=
      (static_cast<double>(counted_count) - (tolerated_rate * static_cast<double>(sample.datagram_count))) *
      (1 + (kQueueLossWeight * kToleratedQueueLossRate / tolerated_rate));
  excursion_.datagram_count += sample.datagram_count;
  excursion_.lost_count += sample.lost_count;
  if (excursion_.excess_count <= 0) excursion_ = {};
  if (excursion_.excess_count < kSignificantExcessCount) return LossVerdict::random;

  const Excursion excursion = std::exchange(excursion_, {});
  loss_rate_ = static_cast<double>(excursion.lost_count) /
               static_cast<double>(std::max(excursion.datagram_count, excursion.lost_count));
  if (loss_rate_ > kMaxTestedLossRate || (is_testing ? has_queue : now < next_test_time_)) {
    congestion_end_time_ = now + kTestInterval / 2;
    return LossVerdict::congestion;
  }
  if (is_testing) return LossVerdict::random;
  // The path may have changed, so the test outweighs the earlier datagrams.
  small_count_ = std::max(small_count_ / 8, 1.0);
  small_lost_count_ /= 8;
  missing_test_count_ = kTestDatagramCount;
  next_test_time_ = now + kTestInterval;
  return LossVerdict::undecided;
}

}  // namespace vuora
