#pragma once

#include "lab/check/check_context.h"

namespace vuora {

/// The sessions whose ledger on one gateway differs from the wire by what a kill leaves in doubt.
struct CrashDoubt {
  std::int64_t session_count = 0;
  std::int64_t unobserved_count = 0;  // Those of them with tunnelled or refused datagrams, which the rig miscounts.
  std::optional<int> thread_count;
};

/// Judges promise 4 for each session: the ledger against itself, and against the relay's counts. The result is by
/// gateway.
std::vector<CrashDoubt> check_ledger(const CheckContext& context, ClauseResults& results);

/// Judges that each kill left at most one send call of each thread in doubt.
void check_crash_doubts(const CheckContext& context, std::span<const CrashDoubt> doubts, ClauseResults& results);

}  // namespace vuora
