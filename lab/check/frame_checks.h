#pragma once

#include "lab/check/clause.h"
#include "lab/check/rig_health.h"

namespace vuora {

/// Judges promise 1 for frames, and promise 2.
void check_frames(const RunRecords& run, const RigHealth& rig, ClauseResults& results);

}  // namespace vuora
