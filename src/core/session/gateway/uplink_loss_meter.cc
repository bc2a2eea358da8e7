#include "core/session/gateway/uplink_loss_meter.h"

namespace vuora {
namespace {

/// Exceeds the pause between the comparisons of a degraded gateway.
constexpr Duration kProbeCountLifetime = 5s;
constexpr double kMinMeteredProbeCount = 30;
/// The standard error of a loss of 10% is then under 1%.
constexpr double kMaxMeteredProbeCount = 1'000;
/// Bounds the influence of one report.
constexpr double kMaxProbeCountPerReport = 100;

void add_probe_counts(WeightedFraction& total, DeliveryCounts counts) {
  const auto sent_count = static_cast<double>(counts.sent_count);
  const double scale = kMaxProbeCountPerReport / std::max(sent_count, kMaxProbeCountPerReport);
  total.sum += std::clamp<double>(counts.count_losses(), -sent_count, sent_count) * scale;
  total.weight += sent_count * scale;
  const double decay = kMaxMeteredProbeCount / std::max(total.weight, kMaxMeteredProbeCount);
  total = {total.sum * decay, total.weight * decay};
}

}  // namespace

void UplinkLossMeter::add_counts(const LossComparison& counts, Timestamp now) {
  if (std::ranges::all_of(counts.values, [](const ComparedCounts& value) {
        return value.tested.sent_count == 0 && value.reference.sent_count == 0;
      }))
    return;
  if (now >= expiry_time_) losses_ = {};
  expiry_time_ = now + kProbeCountLifetime;
  for (const PathDirection direction : kEnumValues<PathDirection>) {
    add_probe_counts(losses_[direction].tested, counts[direction].tested);
    add_probe_counts(losses_[direction].reference, counts[direction].reference);
  }
}

double UplinkLossMeter::estimate_loss(double common_loss, PathDirection direction, Timestamp now) const {
  const bool is_recent = now < expiry_time_;
  const auto& [tested, reference] = losses_[is_recent ? direction : PathDirection::downstream];
  if (std::min(tested.weight, reference.weight) < kMinMeteredProbeCount) return common_loss;
  const double path_loss = is_recent ? tested.sum / tested.weight : common_loss;
  const double link_loss = std::max(reference.sum / reference.weight, 0.0);
  return path_loss > link_loss ? (path_loss - link_loss) / (1 - link_loss) : 0;
}

}  // namespace vuora
