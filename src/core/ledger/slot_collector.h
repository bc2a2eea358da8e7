#pragma once

#include <map>
#include <set>

#include "core/ledger/entry_backlog.h"
#include "core/ledger/ledger_config.h"
#include "core/ledger/ledger_sink.h"
#include "core/ledger/process_totals.h"
#include "core/ledger/record_mirror.h"
#include "core/ledger/slot_table.h"

namespace vuora {

/// Allocates slots to sending threads, and copies their records to the backlog. Thread-safe.
class SlotCollector final : public LedgerSink {
 public:
  /// A move hands over about 3 records, and a search for a gateway one for each candidate. The limit keeps a session's
  /// endpoints from filling the disks with invented connections.
  static constexpr std::size_t kMaxHandoverRecordsPerMinute = 512;

  /// Queues the records that a crashed predecessor left in `region`.
  SlotCollector(MutableByteView region, EntryBacklog& backlog, const LedgerConfig& config, LedgerTime now);

  [[nodiscard]] std::unique_ptr<LedgerSlot> open_slot(const ConnectionIdentity& identity,
                                                      std::string_view account) override;
  [[nodiscard]] std::optional<std::uint64_t> store_handover(std::span<const GatewayRecord> gateway_records,
                                                            std::span<const ClientRecord> client_records,
                                                            std::string_view account) override;
  [[nodiscard]] bool is_durable(std::uint64_t ticket) const override { return backlog_.is_saved(ticket); }

  /// Queues closed records and the snapshots that are due, and frees the slots whose records are saved.
  void collect_records(LedgerTime now, bool forces_snapshot);

  /// Queues another entry of each open connection, with a version that outranks every copy made so far.
  void request_fresh_entries() { needs_fresh_entries_ = true; }

  /// Returns the entries of the slots that have requested an upload since the last call.
  [[nodiscard]] std::vector<LedgerEntry> take_urgent_entries();
  /// See SlotReader.
  [[nodiscard]] std::vector<LedgerEntry> read_slot_entries(SlotStamps& stamps) const;

  [[nodiscard]] Minute get_minute() const { return table_.get_minute(); }
  [[nodiscard]] LedgerTotals get_totals() const;
  /// Corrects get_totals with a record that was handed over to another gateway.
  void add_returned_record(const ClientRecord& record);
  void collect_health(LedgerHealth& health) const;

 private:
  /// A `retired` slot keeps its records until they are saved, so that they survive a crash meanwhile.
  enum class SlotState : std::uint8_t { free, open, closed, retired };
  class SlotHandle;
  struct RetiredSlots {
    std::uint64_t batch_sequence = 0;
    std::vector<std::size_t> indexes;
  };
  /// Raises the version of a slot's `live` entries for as long as they have `sent_size`, which ranks before it.
  struct VersionOffset {
    WireBytes sent_size;
    std::uint64_t amount = 0;
  };

  void retire_closed_slots(Timestamp now);
  /// Adds each handed-over client record to the totals of the gateway that had its connection.
  void distribute_client_records();
  /// Copies `entry` to another host unless its client has survived to hand the connection over.
  void copy_abandoned_entry(const LedgerEntry& entry);
  void free_saved_slots();
  void start_minute(Minute minute);
  /// Queues a first entry of each new connection, without which the archive would call its account's total complete,
  /// and another after its activation, which is a session's event.
  void announce_opened_slots(Timestamp now);
  void queue_fresh_entries(Timestamp now);
  /// Returns false if the session has exceeded its limit.
  [[nodiscard]] bool charge_handover(SessionId session_id, std::size_t record_count);
  [[nodiscard]] std::vector<LedgerEntry> read_unretired_entries() const;
  [[nodiscard]] LedgerEntry read_live_entry(std::size_t index) const;
  /// Does nothing if the slot is free.
  void append_slot_entry(std::size_t index, std::vector<LedgerEntry>& entries) const;
  [[nodiscard]] std::size_t count_used_slots() const;

  GatewayId gateway_id_;
  SlotTable table_;
  EntryBacklog& backlog_;
  std::vector<std::atomic<SlotState>> states_;
  std::vector<std::atomic<bool>> is_upload_requested_;
  std::atomic<bool> has_upload_request_ = false;
  std::atomic<bool> needs_fresh_entries_ = false;
  std::function<void()> handle_upload_request_;
  decltype(LedgerConfig::copy_urgent_entries) copy_entries_;
  BacklogPreserver preserve_backlog_;
  std::atomic<Timestamp> collect_time_;

  mutable std::mutex sink_mutex_;  // Sending threads take this lock, but never `collect_mutex_`.
  std::vector<std::size_t> free_indexes_;
  std::map<SessionId, std::size_t> handover_record_counts_;  // In this minute.
  std::set<ConnectionId> handed_over_ids_;                   // By their clients, in this minute.
  std::vector<ClientRecord> handed_over_records_;            // Since the last collect_records.
  std::atomic<std::uint64_t> refused_handover_count_ = 0;

  mutable std::mutex collect_mutex_;
  std::deque<RetiredSlots> retired_slots_;
  std::vector<std::optional<std::pair<Epoch, ActivationSummary>>> announced_activations_;
  std::vector<VersionOffset> version_offsets_;
  ProcessTotals totals_{0};
  Timestamp next_snapshot_time_;
  Timestamp next_refresh_time_ = Timestamp::min();
};

}  // namespace vuora
