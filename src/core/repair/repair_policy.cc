#include "core/repair/repair_policy.h"

#include <utility>

namespace vuora {
namespace {

constexpr Duration kRateWindow = 2s;
/// Sunshine's default of 20%.
constexpr std::size_t kFixedDataPerParity = 5;

/// A retransmission also delays the next few frames, so this keeps over 99% of frames free of a round trip.
constexpr double kTargetFrameFailureRate = 0.002;
/// A longer round trip leaves no time for a retransmission. Each frame that parity does not repair then freezes the
/// picture for half a second, so the target is lower, and loss is assumed until enough frames have measured it.
constexpr Duration kMaxRepairableRoundTrip = 180ms;
constexpr double kAssumedLossRate = 0.01;
constexpr std::int64_t kLossMeasurementFrameCount = 240;
constexpr double kUnrepairableFrameFailureRate = 0.0001;
/// Parity may raise a light flow to this rate, to this fraction of its available rate, and to this many wire bytes per
/// frame byte, which leaves room for messages under a factor of 2.
constexpr WireRate kLightFlowRate = WireRate::from_mbps(8);
constexpr double kLightFlowUtilization = 0.5;
constexpr double kMaxLightWireRatio = 1.85;
/// From about 4% of independent loss, a small frame needs more than one parity fragment, and that ratio grows.
constexpr double kWireRatioPerLossRate = 22;
/// Parity per frame byte for other flows: what they pay from their video, what they pay if a retransmission is slow,
/// and what they spend of an unused budget.
constexpr double kParityRatio = 0.05;
constexpr double kSlowRepairParityRatio = 0.25;
constexpr double kSpareParityRatio = 0.15;
constexpr double kUnrepairableSpareParityRatio = 0.6;
/// If losses follow each other more often than this, that much parity repairs too few of them.
constexpr double kMaxSpareContinuationRate = 0.3;
/// Beyond this, one retransmission makes the picture over 150 ms old.
constexpr Duration kSlowRepairRoundTrip = 100ms;
/// Half of one block's parity. The first parity fragment of a frame gains the most, so it may also borrow this much.
constexpr double kMaxParityCredit = 11'500;
/// A higher loss rate suggests congestion, which duplicates would worsen.
constexpr double kMaxDuplicationLossRate = 0.1;
/// The time to detect a loss, beyond the round trip.
constexpr Duration kDetectionDelay = 30ms;

bool is_last_round(const RepairConditions& conditions) {
  return conditions.time_left < conditions.round_trip + kDetectionDelay;
}

bool is_unrepairable(const RepairConditions& conditions) { return conditions.round_trip > kMaxRepairableRoundTrip; }

double compute_coded_size(const FrameCoding& coding, const RepairConditions& conditions) {
  return static_cast<double>((coding.layout.get_data_count() + coding.parity_count) *
                             (coding.layout.get_fragment_size() + conditions.fragment_overhead.count));
}

}  // namespace

FrameCoding RepairPolicy::plan_frame(std::size_t body_size, std::size_t max_fragment_size,
                                     const RepairConditions& conditions, Timestamp now) {
  const Duration frame_interval = now - std::exchange(decay_time_, now);
  const double decay = 1 / (1 + (to_seconds(frame_interval) / to_seconds(kRateWindow)));
  recent_seconds_ = (recent_seconds_ + to_seconds(frame_interval)) * decay;
  recent_frame_bytes_ = (recent_frame_bytes_ * decay) + static_cast<double>(body_size);

  FrameCoding coding{.layout = {body_size, max_fragment_size}};
  if (mode_ == RepairMode::fixed_parity) {
    coding.parity_count = (coding.layout.get_data_count() + kFixedDataPerParity - 1) / kFixedDataPerParity;
  } else if (mode_ == RepairMode::adaptive_parity && (is_path_lossy() || is_unrepairable(conditions))) {
    coding = plan_adaptive_parity(coding.layout, conditions, frame_interval);
  }
  const auto parity_size = static_cast<double>(coding.parity_count * coding.layout.get_fragment_size());
  const double max_proportional_size = kSlowRepairParityRatio * static_cast<double>(body_size);
  recent_repair_bytes_ = (recent_repair_bytes_ * decay) + std::min(parity_size, max_proportional_size);
  latest_parity_count_ = coding.parity_count;
  return coding;
}

double RepairPolicy::compute_parity_allowance(const FragmentLayout& layout, const RepairConditions& conditions,
                                              Duration frame_interval) const {
  const auto body_size = static_cast<double>(layout.get_body_size());
  const double data_size = compute_coded_size({.layout = layout}, conditions);
  const auto compute_unused_size = [&](WireRate rate) {
    const WireRate data_rate{recent_frame_bytes_ / recent_seconds_ * data_size / body_size};
    return static_cast<double>(((rate - data_rate) * frame_interval).count);
  };
  const bool is_repair_slow = is_last_round(conditions) || conditions.round_trip > kSlowRepairRoundTrip;
  const bool is_loss_independent = loss_model_.compute_continuation_rate() < kMaxSpareContinuationRate;
  const WireRate light_rate = std::min(kLightFlowRate, conditions.available_rate * kLightFlowUtilization);
  const double max_wire_ratio = is_loss_independent
                                    ? std::clamp(1 + (kWireRatioPerLossRate * loss_model_.get_loss_rate()),
                                                 kMaxLightWireRatio, 2 * kMaxLightWireRatio)
                                    : kMaxLightWireRatio;
  const double guaranteed_ratio = is_repair_slow ? kSlowRepairParityRatio : kParityRatio;
  const double repairable_ratio = is_loss_independent ? kSpareParityRatio : 0;
  const double spare_ratio = is_unrepairable(conditions) ? kUnrepairableSpareParityRatio : repairable_ratio;
  // Parity lowers the encoder's target, so taking all of the unused rate would keep it unused.
  return std::max({body_size * (is_path_lossy() ? guaranteed_ratio : 0),
                   std::min(body_size * spare_ratio, compute_unused_size(conditions.available_rate) / 2),
                   std::min((body_size * max_wire_ratio) - data_size, compute_unused_size(light_rate))});
}

FrameCoding RepairPolicy::plan_adaptive_parity(const FragmentLayout& plain_layout, const RepairConditions& conditions,
                                               Duration frame_interval) {
  parity_credit_ =
      std::min(parity_credit_, kMaxParityCredit) + compute_parity_allowance(plain_layout, conditions, frame_interval);
  // One parity fragment for two halves costs less than a copy of the whole.
  const std::size_t half_size = (plain_layout.get_body_size() + 1) / 2;
  const bool is_halved = plain_layout.get_data_count() == 1 && half_size >= FragmentLayout::kMinDividedFragmentSize;
  const FragmentLayout layout = is_halved ? FragmentLayout(plain_layout.get_body_size(), half_size) : plain_layout;
  const double failure_rate = is_unrepairable(conditions) ? kUnrepairableFrameFailureRate : kTargetFrameFailureRate;
  const double block_failure_rate = failure_rate / static_cast<double>(layout.get_block_count());
  LossModel model = loss_model_;
  if (is_unrepairable(conditions) && ++unrepairable_frame_count_ <= kLossMeasurementFrameCount) {
    model.seed_loss_rate(std::max(model.get_loss_rate(), kAssumedLossRate));
  }
  const std::size_t needed_count =
      layout.get_block_count() * model.compute_parity_count(layout.get_block_data_count(0), block_failure_rate);
  const double plain_size = compute_coded_size({.layout = plain_layout}, conditions);
  for (FrameCoding coding{.layout = layout, .parity_count = needed_count}; coding.parity_count > 0;
       --coding.parity_count) {
    const double remaining_credit = parity_credit_ - (compute_coded_size(coding, conditions) - plain_size);
    if (remaining_credit < (coding.parity_count > 1 ? 0 : -kMaxParityCredit)) continue;
    parity_credit_ = remaining_credit;
    return coding;
  }
  return {.layout = plain_layout};
}

bool RepairPolicy::should_duplicate(bool is_repeated, const RepairConditions& conditions) const {
  return mode_ == RepairMode::adaptive_parity && loss_model_.get_loss_rate() < kMaxDuplicationLossRate &&
         (is_repeated || is_last_round(conditions));
}

}  // namespace vuora
