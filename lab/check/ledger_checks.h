#pragma once

#include "lab/check/check_context.h"

namespace vuora {

/// Judges promise 4: the ledger against itself, and against the relay's counts.
void check_ledger(const CheckContext& context, ClauseResults& results);

}  // namespace vuora
