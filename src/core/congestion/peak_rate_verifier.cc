#include "core/congestion/peak_rate_verifier.h"

#include <algorithm>

#include "core/congestion/pacing_limits.h"

namespace vuora {
namespace {

/// Leaves time for the trains that confirm a fall within the settling time.
constexpr Duration kVerificationInterval = 2s;
/// Such a train follows the previous one after a round trip plus this.
constexpr Duration kFollowUpDelay = 30ms;
/// A train is one burst, and long enough to show a fall through the jitter.
constexpr Duration kVerificationDuration = 4ms;
constexpr int kJittersPerVerification = 5;
constexpr WireBytes kMinVerificationSize{6'000};
constexpr WireBytes kMaxVerificationSize{40'000};
/// A train measures a link of this rate or less, and shows any fall to it.
constexpr WireRate kMaxVerifiedRate = WireRate::from_mbps(36);
/// The mean padding stays under this fraction of the available rate, and under one largest train per interval.
constexpr double kPaddingFraction = 0.02;
/// The unused allowance of this time is saved, and trains that follow a change may also spend that of the next.
constexpr Duration kPaddingCredit = 8s;
/// A smaller change of the peak rate needs no further train.
constexpr double kSignificantRateRatio = 1.1;

}  // namespace

WireBytes PeakRateVerifier::poll_train_size(const PeakRateFilter& filter, const DelayEstimator& delays,
                                            WireRate available_rate, Timestamp now) {
  const WireRate rate = filter.get_rate();
  if (paid_time_ == kNever) {
    paid_time_ = now;
    train_rate_ = rate;
  }
  const Duration round_trip = delays.get_min_round_trip();
  const bool is_changing = filter.is_rise_pending() || filter.is_fall_pending() ||
                           rate > train_rate_ * kSignificantRateRatio || train_rate_ > rate * kSignificantRateRatio;
  const Timestamp verified_time = std::max(train_time_, filter.get_verification_time());
  const bool is_due =
      filter.get_doubt_time() > verified_time && now + round_trip >= verified_time + kVerificationInterval;
  if (now < train_time_ + round_trip + kFollowUpDelay || (!is_changing && !is_due)) return {};
  const Duration duration = kVerificationDuration + kJittersPerVerification * delays.get_jitter();
  const WireBytes size = std::clamp(std::min(rate, kMaxVerifiedRate) * duration,
                                    kMinVerificationSize + filter.get_bucket_size(), kMaxVerificationSize);
  const WireRate allowance =
      std::min(available_rate * kPaddingFraction, kMaxVerificationSize / (kVerificationInterval * 3 / 4));
  const Timestamp paid_time = std::max(paid_time_, now - kPaddingCredit) + size / allowance;
  if (paid_time > now + (is_due || filter.is_fall_pending() ? kPaddingCredit : 0ns)) return {};
  paid_time_ = paid_time;
  train_time_ = now;
  train_rate_ = rate;
  return size;
}

}  // namespace vuora
