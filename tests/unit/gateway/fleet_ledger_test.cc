#include "gateway/admin/fleet_ledger.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "core/ledger/archive_synchronizer.h"
#include "core/ledger/history_log.h"
#include "core/ledger/random_entries.h"
#include "gateway/archive/archive_copy.h"
#include "gateway/archive/archive_retention.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/gateway_retirement.h"
#include "gateway/archive/log_losses.h"
#include "gateway/archive/sql_archive.h"
#include "platform/io/file.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Three gateways with one SQLite archive. Gateway 0 runs the queries, and gateway 1 is the one that fails.
class FleetLedgerTest : public testing::Test {
 protected:
  FleetLedgerTest() {
    for (const GatewayId id : {0, 1, 2}) create_directories(get_ledger_directory(get_data_directory(id)));
  }

  [[nodiscard]] std::filesystem::path get_data_directory(GatewayId id) const {
    return directory_.get_path() / std::to_string(id);
  }

  /// Returns the path of the new log file.
  std::filesystem::path write_log(GatewayId id, const std::vector<LedgerEntry>& entries, bool is_uploaded = true) {
    const std::filesystem::path directory = get_ledger_directory(get_data_directory(id));
    FileStorage storage(directory);
    const SegmentFile segment = HistoryLog(storage, ++segment_count_).write_segment(entries, kFirstMinute);
    if (is_uploaded) {
      archive_.write_batch(id, entries, {{segment.id, {segment.size}}});
    } else {
      std::ranges::copy(entries, std::back_inserter(pending_entries_[id]));
    }
    return directory / segment.get_name();
  }

  UploadReply upload_entries(GatewayId id) {
    const std::scoped_lock lock(mutex_);
    called_ids_.insert(id);
    if (silent_ids_.contains(id)) throw std::runtime_error("unreachable");
    if (id == failing_id_) throw PeerReplyError("no path to the archive");
    SqlArchive archive(id == 1 ? peer_location_ : location_, {.is_writer = true});
    archive.write_batch(id, std::exchange(pending_entries_[id], {}), {});
    archive.write_receipt(id, ++receipt_);
    return {receipt_, read_gateway_runs(get_data_directory(id))};
  }

  [[nodiscard]] Traffic query_sent(const LedgerFilter& filter = {}, GatewayId local_id = 0) {
    LedgerFleet fleet{.local_id = local_id, .data_directory = get_data_directory(local_id)};
    for (const GatewayId id : listed_ids_) fleet.gateways.push_back({.addresses = {.gateway_id = id}});
    fleet.request_upload = [this](const FleetMember& gateway, const UploadRequest&) {
      return upload_entries(gateway.addresses.gateway_id);
    };
    return run_fleet_query({{location_}, filter, {}, kNow}, fleet)[{}].sent;
  }

  void expect_gap(const LedgerFilter& filter = {}, const std::string& text = "gateway 1 (unreachable)") {
    EXPECT_THAT([&] { return query_sent(filter); }, ThrowsMessage<StorageError>(HasSubstr(text)));
  }

  static LedgerEntry make_final_entry(std::int64_t sent_count, const ConnectionIdentity& identity = kIdentity) {
    return make_entry(make_closed_record(sent_count, identity), RecordOrigin::final);
  }

  static constexpr WallTime kNow = kFirstMinute + 240h;

  TemporaryDirectory directory_;
  std::string location_ = directory_.get_path() / "archive.sqlite";
  std::string peer_location_ = location_;
  SqlArchive archive_{location_, {.is_writer = true}};
  std::set<GatewayId> listed_ids_{0, 1, 2};
  std::set<GatewayId> silent_ids_{1};
  std::set<GatewayId> called_ids_;
  std::optional<GatewayId> failing_id_;
  std::map<GatewayId, std::vector<LedgerEntry>> pending_entries_;
  std::uint64_t segment_count_ = 0;
  std::uint64_t receipt_ = 0;
  std::mutex mutex_;
};

TEST_F(FleetLedgerTest, EveryGatewayUploadsBeforeTheArchiveIsRead) {
  silent_ids_.clear();
  for (const GatewayId id : {0, 1, 2}) write_log(id, {make_final_entry(10, {.connection_id = id})}, false);
  EXPECT_EQ(query_sent(), make_traffic(30));
}

TEST_F(FleetLedgerTest, RangeThatAGatewayHasUploadedNeedsNoCallToIt) {
  archive_.write_progress(1, {kFirstMinute + 1min});
  archive_.write_progress(2, {kFirstMinute});
  std::ignore = query_sent({.minutes = {.end = kFirstMinute + 1min}});
  EXPECT_EQ(called_ids_, (std::set<GatewayId>{0, 2}));
}

