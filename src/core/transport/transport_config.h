#pragma once

#include "core/congestion/estimator_kind.h"
#include "core/repair/repair_mode.h"

namespace vuora {

struct TransportConfig {
  /// `delay_gradient` is the GCC-style peer. It needs no arrival times within a burst, but is off because it follows a
  /// changing link slowly. Select it to compare estimators on a new link; see journal/rate-controller.md.
  EstimatorKind estimator = EstimatorKind::dispersion;
  /// `retransmission` saves the parity bytes, and suits metered links; it is off because each loss then costs a round
  /// trip. `fixed_parity` also spares heavy flows that round trip, and suits long lossy paths with spare capacity; it
  /// is off because it costs over 20% on clean links too. See journal/repair.md.
  /// `burst_parity` lowers a light flow's p99 under bursts of loss from a round trip to under 10 ms, and suits
  /// unmetered links; it is off because such a flow then sends about four times its payload. See journal/hard-links.md.
  RepairMode repair = RepairMode::adaptive_parity;
};

}  // namespace vuora
