#pragma once

// Another gateway keeps a copy of each gateway's slots in memory. It is the only recent copy of a connection's counts
// if the host is lost together with both endpoints.

#include <functional>
#include <map>
#include <mutex>

#include "core/ledger/ledger_entry.h"

namespace vuora {

/// Leaves a quarter of promise 4's 100 ms for the transfer.
inline constexpr Duration kMirrorUpdateInterval = 75ms;

struct MirrorUpdate {
  std::uint64_t source_id = 0;  // It differs on each start of the sender.
  std::vector<LedgerEntry> entries;
};

/// What a reader last saw of each slot. If it is empty, the reader has seen none.
using SlotStamps = std::vector<std::uint64_t>;
/// Returns the entries of the used slots that have changed since `stamps`, and updates those.
using SlotReader = std::function<std::vector<LedgerEntry>(SlotStamps& stamps)>;

/// Selects the entries that a RecordMirror lacks. Not thread-safe.
class MirrorSource {
 public:
  explicit MirrorSource(std::uint64_t source_id) : source_id_(source_id) {}

  /// Returns nothing if the mirror has no entry and needs none.
  [[nodiscard]] std::optional<MirrorUpdate> create_update(const SlotReader& read_changed_entries, Timestamp now);
  /// Makes the next update complete, for another mirror or after a failed transfer.
  void request_full_update() { full_update_time_ = Timestamp::min(); }

 private:
  std::uint64_t source_id_;
  SlotStamps stamps_;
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
    Timestamp cleanup_time = Timestamp::min();
  };

  std::mutex mutex_;
  std::map<std::uint64_t, Source> sources_;
};

}  // namespace vuora
