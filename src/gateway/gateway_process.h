#pragma once

#include "gateway/gateway_node.h"

namespace vuora {

/// Runs a gateway until SIGTERM or SIGINT, then drains it and flushes its ledger. A second signal ends the drain.
/// SIGHUP reloads the configuration.
/// Call it before the process starts any thread, so that every thread inherits its signal mask.
void run_gateway_process(const GatewayConfigSources& sources, const TracerFactory& create_tracer);

}  // namespace vuora
