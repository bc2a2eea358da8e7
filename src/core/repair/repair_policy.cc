#include "core/repair/repair_policy.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <utility>

namespace vuora {
namespace {

constexpr Duration kRateWindow = 2s;
/// Sunshine's default of 20%.
constexpr std::size_t kFixedDataPerParity = 5;

/// A retransmission also delays the next few frames, so this keeps over 99% of frames free of a round trip.
constexpr double kTargetFrameFailureRate = 0.002;
/// Beyond this round trip, one retransmission makes the picture over 150 ms old. The rate keeps 98% of seconds smooth.
constexpr Duration kSlowRepairRoundTrip = 100ms;
constexpr double kSlowRepairFrameFailureRate = 0.0003;
/// A longer round trip leaves no time for a retransmission. Each frame that parity does not repair then freezes the
/// picture, so the target is lower, and loss is assumed until enough fragments have measured it.
constexpr Duration kMaxRepairableRoundTrip = 180ms;
constexpr double kUnrepairableFrameFailureRate = 0.00005;
constexpr double kAssumedLossRate = 0.01;
constexpr std::size_t kLossMeasurementFragmentCount = 1'500;
/// Parity may raise a light flow to this rate, to this fraction of its available rate, and to this many wire bytes per
/// frame byte, which leaves room for messages under a factor of 2.
constexpr WireRate kLightFlowRate = WireRate::from_mbps(8);
constexpr double kLightFlowUtilization = 0.5;
constexpr double kMaxLightWireRatio = 1.85;
/// In `burst_parity`, these replace that rate and ratio if losses come in bursts. The fit of so few bursts is often too
/// low, so the target is lower too.
constexpr WireRate kBurstLightFlowRate = WireRate::from_mbps(16);
constexpr double kMaxBurstWireRatio = 5;
constexpr double kBurstFrameFailureRate = 0.0005;
/// From about 4% of independent loss, a small frame needs more than one parity fragment, and that ratio grows.
constexpr double kWireRatioPerLossRate = 22;
/// Parity per frame byte for other flows: what they pay from their video if a retransmission is fast, slow or
/// impossible, and what they spend of an unused budget.
constexpr double kParityRatio = 0.05;
constexpr double kSlowRepairParityRatio = 0.25;
constexpr double kUnrepairableParityRatio = 0.6;
constexpr double kSpareParityRatio = 0.14;
/// Above about 2% of independent loss, large frames often need a second retransmission, so they pay more from their
/// video.
constexpr double kParityRatioPerSquaredLossRate = 100;
/// If losses follow each other more often than this, that much parity repairs too few of them.
constexpr double kMaxSpareContinuationRate = 0.3;
/// A small frame may be divided into this many fragments, because parity fragments have their size.
constexpr std::size_t kMaxSmallFrameDataCount = 4;
/// Within the allowance, a frame spends this many wire bytes to avoid a failure rate equal to the target.
constexpr double kBytesPerTargetFailureRate = 5'000;
/// At this failure rate per wire byte, only a frame that would probably fail gets parity.
constexpr double kMaxByteCost = 1e-4;
/// The cost of a byte rises by a factor of e for each excess of parity of this size: a few fragments, or a few frames.
constexpr double kMinCostScaleSize = 4'000;
constexpr double kCostScaleFraction = 0.03;  // Of the frame bytes in kRateWindow.
/// A repeated recovery frame of at most the first size is divided into fragments of the second. They pass any MTU, and
/// fit into a nearly full queue.
constexpr std::size_t kMaxRobustFrameSize = 8'000;
constexpr std::size_t kRobustFragmentSize = 480;
constexpr double kMaxRobustTimeFraction = 0.7;  // Of the time until the frame's deadline.
/// A higher loss rate suggests congestion, which duplicates would worsen.
constexpr double kMaxDuplicationLossRate = 0.1;
/// The time to detect a loss, beyond the round trip.
constexpr Duration kDetectionDelay = 30ms;

bool is_last_round(const RepairConditions& conditions) {
  return conditions.time_left < conditions.round_trip + kDetectionDelay;
}

bool is_unrepairable(const RepairConditions& conditions) { return conditions.round_trip > kMaxRepairableRoundTrip; }

struct RepairTarget {
  double failure_rate = 0;  // Of a frame's first transmission.
  double parity_ratio = 0;  // Which a flow pays for from its video.
};

RepairTarget get_repair_target(const RepairConditions& conditions) {
  if (is_unrepairable(conditions)) return {kUnrepairableFrameFailureRate, kUnrepairableParityRatio};
  if (conditions.round_trip > kSlowRepairRoundTrip) return {kSlowRepairFrameFailureRate, kSlowRepairParityRatio};
  return {kTargetFrameFailureRate, is_last_round(conditions) ? kSlowRepairParityRatio : kParityRatio};
}

double compute_coded_size(const FrameCoding& coding, const RepairConditions& conditions) {
  return static_cast<double>((coding.layout.get_data_count() + coding.parity_count) *
                             (coding.layout.get_fragment_size() + conditions.fragment_overhead.count));
}

/// Returns the coding with the lowest sum of its failure rate and `byte_cost` for each wire byte. A failure rate under
/// `target_failure_rate` counts as that rate.
FrameCoding find_cheapest_coding(const FragmentLayout& plain_layout, const RepairConditions& conditions,
                                 const LossParameters& losses, double target_failure_rate, double byte_cost) {
  const std::size_t body_size = plain_layout.get_body_size();
  const std::size_t max_data_count =
      std::max(plain_layout.get_data_count(),
               std::min(kMaxSmallFrameDataCount, body_size / FragmentLayout::kMinDividedFragmentSize));
  FrameCoding best_coding{.layout = plain_layout};
  double min_cost = std::numeric_limits<double>::infinity();
  for (std::size_t data_count = plain_layout.get_data_count(); data_count <= max_data_count; ++data_count) {
    const FragmentLayout layout(body_size, (body_size + data_count - 1) / data_count);
    FrameCoding coding{.layout = layout};
    for (const double block_failure_rate : compute_failure_rates(losses, layout.get_block_data_count(0))) {
      const double failure_rate = block_failure_rate * static_cast<double>(layout.get_block_count());
      const double cost =
          std::max(failure_rate, target_failure_rate) + (byte_cost * compute_coded_size(coding, conditions));
      if (cost < min_cost) best_coding = coding;
      min_cost = std::min(min_cost, cost);
      coding.parity_count += layout.get_block_count();
    }
  }
  return best_coding;
}

/// Returns a coding that survives the loss of a third of its fragments, for a recovery frame whose predecessor failed.
std::optional<FrameCoding> find_robust_coding(const FragmentLayout& plain_layout, const RepairConditions& conditions) {
  if (conditions.recovery_attempt <= 1 || plain_layout.get_body_size() > kMaxRobustFrameSize) return std::nullopt;
  const FragmentLayout layout(plain_layout.get_body_size(),
                              std::min(plain_layout.get_fragment_size(), kRobustFragmentSize));
  const FrameCoding coding{.layout = layout, .parity_count = (layout.get_data_count() / 2) + 1};
  const WireBytes max_size = conditions.drain_rate * kMaxRobustTimeFraction * conditions.time_left;
  if (compute_coded_size(coding, conditions) > static_cast<double>(max_size.count)) return std::nullopt;
  return coding;
}

}  // namespace

FrameCoding RepairPolicy::plan_frame(std::size_t body_size, std::size_t max_fragment_size,
                                     const RepairConditions& conditions, Timestamp now) {
  const Duration frame_interval = now - std::exchange(decay_time_, now);
  const double decay = 1 / (1 + (to_seconds(frame_interval) / to_seconds(kRateWindow)));
  recent_seconds_ = (recent_seconds_ + to_seconds(frame_interval)) * decay;
  recent_frame_bytes_ = (recent_frame_bytes_ * decay) + static_cast<double>(body_size);

  const FragmentLayout plain_layout(body_size, max_fragment_size);
  FrameCoding coding{.layout = plain_layout};
  if (mode_ == RepairMode::fixed_parity) {
    coding.parity_count = (coding.layout.get_data_count() + kFixedDataPerParity - 1) / kFixedDataPerParity;
  } else if (is_adaptive()) {
    if (const std::optional<FrameCoding> robust_coding = find_robust_coding(plain_layout, conditions)) {
      coding = *robust_coding;
    } else if (is_path_lossy() || is_unrepairable(conditions)) {
      coding = plan_adaptive_parity(plain_layout, conditions, frame_interval);
    }
  }
  const auto parity_size = static_cast<double>(coding.parity_count * coding.layout.get_fragment_size());
  // Parity for losses that are only assumed comes from the unused rate, and must not lower the encoder's target.
  const bool is_assumed = is_adaptive() && !is_path_lossy();
  const double max_ratio =
      is_assumed ? 0 : std::max(get_repair_target(conditions).parity_ratio, kSlowRepairParityRatio);
  const double max_proportional_size = max_ratio * static_cast<double>(body_size);
  recent_repair_bytes_ = (recent_repair_bytes_ * decay) + std::min(parity_size, max_proportional_size);
  latest_parity_count_ = coding.parity_count * plain_layout.get_data_count() / coding.layout.get_data_count();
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
  const bool is_loss_independent = loss_model_.compute_continuation_rate() < kMaxSpareContinuationRate;
  const WireRate light_rate = std::min(covers_bursts() ? kBurstLightFlowRate : kLightFlowRate,
                                       conditions.available_rate * kLightFlowUtilization);
  double max_wire_ratio = kMaxLightWireRatio;
  if (covers_bursts()) {
    max_wire_ratio = kMaxBurstWireRatio;
  } else if (is_unrepairable(conditions) && is_path_lossy()) {
    max_wire_ratio = 2 * kMaxLightWireRatio;
  } else if (is_loss_independent) {
    max_wire_ratio = std::clamp(1 + (kWireRatioPerLossRate * loss_model_.get_loss_rate()), kMaxLightWireRatio,
                                2 * kMaxLightWireRatio);
  }
  const double loss_rate = loss_model_.get_loss_rate();
  const double heavy_loss_ratio =
      std::min(kParityRatioPerSquaredLossRate * loss_rate * loss_rate, kSlowRepairParityRatio);
  const double parity_ratio =
      std::max(get_repair_target(conditions).parity_ratio, is_loss_independent ? heavy_loss_ratio : 0);
  const double spare_ratio = std::max(parity_ratio, is_loss_independent ? kSpareParityRatio : 0);
  // Parity lowers the encoder's target, so taking all of the unused rate would keep it unused.
  return std::max({body_size * (is_path_lossy() ? parity_ratio : 0),
                   std::min(body_size * spare_ratio, compute_unused_size(conditions.available_rate) / 2),
                   std::min((body_size * max_wire_ratio) - data_size, compute_unused_size(light_rate))});
}

bool RepairPolicy::covers_bursts() const {
  return mode_ == RepairMode::burst_parity && is_path_lossy() &&
         loss_model_.compute_continuation_rate() >= kMaxSpareContinuationRate;
}

LossParameters RepairPolicy::predict_losses(const RepairConditions& conditions) const {
  const double loss_rate = loss_model_.get_loss_rate();
  if (!is_unrepairable(conditions)) return {loss_rate, loss_model_.compute_continuation_rate()};
  const double assumed_rate = unrepairable_fragment_count_ > kLossMeasurementFragmentCount ? 0 : kAssumedLossRate;
  return {.loss_rate = std::max(loss_model_.compute_loss_rate_bound(), assumed_rate),
          .continuation_rate = loss_rate > 0 ? loss_model_.compute_continuation_rate() : assumed_rate};
}

FrameCoding RepairPolicy::plan_adaptive_parity(const FragmentLayout& plain_layout, const RepairConditions& conditions,
                                               Duration frame_interval) {
  if (is_unrepairable(conditions)) unrepairable_fragment_count_ += plain_layout.get_data_count();
  const LossParameters losses = predict_losses(conditions);
  if (losses.loss_rate == 0) return {.layout = plain_layout};
  const double target_failure_rate =
      std::min(get_repair_target(conditions).failure_rate, covers_bursts() ? kBurstFrameFailureRate : 1);
  const double min_byte_cost = target_failure_rate / kBytesPerTargetFailureRate;
  byte_cost_ = std::clamp(byte_cost_, min_byte_cost, kMaxByteCost);
  const FrameCoding coding = find_cheapest_coding(plain_layout, conditions, losses, target_failure_rate, byte_cost_);
  const double excess_size = compute_coded_size(coding, conditions) -
                             compute_coded_size({.layout = plain_layout}, conditions) -
                             compute_parity_allowance(plain_layout, conditions, frame_interval);
  byte_cost_ *= std::exp(excess_size / std::max(recent_frame_bytes_ * kCostScaleFraction, kMinCostScaleSize));
  return coding;
}

bool RepairPolicy::should_duplicate(bool is_repeated, const RepairConditions& conditions) const {
  return is_adaptive() && loss_model_.get_loss_rate() < kMaxDuplicationLossRate &&
         (is_repeated || is_last_round(conditions));
}

}  // namespace vuora
