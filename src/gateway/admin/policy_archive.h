#pragma once

#include "gateway/admin/policy_store.h"

namespace vuora {

enum class ArchivedPolicy : std::uint8_t {
  unused,      // The archive is new or wiped.
  incomplete,  // A row is damaged or missing, or the fleet has stored its table under other keys.
  complete,    // It has a table that was synchronized once, but it may be a restored copy.
  current,     // This PostgreSQL server has run without a restart or a restore since it got a synchronized table.
};

/// Merges the archive's copy of the policy table into `policy`, and writes back the buckets that differ. The copy holds
/// rotated keys, so it is encrypted, once for each key of the key file.
/// A synchronized `policy` marks the copies of other keys as outdated, and deletes the rotated keys under the keys that
/// it has lost. Returns the state in which it found that copy. With `is_only_writer`, it records the archive's
/// fingerprints in `policy`. Rows under other keys that still match them do not make the archive incomplete. Throws
/// ArchiveError. Several gateways and threads may call it at once.
ArchivedPolicy reconcile_policy_archive(const std::string& location, PolicyStore& policy, GatewayId local_id,
                                        bool is_only_writer = false);

/// Returns the gateways that have stored a policy table. Call it after reconcile_policy_archive.
[[nodiscard]] std::set<GatewayId> list_policy_writers(const std::string& location);

/// Returns the gateways that have stored a policy table or a part of their ledger in the SQLite archive.
[[nodiscard]] std::set<GatewayId> list_sqlite_archive_writers(const std::string& location);

}  // namespace vuora
