#include "gateway/archive/ledger_service.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "core/ledger/ledger.h"
#include "gateway/archive/archive_list.h"
#include "gateway/archive/archive_retention.h"
#include "gateway/archive/backlog_time_file.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/ledger_clock.h"
#include "gateway/archive/pending_size_file.h"
#include "gateway/archive/session_events.h"
#include "gateway/archive/shared_archive.h"
#include "gateway/archive/shared_memory.h"
#include "gateway/archive/stall_monitor.h"
#include "gateway/archive/upload_progress_writer.h"
#include "gateway/archive/upload_requests.h"
#include "platform/io/clock.h"
#include "platform/io/periodic_task.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

/// How long a stop waits for the archive. Entries that it does not upload are in the log for the next start.
constexpr Duration kStopTimeout = 3s;
/// A requested upload is repeated, because the server may have had no free connection.
constexpr int kMaxUploadAttemptCount = 3;
constexpr Duration kUploadRetryDelay = 200ms;
constexpr Duration kUploadPollInterval = 100ms;
constexpr Duration kStateSaveInterval = 2s;
constexpr Duration kExpiredKeyCheckInterval = 1min;
constexpr Duration kHealthLogInterval = 5s;
/// A write that has been blocked for this long counts as a failure.
constexpr Duration kStorageStallTimeout = 10s;

/// Starts a thread that calls `run_step`, and then again at the time that it returned.
std::unique_ptr<PeriodicTask> start_periodic_thread(const std::string& name, const LedgerClock& clock,
                                                    std::function<Timestamp(LedgerTime)> run_step) {
  return std::make_unique<PeriodicTask>("ledger-" + name, [&clock, run_step = std::move(run_step)] {
    const Timestamp next_time = run_step(clock.read_time());
    return next_time - get_monotonic_time();
  });
}

void log_status_change(std::string_view resource, const ErrorStatus& previous, const ErrorStatus& current) {
  if (previous.current_error.empty() && !current.current_error.empty()) {
    spdlog::error("ledger {} is failing: {}", resource, current.current_error);
  } else if (!previous.current_error.empty() && current.current_error.empty()) {
    spdlog::info("ledger {} has recovered", resource);
  }
}

void report_stall(const StallMonitor& monitor, ErrorStatus& status) {
  const Duration duration = monitor.get_stall_duration();
  if (duration >= kStorageStallTimeout)
    status.current_error = fmt::format("a write has been blocked for {} s", duration / 1s);
}

std::vector<LedgerEntry> recover_backlog(const SharedMemory& memory) {
  try {
    return memory.read_backlog();
  } catch (const std::runtime_error& error) {
    spdlog::warn("the traffic of unsaved ledger entries will count in a later minute: {}", error.what());
    return {};
  }
}

}  // namespace

struct LedgerService::Components {
  explicit Components(LedgerServiceConfig service_config)
      : config(std::move(service_config)),
        memory(SharedMemory::open_for_writing(get_ledger_directory(config.data_directory),
                                              compute_slot_region_size(config.slot_count),
                                              fmt::format("{} {}", config.gateway_id, config.client_address))),
        clock(config.data_directory / "retention_clock.v1"),
        backlog_time_file(config.data_directory / "archive_backlog_time.v1", clock.read_time()),
        archive_list(config.data_directory, config.gateway_id, config.archive),
        runs(config.data_directory, config.gateway_id, clock.read_time().wall),
        storage(get_ledger_directory(config.data_directory)),
        recovered_backlog(recover_backlog(memory)),
        progress_writer(runs.get_local_run(), storage, shared_archive, archive_list, config.list_gateway_ids),
        ledger(
            {config.gateway_id, config.log_retention, generate_random<std::uint64_t>(),
             [this] { task_threads.at(LedgerTask::urgent)->request_iteration(); },
             config.archive_retention.value_or(0s), backlog_time_file.get_start_time(), config.copy_urgent_entries,
             std::bind_front(&Components::preserve_backlog, this), saved_pending_sizes},
            memory.get_region(), storage, [this] { return create_archive_handle(); }, clock.read_time()) {}

