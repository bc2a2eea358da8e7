#include <boost/core/null_deleter.hpp>
#include <random>

#include "core/ledger/ledger_fixture.h"

namespace vuora {
namespace {

class ArchiveSynchronizerTest : public LedgerFixture {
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

TEST_F(ArchiveSynchronizerTest, UploadsTheBacklogAfterAnOutage) {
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

TEST_F(ArchiveSynchronizerTest, UploadsRecentClosedRecordsInSmallBatches) {
  std::vector<LedgerEntry> entries;
  for (ConnectionId id = 1; id <= 200; ++id)
    entries.push_back(make_entry(make_closed_record(1, {.connection_id = id, .gateway_id = id % 2 == 0 ? 1U : 2U}),
                                 RecordOrigin::final));
  ASSERT_TRUE(ledger_->store_peer_entries(entries, now_.monotonic));
  advance_time(90s);
  expect_both_copies(200);
  EXPECT_EQ(archive_.get_max_batch_size(), 128);
}

TEST_F(ArchiveSynchronizerTest, OrderlyStopUploadsEverySegment) {
  archive_.set_available(false);
  for (int index = 0; index < 20; ++index) {
    save_closed_connection(1);
    restart_ledger(Failure::process);
  }
  archive_.set_available(true);
  ledger_->flush_tasks(now_);
  expect_both_copies(20);
}

TEST_F(ArchiveSynchronizerTest, EachCopyRebuildsTheOtherAfterAWipe) {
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

TEST_F(ArchiveSynchronizerTest, CompletesAnArchiveOrALogThatWasRestoredFromABackup) {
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

TEST_F(ArchiveSynchronizerTest, FindsAndRepairsCorruptionInAnUploadedSegment) {
  for (const std::int64_t sent_count : {10, 20, 40}) save_closed_connection(sent_count);
  ByteVector& file = storage_.get_files().begin()->second;
  file[file.size() / 2] ^= 1;
  ASSERT_EQ(read_log_totals().sent, make_traffic(50));
  advance_time(10min);
  expect_both_copies(70);
  EXPECT_EQ(get_health().corrupt_segment_count, 1);
  EXPECT_TRUE(visit_gateway_entries({storage_}, {}, [](const LedgerEntry&) {}).empty());
}

TEST_F(ArchiveSynchronizerTest, AnyDamageBeforeTheUploadIsALoss) {
  archive_.set_available(false);
  for (const std::int64_t sent_count : {10, 20}) save_closed_connection(sent_count);
  const auto [name, content] = *storage_.get_files().begin();
  const WatermarkSizes pending_sizes = ledger_->get_pending_sizes();
  const auto count_losses = [&](const std::optional<ByteVector>& damaged_content) {
    MemoryStorage storage;
    if (damaged_content) storage.get_files()[name] = *damaged_content;
    MemoryArchive archive;
    ByteVector region(region_.size());
    Ledger({.pending_sizes = pending_sizes}, region, storage, archive.get_connector(), now_).flush_tasks(now_);
    return std::ranges::count_if(archive.get_losses(),
                                 [](const LogLoss& loss) { return loss.minutes.contains(kFirstMinute); });
  };
  EXPECT_EQ(count_losses(content), 0);
  EXPECT_EQ(count_losses(std::nullopt), 1);
  for (std::size_t offset = 0; offset < content.size(); ++offset) {
    const ByteView prefix = ByteView(content).first(offset);
    EXPECT_EQ(count_losses(ByteVector(prefix.begin(), prefix.end())), 1) << offset;
    ByteVector damaged_content = content;
    damaged_content[offset] ^= 0x80;
    EXPECT_EQ(count_losses(damaged_content), 1) << offset;
    ByteVector interrupted_content = content;
    interrupted_content.insert(interrupted_content.end(), prefix.begin(), prefix.end());
    EXPECT_EQ(count_losses(interrupted_content), 0) << offset;
  }
}

TEST_F(ArchiveSynchronizerTest, DamagedSegmentStaysUntilItsLossIsDiscarded) {
  archive_.set_available(false);
  save_closed_connection(10);
  storage_.get_files().begin()->second.back() ^= 1;
  restart_ledger(Failure::power);
  for (int wipe_count = 0; wipe_count < 2; ++wipe_count) {
    archive_ = {};
    advance_time(5min);
    EXPECT_EQ(archive_.get_losses().size(), 1);
    EXPECT_EQ(visit_gateway_entries({storage_}, {}, [](const LedgerEntry&) {}).size(), 1);
  }
  archive_.get_losses().clear();
  advance_time(2min);
  EXPECT_TRUE(visit_gateway_entries({storage_}, {}, [](const LedgerEntry&) {}).empty());
}

TEST_F(ArchiveSynchronizerTest, DamageThatTheCacheCoversIsNoLoss) {
  archive_.set_available(false);
  save_closed_connection(10);
  storage_.get_files().begin()->second.back() ^= 1;
  archive_.set_available(true);
  advance_time(2min);
  expect_both_copies(10);
  EXPECT_TRUE(archive_.get_losses().empty());
}

TEST_F(ArchiveSynchronizerTest, DeletesASegmentOnlyWhenItIsExpiredAndArchived) {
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
TEST_F(ArchiveSynchronizerTest, RandomFaultsLoseNoClosedRecord) {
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

/// Restores `backup` between a read of the watermarks and the next write.
class RestoringArchive : public MemoryArchive {
 public:
  Watermarks read_watermarks(GatewayId uploader_id) override {
    Watermarks watermarks = MemoryArchive::read_watermarks(uploader_id);
    if (const auto contents = std::exchange(backup, std::nullopt)) MemoryArchive::operator=(*contents);
    return watermarks;
  }

  std::optional<MemoryArchive> backup;
};

TEST_F(ArchiveSynchronizerTest, RestoreDuringAnUploadLeavesNoGap) {
  for (const DiskFault fault : {DiskFault::none, DiskFault::unavailable}) {
    RestoringArchive archive;
    storage_.set_fault(fault);
    ledger_ = std::make_unique<Ledger>(
        LedgerConfig{.gateway_id = 1}, region_, storage_,
        [&] { return std::shared_ptr<Archive>(&archive, boost::null_deleter()); }, now_);
    save_closed_connection(10);
    const MemoryArchive backup = static_cast<const MemoryArchive&>(archive);
    save_closed_connection(20);
    archive.backup = backup;
    save_closed_connection(40);
    advance_time(10s);
    EXPECT_EQ(sum_contents(archive.get_contents()).sent, make_traffic(70)) << get_enum_name(fault);
    restart_ledger(Failure::disk);
  }
}

TEST_F(ArchiveSynchronizerTest, GatewaysWithOneIdReportItAndStopCopyingEachOther) {
  save_closed_connection(10);
  restart_ledger(Failure::process);
  MemoryStorage other_storage;
  ByteVector other_region(region_.size());
  Ledger other({.gateway_id = 1, .seed = 99}, other_region, other_storage, archive_.get_connector(), now_);
  for (int second = 0; second < 900; ++second) {
    advance_time(1s, 1s);
    other.run_tasks(now_);
    ASSERT_LT(storage_.get_files().size() + other_storage.get_files().size(), 50);
  }
  const std::string errors =
      get_health().archive.current_error + other.get_health(now_.monotonic).archive.current_error;
  EXPECT_NE(errors.find("gateway_id 1"), std::string::npos);
}

TEST_F(ArchiveSynchronizerTest, RestoredArchiveAndDiskBypassAreNotTakenForAnotherGateway) {
  save_closed_connection(10);
  const MemoryArchive backup = std::exchange(archive_, {});
  restart_ledger(Failure::disk);
  for (int cycle = 0; cycle < 4; ++cycle) {
    advance_time(5s);
    archive_ = backup;
    storage_.set_fault(DiskFault::full);
    save_closed_connection(1);
    storage_.set_fault(DiskFault::none);
    advance_time(5min, 1s);
  }
  expect_both_copies(14);
  EXPECT_EQ(get_health().archive.current_error, "");
}

/// A disk on which `faulty_name` cannot be removed, or has an unreadable byte.
class FaultyFileStorage : public MemoryStorage {
 public:
  [[nodiscard]] ByteVector read_file(const std::string& name, std::size_t offset, std::size_t size) const override {
    if (name == faulty_name && offset <= unreadable_offset && unreadable_offset < offset + size)
      throw StorageError("I/O error");
    return MemoryStorage::read_file(name, offset, size);
  }
  void remove_file(const std::string& name) override {
    if (name == faulty_name && !is_removable) throw StorageError("operation not permitted");
    MemoryStorage::remove_file(name);
  }

  std::string faulty_name;
  std::size_t unreadable_offset = SIZE_MAX;
  bool is_removable = true;
};

class FaultyFileTest : public ArchiveSynchronizerTest {
 protected:
  static constexpr int kRecordCount = 200;

  /// Writes one segment, and restarts the ledger on a copy of it in `faulty_storage_`.
  void restart_on_faulty_storage(bool is_archived) {
    archive_.set_available(is_archived);
    for (SessionId id = 0; id < kRecordCount; ++id)
      ASSERT_TRUE(store_handover(make_closed_record(1, {.session_id = id})));
    advance_time(3s);
    archive_.set_available(true);
    faulty_storage_.get_files() = storage_.get_files();
    faulty_storage_.faulty_name = storage_.get_files().begin()->first;
    ledger_ = std::make_unique<Ledger>(LedgerConfig{.gateway_id = 1}, region_, faulty_storage_,
                                       archive_.get_connector(), now_);
  }

  FaultyFileStorage faulty_storage_;
};

TEST_F(FaultyFileTest, DamagedSegmentThatCannotBeRemovedIsCopiedOnce) {
  restart_on_faulty_storage(true);
  faulty_storage_.is_removable = false;
  faulty_storage_.get_files().begin()->second[20] ^= 1;
  advance_time(20min, 1s);
  EXPECT_EQ(faulty_storage_.get_files().size(), 2);
}

TEST_F(FaultyFileTest, UnreadableSectorDelaysOnlyItsOwnEntries) {
  restart_on_faulty_storage(false);
  faulty_storage_.unreadable_offset = 5'000;
  advance_time(5min, 1s);
  EXPECT_GT(read_archive_totals().sent.datagram_count, kRecordCount * 3 / 4);
  EXPECT_NE(get_health().disk.current_error, "");
  faulty_storage_.unreadable_offset = SIZE_MAX;
  advance_time(2min, 1s);
  EXPECT_EQ(read_archive_totals().sent.datagram_count, kRecordCount);
}

TEST_F(FaultyFileTest, ArchivedSegmentWithAnUnreadableSectorIsRestored) {
  restart_on_faulty_storage(true);
  faulty_storage_.unreadable_offset = 5'000;
  advance_time(5min, 1s);
  LedgerContents contents;
  read_gateway_ledger({faulty_storage_}, contents);
  EXPECT_EQ(contents.size(), kRecordCount);
}

TEST_F(ArchiveSynchronizerTest, RestoresEverySegmentThatIsDeletedWhileItRuns) {
  for (int index = 0; index < 20; ++index) {
    save_closed_connection(1);
    advance_time(1h, 1h);
  }
  storage_.get_files().clear();
  advance_time(85s);
  expect_both_copies(20);
}

TEST_F(ArchiveSynchronizerTest, RefillsAWipedArchiveWithAMonthOfSegmentsWithinSeconds) {
  for (int hour = 0; hour < 720; ++hour) {
    ASSERT_TRUE(add_closed_connection(1));
    advance_time(1h, 1h);
  }
  archive_ = {};
  while (archive_.get_contents().empty()) advance_time(1s);
  advance_time(5s, 10ms);
  expect_both_copies(720);
}

TEST_F(ArchiveSynchronizerTest, NoticesEveryWipeWithinAMinute) {
  save_closed_connection(10);
  for (int wipe_index = 0; wipe_index < 20; ++wipe_index) {
    archive_ = {};
    const Timestamp wipe_time = now_.monotonic;
    while (archive_.get_contents().empty()) advance_time(100ms);
    EXPECT_LE(now_.monotonic - wipe_time, 60'100ms);
  }
}

TEST_F(ArchiveSynchronizerTest, BacklogAgeExcludesTheIdleTimeBeforeIt) {
  advance_time(50s);
  archive_.set_available(false);
  save_closed_connection(10);
  EXPECT_EQ(get_health().archive_backlog_age, 3s);
}

}  // namespace
}  // namespace vuora
