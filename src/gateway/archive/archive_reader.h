#pragma once

#include <set>

#include "core/ledger/archive.h"
#include "gateway/archive/archive_schema.h"
#include "gateway/archive/ledger_store.h"

namespace vuora {

/// The queries of an SQL archive. After an exception, the instance must be destroyed.
class ArchiveReader {
 public:
  ArchiveReader(const std::string& location, const SqlOptions& options);

  /// See SqlConnection::read_identity.
  [[nodiscard]] std::string read_identity() { return connection_->read_identity(); }
  [[nodiscard]] std::map<GatewayId, WatermarkSizes> read_watermark_sizes();
  /// Returns whether the archive shows that it has every entry that `gateway_id` holds within `minutes`, or
  /// that it is retired.
  /// `run_number` is that of the gateway's latest known run.
  [[nodiscard]] bool covers_gateway(GatewayId gateway_id, MinuteRange minutes, std::uint64_t run_number, WallTime now);

  [[nodiscard]] StoreReply read_store(const StoreRequest& request);
  [[nodiscard]] std::vector<ConnectionKey> find_expired_keys(std::span<const ConnectionKey> keys);

  /// Visits at least the connections of `partition` that match `filter`, once each, and with all entries that their
  /// sums need. It merges `other_contents`, which are other stores' entries of that partition, and visits those too.
  void visit_histories(const LedgerFilter& filter, ConnectionPartition partition, LedgerContents other_contents,
                       const HistoryVisitor& visit_history);

 private:
  /// Gets a connection's merged entry, whose time is its last minute.
  using ConnectionVisitor = std::function<void(const LedgerEntry& entry, Minute first_minute)>;

  void select_matching_rows(std::string_view columns, const LedgerFilter& filter, ConnectionPartition partition,
                            const SqlRowVisitor& visit_row);
  /// Throws ArchiveError if damage hides a connection from `filter`, although another table names it.
  void verify_filter(const LedgerFilter& filter);
  /// Throws ArchiveError if a damaged `first_minute` or `last_minute` hides that a connection exceeds the time range.
  void verify_range_bounds(const LedgerFilter& filter);
  void select_rows_by_key(std::string_view columns, std::string_view table, std::span<const ConnectionKey> keys,
                          const SqlRowVisitor& visit_row);
  void visit_connections(std::span<const ConnectionKey> keys, const ConnectionVisitor& visit_connection);
  /// Throws ArchiveError unless both tables agree on the first and last minute of each connection.
  void verify_minute_bounds(std::span<const ConnectionKey> keys);
  /// Adds every archived entry to each of `contents`, merges those before `start`, and visits the result.
  void visit_all_minutes(LedgerContents contents, Minute start, const HistoryVisitor& visit_history);

  std::unique_ptr<SqlConnection> connection_;
  ArchiveSchema schema_;
};

}  // namespace vuora
