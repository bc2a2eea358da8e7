#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/protocol/types.h"

namespace vuora {

/// What a starting gateway has merged into its policy table, while it has found no synchronized peer. Sans-I/O.
struct CatchUpProgress {
  /// The current members, which `is_membership_known` says to be all.
  std::set<GatewayId> member_ids;
  bool is_membership_known = false;
  /// The members that etcd or any disk has recorded earlier. A dead gateway leaves etcd by itself, whereas only an
  /// operator changes a static list, for which this stays empty.
  std::set<GatewayId> previous_member_ids;
  /// For the local gateway and each peer that has answered, whether its disk was empty.
  std::map<GatewayId, bool> is_disk_empty;
  /// The archive has a whole table under this gateway's keys, or none at all.
  bool has_archive_answered = false;
  /// The archive is PostgreSQL, and cannot have been restored since it last had a synchronized table.
  bool is_archive_current = false;
  /// The gateways that have stored their table in it. During a change of `archive`, the others may use another one.
  std::set<GatewayId> archive_writer_ids;
  /// With etcd, the last running gateway confirms a change with its own PostgreSQL database as the second disk.
  bool can_peer_confirm_alone = false;
  /// The gateways of this host and those that left while it ran, if a HostChangeRecord shows that the table has their
  /// changes.
  std::set<GatewayId> covered_ids;
  /// A HostChangeRecord or etcd proves that the fleet had an entry that the table lacks.
  bool lacks_known_change = false;

  /// Returns whether that includes a copy of every confirmed change. Every peer must have been tried.
  [[nodiscard]] bool is_sufficient() const;
  /// Returns the current and previous members that have not answered.
  [[nodiscard]] std::set<GatewayId> list_missing_peers() const;
};

}  // namespace vuora
