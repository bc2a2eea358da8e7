#include "core/repair/repair_policy.h"

#include <utility>

namespace vuora {
namespace {

constexpr Duration kRateWindow = 2s;
/// Sunshine's default of 20%.
constexpr std::size_t kFixedDataPerParity = 5;

/// A retransmission also delays the next few frames, so this keeps well over 99% of frames free of a round trip.
constexpr double kTargetFrameFailureRate = 0.0005;
/// Parity may raise a light flow to this rate, and to this fraction of its link and of its uplink share.
constexpr WireRate kLightFlowRate = WireRate::from_mbps(8);
constexpr double kLightFlowUtilization = 0.5;
/// Parity per data fragment for other flows, while a retransmission can meet the deadline and when it cannot.
constexpr double kParityRatio = 0.05;
constexpr double kSlowRepairParityRatio = 0.25;
/// Beyond this, one retransmission makes the picture over 150 ms old, so the larger budget applies too.
constexpr Duration kLongRoundTrip = 100ms;
constexpr double kMaxParityCredit = 23'000;  // One block's parity, in bytes.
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

bool is_last_round(const RepairConditions& conditions) {
  return conditions.time_left < conditions.round_trip + kDetectionDelay;
}

}  // namespace

std::size_t RepairPolicy::allocate_parity(const FragmentLayout& layout, const RepairConditions& conditions,
                                          Timestamp now) {
  const Duration frame_interval = now - std::exchange(decay_time_, now);
  const double decay = 1 / (1 + (to_seconds(frame_interval) / to_seconds(kRateWindow)));
  recent_seconds_ = (recent_seconds_ + to_seconds(frame_interval)) * decay;
  recent_frame_bytes_ = (recent_frame_bytes_ * decay) + static_cast<double>(layout.get_body_size());

  std::size_t parity_count = 0;
  if (mode_ == RepairMode::fixed_parity) {
    parity_count = (layout.get_data_count() + kFixedDataPerParity - 1) / kFixedDataPerParity;
  } else if (mode_ == RepairMode::adaptive_parity) {
    parity_count = allocate_adaptive_parity(layout, conditions, frame_interval);
  }
  const auto parity_size = static_cast<double>(parity_count * layout.get_fragment_size());
  const double max_proportional_size = kSlowRepairParityRatio * static_cast<double>(layout.get_body_size());
  recent_repair_bytes_ = (recent_repair_bytes_ * decay) + std::min(parity_size, max_proportional_size);
  latest_parity_count_ = parity_count;
  return parity_count;
}

bool RepairPolicy::expects_overflow(const RepairConditions& conditions) const {
  return conditions.has_standing_queue && conditions.round_trip > kFreezingRoundTrip &&
         loss_model_.get_loss_rate() > kResidualLossRate;
}

std::optional<WireRate> RepairPolicy::compute_smoothing_rate(WireBytes frame_size, Duration wait_duration,
                                                             const RepairConditions& conditions) const {
  const Duration duration = conditions.time_left - kSmoothingReserve;
  if (!expects_overflow(conditions) || duration <= 0ns) return std::nullopt;
  const WireRate mean_rate{(recent_frame_bytes_ + recent_repair_bytes_) / to_seconds(kRateWindow)};
  return std::max({mean_rate * kSmoothingGain, frame_size / duration, kMinSmoothingRate}) *
         (1 + (to_seconds(wait_duration) / to_seconds(kDoublingWait)));
}

double RepairPolicy::compute_parity_budget(const FragmentLayout& layout, const RepairConditions& conditions,
                                           Duration frame_interval) const {
  const bool is_repair_slow =
      expects_overflow(conditions) || is_last_round(conditions) || conditions.round_trip > kLongRoundTrip;
  const double parity_ratio = is_repair_slow ? kSlowRepairParityRatio : kParityRatio;
  const WireRate frame_rate{recent_frame_bytes_ / recent_seconds_};
  const WireRate light_rate = std::min(kLightFlowRate, conditions.available_rate * kLightFlowUtilization);
  return std::max(parity_ratio * static_cast<double>(layout.get_body_size()),
                  static_cast<double>(((light_rate - frame_rate) * frame_interval).count));
}

std::size_t RepairPolicy::allocate_adaptive_parity(const FragmentLayout& layout, const RepairConditions& conditions,
                                                   Duration frame_interval) {
  if (!is_path_lossy() && !expects_overflow(conditions)) return 0;
  parity_credit_ =
      std::min(parity_credit_, kMaxParityCredit) + compute_parity_budget(layout, conditions, frame_interval);
  const auto affordable_count = static_cast<std::size_t>(parity_credit_) / layout.get_fragment_size();
  const double block_failure_rate = kTargetFrameFailureRate / static_cast<double>(layout.get_block_count());
  LossModel model = loss_model_;
  if (expects_overflow(conditions)) model.seed_loss_rate(std::max(model.get_loss_rate(), kOverflowLossRate));
  const std::size_t block_parity_count = model.compute_parity_count(layout.get_block_data_count(0), block_failure_rate);
  const std::size_t parity_count = std::min(layout.get_block_count() * block_parity_count, affordable_count);
  parity_credit_ -= static_cast<double>(parity_count * layout.get_fragment_size());
  return parity_count;
}

bool RepairPolicy::should_duplicate(bool is_repeated, const RepairConditions& conditions) const {
  return mode_ == RepairMode::adaptive_parity && loss_model_.get_loss_rate() < kMaxDuplicationLossRate &&
         (is_repeated || is_last_round(conditions));
}

}  // namespace vuora
