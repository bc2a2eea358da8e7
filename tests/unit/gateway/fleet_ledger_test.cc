#include "gateway/admin/fleet_ledger.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <numeric>

#include "core/ledger/history_log.h"
#include "core/ledger/random_entries.h"
#include "core/protocol/codec.h"
#include "gateway/archive/archive_reader.h"
#include "gateway/archive/archive_retention.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/gateway_retirement.h"
#include "gateway/archive/gateway_run_list.h"
#include "gateway/archive/ledger_query.h"
#include "gateway/archive/sql_archive.h"
#include "platform/io/file.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Three gateways' logs and SQLite archives, whose peer calls are encoded but stay within the process.
class StoredFleet {
 public:
  struct Host {
    LedgerSources sources;
    bool is_reachable = true;
    std::string reply_error;
  };

  static constexpr GatewayId kHostCount = 3;

  /// Hosts with the same index share an archive.
  explicit StoredFleet(const std::array<std::uint64_t, kHostCount>& archive_indexes) {
    for (GatewayId id = 0; id < kHostCount; ++id) {
      const std::filesystem::path data_directory = directory_.get_path() / std::to_string(id);
      create_directories(get_ledger_directory(data_directory));
      hosts_[id].sources = {directory_.get_path() / fmt::format("{}.sqlite", archive_indexes[id]), {data_directory}};
      std::ignore = connect_writer(id);
    }
  }

  [[nodiscard]] Host& get_host(GatewayId id) { return hosts_.at(id); }
  [[nodiscard]] SqlArchive connect_writer(GatewayId id) const {
    return {hosts_[id].sources.archive, {.is_writer = true}};
  }

  /// Returns the path of the new log file.
  std::filesystem::path write_log(GatewayId id, const std::vector<LedgerEntry>& entries, bool is_uploaded = false) {
    const std::filesystem::path directory = get_ledger_directory(hosts_[id].sources.data_directories.front());
    FileStorage storage(directory);
    const SegmentFile segment = HistoryLog(storage, ++segment_count_).write_segment(entries, kFirstMinute);
    if (is_uploaded) connect_writer(id).write_batch(id, entries, {{segment.id, {segment.size}}});
    return directory / segment.get_name();
  }

  [[nodiscard]] LedgerGroups run_query(GatewayId local_id, const LedgerFilter& filter,
                                       const std::set<GroupColumn>& group_by = {},
                                       std::size_t max_reply_entry_count = kMaxReplyEntryCount) const {
    std::vector<FleetMember> peers;
    for (GatewayId id = 0; id < kHostCount; ++id) {
      if (id != local_id) peers.push_back({.addresses = {.gateway_id = id}});
    }
    LedgerSources sources = hosts_[local_id].sources;
    sources.read_peers = create_peer_reader(sources, peers, [&](const FleetMember& peer, const LedgerRequest& request) {
      const Host& host = hosts_[peer.addresses.gateway_id];
      if (!host.is_reachable) throw std::runtime_error("unreachable");
      if (!host.reply_error.empty()) throw PeerReplyError(host.reply_error);
      try {
        return transfer_message(
            answer_ledger_request(host.sources, "", transfer_message(request), max_reply_entry_count));
      } catch (const EntryLimitError& error) {
        throw PeerReplyError(error.what());
      }
    });
    return run_ledger_query({sources, filter, group_by, WallTime::max()});
  }

  [[nodiscard]] Traffic query_sent(GatewayId local_id, const LedgerFilter& filter = {}) const {
    return run_query(local_id, filter)[{}].sent;
  }

 private:
  template <typename Message>
  static Message transfer_message(const Message& message) {
    return Decoder(Encoder().encode_message(message)).decode_value<Message>().value();
  }

  TemporaryDirectory directory_;
  std::array<Host, kHostCount> hosts_;
  std::uint64_t segment_count_ = 0;
};

/// Spreads copies of a few connections over every kind of store, and returns all of them merged.
LedgerContents write_random_entries(StoredFleet& fleet, std::mt19937_64& random) {
  LedgerContents contents;
  const auto draw_entries = [&] {
    std::vector<LedgerEntry> entries(1 + (random() % 12));
    for (LedgerEntry& entry : entries) {
      const std::uint64_t id = random() % 8;
      entry = draw_entry(random, {.connection_id = ~id, .session_id = id % 3, .gateway_id = id < 4 ? 0U : 1U});
      entry.account = id % 2 == 0 ? "acme" : "other";
      contents[entry.get_key()].add_entry(entry);
    }
    return entries;
  };
  for (GatewayId id = 0; id < StoredFleet::kHostCount; ++id) {
    fleet.write_log(id, draw_entries());
    fleet.write_log(id, draw_entries(), true);
    fleet.connect_writer(id).write_batch(id, draw_entries(), {});
  }
  return contents;
}

