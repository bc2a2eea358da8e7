#pragma once

#include "gateway/gateway_config.h"
#include "platform/io/log_queue.h"

namespace vuora {

/// Sends spdlog's default logger to standard error, one event per line.
/// The log ends when the result is destroyed.
[[nodiscard]] std::shared_ptr<LogQueue> configure_logging(const GatewayConfig& config);
/// Thread-safe.
void set_log_level(LogLevel level);

}  // namespace vuora
