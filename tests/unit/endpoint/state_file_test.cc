#include "endpoint/state_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <future>

#include "core/session/endpoint/common/record_store.h"
#include "core/session/endpoint/desktop/frame_position_store.h"
#include "endpoint/state_file_writer.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

class StateFileTest : public testing::Test {
 protected:
  static constexpr SessionId kOwnSessionId = 7;

  struct Instance {
    explicit Instance(const std::filesystem::path& path) : store(open_state_file(path, kOwnSessionId)) {}

    RecordStore store;
    std::vector<EndpointRecord> inherited_records = store.load_records(kOwnSessionId);
  };

  static EndpointRecord create_record(std::uint64_t version) {
    return ClientRecord{.identity = {.connection_id = 1, .session_id = kOwnSessionId}, .version = version};
  }

  [[nodiscard]] std::size_t count_inherited_records(const std::string& account) const {
    EndpointConfig config{.token = {.claims = {.account = account}},
                          .record_region = open_state_file(path_, kOwnSessionId)};
    record_fleet_checksums(config);
    return RecordStore(config.record_region).load_records(kOwnSessionId).size();
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "client.state";
};

TEST_F(StateFileTest, IsRemovedOnlyWithoutRecords) {
  Instance(path_).store.save_record(create_record(1));
  EXPECT_THAT(Instance(path_).inherited_records, testing::ElementsAre(create_record(1)));
  Instance(path_).store.erase_record(create_record(1));
  EXPECT_TRUE(is_empty(directory_.get_path()));
}

TEST_F(StateFileTest, ReplacedInstanceNeitherChangesNorRemovesIt) {
  std::optional<Instance> predecessor(path_);
  predecessor->store.save_record(create_record(1));
  const Instance successor(path_);
  predecessor->store.erase_record(create_record(1));
  predecessor.reset();
  EXPECT_THAT(Instance(path_).inherited_records, testing::ElementsAre(create_record(1)));
}

TEST_F(StateFileTest, CleanupRemovesOnlyOldStateFiles) {
  for (const char* name : {"old.state", "old.txt"}) {
    write_file_atomically(directory_.get_path() / name, "");
    last_write_time(directory_.get_path() / name,
                    std::filesystem::file_time_type::clock::now() - std::chrono::days{31});
  }
  write_file_atomically(path_, "");
  remove_abandoned_state_files(directory_.get_path(), get_wall_time(), 0);
  EXPECT_FALSE(exists(directory_.get_path() / "old.state"));
  EXPECT_TRUE(exists(directory_.get_path() / "old.txt"));
  EXPECT_TRUE(exists(path_));
}

TEST_F(StateFileTest, CleanupRemovesNothingOnTheEvidenceOfOneClock) {
  constexpr std::chrono::days kClockError{400};
  const auto is_kept = [&](WallTime old_issue_time, Duration file_age, WallTime new_issue_time) {
    Instance(path_).store.save_record(create_record(1));
    EndpointConfig config{.token = {.claims = {.issue_time = old_issue_time}},
                          .record_region = open_state_file(path_, kOwnSessionId)};
    record_fleet_checksums(config);
    last_write_time(path_, std::filesystem::file_time_type::clock::now() - file_age);
    remove_abandoned_state_files(directory_.get_path(), new_issue_time, 0);
    return exists(path_);
  };
  const WallTime now = get_wall_time();
  EXPECT_TRUE(is_kept(now - kClockError, kClockError, now - kClockError)) << "this host's clock is ahead";
  EXPECT_TRUE(is_kept(now, kClockError, now)) << "this host's clock was behind";
  EXPECT_TRUE(is_kept(now, 0s, now + kClockError)) << "the issuer's clock is ahead";
  EXPECT_TRUE(is_kept(now - kClockError, 0s, now)) << "the issuer's clock was behind";
  EXPECT_FALSE(is_kept(now - kClockError, kClockError, now));
}

TEST_F(StateFileTest, CleanupKeepsTheNewestFilesIfBothClocksHaveStepped) {
  const std::filesystem::path older_path = directory_.get_path() / "older.state";
  for (const auto& [path, day_count] : {std::pair{path_, 400}, {older_path, 401}}) {
    Instance(path).store.save_record(create_record(1));
    last_write_time(path, std::filesystem::file_time_type::clock::now() - std::chrono::days{day_count});
  }
  remove_abandoned_state_files(directory_.get_path(), get_wall_time());
  EXPECT_TRUE(exists(older_path));
  remove_abandoned_state_files(directory_.get_path(), get_wall_time(), 1);
  EXPECT_FALSE(exists(older_path));
  EXPECT_TRUE(exists(path_));
}

TEST_F(StateFileTest, PredecessorIsReplacedOnceAYoungerDesktopOfItsSessionTakesItsPosition) {
  const Timestamp start_time{1h};
  const StateFileWriter predecessor(path_, kOwnSessionId);
  const StateFileWriter successor(path_, kOwnSessionId);
  const auto take_region = successor.watch_predecessor(kOwnSessionId, start_time + 1s);
  EXPECT_FALSE(predecessor.is_replaced(start_time));
  std::ignore = take_region();
  EXPECT_TRUE(predecessor.is_replaced(start_time));
  EXPECT_FALSE(predecessor.is_replaced(start_time + 2s));

  const StateFileWriter other_session(path_, kOwnSessionId + 1);
  std::ignore = other_session.watch_predecessor(kOwnSessionId + 1, start_time + 2s)();
  EXPECT_FALSE(successor.is_replaced(start_time + 1s));
}

/// Returns the records that a successor finds at `path` after `records` were saved on a blocked disk.
std::vector<EndpointRecord> restart_on_blocked_disk(const std::filesystem::path& path, SessionId session_id,
                                                    const std::vector<EndpointRecord>& records, bool has_backup) {
  std::promise<void> disk_recovery;
  const auto access_blocked_file = [&](const std::filesystem::path& file_path, MappedRegion region) {
    MappedFileAccess file = access_mapped_file(file_path, std::move(region));
    file.write_bytes = [file, recovery = disk_recovery.get_future().share()](std::size_t offset, ByteView bytes) {
      recovery.wait();
      file.write_bytes(offset, bytes);
    };
    return file;
  };
  StateFileWriter predecessor(path, session_id, access_blocked_file);
  RecordStore store(predecessor.get_region());
  EXPECT_THAT(store.load_records(session_id), testing::IsEmpty());
  for (const EndpointRecord& record : records) {
    store.save_record(record);
    predecessor.flush_changes();
  }
  if (!has_backup) StateBackup(path).remove_file();
  const StateFileWriter successor(path, session_id);
  disk_recovery.set_value();
  return RecordStore(successor.get_region()).load_records(session_id);
}

TEST_F(StateFileTest, SuccessorHasTheChangesThatABlockedDiskLacks) {
  EXPECT_THAT(restart_on_blocked_disk(path_, kOwnSessionId, {create_record(1), create_record(2)}, true),
              testing::ElementsAre(create_record(2)));
}

// Windows has no StateBackup.
TEST_F(StateFileTest, KnownBugSuccessorWithoutABackupLacksTheChangesThatABlockedDiskLacks) {
  const std::vector<EndpointRecord> records = restart_on_blocked_disk(path_, kOwnSessionId, {create_record(1)}, false);

  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(records, testing::ElementsAre(create_record(1))), "records");
}

