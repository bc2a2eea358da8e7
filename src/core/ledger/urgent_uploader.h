#pragma once

#include "core/ledger/archive.h"
#include "core/ledger/slot_collector.h"

namespace vuora {

/// Uploads the records that have no copy outside this host because both of their endpoints have stopped answering.
/// The same records reach the archive through the log later, so a failed upload is neither repeated nor reported.
class UrgentUploader {
 public:
  UrgentUploader(const LedgerConfig& config, SlotCollector& collector, ArchiveConnector connect_archive)
      : gateway_id_(config.gateway_id),
        copy_entries_(config.copy_urgent_entries),
        collector_(collector),
        connect_archive_(std::move(connect_archive)) {}

  /// Returns when to call it again, unless a slot requests an upload sooner.
  Timestamp upload_entries(Timestamp now);

 private:
  GatewayId gateway_id_;
  decltype(LedgerConfig::copy_urgent_entries) copy_entries_;
  SlotCollector& collector_;
  ArchiveConnector connect_archive_;
  Timestamp next_upload_time_ = Timestamp::min();
};

}  // namespace vuora