  [[nodiscard]] bool is_past_stop_deadline() const { return get_monotonic_time() >= stop_deadline.load(); }

  void check_stop_deadline() const {
    if (is_past_stop_deadline()) throw ArchiveError("archive: no answer before the gateway stopped");
  }

  [[nodiscard]] std::shared_ptr<Archive> create_archive_handle() {
    check_stop_deadline();
    return shared_archive.create_handle();
  }

  [[nodiscard]] std::shared_ptr<SqlArchive> connect_archive() const {
    const auto is_cancelled = [this] { return is_past_stop_deadline(); };
    check_stop_deadline();
    auto archive = std::make_shared<SqlArchive>(
        config.archive, SqlOptions{.is_writer = true, .is_cancelled = is_cancelled, .stall_monitor = &archive_monitor});
    archive_list.register_archive(*archive);
    return archive;
  }

  [[nodiscard]] std::shared_ptr<SqlArchive> connect_for_uploads() {
    std::shared_ptr<SqlArchive> archive = connect_archive();
    // Before this process's first upload, each epoch of this gateway in the archive is an earlier process's.
    if (!has_connected) end_abandoned_epochs(archive->get_connection(), config.gateway_id);
    has_connected = true;
    if (!archive->has_progress(config.gateway_id)) archive->add_unknown_gateways(config.list_gateway_ids());
    return archive;
  }

  std::uint64_t upload_requested_entries(const UploadRequests::SessionIds& session_ids) {
    const std::shared_ptr<Archive> handle = create_archive_handle();  // All steps then share one connection.
    ledger.upload_all_entries(session_ids, clock.read_time());
    shared_archive.run_operation([this](SqlArchive& archive) {
      archive_list.register_archive(archive, true);
      archive.write_receipt(config.gateway_id, ++last_receipt);
    });
    return last_receipt;
  }

  [[nodiscard]] Timestamp delete_expired_connections(ArchiveRetention& retention, LedgerTime now) const {
    try {
      return now.monotonic + retention.delete_expired_connections(*connect_archive(), now);
    } catch (const std::runtime_error& error) {
      spdlog::warn("cannot apply the archive's retention: {}", error.what());
    }
    return now.monotonic + ArchiveRetention::kMaxInterval;
  }

  void restore_expired_keys() const {
    try {
      ExpiredKeyMirror(config.data_directory)
          .restore_keys([this] { return connect_archive(); }, [this] { return is_past_stop_deadline(); });
    } catch (const std::runtime_error& error) {
      spdlog::debug("cannot restore the ids of expired connections: {}",
                    error.what());  // Other tasks report the cause.
    }
  }

  void preserve_backlog(std::vector<LedgerEntry> entries) const {
    entries.insert(entries.end(), recovered_backlog.begin(), recovered_backlog.end());
    try {
      memory.write_backlog(entries);
    } catch (const std::system_error& error) {
      spdlog::warn("cannot keep the unsaved ledger entries in shared memory: {}", error.what());
    }
  }

  Duration write_progress(bool is_stopping) {
    const Minute current_minute = ledger.get_current_minute();
    return progress_writer.write_progress(current_minute, get_health(get_monotonic_time()), is_stopping);
  }

  /// Saves what the next start needs besides the records.
  void save_state(LedgerTime now) {
    clock.save_time();
    try {
      if (std::exchange(has_saved_state, true)) memory.repair_link();  // The link is new at the first call.
      runs.save_changes();
      backlog_time_file.save_health(ledger.get_health(now.monotonic), now);
      if (WatermarkSizes sizes = ledger.get_pending_sizes(); sizes != saved_pending_sizes) {
        write_pending_sizes(get_ledger_directory(config.data_directory), sizes);
        saved_pending_sizes = std::move(sizes);
      }
    } catch (const std::system_error& error) {
      spdlog::debug("cannot save the ledger's state: {}", error.what());  // The log writer reports a failing disk.
    }
  }

