#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/protocol/types.h"

namespace vuora {

/// What a starting gateway has merged into its policy table, while it has found no synchronized peer. Sans-I/O.
struct CatchUpProgress {
  /// The peers that it had when it last saved a synchronized table. Unset on an empty disk.
  std::optional<std::set<GatewayId>> previous_peer_ids;
  /// Its current peers, which `is_membership_known` says to be all.
  std::set<GatewayId> peer_ids;
  bool is_membership_known = false;
  /// Only an operator changes a static list, whereas a dead gateway leaves etcd by itself.
  bool is_membership_static = false;
  /// All gateways use one PostgreSQL archive, whereas each host may have an SQLite file of its own.
  bool is_archive_shared = false;
  /// For each peer that has answered, whether its disk was empty.
  std::map<GatewayId, bool> is_peer_empty;
  /// The gateways that have stored their table in the archive. Unset until the archive answers.
  std::optional<std::set<GatewayId>> archive_writer_ids;
  /// The gateways that share this host's SQLite archive, if a HostChangeRecord shows that the table has their changes.
  std::set<GatewayId> covered_peer_ids;

  /// Returns whether that includes a copy of every confirmed change. Every peer must have been tried.
  [[nodiscard]] bool is_sufficient() const;
  /// Returns the current and previous peers that have not answered.
  [[nodiscard]] std::set<GatewayId> list_missing_peers() const;
};

}  // namespace vuora