TEST_F(FleetLedgerTest, UploadToAnotherArchiveIsAGap) {
  silent_ids_.clear();
  std::ignore = query_sent();
  peer_location_ += ".other";
  expect_gap({}, "gateway 1 (it uploads to another archive");
}

TEST_F(FleetLedgerTest, GatewayThatWasRemovedFromTheListIsAGapUntilItIsRetired) {
  listed_ids_.erase(1);
  archive_.write_progress(1, {kFirstMinute, false, 5});
  expect_gap({}, "gateway 1 (this gateway's list of the fleet lacks it) from 2027-01-04T09:00:00Z on");
  write_retirement(archive_.get_connection(), 1, 5);
  EXPECT_EQ(query_sent(), Traffic{});
}

TEST_F(FleetLedgerTest, LocalGatewayThatIsDownIsReadFromItsDirectory) {
  silent_ids_ = {0};
  const std::filesystem::path path = write_log(0, {make_final_entry(10)}, false);
  EXPECT_EQ(query_sent(), make_traffic(10));
  write_file_atomically(path, read_file(path) + "damage of some length");
  expect_gap({}, path);
}

TEST_F(FleetLedgerTest, LocalGatewayThatCannotUploadIsReadFromItsDirectory) {
  silent_ids_.clear();
  failing_id_ = 0;
  write_log(0, {make_final_entry(10)}, false);
  EXPECT_EQ(query_sent(), make_traffic(10));
}

TEST_F(FleetLedgerTest, ArchiveAloneFailsForARangeThatAGatewayHasNotUploaded) {
  archive_.write_progress(1, {kFirstMinute});
  const auto check_range = [&](MinuteRange minutes, WallTime now) {
    check_archived_range({{location_}, {.minutes = minutes}, {}, now});
  };
  EXPECT_NO_THROW(check_range({.end = kFirstMinute}, kNow));
  EXPECT_THROW(check_range({.end = kFirstMinute + 1min}, kFirstMinute + 61s), StorageError);
  EXPECT_NO_THROW(check_range({.start = kFirstMinute - 1h}, kFirstMinute + 90s));
  EXPECT_THROW(check_range({.start = kFirstMinute - 1h}, kFirstMinute + 4min), StorageError);
}

TEST_F(FleetLedgerTest, RangeThatEndsWithinTheMinutesOfALostHostFails) {
  silent_ids_.clear();
  GatewayRecord record = make_gateway_record(600, make_counters(600, 600));
  record.bottleneck_seconds[Bottleneck::none] = 600;
  write_log(2, {make_entry(record, RecordOrigin::handover, kFirstMinute + 10min)});
  const std::string text = "traffic of gateway 1 from 2027-01-04T09:01:00Z to 2027-01-04T09:11:00Z";
  expect_gap({.minutes = {.end = kFirstMinute + 5min}}, text);
  expect_gap({.minutes = {.start = kFirstMinute + 10min}}, text);
  EXPECT_EQ(query_sent({.minutes = {kFirstMinute, kFirstMinute + 11min}}), make_traffic(600));
}

TEST_F(FleetLedgerTest, MinutesOfAGatewayThatIsDownAreNotCalledLost) {
  GatewayRecord record = make_gateway_record(600, make_counters(600, 600));
  record.bottleneck_seconds[Bottleneck::none] = 600;
  write_log(2, {make_entry(record, RecordOrigin::handover, kFirstMinute + 10min)});
  const LedgerQuery query{{location_}, {.minutes = {.end = kFirstMinute + 5min}}, {}, kNow};
  EXPECT_THAT([&] { return run_ledger_query(query); },
              ThrowsMessage<StorageError>(HasSubstr("may still be in its log")));
  write_retirement(archive_.get_connection(), 1, 5);
  EXPECT_THAT([&] { return run_ledger_query(query); }, ThrowsMessage<StorageError>(HasSubstr("minutes were lost")));
}

