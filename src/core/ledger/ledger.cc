#include "core/ledger/ledger.h"

#include "core/ledger/archive_synchronizer.h"
#include "core/ledger/disk_bypass.h"
#include "core/ledger/log_writer.h"
#include "core/ledger/slot_collector.h"
#include "core/ledger/urgent_uploader.h"

namespace vuora {
namespace {

/// These tasks poll, so that a sending thread never makes a system call to wake one.
constexpr Duration kLogPollInterval = 100ms;
constexpr Duration kArchivePollInterval = 500ms;
constexpr Duration kDiskRetryInterval = 1s;
/// Longer than a sync on a busy, healthy disk.
constexpr Duration kBypassAge = 2s;
constexpr Duration kBypassPollInterval = 200ms;
/// A gateway without a mirror update for this long may have lost its host.
constexpr Duration kMirrorTimeout = 2s;
/// The same during an orderly stop, after which a running gateway chooses another mirror.
constexpr Duration kMirrorTimeoutAtStop = 3 * kMirrorUpdateInterval;

bool is_invalid_peer_entry(const LedgerEntry& entry) {
  return !entry.gateway || entry.account.size() > kMaxAccountSize;
}

}  // namespace

struct Ledger::Components {
  Components(const LedgerConfig& config, MutableByteView slot_region, LogStorage& storage,
             ArchiveConnector connect_archive, LedgerTime now)
      : gateway_id(config.gateway_id),
        connector(connect_archive),
        collector(slot_region, backlog, config, now),
        history(storage, config.seed, config.pending_sizes),
        writer(storage, history, backlog),
        bypass(config.gateway_id, backlog, history, connect_archive),
        urgent_uploader(config, collector, connect_archive),
        synchronizer(config, storage, history, std::move(connect_archive), now.monotonic) {}

  void queue_orphaned_entries(Duration timeout, Timestamp now) {
    backlog.append_batch(BatchKind::handover, mirror.take_orphaned_entries(timeout, now), now);
  }

