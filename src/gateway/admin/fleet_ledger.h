#pragma once

// A query of a fleet reads the archive alone. It first has each gateway upload what the archive may lack of its time
// range, and reports a gap for one that does not. See journal/ledger-queries.md.

#include "gateway/archive/ledger_query.h"
#include "gateway/peers/peer_channel.h"

namespace vuora {

struct LedgerFleet {
  /// The archive names the others that have used it.
  std::vector<FleetMember> gateways;
  GatewayId local_id = 0;
  /// That of gateway `local_id`. It is read in place of the gateway's upload if that fails.
  std::filesystem::path data_directory;
  /// Throws PeerReplyError if the gateway answers with an error, and any other std::exception if it does not answer.
  std::function<UploadReply(const FleetMember&, const UploadRequest&)> request_upload;
};

/// `query.sources` has an archive and no data directories. Throws as run_ledger_query and check_previous_archives do.
[[nodiscard]] LedgerGroups run_fleet_query(LedgerQuery query, const LedgerFleet& fleet);

/// Reports a gap for each gateway that has not uploaded the time range, as far as the archive alone shows it. A range
/// that has not ended yet may lag.
void check_archived_range(const LedgerQuery& query);

}  // namespace vuora
