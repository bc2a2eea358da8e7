#include <gmock/gmock.h>

#include "core/base/error.h"
#include "gateway/access/policy_store.h"
#include "gateway/archive/test_postgres.h"
#include "gateway/policy/legacy_policy.h"
#include "gateway/policy/policy_database.h"
#include "gateway/policy/policy_file.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/key_file.h"
#include "platform/text/text_file.h"

namespace vuora {
namespace {

struct TestLog {
  /// Returns the update that appends the revocation.
  LogUpdate revoke_session(SessionId session_id, std::uint64_t database_id = 1) {
    LogUpdate update = log.get_position().is_empty() ? log.create_snapshot() : LogUpdate{};
    update.blocks = {log.create_block({PolicyEntry{PolicyKind::session_revocation, session_id}}, {1, 1, database_id})};
    log.apply_update(update);
    return update;
  }

  PolicyTable table;
  PolicyLog log{table, {}};
};

class PolicyFileTest : public testing::Test {
 protected:
  void write_revocation(SessionId session_id) {
    const LogUpdate update = written.revoke_session(session_id);
    file.write_update(update, {{written.log.get_position(), 1, DiskTrust::complete}});
  }

  /// Returns the number of entries, and the trust.
  std::pair<std::size_t, DiskTrust> load_file(std::string_view owner_name = "owner") {
    TestLog loaded;
    const auto [state, tick_time] = PolicyFile(directory.get_path(), owner_name).load_log([&](const LogUpdate& update) {
      loaded.log.apply_update(update);
    });
    EXPECT_EQ(state.position, loaded.log.get_position());
    return {loaded.table.count_entries(), state.trust};
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "policy/log.v1";
  PolicyFile file{directory.get_path(), "owner"};
  TestLog written;
};

TEST_F(PolicyFileTest, IsTrustedOnlyWithItsHostsMark) {
  write_revocation(1);
  write_revocation(2);
  EXPECT_THAT(load_file(), testing::Pair(2, DiskTrust::complete));
  EXPECT_THAT(load_file("owner without a mark"), testing::Pair(2, DiskTrust::unverified));
}

TEST_F(PolicyFileTest, AnyChangedByteOrMissingTailReadsAsAnOldDisk) {
  write_revocation(1);
  const std::size_t first_size = file_size(path);
  write_revocation(2);
  const std::string content = read_file(path);
  for (std::size_t index = 0; index < content.size(); ++index) {
    std::string changed = content;
    changed[index] ^= 1;
    for (const std::string& damaged : {changed, content.substr(0, index)}) {
      write_text_file(path, damaged);
      EXPECT_THAT(load_file(), testing::Pair(index < first_size ? 0 : 1, DiskTrust::lost)) << index;
    }
  }
}

TEST_F(PolicyFileTest, NeedsASnapshotAfterItsDeletion) {
  write_revocation(1);
  remove_all(path.parent_path());
  EXPECT_FALSE(file.is_intact());
  EXPECT_THROW(write_revocation(2), std::runtime_error);
  file.write_update(written.log.create_snapshot(), {{written.log.get_position(), 1, DiskTrust::complete}});
  EXPECT_THAT(load_file(), testing::Pair(2, DiskTrust::complete));
}

class PolicyDatabaseTest : public testing::TestWithParam<bool> {
 protected:
  PolicyDatabaseTest() { state = database.handle_request({}, keys).state; }

  DatabaseReply write_update(const LogUpdate& update) {
    const DatabaseReply reply = database.handle_request({.expected_state = state, .update = update}, keys);
    state = reply.state;
    return reply;
  }

  void write_revocation(SessionId session_id) {
    ASSERT_TRUE(write_update(written.revoke_session(session_id, state.database_id)).is_written);
  }

  DatabaseReply read_database(const LogPosition& position = {}) {
    return PolicyDatabase(location, [] { return false; }).handle_request({position}, keys);
  }

  void execute_sql(const std::string& sql) { open_sql_connection(location, {})->execute_statement(sql, {}, {}); }

