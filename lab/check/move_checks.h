#pragma once

#include "lab/check/check_context.h"

namespace vuora {

/// What the scenario and the wire show as the cause of a move, whatever the desktop called it.
VUORA_ENUM(MoveEvidence, fault, drain, rejoin, degraded, load, count, none);

struct SessionMove {
  MoveEvidence cause = MoveEvidence::none;
  Duration gap{};  // How long the last picture from before the move stayed on the screen.
};

/// Judges failover_cause for one session, and returns its moves.
std::vector<SessionMove> check_moves(const CheckContext& context, const SessionRecords& session,
                                     ClauseResults& results);

}  // namespace vuora