  Timestamp run_task(LedgerTask task, LedgerTime now) {
    std::optional<StallMonitor::Call> call;
    if (task == LedgerTask::write_log) call.emplace(disk_monitor);
    if (task != LedgerTask::replicate) return ledger.run_task(task, now);
    const Timestamp request_time =
        upload_requests.serve_requests(std::bind_front(&Components::upload_requested_entries, this));
    return std::min(request_time, ledger.run_task(task, now));
  }

  [[nodiscard]] LedgerHealth get_health(Timestamp now) const {
    LedgerHealth health = ledger.get_health(now);
    report_stall(disk_monitor, health.disk);
    report_stall(archive_monitor, health.archive);
    return health;
  }

  void log_health_changes(Timestamp now) {
    const LedgerHealth previous = std::exchange(logged_health, get_health(now));
    log_status_change("disk", previous.disk, logged_health.disk);
    log_status_change("archive", previous.archive, logged_health.archive);
    if (logged_health.torn_segment_count > previous.torn_segment_count ||
        logged_health.corrupt_segment_count > previous.corrupt_segment_count) {
      spdlog::warn("ledger log has {} torn and {} corrupt files; their intact entries are kept",
                   logged_health.torn_segment_count, logged_health.corrupt_segment_count);
    }
  }

  LedgerServiceConfig config;
  SharedMemory memory;
  LedgerClock clock;
  BacklogTimeFile backlog_time_file;
  mutable ArchiveList archive_list;
  GatewayRunList runs;
  bool has_saved_state = false;
  FileStorage storage;
  std::atomic<Timestamp> stop_deadline = kNever;
  StallMonitor disk_monitor;
  mutable StallMonitor archive_monitor;
  SharedArchive shared_archive{[this] { return connect_for_uploads(); }, [this] { return is_past_stop_deadline(); }};
  bool has_connected = false;
  UploadRequests upload_requests;
  std::uint64_t last_receipt = runs.get_local_run().run_number;
  std::vector<LedgerEntry> recovered_backlog;  // Until `ledger` has queued it.
  UploadProgressWriter progress_writer;
  WatermarkSizes saved_pending_sizes = read_pending_sizes(get_ledger_directory(config.data_directory));
  Ledger ledger;
  LedgerHealth logged_health;
  std::map<LedgerTask, std::unique_ptr<PeriodicTask>> task_threads;
  std::unique_ptr<PeriodicTask> health_thread;
  std::unique_ptr<PeriodicTask> expiry_thread;
  std::unique_ptr<PeriodicTask> clock_thread;
  std::unique_ptr<PeriodicTask> progress_thread;
  std::unique_ptr<PeriodicTask> mirror_thread;
};

LedgerService::LedgerService(const LedgerServiceConfig& config) : components_(std::make_unique<Components>(config)) {
  SharedMemory::remove_stale_files();
  Components& components = *components_;
  components.ledger.import_entries(std::exchange(components.recovered_backlog, {}), get_monotonic_time());
  components.ledger.import_entries(components.memory.read_orphaned_entries(), get_monotonic_time());
  for (const LedgerTask task : kEnumValues<LedgerTask>) {
    components.task_threads[task] =
        start_periodic_thread(std::string(get_enum_name(task)), components.clock,
                              [&components, task](LedgerTime now) { return components.run_task(task, now); });
  }
  components.health_thread = start_periodic_thread("health", components.clock, [&components](LedgerTime now) {
    components.log_health_changes(now.monotonic);
    return now.monotonic + kHealthLogInterval;
  });
  components.clock_thread = start_periodic_thread("clock", components.clock, [&components](LedgerTime now) {
    components.save_state(now);
    return now.monotonic + kStateSaveInterval;
  });
  components.progress_thread =
      std::make_unique<PeriodicTask>("ledger-progress", [&components] { return components.write_progress(false); });
  components.mirror_thread = std::make_unique<PeriodicTask>("ledger-mirror", [&components] {
    components.restore_expired_keys();
    return kExpiredKeyCheckInterval;
  });
  if (!config.archive_retention) return;
  components.expiry_thread = start_periodic_thread(
      "expiry", components.clock, [&components, retention = ArchiveRetention(config)](LedgerTime now) mutable {
        return components.delete_expired_connections(retention, now);
      });
}

