#pragma once

#include "lab/check/run_records.h"

namespace vuora {

/// Returns the lowest true capacity that the link had for `session` while a frame captured at `capture_time` was due.
[[nodiscard]] WireRate compute_available_capacity(const RunRecords& run, const SessionRecords& session,
                                                  Duration capture_time);

/// Returns whether that capacity carries `frame` within the deadline.
[[nodiscard]] bool can_cross_link(const RunRecords& run, const SessionRecords& session, const CapturedRow& frame);

}  // namespace vuora
