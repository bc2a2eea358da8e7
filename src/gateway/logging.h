#pragma once

#include "gateway/gateway_config.h"

namespace vuora {

/// Sends spdlog's default logger to standard error, one event per line.
void configure_logging(const GatewayConfig& config);
/// Thread-safe.
void set_log_level(LogLevel level);

}  // namespace vuora
