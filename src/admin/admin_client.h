#pragma once

#include <string>

namespace vuora {

/// Returns whether the gateway whose plain HTTP admin address is `host:port` accepts sessions.
[[nodiscard]] bool is_gateway_ready(const std::string& admin_address);

}  // namespace vuora
