#include "gateway/archive/sql_archive.h"
#include "core/protocol/activation_record.h"
#include "core/protocol/codec.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <future>

#include "core/base/error.h"
#include "core/ledger/memory_archive.h"
#include "core/ledger/random_entries.h"
#include "gateway/archive/ledger_query.h"
#include "gateway/archive/session_events.h"
#include "gateway/archive/test_postgres.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Returns an entry for each minute. The loss rises, and at times falls by a little or to 0, as late reports cause it
/// to.
std::vector<LedgerEntry> draw_lossy_entries(std::uint64_t seed, int minute_count, const ConnectionIdentity& identity) {
  std::mt19937_64 random(seed);
  std::vector<LedgerEntry> entries;
  std::int64_t lost_count = 0;
  for (std::int64_t count = 1; count <= minute_count; ++count) {
    const auto change = static_cast<std::int64_t>(random() % 6) - 2;
    lost_count = random() % 40 == 0 ? 0 : std::max<std::int64_t>(lost_count + change, 0);
    const ReceiveCounters counters = make_counters(count * 100, (count * 100) - lost_count);
    entries.push_back(make_entry(make_gateway_record(count * 100, counters, identity), RecordOrigin::live,
                                 kFirstMinute + ((count - 1) * 1min)));
    entries.back().client = {.identity = identity,
                             .version = static_cast<std::uint64_t>(count),
                             .shown_frame_count = static_cast<std::uint64_t>(count)};
  }
  return entries;
}

class SqlArchiveTest : public testing::TestWithParam<std::string> {
 protected:
  static void TearDownTestSuite() { postgres_.reset(); }

  void SetUp() override {
    if (GetParam() == "sqlite") return;
    if (!postgres_) postgres_ = std::make_unique<TestPostgres>();
    location_ = postgres_->get_uri();
    execute_sql("DROP SCHEMA public CASCADE");
    execute_sql("CREATE SCHEMA public");
  }

  [[nodiscard]] SqlArchive connect_writer() const { return {location_, {.is_writer = true}}; }
  void execute_sql(const std::string& sql) const { open_sql_connection(location_, {})->execute_statement(sql, {}, {}); }

  /// Writes 10 minutes. In each, 100 datagrams are sent and 2 are lost. Every second minute, 3 arrive late.
  void write_connection(const ConnectionIdentity& identity, const std::string& account) const {
    std::vector<LedgerEntry> entries;
    for (std::int64_t count = 1; count <= 10; ++count) {
      const bool is_last = count == 10;
      const std::int64_t late_count = is_last || count % 2 == 0 ? 0 : 3;
      const GatewayRecord record =
          make_gateway_record(count * 100, make_counters(count * 100, (count * 98) - late_count), identity);
      entries.push_back(
          make_entry(record, is_last ? RecordOrigin::final : RecordOrigin::live, kFirstMinute + ((count - 1) * 1min)));
      entries.back().account = account;
    }
    connect_writer().write_batch(identity.gateway_id, entries, {});
  }

  /// Random entries have lost minutes.
  [[nodiscard]] LedgerSources get_sources() const {
    return {.archive = location_, .report_gap = [](const std::string&) {}};
  }

  [[nodiscard]] LedgerTotals query_totals(const LedgerFilter& filter,
                                          const std::set<GroupColumn>& group_by = {}) const {
    LedgerTotals sum;
    for (const auto& [key, totals] : run_ledger_query({get_sources(), filter, group_by})) sum += totals;
    return sum;
  }

  static inline std::unique_ptr<TestPostgres> postgres_;
  TemporaryDirectory directory_;
  std::string location_ = directory_.get_path() / "archive.db";
};

INSTANTIATE_TEST_SUITE_P(, SqlArchiveTest, testing::Values("sqlite", "postgres"),
                         [](const auto& info) { return info.param; });

TEST_P(SqlArchiveTest, ConcurrentGatewaysMergeAsTheInMemoryModelDoes) {
  MemoryArchive model;
  std::vector<std::future<void>> uploads;
  for (GatewayId gateway_id = 0; gateway_id < 6; ++gateway_id) {
    std::mt19937_64 random(gateway_id);
    std::vector<LedgerEntry> entries(400);
    for (LedgerEntry& entry : entries) {
      entry = draw_entry(random, {.connection_id = ~(random() % 8), .session_id = random() % 4 << 62});
      entry.account = std::string("'; -- \xff\0?", 9);
    }
    model.write_batch(gateway_id, entries, {});
    uploads.push_back(
        std::async(std::launch::async, [=, this] { connect_writer().write_batch(gateway_id, entries, {}); }));
  }
  for (std::future<void>& upload : uploads) upload.get();

  const MinuteRange minutes{kFirstMinute + 2min, kFirstMinute + 8min};
  // The archive merges each entry with the connection's earlier ones.
  std::vector<LedgerEntry> expected_entries;
  for (const LedgerEntry& entry : model.read_uploaded_entries(3, minutes)) {
    LedgerEntry& expected = expected_entries.emplace_back(entry);
    for (const auto& [minute, earlier] : model.get_contents().at(entry.get_key()).get_entries()) {
      if (minute < entry.get_minute()) merge_entry(expected, earlier);
    }
  }
  EXPECT_THAT(connect_writer().read_uploaded_entries(3, minutes), testing::UnorderedElementsAreArray(expected_entries));
  EXPECT_TRUE(connect_writer().read_uploaded_entries(9, minutes).empty());
  EXPECT_EQ(sum_contents(read_stopped_ledgers({location_})), sum_contents(model.get_contents()));
}

