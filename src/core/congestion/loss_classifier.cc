#include "core/congestion/loss_classifier.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vuora {
namespace {

/// The loss rates are averaged over this many datagrams.
constexpr double kSmallDatagramWindow = 400;
constexpr double kLargeDatagramWindow = 64;
constexpr double kUncongestedWindow = 800;
/// Above the 10% that the promises cover.
constexpr double kMaxRandomLossRate = 0.11;
/// Random loss that the small datagrams may have missed, without and with a queue.
constexpr double kToleratedLossRate = 0.02;
constexpr double kToleratedQueueLossRate = 0.003;
/// A loss rate that has lasted without a verdict is tolerated too, up to this.
constexpr double kMaxUntestedLossRate = 0.05;
/// Congestion and overload exceed the tolerated rate by this much.
constexpr double kCongestionLossRate = 0.08;
constexpr double kOverloadLossRate = 0.15;
/// Random loss at the tolerated rate reaches this once in tens of thousands of datagrams.
constexpr double kSignificantLogRatio = 6.5;
/// A run of losses is one event, so its next two losses have this weight without a queue, and further ones none.
constexpr double kConsecutiveLossWeight = 0.25;
/// A run of datagrams without loss refutes a rate at which it would have this many losses.
constexpr double kRefutedLossCount = 10;
/// Limits the cost of the tests on a policed link.
constexpr Duration kTestInterval = 10s;

}  // namespace

void LossClassifier::LossCounts::add_counts(double added_count, double added_lost_count, double window_count) {
  const double decay = std::min(window_count / (datagram_count + added_count), 1.0);
  datagram_count = (datagram_count + added_count) * decay;
  lost_count = (lost_count + added_lost_count) * decay;
}

void LossClassifier::record_congestion(Timestamp now) {
  congestion_end_time_ = now + kTestInterval / 2;
  uncongested_ = {};
}

double LossClassifier::compute_tolerated_rate(bool has_queue) const {
  const double max_lost_count = small_.lost_count + (2 * std::min(small_.lost_count, std::sqrt(small_.lost_count)));
  const double untested_rate =
      std::clamp(2 * uncongested_.lost_count / kUncongestedWindow,
                 has_queue ? kToleratedQueueLossRate : kToleratedLossRate, kMaxUntestedLossRate);
  return std::min((max_lost_count / small_.datagram_count) + untested_rate, kMaxRandomLossRate);
}

LossVerdict LossClassifier::add_sample(const LossSample& sample, bool has_queue, Timestamp now) {
  const auto small_lost_count = static_cast<double>(sample.small_lost_count);
  if (!has_queue && !has_loss_ended_)
    small_.add_counts(static_cast<double>(sample.small_count), small_lost_count, kSmallDatagramWindow);
  clean_count_ = sample.lost_count > 0 ? 1 : clean_count_ + static_cast<double>(sample.datagram_count);
  small_.lost_count = std::min(small_.lost_count, small_.datagram_count * kRefutedLossCount / clean_count_);
  has_loss_ended_ |= now < congestion_end_time_ && clean_count_ * kMaxRandomLossRate > kRefutedLossCount;
  const bool is_testing = missing_test_count_ > 0 && now < next_test_time_;
  missing_test_count_ -= is_testing ? sample.small_count : 0;

  const auto run_count = static_cast<double>(sample.lost_count - sample.consecutive_count);
  const double consecutive_count = std::min(static_cast<double>(sample.consecutive_count), 2 * run_count);
  const double lost_count =
      run_count - small_lost_count + (consecutive_count * (has_queue ? 1 : kConsecutiveLossWeight));
  const auto delivered_count = static_cast<double>(std::max<std::int64_t>(
      sample.datagram_count - sample.small_count - sample.lost_count + sample.small_lost_count, 0));
  large_.add_counts(lost_count + delivered_count, lost_count, kLargeDatagramWindow);
  if (now >= congestion_end_time_ && log_ratio_ <= kSignificantLogRatio / 2)
    uncongested_.add_counts(lost_count + delivered_count, lost_count, kUncongestedWindow);
  if (sample.lost_count == 0 && log_ratio_ <= 0) return LossVerdict::random;

  const double tolerated_rate = is_testing ? kMaxRandomLossRate : compute_tolerated_rate(has_queue);
  log_ratio_ = std::max(log_ratio_ + (lost_count * std::log1p(kCongestionLossRate / tolerated_rate)) +
                            (delivered_count * std::log1p(-kCongestionLossRate / (1 - tolerated_rate))),
                        0.0);
  if (log_ratio_ < kSignificantLogRatio) return LossVerdict::random;

  log_ratio_ = 0;
  // Some policers drop small datagrams too, so loss that a cut has ended is not tested when it returns.
  const bool needs_test = !std::exchange(has_loss_ended_, false) && !has_queue && now >= next_test_time_;
  const bool is_overload =
      large_.lost_count / kLargeDatagramWindow > (needs_test ? kMaxRandomLossRate : tolerated_rate) + kOverloadLossRate;
  if (is_overload || !needs_test) {
    record_congestion(now);
    return is_overload ? LossVerdict::overload : LossVerdict::congestion;
  }
  // The path may have changed, so the test outweighs the earlier datagrams.
  small_ = {.datagram_count = std::max(small_.datagram_count / 8, 1.0), .lost_count = small_.lost_count / 8};
  missing_test_count_ = kTestDatagramCount;
  next_test_time_ = now + kTestInterval;
  return LossVerdict::undecided;
}

}  // namespace vuora
