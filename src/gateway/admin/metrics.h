#pragma once

#include "gateway/admin/gateway_snapshot.h"

namespace vuora {

/// Returns the Prometheus text format. Every label value is an enumerator, so the number of series is constant.
[[nodiscard]] std::string format_metrics(const GatewaySnapshot& snapshot);

}  // namespace vuora
