#pragma once

// Another gateway keeps a copy of each gateway's slots in memory. It is the only recent copy of a connection's counts
// if the host is lost together with both endpoints.

#include <map>
#include <mutex>
#include <unordered_map>

#include "core/ledger/ledger_entry.h"

namespace vuora {

/// Leaves a quarter of promise 4's 100 ms for the transfer.
inline constexpr Duration kMirrorUpdateInterval = 75ms;

struct MirrorUpdate {
  std::uint64_t source_id = 0;  // It differs on each start of the sender.
  std::vector<LedgerEntry> entries;
};

/// Selects the entries that a RecordMirror lacks. Not thread-safe.
class MirrorSource {
 public:
  explicit MirrorSource(std::uint64_t source_id) : source_id_(source_id) {}

  /// `slot_entries` has every used slot. Returns nothing if the mirror has no entry and needs none.
  [[nodiscard]] std::optional<MirrorUpdate> create_update(std::vector<LedgerEntry> slot_entries, Timestamp now);
  /// Makes the next update complete, for another mirror or after a failed transfer.
  void request_full_update() { full_update_time_ = Timestamp::min(); }

 private:
  std::uint64_t source_id_;
  std::unordered_map<ConnectionId, std::pair<WireBytes, std::uint64_t>> sent_versions_;  // Since the last full update.
  Timestamp full_update_time_ = Timestamp::min();
  Timestamp idle_time_ = Timestamp::min();
};

/// Holds the newest entries of other gateways' connections for as long as their updates continue. Thread-safe.
class RecordMirror {
 public:
  void apply_update(const MirrorUpdate& update, Timestamp now);
  /// Removes and returns the entries of each source whose last update is at least `timeout` old.
  [[nodiscard]] std::vector<LedgerEntry> take_orphaned_entries(Duration timeout, Timestamp now);

 private:
  struct MirroredConnection {
    LedgerEntry entry;
    std::optional<LedgerEntry> previous_minute_entry;  // The archive gets it up to 20 s after that minute.
    Timestamp update_time;
  };
  struct Source {
    std::map<ConnectionKey, MirroredConnection> connections;
    Timestamp update_time;
  };

  std::mutex mutex_;
  std::map<std::uint64_t, Source> sources_;
};

}  // namespace vuora
