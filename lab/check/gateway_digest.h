#pragma once

#include "lab/check/run_records.h"

namespace vuora {

/// Gives each gateway of another shard what the checks of this shard's sessions need: its exact stalls and hangs, and
/// for the causes of moves its traffic, pacing rate and load in steps of 50 ms.
void exchange_gateway_digests(RunRecords& run);

}  // namespace vuora