TEST_F(FleetLedgerTest, DamagedLogFailsEveryGatewaysQueryUnlessItIsArchived) {
  silent_ids_.clear();
  const auto upload_damaged_log = [&](bool is_uploaded) {
    const auto path = write_log(1, {make_final_entry(10, {.connection_id = segment_count_})}, is_uploaded);
    pending_entries_.clear();
    std::string content = read_file(path);
    content.back() ^= 1;
    write_file_atomically(path, content);
    FileStorage storage(path.parent_path());
    HistoryLog history(storage, 0);
    history.load_segments(list_segments(storage));
    const auto connect = [&] { return std::make_shared<SqlArchive>(location_, SqlOptions{.is_writer = true}); };
    ArchiveSynchronizer({.gateway_id = 1}, storage, history, connect, {}).upload_log({.wall = kNow});
    return path.filename().string();
  };
  upload_damaged_log(true);
  for (const GatewayId id : {0, 1, 2}) EXPECT_EQ(query_sent({}, id), make_traffic(10));
  const std::string name = upload_damaged_log(false);
  for (const GatewayId id : {0, 1, 2}) {
    EXPECT_THAT([&] { return query_sent({}, id); }, ThrowsMessage<StorageError>(HasSubstr(name)));
  }
  expect_gap({.account = "acme", .minutes = {kFirstMinute, kFirstMinute + 1min}}, name);
  EXPECT_EQ(query_sent({.minutes = {kFirstMinute + 2h}}), Traffic{});

  const std::string copy_location = location_ + ".copy";
  copy_archive(location_, copy_location, kNow);
  EXPECT_THAT([&] { return run_ledger_query({{copy_location}}); }, ThrowsMessage<StorageError>(HasSubstr(name)));
  EXPECT_TRUE(discard_log_losses(archive_.get_connection(), 2).empty());
  EXPECT_EQ(discard_log_losses(archive_.get_connection(), 1).size(), 1);
  copy_archive(copy_location, location_, kNow);
  EXPECT_EQ(query_sent(), make_traffic(10));
}

TEST_F(FleetLedgerTest, LateUploadOfTheLogClosesTheGapOfAHandover) {
  silent_ids_.clear();
  std::vector<LedgerEntry> entries;
  for (int count = 1; count <= 10; ++count) {
    GatewayRecord record = make_gateway_record(count, make_counters(count, count));
    record.bottleneck_seconds[Bottleneck::none] = count * 60;
    mark_minute_end(entries.emplace_back(make_entry(record, RecordOrigin::live, kFirstMinute + ((count - 1) * 1min))));
  }
  write_log(2, {make_entry(entries.back().gateway.value().record, RecordOrigin::handover, kFirstMinute + 9min)});
  write_log(1, entries, false);
  for (int count = 1; count <= 10; ++count)
    EXPECT_EQ(query_sent({.minutes = {.end = kFirstMinute + (count * 1min)}}), make_traffic(count));
}

TEST_F(FleetLedgerTest, AnyRangeOfLogsAndAnArchiveIsTheSumOfTheMergedMinutes) {
  std::mt19937_64 random(1);
  LedgerContents model;
  for (GatewayId index = 0; index < 12; ++index) {
    std::vector<LedgerEntry> entries(20);
    for (LedgerEntry& entry : entries) {
      const std::uint64_t id = random() % 40;
      entry = draw_entry(random, {.connection_id = ~id, .session_id = id % 3, .gateway_id = id < 20 ? 0U : 1U});
      entry.account = id % 2 == 0 ? "acme" : "other";
      model[entry.get_key()].add_entry(entry);
    }
    write_log(index % 3, entries, index % 2 == 0);
  }
  const LedgerSources sources{.archive = location_,
                              .data_directories = {get_data_directory(0), get_data_directory(1), get_data_directory(2)},
                              .report_gap = [](const std::string&) {}};
  for (int query_index = 0; query_index < 100; ++query_index) {
    LedgerFilter filter;
    const Minute start = kFirstMinute + std::chrono::minutes{random() % 10};
    if (random() % 4 != 0) filter.minutes.start = start;
    if (random() % 4 != 0) filter.minutes.end = start + std::chrono::minutes{1 + (random() % 8)};
    if (random() % 4 == 0) filter.account = "acme";
    if (random() % 4 == 0) filter.session_id = random() % 3;
    if (random() % 4 == 0) filter.gateway_id = random() % 2;
    const bool groups_by_minute = random() % 3 == 0;
    LedgerGroups expected_groups;
    for (const auto& [key, history] : model) {
      if (!filter.matches_connection(history.get_latest_entry())) continue;
      for (const auto& [minute, totals] : history.compute_minute_totals()) {
        if (filter.minutes.contains(minute) && totals != LedgerTotals{})
          expected_groups[{.minute = groups_by_minute ? minute : Minute{}}] += totals;
      }
    }
    const auto group_by = groups_by_minute ? std::set{GroupColumn::minute} : std::set<GroupColumn>{};
    ASSERT_TRUE(run_ledger_query({sources, filter, group_by, WallTime::max()}) == expected_groups) << query_index;
  }
}

