#pragma once

#include <set>

#include "core/ledger/archive.h"
#include "core/ledger/ledger_config.h"
#include "core/ledger/ledger_health.h"
#include "core/ledger/ledger_sink.h"
#include "core/ledger/log_storage.h"
#include "core/ledger/record_mirror.h"

namespace vuora {

/// The ledger's background work, divided by what it can block on:
///   collect    copies records from the slots and the mirror to the backlog; never blocks
///   write_log  moves the backlog to the log; blocks on the disk
///   bypass     moves the backlog to the archive while the disk is slow or failing; blocks on the archive
///   replicate  makes the log and the archive complete from each other; blocks on both
///   urgent     copies the records that no endpoint holds from the slots to the archive; blocks on the archive
VUORA_ENUM(LedgerTask, collect, write_log, bypass, replicate, urgent);

/// Returns the size of the memory region for `slot_count` connections.
[[nodiscard]] std::size_t compute_slot_region_size(std::size_t slot_count);

/// One gateway's ledger. Sans-I/O. Different tasks may run on different threads, and the getters on any thread.
class Ledger {
 public:
  /// `slot_region` is 8-byte aligned, and is either zeroed or left by an earlier Ledger, whose records are recovered.
  Ledger(const LedgerConfig& config, MutableByteView slot_region, LogStorage& storage, ArchiveConnector connect_archive,
         LedgerTime now);
  /// Writes nothing, so destruction without flush_task is a crash. Every LedgerSlot must be destroyed first.
  ~Ledger();

  [[nodiscard]] LedgerSink& get_sink();
  /// Queues the entries of a predecessor that are not in `slot_region`.
  void import_entries(std::vector<LedgerEntry> entries, Timestamp now);
  /// Queues what another gateway's `copy_urgent_entries` has sent. Returns false if the backlog is full.
  [[nodiscard]] bool store_peer_entries(std::vector<LedgerEntry> entries, Timestamp now);
  /// Keeps another gateway's entries in memory, and queues them if its updates stop.
  void store_mirror_update(MirrorUpdate update, Timestamp now);
  /// Replaces the `interrupted` entries that this gateway's mirror logs after its updates have stopped.
  void handle_mirror_interruption();
  /// See SlotReader.
  [[nodiscard]] std::vector<LedgerEntry> read_slot_entries(SlotStamps& stamps) const;

  /// Returns when to run `task` again. An early call is harmless. Failures are reported by get_health, and retried.
  Timestamp run_task(LedgerTask task, LedgerTime now);
  /// Runs `task` without waiting for its timers. An orderly stop flushes every task, in enumeration order.
  void flush_task(LedgerTask task, LedgerTime now);

  /// Uploads all that the archive lacks, with the current counts of the open connections, or only of those that belong
  /// to `session_ids`. Call it in place of LedgerTask::replicate. Throws ArchiveError or StorageError.
  void upload_all_entries(const std::optional<std::set<SessionId>>& session_ids, LedgerTime now);

  /// The same for every task, for a driver with one thread.
  Timestamp run_tasks(LedgerTime now);
  void flush_tasks(LedgerTime now);

  /// Every entry of the earlier minutes has been queued.
  [[nodiscard]] Minute get_current_minute() const;
  /// Returns the current sum over the connections that this instance opened.
  [[nodiscard]] LedgerTotals get_totals() const;
  /// Returns the durable size of each log segment that the archive is not known to hold.
  [[nodiscard]] WatermarkSizes get_pending_sizes() const;
  [[nodiscard]] LedgerHealth get_health(Timestamp now) const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace vuora
