#pragma once

#include "lab/check/check_context.h"

namespace vuora {

/// Judges that each reliable channel and each kind of message makes progress while the session shows frames.
void check_starvation(const CheckContext& context, const SessionRecords& session, ClauseResults& results);

}  // namespace vuora
