#pragma once

#include "core/base/enum.h"
#include "core/base/units.h"

namespace vuora {

/// What sets the pacing rate: the configured uplink, a real uplink that carries less, or the workers' CPU time.
VUORA_ENUM(PacingConstraint, configuration, uplink, cpu);

/// The gateway's own view of its service over the last 2 s.
struct UplinkHealth {
  double uplink_loss_fraction = 0;  // The datagram loss that the paths to unrelated clients have in common.
  double stall_fraction = 0;        // The time for which the worst worker was due and did not run.
};

struct FlowCounts {
  std::size_t total_count = 0;
  std::size_t light_count = 0;     // Their demand is within the share of weight 1.
  std::uint64_t heavy_weight = 0;  // The total weight of the others.
};

struct UplinkStatus {
  WireRate pacing_rate;       // The rate in use.
  WireRate share_per_weight;  // The weighted max-min level for the current demands.
  WireRate offered_rate;
  WireRate deliverable_rate;  // The part of it that the flows' links and tokens permit.
  WireBytes debt;
  WireBytes forgiven_debt;  // Cumulative.
  WireBytes sent;           // Cumulative.
  WireRate configured_pacing_rate;
  PacingConstraint constraint = PacingConstraint::configuration;
  UplinkHealth health;
  std::uint32_t min_weight = 1;
  FlowCounts flows;
};

}  // namespace vuora
