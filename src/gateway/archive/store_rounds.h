#pragma once

#include "gateway/archive/archive_reader.h"
#include "gateway/archive/ledger_sources.h"

namespace vuora {

/// Returns what the logs and the other gateways hold of each connection that may match `filter`. `archive` is that of
/// `sources`, if they have one. See ledger_store.h.
[[nodiscard]] StoreReply read_other_stores(const LedgerSources& sources, const LedgerFilter& filter,
                                           std::optional<ArchiveReader>& archive, std::size_t thread_count);

}  // namespace vuora
