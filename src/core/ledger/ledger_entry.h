#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "core/protocol/ledger_records.h"

namespace vuora {

using Minute = std::chrono::sys_time<std::chrono::minutes>;

/// The origin of a copy of a gateway record:
///   live         its gateway stored it while the connection was open
///   interrupted  a `live` copy that outlasted its gateway's shared memory, so it may lack its tail
///   handover     a desktop carried it to a gateway; it may lack its tail unless it is closed
///   final        the last that its gateway wrote, before it closed the connection or crashed
VUORA_ENUM(RecordOrigin, live, interrupted, handover, final);

/// When a `live` copy was made. The traffic after a `within_minute` copy may belong to the same minute.
VUORA_ENUM(CopyTiming, unknown, within_minute, minute_end);

struct GatewayCopy {
  GatewayRecord record;
  RecordOrigin origin = RecordOrigin::live;
  Traffic intent;  // A send call that had started, and whose result is not in `record`.
  AddedField<4, CopyTiming> timing;

  bool operator==(const GatewayCopy&) const = default;
};

/// Includes the session, so that a record handed over by one session cannot replace another session's.
using ConnectionKey = std::pair<SessionId, ConnectionId>;

/// The cumulative records of one connection as of one minute. At least one record is set.
/// Its encoding is part of the log format.
struct LedgerEntry {
  WallTime time;  // The start of the minute.
  std::string account;
  std::optional<GatewayCopy> gateway;
  std::optional<ClientRecord> client;

  /// Prefers the gateway's record, because the client's is untrusted.
  [[nodiscard]] const ConnectionIdentity& get_identity() const;
  [[nodiscard]] ConnectionKey get_key() const;
  [[nodiscard]] Minute get_minute() const;
  /// Returns whether endpoints supplied all of its records.
  [[nodiscard]] bool is_handover() const { return !gateway || gateway->origin == RecordOrigin::handover; }
  /// Returns false if another copy may name the account. A handover has that of its sender's token, which may omit it.
  [[nodiscard]] bool has_known_account() const {
    return !account.empty() || (gateway && gateway->origin == RecordOrigin::final);
  }
  bool operator==(const LedgerEntry&) const = default;
};

[[nodiscard]] inline Minute floor_to_minute(WallTime time) { return std::chrono::floor<std::chrono::minutes>(time); }

/// Limits `time` to the years 1970 to 2043, which a Decoder accepts.
[[nodiscard]] WallTime clamp_entry_time(WallTime time);

/// Of two copies of a record, the one with the lexicographically higher rank is kept.
using RecordRank = std::array<std::uint64_t, 4>;
[[nodiscard]] RecordRank compute_rank(const GatewayCopy& copy);
[[nodiscard]] RecordRank compute_rank(const ClientRecord& record);

/// Keeps the later time and the higher-ranked copy of each record. The account is that of the gateway's copy, but an
/// empty one replaces a name only with a final record. The order of merges affects only the choice between two names.
void merge_entry(LedgerEntry& target, const LedgerEntry& source);

/// Returns one merged entry for each connection, in key order.
[[nodiscard]] std::vector<LedgerEntry> merge_by_connection(const std::vector<LedgerEntry>& entries);

/// Records that `entry`, which has a gateway record, was the last of its minute.
inline void mark_minute_end(LedgerEntry& entry) { entry.gateway.value().timing = {CopyTiming::minute_end}; }

/// Records that the gateway of a `live` entry has stopped.
void mark_interrupted(LedgerEntry& entry);

}  // namespace vuora
