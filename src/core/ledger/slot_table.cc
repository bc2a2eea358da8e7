#include "core/ledger/slot_table.h"

#include <algorithm>
#include "core/ledger/log_storage.h"

namespace vuora {
namespace {

/// An intent has 26 bits for wire bytes and 14 for datagrams. One send call carries at most 64 KB.
constexpr std::int64_t kIntentByteLimit = std::int64_t{1} << 26;

std::optional<LedgerEntry> convert_to_entry(const SlotContents& slot, Minute minute, RecordOrigin origin) {
  if (slot.generation % 2 == 0) return std::nullopt;
  const auto tag = static_cast<std::int64_t>(slot.intent_tag);
  const Traffic intent{tag / kIntentByteLimit, {tag % kIntentByteLimit}};
  return LedgerEntry{
      .time = minute,
      .account = {slot.account.characters.data(), std::min<std::size_t>(slot.account.size, kMaxAccountSize)},
      .gateway = GatewayCopy{slot.gateway, origin, intent},
      .client = slot.client};
}

/// A new region has the id 0.
bool is_current_layout(std::uint64_t layout_id) { return layout_id == 0 || layout_id == encode_layout_id({}); }

}  // namespace

void SharedSlot::write_account(std::string_view account) {
  SlotAccount stored_account;
  stored_account.size = account.copy(stored_account.characters.data(), kMaxAccountSize);
  account_.write_value(stored_account);
}

void SharedSlot::open_slot(const ConnectionIdentity& identity, std::string_view account) {
  write_account(account);
  gateway_record_.write_value({.identity = identity});
  static constexpr std::optional<ClientRecord> kNoRecord;  // Unlike a temporary, it has no indeterminate bytes.
  client_record_.write_value(kNoRecord);
  ++generation_;
}

void SharedSlot::release_slot() { ++generation_; }

void SharedSlot::write_intent(Traffic traffic) {
  gateway_record_.prefetch_next_buffer();  // It loads during the send call.
  gateway_record_.write_tag(
      static_cast<std::uint64_t>((traffic.datagram_count * kIntentByteLimit) + traffic.wire_bytes.count));
}

std::optional<LedgerEntry> SharedSlot::read_entry(Minute minute, RecordOrigin origin) const {
  const std::uint64_t generation = generation_;
  if (generation % 2 == 0) return std::nullopt;
  const SlotAccount account = account_.read_snapshot().value;
  // Read first, so that it cannot cover a datagram that the copy of the gateway's record lacks.
  const std::optional<ClientRecord> client = client_record_.read_snapshot().value;
  const auto gateway = gateway_record_.read_snapshot();
  if (generation_ != generation) return std::nullopt;
  return convert_to_entry({generation, gateway.value, gateway.tag, client, account}, minute, origin);
}

struct SlotTable::Header {
  std::atomic<std::uint64_t> layout_id;
  std::atomic<Minute> minute;

  /// Limits a damaged value to the range of an entry's time.
  [[nodiscard]] Minute read_minute() const {
    return std::clamp(minute.load(), Minute{}, floor_to_minute(clamp_entry_time(WallTime::max())));
  }
};

SlotTable::SlotTable(MutableByteView region)
    : header_(reinterpret_cast<Header*>(region.data())),
      slots_(reinterpret_cast<SharedSlot*>(header_ + 1), (region.size() - sizeof(Header)) / sizeof(SharedSlot)) {
  if (!is_current_layout(header_->layout_id)) throw StorageError("the counter slots have another release's layout");
  header_->layout_id = encode_layout_id({});
}

std::size_t SlotTable::compute_region_size(std::size_t slot_count) {
  return sizeof(Header) + (slot_count * sizeof(SharedSlot));
}

std::vector<LedgerEntry> SlotTable::read_entries(ByteView region, RecordOrigin origin) {
  const auto* header = reinterpret_cast<const Header*>(region.data());
  if (region.size() < sizeof(Header)) return {};
  const ByteView slots = region.subspan(sizeof(Header));
  std::vector<LedgerEntry> entries;
  if (is_current_layout(header->layout_id)) {
    for (const SharedSlot& slot :
         std::span(reinterpret_cast<const SharedSlot*>(slots.data()), slots.size() / sizeof(SharedSlot))) {
      if (auto entry = slot.read_entry(header->read_minute(), origin)) entries.push_back(std::move(*entry));
    }
  } else {
    for (const SlotContents& slot : read_slots_with_layout(slots, decode_layout_id(header->layout_id))) {
      if (auto entry = convert_to_entry(slot, header->read_minute(), origin)) entries.push_back(std::move(*entry));
    }
  }
  return entries;
}

std::optional<ByteVector> SlotTable::upgrade_region(ByteView region) {
  const auto* header = reinterpret_cast<const Header*>(region.data());
  if (region.size() < sizeof(Header) || is_current_layout(header->layout_id)) return std::nullopt;
  const std::vector<LedgerEntry> entries = read_entries(region, RecordOrigin::final);
  ByteVector upgraded(compute_region_size(entries.size()));
  SlotTable table(upgraded);
  table.set_minute(header->minute);
  for (auto slot = table.get_slots().begin(); const LedgerEntry& entry : entries) {
    slot->open_slot(entry.get_identity(), entry.account);
    slot->write_gateway_record(entry.gateway.value().record);
    slot->write_intent(entry.gateway.value().intent);
    if (entry.client) slot->write_client_record(*entry.client);
    ++slot;
  }
  return upgraded;
}

Minute SlotTable::get_minute() const { return header_->read_minute(); }

void SlotTable::set_minute(Minute minute) { header_->minute = minute; }

}  // namespace vuora
