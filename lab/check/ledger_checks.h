#pragma once

#include "lab/check/clause.h"
#include "lab/check/rig_health.h"

namespace vuora {

/// Judges promise 4: the ledger against itself, and against the relay's counts.
void check_ledger(const RunRecords& run, const RigHealth& rig, ClauseResults& results);

}  // namespace vuora