TEST_P(SqlArchiveTest, ReplacesAndDeletesWatermarksByGateway) {
  const Watermark watermark{100, {kFirstMinute, kFirstMinute + 5min}};
  SqlArchive archive = connect_writer();
  archive.write_batch(1, {}, {{SegmentId{1s}, {.size = 5}}, {SegmentId{2s}, watermark}});
  archive.write_batch(2, {}, {{SegmentId{2s}, {.size = 7}}});
  archive.write_batch(1, {}, {{SegmentId{1s}, watermark}, {SegmentId{2s}, {}}});
  EXPECT_EQ(archive.read_watermarks(1), (Watermarks{{SegmentId{1s}, watermark}}));
  EXPECT_EQ(archive.read_watermarks(2), (Watermarks{{SegmentId{2s}, {.size = 7}}}));
}

TEST_P(SqlArchiveTest, DependentBatchCommitsNothingAfterItsWatermarkHasFallen) {
  const SegmentId id{1s};
  connect_writer().write_batch(1, {}, {{id, {.size = 5}}});
  const auto write_entry = [&](std::size_t required_size) {
    connect_writer().write_dependent_batch(1, {make_entry(make_closed_record(10), RecordOrigin::final)},
                                           {{id, {.size = 9}}}, {{id, required_size}});
  };
  EXPECT_THROW(write_entry(6), ArchiveError);
  EXPECT_EQ(connect_writer().read_watermarks(1).at(id).size, 5);
  write_entry(5);
  EXPECT_EQ(connect_writer().read_watermarks(1).at(id).size, 9);
}

TEST_P(SqlArchiveTest, ChangedAccountIsDetected) {
  write_connection(kIdentity, "acme");
  execute_sql("UPDATE ledger_connections SET account = 'acmd'");
  EXPECT_THROW(std::ignore = query_totals({}), ArchiveError);
}

TEST_P(SqlArchiveTest, EqualRecordUnderAnotherAccountKeepsTheFirstAccount) {
  LedgerEntry entry = make_entry(make_closed_record(10), RecordOrigin::handover);
  for (const char* account : {"acme", "a", "b", "c", "d", "e", "f"}) {
    entry.account = account;
    connect_writer().write_batch(1, {entry}, {});
  }
  EXPECT_EQ(query_totals({.account = "acme"}).sent, make_traffic(10));
}

TEST_P(SqlArchiveTest, CopiesWithAndWithoutAnAccountMergeAsInMemory) {
  std::mt19937_64 random(1);
  MemoryArchive model;
  for (int batch_index = 0; batch_index < 4; ++batch_index) {
    std::vector<LedgerEntry> entries;
    for (ConnectionId id = 0; id < 64; ++id) {
      entries.push_back(draw_entry(random, {.connection_id = ~id, .session_id = 7}));
      if (random() % 2 == 0) entries.back().account.clear();
    }
    model.write_batch(1, entries, {});
    connect_writer().write_batch(1, entries, {});
    const LedgerContents contents = read_stopped_ledgers({location_});
    for (const auto& [key, history] : model.get_contents()) {
      ASSERT_EQ(contents.at(key).get_latest_entry(), history.get_latest_entry());
    }
  }
}

TEST_P(SqlArchiveTest, HandoverWithoutAnAccountKeepsThatOfItsConnection) {
  LedgerEntry handover = make_entry(make_gateway_record(20), RecordOrigin::handover, kFirstMinute + 1min);
  handover.account.clear();
  connect_writer().write_batch(1, {make_entry(make_gateway_record(10), RecordOrigin::live)}, {});
  connect_writer().write_batch(2, {handover}, {});
  EXPECT_EQ(query_totals({.account = "acme"}).sent, make_traffic(20));
  EXPECT_EQ(query_totals({.account = ""}), LedgerTotals{});
  execute_sql("UPDATE ledger_connections SET account = 'acmd'");
  connect_writer().write_batch(3, {handover}, {});
  EXPECT_THROW(std::ignore = query_totals({}), ArchiveError);
}