LedgerService::~LedgerService() {
  components_->health_thread = {};
  for (const LedgerTask task : kEnumValues<LedgerTask>) {
    components_->task_threads[task] = {};
    components_->ledger.flush_task(task, components_->clock.read_time());
    // The archive stays in use for as long as the disk is blocked.
    if (task == LedgerTask::write_log) components_->stop_deadline = get_monotonic_time() + kStopTimeout;
  }
  components_->progress_thread = {};
  components_->write_progress(true);
  components_->clock_thread = {};
  components_->save_state(components_->clock.read_time());
  components_->log_health_changes(get_monotonic_time());
  // Otherwise the slots hold the only copy of some records, which the next start recovers.
  if (components_->logged_health.unsaved_entry_count == 0) components_->memory.remove_file();
}

LedgerSink& LedgerService::get_sink() { return components_->ledger.get_sink(); }

bool LedgerService::store_peer_entries(std::vector<LedgerEntry> entries) {
  return components_->ledger.store_peer_entries(std::move(entries), get_monotonic_time());
}

void LedgerService::store_mirror_update(MirrorUpdate update) {
  components_->ledger.store_mirror_update(std::move(update), get_monotonic_time());
}

void LedgerService::handle_mirror_interruption() { components_->ledger.handle_mirror_interruption(); }

std::vector<LedgerEntry> LedgerService::read_slot_entries(SlotStamps& stamps) const {
  return components_->ledger.read_slot_entries(stamps);
}

LedgerTotals LedgerService::get_totals() const { return components_->ledger.get_totals(); }

LedgerHealth LedgerService::get_health() const { return components_->get_health(get_monotonic_time()); }

std::vector<GatewayRun> LedgerService::list_runs() const { return components_->runs.list_runs(); }

GatewayRun LedgerService::get_local_run() const { return components_->runs.get_local_run(); }

void LedgerService::add_peer_run(GatewayRun run) {
  components_->runs.add_run(run);
  components_->clock_thread->request_iteration();
}

std::uint64_t LedgerService::upload_entries(std::optional<SessionId> session_id, Duration timeout,
                                            const std::function<bool()>& is_cancelled) {
  const Timestamp deadline = get_monotonic_time() + timeout;
  for (int attempt_count = 1;; ++attempt_count) {
    const std::shared_future<std::uint64_t> receipt = components_->upload_requests.add_request(session_id);
    components_->task_threads.at(LedgerTask::replicate)->request_iteration();
    while (receipt.wait_for(kUploadPollInterval) != std::future_status::ready) {
      if (is_cancelled()) throw std::runtime_error("it is stopping");
      if (get_monotonic_time() < deadline) continue;
      throw std::runtime_error(fmt::format("its upload has not finished within {} s, and {} bytes of its log remain",
                                           to_seconds(timeout), get_health().archive_backlog_bytes));
    }
    try {
      return receipt.get();
    } catch (const std::runtime_error&) {
      if (attempt_count == kMaxUploadAttemptCount || get_monotonic_time() + (2 * kUploadRetryDelay) > deadline) throw;
    }
    std::this_thread::sleep_for(kUploadRetryDelay);
  }
}

void release_shared_memory(const std::filesystem::path& data_directory) {
  SharedMemory::remove_stale_files();
  const std::filesystem::path directory = get_ledger_directory(data_directory);
  if (const auto memory = SharedMemory::open_for_reading(directory); !memory || memory->has_running_writer()) return;
  const SharedMemory memory = SharedMemory::open_for_writing(directory, compute_slot_region_size(0));
  FileStorage storage(directory);
  const LedgerTime now{get_monotonic_time(), get_wall_time()};
  Ledger ledger({.seed = generate_random<std::uint64_t>()}, memory.get_region(), storage, {}, now);
  ledger.import_entries(recover_backlog(memory), now.monotonic);
  ledger.flush_task(LedgerTask::write_log, now);
  const LedgerHealth health = ledger.get_health(now.monotonic);
  if (health.unsaved_entry_count > 0) throw StorageError(health.disk.current_error);
  memory.remove_file();
}

}  // namespace vuora