LedgerFilter draw_filter(std::mt19937_64& random) {
  LedgerFilter filter;
  const Minute start = kFirstMinute + std::chrono::minutes{random() % 10};
  if (random() % 4 != 0) filter.minutes.start = start;
  if (random() % 4 != 0) filter.minutes.end = start + std::chrono::minutes{1 + (random() % 8)};
  if (random() % 4 == 0) filter.account = "acme";
  if (random() % 4 == 0) filter.session_id = random() % 3;
  if (random() % 4 == 0) filter.gateway_id = random() % 2;
  return filter;
}

LedgerGroups sum_model_minutes(const LedgerContents& contents, const LedgerFilter& filter, bool groups_by_minute) {
  LedgerGroups groups;
  for (const auto& [key, history] : contents) {
    if (!filter.matches_connection(history.get_latest_entry())) continue;
    for (const auto& [minute, totals] : history.compute_minute_totals()) {
      if (!filter.minutes.contains(minute) || totals == LedgerTotals{}) continue;
      groups[{.minute = groups_by_minute ? minute : Minute{}}] += totals;
    }
  }
  return groups;
}

// Every range is then a sum of the same minutes, so adjacent ranges add up to their union.
TEST(FleetLedgerTest, AnyRangeFromAnyGatewayIsTheSumOfTheMergedMinutes) {
  for (std::uint64_t seed = 0; seed < 24 && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    StoredFleet fleet({0, random() % 2, random() % 3});
    const bool is_large = seed % 2 == 0;
    for (GatewayId id = 0; id < StoredFleet::kHostCount; ++id) {
      if (is_large || random() % 3 == 0) fleet.get_host(id).sources.small_log_size = 0;
    }
    const LedgerContents model = write_random_entries(fleet, random);
    for (GatewayId query_index = 0; query_index < 30; ++query_index) {
      const LedgerFilter filter = draw_filter(random);
      const bool groups_by_minute = random() % 3 == 0;
      const LedgerGroups groups =
          fleet.run_query(query_index % StoredFleet::kHostCount, filter,
                          groups_by_minute ? std::set{GroupColumn::minute} : std::set<GroupColumn>{},
                          is_large && !filter.session_id ? 20 : kMaxReplyEntryCount);
      EXPECT_TRUE(groups == sum_model_minutes(model, filter, groups_by_minute))
          << "seed " << seed << ", query " << query_index;
    }
  }
}

TEST(FleetLedgerTest, HandoverUnderAnotherAccountIsBookedOnlyToTheConnectionsAccount) {
  StoredFleet fleet({0, 1, 2});
  fleet.write_log(1, {make_entry(make_closed_record(10), RecordOrigin::final)}, true);
  LedgerEntry handover = make_entry(make_closed_record(10), RecordOrigin::handover);
  handover.account = "other";
  fleet.write_log(2, {handover}, true);
  EXPECT_EQ(fleet.query_sent(0, {.account = "acme"}), make_traffic(10));
  EXPECT_EQ(fleet.query_sent(0, {.account = "other"}), Traffic{});
}

TEST(FleetLedgerTest, RangeOfAnAccountIncludesAHandoverWithoutIt) {
  for (const bool is_uploaded : {false, true}) {
    StoredFleet fleet({0, 1, 2});
    fleet.write_log(1, {make_entry(make_gateway_record(10), RecordOrigin::interrupted)}, is_uploaded);
    LedgerEntry handover = make_entry(make_gateway_record(12), RecordOrigin::handover, kFirstMinute + 1min);
    handover.account.clear();
    fleet.write_log(2, {handover}, is_uploaded);
    for (const GatewayId id : {0, 1, 2}) fleet.get_host(id).sources.small_log_size = 0;
    for (const GatewayId id : {0, 1, 2}) {
      EXPECT_EQ(fleet.query_sent(id, {.account = "acme", .minutes = {kFirstMinute + 1min}}), make_traffic(2));
      EXPECT_EQ(fleet.query_sent(id, {.account = "", .minutes = {kFirstMinute + 1min}}), Traffic{});
    }
  }
}

