#pragma once

#include <set>

#include "core/ledger/archive.h"
#include "gateway/archive/upload_progress.h"

namespace vuora {

struct SegmentRange {
  SegmentId oldest_id;
  SegmentId newest_id;
};

struct CopiedBatch {
  LedgerContents contents;
  std::size_t damaged_row_count = 0;
  std::optional<ConnectionKey> last_key;  // Unset if no batch follows.
};

/// The minute of each marker id. See archive_list.h.
using HistoryMarkers = std::map<std::uint64_t, Minute>;

/// The archive in SQLite or PostgreSQL. After an ArchiveError, the instance must be destroyed.
class SqlArchive final : public Archive {
 public:
  SqlArchive(const std::string& location, const SqlOptions& options);

  [[nodiscard]] Watermarks read_watermarks(GatewayId uploader_id) override;
  void write_dependent_batch(GatewayId uploader_id, const std::vector<LedgerEntry>& entries,
                             const Watermarks& watermarks, const WatermarkSizes& required_sizes) override;
  [[nodiscard]] std::vector<LedgerEntry> read_uploaded_entries(GatewayId uploader_id, MinuteRange minutes) override;
  void write_loss(const LogLoss& loss) override;
  [[nodiscard]] bool has_pending_loss(GatewayId uploader_id, SegmentId segment_id) override;

  /// See ArchiveSchema. Progress, markers and expired keys are then not written.
  [[nodiscard]] bool is_restricted() const { return schema_ == ArchiveSchema::restricted; }
  /// Returns whether the tables existed before this connection.
  [[nodiscard]] bool had_schema() const { return had_schema_; }
  /// Returns the range of each uploader's watermarks.
  [[nodiscard]] std::map<GatewayId, SegmentRange> read_segment_ranges();
  [[nodiscard]] SqlConnection& get_connection() { return *connection_; }
  /// See SqlConnection::read_identity.
  [[nodiscard]] std::string read_identity() { return connection_->read_identity(); }
  [[nodiscard]] ProgressByGateway read_progress() { return read_upload_progress(*connection_, schema_); }
  /// The default `progress.end_minute` keeps the previous one.
  void write_progress(GatewayId uploader_id, UploadProgress progress);
  [[nodiscard]] bool has_progress(GatewayId uploader_id);
  /// Records that the archive has nothing of each gateway that has no progress yet. A wiped archive then names the
  /// gateways that are down.
  void add_unknown_gateways(const std::set<GatewayId>& gateway_ids);
  /// Records that the archive has all that the gateway held when it drew `receipt`.
  void write_receipt(GatewayId uploader_id, std::uint64_t receipt);
  /// Adds the progress that another archive had before all of its rows were copied, unless this one's is later.
  void add_copied_progress(GatewayId uploader_id, const UploadProgress& progress);

  /// Deletes a bounded number of the ended connections whose last entry is before `end`. Returns false if there were
  /// none. The optional `visit_keys` gets their keys before the deletion.
  bool delete_connections(GatewayId uploader_id, Minute end,
                          const std::function<void(std::span<const ConnectionKey>)>& visit_keys = {});
  /// Adds `keys` to `ledger_expired` as delete_connections does, and deletes no connection.
  void write_expired_keys(std::span<const ConnectionKey> keys, Minute end);
  /// Copies a batch of the expired keys of `source` that follow `last_key`, and advances that. Returns false if there
  /// were none.
  bool copy_expired_keys(SqlArchive& source, std::optional<ConnectionKey>& last_key);
  /// Returns whether this archive has the newest expired key of `source`, and the one that a copy ends with.
  [[nodiscard]] bool has_expired_keys(SqlArchive& source);

  /// Returns a batch of the connections that follow `last_key`. One whose own row is damaged has no account.
  [[nodiscard]] CopiedBatch read_connections(std::optional<ConnectionKey> last_key);
  /// Writes connections of another archive, whose uploaders copy_uploads then adds.
  void write_copied_connections(LedgerContents contents);
  void copy_uploads(SqlArchive& source);

  [[nodiscard]] HistoryMarkers read_markers();
  /// A marker keeps its later minute.
  void write_markers(const HistoryMarkers& markers);

 private:
  void execute_sql(std::string_view sql, const SqlValues& parameters = {}, const SqlRowVisitor& visit_row = {});
  /// Locks the watermarks until the transaction ends. Throws ArchiveError if one is smaller than required.
  void lock_watermarks(GatewayId uploader_id, const WatermarkSizes& required_sizes);
  [[nodiscard]] std::vector<ConnectionKey> find_ended_connections(Minute end);
  /// Stores what read_upload_progress compares with the watermarks.
  void write_stop(GatewayId uploader_id, const UploadProgress& progress);
  void insert_expired_keys(std::span<const ConnectionKey> keys, Minute end);
  /// Returns the minutes that each connection then spans.
  std::map<ConnectionKey, MinuteRange> write_connections(const LedgerContents& contents);
  void write_contents(std::optional<GatewayId> uploader_id, LedgerContents contents);

  std::unique_ptr<SqlConnection> connection_;
  ArchiveSchema schema_;
  bool had_schema_ = schema_ != ArchiveSchema::absent;
};

/// Opens a connection. Throws ArchiveError on failure.
using SqlArchiveConnector = std::function<std::shared_ptr<SqlArchive>()>;

}  // namespace vuora