TEST_F(FleetLedgerTest, HandoverUnderAnotherAccountIsBookedOnlyToTheConnectionsAccount) {
  silent_ids_ = {0};
  write_log(1, {make_final_entry(10)});
  LedgerEntry handover = make_entry(make_closed_record(10), RecordOrigin::handover);
  handover.account = "other";
  write_log(0, {handover}, false);
  EXPECT_EQ(query_sent({.account = "acme"}), make_traffic(10));
  EXPECT_EQ(query_sent({.account = "other"}), Traffic{});
}

TEST_F(FleetLedgerTest, RangeOfAnAccountIncludesAHandoverWithoutIt) {
  write_log(1, {make_entry(make_gateway_record(10), RecordOrigin::interrupted)});
  LedgerEntry handover = make_entry(make_gateway_record(12), RecordOrigin::handover, kFirstMinute + 1min);
  handover.account.clear();
  write_log(0, {handover}, false);
  for (const std::set<GatewayId>& silent_ids : {std::set<GatewayId>{0}, {}}) {
    silent_ids_ = silent_ids;
    EXPECT_EQ(query_sent({.account = "acme", .minutes = {kFirstMinute + 1min}}), make_traffic(2));
    EXPECT_EQ(query_sent({.account = "", .minutes = {kFirstMinute + 1min}}), Traffic{});
  }
}

TEST_F(FleetLedgerTest, LateHandoverOfAnExpiredConnectionIsNotBooked) {
  archive_.write_batch(1, {make_final_entry(10)}, {});
  ASSERT_TRUE(archive_.delete_connections(1, kFirstMinute + 24h));
  const GatewayRecord unknown_record = make_closed_record(3, {.connection_id = 1, .session_id = 7});
  write_log(0,
            {make_entry(make_gateway_record(9), RecordOrigin::handover, kFirstMinute + 192h),
             make_entry(unknown_record, RecordOrigin::handover, kFirstMinute + 192h)},
            false);
  for (const std::set<GatewayId>& silent_ids : {std::set<GatewayId>{0}, {}}) {
    silent_ids_ = silent_ids;
    EXPECT_EQ(query_sent(), make_traffic(3));
  }
}

TEST_F(FleetLedgerTest, WipedArchiveDoesNotBookALateHandoverOfAnExpiredConnection) {
  archive_.write_batch(1, {make_final_entry(10)}, {});
  std::ignore = ArchiveRetention({.gateway_id = 1, .data_directory = get_data_directory(1), .archive_retention = 24h})
                    .delete_expired_connections(archive_, {.wall = kFirstMinute + 48h});
  std::filesystem::remove(location_);
  auto archive = std::make_shared<SqlArchive>(location_, SqlOptions{.is_writer = true});
  archive->write_batch(1, {make_entry(make_gateway_record(9), RecordOrigin::handover, kFirstMinute + 48h)}, {});
  EXPECT_EQ(read_stopped_ledgers({location_, {get_data_directory(1)}}).size(), 0);
  ExpiredKeyMirror(get_data_directory(1)).restore_keys([&] { return archive; }, [] { return false; });
  EXPECT_EQ(read_stopped_ledgers({location_}).size(), 0);
}

TEST_F(FleetLedgerTest, ErrorReplyIsAGapWhateverProgressTheArchiveRecords) {
  silent_ids_.clear();
  archive_.write_progress(1, {kFirstMinute + 1min, true});
  failing_id_ = 1;
  expect_gap({}, "gateway 1 (no path to the archive)");
}

TEST_F(FleetLedgerTest, StopOfAnEarlierRunThanAnyGatewayKnowsCoversNoLaterMinute) {
  for (const GatewayId witness_id : {0, 2}) {
    GatewayRunList runs(get_data_directory(witness_id), witness_id, kFirstMinute);
    runs.add_run({1, 6 + witness_id});
    runs.save_changes();
    archive_.write_progress(1, {kFirstMinute, true, 5 + witness_id});
    expect_gap();
    EXPECT_NO_THROW(std::ignore = query_sent({.minutes = {.end = kFirstMinute}}));
    archive_.write_progress(1, {kFirstMinute, true, 6 + witness_id});
    EXPECT_NO_THROW(std::ignore = query_sent());
  }
}

TEST_F(FleetLedgerTest, KnownBugRunThatReachedNeitherTheArchiveNorAPeerIsOmitted) {
  archive_.write_progress(1, {kFirstMinute, true});
  write_log(1, {make_final_entry(1)}, false);
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(std::ignore = query_sent(), StorageError), "throws nothing");
}