TEST_P(SqlArchiveTest, ChangedMinuteIsDetected) {
  write_connection(kIdentity, "acme");
  for (const char* sql : {"UPDATE ledger_connections SET first_minute = first_minute + {0}",
                          "UPDATE ledger_connections SET last_minute = last_minute + {0}",
                          "UPDATE ledger_blocks SET start_minute = start_minute + {0}"}) {
    for (const int offset : {-64, 64}) {
      execute_sql(fmt::format(fmt::runtime(sql), offset));
      EXPECT_THROW(std::ignore = query_totals({}, {GroupColumn::minute}), ArchiveError) << sql;
      execute_sql(fmt::format(fmt::runtime(sql), -offset));
      EXPECT_EQ(query_totals({}, {GroupColumn::minute}).sent, make_traffic(1'000));
    }
  }
}

TEST_P(SqlArchiveTest, DownloadsDetectAChangedAccount) {
  write_connection(kIdentity, "acme");
  execute_sql("UPDATE ledger_connections SET account = 'acmd'");
  const CopiedBatch batch = connect_writer().read_connections({});
  EXPECT_GT(batch.damaged_row_count, 0);
  EXPECT_EQ(batch.contents.begin()->second.get_latest_entry().account, "");
  EXPECT_THROW(std::ignore = connect_writer().read_uploaded_entries(1, {kFirstMinute, kFirstMinute + 1h}),
               ArchiveError);
}

TEST_P(SqlArchiveTest, RangeDetectsABoundThatHasMovedIntoIt) {
  write_connection(kIdentity, "acme");
  for (const auto& [column, offset, minutes] : std::vector<std::tuple<std::string, int, MinuteRange>>{
           {"first_minute", 2, {.start = kFirstMinute + 2min}}, {"last_minute", -8, {.end = kFirstMinute + 4min}}}) {
    execute_sql(fmt::format("UPDATE ledger_connections SET {0} = {0} + {1}", column, offset));
    EXPECT_THROW(std::ignore = query_totals({.minutes = minutes}), ArchiveError) << column;
    execute_sql(fmt::format("UPDATE ledger_connections SET {0} = {0} + {1}", column, -offset));
    EXPECT_NE(query_totals({.minutes = minutes}), LedgerTotals{});
  }
}

// The connection then equals one whose entries of those minutes were lost.
TEST_P(SqlArchiveTest, KnownBugInnerBlockWithAChangedKeyCountsInTheNextMinute) {
  connect_writer().write_batch(1, draw_lossy_entries(1, 30, kIdentity), {});
  execute_sql(fmt::format("UPDATE ledger_blocks SET session_id = session_id + 1 WHERE start_minute = {}",
                          (kFirstMinute + 10min).time_since_epoch().count()));
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(std::ignore = query_totals({}, {GroupColumn::minute}), ArchiveError),
                          "throws nothing");
}

TEST_P(SqlArchiveTest, DamagedBlockFailsItsQueriesAndBlocksNoUpload) {
  const std::vector<LedgerEntry> entries = draw_lossy_entries(1, 30, kIdentity);
  connect_writer().write_batch(1, {entries.begin(), entries.begin() + 5}, {});
  execute_sql("UPDATE ledger_blocks SET content = substr(content, 2)");
  connect_writer().write_batch(1, {entries.begin() + 5, entries.end()}, {});
  EXPECT_THROW(std::ignore = query_totals({.minutes = {kFirstMinute + 3min}}), ArchiveError);
  EXPECT_EQ(query_totals({.minutes = {kFirstMinute + 21min}}).shown_frame_count, 9);
}

TEST_P(SqlArchiveTest, RangesAcrossBlocksAgreeWithTheHistoryInAnyOrderOfUploads) {
  std::mt19937_64 random(1);
  LedgerContents model;
  std::array<std::vector<LedgerEntry>, 8> batches;
  for (ConnectionId id = 0; id < 48; ++id) {
    const std::vector<LedgerEntry> entries = draw_lossy_entries(id, 70, {.connection_id = id, .epoch = 1});
    for (std::size_t index = 0; index < entries.size(); ++index) {
      LedgerEntry entry = entries[index];
      if (id % 3 == 0 && random() % 20 == 0) entry.time = kFirstMinute + std::chrono::minutes{random() % 70};
      if (id % 5 == 0 && index / 10 == id % 7) continue;
      model[entry.get_key()].add_entry(entry);
      const std::array batch_indexes{index / 9, 7 - (index / 9), random() % 8, (index / 9 * 5) % 8};
      batches.at(batch_indexes.at(id % 4)).push_back(entry);
    }
  }
  for (const std::vector<LedgerEntry>& batch : batches) connect_writer().write_batch(1, batch, {});
  for (int index = 0; index < 24; ++index) {
    const Minute start = kFirstMinute + (index * 3min);
    const MinuteRange range{start, start + std::chrono::minutes{1 + (random() % 40)}};
    LedgerTotals expected_totals;
    for (const auto& [key, history] : model) {
      for (const auto& [minute, totals] : history.compute_minute_totals({}))
        expected_totals += range.contains(minute) ? totals : LedgerTotals{};
    }
    const auto group_by = index % 4 == 0 ? std::set{GroupColumn::minute} : std::set<GroupColumn>{};
    ASSERT_TRUE(query_totals({.minutes = range}, group_by) == expected_totals) << index;
  }
}

TEST_P(SqlArchiveTest, RowsOfAnEarlierReleaseAreReadAndThenConvertedByAnUpload) {
  const std::vector<LedgerEntry> entries = draw_lossy_entries(1, 35, kIdentity);
  connect_writer().write_batch(1, entries, {});
  const LedgerGroups expected_minutes = run_ledger_query({get_sources(), {}, {GroupColumn::minute}});
  const LedgerFilter filter{.minutes = {kFirstMinute + 12min, kFirstMinute + 25min}};
  const LedgerTotals expected_totals = query_totals(filter);
  execute_sql("DROP TABLE ledger_blocks");
  std::vector<SqlValues> rows;
  for (const LedgerEntry& entry : entries)
    rows.push_back(
        encode_row(kIdentity.session_id, kIdentity.connection_id, entry.get_minute(), entry.gateway, entry.client));
  insert_rows(*open_sql_connection(location_, {}), "ledger_minutes", rows, "DO NOTHING");
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(run_ledger_query({get_sources(), {}, {GroupColumn::minute}}), expected_minutes);
    EXPECT_EQ(query_totals(filter), expected_totals);
    EXPECT_EQ(connect_writer().read_uploaded_entries(1, filter.minutes).size(), 13);
    connect_writer().write_batch(1, {entries.back()}, {});
  }
  open_sql_connection(location_, {})->execute_statement("SELECT 1 FROM ledger_minutes", {}, [](const SqlRow&) {
    ADD_FAILURE() << "ledger_minutes has a row";
  });
}

