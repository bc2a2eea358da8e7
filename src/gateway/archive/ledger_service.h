#pragma once

#include <filesystem>
#include <set>

#include "core/ledger/connection_history.h"
#include "core/ledger/ledger_config.h"
#include "core/ledger/ledger_health.h"
#include "core/ledger/ledger_sink.h"
#include "core/ledger/record_mirror.h"
#include "gateway/archive/gateway_run_list.h"

namespace vuora {

struct LedgerServiceConfig {
  GatewayId gateway_id = 0;
  std::size_t slot_count = 0;            // The limit on connections.
  std::filesystem::path data_directory;  // The ledger creates and locks its subdirectory `ledger`.
  /// The path of an SQLite file, or a postgresql:// URI without a password.
  std::string archive;
  Duration log_retention = LedgerConfig{}.log_retention;
  /// Bounds the archive's size: the gateway deletes connections that ended this long ago. Off by default, because
  /// deleted history cannot settle a dispute. Set it when policy limits retention. See journal/ledger-storage.md.
  std::optional<Duration> archive_retention;
  std::string client_address;  // As advertised. It distinguishes gateways of different fleets on one host.
  decltype(LedgerConfig::copy_urgent_entries) copy_urgent_entries = LedgerConfig{}.copy_urgent_entries;
  /// Returns the gateways that may hold records. It may block, and must not throw.
  std::function<std::set<GatewayId>()> list_gateway_ids = [] { return std::set<GatewayId>(); };
};

/// A gateway's ledger on shared memory, log files and an SQL archive, with its background threads. Thread-safe.
class LedgerService {
 public:
  /// Recovers the records of a crashed predecessor. Does not wait for the archive.
  /// Throws if `config` is invalid, or if the data directory cannot be created or is in use.
  explicit LedgerService(const LedgerServiceConfig& config);
  /// Writes the log, and makes one attempt to upload it. Every LedgerSlot must be destroyed first.
  ~LedgerService();

  [[nodiscard]] LedgerSink& get_sink();
  /// These four are as in Ledger.
  [[nodiscard]] bool store_peer_entries(std::vector<LedgerEntry> entries);
  void store_mirror_update(MirrorUpdate update);
  void handle_mirror_interruption();
  [[nodiscard]] std::vector<LedgerEntry> read_slot_entries(SlotStamps& stamps) const;
  /// Returns the current sum over the connections that this process opened. Performs no I/O, nor does get_health.
  [[nodiscard]] LedgerTotals get_totals() const;
  [[nodiscard]] LedgerHealth get_health() const;

  /// See GatewayRunList. None of these performs I/O.
  [[nodiscard]] std::vector<GatewayRun> list_runs() const;
  [[nodiscard]] GatewayRun get_local_run() const;
  void add_peer_run(GatewayRun run);

  /// Returns once the archive has all that this gateway holds of `session_id`, or of every session. The archive then
  /// has the returned receipt, or a higher one. Throws std::runtime_error if that fails or takes `timeout`.
  [[nodiscard]] std::uint64_t upload_entries(
      std::optional<SessionId> session_id, Duration timeout,
      const std::function<bool()>& is_cancelled = [] { return false; });

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

/// Moves the records in a killed gateway's shared memory to its log, and deletes the shared memory.
/// Does nothing if there is none, or if the gateway is running.
void release_shared_memory(const std::filesystem::path& data_directory);

}  // namespace vuora
