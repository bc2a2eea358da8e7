#pragma once

// A store is a log, an archive or another gateway. Entries are cumulative, and those of one connection can be in any
// number of stores, so no store can apply a filter alone. A query therefore reads in rounds.

#include <set>
#include <span>

#include "core/base/error.h"
#include "gateway/archive/ledger_filter.h"

namespace vuora {

/// What a round reads:
///   keys        the keys of at least the connections that have an entry that matches the filter
///   totals      one merged entry of each requested connection, and the keys of those with entries outside the range
///   minutes     the entries of each requested connection that affect the result, and the spans of the others
VUORA_ENUM(StoreRound, keys, totals, minutes);

/// One process of a gateway. A later one has a higher number.
struct GatewayRun {
  GatewayId gateway_id = 0;
  std::uint64_t run_number = 0;

  bool operator==(const GatewayRun&) const = default;
};

/// Entries are merged in memory, at about 750 bytes each.
inline constexpr std::size_t kMaxQueryEntryCount = 2'000'000;

struct StoreRequest {
  LedgerFilter filter;
  StoreRound round = StoreRound::keys;
  std::span<const ConnectionKey> keys;  // Sorted.
  std::size_t max_entry_count = kMaxQueryEntryCount;
};

/// Consecutive entries that a store has merged into the next one, because none of them corrects `previous_entry`.
struct OmittedSpan {
  LedgerEntry previous_entry;  // Merged with all earlier entries of that store.
  WallTime next_entry_time;

  /// Returns whether that also holds in `history`, which has the replies of all stores.
  [[nodiscard]] bool is_redundant_in(const ConnectionHistory& history) const;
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
  std::vector<GatewayRun> runs;             // Those that a peer knows of.
  std::vector<OmittedSpan> omitted_spans;

  /// Adds what `request` asks for. `history` has all of the store's entries of one connection. No minute of
  /// `kept_history` is omitted.
  /// Both methods throw EntryLimitError beyond `request.max_entry_count` entries.
  void add_history(const ConnectionHistory& history, const StoreRequest& request,
                   const ConnectionHistory& kept_history = {});
  void merge_reply(StoreReply other, const StoreRequest& request);
};

/// Appends both halves of `keys` to `key_lists`. Returns false if there are too few keys to divide.
[[nodiscard]] bool push_key_halves(std::vector<std::span<const ConnectionKey>>& key_lists,
                                   std::span<const ConnectionKey> keys);

using StoreReader = std::function<StoreReply(const StoreRequest&)>;

}  // namespace vuora
