#pragma once

// Promise 3's ceilings. A burst is measured as time at the applicable rate.

#include "lab/check/check_context.h"

namespace vuora {

/// Judges flow_burst and pacing_rate. Returns the session's longest burst, less the one datagram that it may add.
Duration check_session_bursts(const CheckContext& context, const SessionRecords& session, ClauseResults& results);

/// Judges gateway_burst, and returns the longest burst of any gateway.
Duration check_gateway_bursts(const CheckContext& context, ClauseResults& results);

}  // namespace vuora
