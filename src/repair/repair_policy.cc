#include "repair/repair_policy.h"

#include <cmath>

namespace vuora {
namespace {

/// Holds about 20 losses at a loss rate of 1%.
constexpr double kLossWindowDatagramCount = 2'000;
constexpr Duration kRateWindow = 2s;
/// Sunshine's default of 20%.
constexpr std::size_t kFixedDataPerParity = 5;
/// Below this loss rate, retransmission delays too few frames to justify parity.
constexpr double kMinParityLossRate = 0.001;
/// A retransmission also delays the next few frames, so this keeps well over 99% of frames free of a round trip.
constexpr double kTargetFrameFailureRate = 0.0005;
/// A flow is light below both limits. It gets all the parity that it needs, which may double its small rate.
constexpr WireRate kLightFlowRate = WireRate::from_mbps(2.5);
constexpr double kLightFlowUtilization = 0.25;
/// Parity per data fragment for other flows, while a retransmission can meet the deadline and when it cannot.
constexpr double kParityBudget = 0.05;
constexpr double kLastRoundParityBudget = 0.25;
/// Beyond this, one retransmission makes the picture over 150 ms old, so the larger budget applies too.
constexpr Duration kLongRoundTrip = 100ms;
constexpr double kMaxParityCredit = 16;
/// A loss-based flow fills the queue until it overflows. With a longer round trip than this, a retransmission
/// would freeze the picture, so parity is sized in advance for the loss rate during an overflow.
constexpr Duration kFreezingRoundTrip = 60ms;
constexpr double kOverflowLossRate = 0.1;
/// Such a path's frames leave at this many times their mean rate, and at twice that after a wait of kDoublingWait.
constexpr double kSmoothingGain = 1.3;
constexpr Duration kDoublingWait = 50ms;
/// A frame that has left this long before its send deadline keeps the picture smooth.
constexpr Duration kSmoothingReserve = 125ms;
/// A slower flow adds too little to the queue to be worth delaying.
constexpr WireRate kMinSmoothingRate = WireRate::from_mbps(5);
/// What remains of one loss in the average after 20,000 datagrams.
constexpr double kResidualLossRate = 2e-8;
/// A higher loss rate suggests congestion, which duplicates would worsen.
constexpr double kMaxDuplicationLossRate = 0.1;
/// The time to detect a loss, beyond the round trip.
constexpr Duration kDetectionDelay = 30ms;

/// Returns the least parity with which a block fails at most at `failure_rate`, under independent loss.
std::size_t compute_block_parity(std::size_t data_count, double loss_rate, double failure_rate) {
  // The number of losses before `data_count` fragments have arrived has a negative binomial distribution.
  double probability = std::pow(1 - loss_rate, static_cast<double>(data_count));
  double success_rate = probability;
  std::size_t parity_count = 0;
  while (1 - success_rate > failure_rate && parity_count < FragmentLayout::kMaxBlockParityCount) {
    ++parity_count;
    probability *= loss_rate * static_cast<double>(data_count + parity_count - 1) / static_cast<double>(parity_count);
    success_rate += probability;
  }
  return std::min(parity_count, (data_count / 2) + 2);
}

bool is_last_round(const RepairConditions& conditions) {
  return conditions.time_left < conditions.round_trip + kDetectionDelay;
}

}  // namespace

void RepairPolicy::seed_loss_rate(double loss_rate) { lost_count_ = std::min(loss_rate, 1.0) * datagram_count_; }

void RepairPolicy::record_outcomes(std::int64_t datagram_count, std::int64_t lost_count) {
  // Parity cannot repair an outage, so one counts no more than heavy random loss.
  lost_count = std::min(lost_count, 2 + (datagram_count / 8));
  datagram_count_ += static_cast<double>(datagram_count);
  lost_count_ = std::min(lost_count_ + static_cast<double>(lost_count), datagram_count_);
  if (datagram_count_ <= kLossWindowDatagramCount) return;
  lost_count_ *= kLossWindowDatagramCount / datagram_count_;
  datagram_count_ = kLossWindowDatagramCount;
}

std::size_t RepairPolicy::allocate_parity(const FragmentLayout& layout, const RepairConditions& conditions,
                                          Timestamp now) {
  const double decay = 1 / (1 + (to_seconds(now - decay_time_) / to_seconds(kRateWindow)));
  decay_time_ = now;
  recent_frame_bytes_ = (recent_frame_bytes_ * decay) + static_cast<double>(layout.get_body_size());

  std::size_t parity_count = 0;
  if (mode_ == RepairMode::fixed_parity) {
    parity_count = (layout.get_data_count() + kFixedDataPerParity - 1) / kFixedDataPerParity;
  } else if (mode_ == RepairMode::adaptive_parity) {
    parity_count = allocate_adaptive_parity(layout, conditions);
  }
  recent_repair_bytes_ =
      (recent_repair_bytes_ * decay) + static_cast<double>(parity_count * layout.get_fragment_size());
  return parity_count;
}

bool RepairPolicy::expects_overflow(const RepairConditions& conditions) const {
  return conditions.has_standing_queue && conditions.round_trip > kFreezingRoundTrip &&
         get_loss_rate() > kResidualLossRate;
}

std::optional<WireRate> RepairPolicy::compute_smoothing_rate(WireBytes frame_size, Duration wait_duration,
                                                             const RepairConditions& conditions) const {
  const Duration duration = conditions.time_left - kSmoothingReserve;
  if (!expects_overflow(conditions) || duration <= 0ns) return std::nullopt;
  const WireRate mean_rate{(recent_frame_bytes_ + recent_repair_bytes_) / to_seconds(kRateWindow)};
  return std::max({mean_rate * kSmoothingGain, frame_size / duration, kMinSmoothingRate}) *
         (1 + (to_seconds(wait_duration) / to_seconds(kDoublingWait)));
}

std::size_t RepairPolicy::allocate_adaptive_parity(const FragmentLayout& layout, const RepairConditions& conditions) {
  const double loss_rate = std::max(get_loss_rate(), expects_overflow(conditions) ? kOverflowLossRate : 0);
  if (loss_rate < kMinParityLossRate) return 0;
  const double block_failure_rate = kTargetFrameFailureRate / static_cast<double>(layout.get_block_count());
  const std::size_t required_count =
      layout.get_block_count() * compute_block_parity(layout.get_block_data_count(0), loss_rate, block_failure_rate);
  const WireRate frame_rate{recent_frame_bytes_ / to_seconds(kRateWindow)};
  if (frame_rate < std::min(kLightFlowRate, conditions.available_rate * kLightFlowUtilization)) return required_count;

  const bool is_repair_slow =
      expects_overflow(conditions) || is_last_round(conditions) || conditions.round_trip > kLongRoundTrip;
  const double budget = is_repair_slow ? kLastRoundParityBudget : kParityBudget;
  parity_credit_ = std::min(parity_credit_, kMaxParityCredit) + (budget * static_cast<double>(layout.get_data_count()));
  const std::size_t parity_count = std::min(required_count, static_cast<std::size_t>(parity_credit_));
  parity_credit_ -= static_cast<double>(parity_count);
  return parity_count;
}

bool RepairPolicy::should_duplicate(bool is_repeated, const RepairConditions& conditions) const {
  return mode_ == RepairMode::adaptive_parity && get_loss_rate() < kMaxDuplicationLossRate &&
         (is_repeated || is_last_round(conditions));
}

}  // namespace vuora
