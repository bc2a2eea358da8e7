#pragma once

#include "lab/check/check_context.h"

namespace vuora {

/// Judges promise 3's ceiling on what the sessions behind each access link send together.
void check_link_rates(const CheckContext& context, ClauseResults& results);

}  // namespace vuora
