#pragma once

#include "core/ledger/archive.h"
#include "gateway/archive/ledger_sources.h"

namespace vuora {

/// Answers `request` from the slots and logs of `sources.data_directories`, on up to `thread_count` threads.
/// It skips the first `archived_sizes` bytes of each log file, so the caller must read that archive afterwards.
[[nodiscard]] StoreReply read_log_store(const LedgerSources& sources, const WatermarkSizes& archived_sizes,
                                        const StoreRequest& request, std::size_t thread_count = 1);

}  // namespace vuora
