#pragma once

// Ledger queries in a fleet whose hosts each have an SQLite archive. Endpoints hand a failed gateway's records to other
// gateways, so even one gateway's total needs every archive.

#include "gateway/admin/peer_channel.h"
#include "gateway/archive/ledger_sources.h"
#include "gateway/directory/operation_health.h"
#include "gateway/gateway_config.h"

namespace vuora {

/// Every gateway that has been in the directory, in a file. One that has left still holds a part of the ledger.
class LedgerPeerList {
 public:
  /// Throws InputError if the file is invalid.
  explicit LedgerPeerList(const std::filesystem::path& data_directory);

  void add_members(const std::vector<FleetMember>& members);
  /// Writes the changes, at a limited rate. It logs a failure, and the next call tries again.
  void save_changes(Timestamp now);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::vector<FleetMember> get_members() const;

 private:
  std::filesystem::path path_;
  std::map<GatewayId, FleetMember> members_;
  bool has_unsaved_changes_ = false;
  Timestamp next_save_time_;
  OperationHealth disk_health_{"saving the list of ledger peers"};
};

/// Throws std::runtime_error if the entries would not fit one reply.
[[nodiscard]] PeerReply answer_ledger_request(const LedgerSources& sources, const LedgerRequest& request);

/// Returns the matching entries of each gateway that does not write to `config.archive`.
/// Throws std::runtime_error, naming the gateways, unless all of them answer.
[[nodiscard]] std::vector<LedgerEntry> fetch_peer_entries(const GatewayConfig& config, const LedgerFilter& filter);

}  // namespace vuora