  TemporaryDirectory directory;
  std::unique_ptr<TestPostgres> postgres = GetParam() ? std::make_unique<TestPostgres>() : nullptr;
  std::string location = postgres ? postgres->get_uri() : (directory.get_path() / "archive.sqlite").string();
  std::vector<ClusterKey> keys{generate_cluster_key(1), generate_cluster_key(2)};
  PolicyDatabase database{location, [] { return false; }};
  DatabaseState state;
  TestLog written;
};

TEST_P(PolicyDatabaseTest, AppendsOnlyAfterItsHeadAndReturnsWhatTheCallerLacks) {
  EXPECT_FALSE(state.is_claimed());
  write_revocation(1);
  const DatabaseState first_state = state;
  write_revocation(2);
  EXPECT_TRUE(state.is_claimed());
  state = first_state;
  EXPECT_FALSE(write_update(written.log.create_snapshot()).is_written);
  EXPECT_EQ(state.head, written.log.get_position());

  EXPECT_TRUE(read_database(state.head).update.is_empty());
  const LogUpdate update = read_database(first_state.head).update;
  EXPECT_FALSE(update.snapshot);
  EXPECT_THAT(update.blocks, testing::SizeIs(1));
  ASSERT_TRUE(write_update(written.log.create_snapshot()).is_written);
  write_revocation(3);
  TestLog loaded;
  loaded.log.apply_update(read_database(first_state.head).update);
  EXPECT_EQ(loaded.table.count_entries(), 3);
}

TEST_P(PolicyDatabaseTest, RestoredRowOrdersNoTerm) {
  write_revocation(1);
  execute_sql("CREATE TABLE backup AS SELECT * FROM policy_head");
  const DatabaseState backup_state = state;
  write_revocation(2);
  execute_sql("DELETE FROM policy_head");
  execute_sql("INSERT INTO policy_head SELECT * FROM backup");
  state = backup_state;
  EXPECT_FALSE(write_update(written.log.create_snapshot()).is_written);
  EXPECT_FALSE(state.is_claimed());
  EXPECT_EQ(read_database().state, state);
}

TEST_P(PolicyDatabaseTest, OpensWithAnyKeyOfTheFileAndAsksForASnapshotOtherwise) {
  write_revocation(1);
  EXPECT_FALSE(read_database().needs_snapshot);
  keys.erase(keys.begin());
  EXPECT_FALSE(read_database().update.is_empty());
  EXPECT_TRUE(read_database().needs_snapshot);
  keys = {generate_cluster_key(2)};
  EXPECT_TRUE(read_database().update.is_empty());
}

TEST_P(PolicyDatabaseTest, MissingRowEndsTheUpdateAndAsksForASnapshot) {
  for (const SessionId session_id : {1, 2, 3}) write_revocation(session_id);
  execute_sql("DELETE FROM policy_log WHERE revision = 2");
  const DatabaseReply reply = read_database();
  EXPECT_EQ(reply.update.get_end_position().revision, 1);
  EXPECT_TRUE(reply.needs_snapshot);
}

INSTANTIATE_TEST_SUITE_P(SqliteAndPostgres, PolicyDatabaseTest, testing::Bool());

TEST(LegacyPolicyTest, RefusesAFileWithAnyChangedByteOrMissingTail) {
  const TemporaryDirectory directory;
  const std::string content = read_file("tests/fixtures/fleet-0.3.0/gateway-0/policy/bucket-08.v1");
  const std::filesystem::path path = directory.get_path() / "bucket-08.v1";
  write_text_file(path, content);
  ASSERT_EQ(read_legacy_files(directory.get_path()).entries.at(0).subject_id, 7);
  for (std::size_t index = 0; index < content.size(); ++index) {
    std::string changed = content;
    changed[index] ^= 1;
    for (const std::string& damaged : {changed, content.substr(0, index)}) {
      write_text_file(path, damaged);
      EXPECT_THROW(std::ignore = read_legacy_files(directory.get_path()), InputError) << index;
    }
  }
}

TEST(LegacyPolicyTest, RowsUnderAnotherKeyAreIncomplete) {
  const auto connection = open_sql_connection("tests/fixtures/fleet-0.3.0/archive.sqlite", {});
  EXPECT_TRUE(read_legacy_rows(*connection, std::array{generate_cluster_key(1)}).is_incomplete);
}

class PolicyStoreTest : public testing::Test {
 protected:
  PolicyStoreTest() {
    write_key_file(directory.get_path() / "cluster.key", {generate_cluster_key(1)});
    store.emplace(directory.get_path() / "cluster.key");
  }