TEST_F(StateFileTest, RestartWithNewTokenAndAddressAdoptsTheRecordsOnceItKnowsTheFleet) {
  const auto start_endpoint = [&](std::optional<StateFileWriter>& writer, const std::string& address, WallTime now) {
    EndpointConfig config{.token = {.claims = {.session_id = kOwnSessionId, .account = "acme", .issue_time = now}},
                          .seed_addresses = {address}};
    path_ = prepare_default_state_file(directory_.get_path(), config);
    config.record_region = writer.emplace(path_, kOwnSessionId).get_region();
    record_fleet_checksums(config);
    adopt_other_state_files(path_, config, std::bind_front(&StateFileWriter::schedule_removal, &*writer));
    return config;
  };
  std::optional<StateFileWriter> writer;
  start_endpoint(writer, "a:1", WallTime{}).handle_fleet_names({"b:1"});
  RecordStore store(writer->get_region());
  EXPECT_THAT(store.load_records(kOwnSessionId), testing::IsEmpty());
  store.save_record(create_record(1));
  const std::filesystem::path old_path = path_;
  writer->save_changes();
  ASSERT_TRUE(wait_until(
      [&] { return read_file(path_) == view_as_text({writer->get_region().get(), RecordStore::kRegionSize}); }));

  const EndpointConfig config = start_endpoint(writer, "c:1", WallTime{1h});
  EXPECT_THAT(config.handle_fleet_names({"c:1"}), testing::IsEmpty());
  EXPECT_THAT(config.handle_fleet_names({"b:1"}), testing::ElementsAre(create_record(1)));
  EXPECT_THAT(config.handle_fleet_names({"b:1"}), testing::IsEmpty());
  EXPECT_TRUE(exists(old_path));
  writer->save_changes();
  EXPECT_TRUE(wait_until([&] { return !exists(old_path); }));
}