TEST_P(SqlArchiveTest, PagesHaveEachGroupOnce) {
  for (SessionId id = 0; id < 5; ++id) write_connection({.connection_id = id, .session_id = id}, "acme");
  LedgerQuery query{get_sources(), {}, {GroupColumn::session, GroupColumn::minute}};
  const LedgerGroups expected_groups = run_ledger_query(query);
  query.max_group_count = 13;
  query.is_paged = true;
  LedgerGroups groups;
  for (const std::size_t expected_size : {13, 13, 13, 11}) {
    LedgerGroups page = run_ledger_query(query);
    ASSERT_EQ(page.size(), expected_size);
    query.last_key = page.rbegin()->first;
    groups.merge(page);
  }
  EXPECT_EQ(groups, expected_groups);
}

TEST_P(SqlArchiveTest, FilterDetectsARowWithAChangedAccount) {
  write_connection(kIdentity, "acme");
  execute_sql("UPDATE ledger_connections SET account = 'acmd'");
  EXPECT_THROW(std::ignore = query_totals({.account = "acme"}), ArchiveError);
}

TEST_P(SqlArchiveTest, FilterDetectsARowWithAChangedSessionGatewayOrMinute) {
  write_connection(kIdentity, "acme");
  const MinuteRange minutes{kFirstMinute + 2min, kFirstMinute + 4min};
  for (const auto& [column, offset, filter] : std::vector<std::tuple<std::string, int, LedgerFilter>>{
           {"session_id", 64, {.session_id = kIdentity.session_id}},
           {"gateway_id", 64, {.gateway_id = kIdentity.gateway_id}},
           {"first_minute", 64, {.minutes = minutes}},
           {"last_minute", -64, {.account = "acme", .minutes = minutes}}}) {
    execute_sql(fmt::format("UPDATE ledger_connections SET {0} = {0} + {1}", column, offset));
    EXPECT_THROW(std::ignore = query_totals(filter), ArchiveError) << column;
    execute_sql(fmt::format("UPDATE ledger_connections SET {0} = {0} + {1}", column, -offset));
    EXPECT_NE(query_totals(filter), LedgerTotals{});
  }
}

TEST_P(SqlArchiveTest, ExpiredConnectionIsNotTakenForDamageAndLeavesNoAccountRow) {
  write_connection(kIdentity, "acme");
  ASSERT_TRUE(connect_writer().delete_connections(2, kFirstMinute + 48h));
  EXPECT_EQ(query_totals({.account = "acme"}), LedgerTotals{});
  EXPECT_EQ(query_totals({.minutes = {kFirstMinute}}), LedgerTotals{});
  ASSERT_FALSE(connect_writer().delete_connections(2, kFirstMinute + 48h));
  open_sql_connection(location_, {})->execute_statement("SELECT 1 FROM ledger_accounts", {}, [](const SqlRow&) {
    ADD_FAILURE() << "ledger_accounts has a row";
  });
}

TEST_P(SqlArchiveTest, KnownBugFilterSkipsAChangedRowOfAnEarlierRelease) {
  write_connection(kIdentity, "acme");
  execute_sql("DELETE FROM ledger_accounts");
  execute_sql("UPDATE ledger_connections SET account = 'acmd'");
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(std::ignore = query_totals({.account = "acme"}), ArchiveError),
                          "throws nothing");
}

TEST(SqliteArchiveTest, FilterDetectsADamagedIndex) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "archive.db";
  SqlArchive(path, {.is_writer = true}).write_batch(1, {make_entry(make_closed_record(10), RecordOrigin::final)}, {});
  std::size_t page_offset = 0;
  open_sql_connection(path, {})->execute_statement(
      R"(SELECT (rootpage - 1) * page_size FROM sqlite_schema, pragma_page_size
         WHERE name = 'ledger_connections_by_account')",
      {}, [&](const SqlRow& row) { page_offset = static_cast<std::size_t>(row.get_integer(0)); });
  std::string content = read_file(path);
  content.at(content.find("acme", page_offset)) ^= 2;
  write_file_atomically(path, content);
  EXPECT_THROW(std::ignore = run_ledger_query({{path}, {.account = "acme"}}), ArchiveError);
}

TEST_P(SqlArchiveTest, HandoverCannotOverwriteAnotherSessionsRecord) {
  ConnectionIdentity other_session = kIdentity;
  ++other_session.session_id;
  connect_writer().write_batch(1, {make_entry(make_gateway_record(10), RecordOrigin::live)}, {});
  connect_writer().write_batch(2, {make_entry(make_closed_record(999, other_session), RecordOrigin::handover)}, {});
  EXPECT_EQ(query_totals({.session_id = kIdentity.session_id}).sent, make_traffic(10));
}