TEST(FleetLedgerTest, CopyOfAnArchiveIsAnotherArchive) {
  StoredFleet fleet({0, 1, 1});
  fleet.write_log(1, {make_entry(make_gateway_record(1), RecordOrigin::live)}, true);
  std::filesystem::copy_file(fleet.get_host(1).sources.archive, fleet.get_host(0).sources.archive,
                             std::filesystem::copy_options::overwrite_existing);
  fleet.connect_writer(1).write_batch(1, {make_entry(make_closed_record(10), RecordOrigin::final)}, {});
  EXPECT_EQ(fleet.query_sent(0), make_traffic(10));
}

TEST(FleetLedgerTest, LateHandoverOfAnExpiredConnectionIsNotBooked) {
  for (const bool is_uploaded : {false, true}) {
    StoredFleet fleet({0, 1, 1});
    fleet.connect_writer(1).write_batch(1, {make_entry(make_closed_record(10), RecordOrigin::final)}, {});
    ASSERT_TRUE(fleet.connect_writer(1).delete_connections(1, kFirstMinute + 24h));
    for (const GatewayId holder_id : {0, 2}) {
      const GatewayRecord unknown_record = make_closed_record(3, {.connection_id = 1, .session_id = 7});
      fleet.write_log(holder_id,
                      {make_entry(make_gateway_record(9), RecordOrigin::handover, kFirstMinute + 192h),
                       make_entry(unknown_record, RecordOrigin::handover, kFirstMinute + 192h)},
                      is_uploaded);
      for (const GatewayId id : {0, 1, 2}) EXPECT_EQ(fleet.query_sent(id), make_traffic(3));
    }
  }
}

TEST(FleetLedgerTest, DamagedLogFailsEveryGatewaysQueryUnlessItIsArchived) {
  StoredFleet fleet({0, 0, 1});
  const auto write_damaged_log = [&](bool is_uploaded) {
    const auto path = fleet.write_log(1, {make_entry(make_closed_record(10), RecordOrigin::final)}, is_uploaded);
    std::string content = read_file(path);
    content.back() ^= 1;
    write_file_atomically(path, content);
    return path.string();
  };
  write_damaged_log(true);
  for (const GatewayId id : {0, 1, 2}) EXPECT_EQ(fleet.query_sent(id), make_traffic(10));
  const std::string path = write_damaged_log(false);
  for (const GatewayId id : {0, 1, 2}) {
    EXPECT_THAT([&] { return fleet.query_sent(id); }, ThrowsMessage<StorageError>(HasSubstr(path)));
  }
}

TEST(FleetLedgerTest, ErrorReplyIsAGapWhateverProgressTheArchiveRecords) {
  StoredFleet fleet({0, 0, 0});
  fleet.connect_writer(1).write_progress(1, UploadProgress{kFirstMinute + 1min, true});
  fleet.get_host(1).reply_error = "no path to the archive";
  EXPECT_THAT([&] { return fleet.query_sent(0); },
              ThrowsMessage<StorageError>(HasSubstr("(no path to the archive), on gateway 1")));
}

/// Returns an open connection's entries, with one delivered datagram in each minute.
std::vector<LedgerEntry> make_steady_entries(int minute_count, const ConnectionIdentity& identity = kIdentity) {
  std::vector<LedgerEntry> entries;
  for (int count = 1; count <= minute_count; ++count) {
    entries.push_back(make_entry(make_gateway_record(count, make_counters(count, count), identity), RecordOrigin::live,
                                 kFirstMinute + ((count - 1) * 1min)));
  }
  return entries;
}

TEST(FleetLedgerTest, EntriesAfterTheRangeDoNotCountTowardTheLimit) {
  StoredFleet fleet({0, 1, 2});
  fleet.write_log(1, make_steady_entries(500), true);
  EXPECT_EQ(fleet.run_query(0, {.minutes = {kFirstMinute, kFirstMinute + 1min}}, {}, 5)[{}].sent, make_traffic(1));
  EXPECT_EQ(fleet.run_query(0, {.minutes = {kFirstMinute + 100min, kFirstMinute + 300min}}, {}, 10)[{}].sent,
            make_traffic(200));
}

