#include "gateway/admin/policy_archive.h"

#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "gateway/archive/sql_connection.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/key_file.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

class PolicyArchiveTest : public testing::Test {
 protected:
  PolicyArchiveTest() { write_key_file(key_file, {generate_cluster_key(1)}); }

  PolicyStore& add_store() {
    return stores.emplace_back(key_file, directory.get_path() / std::to_string(stores.size()));
  }

  PolicyStore& add_synchronized_store(PolicyEntry entry) {
    PolicyStore& store = add_store();
    entry.time_ns = get_wall_time().time_since_epoch().count();
    store.merge_entries({&entry, 1});
    store.mark_synchronized();
    return store;
  }

  TemporaryDirectory directory;
  std::filesystem::path key_file = directory.get_path() / "cluster.key";
  std::string archive = directory.get_path() / "archive.sqlite";
  std::deque<PolicyStore> stores;
};

TEST_F(PolicyArchiveTest, RestoresARotatedKeyOnlyWithTheKeyFile) {
  const ClusterKey key = generate_cluster_key(9);
  reconcile_policy_archive(
      archive, add_synchronized_store({.kind = PolicyKind::key_rotation, .subject_id = 9, .secret = key.secret}), 3);
  EXPECT_EQ(read_file(archive).find(view_as_text(key.secret)), std::string::npos);

  PolicyStore& wiped = add_store();
  EXPECT_EQ(reconcile_policy_archive(archive, wiped, 4), ArchivedPolicy::complete);
  EXPECT_EQ(wiped.find_key(9).value_or(ClusterKey{}).secret, key.secret);

  write_key_file(key_file, {generate_cluster_key(1)});
  PolicyStore& other_fleet = add_store();
  EXPECT_EQ(reconcile_policy_archive(archive, other_fleet, 4), ArchivedPolicy::incomplete);
  EXPECT_EQ(other_fleet.get_entry_count(), 0U);
}

TEST_F(PolicyArchiveTest, KeepsConcurrentChangesToOneBucket) {
  constexpr GatewayId kGatewayCount = 4;
  reconcile_policy_archive(archive, add_store(), 0);
  std::vector<std::jthread> threads;
  for (GatewayId id = 0; id < kGatewayCount; ++id) {
    PolicyStore& store = add_synchronized_store(
        {.kind = PolicyKind::session_revocation, .subject_id = id * (PolicyTable::kBucketCount - 1)});
    threads.emplace_back([this, &store, id] { EXPECT_NO_THROW(reconcile_policy_archive(archive, store, id)); });
  }
  threads.clear();
  PolicyStore& wiped = add_store();
  EXPECT_EQ(reconcile_policy_archive(archive, wiped, 0), ArchivedPolicy::complete);
  EXPECT_EQ(list_sqlite_archive_writers(archive).size(), kGatewayCount);
  EXPECT_EQ(wiped.get_entry_count(), kGatewayCount);
}

TEST_F(PolicyArchiveTest, DamagedCopyIsIncompleteUntilASynchronizedGatewayRepairsIt) {
  PolicyStore& running = add_synchronized_store({.kind = PolicyKind::session_revocation, .subject_id = 7});
  reconcile_policy_archive(archive, running, 0);
  open_sql_connection(archive, {.is_writer = true})
      ->execute_statement("UPDATE policy_buckets SET entries = substr(entries, 2)", {}, {});
  PolicyStore& wiped = add_store();
  EXPECT_EQ(reconcile_policy_archive(archive, wiped, 1), ArchivedPolicy::incomplete);

  reconcile_policy_archive(archive, running, 0);
  EXPECT_EQ(reconcile_policy_archive(archive, wiped, 1), ArchivedPolicy::complete);
  EXPECT_EQ(wiped.get_entry_count(), 1U);
}

TEST_F(PolicyArchiveTest, CopyWithADeletedRowIsIncomplete) {
  EXPECT_EQ(reconcile_policy_archive(archive, add_store(), 0), ArchivedPolicy::unused);
  reconcile_policy_archive(archive, add_synchronized_store({.kind = PolicyKind::session_revocation, .subject_id = 7}),
                           0);
  open_sql_connection(archive, {.is_writer = true})
      ->execute_statement("DELETE FROM policy_buckets WHERE bucket_index = 8", {}, {});
  EXPECT_EQ(reconcile_policy_archive(archive, add_store(), 1), ArchivedPolicy::incomplete);
}

TEST_F(PolicyArchiveTest, RemovedKeyOpensNoRotatedKey) {
  PolicyStore& running =
      add_synchronized_store({.kind = PolicyKind::key_rotation, .subject_id = 9, .secret = Secret{1}});
  PolicyStore& old_key_holder = add_store();
  reconcile_policy_archive(archive, running, 0);
  write_key_file(key_file, {generate_cluster_key(2)});
  running.load_key_file(key_file);
  reconcile_policy_archive(archive, running, 0);

  EXPECT_EQ(reconcile_policy_archive(archive, old_key_holder, 1), ArchivedPolicy::incomplete);
  EXPECT_FALSE(old_key_holder.find_key(9));
  PolicyStore& wiped = add_store();
  EXPECT_EQ(reconcile_policy_archive(archive, wiped, 1), ArchivedPolicy::complete);
  EXPECT_TRUE(wiped.find_key(9));
}

TEST_F(PolicyArchiveTest, RestartWithNewKeyDeletesOnlyTheRotatedKeysThatItsTableHas) {
  PolicyStore& previous =
      add_synchronized_store({.kind = PolicyKind::key_rotation, .subject_id = 9, .secret = Secret{1}});
  PolicyStore& first_old_key_holder = add_store();
  PolicyStore& second_old_key_holder = add_store();
  reconcile_policy_archive(archive, previous, 0);
  previous.save_table();
  previous.save_archive_fingerprints();
  write_key_file(key_file, {generate_cluster_key(2)});

  reconcile_policy_archive(
      archive, add_synchronized_store({.kind = PolicyKind::key_rotation, .subject_id = 8, .secret = Secret{2}}), 1);
  reconcile_policy_archive(archive, first_old_key_holder, 2);
  EXPECT_TRUE(first_old_key_holder.find_key(9));

  PolicyStore restarted(key_file, previous.get_directory());
  restarted.mark_synchronized();
  reconcile_policy_archive(archive, restarted, 0);
  reconcile_policy_archive(archive, second_old_key_holder, 2);
  EXPECT_FALSE(second_old_key_holder.find_key(9));
}

}  // namespace
}  // namespace vuora
