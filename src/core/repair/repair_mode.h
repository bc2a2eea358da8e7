#pragma once

#include "core/base/enum.h"

namespace vuora {

/// Every mode retransmits what its parity does not replace.
VUORA_ENUM(RepairMode, adaptive_parity, retransmission, fixed_parity, burst_parity);

}  // namespace vuora
