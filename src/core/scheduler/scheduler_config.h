#pragma once

#include "core/base/enum.h"
#include "core/base/units.h"

namespace vuora {

/// `fifo` (frames in arrival order) and `drr` (deficit round robin, new flows first) are baselines for comparison.
/// Neither gains anything in production, so select them only to measure; see journal/scheduler.md.
VUORA_ENUM(SchedulerKind, fair, fifo, drr);

/// What happens to link time that a stall missed. `forget` expires frames and `dump` breaks the burst ceiling, so
/// select them only to measure; see journal/debt.md.
VUORA_ENUM(DebtPolicy, repay, forget, dump);

struct SchedulerConfig {
  WireRate uplink_rate = WireRate::from_mbps(10'000);
  SchedulerKind kind = SchedulerKind::fair;
  DebtPolicy debt_policy = DebtPolicy::repay;
};

}  // namespace vuora
