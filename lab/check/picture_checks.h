#pragma once

#include "lab/check/check_context.h"

namespace vuora {

/// Judges picture_age and screen_refresh for one session.
void check_pictures(const CheckContext& context, const SessionRecords& session, ClauseResults& results);

}  // namespace vuora
