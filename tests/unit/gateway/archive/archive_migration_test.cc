#include "gateway/archive/archive_migration.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "core/ledger/memory_archive.h"
#include "core/ledger/test_records.h"
#include "gateway/archive/ledger_sources.h"
#include "gateway/archive/sql_archive.h"
#include "platform/io/file.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

class ArchiveMigrationTest : public testing::Test {
 protected:
  static constexpr const char* kTargetUri = "postgresql:///unused";

  /// The source has more entries than one batch holds.
  ArchiveMigrationTest() {
    std::vector<LedgerEntry> entries;
    for (int index = 0; index < 4'500; ++index) {
      const ConnectionIdentity identity{.connection_id = 1, .session_id = static_cast<SessionId>((index % 5) - 2)};
      entries.push_back(
          make_entry(make_gateway_record(index, {}, identity), RecordOrigin::live, kFirstMinute + (index * 1min)));
    }
    SqlArchive(source_, {.is_writer = true}).write_batch(1, entries, {});
    run_migration(source_);
  }

  /// Returns the error after `step_count` steps of a new process.
  std::string run_migration(const std::string& archive, int step_count = 10) {
    ArchiveMigration migration(1, directory_.get_path(), archive);
    while (step_count-- > 0) std::ignore = migration.run_step(target_.get_connector());
    LedgerHealth health;
    migration.collect_health(health);
    return health.archive.current_error;
  }

  TemporaryDirectory directory_;
  std::string source_ = directory_.get_path() / "archive.db";
  MemoryArchive target_;
};

TEST_F(ArchiveMigrationTest, CopiesEveryMinuteDespiteAnOutageAndARestart) {
  EXPECT_NO_THROW(check_archive_migration(directory_.get_path(), source_));
  target_.set_available(false);
  EXPECT_NE(run_migration(kTargetUri), "");
  target_.set_available(true);
  EXPECT_EQ(run_migration(kTargetUri, 1), "");
  EXPECT_THROW(check_archive_migration(directory_.get_path(), kTargetUri), ArchiveError);
  EXPECT_EQ(run_migration(kTargetUri), "");
  EXPECT_NO_THROW(check_archive_migration(directory_.get_path(), kTargetUri));
  ASSERT_EQ(target_.get_contents().size(), 5);
  visit_ledger({source_}, {.needs_every_minute = true}, [&](const ConnectionHistory& history) {
    EXPECT_TRUE(target_.get_contents().at(history.get_key()).get_entries() == history.get_entries());
  });
}

TEST_F(ArchiveMigrationTest, DamagedSourceFailsUntilItIsRemoved) {
  write_file_atomically(source_, std::string(4'096, 'x'));
  EXPECT_THAT(run_migration(kTargetUri), testing::HasSubstr("not a database"));
  EXPECT_THROW(check_archive_migration(directory_.get_path(), kTargetUri), ArchiveError);
  std::filesystem::remove(source_);
  EXPECT_NO_THROW(check_archive_migration(directory_.get_path(), kTargetUri));
  EXPECT_EQ(run_migration(kTargetUri), "");
}

TEST_F(ArchiveMigrationTest, KnownBugCopyCountsLateHandoverOfExpiredConnection) {
  SqlArchive source(source_, {.is_writer = true});
  const LedgerEntry entry =
      make_entry(make_closed_record(10, {.connection_id = 2, .session_id = 9}), RecordOrigin::final);
  source.write_batch(1, {entry}, {});
  ASSERT_TRUE(source.delete_connections(1, kFirstMinute + 48h));
  source.write_batch(1, {entry}, {});
  ASSERT_EQ(run_migration(kTargetUri), "");
  const bool has_expired_connection = target_.get_contents().contains({9, 2});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_expired_connection), "has_expired_connection");
}

// Expected to fail: release 0.2.0 does not record its archive's path.
TEST_F(ArchiveMigrationTest, CopiesAFileThatOnlyAnEarlierReleaseHasUsed) {
  remove(directory_.get_path() / "sqlite_archives.v1");
  run_migration(kTargetUri);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(target_.get_contents().size(), 5), "Which is: 0");
}

TEST_F(ArchiveMigrationTest, KnownBugMoveFromPostgresOmitsItsHistoryWithoutAnError) {
  ASSERT_EQ(run_migration(kTargetUri), "");
  ASSERT_EQ(target_.get_contents().size(), 5);
  // Queries must fail until the new archive has those connections.
  const std::string new_archive = directory_.get_path() / "new.db";
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(check_archive_migration(directory_.get_path(), new_archive), ArchiveError),
                          "it throws nothing");
}

}  // namespace
}  // namespace vuora
