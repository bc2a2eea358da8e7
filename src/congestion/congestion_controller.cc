#include "congestion/congestion_controller.h"

#include "congestion/delay_gradient_controller.h"
#include "congestion/dispersion_controller.h"

namespace vuora {

std::unique_ptr<CongestionController> create_congestion_controller(EstimatorKind kind, Timestamp now) {
  if (kind == EstimatorKind::delay_gradient) return std::make_unique<DelayGradientController>();
  return std::make_unique<DispersionController>(now);
}

WireBytes compute_probe_size(const RateDecision& decision) {
  // Well above timing noise, yet little delay for a frame that queues behind the train.
  constexpr Duration kProbeDuration = 4ms;
  constexpr WireBytes kMinProbeSize{4'800};
  constexpr WireBytes kMaxProbeSize{28'800};
  return std::clamp(decision.capacity * std::max(kProbeDuration, 8 * decision.jitter), kMinProbeSize, kMaxProbeSize);
}

}  // namespace vuora