  TemporaryDirectory directory;
  std::optional<PolicyStore> store;
  TokenClaims claims{.key_id = 1, .session_id = 7, .expiry_time = get_wall_time() + 12h};
};

TEST_F(PolicyStoreTest, AcceptsOnlyRecentResumptionTokensWhileCatchingUpAndIssuesNone) {
  EXPECT_EQ(store->check_claims(claims).refusal, CloseReason::gateway_not_ready);
  claims.admission_time = get_wall_time() - 10min;
  EXPECT_EQ(store->check_claims(claims).refusal, CloseReason::gateway_not_ready);
  claims.admission_time = get_wall_time() - 1min;
  EXPECT_EQ(store->check_claims(claims).refusal, std::nullopt);
  EXPECT_EQ(store->check_claims(claims).admission_time, std::nullopt);

  store->get_table().apply_changes({PolicyEntry{PolicyKind::session_revocation, claims.session_id}});
  EXPECT_EQ(store->check_claims(claims).refusal, CloseReason::session_revoked);
  store->set_serving_deadline(kNever);
  EXPECT_EQ(store->check_claims(claims).admission_time, std::nullopt);
  ++claims.session_id;
  EXPECT_GT(store->check_claims(claims).admission_time, claims.admission_time);
}

TEST_F(PolicyStoreTest, KeepsConnectionsButOpensOnlyResumingOnesAfterItsLease) {
  store->set_serving_deadline(kNever);
  EXPECT_TRUE(store->check_claims(claims).admits_new_connection);
  store->set_serving_deadline(get_monotonic_time());
  EXPECT_EQ(store->check_claims(claims).refusal, std::nullopt);
  EXPECT_FALSE(store->check_claims(claims).admits_new_connection);
  claims.admission_time = get_wall_time() - 1min;
  EXPECT_TRUE(store->check_claims(claims).admits_new_connection);
}

TEST_F(PolicyStoreTest, RevocationOutlastsARefusedTokenFromAFastClock) {
  store->set_serving_deadline(kNever);
  const WallTime now = get_wall_time();
  store->get_table().apply_changes({PolicyEntry{PolicyKind::session_revocation, 7, now.time_since_epoch().count()}});
  std::ignore = store->check_claims(claims);
  EXPECT_THAT(store->take_observed_entries(), testing::IsEmpty());
  claims.issue_time = now + 96h;
  claims.expiry_time = now + 108h;
  std::ignore = store->check_claims(claims);
  store->get_table().apply_changes(
      {PolicyImport{store->take_observed_entries()}, ClockTick{100h, (now + 100h).time_since_epoch().count()}});
  EXPECT_EQ(store->check_claims(claims).refusal, CloseReason::session_revoked);
}

TEST_F(PolicyStoreTest, RequestsRenewalWithinTheOverlapOfRotationFromFastClock) {
  store->set_serving_deadline(kNever);
  const std::int64_t time_ns = (get_wall_time() + 24h).time_since_epoch().count();
  store->get_table().apply_changes({PolicyEntry{PolicyKind::key_rotation, 9, time_ns, 0, 600, Secret{1}}});
  store->update_key_states(get_monotonic_time());
  const AccessDecision decision = store->check_claims(claims);
  EXPECT_FALSE(decision.refusal);
  EXPECT_LE(decision.remaining_key_lifetime.value_or(12h), 600s);
}

}  // namespace
}  // namespace vuora
