#pragma once

#include "core/base/enum.h"

namespace vuora {

/// `dispersion` is RateController, and `delay_gradient` is DelayGradientController.
VUORA_ENUM(EstimatorKind, dispersion, delay_gradient);

}  // namespace vuora
