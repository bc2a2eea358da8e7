#include "gateway/archive/archive_copy.h"

#include <gmock/gmock.h>

#include "core/ledger/history_log.h"
#include "core/ledger/test_records.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/ledger_sources.h"
#include "gateway/archive/test_postgres.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

class ArchiveCopyTest : public testing::Test {
 protected:
  /// The source has more entries than one batch holds.
  ArchiveCopyTest() {
    std::vector<LedgerEntry> entries;
    for (int index = 0; index < 4'500; ++index) {
      const ConnectionIdentity identity{.connection_id = 1, .session_id = static_cast<SessionId>((index % 5) - 2)};
      entries.push_back(
          make_entry(make_gateway_record(index, {}, identity), RecordOrigin::live, kFirstMinute + (index * 3min)));
    }
    start_gateway(1, source_);
    upload_entries(1, source_, entries);
  }

  [[nodiscard]] std::filesystem::path get_data_directory(GatewayId id) const {
    return directory_.get_path() / std::to_string(id);
  }

  void start_gateway(GatewayId id, const std::string& location) const {
    create_directories(get_ledger_directory(get_data_directory(id)));
    SqlArchive archive(location, {.is_writer = true});
    ArchiveList(get_data_directory(id), id, location).register_archive(archive);
  }

  void upload_entries(GatewayId id, const std::string& location, const std::vector<LedgerEntry>& entries) {
    for (const LedgerEntry& entry : entries) expected_contents_[entry.get_key()].add_entry(entry);
    FileStorage storage(get_ledger_directory(get_data_directory(id)));
    const SegmentFile segment = HistoryLog(storage, id).write_segment({entries.back()}, kFirstMinute);
    SqlArchive(location, {.is_writer = true}).write_batch(id, entries, {{segment.id, {segment.size}}});
  }

  void upload_session(GatewayId id, const std::string& location, SessionId session_id) {
    upload_entries(id, location, {make_entry(make_closed_record(1, {.session_id = session_id}), RecordOrigin::final)});
  }

  void check_archive(const std::string& location) const {
    check_previous_archives(location, {}, std::array{get_data_directory(1)});
  }

  void expect_whole_history(const std::string& location) const {
    EXPECT_NO_THROW(check_archive(location));
    std::size_t connection_count = 0;
    visit_ledger({location}, {.needs_every_minute = true}, [&](const ConnectionHistory& history) {
      ++connection_count;
      EXPECT_TRUE(expected_contents_.at(history.get_key()).get_entries() == history.get_entries());
    });
    EXPECT_EQ(connection_count, expected_contents_.size());
  }

  void expect_refusal(const std::string& location) const {
    EXPECT_THAT([&] { check_archive(location); },
                testing::ThrowsMessage<ArchiveError>(testing::HasSubstr("vuora archive copy")));
  }

  static void expect_copy_error(const std::string& source, const std::string& target, const std::string& text) {
    EXPECT_THAT([&] { copy_archive(source, target, kFirstMinute); },
                testing::ThrowsMessage<ArchiveError>(testing::HasSubstr(text)));
  }

  TemporaryDirectory directory_;
  std::string source_ = directory_.get_path() / "archive.db";
  std::string target_ = directory_.get_path() / "new/archive.db";
  std::string third_ = directory_.get_path() / "third.db";
  LedgerContents expected_contents_;
};

TEST_F(ArchiveCopyTest, QueriesFailFromTheChangeUntilACopyThatFollowsTheMove) {
  expect_refusal(target_);
  copy_archive(source_, target_, kFirstMinute);
  upload_session(1, source_, 100);
  start_gateway(1, target_);
  expect_refusal(target_);
  EXPECT_THROW(check_previous_archives(target_, {}), ArchiveError);
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(copy_archive(source_, target_, kFirstMinute).pending_count, 0);
    start_gateway(1, target_);
    expect_whole_history(target_);
  }
  EXPECT_EQ(SqlArchive(target_, {}).read_uploaded_entries(1, {kFirstMinute, kFirstMinute + 4min}).size(), 3);
}

TEST_F(ArchiveCopyTest, CopiesToAndFromPostgres) {
  const TestPostgres postgres;
  start_gateway(1, postgres.get_uri());
  copy_archive(source_, postgres.get_uri(), kFirstMinute);
  const std::string other_uri = postgres.get_uri() + "&connect_timeout=9";
  start_gateway(1, other_uri);
  expect_whole_history(other_uri);
  start_gateway(1, target_);
  expect_refusal(target_);
  copy_archive(postgres.get_uri(), target_, kFirstMinute);
  expect_whole_history(target_);
}

TEST_F(ArchiveCopyTest, EachHostsFileNeedsItsOwnCopy) {
  start_gateway(2, third_);
  upload_session(2, third_, 100);
  for (const GatewayId id : {1, 2}) start_gateway(id, target_);
  EXPECT_EQ(copy_archive(source_, target_, kFirstMinute).pending_count, 1);
  expect_refusal(target_);
  copy_archive(third_, target_, kFirstMinute);
  expect_whole_history(target_);
}

TEST_F(ArchiveCopyTest, CopyIsIncompleteWhileAGatewayStillUsesTheSource) {
  start_gateway(2, source_);
  SqlArchive(source_, {.is_writer = true}).write_progress(2, {kFirstMinute});
  start_gateway(1, target_);
  expect_copy_error(source_, target_, "gateways [2] still use");
  expect_refusal(target_);
  upload_session(2, source_, 100);
  copy_archive(source_, target_, kFirstMinute + 4min);
  expect_whole_history(target_);
}