// Each store has long runs of entries, of which it omits those that only the other stores' entries make relevant.
TEST(FleetLedgerTest, OmittedEntriesChangeNoRange) {
  for (std::uint64_t seed = 0; seed < 6 && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    StoredFleet fleet({0, 1, seed % 3});
    LedgerContents model;
    std::array<std::vector<LedgerEntry>, 6> entries_by_store;
    for (ConnectionId id = 0; id < 40; ++id) {
      const ConnectionIdentity identity{.connection_id = id, .session_id = id, .epoch = 1};
      for (std::int64_t index = 0; index < 30; ++index) {
        const std::int64_t sent_count = 10 * (index + 1);
        const auto counters =
            make_counters(sent_count, sent_count - static_cast<std::int64_t>(random() % 8 == 0 ? random() % 9 : 9));
        LedgerEntry entry = make_entry(make_gateway_record(sent_count, counters, identity), RecordOrigin::live,
                                       kFirstMinute + (index * 1min));
        const bool is_displaced = random() % 12 == 0;
        if (is_displaced) entry.time = kFirstMinute + std::chrono::minutes{random() % 30};
        model[entry.get_key()].add_entry(entry);
        entries_by_store.at((is_displaced ? random() : id) % 6).push_back(entry);
      }
    }
    for (GatewayId index = 0; index < 6; ++index) {
      fleet.get_host(index / 2).sources.small_log_size = seed % 2 == 0 ? 0 : 1'000'000;
      fleet.write_log(index / 2, entries_by_store.at(index), index % 2 == 0);
    }
    for (GatewayId query_index = 0; query_index < 9; ++query_index) {
      const Minute start = kFirstMinute + std::chrono::minutes{random() % 15};
      const LedgerFilter filter{.minutes = {start, start + std::chrono::minutes{1 + (random() % 20)}}};
      const bool groups_by_minute = random() % 3 == 0;
      EXPECT_TRUE(fleet.run_query(query_index % 3, filter,
                                  groups_by_minute ? std::set{GroupColumn::minute} : std::set<GroupColumn>{}) ==
                  sum_model_minutes(model, filter, groups_by_minute))
          << "seed " << seed << ", query " << query_index;
    }
  }
}

TEST(FleetLedgerTest, PeerSuppliesTheBaselineOfALateHandoverAmongManySessions) {
  StoredFleet fleet({0, 1, 2});
  const GatewayRecord record = make_closed_record(10, {.session_id = 100, .gateway_id = 1});
  fleet.write_log(1, {make_entry(record, RecordOrigin::final)}, true);
  std::vector entries{make_entry(record, RecordOrigin::handover, kFirstMinute + 48h)};
  for (SessionId id = 0; id < 50; ++id) {
    entries.push_back(make_entry(make_closed_record(1, {.session_id = id}), RecordOrigin::final, kFirstMinute + 48h));
  }
  fleet.write_log(0, entries, true);
  for (const GatewayId id : {0, 2})
    EXPECT_EQ(fleet.query_sent(id, {.minutes = {kFirstMinute + 24h}}), make_traffic(50));
}

TEST(FleetLedgerTest, WipedArchiveDoesNotBookALateHandoverOfAnExpiredConnection) {
  StoredFleet fleet({0, 1, 2});
  const LedgerSources& sources = fleet.get_host(1).sources;
  {
    SqlArchive archive = fleet.connect_writer(1);
    archive.write_batch(1, {make_entry(make_closed_record(10), RecordOrigin::final)}, {});
    std::ignore = ArchiveRetention(
                      {.gateway_id = 1, .data_directory = sources.data_directories.front(), .archive_retention = 24h})
                      .delete_expired_connections(archive, {.wall = kFirstMinute + 48h});
  }
  std::filesystem::remove(sources.archive);
  fleet.write_log(1, {make_entry(make_gateway_record(9), RecordOrigin::handover, kFirstMinute + 48h)}, true);
  for (const GatewayId id : {0, 1}) EXPECT_EQ(fleet.query_sent(id), Traffic{});
  EXPECT_EQ(read_stopped_ledgers({sources.archive}).size(), 1);
  ExpiredKeyMirror(sources.data_directories.front())
      .restore_keys([&] { return std::make_shared<SqlArchive>(fleet.connect_writer(1)); }, [] { return false; });
  EXPECT_EQ(read_stopped_ledgers({sources.archive}).size(), 0);
}

TEST(FleetLedgerTest, StopOfAnEarlierRunThanAnyGatewayKnowsCoversNoLaterMinute) {
  for (const GatewayId witness_id : {0, 2}) {
    StoredFleet fleet({0, 0, 0});
    fleet.get_host(1).is_reachable = false;
    GatewayRunList runs(fleet.get_host(witness_id).sources.data_directories.front(), witness_id, kFirstMinute);
    runs.add_run({1, 6});
    runs.save_changes();
    fleet.connect_writer(1).write_progress(1, UploadProgress{kFirstMinute, true, 5});
    EXPECT_THROW(std::ignore = fleet.query_sent(0), StorageError);
    EXPECT_NO_THROW(std::ignore = fleet.query_sent(0, {.minutes = {.end = kFirstMinute}}));
    fleet.connect_writer(1).write_progress(1, UploadProgress{kFirstMinute, true, 6});
    EXPECT_NO_THROW(std::ignore = fleet.query_sent(0));
  }
}

