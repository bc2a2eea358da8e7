#pragma once

#include "lab/check/check_context.h"

namespace vuora {

/// What the scenario and the wire show as the cause of a move, whatever the desktop called it. A `reroute` has followed
/// an interruption of at most 300 ms and has returned, and so is no move.
VUORA_ENUM(MoveEvidence, fault, drain, rejoin, degraded, load, count, none, reroute);

struct SessionMove {
  MoveEvidence cause = MoveEvidence::none;
  Duration gap{};  // How long the last picture from before the move stayed on the screen.
};

/// Returns whether `gateway` had a fault or a stall of over 40 ms in `interval`, either of which permits a reroute.
[[nodiscard]] bool permits_reroute(const GatewayRecords& gateway, Interval interval);

/// Judges failover_cause for one session, and returns its moves.
std::vector<SessionMove> check_moves(const CheckContext& context, const SessionRecords& session,
                                     ClauseResults& results);

}  // namespace vuora