  GatewayId gateway_id;
  ArchiveConnector connector;
  EntryBacklog backlog;
  RecordMirror mirror;
  SlotCollector collector;
  HistoryLog history;
  LogWriter writer;
  DiskBypass bypass;
  UrgentUploader urgent_uploader;
  ArchiveSynchronizer synchronizer;
  std::atomic<bool> has_disk_failed = false;
};

std::size_t compute_slot_region_size(std::size_t slot_count) { return SlotTable::compute_region_size(slot_count); }

Ledger::Ledger(const LedgerConfig& config, MutableByteView slot_region, LogStorage& storage,
               ArchiveConnector connect_archive, LedgerTime now)
    : components_(std::make_unique<Components>(config, slot_region, storage, std::move(connect_archive), now)) {}

Ledger::~Ledger() = default;

LedgerSink& Ledger::get_sink() { return components_->collector; }

void Ledger::import_entries(std::vector<LedgerEntry> entries, Timestamp now) {
  components_->backlog.append_batch(BatchKind::closed, std::move(entries), now);
}

bool Ledger::store_peer_entries(std::vector<LedgerEntry> entries, Timestamp now) {
  for (const LedgerEntry& entry : entries) {
    if (!entry.gateway && entry.client) components_->collector.add_returned_record(*entry.client);
  }
  std::erase_if(entries, is_invalid_peer_entry);
  // Snapshots of open connections must not take the room that is reserved for handovers.
  const bool is_snapshot = std::ranges::all_of(
      entries, [](const LedgerEntry& entry) { return entry.gateway.value().origin == RecordOrigin::live; });
  const BatchKind kind = is_snapshot ? BatchKind::opened : BatchKind::handover;
  return components_->backlog.append_batch(kind, std::move(entries), now).has_value();
}

void Ledger::store_mirror_update(MirrorUpdate update, Timestamp now) {
  std::erase_if(update.entries, is_invalid_peer_entry);
  components_->mirror.apply_update(update, now);
}

void Ledger::handle_mirror_interruption() { components_->collector.request_fresh_entries(); }

std::vector<LedgerEntry> Ledger::read_slot_entries(SlotStamps& stamps) const {
  return components_->collector.read_slot_entries(stamps);
}

Timestamp Ledger::run_task(LedgerTask task, LedgerTime now) {
  switch (task) {
    case LedgerTask::collect:
      components_->collector.collect_records(now, false);
      components_->queue_orphaned_entries(kMirrorTimeout, now.monotonic);
      return now.monotonic + kLogPollInterval;
    case LedgerTask::write_log:
      components_->has_disk_failed = !components_->writer.write_pending(now);
      return now.monotonic + (components_->has_disk_failed ? kDiskRetryInterval : kLogPollInterval);
    case LedgerTask::bypass:
      // After a failed write, the archive is the only storage, and endpoints are waiting for their receipts.
      return now.monotonic + (components_->bypass.upload_backlog(components_->has_disk_failed ? 0s : kBypassAge, now)
                                  ? kBypassPollInterval
                                  : kBypassAge);
    case LedgerTask::replicate:
      return std::min(components_->synchronizer.run_due_round(now), now.monotonic + kArchivePollInterval);
    case LedgerTask::urgent:
      return components_->urgent_uploader.upload_entries(now.monotonic);
  }
  return kNever;
}

void Ledger::flush_task(LedgerTask task, LedgerTime now) {
  switch (task) {
    case LedgerTask::collect:
      components_->collector.collect_records(now, true);
      components_->queue_orphaned_entries(kMirrorTimeoutAtStop, now.monotonic);
      break;
    case LedgerTask::write_log:
      components_->writer.write_pending(now);
      break;
    case LedgerTask::bypass:
      components_->bypass.upload_backlog(Duration::min(), now);
      break;
    case LedgerTask::replicate:
      components_->synchronizer.flush_uploads(now);
      break;
    case LedgerTask::urgent:
      break;
  }
}

void Ledger::upload_all_entries(const std::optional<std::set<SessionId>>& session_ids, LedgerTime now) {
  if (!components_->writer.has_recovered_log()) {
    const std::string error = get_health(now.monotonic).disk.current_error;
    throw StorageError(error.empty() ? "the log is still being read" : error);
  }
  // A record moves from its slot to the backlog and then to the log, so none is missed in this order.
  SlotStamps stamps;
  std::vector<LedgerEntry> entries = read_slot_entries(stamps);
  for (const EntryBatch& batch : components_->backlog.get_unlogged_batches())
    entries.insert(entries.end(), batch.entries->begin(), batch.entries->end());
  std::erase_if(entries,
                [&](const LedgerEntry& entry) { return session_ids && !session_ids->contains(entry.get_key().first); });
  components_->synchronizer.upload_log(now);
  if (!entries.empty()) components_->connector()->write_batch(components_->gateway_id, entries, {});
}

Timestamp Ledger::run_tasks(LedgerTime now) {
  Timestamp next_time = kNever;
  for (const LedgerTask task : kEnumValues<LedgerTask>) next_time = std::min(next_time, run_task(task, now));
  return next_time;
}

void Ledger::flush_tasks(LedgerTime now) {
  for (const LedgerTask task : kEnumValues<LedgerTask>) flush_task(task, now);
}

Minute Ledger::get_current_minute() const { return components_->collector.get_minute(); }

LedgerTotals Ledger::get_totals() const { return components_->collector.get_totals(); }

WatermarkSizes Ledger::get_pending_sizes() const { return components_->synchronizer.get_pending_sizes(); }

LedgerHealth Ledger::get_health(Timestamp now) const {
  LedgerHealth health;
  components_->backlog.collect_health(health, now);
  components_->collector.collect_health(health);
  components_->history.collect_health(health);
  components_->writer.collect_health(health);
  components_->bypass.collect_health(health);
  components_->synchronizer.collect_health(health, now);
  return health;
}

}  // namespace vuora