TEST_F(StateFileTest, KnownBugRestartMissesItIfTheTokenAndEveryNameOfTheFleetHaveChanged) {
  EndpointConfig config{.token = {.claims = {.session_id = kOwnSessionId}}, .seed_addresses = {"a:1"}};
  config.record_region = open_state_file(prepare_default_state_file(directory_.get_path(), config), kOwnSessionId);
  record_fleet_checksums(config);
  RecordStore store(config.record_region);
  ASSERT_THAT(store.load_records(kOwnSessionId), testing::IsEmpty());
  store.save_record(create_record(1));

  const auto count_adopted_records = [&](const std::string& fleet_name) {
    EndpointConfig restart{.token = {.claims = {.session_id = kOwnSessionId, .issue_time = WallTime{1h}}},
                           .seed_addresses = {"c:1"}};
    const std::filesystem::path path = prepare_default_state_file(directory_.get_path(), restart);
    restart.record_region = open_state_file(path, kOwnSessionId);
    record_fleet_checksums(restart);
    adopt_other_state_files(path, restart, [](const auto&...) {});
    return restart.handle_fleet_names({fleet_name}).size();
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_adopted_records("c:1"), 1), "count_adopted_records");
  EXPECT_EQ(count_adopted_records("a:1"), 1);
}

TEST_F(StateFileTest, NameIdentifiesEndpointAndFleetButNotToken) {
  const auto format_name = [](const TokenClaims& claims, const std::vector<std::string>& addresses) {
    return format_state_file_name({.token = {.claims = claims}, .seed_addresses = addresses});
  };
  const std::string name = format_name({}, {"a:1", "b:1"});
  EXPECT_EQ(name, format_name({.key_id = 2, .issue_time = WallTime{1h}}, {"b:1", "a:1"}));
  EXPECT_NE(name, format_name({}, {"c:1"}));
  EXPECT_NE(name, format_name({.session_id = 1}, {"a:1", "b:1"}));
  EXPECT_NE(name, format_name({.role = Role::desktop}, {"a:1", "b:1"}));
}

TEST_F(StateFileTest, WriterRestoresAFileThatIsTruncatedWhileItRuns) {
  Instance(path_).store.save_record(create_record(1));
  std::optional<StateFileWriter> writer(std::in_place, path_, kOwnSessionId);
  RecordStore store(writer->get_region());
  EXPECT_THAT(store.load_records(kOwnSessionId), testing::ElementsAre(create_record(1)));
  resize_file(path_, 0);
  store.save_record(create_record(2));
  writer->save_changes();
  EXPECT_TRUE(wait_until(
      [&] { return read_file(path_) == view_as_text({writer->get_region().get(), RecordStore::kRegionSize}); }));
  store.erase_record(create_record(2));
  writer.reset();
  EXPECT_TRUE(wait_until([&] { return !exists(path_); }));
}

TEST_F(StateFileTest, WriterKnowsWhetherAnotherInstanceHoldsTheFile) {
  Instance(path_).store.save_record(create_record(1));
  const StateFileWriter writer(path_, kOwnSessionId);

  EXPECT_FALSE(writer.was_file_held());
  EXPECT_TRUE(StateFileWriter(path_, kOwnSessionId).was_file_held());
}

