#pragma once

#include "lab/check/check_context.h"

namespace vuora {

/// Judges promise 1 and the deadlines of promise 2 for one session's frames.
void check_frames(const CheckContext& context, const SessionRecords& session, ClauseResults& results);

}  // namespace vuora