TEST_F(FleetLedgerTest, UploadAfterAStopInvalidatesIt) {
  archive_.write_progress(1, {kFirstMinute, true});
  write_log(1, {make_final_entry(10)});
  expect_gap();
  EXPECT_NO_THROW(std::ignore = query_sent({.minutes = {.end = kFirstMinute}}));
}

TEST_F(FleetLedgerTest, StopCoversTheConnectionsThatAnEarlierRunLeftUnfinished) {
  const auto upload_handover = [&](ConnectionId id) {
    const GatewayRecord record = make_closed_record(5, {.connection_id = id, .session_id = 8, .gateway_id = 1});
    write_log(2, {make_entry(record, RecordOrigin::handover)});
  };
  write_log(1, {make_entry(make_gateway_record(1), RecordOrigin::live)});
  upload_handover(1);
  archive_.write_progress(1, {kFirstMinute, true});
  EXPECT_EQ(query_sent(), make_traffic(6));
  upload_handover(2);
  expect_gap();
}

TEST_F(FleetLedgerTest, StopThatOutlastsARestoreCoversNoRange) {
  archive_.write_batch(1, {}, {{SegmentId{1s}, {.size = 9}}});
  archive_.write_progress(1, {kFirstMinute, true});
  archive_.write_batch(1, {}, {{SegmentId{1s}, {.size = 5}}});
  expect_gap({.minutes = {.end = kFirstMinute}});
}

TEST_F(FleetLedgerTest, ProgressOfACrashedGatewayThatOutlastsARestoreCoversNoRange) {
  const LedgerFilter filter{.minutes = {.end = kFirstMinute}};
  archive_.write_batch(1, {}, {{SegmentId{2s}, {.size = 9}}});
  archive_.write_progress(1, {kFirstMinute});
  archive_.write_batch(1, {}, {{SegmentId{2s}, {.size = 10}}});
  EXPECT_NO_THROW(std::ignore = query_sent(filter));
  archive_.write_batch(1, {}, {{SegmentId{1s}, {.size = 50}}, {SegmentId{2s}, {.size = 5}}});
  archive_.write_progress(1, {.run_number = 1});
  expect_gap(filter);
}

TEST_F(FleetLedgerTest, PartlyRefilledArchiveDoesNotCoverAGateway) {
  const SegmentId id = kFirstMinute;
  archive_.write_dependent_batch(1, {make_final_entry(10)}, {{id, {.size = 9}}}, {{id, 0}});
  expect_gap();
}

TEST_F(FleetLedgerTest, ProgressFromAClockThatWasAheadCoversNothing) {
  archive_.write_progress(1, {kFirstMinute + 24h});
  EXPECT_FALSE(ArchiveCoverage(location_, {}, kFirstMinute).covers_gateway(1, kFirstMinute));
  EXPECT_TRUE(ArchiveCoverage(location_, {}, kFirstMinute + 24h).covers_gateway(1, kFirstMinute));
}

TEST_F(FleetLedgerTest, UnreachableGatewayIsAGapUnlessTheArchiveCoversIt) {
  expect_gap();
  write_log(1, {make_entry(make_gateway_record(1), RecordOrigin::live)});
  expect_gap();
  write_log(1, {make_final_entry(10)});
  expect_gap();

  archive_.write_progress(1, {kFirstMinute + 1min, true});
  EXPECT_EQ(query_sent(), make_traffic(10));
  archive_.write_progress(1, {});
  EXPECT_EQ(query_sent({.minutes = {.end = kFirstMinute + 1min}}), make_traffic(10));
  expect_gap({.minutes = {.end = kFirstMinute + 2min}});

  // A handover shows that the gateway ran again after its stop.
  archive_.write_progress(1, {kFirstMinute + 1min, true});
  const GatewayRecord later_record = make_closed_record(5, {.connection_id = 1, .session_id = 8, .gateway_id = 1});
  write_log(2, {make_entry(later_record, RecordOrigin::handover, kFirstMinute + 5min)});
  expect_gap();
}

TEST_F(FleetLedgerTest, RetirementCoversAGatewayUntilItRunsAgain) {
  write_log(1, {make_final_entry(10)});
  archive_.write_progress(1, {.run_number = 5});
  write_retirement(archive_.get_connection(), 1, 5);
  EXPECT_EQ(query_sent(), make_traffic(10));
  archive_.write_progress(1, {.run_number = 6});
  expect_gap();
}

}  // namespace
}  // namespace vuora