TEST(FleetLedgerTest, KnownBugRunThatReachedNeitherTheArchiveNorAPeerIsOmitted) {
  StoredFleet fleet({0, 0, 0});
  fleet.get_host(1).is_reachable = false;
  fleet.connect_writer(1).write_progress(1, UploadProgress{kFirstMinute, true});
  fleet.write_log(1, make_steady_entries(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(std::ignore = fleet.query_sent(0), StorageError), "throws nothing");
}

TEST(FleetLedgerTest, UploadAfterAStopInvalidatesIt) {
  StoredFleet fleet({0, 0, 0});
  fleet.get_host(1).is_reachable = false;
  fleet.connect_writer(1).write_progress(1, UploadProgress{kFirstMinute, true});
  fleet.write_log(1, {make_entry(make_closed_record(10), RecordOrigin::final)}, true);
  EXPECT_THROW(std::ignore = fleet.query_sent(0), StorageError);
  EXPECT_NO_THROW(std::ignore = fleet.query_sent(0, {.minutes = {.end = kFirstMinute}}));
}

TEST(FleetLedgerTest, StopCoversTheConnectionsThatAnEarlierRunLeftUnfinished) {
  StoredFleet fleet({0, 0, 0});
  fleet.get_host(1).is_reachable = false;
  const auto upload_handover = [&](ConnectionId id) {
    const GatewayRecord record = make_closed_record(5, {.connection_id = id, .session_id = 8, .gateway_id = 1});
    fleet.write_log(2, {make_entry(record, RecordOrigin::handover)}, true);
  };
  fleet.write_log(1, make_steady_entries(1), true);
  upload_handover(1);
  fleet.connect_writer(1).write_progress(1, UploadProgress{kFirstMinute, true});
  EXPECT_EQ(fleet.query_sent(0), make_traffic(6));
  upload_handover(2);
  EXPECT_THROW(std::ignore = fleet.query_sent(0), StorageError);
}

TEST(FleetLedgerTest, StopThatOutlastsARestoreCoversNoRange) {
  StoredFleet fleet({0, 0, 0});
  fleet.get_host(1).is_reachable = false;
  SqlArchive archive = fleet.connect_writer(1);
  archive.write_batch(1, {}, {{SegmentId{1s}, {.size = 9}}});
  archive.write_progress(1, UploadProgress{kFirstMinute, true});
  archive.write_batch(1, {}, {{SegmentId{1s}, {.size = 5}}});
  EXPECT_THROW(std::ignore = fleet.query_sent(0, {.minutes = {.end = kFirstMinute}}), StorageError);
}

TEST(FleetLedgerTest, ProgressOfACrashedGatewayThatOutlastsARestoreCoversNoRange) {
  StoredFleet fleet({0, 0, 0});
  fleet.get_host(1).is_reachable = false;
  const LedgerFilter filter{.minutes = {.end = kFirstMinute}};
  SqlArchive archive = fleet.connect_writer(1);
  archive.write_batch(1, {}, {{SegmentId{2s}, {.size = 9}}});
  archive.write_progress(1, UploadProgress{kFirstMinute});
  archive.write_batch(1, {}, {{SegmentId{2s}, {.size = 10}}});
  EXPECT_NO_THROW(std::ignore = fleet.query_sent(0, filter));
  archive.write_batch(1, {}, {{SegmentId{1s}, {.size = 50}}, {SegmentId{2s}, {.size = 5}}});
  archive.write_progress(1, {.run_number = 1});
  EXPECT_THROW(std::ignore = fleet.query_sent(0, filter), StorageError);
}

TEST(FleetLedgerTest, PartlyRefilledArchiveDoesNotCoverAGateway) {
  StoredFleet fleet({0, 0, 0});
  fleet.get_host(1).is_reachable = false;
  const SegmentId id = kFirstMinute;
  fleet.connect_writer(1).write_dependent_batch(1, {make_entry(make_closed_record(10), RecordOrigin::final)},
                                                {{id, {.size = 9}}}, {{id, 0}});
  EXPECT_THROW(std::ignore = fleet.query_sent(0), StorageError);
}

TEST(FleetLedgerTest, ProgressFromAClockThatWasAheadCoversNothing) {
  StoredFleet fleet({0, 0, 0});
  fleet.connect_writer(1).write_progress(1, UploadProgress{kFirstMinute + 24h});
  ArchiveReader archive(fleet.get_host(0).sources.archive, {});
  EXPECT_FALSE(archive.covers_gateway(1, {.end = kFirstMinute}, 0, kFirstMinute));
  EXPECT_TRUE(archive.covers_gateway(1, {.end = kFirstMinute}, 0, kFirstMinute + 24h));
}

TEST(FleetLedgerTest, UnreachableGatewayIsAGapUnlessTheArchiveCoversIt) {
  StoredFleet fleet({0, 0, 0});
  fleet.get_host(1).is_reachable = false;
  const auto expect_gap = [&](const LedgerFilter& filter) {
    EXPECT_THAT([&] { return fleet.query_sent(0, filter); },
                ThrowsMessage<StorageError>(HasSubstr("gateway 1 (unreachable)")));
  };
  expect_gap({});
  fleet.write_log(1, {make_entry(make_gateway_record(1), RecordOrigin::live)}, true);
  expect_gap({});
  fleet.write_log(1, {make_entry(make_closed_record(10), RecordOrigin::final)}, true);
  expect_gap({});

  fleet.connect_writer(1).write_progress(1, UploadProgress{kFirstMinute + 1min, true});
  EXPECT_EQ(fleet.query_sent(0), make_traffic(10));
  fleet.connect_writer(1).write_progress(1, {});
  EXPECT_EQ(fleet.query_sent(0, {.minutes = {.end = kFirstMinute + 1min}}), make_traffic(10));
  expect_gap({.minutes = {.end = kFirstMinute + 2min}});

  // A handover shows that the gateway ran again after its stop.
  fleet.connect_writer(1).write_progress(1, UploadProgress{kFirstMinute + 1min, true});
  const GatewayRecord later_record = make_closed_record(5, {.connection_id = 1, .session_id = 8, .gateway_id = 1});
  fleet.write_log(2, {make_entry(later_record, RecordOrigin::handover, kFirstMinute + 5min)}, true);
  expect_gap({});
}

TEST(FleetLedgerTest, RequestsForMinutesStartSmallAndCoverEveryKey) {
  StoredFleet fleet({0, 1, 2});
  std::vector<std::size_t> key_counts;
  const StoreReader read_peers = create_peer_reader(fleet.get_host(0).sources, {FleetMember{}},
                                                    [&](const FleetMember&, const LedgerRequest& request) {
                                                      key_counts.push_back(request.keys.size());
                                                      return PeerReply{.ledger_round = LedgerRoundReply{}};
                                                    });
  const std::vector<ConnectionKey> keys(2'000);
  read_peers({});
  read_peers({{}, StoreRound::minutes, keys});
  EXPECT_LE(key_counts.at(1), 64);
  EXPECT_EQ(std::reduce(key_counts.begin(), key_counts.end()), keys.size());
}

TEST(FleetLedgerTest, RetirementCoversAGatewayUntilItRunsAgain) {
  StoredFleet fleet({0, 0, 0});
  fleet.get_host(1).is_reachable = false;
  fleet.write_log(1, {make_entry(make_closed_record(10), RecordOrigin::final)}, true);
  SqlArchive archive = fleet.connect_writer(1);
  archive.write_progress(1, {.run_number = 5});
  write_retirement(archive.get_connection(), 1, 5);
  EXPECT_EQ(fleet.query_sent(0), make_traffic(10));
  archive.write_progress(1, {.run_number = 6});
  EXPECT_THROW(std::ignore = fleet.query_sent(0), StorageError);
}

TEST(FleetLedgerTest, BusyPeerIsAskedAgain) {
  StoredFleet fleet({0, 0, 0});
  int call_count = 0;
  const StoreReader read_peers = create_peer_reader(
      fleet.get_host(0).sources, {FleetMember{}}, [&](const FleetMember&, const LedgerRequest& request) {
        if (++call_count == 1) throw std::runtime_error(std::string(kTooManyLedgerQueries));
        return answer_ledger_request(fleet.get_host(1).sources, "", request);
      });
  EXPECT_THAT(read_peers({}).gaps, testing::IsEmpty());
  EXPECT_EQ(call_count, 2);
}

}  // namespace
}  // namespace vuora
