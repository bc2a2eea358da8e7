#pragma once

#include "core/ledger/archive.h"
#include "gateway/archive/ledger_filter.h"
#include "gateway/archive/minute_tables.h"

namespace vuora {

/// The queries of an SQL archive. After an exception, the instance must be destroyed.
class ArchiveReader {
 public:
  ArchiveReader(const std::string& location, const SqlOptions& options);

  /// Returns those of all gateways.
  [[nodiscard]] WatermarkSizes read_watermark_sizes();
  [[nodiscard]] std::vector<ConnectionKey> find_expired_keys(std::span<const ConnectionKey> keys);

  /// Visits at least the connections of `partition` that match `filter`, once each, and with all entries that their
  /// sums need. It merges `other_contents`, which are the logs' entries of that partition, and visits those too.
  void visit_histories(const LedgerFilter& filter, ConnectionPartition partition, LedgerContents other_contents,
                       const HistoryVisitor& visit_history);

 private:
  void select_matching_rows(std::string_view columns, const LedgerFilter& filter, ConnectionPartition partition,
                            const SqlRowVisitor& visit_row);
  /// Throws ArchiveError if damage hides a connection from `filter`, although another table names it.
  void verify_filter(const LedgerFilter& filter, ConnectionPartition partition);
  /// Throws ArchiveError if a damaged `first_minute` or `last_minute` hides that a connection exceeds the time range.
  void verify_range_bounds(const LedgerFilter& filter, ConnectionPartition partition);
  /// Adds the entries that the sum over the filter's range needs to each of `connections`, and visits the result.
  /// Returns those for which the blocks around the range's ends are not enough.
  MinutesByConnection visit_boundary_blocks(MinutesByConnection connections, const LedgerFilter& filter,
                                            const HistoryVisitor& visit_history);
  /// The same with every entry.
  void visit_all_minutes(MinutesByConnection connections, const HistoryVisitor& visit_history);

  std::unique_ptr<SqlConnection> connection_;
  ArchiveSchema schema_;
  std::optional<MinuteTables> minutes_;  // Unset if the schema is absent.
};

}  // namespace vuora
