#pragma once

#include <set>

#include "core/ledger/minute_block.h"
#include "gateway/archive/archive_schema.h"

namespace vuora {

/// What has been read of one connection's minutes.
struct StoredMinutes {
  std::string account;
  MinuteRange bounds;                // From its row in `ledger_connections`.
  ConnectionHistory latest_entries;  // That row's entry, and those of any log.
  ConnectionHistory history;
  std::map<Minute, MinuteBlock> blocks;  // By start. One that is damaged has no content.
  bool has_minute_rows = false;
  std::size_t damaged_row_count = 0;

  ConnectionHistory& merge_latest_entries() {
    history.add_history(latest_entries);
    return history;
  }
};

using MinutesByConnection = std::map<ConnectionKey, StoredMinutes>;

/// The entries of each connection by minute. They are in `ledger_blocks`, or in `ledger_minutes` if a release up to
/// 0.3.0 wrote them. A write converts the connection's rows to blocks.
class MinuteTables {
 public:
  explicit MinuteTables(SqlConnection& connection);

  /// Returns a table `m` with the `session_id` and `connection_id` of every row.
  [[nodiscard]] std::string_view get_key_table() const {
    return has_block_table_ ? R"((SELECT session_id, connection_id FROM ledger_minutes
                                  UNION ALL SELECT session_id, connection_id FROM ledger_blocks) AS m)"
                            : "ledger_minutes AS m";
  }

  /// Adds the rows of `ledger_minutes` and `ledger_blocks` that `select_rows` yields.
  void read_all_rows(const RowSelector& select_rows, MinutesByConnection& connections);
  /// Adds the blocks of `keys` that meet `condition`. See decode_block for `summed_minutes`.
  void read_blocks(std::span<const ConnectionKey> keys, const std::string& condition, MinutesByConnection& connections,
                   std::optional<MinuteRange> summed_minutes = {});
  /// Adds at least the entries of `keys` within `minutes`.
  void read_range(std::span<const ConnectionKey> keys, MinuteRange minutes, MinutesByConnection& connections);
  /// Returns those of `keys` that have rows in `ledger_minutes`.
  [[nodiscard]] std::set<ConnectionKey> find_unconverted_keys(std::span<const ConnectionKey> keys);
  /// Throws ArchiveError unless `ledger_connections` agrees on the first and last minute of each connection.
  void verify_bounds(std::span<const ConnectionKey> keys);

  /// Merges `contents`. The transaction has locked their rows in `ledger_connections`, which now have `bounds`.
  void write_entries(const LedgerContents& contents, const std::map<ConnectionKey, MinuteRange>& bounds);

 private:
  SqlConnection& connection_;
  bool has_block_table_;
  bool has_minute_rows_ = false;
};

/// Returns a condition for the blocks that start from `first_start` to `last_start`.
[[nodiscard]] std::string match_blocks(Minute first_start, Minute last_start);

}  // namespace vuora
