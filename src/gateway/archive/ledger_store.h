#pragma once

// A store is a log, an archive or another gateway. Entries are cumulative, and those of one connection can be in any
// number of stores, so no store can apply a filter alone. A query therefore reads in up to three rounds.

#include <span>

#include "core/base/error.h"
#include "gateway/archive/ledger_filter.h"

namespace vuora {

/// What a round reads:
///   keys     the keys of at least the connections that have an entry that matches the filter
///   totals   one merged entry of each requested connection, and the keys of those with entries outside the time range
///   minutes  every entry of each requested connection; those before the time range may be merged
VUORA_ENUM(StoreRound, keys, totals, minutes);

/// Entries are merged in memory, at about 750 bytes each.
inline constexpr std::size_t kMaxQueryEntryCount = 2'000'000;

struct StoreRequest {
  LedgerFilter filter;
  StoreRound round = StoreRound::keys;
  std::span<const ConnectionKey> keys;  // Sorted.
  std::size_t max_entry_count = kMaxQueryEntryCount;
};

class EntryLimitError : public InputError {
 public:
  explicit EntryLimitError(std::size_t max_entry_count);
};

struct StoreReply {
  std::vector<ConnectionKey> keys;
  std::vector<LedgerEntry> entries;
  /// A small store may answer the first round with all of its entries. It is then not asked again.
  bool has_all_entries = false;
  std::vector<ConnectionKey> expired_keys;  // The requested connections that an archive's retention has deleted.
  std::vector<std::string> gaps;            // Each names records that the reply may lack, as a noun phrase.

  /// Adds what `request` asks for. `history` has all of the store's entries of one connection.
  /// Both methods throw EntryLimitError beyond `request.max_entry_count` entries.
  void add_history(const ConnectionHistory& history, const StoreRequest& request);
  void merge_reply(StoreReply other, const StoreRequest& request);
};

using StoreReader = std::function<StoreReply(const StoreRequest&)>;

}  // namespace vuora