TEST_F(StateFileTest, RestartContinuesFromTheInstanceThatWasAdmittedLast) {
  for (const bool is_successor_admitted : {false, true}) {
    const std::filesystem::path path = directory_.get_path() / std::to_string(static_cast<int>(is_successor_admitted));
    const auto save_position = [&](StateFileWriter& writer, FrameIndex index, const std::filesystem::path& own_path) {
      FramePositionStore(kOwnSessionId, writer.get_region()).save_frame(index, false);
      writer.save_changes();
      return wait_until(
          [&] { return read_file(own_path) == view_as_text({writer.get_region().get(), RecordStore::kRegionSize}); });
    };
    StateFileWriter predecessor(path, kOwnSessionId);
    const std::filesystem::path predecessor_path = path.string() + "-link";
    create_hard_link(path, predecessor_path);
    StateFileWriter successor(path, kOwnSessionId);
    if (is_successor_admitted) successor.confirm_takeover();
    ASSERT_TRUE(save_position(predecessor, 100, predecessor_path));
    ASSERT_TRUE(save_position(successor, 600, path));
    ASSERT_TRUE(wait_until([&] { return !is_successor_admitted || hard_link_count(predecessor_path) == 1; }));

    EXPECT_EQ(FramePositionStore(kOwnSessionId, StateFileWriter(path, kOwnSessionId).get_region()).get_next_index(),
              is_successor_admitted ? 601 : 101);
  }
}

TEST_F(StateFileTest, RestartContinuesAfterThePredecessorOfAnAdmittedDesktopThatWasNeverActive) {
  for (const bool has_predecessor_closed : {false, true}) {
    const std::filesystem::path path = directory_.get_path() / std::to_string(static_cast<int>(has_predecessor_closed));
    MappedRegion predecessor = open_state_file(path, kOwnSessionId);
    StateFileWriter successor(path, kOwnSessionId);
    const auto take_predecessor_region = successor.watch_predecessor(kOwnSessionId, {});
    FramePositionStore(kOwnSessionId, predecessor).save_frame(100, false);
    successor.confirm_takeover();
    RecordStore store(successor.get_region());
    EXPECT_THAT(store.load_records(kOwnSessionId), testing::IsEmpty());
    store.save_record(create_record(1));
    successor.save_changes();
    ASSERT_TRUE(wait_until([&] { return !exists(get_held_file_path(path)); }));
    if (has_predecessor_closed) predecessor = nullptr;

    const StateFileWriter restart(path, kOwnSessionId);
    EXPECT_EQ(FramePositionStore(kOwnSessionId, restart.get_region()).get_next_index(), 101);
    EXPECT_THAT(RecordStore(restart.get_region()).load_records(kOwnSessionId), testing::ElementsAre(create_record(1)));
    EXPECT_EQ(read_file(path), view_as_text({restart.get_region().get(), RecordStore::kRegionSize}));
  }
}

TEST_F(StateFileTest, PredecessorsFileIsRemovedAfterTheActivationOrTheCloseOfItsSuccessor) {
  for (const bool is_activated : {false, true}) {
    std::optional<Instance> predecessor(std::in_place, path_);
    std::optional<StateFileWriter> successor(std::in_place, path_, kOwnSessionId);
    const auto take_predecessor_region = successor->watch_predecessor(kOwnSessionId, {});
    predecessor.reset();
    if (is_activated) {
      std::ignore = take_predecessor_region();
      FramePositionStore(kOwnSessionId, successor->get_region()).save_client_id(1);
      successor->save_changes();
      EXPECT_TRUE(wait_until(
          [&] { return std::ranges::distance(std::filesystem::directory_iterator(directory_.get_path())) == 1; }));
    }
    successor.reset();

    ASSERT_TRUE(wait_until([&] { return is_empty(directory_.get_path()); }));
  }
}

// On Windows, a held file is removed when its owner closes, even if no gateway has admitted the second instance.
TEST_F(StateFileTest, KnownBugRestartWithoutLinksLacksTheChangesSinceASecondOpen) {
  const MappedRegion predecessor = open_state_file(path_, kOwnSessionId);
  RecordStore store(predecessor);
  ASSERT_THAT(store.load_records(kOwnSessionId), testing::IsEmpty());
  store.save_record(create_record(1));
  const StateFileWriter second_instance(path_, kOwnSessionId);
  ASSERT_TRUE(remove(get_held_file_path(path_)));
  store.save_record(create_record(2));
  FramePositionStore(kOwnSessionId, predecessor).save_frame(100, false);

  const StateFileWriter restart(path_, kOwnSessionId);
  const std::vector<EndpointRecord> records = RecordStore(restart.get_region()).load_records(kOwnSessionId);
  const FrameIndex next_index = FramePositionStore(kOwnSessionId, restart.get_region()).get_next_index();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(records, testing::ElementsAre(create_record(2))), "records");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(next_index, 101), "next_index");
}

