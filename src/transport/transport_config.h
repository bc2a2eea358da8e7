#pragma once

#include "base/enum.h"

namespace vuora {

VUORA_ENUM(EstimatorKind, dispersion, delay_gradient);
VUORA_ENUM(RepairMode, adaptive_parity, retransmission, fixed_parity);

struct TransportConfig {
  EstimatorKind estimator = EstimatorKind::dispersion;
  RepairMode repair = RepairMode::adaptive_parity;
};

}  // namespace vuora
