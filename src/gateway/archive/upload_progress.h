#pragma once

// What an archive shows about a gateway that a query cannot reach.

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
[[nodiscard]] ProgressByGateway read_upload_progress(SqlConnection& connection, ArchiveSchema schema,
                                                     std::optional<GatewayId> gateway_id = {});

/// Returns UploadProgress::unfinished_digest as of now. It is 0 if there is no such connection.
[[nodiscard]] std::uint64_t compute_unfinished_digest(SqlConnection& connection, GatewayId gateway_id, Minute start);

}  // namespace vuora
