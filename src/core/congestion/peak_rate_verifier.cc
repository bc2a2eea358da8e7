#include "core/congestion/peak_rate_verifier.h"

namespace vuora {
namespace {

/// Leaves time for three trains within the 3 s that promise 3 allows after a change. It doubles while the doubt lasts.
constexpr Duration kVerificationDelay = 1s;
constexpr int kMaxVerificationShift = 3;
/// Of the trains that follow one that contradicted the estimate.
constexpr Duration kFollowUpInterval = 100ms;
/// A train is one burst, and has at least three datagrams.
constexpr Duration kVerificationDuration = 4ms;
constexpr WireBytes kMinVerificationSize{4'500};
constexpr WireBytes kMaxVerificationSize{18'000};

}  // namespace

WireBytes PeakRateVerifier::poll_train_size(const PeakRateFilter& peak, bool has_fallen, Duration timing_error,
                                            Timestamp now) {
  wait_start_time_ = std::min(wait_start_time_, now);
  const bool is_quieter = timing_error_ > 3 * timing_error + 200us;
  if (is_quieter) backoff_shift_ = 0;
  if (!peak.is_train_late() && !has_fallen && !is_quieter && train_time_ != Timestamp::min()) {
    wait_start_time_ = now;
    backoff_shift_ = 0;
  }
  if (now >= wait_start_time_ + kVerificationDelay * (1 << backoff_shift_)) {
    wait_start_time_ = now;
    backoff_shift_ = std::min(backoff_shift_ + 1, kMaxVerificationShift);
  } else if (!peak.is_change_pending() || now < train_time_ + kFollowUpInterval ||
             now > train_time_ + kVerificationDelay) {
    return {};
  }
  train_time_ = now;
  timing_error_ = timing_error;
  return std::clamp(peak.get_rate() * kVerificationDuration, kMinVerificationSize, kMaxVerificationSize);
}

}  // namespace vuora
