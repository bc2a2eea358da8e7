#include "core/ledger/slot_collector.h"

#include "core/base/invariant.h"
#include "core/base/prefetch.h"

namespace vuora {
namespace {

/// The desktops' checkpoints bound what a power loss can lose to 100 ms. These snapshots bound it for a session whose
/// desktop fails with the gateway.
constexpr Duration kOpenSnapshotInterval = 1s;
constexpr std::size_t kCorrectableEntriesPerSlot = 2;
/// Bounds the growth of the log while mirrors keep failing.
constexpr Duration kMinEntryRefreshInterval = 5s;

}  // namespace

class SlotCollector::SlotHandle final : public LedgerSlot {
 public:
  SlotHandle(SlotCollector& collector, std::size_t index)
      : slot_(collector.table_.get_slots()[index]),
        state_(collector.states_[index]),
        collector_(collector),
        index_(index) {
    state_ = SlotState::open;
  }
  SlotHandle(const SlotHandle&) = delete;
  SlotHandle& operator=(const SlotHandle&) = delete;
  ~SlotHandle() override { state_ = SlotState::closed; }

  void write_intent(Traffic traffic) override { slot_.write_intent(traffic); }
  void write_gateway_record(const GatewayRecord& record) override {
    VUORA_CHECK_INVARIANT(record.transport.sent.wire_bytes >= sent_size_);
    VUORA_CHECK_INVARIANT(!record.transport.unreported.value ||
                          record.transport.sent ==
                              record.transport.confirmed.covered + *record.transport.unreported.value);
    sent_size_ = record.transport.sent.wire_bytes;
    slot_.write_gateway_record(record);
  }
  void write_client_record(const ClientRecord& record) override {
    const RecordRank rank = compute_rank(record);
    if (rank < client_rank_) return;
    client_rank_ = rank;
    slot_.write_client_record(record);
  }
  void write_account(std::string_view account) override { slot_.write_account(account); }
  void request_upload() override {
    collector_.is_upload_requested_[index_] = true;
    if (!collector_.has_upload_request_.exchange(true)) collector_.handle_upload_request_();
  }
  void list_hot_memory(PrefetchList& list) const override {
    list.add_object(*this);
    slot_.list_hot_memory(list);
  }

