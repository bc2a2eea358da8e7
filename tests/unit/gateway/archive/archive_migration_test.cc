#include "gateway/archive/archive_migration.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "core/ledger/history_log.h"
#include "core/ledger/retention_clock.h"
#include "core/ledger/test_records.h"
#include "gateway/archive/archive_reader.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/ledger_sources.h"
#include "gateway/archive/test_postgres.h"
#include "gateway/archive/upload_progress_writer.h"
#include "gateway/archive/value_file.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

class ArchiveMigrationTest : public testing::Test {
 protected:
  /// The source has more entries than one batch holds.
  ArchiveMigrationTest() {
    std::vector<LedgerEntry> entries;
    for (int index = 0; index < 4'500; ++index) {
      const ConnectionIdentity identity{.connection_id = 1, .session_id = static_cast<SessionId>((index % 5) - 2)};
      entries.push_back(
          make_entry(make_gateway_record(index, {}, identity), RecordOrigin::live, kFirstMinute + (index * 1min)));
      expected_contents_[entries.back().get_key()].add_entry(entries.back());
    }
    create_directories(get_ledger_directory(data_directory_));
    const SegmentFile segment = HistoryLog(storage_, 1).write_segment({entries.back()}, kFirstMinute);
    SqlArchive(source_, {.is_writer = true}).write_batch(1, entries, {{segment.id, {segment.size}}});
    run_migration(source_);
  }

  [[nodiscard]] MigrationConfig create_config(const std::string& archive) const {
    return {data_directory_, archive, 1, 720h};
  }

  [[nodiscard]] ArchiveMigration start_migration(const std::string& archive) const {
    const auto connect_archive = [this, archive] {
      if (!is_target_available_) throw ArchiveError("the target is unavailable");
      return std::make_shared<SqlArchive>(archive, SqlOptions{.is_writer = true});
    };
    return {create_config(archive), connect_archive, [] { return false; }};
  }

  /// Returns the error after `step_count` steps of a new process.
  std::string run_migration(const std::string& archive, int step_count = 10) {
    ArchiveMigration migration = start_migration(archive);
    while (step_count-- > 0) std::ignore = migration.run_step();
    has_pending_copy_ = migration.has_pending_copy();
    LedgerHealth health;
    migration.collect_health(health);
    return health.archive.current_error;
  }

  void expect_whole_history(const std::string& archive) const {
    EXPECT_NO_THROW(check_archive_migration(create_config(archive)));
    std::size_t connection_count = 0;
    visit_ledger({archive}, {.needs_every_minute = true}, [&](const ConnectionHistory& history) {
      ++connection_count;
      EXPECT_TRUE(expected_contents_.at(history.get_key()).get_entries() == history.get_entries());
    });
    EXPECT_EQ(connection_count, 5);
  }

  void expect_refusal(const std::string& archive) const {
    EXPECT_THAT([&] { check_archive_migration(create_config(archive)); },
                testing::ThrowsMessage<ArchiveError>(testing::HasSubstr("has yet to copy")));
  }

  TemporaryDirectory directory_;
  std::filesystem::path data_directory_ = directory_.get_path() / "data";
  std::filesystem::path list_path_ = data_directory_ / "used_archives.v1";
  FileStorage storage_{get_ledger_directory(data_directory_)};
  std::string source_ = directory_.get_path() / "archive.db";
  std::string target_ = directory_.get_path() / "new/archive.db";
  LedgerContents expected_contents_;
  bool is_target_available_ = true;
  bool has_pending_copy_ = false;
};

TEST_F(ArchiveMigrationTest, CopiesEveryMinuteDespiteAnOutageAndARestart) {
  expect_whole_history(source_);
  is_target_available_ = false;
  EXPECT_NE(run_migration(target_), "");
  is_target_available_ = true;
  EXPECT_EQ(run_migration(target_, 1), "");
  expect_refusal(target_);
  EXPECT_EQ(run_migration(target_), "");
  expect_whole_history(target_);
}

TEST_F(ArchiveMigrationTest, CopyRestartsIfTheTargetIsReplaced) {
  ArchiveMigration migration = start_migration(target_);
  ASSERT_EQ(migration.run_step(), 0s);
  std::filesystem::rename(target_, target_ + ".failed");
  while (migration.run_step() == 0s) {
  }
  expect_whole_history(target_);
}

TEST_F(ArchiveMigrationTest, CopyRestartsIfTheTargetIsOverwrittenInPlace) {
  std::ignore = SqlArchive(target_, {.is_writer = true});
  const std::string list = read_file(list_path_);
  const std::string backup = target_ + ".backup";
  std::filesystem::copy_file(target_, backup);
  for (const int step_count : {1, 2}) {
    write_file_atomically(list_path_, list);
    ArchiveMigration migration = start_migration(target_);
    for (int index = 0; index < step_count; ++index) ASSERT_EQ(migration.run_step(), 0s);
    std::filesystem::copy_file(backup, target_, std::filesystem::copy_options::overwrite_existing);
    while (migration.run_step() == 0s) {
    }
    expect_whole_history(target_);
    EXPECT_EQ(SqlArchive(target_, {}).read_markers().size(), 1);
  }
}

