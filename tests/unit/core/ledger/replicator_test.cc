#include <random>

#include "core/ledger/ledger_fixture.h"

namespace vuora {
namespace {

class ReplicatorTest : public LedgerFixture {
 protected:
  void save_closed_connection(std::int64_t sent_count) {
    ASSERT_TRUE(add_closed_connection(sent_count));
    advance_time(3s);
  }

  void expect_both_copies(std::int64_t sent_count) const {
    EXPECT_EQ(read_log_totals().sent.datagram_count, sent_count);
    EXPECT_EQ(read_archive_totals().sent.datagram_count, sent_count);
  }
};

TEST_F(ReplicatorTest, UploadsTheBacklogAfterAnOutage) {
  archive_.set_available(false);
  save_closed_connection(10);
  advance_time(5min);
  EXPECT_GT(get_health().archive_backlog_bytes, 0);
  EXPECT_GE(get_health().archive_backlog_age, 5min);
  EXPECT_NE(get_health().archive.current_error, "");
  archive_.set_available(true);
  advance_time(5s);
  expect_both_copies(10);
  EXPECT_EQ(get_health().archive_backlog_age, 0s);
}

TEST_F(ReplicatorTest, OrderlyStopUploadsEverySegment) {
  archive_.set_available(false);
  for (int index = 0; index < 20; ++index) {
    save_closed_connection(1);
    restart_ledger(Failure::process);
  }
  archive_.set_available(true);
  ledger_->flush_tasks(now_);
  expect_both_copies(20);
}

TEST_F(ReplicatorTest, EachCopyRebuildsTheOtherAfterAWipe) {
  ASSERT_TRUE(store_handover(make_closed_record(5, {.connection_id = 99, .session_id = 8, .gateway_id = 2})));
  save_closed_connection(10);
  const std::size_t log_bytes = get_health().log_bytes;
  for (int cycle = 0; cycle < 3; ++cycle) {
    restart_ledger(Failure::disk);
    advance_time(2s);
    EXPECT_EQ(get_health().restored_entry_count, 2);
    archive_ = {};
    advance_time(90s);
    expect_both_copies(15);
    EXPECT_EQ(get_health().log_bytes, log_bytes);
  }
}

TEST_F(ReplicatorTest, CompletesAnArchiveOrALogThatWasRestoredFromABackup) {
  save_closed_connection(10);
  const MemoryArchive archive_backup = archive_;
  const MemoryStorage log_backup = storage_;
  save_closed_connection(20);
  archive_ = archive_backup;
  advance_time(90s);
  expect_both_copies(30);

  storage_ = log_backup;
  restart_ledger(Failure::power);
  save_closed_connection(40);
  expect_both_copies(70);
}

TEST_F(ReplicatorTest, FindsAndRepairsCorruptionInAnUploadedSegment) {
  for (const std::int64_t sent_count : {10, 20, 40}) save_closed_connection(sent_count);
  ByteVector& file = storage_.get_files().begin()->second;
  file[file.size() / 2] ^= 1;
  ASSERT_EQ(read_log_totals().sent, make_traffic(50));
  advance_time(10min);
  expect_both_copies(70);
  EXPECT_EQ(get_health().corrupt_segment_count, 1);
  EXPECT_TRUE(visit_gateway_entries({storage_}, {}, [](const LedgerEntry&) {}).empty());
}

TEST_F(ReplicatorTest, DeletesASegmentOnlyWhenItIsExpiredAndArchived) {
  save_closed_connection(10);
  advance_time(std::chrono::days{29}, 1h);
  expect_both_copies(10);
  archive_.set_available(false);
  save_closed_connection(20);
  advance_time(std::chrono::days{31}, 1h);
  EXPECT_EQ(read_log_totals().sent, make_traffic(30));

  archive_.set_available(true);
  advance_time(3min);
  EXPECT_TRUE(storage_.get_files().empty());
  EXPECT_TRUE(archive_.read_watermarks(1).empty());
  EXPECT_EQ(read_archive_totals().sent, make_traffic(30));
}

// Each round has many faults that destroy no copy, and then, once both copies are complete, one that does.
TEST_F(ReplicatorTest, RandomFaultsLoseNoClosedRecord) {
  std::int64_t sent_count = 0;
  for (std::uint64_t seed = 0; seed < 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    if (seed % 3 == 0) archive_ = {};
    if (seed % 3 == 1) restart_ledger(Failure::disk);
    for (int step = 0; step < 12; ++step) {
      storage_.set_fault(kEnumValues<DiskFault>[random() % kEnumSize<DiskFault>]);
      archive_.set_available(random() % 2 == 0);
      if (add_closed_connection(3)) sent_count += 3;
      advance_time(std::chrono::milliseconds{random() % 4'000});
      if (random() % 3 == 0) restart_ledger(Failure::process);
    }
    storage_.set_fault(DiskFault::none);
    archive_.set_available(true);
    advance_time(5min, 1s);
    expect_both_copies(sent_count);
  }
  EXPECT_GT(sent_count, 900);
}

}  // namespace
}  // namespace vuora
