#pragma once

#include "lab/check/clause.h"
#include "lab/check/run_records.h"

namespace vuora {

/// Judges promise 4: the ledger against itself, and against the relay's counts.
void check_ledger(const RunRecords& run, ClauseResults& results);

}  // namespace vuora
