#include "core/congestion/congestion_controller.h"

#include "core/congestion/delay_gradient_controller.h"
#include "core/congestion/rate_controller.h"

namespace vuora {

std::unique_ptr<CongestionController> create_congestion_controller(EstimatorKind kind) {
  if (kind == EstimatorKind::delay_gradient) return std::make_unique<DelayGradientController>();
  return std::make_unique<RateController>();
}

}  // namespace vuora
