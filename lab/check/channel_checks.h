#pragma once

#include "lab/check/check_context.h"
#include "lab/check/result_table.h"

namespace vuora {

/// Judges that each reliable stream of a session delivers the bytes that were written, in order and exactly once.
void check_channels(const CheckContext& context, const SessionRecords& session, ClauseResults& results);

[[nodiscard]] ResultTable build_channel_table(const RunRecords& run);

}  // namespace vuora
