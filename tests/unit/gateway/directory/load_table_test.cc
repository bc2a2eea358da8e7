#include "gateway/directory/load_table.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

constexpr std::uint64_t kLowTableId = 1;
constexpr std::uint64_t kHighTableId = std::uint64_t{9} << 40;

void copy_reports(const LoadTable& source, LoadTable& destination) {
  destination.merge_reports(source.list_changes({}).reports);
}

TEST(LoadTableTest, ListsOnlyChangesAfterCursorOfSameTable) {
  LoadTable table(kLowTableId, 0, "a", {});
  copy_reports(LoadTable(2, 1, "b", {.session_count = 3}), table);
  const LoadCursor cursor = table.list_changes({}).end_cursor;
  EXPECT_TRUE(table.list_changes(cursor).reports.empty());

  table.set_local_load({.session_count = 1});
  table.set_local_load({.session_count = 2});
  EXPECT_EQ(table.list_changes(cursor).reports, std::vector{table.get_local_report()});
  EXPECT_EQ(table.list_changes({kHighTableId, cursor.sequence}).reports.size(), 2);
}

TEST(LoadTableTest, IgnoresOlderAndRepeatedReports) {
  LoadTable source(kLowTableId, 1, "b", {});
  const LoadChanges older = source.list_changes({});
  source.set_local_load({.availability = Availability::full});
  LoadTable table(2, 0, "a", {});
  copy_reports(source, table);
  const LoadCursor cursor = table.get_end_cursor();

  table.merge_reports(older.reports);
  copy_reports(source, table);
  EXPECT_EQ(table.find_report(1)->load.value().availability, Availability::full);
  EXPECT_TRUE(table.list_changes(cursor).reports.empty());
}

TEST(LoadTableTest, RestartedGatewayReplacesReportOfPreviousRun) {
  for (const auto& [first_id, second_id] : {std::pair(kLowTableId, kHighTableId), {kHighTableId, kLowTableId}}) {
    LoadTable peer(2, 0, "a", {});
    copy_reports(LoadTable(first_id, 1, "b", {.availability = Availability::draining}), peer);
    LoadTable restarted(second_id, 1, "c", {.free_slot_count = 8});

    copy_reports(peer, restarted);
    copy_reports(restarted, peer);
    EXPECT_EQ(peer.find_report(1)->zone, "c");
    EXPECT_EQ(peer.find_report(1)->load, GatewayLoad{.free_slot_count = 8});
  }
}

TEST(LoadTableTest, WithdrawsLoadUntilItsGatewayRefutesThat) {
  LoadTable table(kLowTableId, 5, "", {});
  LoadTable first(2, 1, "", {});
  copy_reports(first, table);
  copy_reports(LoadTable(3, 7, "", {}), table);
  const auto find_successor = [&] { return table.find_successor([](GatewayId) { return true; }); };
  EXPECT_EQ(find_successor(), 7);
  table.withdraw_load(7);
  EXPECT_EQ(find_successor(), 1);
  table.withdraw_load(1);
  copy_reports(first, table);
  EXPECT_EQ(find_successor(), std::nullopt);

  copy_reports(table, first);
  copy_reports(first, table);
  EXPECT_EQ(find_successor(), 1);
}

TEST(LoadTableTest, ErasesEveryObsoleteReportButTheLocalOne) {
  LoadTable table(kLowTableId, 0, "", {});
  for (const GatewayId id : {1, 2}) copy_reports(LoadTable(2, id, "", {}), table);
  table.erase_reports([](GatewayId id) { return id != 2; });
  EXPECT_EQ(table.find_report(1), nullptr);
  EXPECT_EQ(table.list_changes({}).reports.size(), 2);
}

}  // namespace
}  // namespace vuora
