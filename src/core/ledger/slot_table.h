#pragma once

#include "core/base/double_buffer.h"
#include "core/base/prefetch.h"
#include "core/ledger/slot_layout.h"

namespace vuora {

/// The records of one connection in shared memory. The counters are cumulative, so a slot cannot overflow.
class SharedSlot {
 public:
  void open_slot(const ConnectionIdentity& identity, std::string_view account);
  void release_slot();

  void write_account(std::string_view account);
  void write_intent(Traffic traffic);
  void list_hot_memory(PrefetchList& list) const { list.add_range(&gateway_record_, sizeof(std::uint64_t)); }
  void write_gateway_record(const GatewayRecord& record) { gateway_record_.write_value(record); }
  void write_client_record(const ClientRecord& record) { client_record_.write_value(record); }

  /// Returns a number that differs after each change of the slot's records or account.
  [[nodiscard]] std::uint64_t get_write_count() const {
    return gateway_record_.get_write_count() + client_record_.get_write_count() + account_.get_write_count();
  }
  /// Returns nothing if the slot is not in use.
  [[nodiscard]] std::optional<LedgerEntry> read_entry(Minute minute, RecordOrigin origin) const;

 private:
  std::atomic<std::uint64_t> generation_;       // Odd while the slot is in use.
  DoubleBuffer<GatewayRecord> gateway_record_;  // Its tag is the intent.
  DoubleBuffer<std::optional<ClientRecord>> client_record_;
  DoubleBuffer<SlotAccount> account_;
};

/// Lays out a memory region as a header and an array of slots.
class SlotTable {
 public:
  /// Keeps the slots that an earlier table left in `region`. Throws StorageError if they have another layout.
  explicit SlotTable(MutableByteView region);

  [[nodiscard]] static std::size_t compute_region_size(std::size_t slot_count);
  /// Returns an entry for each used slot of a region that another table may be writing.
  [[nodiscard]] static std::vector<LedgerEntry> read_entries(ByteView region, RecordOrigin origin);
  /// Returns the slots of an earlier release's `region` in the current layout, or nothing if they have that layout.
  [[nodiscard]] static std::optional<ByteVector> upgrade_region(ByteView region);

  [[nodiscard]] std::span<SharedSlot> get_slots() const { return slots_; }
  /// The minute that the slots' contents belong to.
  [[nodiscard]] Minute get_minute() const;
  void set_minute(Minute minute);

 private:
  struct Header;

  Header* header_;
  std::span<SharedSlot> slots_;
};

}  // namespace vuora
