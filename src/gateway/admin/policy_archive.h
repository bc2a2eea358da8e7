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

/// Returns the gateways that have stored a policy table and are not withdrawn. Call it after reconcile_policy_archive.
[[nodiscard]] std::set<GatewayId> list_policy_writers(const std::string& location);

/// Call it after a move from the PostgreSQL database `previous_location` to `location`. Unless both name the same one,
/// it withdraws this gateway from the first, and from the second those whose rows may be copies. A gateway's next
/// reconciliation with a database undoes its withdrawal. Throws ArchiveError, after it has changed what it can.
void withdraw_policy_writers(const std::string& previous_location, const std::string& location, GatewayId local_id);

/// Returns the gateways that have stored a policy table or a part of their ledger in the SQLite archive.
[[nodiscard]] std::set<GatewayId> list_sqlite_archive_writers(const std::string& location);

}  // namespace vuora
