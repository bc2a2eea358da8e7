#pragma once

#include "core/ledger/archive.h"
#include "gateway/archive/archive_schema.h"

namespace vuora {

struct SegmentRange {
  SegmentId oldest_id;
  SegmentId newest_id;
};

/// The archive in SQLite or PostgreSQL. After an ArchiveError, the instance must be destroyed.
class SqlArchive final : public Archive {
 public:
  SqlArchive(const std::string& location, const SqlOptions& options);

  [[nodiscard]] Watermarks read_watermarks(GatewayId uploader_id) override;
  void write_dependent_batch(GatewayId uploader_id, const std::vector<LedgerEntry>& entries,
                             const Watermarks& watermarks, const WatermarkSizes& required_sizes) override;
  [[nodiscard]] std::vector<LedgerEntry> read_uploaded_entries(GatewayId uploader_id, MinuteRange minutes) override;

  /// Returns the range of each uploader's watermarks.
  [[nodiscard]] std::map<GatewayId, SegmentRange> read_segment_ranges();
  /// See SqlConnection::read_identity.
  [[nodiscard]] std::string read_identity() { return connection_->read_identity(); }
  /// Without `progress`, it keeps the previous `end_minute` and clears `is_stopped`.
  void write_progress(GatewayId uploader_id, std::optional<UploadProgress> progress);

  /// Deletes a bounded number of the ended connections whose last entry is before `end`. Returns false if there were
  /// none.
  bool delete_connections(GatewayId uploader_id, Minute end);

 private:
  void execute_sql(std::string_view sql, const SqlValues& parameters = {}, const SqlRowVisitor& visit_row = {});
  void insert_rows(std::string_view table, std::vector<SqlValues> rows, std::string_view conflict_action);
  /// Locks the watermarks until the transaction ends. Throws ArchiveError if one is smaller than required.
  void lock_watermarks(GatewayId uploader_id, const WatermarkSizes& required_sizes);
  [[nodiscard]] std::vector<ConnectionKey> find_ended_connections(Minute end);
  void write_connections(const LedgerContents& contents);
  void write_minutes(GatewayId uploader_id, const LedgerContents& contents);

  std::unique_ptr<SqlConnection> connection_;
};

}  // namespace vuora