TEST_F(StateFileTest, CloseAfterARefusedOpenLeavesNoFile) {
  std::optional<StateFileWriter> predecessor(std::in_place, path_, kOwnSessionId);
  EXPECT_TRUE(StateFileWriter(path_, kOwnSessionId).was_file_held());
  predecessor.reset();

  EXPECT_TRUE(wait_until([&] { return is_empty(directory_.get_path()); }));
}

TEST_F(StateFileTest, SuccessorReadsFramesThatItsPredecessorSavesAfterTheTakeover) {
  std::optional<StateFileWriter> predecessor(std::in_place, path_, kOwnSessionId);
  const StateFileWriter successor(path_, kOwnSessionId);
  FramePositionStore(kOwnSessionId, predecessor->get_region()).save_frame(5, false);
  predecessor.reset();

  EXPECT_TRUE(wait_until([&] {
    return FramePositionStore(kOwnSessionId, successor.watch_predecessor(kOwnSessionId, {})()).get_next_index() == 6;
  }));
}

TEST_F(StateFileTest, WriterKeepsTheFileWhileTheEndIsUnconfirmed) {
  for (const bool is_unconfirmed : {true, false}) {
    const StateFileWriter writer(path_, kOwnSessionId);
    FramePositionStore store(kOwnSessionId, writer.get_region());
    EXPECT_EQ(store.get_next_index(), is_unconfirmed ? 0 : 6);
    store.save_frame(5, false);
    store.save_end(is_unconfirmed);
  }

  EXPECT_TRUE(wait_until([&] { return !exists(path_); }));
}

TEST_F(StateFileTest, RestartFindsItByTheTokenOrAnyAddressOfItsFleet) {
  const TokenClaims claims{.session_id = kOwnSessionId, .account = "acme"};
  EndpointConfig config{.token = {.claims = claims}, .seed_addresses = {"a:1"}};
  const std::filesystem::path path = prepare_default_state_file(directory_.get_path(), config);
  config.record_region = open_state_file(path, kOwnSessionId);
  record_fleet_checksums(config);
  config.handle_fleet_names({"b:1"});
  const auto find_file = [&](const TokenClaims& other_claims, const std::string& address) {
    return prepare_default_state_file(directory_.get_path(),
                                      {.token = {.claims = other_claims}, .seed_addresses = {address}});
  };
  const TokenClaims renewed_claims{.session_id = kOwnSessionId, .account = "acme", .issue_time = WallTime{1h}};
  EXPECT_EQ(find_file(renewed_claims, "b:1"), path);
  EXPECT_EQ(find_file(claims, "c:1"), path);
  EXPECT_NE(find_file(renewed_claims, "c:1"), path) << "only a gateway's names can show that it is the same fleet";
  EXPECT_NE(find_file({.session_id = kOwnSessionId, .account = "other"}, "b:1"), path);
  EXPECT_NE(find_file({.session_id = 70, .account = "acme"}, "b:1"), path);
}

TEST_F(StateFileTest, DefaultFileThatIsPartlyTruncatedKeepsItsFirstRecords) {
  path_ = prepare_default_state_file(directory_.get_path(), {});
  Instance(path_).store.save_record(create_record(1));
  resize_file(path_, 2'000);
  EXPECT_THAT(Instance(prepare_default_state_file(directory_.get_path(), {})).inherited_records,
              testing::ElementsAre(create_record(1)));
}

TEST_F(StateFileTest, TokenThatAddsOrOmitsTheAccountInheritsTheRecords) {
  Instance(path_).store.save_record(create_record(1));
  for (const auto& [account, record_count] : {std::pair{"", 1}, {"acme", 1}, {"", 1}, {"other", 0}}) {
    EXPECT_EQ(count_inherited_records(account), record_count) << account;
  }
}

TEST_F(StateFileTest, AnotherAccountInheritsNoRecords) {
  Instance(path_).store.save_record(create_record(1));
  for (const auto& [account, record_count] : {std::pair{"acme", 1}, {"acme", 1}, {"other", 0}}) {
    EXPECT_EQ(count_inherited_records(account), record_count);
  }
}

}  // namespace
}  // namespace vuora
