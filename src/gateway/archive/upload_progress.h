#pragma once

// What an archive shows about how much of each gateway's ledger it has.

#include "core/ledger/connection_history.h"
#include "gateway/archive/archive_schema.h"

namespace vuora {

/// A row of `ledger_progress`. The archive has all of the gateway's entries before `end_minute`, and the rest too if
/// the gateway `is_stopped` and has had no run after `run_number`.
struct UploadProgress {
  Minute end_minute;
  bool is_stopped = false;
  std::uint64_t run_number = 0;
  /// Of the connections from `end_minute` on that were unfinished at the stop, because an earlier run lost its records.
  std::uint64_t unfinished_digest = 0;  // In `ledger_stops`.
};

using ProgressByGateway = std::map<GatewayId, UploadProgress>;

/// Clears `is_stopped` if the gateway has uploaded since, and `end_minute` if the archive has lost one of its uploads.
[[nodiscard]] ProgressByGateway read_upload_progress(SqlConnection& connection, ArchiveSchema schema);

/// Returns UploadProgress::unfinished_digest as of now. It is 0 if there is no such connection.
[[nodiscard]] std::uint64_t compute_unfinished_digest(SqlConnection& connection, GatewayId gateway_id, Minute start);

/// One reading of an archive's progress, receipts and retirements. Its methods throw ArchiveError.
class ArchiveCoverage {
 public:
  /// A missing SQLite file covers nothing.
  ArchiveCoverage(const std::string& location, const SqlOptions& options, WallTime now);

  [[nodiscard]] const ProgressByGateway& get_progress() const { return progress_; }
  /// Returns whether the gateway has uploaded all of its entries before `end`.
  [[nodiscard]] bool has_uploads_before(GatewayId gateway_id, Minute end) const;
  [[nodiscard]] bool has_receipt(GatewayId gateway_id, std::uint64_t receipt) const {
    return receipts_.contains(gateway_id) && receipts_.at(gateway_id) >= receipt;
  }
  /// Returns whether a query up to `end` can do without the gateway: it has uploaded that range, or has stopped with
  /// everything uploaded, or is retired. `run_number` is that of its latest run that another gateway knows of.
  [[nodiscard]] bool covers_gateway(GatewayId gateway_id, Minute end, std::uint64_t run_number = 0) const;
  /// Returns a noun phrase for what the archive may lack of the gateway.
  [[nodiscard]] std::string describe_gap(GatewayId gateway_id, std::string_view cause) const;

 private:
  std::unique_ptr<SqlConnection> connection_;
  WallTime now_;
  ProgressByGateway progress_;
  std::map<GatewayId, std::uint64_t> receipts_;
  std::map<GatewayId, std::uint64_t> retired_runs_;
};

}  // namespace vuora
