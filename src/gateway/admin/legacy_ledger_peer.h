#pragma once

// Release 0.2.0 answers a LedgerRequest in one reply, with the entries around the boundaries of the time range. It
// omits an archived connection that has no entry in that range, and refuses a reply of more than kMaxReplyEntryCount
// entries.

#include "gateway/archive/ledger_store.h"

namespace vuora {

/// Returns the entries of one such reply. Throws std::exception if the call fails.
using LegacyLedgerCall = std::function<std::vector<LedgerEntry>(const LedgerFilter&)>;

[[nodiscard]] bool is_legacy_entry_limit_error(const std::exception& error);

/// Returns the entries of `filter`, and halves its time range while the peer refuses it. Throws EntryLimitError beyond
/// `max_entry_count` entries, and the peer's error if one minute has too many.
[[nodiscard]] std::vector<LedgerEntry> read_legacy_range(const LegacyLedgerCall& call_peer, LedgerFilter filter,
                                                         std::size_t max_entry_count);

/// Returns what the peer's log adds to an archive that it shares with the caller.
[[nodiscard]] std::vector<LedgerEntry> read_legacy_log(const LegacyLedgerCall& call_peer, LedgerFilter filter);

/// Answers a request of StoreRound::boundaries.
[[nodiscard]] std::vector<LedgerEntry> read_legacy_boundaries(const LegacyLedgerCall& call_peer,
                                                              const StoreRequest& request);

}  // namespace vuora
