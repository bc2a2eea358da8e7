#include "core/ledger/slot_table.h"

#include <gtest/gtest.h>

#include <thread>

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

TEST(SlotTableTest, IgnoresARegionWithAnotherLayout) {
  ByteVector region(SlotTable::compute_region_size(4), 0xff);
  EXPECT_TRUE(SlotTable::read_entries(region, RecordOrigin::final).empty());
  EXPECT_EQ(SlotTable(region).get_slots().size(), 4);
  EXPECT_TRUE(SlotTable::read_entries(region, RecordOrigin::final).empty());
}

}  // namespace
}  // namespace vuora