TEST_F(ArchiveMigrationTest, CopiedDataDirectoryKeepsHistoryThatMayHaveExpiredFromItsLog) {
  write_value_file(data_directory_ / "retention_clock.v1", RetentionClock{.running_duration = 1'000h});
  const std::filesystem::path original = std::exchange(data_directory_, directory_.get_path() / "copy");
  std::filesystem::copy(original, data_directory_, std::filesystem::copy_options::recursive);
  EXPECT_EQ(run_migration(target_), "");
  expect_whole_history(target_);
}

TEST_F(ArchiveMigrationTest, DamagedSourceFailsUntilItIsRemoved) {
  write_file_atomically(source_, std::string(4'096, 'x'));
  EXPECT_THAT(run_migration(target_), testing::HasSubstr("not a database"));
  expect_refusal(target_);
  std::filesystem::remove(source_);
  EXPECT_NO_THROW(check_archive_migration(create_config(target_)));
  EXPECT_EQ(run_migration(target_), "");
}

TEST_F(ArchiveMigrationTest, CopiesTheRowsBesideADamagedOne) {
  open_sql_connection(source_, {})
      ->execute_statement("UPDATE ledger_minutes SET gateway_record = x'01' WHERE minute = ?", encode_row(kFirstMinute),
                          {});
  EXPECT_THAT(run_migration(target_), testing::HasSubstr("1 of its rows"));
  expect_refusal(target_);
  EXPECT_EQ(sum_contents(read_stopped_ledgers({target_})), sum_contents(expected_contents_));
}

TEST_F(ArchiveMigrationTest, CopyReportsADamagedAccountKeyOrMinute) {
  std::filesystem::remove(source_);
  SqlArchive(source_, {.is_writer = true})
      .write_batch(1,
                   {make_entry(make_gateway_record(1), RecordOrigin::live, kFirstMinute),
                    make_entry(make_closed_record(2), RecordOrigin::final, kFirstMinute + 2min)},
                   {});
  const std::string content = read_file(source_);
  const std::string list = read_file(list_path_);
  for (const char* sql :
       {"UPDATE ledger_connections SET account = 'acmd'",
        "UPDATE ledger_connections SET connection_id = connection_id + 1",
        "UPDATE ledger_minutes SET minute = minute + 64 WHERE minute > (SELECT first_minute FROM ledger_connections)",
        "UPDATE ledger_minutes SET minute = minute - 1 WHERE minute > (SELECT first_minute FROM ledger_connections)",
        "UPDATE ledger_minutes SET minute = minute + 1 WHERE minute < (SELECT last_minute FROM ledger_connections)"}) {
    SCOPED_TRACE(sql);
    write_file_atomically(source_, content);
    write_file_atomically(list_path_, list);
    open_sql_connection(source_, {})->execute_statement(sql, {}, {});
    EXPECT_THAT(run_migration(target_, 2), testing::HasSubstr("of its rows are damaged"));
    expect_refusal(target_);
  }
}

TEST_F(ArchiveMigrationTest, CopyExcludesLateHandoverOfExpiredConnection) {
  SqlArchive source(source_, {.is_writer = true});
  const GatewayRecord record = make_closed_record(10, {.connection_id = 2, .session_id = 9});
  source.write_batch(1, {make_entry(record, RecordOrigin::final)}, {});
  ASSERT_TRUE(source.delete_connections(1, kFirstMinute + 48h));
  source.write_batch(1, {make_entry(record, RecordOrigin::handover)}, {});
  ASSERT_EQ(run_migration(target_), "");
  expect_whole_history(target_);
}

TEST_F(ArchiveMigrationTest, StopDuringTheCopyDoesNotCoverTheGateway) {
  UploadProgressWriter writer({1}, storage_, [&] { return std::make_shared<SqlArchive>(target_, SqlOptions{}); });
  SqlArchive(target_, {.is_writer = true}).write_batch(1, {}, SqlArchive(source_, {}).read_watermarks(1));
  for (const int step_count : {1, 10}) {
    run_migration(target_, step_count);
    writer.write_progress(kFirstMinute, {}, has_pending_copy_, true);
    EXPECT_EQ(ArchiveReader(target_, {}).covers_gateway(1, {.end = kFirstMinute}, 0, kFirstMinute), step_count == 10);
  }
}

TEST_F(ArchiveMigrationTest, CopyCoversOnlyTheGatewaysThatHaveNotRunSinceTheirStop) {
  SqlArchive source(source_, {});
  for (const GatewayId id : {1, 2, 3, 4}) {
    source.write_batch(id, {}, {{SegmentId{1s}, {.size = 5}}});
    source.write_progress(id, UploadProgress{kFirstMinute, true, 7});
  }
  source.write_batch(3, {}, {{SegmentId{2s}, {.size = 5}}});
  SqlArchive(target_, {.is_writer = true}).write_progress(4, {.run_number = 8});
  for (const int step_count : {1, 10}) {
    run_migration(target_, step_count);
    for (const GatewayId id : {1, 2, 3, 4}) {
      EXPECT_EQ(ArchiveReader(target_, {}).covers_gateway(id, {}, 7, kFirstMinute), id == 2 && step_count == 10) << id;
    }
  }
}

TEST_F(ArchiveMigrationTest, DumpDoesNotCoverAGatewayOfAnEarlierReleaseThatHasNotMoved) {
  for (const std::string& archive : {source_, target_}) {
    SqlArchive(archive, {.is_writer = true}).write_batch(2, {}, {{SegmentId{1s}, {.size = 5}}});
  }
  ASSERT_EQ(run_migration(target_), "");
  EXPECT_FALSE(ArchiveReader(target_, {}).covers_gateway(2, {}, 0, kFirstMinute));
}

TEST_F(ArchiveMigrationTest, CopiesAFileThatOnlyAnEarlierReleaseHasUsed) {
  remove(list_path_);
  run_migration(target_, 2);
  expect_refusal(target_);
  run_migration(target_);
  expect_whole_history(target_);
}

TEST_F(ArchiveMigrationTest, UpgradeIgnoresABackupAndAnotherInstallationsFile) {
  remove(list_path_);
  std::filesystem::copy_file(source_, source_ + ".backup");
  SqlArchive(source_ + ".other", {.is_writer = true})
      .write_batch(1, {make_entry(make_closed_record(10), RecordOrigin::final)}, {{SegmentId{1s}, {.size = 5}}});
  expect_whole_history(source_);
  EXPECT_EQ(run_migration(source_, 1), "");
  EXPECT_FALSE(has_pending_copy_);
  expect_whole_history(source_);
}

/// Gateway 2 still uses the previous archive when the local gateway has copied it.
class RemainingGatewayTest : public ArchiveMigrationTest {
 protected:
  RemainingGatewayTest() {
    std::filesystem::remove(source_);
    run_migration(source_);
    SqlArchive(source_, {}).write_progress(2, {current_minute_, false, 7});
    run_listed_migration();
    SqlArchive(source_, {}).write_batch(2, {make_entry(make_closed_record(10), RecordOrigin::final)}, {});
  }

  void run_listed_migration(int step_count = 10) const {
    ArchiveMigration migration = start_migration(target_);
    migration.set_peer_lister([this] { return peer_ids_; });
    while (step_count-- > 0) std::ignore = migration.run_step();
  }

  void check_query() const {
    check_archive_migration(create_config(target_), [this] { return peer_ids_; });
  }

  [[nodiscard]] Traffic query_sent() const {
    check_query();
    return sum_contents(read_stopped_ledgers({target_})).sent;
  }

  void expect_no_remaining_gateway() const {
    EXPECT_THAT(read_value_file<ArchiveList>(list_path_).value().copied_archives.at(0).remaining_gateways,
                testing::IsEmpty());
  }

  /// Another fleet has recreated the previous archive, and has a stopped gateway with the same id.
  void recreate_source() const {
    std::filesystem::remove(source_);
    SqlArchive source(source_, {.is_writer = true});
    source.write_markers({{99, current_minute_}});
    const GatewayRecord record = make_closed_record(5, {.connection_id = 9, .session_id = 9});
    source.write_batch(2, {make_entry(record, RecordOrigin::final)}, {});
    source.write_progress(2, {current_minute_ - 2min, true, 9});
  }

  std::set<GatewayId> peer_ids_{2};
  Minute current_minute_ = floor_to_minute(get_wall_time());
};

TEST_F(RemainingGatewayTest, QueriesFailFromItsRemovalUntilItsUploadsAreCopied) {
  run_listed_migration();
  EXPECT_NO_THROW(check_query());
  peer_ids_.clear();
  EXPECT_THROW(check_query(), ArchiveError);
  run_listed_migration(1);
  expect_refusal(target_);
  run_listed_migration();
  EXPECT_EQ(query_sent(), make_traffic(10));

  // It still ran after its removal.
  SqlArchive(source_, {}).write_batch(2, {make_entry(make_closed_record(11), RecordOrigin::final)}, {});
  SqlArchive(source_, {}).write_progress(2, {current_minute_, true, 7});
  run_listed_migration();
  EXPECT_EQ(query_sent(), make_traffic(11));
  expect_no_remaining_gateway();
}

TEST_F(RemainingGatewayTest, UploadsAreCopiedAfterAStopWithoutARestart) {
  SqlArchive(source_, {}).write_progress(2, {current_minute_ - 2min, true, 7});
  run_listed_migration();
  EXPECT_EQ(query_sent(), make_traffic(10));
  EXPECT_TRUE(ArchiveReader(target_, {}).covers_gateway(2, {}, 7, get_wall_time()));
}

TEST_F(RemainingGatewayTest, AbortedMoveIsNotNeededByAGatewayThatNeverLeft) {
  write_file_atomically(source_, std::string(4'096, 'x'));
  const std::string list = read_file(list_path_);
  peer_ids_.clear();
  for (const bool is_stopped : {false, true}) {
    write_file_atomically(list_path_, list);
    SqlArchive(target_, {}).write_progress(2, {current_minute_ + (is_stopped ? 0min : 1min), is_stopped, 7});
    EXPECT_NO_THROW(check_query());
    run_listed_migration();
    EXPECT_NO_THROW(check_query());
  }
}

TEST_F(RemainingGatewayTest, PreviousArchiveIsNotNeededOnceItHasMoved) {
  SqlArchive(target_, {}).write_progress(2, {.run_number = 8});
  write_file_atomically(source_, std::string(4'096, 'x'));
  peer_ids_.clear();
  EXPECT_NO_THROW(check_query());
  run_listed_migration();
  EXPECT_NO_THROW(check_query());
  expect_no_remaining_gateway();
}

TEST_F(RemainingGatewayTest, QueriesFailFromItsReplacementUntilItsUploadsAreCopied) {
  SqlArchive(source_, {}).write_batch(2, {}, {{SegmentId{1s}, {.size = 5}}});
  SqlArchive(target_, {}).write_progress(2, {.run_number = 8});
  expect_refusal(target_);
  run_listed_migration();
  EXPECT_EQ(query_sent(), make_traffic(10));
}

TEST_F(RemainingGatewayTest, QueriesFailAfterItsReplacementWhileThePreviousArchiveIsUnreadable) {
  SqlArchive(source_, {}).write_batch(2, {}, {{SegmentId{1s}, {.size = 5}}});
  run_listed_migration();
  const std::string content = read_file(source_);
  write_file_atomically(source_, std::string(4'096, 'x'));
  SqlArchive(target_, {}).write_progress(2, {.run_number = 8});
  run_listed_migration();
  expect_refusal(target_);
  write_file_atomically(source_, content);
  run_listed_migration();
  EXPECT_EQ(query_sent(), make_traffic(10));
}

TEST_F(RemainingGatewayTest, UploadOfItsLogShowsAMoveWhileThePreviousArchiveIsUnreadable) {
  const Watermarks watermarks{{SegmentId{1s}, {.size = 5}}};
  SqlArchive(source_, {}).write_batch(2, {}, watermarks);
  run_listed_migration();
  write_file_atomically(source_, std::string(4'096, 'x'));
  SqlArchive(target_, {}).write_progress(2, {.run_number = 8});
  run_listed_migration();
  SqlArchive(target_, {}).write_batch(2, {}, watermarks);
  EXPECT_NO_THROW(check_query());
  run_listed_migration();
  expect_no_remaining_gateway();
}

TEST_F(RemainingGatewayTest, CorrectionOfItsClockIsNoMove) {
  SqlArchive(source_, {}).write_progress(2, {current_minute_ - 1min, false, 7});
  run_listed_migration();
  peer_ids_.clear();
  run_listed_migration();
  EXPECT_EQ(query_sent(), make_traffic(10));
}

TEST_F(RemainingGatewayTest, QueriesFailAfterItsRemovalIfAnotherFleetHasRecreatedThePreviousArchive) {
  recreate_source();
  peer_ids_.clear();
  run_listed_migration();
  expect_refusal(target_);
  EXPECT_THAT(read_stopped_ledgers({target_}), testing::IsEmpty());
}

/// Gateway 3 starts with the previous archive after every other gateway has moved.
class LateGatewayTest : public RemainingGatewayTest {
 protected:
  LateGatewayTest() {
    SqlArchive(source_, {}).write_progress(2, {current_minute_ - 2min, true, 7});
    run_listed_migration();
  }

  /// Release 0.2.0 records no `progress`.
  void upload_connection(std::optional<UploadProgress> progress) const {
    SqlArchive source(source_, {});
    const GatewayRecord record = make_closed_record(5, {.connection_id = 9, .session_id = 9});
    source.write_batch(3, {make_entry(record, RecordOrigin::final)}, {{SegmentId{1s}, {.size = 5}}});
    if (progress) source.write_progress(3, *progress);
  }

  void expect_refusal_until_copy() const {
    EXPECT_THROW(check_query(), ArchiveError);
    run_listed_migration();
    EXPECT_EQ(query_sent(), make_traffic(15));
    run_listed_migration(1);
    EXPECT_NO_THROW(check_query());
  }
};

TEST_F(LateGatewayTest, IsCopiedAfterItsStopAndRemoval) {
  upload_connection(UploadProgress{current_minute_, true, 1});
  expect_refusal_until_copy();
}

TEST_F(LateGatewayTest, IsCopiedAfterItsCrashAndRemoval) {
  upload_connection(UploadProgress{current_minute_, false, 1});
  expect_refusal_until_copy();
}

TEST_F(LateGatewayTest, IsCopiedAfterACrashBeforeItsFirstCompleteMinute) {
  upload_connection(UploadProgress{.run_number = 1});
  expect_refusal_until_copy();
}

TEST_F(LateGatewayTest, IsCopiedIfItRunsAnEarlierRelease) {
  upload_connection(std::nullopt);
  expect_refusal_until_copy();
}

TEST_F(LateGatewayTest, IsCopiedIfItWasRolledBackAfterItsLastStop) {
  SqlArchive(source_, {}).write_progress(3, {current_minute_ - 2min, true, 1});
  run_listed_migration();
  upload_connection(std::nullopt);
  expect_refusal_until_copy();
}

// Only its marker differs from a late gateway of this fleet that has not announced its run.
TEST_F(LateGatewayTest, KnownBugGatewayOfAnotherFleetInTheSameTablesIsCopied) {
  SqlArchive(source_, {}).write_markers({{99, current_minute_}});
  upload_connection(UploadProgress{current_minute_, true, 1});
  run_listed_migration();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(query_sent(), make_traffic(10)), "query_sent");
}

TEST_F(LateGatewayTest, IsCopiedAfterAnOutageOfThePreviousArchive) {
  const std::string content = read_file(source_);
  write_file_atomically(source_, std::string(4'096, 'x'));
  run_listed_migration();
  EXPECT_NO_THROW(check_query());
  write_file_atomically(source_, content);
  upload_connection(UploadProgress{current_minute_, true, 1});
  run_listed_migration();
  EXPECT_EQ(query_sent(), make_traffic(15));
}

TEST_F(LateGatewayTest, RecreatedArchiveIsCopiedOnlyIfItsGatewayHasAnnouncedItsRun) {
  recreate_source();
  run_listed_migration();
  EXPECT_EQ(query_sent(), make_traffic(10));
  write_value_file(data_directory_ / "gateway_runs.v1", std::vector<GatewayRun>{{2, 9}});
  run_listed_migration();
  EXPECT_EQ(query_sent(), make_traffic(15));
}

TEST_F(LateGatewayTest, AnnouncementOfItsRunOnPostgresIsNoMoveToItsOwnFile) {
  const TestPostgres postgres;
  source_ = postgres.get_uri();
  ASSERT_EQ(run_migration(source_), "");
  SqlArchive(source_, {}).write_progress(3, {current_minute_ - 1h, true, 1});
  target_ += ".second";
  run_listed_migration();
  upload_connection(UploadProgress{current_minute_, false, 2});
  write_value_file(data_directory_ / "gateway_runs.v1", std::vector<GatewayRun>{{3, 2}});
  peer_ids_ = {3};
  run_listed_migration();
  EXPECT_NO_THROW(check_query());
  peer_ids_.clear();
  expect_refusal_until_copy();
}

class RestrictedTargetTest : public RemainingGatewayTest {
 protected:
  RestrictedTargetTest() {
    std::ignore = SqlArchive(postgres_.get_uri(), {.is_writer = true});
    for (const char* sql : {"DROP TABLE ledger_progress", "CREATE ROLE restricted",
                            "GRANT ALL ON ALL TABLES IN SCHEMA public TO restricted"}) {
      open_sql_connection(postgres_.get_uri(), {})->execute_statement(sql, {}, {});
    }
    std::filesystem::remove(target_);
    EXPECT_EQ(run_migration(source_), "");
    target_ = postgres_.get_uri() + "&options=-crole%3Drestricted";
    write_value_file(data_directory_ / "gateway_runs.v1", std::vector<GatewayRun>{{2, 7}});
    peer_ids_ = {2, 3};
    run_listed_migration();
  }

  void move_gateway_and_stop_source() const {
    for (const std::string& archive : {source_, target_})
      SqlArchive(archive, {.is_writer = true}).write_batch(2, {}, {{SegmentId{1s}, {.size = 5}}});
    run_listed_migration();
    write_file_atomically(source_, std::string(4'096, 'x'));
  }

  /// A wiped gateway restores its log under new segment ids.
  void wipe_and_remove_gateway() {
    open_sql_connection(target_, {})
        ->execute_statement("UPDATE ledger_watermarks SET segment_id = segment_id + 1 WHERE uploader_id = 2", {}, {});
    peer_ids_.erase(2);
  }

  TestPostgres postgres_;
};

TEST_F(RestrictedTargetTest, WipeAndRemovalOfAMovedGatewayNeedNoStoppedSource) {
  move_gateway_and_stop_source();
  run_listed_migration();
  wipe_and_remove_gateway();
  EXPECT_NO_THROW(check_query());
}

TEST_F(RestrictedTargetTest, KnownBugWipeBeforeThePollOfTheStoppedSourceFailsQueries) {
  move_gateway_and_stop_source();
  wipe_and_remove_gateway();
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(check_query()), "has yet to copy");
}

TEST_F(RestrictedTargetTest, KnownBugUploadOfAReplacedGatewayIsOmitted) {
  SqlArchive(source_, {})
      .write_batch(2, {make_entry(make_closed_record(11), RecordOrigin::final)}, {{SegmentId{1s}, {.size = 5}}});
  write_value_file(data_directory_ / "gateway_runs.v1", std::vector<GatewayRun>{{2, 8}});
  run_listed_migration();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(query_sent(), make_traffic(11)), "query_sent");
}

TEST_F(RestrictedTargetTest, NeedsACopyOnlyIfItLacksTheLastUploadOfARemovedGateway) {
  const Watermarks watermarks{{SegmentId{1s}, {.size = 5}}};
  SqlArchive(source_, {}).write_batch(2, {make_entry(make_closed_record(11), RecordOrigin::final)}, watermarks);
  for (const std::string& archive : {source_, target_})
    SqlArchive(archive, {.is_writer = true}).write_batch(3, {}, watermarks);
  peer_ids_ = {2};
  EXPECT_NO_THROW(check_query());
  peer_ids_.clear();
  EXPECT_THROW(check_query(), ArchiveError);
  run_listed_migration();
  run_listed_migration(1);
  EXPECT_EQ(query_sent(), make_traffic(11));
}

/// Release 0.2.0 has run for longer than the log's retention, with an archive that no search finds.
class UnlocatedArchiveTest : public ArchiveMigrationTest {
 protected:
  UnlocatedArchiveTest() {
    remove(list_path_);
    create_directory(directory_.get_path() / "other");
    std::filesystem::rename(source_, previous_archive_);
    write_value_file(data_directory_ / "retention_clock.v1", RetentionClock{.running_duration = 1'000h});
  }

  void expect_missing_archive() {
    const auto names_remedy = testing::HasSubstr("start the gateway once with the previous `archive`");
    EXPECT_THAT(run_migration(target_), names_remedy);
    EXPECT_TRUE(has_pending_copy_);
    EXPECT_THAT([&] { check_archive_migration({data_directory_, target_}); },
                testing::ThrowsMessage<ArchiveError>(names_remedy));
  }

  std::string previous_archive_ = directory_.get_path() / "other/archive.db";
};

TEST_F(UnlocatedArchiveTest, QueriesFailUntilItIsCopied) {
  std::ignore = SqlArchive(target_, {.is_writer = true});
  expect_missing_archive();
  const SegmentFile segment = list_segments(storage_).front();
  SqlArchive(target_, {}).write_dependent_batch(1, {}, {{segment.id, {segment.size}}}, {{segment.id, 0}});
  expect_missing_archive();
  EXPECT_EQ(run_migration(previous_archive_), "");
  EXPECT_EQ(run_migration(target_), "");
  expect_whole_history(target_);
}

TEST_F(UnlocatedArchiveTest, StaysMissingAfterACrashThatFollowsTheFirstUpload) {
  const SegmentFile segment = list_segments(storage_).front();
  start_migration(target_).connect_archive()->write_dependent_batch(1, {}, {{segment.id, {segment.size}}},
                                                                    {{segment.id, 0}});
  expect_missing_archive();
}

/// The log has all of its own history, but a retired gateway's is only in the previous archive.
class YoungGatewayTest : public UnlocatedArchiveTest {
 protected:
  YoungGatewayTest() {
    write_value_file(data_directory_ / "retention_clock.v1", RetentionClock{});
    storage_.remove_file(list_segments(storage_).front().get_name());
    create_legacy_archive(previous_archive_);
  }

  static void create_legacy_archive(const std::string& archive) {
    std::ignore = SqlArchive(archive, {.is_writer = true});
    open_sql_connection(archive, {})->execute_statement("DROP TABLE ledger_origin", {}, {});
  }

  /// Uploads the segment to `archive`, unless that is empty.
  void write_segment(Duration age, const std::string& archive) {
    const SegmentFile segment =
        HistoryLog(storage_, 1)
            .write_segment({make_entry(make_closed_record(1), RecordOrigin::final)}, get_wall_time() - age);
    if (!archive.empty()) SqlArchive(archive, {}).write_batch(1, {}, {{segment.id, {segment.size}}});
  }

  void expect_copy_after_start_with_previous_archive() {
    expect_missing_archive();
    EXPECT_EQ(run_migration(previous_archive_), "");
    EXPECT_EQ(run_migration(target_), "");
    expect_whole_history(target_);
  }

  void expect_no_refusal(const std::string& archive) {
    EXPECT_EQ(run_migration(archive), "");
    EXPECT_NO_THROW(check_archive_migration(create_config(archive)));
  }
};

TEST_F(YoungGatewayTest, MissesThePreviousArchive) {
  write_segment(1min, previous_archive_);
  expect_copy_after_start_with_previous_archive();
}

// The previous archive may have the history of retired gateways.
TEST_F(YoungGatewayTest, KnownBugChangeOfArchiveIsAcceptedWithoutAnySession) {
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(run_migration(target_), ""), "run_migration");
}

TEST_F(YoungGatewayTest, MissesThePreviousArchiveIfTheNewOneIsOfAnEarlierRelease) {
  write_segment(2h, previous_archive_);
  write_segment(1h, previous_archive_);
  create_legacy_archive(target_);
  expect_copy_after_start_with_previous_archive();
}

TEST_F(YoungGatewayTest, MissesThePreviousArchiveBesideALeftoverSqliteFile) {
  create_legacy_archive(source_);
  write_segment(2min, source_);
  write_segment(1min, previous_archive_);
  expect_copy_after_start_with_previous_archive();
}

TEST_F(YoungGatewayTest, MissesThePreviousArchiveAfterAReturnToALeftoverSqliteFile) {
  create_legacy_archive(target_);
  write_segment(3h, target_);
  write_segment(2h, previous_archive_);
  write_segment(1h, previous_archive_);
  expect_copy_after_start_with_previous_archive();
}

TEST_F(YoungGatewayTest, AcceptsTheSameArchiveAfterACrashBeforeTheFirstUpload) {
  write_segment(1h, "");
  expect_no_refusal(previous_archive_);
}

TEST_F(YoungGatewayTest, AcceptsTheSameArchiveBesideALeftoverSqliteFile) {
  create_legacy_archive(source_);
  write_segment(3h, source_);
  write_segment(2h, previous_archive_);
  write_segment(1h, "");
  expect_no_refusal(previous_archive_);
}

// The gateways that have uploaded to the file copy it.
TEST_F(YoungGatewayTest, LeavesASharedSqliteFileWithoutHavingHadASession) {
  std::filesystem::rename(previous_archive_, source_);
  expect_no_refusal(target_);
}

// The data directory and the new archive equal those after a crash before the first upload.
TEST_F(YoungGatewayTest, KnownBugOneLogFileDoesNotShowAChangeToAnotherArchiveOfAnEarlierRelease) {
  write_segment(1h, previous_archive_);
  create_legacy_archive(target_);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(run_migration(target_), ""), "run_migration");
}

// The dump equals the previous archive after a crash before the upload of the last log file.
TEST_F(YoungGatewayTest, KnownBugStaleDumpOfThePreviousArchiveIsAccepted) {
  write_segment(2h, previous_archive_);
  create_directories(std::filesystem::path(target_).parent_path());
  open_sql_connection(previous_archive_, {})->execute_statement("VACUUM INTO '" + target_ + "'", {}, {});
  write_segment(1h, previous_archive_);
  SqlArchive(previous_archive_, {}).write_batch(2, {make_entry(make_closed_record(10), RecordOrigin::final)}, {});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(run_migration(target_), ""), "run_migration");
}

// The data directory and the file equal those of a gateway that has used no other archive.
TEST_F(YoungGatewayTest, KnownBugPreviousArchiveIsNotMissedWithoutASessionSinceALeftoverSqliteFile) {
  create_legacy_archive(source_);
  write_segment(1h, source_);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(run_migration(target_), ""), "run_migration");
}

TEST_F(UnlocatedArchiveTest, IsMissedEvenIfTheWholeLogHasExpired) {
  storage_.remove_file(list_segments(storage_).front().get_name());
  expect_missing_archive();
}

TEST_F(UnlocatedArchiveTest, IsMissedIfTheLogHasExpiredAndAnotherGatewayHasCreatedTheTables) {
  storage_.remove_file(list_segments(storage_).front().get_name());
  SqlArchive(target_, {.is_writer = true})
      .write_batch(2, {make_entry(make_closed_record(10), RecordOrigin::final)}, {{SegmentId{1s}, {.size = 5}}});
  expect_missing_archive();
}

TEST_F(UnlocatedArchiveTest, IdleGatewayAcceptsAnEmptyArchiveOnlyIfAnEarlierReleaseCreatedIt) {
  storage_.remove_file(list_segments(storage_).front().get_name());
  std::ignore = SqlArchive(target_, {.is_writer = true});
  expect_missing_archive();
  remove(list_path_);
  open_sql_connection(target_, {})->execute_statement("DROP TABLE ledger_origin", {}, {});
  EXPECT_EQ(run_migration(target_), "");
  EXPECT_NO_THROW(check_archive_migration(create_config(target_)));
}

TEST_F(UnlocatedArchiveTest, IsNotAnArchiveThatTheGatewayLeftBeforeItsLogBegins) {
  SqlArchive(target_, {.is_writer = true})
      .write_batch(1, {make_entry(make_closed_record(10), RecordOrigin::final)}, {{SegmentId{1s}, {.size = 5}}});
  expect_missing_archive();
  expect_missing_archive();
  remove(list_path_);
  storage_.remove_file(list_segments(storage_).front().get_name());
  expect_missing_archive();
}

TEST_F(UnlocatedArchiveTest, UpgradeWithTheSameArchiveFailsNoQueryAfterTheWholeLogHasExpired) {
  const SegmentFile segment = list_segments(storage_).front();
  storage_.remove_file(segment.get_name());
  SqlArchive(previous_archive_, {}).write_batch(1, {}, {{segment.id, {}}});
  EXPECT_NO_THROW(check_archive_migration(create_config(previous_archive_)));
  EXPECT_EQ(run_migration(previous_archive_), "");
  EXPECT_FALSE(has_pending_copy_);
}

TEST_F(UnlocatedArchiveTest, UpgradeWithTheSameArchiveFailsNoQuery) {
  EXPECT_NO_THROW(check_archive_migration(create_config(previous_archive_)));
  for (const bool is_available : {false, true}) {
    is_target_available_ = is_available;
    EXPECT_EQ(run_migration(previous_archive_), "");
    EXPECT_NO_THROW(check_archive_migration({data_directory_, previous_archive_}));
  }
}

TEST_F(UnlocatedArchiveTest, DeletingTheListDiscardsIt) {
  ArchiveMigration migration = start_migration(target_);
  EXPECT_LT(migration.run_step(), 1min);
  ASSERT_TRUE(migration.has_pending_copy());
  remove(list_path_);
  std::ignore = migration.run_step();
  EXPECT_FALSE(migration.has_pending_copy());
  EXPECT_EQ(run_migration(target_), "");
  EXPECT_NO_THROW(check_archive_migration(create_config(target_)));
}

TEST_F(ArchiveMigrationTest, MoveFromPostgresCopiesItsHistory) {
  const TestPostgres postgres;
  ASSERT_EQ(run_migration(postgres.get_uri()), "");
  expect_whole_history(postgres.get_uri());
  expect_refusal(target_);
  EXPECT_EQ(run_migration(target_), "");
  expect_whole_history(target_);
}

TEST_F(ArchiveMigrationTest, MistypedUriAndAnotherUriOfTheDatabaseNeedNoCopy) {
  const TestPostgres postgres;
  ASSERT_NE(run_migration("postgresql:///mistyped?host=" + data_directory_.native()), "");
  ASSERT_EQ(run_migration(postgres.get_uri()), "");
  const std::string other_uri = "postgres" + postgres.get_uri().substr(postgres.get_uri().find(':'));
  expect_whole_history(other_uri);
  EXPECT_EQ(run_migration(other_uri, 1), "");
  EXPECT_FALSE(has_pending_copy_);

  // A dump that is older than the log does need one.
  open_sql_connection(other_uri, {})->execute_statement("UPDATE ledger_markers SET minute = minute - 50000", {}, {});
  expect_refusal(postgres.get_uri());
}

TEST_F(ArchiveMigrationTest, CopiesWhatARetiredGatewayUploadedAfterTheDatabaseWasCopied) {
  const TestPostgres postgres;
  std::filesystem::remove(source_);
  ASSERT_EQ(run_migration(postgres.get_uri()), "");
  SqlArchive(postgres.get_uri(), {}).write_progress(2, UploadProgress{kFirstMinute, false, 7});
  open_sql_connection(postgres.get_uri(), {})->execute_statement("CREATE DATABASE copy TEMPLATE postgres", {}, {});
  const std::string copy_uri = postgres.get_uri() + "&dbname=copy";
  SqlArchive source(postgres.get_uri(), {});
  source.write_batch(2, {make_entry(make_closed_record(10), RecordOrigin::final)},
                     {{SegmentId{1s}, {5, {kFirstMinute, kFirstMinute + 1min}}}});
  source.write_progress(2, UploadProgress{kFirstMinute, true, 7});
  start_migration(postgres.get_uri()).run_final_step();

  const auto administrator = open_sql_connection(copy_uri, {});
  administrator->execute_statement("ALTER DATABASE postgres ALLOW_CONNECTIONS false", {}, {});
  EXPECT_THAT(run_migration(copy_uri, 1), testing::HasSubstr("cannot copy"));
  expect_refusal(copy_uri);
  administrator->execute_statement("ALTER DATABASE postgres ALLOW_CONNECTIONS true", {}, {});
  EXPECT_EQ(run_migration(copy_uri, 1), "");
  expect_refusal(copy_uri);
  EXPECT_EQ(run_migration(copy_uri), "");
  EXPECT_NO_THROW(check_archive_migration(create_config(copy_uri)));
  EXPECT_EQ(sum_contents(read_stopped_ledgers({copy_uri})).sent, make_traffic(10));
  EXPECT_TRUE(ArchiveReader(copy_uri, {}).covers_gateway(2, {}, 7, kFirstMinute));
}

/// The fleet moves to a copy of its database, which is then unreachable.
class CopiedDatabaseTest : public ArchiveMigrationTest {
 protected:
  CopiedDatabaseTest() {
    std::filesystem::remove(source_);
    run_migration(postgres_.get_uri());
    upload_log(postgres_.get_uri(), 5);
  }

  static void upload_log(const std::string& archive, std::size_t size) {
    SqlArchive(archive, {}).write_batch(2, {}, {{SegmentId{1s}, {.size = 9}}, {SegmentId{2s}, {.size = size}}});
  }

  static void write_progress(const std::string& archive, UploadProgress progress) {
    SqlArchive(archive, {}).write_progress(2, progress);
  }

  void upload_connection() const {
    SqlArchive(postgres_.get_uri(), {})
        .write_batch(2, {make_entry(make_closed_record(10), RecordOrigin::final, current_minute_)},
                     {{SegmentId{3s}, {5, {current_minute_, current_minute_ + 5min}}}});
  }

  void copy_database() const {
    open_sql_connection(postgres_.get_uri(), {})->execute_statement("CREATE DATABASE copy TEMPLATE postgres", {}, {});
  }

  void stop_gateway() const { start_migration(postgres_.get_uri()).run_final_step(); }

  void stop_database() const {
    open_sql_connection(copy_uri_, {})->execute_statement("ALTER DATABASE postgres ALLOW_CONNECTIONS false", {}, {});
  }

  void expect_database_is_needed(bool is_needed) {
    EXPECT_EQ(run_migration(copy_uri_, 1).starts_with("cannot copy"), is_needed);
    if (is_needed) {
      expect_refusal(copy_uri_);
    } else {
      EXPECT_NO_THROW(check_archive_migration(create_config(copy_uri_)));
    }
  }

  TestPostgres postgres_;
  std::string copy_uri_ = postgres_.get_uri() + "&dbname=copy";
  Minute current_minute_ = floor_to_minute(get_wall_time());
};

TEST_F(CopiedDatabaseTest, IsNeededUntilTheCopyHasTheLastUploadOfACrashedGateway) {
  write_progress(postgres_.get_uri(), {current_minute_ - 24h, false, 7});
  copy_database();
  upload_log(postgres_.get_uri(), 6);
  stop_gateway();
  stop_database();
  expect_database_is_needed(true);
  upload_log(copy_uri_, 6);
  expect_database_is_needed(false);
}

TEST_F(CopiedDatabaseTest, IsNeededUntilEachRunningGatewayHasUsedTheCopy) {
  write_progress(postgres_.get_uri(), {current_minute_, false, 7});
  stop_gateway();
  copy_database();
  upload_log(postgres_.get_uri(), 6);
  stop_database();
  expect_database_is_needed(true);
  const std::string list = read_file(list_path_);
  for (const UploadProgress& progress :
       {UploadProgress{current_minute_, false, 8}, UploadProgress{current_minute_, true, 7},
        UploadProgress{current_minute_ + 5min, false, 7}}) {
    write_file_atomically(list_path_, list);
    write_progress(copy_uri_, progress);
    expect_database_is_needed(false);
  }
}

TEST_F(CopiedDatabaseTest, UploadsOfAGatewayThatStartsWithItAfterTheCopyAreCopied) {
  copy_database();
  ArchiveMigration migration = start_migration(copy_uri_);
  std::set<GatewayId> peer_ids{3};
  migration.set_peer_lister([&] { return peer_ids; });
  while (migration.run_step() == 0s) {
  }
  SqlArchive source(postgres_.get_uri(), {});
  source.write_batch(3, {make_entry(make_closed_record(10), RecordOrigin::final, current_minute_)},
                     {{SegmentId{1s}, {5, {current_minute_, current_minute_ + 5min}}}});
  source.write_progress(3, {current_minute_, true, 1});
  peer_ids.clear();
  while (migration.run_step() == 0s) {
  }
  EXPECT_FALSE(migration.has_pending_copy());
  EXPECT_EQ(sum_contents(read_stopped_ledgers({copy_uri_})).sent, make_traffic(10));
}

TEST_F(CopiedDatabaseTest, UploadsOfAGatewayThatIsReplacedUnderItsIdAreCopied) {
  write_progress(postgres_.get_uri(), {current_minute_, false, 7});
  copy_database();
  ASSERT_EQ(run_migration(copy_uri_), "");
  SqlArchive(postgres_.get_uri(), {})
      .write_batch(2, {make_entry(make_closed_record(10), RecordOrigin::final, current_minute_)},
                   {{SegmentId{3s}, {5, {current_minute_, current_minute_ + 1min}}}});
  write_progress(copy_uri_, {.run_number = 8});
  EXPECT_EQ(run_migration(copy_uri_), "");
  EXPECT_EQ(sum_contents(read_stopped_ledgers({copy_uri_})).sent, make_traffic(10));
  EXPECT_EQ(run_migration(copy_uri_, 1), "");
  EXPECT_FALSE(has_pending_copy_);
}

TEST_F(CopiedDatabaseTest, QueryFailsAsSoonAsAGatewayIsReplaced) {
  write_progress(postgres_.get_uri(), {current_minute_, false, 7});
  copy_database();
  ASSERT_EQ(run_migration(copy_uri_), "");
  upload_log(postgres_.get_uri(), 6);
  write_progress(copy_uri_, {.run_number = 8});
  expect_refusal(copy_uri_);
}

// The copy has every upload that was seen, as it does after a move.
TEST_F(CopiedDatabaseTest, KnownBugUnseenUploadOfAReplacedGatewayIsOmittedIfTheDatabaseIsDown) {
  write_progress(postgres_.get_uri(), {current_minute_, false, 7});
  copy_database();
  ASSERT_EQ(run_migration(copy_uri_), "");
  upload_log(postgres_.get_uri(), 6);
  stop_database();
  write_progress(copy_uri_, {.run_number = 8});
  EXPECT_NONFATAL_FAILURE(expect_refusal(copy_uri_), "does not throw");
}

// The new host announces a later run, as a gateway does that has moved to its own file.
TEST_F(CopiedDatabaseTest, KnownBugUploadOfAReplacedGatewayIsOmittedInAMoveToSqliteFiles) {
  write_progress(postgres_.get_uri(), {current_minute_, false, 7});
  ASSERT_EQ(run_migration(target_), "");
  upload_connection();
  write_value_file(data_directory_ / "gateway_runs.v1", std::vector<GatewayRun>{{2, 8}});
  ASSERT_EQ(run_migration(target_), "");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sum_contents(read_stopped_ledgers({target_})).sent, make_traffic(10)), "sent");
}

TEST_F(CopiedDatabaseTest, KnownBugLaterUploadWithAChangedKeyIsOmitted) {
  copy_database();
  upload_connection();
  open_sql_connection(postgres_.get_uri(), {})
      ->execute_statement("UPDATE ledger_minutes SET session_id = session_id + 1", {}, {});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(run_migration(copy_uri_), ""), "run_migration");
}

TEST_F(CopiedDatabaseTest, HistoryThatALaterGatewayBroughtIsCopied) {
  copy_database();
  SqlArchive source(postgres_.get_uri(), {});
  source.write_batch(3, {make_entry(make_closed_record(10), RecordOrigin::final)}, {});
  source.write_markers({{3, current_minute_}});
  EXPECT_EQ(run_migration(copy_uri_), "");
  EXPECT_EQ(sum_contents(read_stopped_ledgers({copy_uri_})).sent, make_traffic(10));
}

// The list and the copy have the same content as after a failover to a standby that lacks nothing.
TEST_F(CopiedDatabaseTest, KnownBugUploadOfAGatewayThatStartedUnseenIsOmitted) {
  stop_gateway();
  copy_database();
  write_progress(postgres_.get_uri(), {current_minute_, false, 7});
  upload_log(postgres_.get_uri(), 6);
  stop_database();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(run_migration(copy_uri_, 1), testing::HasSubstr("cannot copy")), "cannot copy");
}

TEST_F(ArchiveMigrationTest, FailedDatabaseIsNeededIfAnotherGatewayHasUsedIt) {
  std::filesystem::remove(source_);
  {
    const TestPostgres postgres;
    SqlArchive(postgres.get_uri(), {.is_writer = true})
        .write_batch(2, {make_entry(make_closed_record(10), RecordOrigin::final)}, {{SegmentId{1s}, {.size = 5}}});
    ASSERT_EQ(run_migration(postgres.get_uri()), "");
  }
  EXPECT_THAT(run_migration(target_), testing::HasSubstr("cannot copy"));
  expect_refusal(target_);
}

TEST_F(ArchiveMigrationTest, FailedDatabaseWithNothingOlderThanTheLogIsNotNeeded) {
  std::filesystem::remove(source_);
  ASSERT_EQ(run_migration(TestPostgres().get_uri()), "");
  is_target_available_ = false;
  EXPECT_NE(run_migration(target_), "");
  is_target_available_ = true;
  EXPECT_EQ(run_migration(target_), "");
  EXPECT_NO_THROW(check_archive_migration(create_config(target_)));
}

TEST_F(ArchiveMigrationTest, FailedDatabaseIsNeededUnlessTheTargetIsRecentOrTheListIsDeleted) {
  SqlArchive(source_, {}).write_batch(1, {make_entry(make_closed_record(1), RecordOrigin::final, Minute{})}, {});
  ASSERT_EQ(run_migration(TestPostgres().get_uri()), "");
  const std::string list = read_file(list_path_);
  EXPECT_EQ(run_migration(source_), "");
  EXPECT_NO_THROW(check_archive_migration(create_config(source_)));

  write_file_atomically(list_path_, list);
  ArchiveMigration migration = start_migration(target_);
  EXPECT_GT(migration.run_step(), 0s);
  expect_refusal(target_);
  remove(list_path_);
  std::ignore = migration.run_step();
  EXPECT_FALSE(migration.has_pending_copy());
  EXPECT_NO_THROW(check_archive_migration(create_config(target_)));
}

}  // namespace
}  // namespace vuora