TEST_F(ArchiveCopyTest, ReturnToACopiedArchiveNeedsAnotherCopy) {
  start_gateway(1, target_);
  copy_archive(source_, target_, kFirstMinute);
  start_gateway(1, source_);
  upload_session(1, source_, 100);
  start_gateway(1, target_);
  expect_refusal(target_);
  copy_archive(source_, target_, kFirstMinute);
  expect_whole_history(target_);
}

TEST_F(ArchiveCopyTest, CopyCarriesTheStateOfEarlierArchives) {
  start_gateway(1, third_);
  copy_archive(source_, third_, kFirstMinute);
  std::filesystem::remove(source_);
  start_gateway(1, target_);
  copy_archive(third_, target_, kFirstMinute);
  expect_whole_history(target_);
}

TEST_F(ArchiveCopyTest, WipedTargetNeedsTheCopyAgain) {
  start_gateway(1, target_);
  copy_archive(source_, target_, kFirstMinute);
  std::filesystem::remove(target_);
  std::ignore = SqlArchive(target_, {.is_writer = true});
  expect_refusal(target_);
}

TEST_F(ArchiveCopyTest, RenamedFileNeedsNoCopyButADuplicateDoes) {
  std::filesystem::copy_file(source_, third_);
  expect_refusal(third_);
  std::filesystem::remove(source_);
  start_gateway(1, third_);
  expect_whole_history(third_);
}

TEST_F(ArchiveCopyTest, DiscardEndsTheRefusalOfOnlyTheNamedArchive) {
  start_gateway(1, target_);
  EXPECT_THAT(discard_previous_archives(target_, third_), testing::IsEmpty());
  expect_refusal(target_);
  EXPECT_THAT(discard_previous_archives(target_, source_), testing::SizeIs(1));
  start_gateway(1, target_);
  EXPECT_NO_THROW(check_archive(target_));
}

TEST_F(ArchiveCopyTest, LogOfARelease020NamesAnArchiveThatLacksItsUploads) {
  const std::filesystem::path list_path = get_data_directory(1) / "used_archives.v2";
  std::filesystem::remove(list_path);
  start_gateway(1, source_);
  expect_whole_history(source_);
  std::filesystem::remove(list_path);
  start_gateway(1, target_);
  expect_refusal(target_);
  copy_archive(source_, target_, kFirstMinute);
  expect_whole_history(target_);
}

TEST_F(ArchiveCopyTest, CopiesTheRowsBesideADamagedOne) {
  open_sql_connection(source_, {})
      ->execute_statement("UPDATE ledger_blocks SET content = x'01' WHERE first_minute = ?", encode_row(kFirstMinute),
                          {});
  start_gateway(1, target_);
  expect_copy_error(source_, target_, "1 rows");
  expect_refusal(target_);
  EXPECT_EQ(sum_contents(read_stopped_ledgers({target_})), sum_contents(expected_contents_));
}

TEST_F(ArchiveCopyTest, ReportsADamagedAccountKeyOrMinute) {
  SqlArchive(third_, {.is_writer = true})
      .write_batch(1,
                   {make_entry(make_gateway_record(1), RecordOrigin::live, kFirstMinute),
                    make_entry(make_closed_record(2), RecordOrigin::final, kFirstMinute + 12min)},
                   {});
  const std::string content = read_file(third_);
  for (const char* sql : {"UPDATE ledger_connections SET account = 'acmd'",
                          "UPDATE ledger_connections SET connection_id = connection_id + 1",
                          "UPDATE ledger_connections SET last_minute = last_minute + 1",
                          "UPDATE ledger_blocks SET start_minute = start_minute + 1 WHERE start_minute = first_minute",
                          "DELETE FROM ledger_blocks WHERE start_minute = first_minute",
                          "DELETE FROM ledger_blocks WHERE start_minute < first_minute"}) {
    SCOPED_TRACE(sql);
    write_file_atomically(third_, content);
    open_sql_connection(third_, {})->execute_statement(sql, {}, {});
    expect_copy_error(third_, target_, "are damaged");
  }
}

TEST_F(ArchiveCopyTest, ExcludesALateHandoverOfAnExpiredConnection) {
  SqlArchive source(source_, {.is_writer = true});
  const GatewayRecord record = make_closed_record(10, {.connection_id = 2, .session_id = 9});
  source.write_batch(1, {make_entry(record, RecordOrigin::final)}, {});
  ASSERT_TRUE(source.delete_connections(1, kFirstMinute + 48h));
  source.write_batch(1, {make_entry(record, RecordOrigin::handover)}, {});
  start_gateway(1, target_);
  copy_archive(source_, target_, kFirstMinute);
  expect_whole_history(target_);
}

TEST_F(ArchiveCopyTest, CoversOnlyTheGatewaysThatHaveNotRunSinceTheirStop) {
  SqlArchive source(source_, {});
  for (const GatewayId id : {2, 3, 4}) {
    source.write_batch(id, {}, {{SegmentId{1s}, {.size = 5}}});
    source.write_progress(id, UploadProgress{kFirstMinute, true, 7});
  }
  source.write_batch(3, {}, {{SegmentId{2s}, {.size = 5}}});
  SqlArchive(target_, {.is_writer = true}).write_progress(4, {.run_number = 8});
  copy_archive(source_, target_, kFirstMinute + 1h);
  for (const GatewayId id : {2, 3, 4})
    EXPECT_EQ(ArchiveCoverage(target_, {}, kFirstMinute).covers_gateway(id, Minute::max(), 7), id == 2) << id;
}

}  // namespace
}  // namespace vuora
