#pragma once

#include <semaphore>

#include "gateway/admin/fleet_ledger.h"
#include "gateway/archive/ledger_service.h"
#include "gateway/archive/shared_archive.h"
#include "platform/http/http_server.h"
#include "platform/text/json_table.h"

namespace vuora {

struct SessionHistory {
  std::vector<MinuteTotals> minutes;
  std::vector<std::string> gaps;
};

/// The part of the admin API that reads the archive. Thread-safe.
class LedgerRoutes {
 public:
  /// Returns the other gateways that may hold a part of the ledger. Throws std::exception if they are unknown.
  using PeerLister = std::function<std::vector<FleetMember>()>;

  /// `sources` has the gateway's archive and its data directory.
  LedgerRoutes(LedgerSources sources, FleetMember local_member, const PolicyStore& policy, LedgerService& ledger,
               PeerLister list_peers);

  /// The routes refer to this object.
  [[nodiscard]] HttpRoutes create_routes();
  [[nodiscard]] UploadReply handle_upload_request(const UploadRequest& request);
  /// `peer_errors` has the gateways that have just failed to answer, for which a second timeout would only add delay.
  [[nodiscard]] SessionHistory read_session_history(SessionId session_id, WallTime start_time,
                                                    const std::map<GatewayId, std::string>& peer_errors);

 private:
  /// Adds what the result may lack to `gaps`, which includes any failure of the archive.
  LedgerGroups run_query(LedgerQuery query, const std::map<GatewayId, std::string>& peer_errors,
                         std::vector<std::string>& gaps);
  [[nodiscard]] Json get_ledger_page(const HttpRequest& request);
  [[nodiscard]] Json get_event_page(const HttpRequest& request);

  LedgerSources sources_;
  FleetMember local_member_;
  const PolicyStore& policy_;
  LedgerService& ledger_;
  PeerLister list_peers_;
  /// A query takes CPU time from the streams, and each of its threads has an archive connection.
  std::counting_semaphore<> query_permits_{2};
  SharedArchive event_archive_;
};

}  // namespace vuora
