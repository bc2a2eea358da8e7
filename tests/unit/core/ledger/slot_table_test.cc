#include "core/ledger/slot_table.h"

#include <gtest/gtest.h>

#include <thread>

#include "core/ledger/log_storage.h"
#include "core/ledger/test_records.h"

namespace vuora {
namespace {

TEST(SlotTableTest, ReaderNeverSeesAPartialWrite) {
  ByteVector region(SlotTable::compute_region_size(1));
  SharedSlot& slot = SlotTable(region).get_slots().front();
  slot.open_slot(kIdentity, "acme");
  constexpr std::int64_t kWriteCount = 100'000;
  const std::jthread writer([&] {
    for (std::int64_t count = 1; count <= kWriteCount; ++count) {
      slot.write_intent(make_traffic(count % 64));
      slot.write_gateway_record(make_gateway_record(count, make_counters(count, count)));
    }
  });
  for (std::int64_t count = 0; count < kWriteCount;) {
    const GatewayCopy copy = slot.read_entry({}, RecordOrigin::live).value().gateway.value();
    count = copy.record.transport.sent.datagram_count;
    ASSERT_EQ(copy.record, make_gateway_record(count, make_counters(count, count)));
    ASSERT_TRUE(copy.intent == Traffic{} || copy.intent == make_traffic((count + 1) % 64));
  }
}

TEST(SlotTableTest, ReusedSlotKeepsNothingOfThePreviousConnection) {
  ByteVector region(SlotTable::compute_region_size(1));
  SharedSlot& slot = SlotTable(region).get_slots().front();
  slot.open_slot({.connection_id = 1}, std::string(kMaxAccountSize, 'x'));
  slot.write_client_record(make_client_record(5, 5));
  slot.write_intent(make_traffic(3));
  slot.release_slot();
  EXPECT_TRUE(SlotTable::read_entries(region, RecordOrigin::live).empty());

  slot.open_slot(kIdentity, "acme");

  EXPECT_EQ(slot.read_entry(kFirstMinute, RecordOrigin::live), make_entry(make_gateway_record(0), RecordOrigin::live));
}

TEST(SlotTableTest, KeepsAndRefusesTheRegionOfALaterRelease) {
  const ByteVector original(SlotTable::compute_region_size(4), 0xff);
  ByteVector region = original;
  EXPECT_THROW(std::ignore = SlotTable::read_entries(region, RecordOrigin::final), StorageError);
  EXPECT_THROW(std::ignore = SlotTable::upgrade_region(region), StorageError);
  EXPECT_THROW(SlotTable{region}, StorageError);
  EXPECT_EQ(region, original);
}

// The next release that adds a counter reads today's slots this way.
TEST(SlotTableTest, LayoutIdDescribesTheCurrentSlots) {
  ByteVector region(SlotTable::compute_region_size(2));
  const std::span<SharedSlot> slots = SlotTable(region).get_slots();
  GatewayRecord record = make_gateway_record(9, make_counters(7, 6));
  record.transport.unreported.value = make_traffic(2);
  record.bottleneck_seconds.values.back() = 4;
  slots[1].open_slot(kIdentity, "acme");
  slots[1].write_gateway_record(record);
  slots[1].write_client_record(make_client_record(7, 6));

  const std::vector<SlotContents> contents =
      read_slots_with_layout(ByteView(region).last(slots.size_bytes()), decode_layout_id(encode_layout_id({})));

  ASSERT_EQ(contents.size(), 2);
  EXPECT_EQ(contents[1].gateway, record);
  EXPECT_EQ(contents[1].client, make_client_record(7, 6));
  EXPECT_STREQ(contents[1].account.characters.data(), "acme");
}

}  // namespace
}  // namespace vuora
