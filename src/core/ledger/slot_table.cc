#include "core/ledger/slot_table.h"

#include <algorithm>

namespace vuora {
namespace {

/// Slots hold records in their in-memory representation. Increment this when that changes and the sizes do not.
constexpr std::uint64_t kLayoutVersion = 1;
constexpr std::uint64_t kLayoutId =
    (kLayoutVersion << 48) | (sizeof(SharedSlot) << 32) | (sizeof(GatewayRecord) << 16) | sizeof(ClientRecord);

/// An intent has 26 bits for wire bytes and 14 for datagrams. One send call carries at most 64 KB.
constexpr std::int64_t kIntentByteLimit = std::int64_t{1} << 26;

}  // namespace

void SharedSlot::open_slot(const ConnectionIdentity& identity, std::string_view account) {
  Account stored_account;
  stored_account.size = account.copy(stored_account.characters.data(), kMaxAccountSize);
  account_.write_value(stored_account);
  gateway_record_.write_value({.identity = identity});
  client_record_.write_value(std::nullopt);
  ++generation_;
}

void SharedSlot::release_slot() { ++generation_; }

void SharedSlot::write_intent(Traffic traffic) {
  gateway_record_.write_tag(
      static_cast<std::uint64_t>((traffic.datagram_count * kIntentByteLimit) + traffic.wire_bytes.count));
}

std::optional<LedgerEntry> SharedSlot::read_entry(Minute minute, RecordOrigin origin) const {
  const std::uint64_t generation = generation_;
  if (generation % 2 == 0) return std::nullopt;
  const Account account = account_.read_snapshot().value;
  // Read first, so that it cannot cover a datagram that the copy of the gateway's record lacks.
  const std::optional<ClientRecord> client = client_record_.read_snapshot().value;
  const auto gateway = gateway_record_.read_snapshot();
  if (generation_ != generation) return std::nullopt;
  const auto tag = static_cast<std::int64_t>(gateway.tag);
  const Traffic intent{tag / kIntentByteLimit, {tag % kIntentByteLimit}};
  return LedgerEntry{.time = minute,
                     .account = {account.characters.data(), account.size},
                     .gateway = GatewayCopy{gateway.value, origin, intent},
                     .client = client};
}

struct SlotTable::Header {
  std::atomic<std::uint64_t> layout_id;
  std::atomic<Minute> minute;
};

SlotTable::SlotTable(MutableByteView region)
    : header_(reinterpret_cast<Header*>(region.data())),
      slots_(reinterpret_cast<SharedSlot*>(header_ + 1), (region.size() - sizeof(Header)) / sizeof(SharedSlot)) {
  if (header_->layout_id != kLayoutId && header_->layout_id != 0) std::ranges::fill(region.subspan(sizeof(Header)), 0);
  header_->layout_id = kLayoutId;
}

std::size_t SlotTable::compute_region_size(std::size_t slot_count) {
  return sizeof(Header) + (slot_count * sizeof(SharedSlot));
}

std::vector<LedgerEntry> SlotTable::read_entries(ByteView region, RecordOrigin origin) {
  const auto* header = reinterpret_cast<const Header*>(region.data());
  if (region.size() < sizeof(Header) || header->layout_id != kLayoutId) return {};
  const std::size_t slot_count = (region.size() - sizeof(Header)) / sizeof(SharedSlot);
  std::vector<LedgerEntry> entries;
  for (const SharedSlot& slot : std::span(reinterpret_cast<const SharedSlot*>(header + 1), slot_count)) {
    if (auto entry = slot.read_entry(header->minute, origin)) entries.push_back(std::move(*entry));
  }
  return entries;
}

Minute SlotTable::get_minute() const { return header_->minute; }

void SlotTable::set_minute(Minute minute) { header_->minute = minute; }

}  // namespace vuora
