#include "core/congestion/peak_rate_verifier.h"

namespace vuora {
namespace {

/// Leaves time for three trains within the 3 s that promise 3 allows after a change. It doubles while the doubt lasts.
constexpr Duration kVerificationDelay = 1s;
constexpr int kMaxVerificationShift = 3;
/// Of the trains that follow one that contradicted the estimate.
constexpr Duration kFollowUpInterval = 100ms;
constexpr int kMaxFollowUpCount = 3;
/// A train is one burst, and has at least three datagrams.
constexpr Duration kVerificationDuration = 4ms;
constexpr WireBytes kMinVerificationSize{4'500};
constexpr WireBytes kMaxVerificationSize{18'000};

}  // namespace

WireBytes PeakRateVerifier::poll_train_size(const PeakRateFilter& peak, bool has_fallen, Duration timing_error,
                                            Timestamp now) {
  wait_start_time_ = std::min(wait_start_time_, now);
  const bool is_quieter = timing_error_ > 3 * timing_error + 200us;
  const bool has_just_risen = now < train_time_ + 2 * kVerificationDelay && peak.get_rate() > train_rate_ * 1.1;
  if (is_quieter || has_just_risen) backoff_shift_ = 0;
  const bool is_unfinished =
      train_time_ == Timestamp::min() ||
      (peak.is_change_pending() && follow_up_count_ > kMaxFollowUpCount && timing_error < kVerificationDuration / 16);
  if (!peak.is_train_late() && !has_fallen && !is_quieter && !has_just_risen && !is_unfinished) {
    wait_start_time_ = now;
    backoff_shift_ = 0;
  }
  if (now >= wait_start_time_ + kVerificationDelay * (1 << backoff_shift_)) {
    wait_start_time_ = now;
    follow_up_count_ = 0;
    backoff_shift_ = std::min(backoff_shift_ + 1, kMaxVerificationShift);
  } else if (!peak.is_change_pending() || follow_up_count_ > kMaxFollowUpCount ||
             now < train_time_ + kFollowUpInterval || now > train_time_ + kVerificationDelay) {
    return {};
  }
  ++follow_up_count_;
  train_time_ = now;
  timing_error_ = timing_error;
  train_rate_ = peak.get_rate();
  return std::clamp(peak.get_rate() * kVerificationDuration, kMinVerificationSize, kMaxVerificationSize);
}

}  // namespace vuora
