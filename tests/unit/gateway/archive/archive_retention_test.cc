#include "gateway/archive/archive_retention.h"

#include <gtest/gtest.h>

#include "core/ledger/test_records.h"
#include "gateway/archive/ledger_sources.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

/// Gateway 0 applies the retention to the connections that gateway 1 uploads.
class ArchiveRetentionTest : public testing::Test {
 protected:
  static constexpr Duration kDay = 24h;

  void upload_connection(WallTime time) {
    const GatewayRecord record = make_closed_record(10, {.connection_id = ++connection_count_, .gateway_id = 1});
    archive_.write_batch(1, {make_entry(record, RecordOrigin::final, floor_to_minute(time))}, {{time, {.size = 1}}});
  }

  /// Restarts gateway 0 on day `day_index`, and returns the number of connections that it leaves.
  std::size_t apply_retention(int day_index, Duration clock_error = {}) {
    const WallTime time = kFirstMinute + (day_index * kDay) + clock_error;
    std::ignore =
        ArchiveRetention(config_).delete_expired_connections(archive_, {{}, time, time, (100 + day_index) * kDay});
    return read_stopped_ledgers({config_.archive}).size();
  }

  TemporaryDirectory directory_;
  LedgerServiceConfig config_{.data_directory = directory_.get_path(),
                              .archive = directory_.get_path() / "archive.db",
                              .archive_retention = 30 * kDay};
  SqlArchive archive_{config_.archive, {.is_writer = true}};
  ConnectionId connection_count_ = 0;
};

TEST_F(ArchiveRetentionTest, ClockThatWasAlwaysAheadDeletesNothingEarly) {
  upload_connection(kFirstMinute);
  EXPECT_EQ(apply_retention(0, 400 * kDay), 1);
  EXPECT_EQ(apply_retention(29, 400 * kDay), 1);
  EXPECT_EQ(apply_retention(31, 400 * kDay), 0);
}

TEST_F(ArchiveRetentionTest, KeepsEntriesFromAnotherGatewaysBackwardStep) {
  ASSERT_EQ(apply_retention(0), 0);
  upload_connection(kFirstMinute - (400 * kDay));
  upload_connection(kFirstMinute);
  EXPECT_EQ(apply_retention(0), 2);
  EXPECT_EQ(apply_retention(29), 2);
  EXPECT_EQ(apply_retention(31), 0);
}

TEST_F(ArchiveRetentionTest, RetiredGatewayDelaysNoDeletion) {
  for (const int age_days : {25, 15, 0}) upload_connection(kFirstMinute - (age_days * kDay));
  EXPECT_EQ(apply_retention(0), 3);
  EXPECT_EQ(apply_retention(6), 2);
  EXPECT_EQ(apply_retention(16), 1);
  EXPECT_EQ(apply_retention(31), 0);
}

TEST_F(ArchiveRetentionTest, KeepsOpenRecordsAndDeletesTheClosedOnesAmongThem) {
  std::vector<LedgerEntry> entries;
  for (ConnectionId id = 0; id < 600; ++id) {
    entries.push_back(make_entry(make_gateway_record(10, {}, {.connection_id = id}),
                                 id == 300 ? RecordOrigin::final : RecordOrigin::live,
                                 kFirstMinute + (static_cast<int>(id) * 1min)));
  }
  archive_.write_batch(0, entries, {});
  EXPECT_EQ(apply_retention(40), 599);
}

}  // namespace
}  // namespace vuora
