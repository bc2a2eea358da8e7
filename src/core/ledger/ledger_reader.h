#pragma once

#include <functional>
#include <set>

#include "core/ledger/connection_history.h"
#include "core/ledger/log_format.h"

namespace vuora {

using EntryVisitor = std::function<void(const LedgerEntry&)>;

struct GatewayLedgerView {
  const LogStorage& storage;
  ByteView slot_region;  // Empty if it was lost.
  bool is_running = false;
};

/// Visits the entries in one gateway's slots and log, without changing either.
/// Returns the names of the damaged files, whose intact entries are still visited.
/// With `session_id`, it may skip the entries of other sessions.
std::vector<std::string> visit_gateway_entries(const GatewayLedgerView& ledger, const std::set<SegmentId>& skipped_ids,
                                               const EntryVisitor& visit_entry,
                                               std::optional<SessionId> session_id = {});

/// Merges every entry of one gateway into `contents`.
void read_gateway_ledger(const GatewayLedgerView& ledger, LedgerContents& contents);

}  // namespace vuora
