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
  /// False after an orderly stop, when a file that ends within a frame has been truncated.
  bool may_have_partial_append = false;
  /// Returns the entries of past minutes that neither the log nor the archive holds yet.
  std::function<std::vector<LedgerEntry>()> read_backlog = [] { return std::vector<LedgerEntry>(); };
};

/// Returns how many of the first bytes of `segment` are within `skipped_sizes`.
[[nodiscard]] std::size_t count_skipped_bytes(const WatermarkSizes& skipped_sizes, const SegmentFile& segment);

/// Visits the entries in one gateway's slots, backlog and log, without changing them.
/// Returns the names of the damaged files, whose intact entries are still visited.
/// With `session_id`, it may skip the entries of other sessions.
std::vector<std::string> visit_gateway_entries(const GatewayLedgerView& ledger, const WatermarkSizes& skipped_sizes,
                                               const EntryVisitor& visit_entry,
                                               std::optional<SessionId> session_id = {});

/// Merges every entry of one gateway into `contents`.
void read_gateway_ledger(const GatewayLedgerView& ledger, LedgerContents& contents);

}  // namespace vuora