 private:
  SharedSlot& slot_;
  std::atomic<SlotState>& state_;
  SlotCollector& collector_;
  std::size_t index_;
  WireBytes sent_size_;
  RecordRank client_rank_{};
};

SlotCollector::SlotCollector(MutableByteView region, EntryBacklog& backlog, const LedgerConfig& config, LedgerTime now)
    : gateway_id_(config.gateway_id),
      table_(region),
      backlog_(backlog),
      states_(table_.get_slots().size()),
      is_upload_requested_(states_.size()),
      handle_upload_request_(config.wake_urgent_task),
      copy_entries_(config.copy_urgent_entries),
      preserve_backlog_(config.preserve_backlog),
      collect_time_(now.monotonic),
      announced_activations_(states_.size()),
      version_offsets_(states_.size()),
      next_snapshot_time_(now.monotonic) {
  free_indexes_.reserve(states_.size());
  for (std::size_t index = states_.size(); index-- > 0;) {
    if (table_.get_slots()[index].read_entry({}, RecordOrigin::final)) {
      states_[index] = SlotState::closed;
    } else {
      free_indexes_.push_back(index);
    }
  }
  retire_closed_slots(now.monotonic);
  totals_ = ProcessTotals(kCorrectableEntriesPerSlot * states_.size());  // Without the predecessor's records.
  start_minute(floor_to_minute(now.wall));
}

std::unique_ptr<LedgerSlot> SlotCollector::open_slot(const ConnectionIdentity& identity, std::string_view account) {
  std::unique_lock lock(sink_mutex_);
  if (free_indexes_.empty()) return nullptr;
  const std::size_t index = free_indexes_.back();
  free_indexes_.pop_back();
  lock.unlock();
  VUORA_CHECK_INVARIANT(states_[index] == SlotState::free);
  SharedSlot& slot = table_.get_slots()[index];
  slot.open_slot(identity, account);
  return std::make_unique<SlotHandle>(*this, index);
}

std::optional<std::uint64_t> SlotCollector::store_handover(std::span<const GatewayRecord> gateway_records,
                                                           std::span<const ClientRecord> client_records,
                                                           std::string_view account) {
  const LedgerEntry empty_entry{.time = table_.get_minute(), .account = std::string(account)};
  std::vector<LedgerEntry> entries;
  entries.reserve(gateway_records.size() + client_records.size());
  for (const GatewayRecord& record : gateway_records) {
    entries.emplace_back(empty_entry).gateway = GatewayCopy{.record = record, .origin = RecordOrigin::handover};
  }
  for (const ClientRecord& record : client_records) entries.emplace_back(empty_entry).client = record;
  const bool is_within_limit =
      entries.empty() || charge_handover(entries.front().get_identity().session_id, entries.size());
  const auto ticket =
      is_within_limit ? backlog_.append_batch(BatchKind::handover, std::move(entries), collect_time_) : std::nullopt;
  if (!ticket) ++refused_handover_count_;
  const std::scoped_lock lock(sink_mutex_);
  for (const ClientRecord& record : client_records) {
    if (ticket) handed_over_ids_.insert(record.identity.connection_id);
    if (ticket) handed_over_records_.push_back(record);
  }
  return ticket;
}

bool SlotCollector::charge_handover(SessionId session_id, std::size_t record_count) {
  const std::scoped_lock lock(sink_mutex_);
  return (handover_record_counts_[session_id] += record_count) <= kMaxHandoverRecordsPerMinute;
}

void SlotCollector::collect_records(LedgerTime now, bool forces_snapshot) {
  const std::scoped_lock lock(collect_mutex_);
  collect_time_ = now.monotonic;
  free_saved_slots();
  retire_closed_slots(now.monotonic);
  distribute_client_records();
  if (floor_to_minute(now.wall) != table_.get_minute()) {
    std::vector<LedgerEntry> entries = read_unretired_entries();
    std::ranges::for_each(entries, mark_minute_end);
    if (!backlog_.append_batch(BatchKind::minute, entries, now.monotonic)) copy_entries_(entries);
    start_minute(floor_to_minute(now.wall));
    const std::scoped_lock sink_lock(sink_mutex_);
    handover_record_counts_.clear();
    handed_over_ids_.clear();
  }
  queue_fresh_entries(now.monotonic);
  if (forces_snapshot || now.monotonic >= next_snapshot_time_) {
    announce_opened_slots(now.monotonic);
    backlog_.set_open_snapshot(read_unretired_entries());
    next_snapshot_time_ = now.monotonic + kOpenSnapshotInterval;
  }
}

void SlotCollector::retire_closed_slots(Timestamp now) {
  RetiredSlots retired;
  std::vector<LedgerEntry> entries;
  for (std::size_t index = 0; index < states_.size(); ++index) {
    if (states_[index] != SlotState::closed) continue;
    states_[index] = SlotState::retired;
    retired.indexes.push_back(index);
    entries.push_back(table_.get_slots()[index].read_entry(table_.get_minute(), RecordOrigin::final).value());
    totals_.add_closed_entry(entries.back());
    copy_abandoned_entry(entries.back());
  }
  if (entries.empty()) return;
  retired.batch_sequence = backlog_.append_batch(BatchKind::closed, std::move(entries), now).value();
  retired_slots_.push_back(std::move(retired));
}

void SlotCollector::copy_abandoned_entry(const LedgerEntry& entry) {
  std::unique_lock lock(sink_mutex_);
  if (entry.get_identity().epoch == 0 || handed_over_ids_.contains(entry.get_identity().connection_id)) return;
  lock.unlock();
  copy_entries_({entry});
}

void SlotCollector::start_minute(Minute minute) {
  std::vector<LedgerEntry> entries;
  for (const EntryBatch& batch : backlog_.get_unsaved_batches()) {
    entries.insert(entries.end(), batch.entries->begin(), batch.entries->end());
  }
  preserve_backlog_(std::move(entries));
  table_.set_minute(minute);
}

void SlotCollector::free_saved_slots() {
  while (!retired_slots_.empty() && backlog_.is_saved(retired_slots_.front().batch_sequence)) {
    for (const std::size_t index : retired_slots_.front().indexes) {
      VUORA_CHECK_INVARIANT(states_[index] == SlotState::retired);
      table_.get_slots()[index].release_slot();
      announced_activations_[index].reset();
      version_offsets_[index] = {};
      states_[index] = SlotState::free;
      const std::scoped_lock lock(sink_mutex_);
      free_indexes_.push_back(index);
    }
    retired_slots_.pop_front();
  }
}

void SlotCollector::announce_opened_slots(Timestamp now) {
  std::vector<LedgerEntry> entries;
  for (std::size_t index = 0; index < states_.size(); ++index) {
    if (states_[index] != SlotState::open) continue;
    LedgerEntry entry = read_live_entry(index);
    const std::pair activation(entry.get_identity().epoch, entry.gateway.value().record.activations.value);
    if (std::exchange(announced_activations_[index], activation) != activation) entries.push_back(std::move(entry));
  }
  backlog_.append_batch(BatchKind::opened, std::move(entries), now);
}

void SlotCollector::queue_fresh_entries(Timestamp now) {
  if (now < next_refresh_time_ || !needs_fresh_entries_.exchange(false)) return;
  next_refresh_time_ = now + kMinEntryRefreshInterval;
  std::vector<LedgerEntry> entries;
  for (std::size_t index = 0; index < states_.size(); ++index) {
    if (states_[index] != SlotState::open) continue;
    GatewayRecord& record = entries.emplace_back(read_live_entry(index)).gateway.value().record;
    VersionOffset& offset = version_offsets_[index];
    if (offset.sent_size != record.transport.sent.wire_bytes) offset = {record.transport.sent.wire_bytes};
    ++offset.amount;
    ++record.version;
  }
  backlog_.append_batch(BatchKind::opened, std::move(entries), now);
}

LedgerEntry SlotCollector::read_live_entry(std::size_t index) const {
  LedgerEntry entry = table_.get_slots()[index].read_entry(table_.get_minute(), RecordOrigin::live).value();
  entry.gateway.value().timing = {CopyTiming::within_minute};
  GatewayRecord& record = entry.gateway.value().record;
  const VersionOffset& offset = version_offsets_[index];
  if (record.transport.sent.wire_bytes == offset.sent_size) record.version += offset.amount;
  return entry;
}

std::vector<LedgerEntry> SlotCollector::read_unretired_entries() const {
  std::vector<LedgerEntry> entries;
  entries.reserve(count_used_slots());
  for (std::size_t index = 0; index < states_.size(); ++index) {
    const SlotState state = states_[index];
    if (state != SlotState::open && state != SlotState::closed) continue;
    entries.push_back(read_live_entry(index));
  }
  return entries;
}

std::vector<LedgerEntry> SlotCollector::take_urgent_entries() {
  std::vector<LedgerEntry> entries;
  if (!has_upload_request_.exchange(false)) return entries;
  const std::scoped_lock lock(collect_mutex_);
  for (std::size_t index = 0; index < states_.size(); ++index) {
    if (is_upload_requested_[index].exchange(false)) append_slot_entry(index, entries);
  }
  return entries;
}

std::vector<LedgerEntry> SlotCollector::read_slot_entries(SlotStamps& stamps) const {
  std::vector<LedgerEntry> entries;
  stamps.resize(states_.size());
  const std::scoped_lock lock(collect_mutex_);
  for (std::size_t index = 0; index < states_.size(); ++index) {
    const SlotState state = states_[index];
    if (state == SlotState::free) continue;
    // Taken before the entry, so that a write in between is read again next time.
    const std::uint64_t stamp = (table_.get_slots()[index].get_write_count() << 32) ^
                                (version_offsets_[index].amount << 2) ^ (state == SlotState::open ? 1 : 2);
    if (std::exchange(stamps[index], stamp) != stamp) append_slot_entry(index, entries);
  }
  return entries;
}

void SlotCollector::append_slot_entry(std::size_t index, std::vector<LedgerEntry>& entries) const {
  const SlotState state = states_[index];
  if (state == SlotState::free) return;
  entries.push_back(state == SlotState::open
                        ? read_live_entry(index)
                        : table_.get_slots()[index].read_entry(table_.get_minute(), RecordOrigin::final).value());
}

std::size_t SlotCollector::count_used_slots() const {
  const std::scoped_lock lock(sink_mutex_);
  return states_.size() - free_indexes_.size();
}

LedgerTotals SlotCollector::get_totals() const {
  const std::scoped_lock lock(collect_mutex_);
  return totals_.compute_totals(read_unretired_entries());
}

void SlotCollector::add_returned_record(const ClientRecord& record) {
  const std::scoped_lock lock(collect_mutex_);
  totals_.add_client_record(record);
}

void SlotCollector::distribute_client_records() {
  std::unique_lock lock(sink_mutex_);
  const std::vector<ClientRecord> records = std::exchange(handed_over_records_, {});
  lock.unlock();
  std::vector<LedgerEntry> foreign_entries;
  for (const ClientRecord& record : records) {
    if (record.identity.gateway_id == gateway_id_) {
      totals_.add_client_record(record);
    } else {
      foreign_entries.push_back({.client = record});
    }
  }
  if (!foreign_entries.empty()) copy_entries_(foreign_entries);
}

void SlotCollector::collect_health(LedgerHealth& health) const {
  health.refused_handover_count = refused_handover_count_;
  health.slot_count = states_.size();
  health.used_slot_count = count_used_slots();
}

}  // namespace vuora
