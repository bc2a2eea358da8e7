#pragma once

#include "core/ledger/ledger_health.h"
#include "core/ledger/log_storage.h"
#include "gateway/archive/archive_list.h"
#include "gateway/archive/gateway_run_list.h"
#include "gateway/archive/shared_archive.h"

namespace vuora {

/// Records in the archive how much of a gateway's ledger it holds, so that a query of those minutes need not ask the
/// gateway.
class UploadProgressWriter {
 public:
  UploadProgressWriter(GatewayRun run, const LogStorage& storage, SharedArchive& archive, ArchiveList& archive_list,
                       std::function<std::set<GatewayId>()> list_gateway_ids)
      : gateway_id_(run.gateway_id),
        run_number_(run.run_number),
        storage_(storage),
        archive_(archive),
        archive_list_(archive_list),
        list_gateway_ids_(std::move(list_gateway_ids)) {}

  /// The gateway queues no more entries before `current_minute`, or none at all if it `is_stopping`. `health` was read
  /// after that became true. Returns the delay until the next call.
  Duration write_progress(Minute current_minute, const LedgerHealth& health, bool is_stopping);

 private:
  GatewayId gateway_id_;
  std::uint64_t run_number_;
  const LogStorage& storage_;
  SharedArchive& archive_;
  ArchiveList& archive_list_;
  std::function<std::set<GatewayId>()> list_gateway_ids_;
  bool has_written_ = false;
};

}  // namespace vuora
