#pragma once

#include "core/base/units.h"

namespace vuora {

struct UplinkStatus {
  WireRate pacing_rate;
  WireRate share_per_weight;  // The weighted max-min level for the current demands.
  WireRate offered_rate;
  WireBytes debt;
  WireBytes forgiven_debt;  // Cumulative.
  WireBytes sent;           // Cumulative.
};

}  // namespace vuora