TEST_P(SqlArchiveTest, FiltersByAccountSessionAndGateway) {
  write_connection({.connection_id = 1, .session_id = 1, .gateway_id = 1}, "acme");
  write_connection({.connection_id = 2, .session_id = 1, .gateway_id = 2}, "acme");
  write_connection({.connection_id = 3, .session_id = 2, .gateway_id = 2}, "");
  EXPECT_EQ(query_totals({}).sent, make_traffic(3'000));
  EXPECT_EQ(query_totals({.account = ""}).sent, make_traffic(1'000));
  EXPECT_EQ(query_totals({.session_id = 1}).sent, make_traffic(2'000));
  EXPECT_EQ(query_totals({.account = "acme", .gateway_id = 2}).sent, make_traffic(1'000));
  EXPECT_EQ(query_totals({.account = "%"}), LedgerTotals{});
  EXPECT_THROW(
      std::ignore = run_ledger_query({.sources = {location_}, .group_by = {GroupColumn::minute}, .max_group_count = 9}),
      InputError);
}

TEST_P(SqlArchiveTest, ParallelVisitorsSeeEachConnectionOnce) {
  std::vector<LedgerEntry> entries;
  for (std::int64_t id = -10; id < 10; ++id) {  // SQL stores the upper half of the ids as negative numbers.
    const ConnectionIdentity identity{static_cast<ConnectionId>(id), 7, 1, 1};
    entries.push_back(make_entry(make_gateway_record(10, make_counters(10, 10), identity), RecordOrigin::final));
  }
  connect_writer().write_batch(1, entries, {});
  std::atomic<std::size_t> visit_count = 0;
  const std::vector<HistoryVisitor> visitors(4, [&](const ConnectionHistory&) { ++visit_count; });
  visit_ledger_in_parallel({location_}, {}, visitors);
  EXPECT_EQ(visit_count, entries.size());
}

TEST_P(SqlArchiveTest, TimeRangeEqualsTheSumOfItsMinutes) {
  write_connection(kIdentity, "acme");
  const LedgerGroups all_minutes = run_ledger_query({.sources = {location_}, .group_by = {GroupColumn::minute}});
  ASSERT_EQ(all_minutes.size(), 10);
  for (Minute start = kFirstMinute - 1min; start <= kFirstMinute + 10min; start += 1min) {
    for (Minute end = start + 1min; end <= kFirstMinute + 11min; end += 3min) {
      const MinuteRange range{start, end};
      LedgerTotals expected_totals;
      for (const auto& [key, totals] : all_minutes) {
        expected_totals += range.contains(key.minute) ? totals : LedgerTotals{};
      }
      ASSERT_EQ(query_totals({.minutes = range}), expected_totals);
      ASSERT_EQ(query_totals({.minutes = range}, {GroupColumn::minute}), expected_totals);
    }
  }
}

TEST_P(SqlArchiveTest, RangesOfArbitraryEntriesAgreeWithTheHistory) {
  std::mt19937_64 random(1);
  std::vector<LedgerEntry> entries(600);
  for (LedgerEntry& entry : entries) entry = draw_entry(random, {.connection_id = ~(random() % 150), .session_id = 1});
  connect_writer().write_batch(1, entries, {});
  LedgerTotals earlier_totals;
  const LedgerTotals all_totals = query_totals({});
  for (const auto& [key, totals] : run_ledger_query({.sources = {location_}, .group_by = {GroupColumn::minute}})) {
    ASSERT_EQ(query_totals({.minutes = {.end = key.minute}}), earlier_totals);
    ASSERT_EQ(query_totals({.minutes = {.start = key.minute}}), all_totals - earlier_totals);
    earlier_totals += totals;
  }
}

TEST_P(SqlArchiveTest, ConnectionsToOneArchiveHaveOneIdentity) {
  const std::string identity = connect_writer().read_identity();
  write_connection(kIdentity, "acme");
  EXPECT_EQ(open_sql_connection(location_, {})->read_identity(), identity);
  if (GetParam() == "sqlite") {
    std::filesystem::rename(location_, location_ + ".old");
  } else {
    SetUp();
  }
  EXPECT_NE(connect_writer().read_identity(), identity);
}

TEST_P(SqlArchiveTest, RetentionDeletesOnlyConnectionsThatEndedBeforeTheLimit) {
  write_connection(kIdentity, "acme");
  EXPECT_FALSE(connect_writer().delete_connections(1, kFirstMinute + 9min));
  EXPECT_EQ(query_totals({}, {GroupColumn::minute}).sent, make_traffic(1'000));
  EXPECT_TRUE(connect_writer().delete_connections(1, kFirstMinute + 10min));
  for (const std::string table : {"ledger_connections", "ledger_blocks", "ledger_uploads", "ledger_events"}) {
    open_sql_connection(location_, {})->execute_statement("SELECT 1 FROM " + table, {}, [&](const SqlRow&) {
      ADD_FAILURE() << table << " has a row";
    });
  }
}

TEST_P(SqlArchiveTest, RefusesTheSchemaOfALaterRelease) {
  write_connection(kIdentity, "acme");
  execute_sql("UPDATE ledger_schema SET version = 2");
  EXPECT_THAT([&] { return connect_writer(); }, ThrowsMessage<ArchiveError>(HasSubstr("version 2")));
}

TEST_P(SqlArchiveTest, BlockedWriteEndsAtTheTimeoutOrOnCancellationAndCommitsNothing) {
  write_connection(kIdentity, "acme");
  auto blocker = open_sql_connection(location_, {});
  blocker->execute_statement("BEGIN", {}, {});
  blocker->execute_statement("UPDATE ledger_connections SET gateway_id = 5", {}, {});
  const auto write_entry = [&](const SqlOptions& options) {
    SqlArchive(location_, options)
        .write_batch(1, {make_entry(make_closed_record(5'000), RecordOrigin::final)}, {{SegmentId{1s}, {.size = 5}}});
  };
  EXPECT_THROW(write_entry({.timeout = 50ms}), ArchiveError);
  EXPECT_THROW(write_entry({.timeout = 1h, .is_cancelled = [] { return true; }}), ArchiveError);
  blocker.reset();
  EXPECT_EQ(query_totals({}).sent, make_traffic(1'000));
  EXPECT_TRUE(connect_writer().read_watermarks(1).empty());
}

class SessionEventTest : public SqlArchiveTest {
 protected:
  static LedgerEntry make_epoch(Epoch epoch, RecordOrigin origin, std::optional<CloseReason> reason = {},
                                SessionId session_id = 7) {
    GatewayRecord record = make_gateway_record(1, {}, {epoch, session_id, epoch, epoch});
    record.activation_cause = epoch == 1 ? MoveCause::session_start : MoveCause::drain;
    record.is_closed = reason.has_value();
    record.close_reason = {reason};
    return make_entry(record, origin);
  }

  void upload_entry(GatewayId uploader_id, const LedgerEntry& entry) const {
    connect_writer().write_batch(uploader_id, {entry}, {});
  }

  /// Returns the events since the last call.
  std::string read_events(bool has_timeout_passed = false) {
    if (has_timeout_passed) execute_sql("UPDATE ledger_events SET ready_ms = ready_ms - 31000");
    std::string text;
    const std::vector<SessionEvent> events = read_page(cursor_).value();
    for (const SessionEvent& event : events) {
      text += fmt::format("{} {} {};", get_enum_name(event.type), event.connection.epoch, event.cause);
      cursor_ = event.cursor;
    }
    return text;
  }

  [[nodiscard]] std::optional<std::vector<SessionEvent>> read_page(EventCursor cursor) const {
    return read_session_events(*open_sql_connection(location_, {}), cursor, 7);
  }

  EventCursor cursor_;
};

INSTANTIATE_TEST_SUITE_P(, SessionEventTest, testing::Values("sqlite", "postgres"),
                         [](const auto& info) { return info.param; });

TEST_P(SessionEventTest, SessionHasOneStartOneEventForEachMoveAndOneEnd) {
  upload_entry(0, make_epoch(0, RecordOrigin::final, CloseReason::standby_released));
  upload_entry(1, make_epoch(1, RecordOrigin::live));
  upload_entry(1, make_epoch(1, RecordOrigin::final, CloseReason::session_moved));
  EXPECT_EQ(read_events(), "start 1 session_start;");
  upload_entry(2, make_epoch(2, RecordOrigin::live));
  EXPECT_EQ(read_events(true), "move 2 drain;");
  upload_entry(3, make_epoch(2, RecordOrigin::handover));
  upload_entry(2, make_epoch(2, RecordOrigin::final, CloseReason::session_revoked));
  EXPECT_EQ(read_events(), "end 2 session_revoked;");
  upload_entry(3, make_epoch(2, RecordOrigin::handover, CloseReason::session_revoked));
  EXPECT_EQ(read_events(true), "");
}

TEST_P(SessionEventTest, ClientThatClosesAndIsReplacedEndsNoSession) {
  upload_entry(1, make_epoch(1, RecordOrigin::final, CloseReason::session_closed));
  EXPECT_EQ(read_events(), "start 1 session_start;");
  upload_entry(2, make_epoch(2, RecordOrigin::live));
  EXPECT_EQ(read_events(true), "move 2 drain;");
}

TEST_P(SessionEventTest, EachUseOfASessionIdHasItsOwnEnd) {
  using enum CloseReason;
  const std::vector<std::pair<Epoch, CloseReason>> epochs{{1, session_moved}, {2, session_ended}, {1, session_closed},
                                                          {1, session_moved}, {2, session_moved}, {3, idle_timeout}};
  for (ConnectionId id = 0; const auto& [epoch, reason] : epochs) {
    LedgerEntry entry = make_epoch(epoch, RecordOrigin::final, reason);
    entry.gateway.value().record.identity.connection_id = ++id;
    upload_entry(1, entry);
    execute_sql(fmt::format("UPDATE ledger_events SET time_ms = {0}, ready_ms = {0} WHERE connection_id = {0}", id));
  }
  std::string text = read_events();
  text += read_events();
  EXPECT_EQ(text,
            "start 1 session_start;move 2 drain;end 2 session_ended;start 1 session_start;end 1 session_closed;"
            "start 1 session_start;move 2 drain;move 3 drain;end 3 idle_timeout;");
}

TEST_P(SessionEventTest, StartKeepsItsMinuteIfTheNewestEntriesArriveFirst) {
  const auto upload_minute = [&](Minute minute, std::uint32_t active_seconds, RecordOrigin origin) {
    LedgerEntry entry = make_epoch(1, origin);
    entry.time = minute;
    entry.gateway.value().record.bottleneck_seconds[Bottleneck::encoder] = active_seconds;
    upload_entry(1, entry);
    return (floor_to_minute(read_page({}).value().at(0).time) - kFirstMinute).count();
  };
  // The session started 30 s into the first minute, and the newest entry is from 10 s into its minute.
  EXPECT_EQ(upload_minute(kFirstMinute + 90min, (90 * 60) - 20, RecordOrigin::live), 1);
  EXPECT_EQ(upload_minute(kFirstMinute, 30, RecordOrigin::live), 0);
  EXPECT_EQ(upload_minute(kFirstMinute + 91min, 91 * 60, RecordOrigin::live), 0);
  EXPECT_EQ(upload_minute(kFirstMinute + 91min, 100'000, RecordOrigin::handover), 0);
}

TEST_P(SessionEventTest, LateStartBetweenTwoMovesEndsNoEpoch) {
  for (const Epoch epoch : {2, 1, 3}) {
    upload_entry(epoch, epoch < 3 ? make_epoch(epoch, RecordOrigin::final, CloseReason::session_moved)
                                  : make_epoch(epoch, RecordOrigin::live));
  }
  execute_sql("UPDATE ledger_events SET time_ms = CASE epoch WHEN 2 THEN 1 WHEN 1 THEN 2 ELSE 3 END");
  EXPECT_THAT(read_events(true), testing::AllOf(HasSubstr("move 3"), testing::Not(HasSubstr("end"))));
}

TEST_P(SessionEventTest, EpochWithoutASuccessorEndsAfterATimeout) {
  upload_entry(1, make_epoch(1, RecordOrigin::final, CloseReason::idle_timeout));
  EXPECT_EQ(read_events(), "start 1 session_start;");
  EXPECT_EQ(read_events(true), "end 1 idle_timeout;");
}

TEST_P(SessionEventTest, MirrorsCopyEndsNoEpochUntilItsGatewayRestartsOrIsRetired) {
  upload_entry(2, make_epoch(1, RecordOrigin::interrupted));
  end_abandoned_epochs(connect_writer().get_connection(), 2);
  EXPECT_EQ(read_events(true), "start 1 session_start;");
  end_abandoned_epochs(connect_writer().get_connection(), 1);
  EXPECT_EQ(read_events(true), "end 1 ;");
}

TEST_P(SessionEventTest, ReturnToAnEarlierConnectionIsAMoveButARerouteIsNot) {
  LedgerEntry entry = make_epoch(1, RecordOrigin::live);
  GatewayRecord& record = entry.gateway.value().record;
  upload_entry(1, entry);
  upload_entry(2, make_epoch(2, RecordOrigin::final, CloseReason::session_moved));
  EXPECT_EQ(read_events(), "start 1 session_start;move 2 drain;");
  book_activation(record, 3, MoveCause::gateway_silent);
  upload_entry(1, entry);
  book_activation(record, 5, std::nullopt);
  upload_entry(1, entry);
  EXPECT_EQ(read_events(true), "move 3 gateway_silent;");

  execute_sql("DELETE FROM ledger_events");
  cursor_ = {};
  book_activation(record, 7, std::nullopt);
  book_move(record, MoveCause::client_report);
  book_activation(record, 9, std::nullopt);
  record.is_closed = true;
  upload_entry(1, Decoder(Encoder().encode_message(entry)).decode_value<LedgerEntry>().value());
  EXPECT_EQ(read_events(true), "start 1 session_start;move 7 client_report;end 7 ;");
}

TEST_P(SessionEventTest, EndWaitsForAStartThatAnUploadHasLocked) {
  if (GetParam() == "sqlite") GTEST_SKIP() << "SQLite has no row locks";
  upload_entry(1, make_epoch(1, RecordOrigin::final, CloseReason::session_ended));
  const auto uploader = open_sql_connection(location_, {.is_writer = true});
  uploader->begin_write_transaction();
  uploader->execute_statement("UPDATE ledger_events SET time_ms = time_ms WHERE is_end = 0", {}, {});
  EXPECT_EQ(read_events(), "");
  uploader->execute_statement("COMMIT", {}, {});
  EXPECT_EQ(read_events(), "start 1 session_start;end 1 session_ended;");
}

TEST_P(SessionEventTest, HandoverOfAnOpenRecordEndsNoEpoch) {
  upload_entry(1, make_epoch(1, RecordOrigin::live));
  for (const GatewayId uploader_id : {2, 1}) upload_entry(uploader_id, make_epoch(1, RecordOrigin::handover));
  EXPECT_EQ(read_events(true), "start 1 session_start;");
  upload_entry(2, make_epoch(1, RecordOrigin::handover, CloseReason::session_closed));
  EXPECT_EQ(read_events(true), "end 1 session_closed;");
}

TEST_P(SessionEventTest, RestoredArchiveRefusesACursorOfAnEventThatItLost) {
  upload_entry(1, make_epoch(1, RecordOrigin::live));
  EXPECT_EQ(read_events(), "start 1 session_start;");
  execute_sql("DELETE FROM ledger_events");
  EXPECT_FALSE(read_page(cursor_));
  upload_entry(1, make_epoch(1, RecordOrigin::live, {}, 8));
  EXPECT_FALSE(read_page(cursor_));
}

TEST_P(SessionEventTest, ConcurrentReadersSeeEveryEventOfConcurrentUploadsInOneOrder) {
  constexpr SessionId kSessionCount = 60;
  std::ignore = connect_writer();
  std::atomic<int> uploader_count = 3;
  const auto upload_sessions = [&](SessionId first_id) {
    const std::shared_ptr<void> guard(nullptr, [&](void*) { --uploader_count; });
    SqlArchive archive = connect_writer();
    for (SessionId id = first_id; id < kSessionCount; id += 3)
      archive.write_batch(1, {make_epoch(1, RecordOrigin::final, CloseReason::session_ended, id)}, {});
  };
  const auto read_all_events = [&] {
    std::vector<std::pair<SessionId, SessionEventType>> events;
    for (EventCursor cursor;;) {
      const bool is_last_round = uploader_count == 0;
      const std::vector<SessionEvent> page = read_page(cursor).value();
      if (page.empty() && is_last_round) return events;
      for (const SessionEvent& event : page) events.emplace_back(event.connection.session_id, event.type);
      if (!page.empty()) cursor = page.back().cursor;
    }
  };
  std::vector<std::future<void>> uploads;
  for (const SessionId first_id : {0, 1, 2})
    uploads.push_back(std::async(std::launch::async, upload_sessions, first_id));
  auto other_events = std::async(std::launch::async, read_all_events);
  const auto events = read_all_events();
  for (std::future<void>& upload : uploads) upload.get();
  EXPECT_EQ(other_events.get(), events);
  EXPECT_EQ(events.size(), 2 * kSessionCount);
  for (SessionId id = 0; id < kSessionCount; ++id) {
    EXPECT_LT(std::ranges::find(events, std::pair(id, SessionEventType::start)),
              std::ranges::find(events, std::pair(id, SessionEventType::end)));
  }
}

TEST(PostgresConnectionTest, WriterDoesNotDependOnTheServersDefaults) {
  const TestPostgres postgres;
  const auto administrator = open_sql_connection(postgres.get_uri(), {});
  const auto set_default = [&](const std::string& setting) {
    administrator->execute_statement("ALTER ROLE vuora SET " + setting, {}, {});
  };
  set_default("synchronous_commit = off");
  set_default("default_transaction_isolation = serializable");
  const auto connect_writer = [&] { return open_sql_connection(postgres.get_uri(), {.is_writer = true}); };
  const auto writer = connect_writer();
  writer->begin_write_transaction();
  std::string settings;
  writer->execute_statement(
      "SELECT (current_setting('synchronous_commit') || ', ' || current_setting('transaction_isolation'))::BYTEA", {},
      [&](const SqlRow& row) { settings = view_as_text(row.get_bytes(0)); });
  EXPECT_EQ(settings, "local, read committed");

  set_default("default_transaction_read_only = on");
  EXPECT_THAT(connect_writer, ThrowsMessage<ArchiveError>(HasSubstr("session is read-only")));
}

TEST(PostgresConnectionTest, RoleWithOnlyThePrivilegesThatAnEarlierReleaseNeededUploads) {
  const TestPostgres postgres;
  std::ignore = SqlArchive(postgres.get_uri(), {.is_writer = true});
  const auto administrator = open_sql_connection(postgres.get_uri(), {});
  administrator->execute_statement("CREATE ROLE restricted", {}, {});
  administrator->execute_statement("GRANT ALL ON ALL TABLES IN SCHEMA public TO restricted", {}, {});
  std::int64_t sent_count = 0;
  for (const std::string sql : {"REVOKE ALL ON {} FROM restricted", "DROP TABLE {}"}) {
    administrator->execute_statement(
        fmt::format(fmt::runtime(sql),
                    "ledger_progress, ledger_stops, ledger_markers, ledger_accounts, ledger_expired"),
        {}, {});
    SqlArchive archive(postgres.get_uri() + "&options=-crole%3Drestricted", {.is_writer = true});
    archive.write_dependent_batch(1, {make_entry(make_closed_record(++sent_count), RecordOrigin::final)}, {},
                                  {{SegmentId{1s}, 0}});
    archive.write_progress(1, UploadProgress{kFirstMinute, true});
    archive.write_markers({{1, kFirstMinute}});
    EXPECT_EQ(sum_contents(read_stopped_ledgers({postgres.get_uri()})).sent, make_traffic(sent_count));
    EXPECT_EQ(run_ledger_query({{postgres.get_uri() + "&options=-crole%3Drestricted"}, {.account = "acme"}}).size(), 1);
    EXPECT_TRUE(archive.delete_connections(1, kFirstMinute + 1min));
  }
}

TEST(PostgresConnectionTest, ReportsTheFailureOfEveryHost) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path();
  EXPECT_THAT([&] { return open_sql_connection("postgresql:///db?host=" + path + "/first," + path + "/second", {}); },
              ThrowsMessage<ArchiveError>(AllOf(HasSubstr("/second"), Not(HasSubstr("\n")))));
}

TEST(ArchiveLocationTest, RefusesAPasswordWithoutQuotingIt) {
  for (const char* location :
       {"postgresql://vuora:hunter2@localhost/db", "postgres://localhost/db?password=hunter2",
        "postgresql://vuora:hunter2@[/db", "mysql://vuora:hunter2@localhost", "host=localhost password=hunter2"}) {
    EXPECT_THAT([&] { validate_archive_location(location); },
                ThrowsMessage<InputError>(testing::Not(HasSubstr("hunter2"))));
  }
  EXPECT_NO_THROW(validate_archive_location("runs/seed=3/archive.db"));
}

}  // namespace
}  // namespace vuora
