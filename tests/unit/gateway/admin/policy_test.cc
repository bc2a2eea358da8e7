#include <gmock/gmock.h>

#include <random>

#include "core/base/error.h"
#include "gateway/admin/policy_store.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/key_file.h"
#include "platform/text/text_file.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

constexpr WallTime kStartTime{500'000h};
constexpr SessionId kSessionId = 7;

PolicyEntry create_entry(PolicyKind kind, std::uint64_t subject_id, WallTime time, std::uint32_t weight = 0) {
  return {.kind = kind, .subject_id = subject_id, .time_ns = time.time_since_epoch().count(), .weight = weight};
}

TEST(PolicyTableTest, ConvergesInAnyMergeOrder) {
  std::mt19937 random(1);
  std::vector<PolicyEntry> entries;
  while (entries.size() < 2'000) {
    entries.push_back(create_entry(kEnumValues<PolicyKind>[random() % kEnumSize<PolicyKind>], random() % 100,
                                   kStartTime + std::chrono::seconds(random() % 3), random() % 3));
  }
  std::array<PolicyTable, 2> tables;
  for (PolicyTable& table : tables) {
    std::ranges::shuffle(entries, random);
    for (const PolicyEntry& entry : entries) table.merge_entry(entry);
    for (const PolicyEntry& entry : entries) ASSERT_FALSE(table.merge_entry(entry));
  }
  for (std::size_t index = 0; index < PolicyTable::kBucketCount; ++index) {
    EXPECT_EQ(tables[0].copy_bucket(index), tables[1].copy_bucket(index));
    EXPECT_EQ(tables[0].get_digests()[index], PolicyTable::compute_digest(tables[1].copy_bucket(index)));
  }
}

constexpr Timestamp kRetentionEnd{PolicyTable::kSessionRetention};

TEST(PolicyTableTest, ExpiresSessionEntriesOnlyByBothClocksAndKeepsKeys) {
  const PolicyEntry revocation = create_entry(PolicyKind::session_revocation, kSessionId, kStartTime);
  PolicyTable table;
  table.merge_entry(create_entry(PolicyKind::key_rotation, 2, kStartTime));
  table.merge_entry(revocation);
  EXPECT_FALSE(table.propose_expiry_horizon(kStartTime + PolicyTable::kSessionRetention, kRetentionEnd + 1'000h));
  EXPECT_FALSE(table.propose_expiry_horizon(kStartTime + 1'000h, kRetentionEnd - 1s));

  table.merge_entry(table.propose_expiry_horizon(kStartTime + 73h, kRetentionEnd).value());
  EXPECT_EQ(table.get_digests()[PolicyTable::get_bucket_index(revocation.kind, kSessionId)], 0U);
  EXPECT_FALSE(table.merge_entry(revocation));
  EXPECT_EQ(table.find_entry(revocation.kind, kSessionId), nullptr);
  EXPECT_NE(table.find_entry(PolicyKind::key_rotation, 2), nullptr);
}

TEST(PolicyTableTest, KeepsANewEntryFromAClockThatIsBehind) {
  PolicyTable table;
  table.merge_entry(create_entry(PolicyKind::session_end, 1, kStartTime));
  table.merge_entry(create_entry(PolicyKind::session_revocation, kSessionId, kStartTime - 24h), kRetentionEnd);
  EXPECT_FALSE(table.propose_expiry_horizon(kStartTime + 100h, kRetentionEnd + 71h));
  EXPECT_TRUE(table.propose_expiry_horizon(kStartTime + 100h, kRetentionEnd + 72h));
}

TEST(PolicyTableTest, NegativeEntryDoesNotLowerTheExpiryHorizon) {
  PolicyTable table;
  table.merge_entry({.kind = PolicyKind::expiry_horizon, .time_ns = -33});
  EXPECT_EQ(table.get_expiry_horizon(), WallTime{});
}

class AccessRulesTest : public testing::Test {
 protected:
  AccessDecision decide_at(Duration age, Duration issue_delay = {}, std::uint32_t key_id = 1) {
    const TokenClaims claims{.key_id = key_id,
                             .session_id = kSessionId,
                             .weight = 2,
                             .issue_time = kStartTime + issue_delay,
                             .expiry_time = kStartTime + 12h};
    return decide_access(claims, derive_keys(), table, kStartTime + age);
  }

  [[nodiscard]] std::vector<KeyState> derive_keys() const { return derive_key_states({{.key_id = 1}}, table); }

  void rotate_key(std::uint32_t key_id, Duration delay, std::uint32_t overlap_s) {
    PolicyEntry entry = create_entry(PolicyKind::key_rotation, key_id, kStartTime + delay);
    entry.overlap_s = overlap_s;
    entry.secret.emplace();
    table.merge_entry(entry);
  }

  PolicyTable table;
};

TEST_F(AccessRulesTest, RefusesExpiredTokensAndRemovedKeys) {
  EXPECT_EQ(decide_at(12h - 1ns).refusal, std::nullopt);
  EXPECT_EQ(decide_at(12h).refusal, CloseReason::token_expired);
  EXPECT_EQ(decide_at(0s, 0s, 9).refusal, CloseReason::key_retired);
}

TEST_F(AccessRulesTest, AppliesWeightAndEndOnlyToEarlierTokens) {
  table.merge_entry(create_entry(PolicyKind::session_weight, kSessionId, kStartTime + 1s, 5));
  EXPECT_EQ(decide_at(1h).weight, 5U);
  EXPECT_EQ(decide_at(1h, 2s).weight, 2U);
  table.merge_entry(create_entry(PolicyKind::session_end, kSessionId, kStartTime + 1s));
  EXPECT_EQ(decide_at(1h).refusal, CloseReason::session_ended);
  EXPECT_EQ(decide_at(1h, 2s).refusal, std::nullopt);
}

TEST_F(AccessRulesTest, RevokesOneSessionWhateverTheIssuersClock) {
  table.merge_entry(create_entry(PolicyKind::session_revocation, kSessionId + 1, kStartTime));
  EXPECT_EQ(decide_at(1h).refusal, std::nullopt);
  table.merge_entry(create_entry(PolicyKind::session_revocation, kSessionId, kStartTime));
  EXPECT_EQ(decide_at(1h, 2h).refusal, CloseReason::session_revoked);
}

TEST_F(AccessRulesTest, RetiresAKeyAtTheEarliestTimeThatALaterRotationSets) {
  rotate_key(30, 10s, 100);
  rotate_key(20, 20s, 1'000);
  EXPECT_EQ(derive_keys().front().key.key_id, 20U);
  EXPECT_EQ(decide_at(109s).refusal, std::nullopt);
  EXPECT_EQ(decide_at(110s).refusal, CloseReason::key_retired);
  EXPECT_EQ(decide_at(1'019s, 0s, 30).refusal, std::nullopt);

  rotate_key(25, 30s, 0);
  for (const std::uint32_t key_id : {1, 20, 30}) {
    EXPECT_EQ(decide_at(30s, 0s, key_id).refusal, CloseReason::key_retired);
  }
  EXPECT_EQ(decide_at(11h, 0s, 25).refusal, std::nullopt);
}

TEST_F(AccessRulesTest, RefusesTheTokenOfADeletedRevocationAfterABackwardStep) {
  table.merge_entry(create_entry(PolicyKind::session_revocation, kSessionId, kStartTime));
  table.merge_entry(table.propose_expiry_horizon(kStartTime + 73h, kRetentionEnd).value());
  EXPECT_EQ(decide_at(1h).refusal, CloseReason::token_expired);
  EXPECT_EQ(decide_at(1h, 1s).refusal, std::nullopt);
}

TEST_F(AccessRulesTest, EndsAnOverlapForGoodByEitherClock) {
  rotate_key(20, 96h, 100);
  EXPECT_THAT(table.propose_overlap_ends(kStartTime, kStartTime + 99s, Timestamp{99s}), testing::IsEmpty());
  EXPECT_THAT(table.propose_overlap_ends(kStartTime + 200h, kStartTime + 201h, {}), testing::IsEmpty());
  const std::vector<PolicyEntry> entries = table.propose_overlap_ends(kStartTime, kStartTime + 100s, Timestamp{100s});
  EXPECT_EQ(entries, table.propose_overlap_ends(kStartTime, kStartTime + 97h, {}));
  table.merge_entry(entries.at(0));
  EXPECT_EQ(decide_at(0s).refusal, CloseReason::key_retired);
  EXPECT_EQ(decide_at(0s, 0s, 20).refusal, std::nullopt);
}

TEST_F(AccessRulesTest, SaturatesTheRetirementTime) {
  rotate_key(20, WallTime::max() - kStartTime, 100);
  EXPECT_EQ(derive_keys().back().retirement_time, WallTime::max());
}

TEST_F(AccessRulesTest, RetiredKeyHandsOverNothingAfterAnEnd) {
  table.merge_entry(create_entry(PolicyKind::session_end, kSessionId, kStartTime));
  EXPECT_TRUE(decide_at(1s).accepts_handovers);
  rotate_key(20, 0s, 0);
  EXPECT_FALSE(decide_at(1s).accepts_handovers);
}

TEST_F(AccessRulesTest, ReportsOnlyARetirementBeforeTheTokensExpiry) {
  rotate_key(20, 0s, 48 * 3'600);
  EXPECT_EQ(decide_at(1s).remaining_key_lifetime, std::nullopt);
  rotate_key(21, 1s, 6);
  EXPECT_EQ(decide_at(2s).remaining_key_lifetime, 5s);
}

class PolicyStoreTest : public testing::Test {
 protected:
  PolicyStoreTest() { write_key_file(key_file, {generate_cluster_key(1)}); }

  TemporaryDirectory directory;
  std::filesystem::path key_file = directory.get_path() / "cluster.key";
  std::filesystem::path table_directory = directory.get_path() / "policy";
  PolicyEntry entry = create_entry(PolicyKind::session_revocation, kSessionId, get_wall_time());
};

TEST_F(PolicyStoreTest, EnforcesAnUnsavedEntryAndSavesItOnceTheDiskWorks) {
  PolicyStore store(key_file, table_directory);
  store.mark_synchronized();
  store.merge_entries({&entry, 1});
  std::filesystem::remove(table_directory);
  EXPECT_THROW(store.save_table(), std::system_error);
  EXPECT_EQ(store.check_claims({.key_id = 1, .session_id = kSessionId}).refusal, CloseReason::session_revoked);

  create_directory(table_directory);
  store.save_table();
  EXPECT_EQ(PolicyStore(key_file, table_directory).find_entry(entry.kind, kSessionId), entry);
}

TEST_F(PolicyStoreTest, AcceptsOnlyRecentResumptionTokensWhileCatchingUpAndIssuesNone) {
  PolicyStore store(key_file, table_directory);
  TokenClaims claims{.key_id = 1, .session_id = kSessionId, .expiry_time = get_wall_time() + 1h};
  EXPECT_EQ(store.check_claims(claims).refusal, CloseReason::gateway_not_ready);
  claims.admission_time = get_wall_time() - 10min;
  EXPECT_EQ(store.check_claims(claims).refusal, CloseReason::gateway_not_ready);
  claims.admission_time = get_wall_time() - 1min;
  EXPECT_EQ(store.check_claims(claims).refusal, std::nullopt);
  EXPECT_EQ(store.check_claims(claims).admission_time, std::nullopt);

  store.merge_entries({&entry, 1});
  EXPECT_EQ(store.check_claims(claims).refusal, CloseReason::session_revoked);
  store.mark_synchronized();
  EXPECT_EQ(store.check_claims(claims).admission_time, std::nullopt);
  ++claims.session_id;
  EXPECT_GT(store.check_claims(claims).admission_time, claims.admission_time);
}

TEST_F(PolicyStoreTest, RefusesAFileWithAnyChangedByteOrMissingTail) {
  PolicyStore store(key_file, table_directory);
  store.merge_entries({&entry, 1});
  store.save_table();
  const std::filesystem::path path = *std::filesystem::directory_iterator(table_directory);
  const std::string content = read_file(path);
  for (std::size_t index = 0; index < content.size(); ++index) {
    std::string changed = content;
    changed[index] ^= 1;
    for (const std::string& damaged : {changed, content.substr(0, index)}) {
      write_text_file(path, damaged);
      EXPECT_THROW(PolicyStore(key_file, table_directory), InputError) << index;
    }
  }
}

TEST_F(PolicyStoreTest, RefusesADamagedListOfPeers) {
  for (const std::set<GatewayId>& ids : {std::set<GatewayId>{}, {0, 12}}) {
    PolicyStore(key_file, table_directory).save_peer_ids(ids);
    EXPECT_EQ(PolicyStore(key_file, table_directory).get_previous_peer_ids(), ids);
  }
  for (const char* damaged : {"", "0 1", "0 x 12\n", "-1\n", "99999999999\n"}) {
    write_text_file(table_directory / "synchronized", damaged);
    EXPECT_THROW(PolicyStore(key_file, table_directory), InputError) << damaged;
  }
}

TEST_F(PolicyStoreTest, RaisesAChangeAboveATokenOfAnEarlierProcess) {
  const WallTime issue_time = entry.get_time() + 96h;
  {
    PolicyStore store(key_file, table_directory);
    for (const SessionId session_id : {kSessionId + 2, kSessionId}) {
      store.record_issue_time(session_id, issue_time);
      store.save_times();
    }
  }
  const PolicyStore store(key_file, table_directory);
  EXPECT_THAT(store.raise_entries({&entry, 1}), testing::ElementsAre(create_entry(entry.kind, kSessionId, issue_time)));
  ++entry.subject_id;
  EXPECT_THAT(store.raise_entries({&entry, 1}), testing::IsEmpty());
}

TEST_F(PolicyStoreTest, RaisesAChangeAboveOtherChangesAndTheExpiryHorizon) {
  PolicyStore store(key_file, table_directory);
  const std::array known = {create_entry(PolicyKind::expiry_horizon, 0, kStartTime + 1h),
                            create_entry(PolicyKind::session_end, 1, kStartTime + 2h)};
  store.merge_entries(known);
  EXPECT_THAT(store.raise_entries(known), testing::IsEmpty());
  const std::array late = {create_entry(PolicyKind::session_weight, 1, kStartTime),
                           create_entry(PolicyKind::session_revocation, 2, kStartTime)};
  EXPECT_THAT(store.raise_entries(late),
              testing::ElementsAre(create_entry(PolicyKind::session_weight, 1, kStartTime + 2h + 1ns),
                                   create_entry(PolicyKind::session_revocation, 2, kStartTime + 1h)));
}

TEST_F(PolicyStoreTest, RequestsRenewalWithinTheOverlapOfRotationFromFastClock) {
  PolicyStore store(key_file, table_directory);
  store.mark_synchronized();
  PolicyEntry rotation = create_entry(PolicyKind::key_rotation, 9, get_wall_time() + 24h);
  rotation.overlap_s = 600;
  rotation.secret = Secret{1};
  store.merge_entries({&rotation, 1});
  const AccessDecision decision = store.check_claims({.key_id = 1, .expiry_time = get_wall_time() + 12h});
  EXPECT_FALSE(decision.refusal);
  EXPECT_LE(decision.remaining_key_lifetime.value_or(12h), 600s);
}

TEST_F(PolicyStoreTest, ClockThatWasAheadAtTheStartEndsNoOverlapWithoutPeersClock) {
  PolicyStore store(key_file, table_directory);
  store.mark_synchronized();
  PolicyEntry rotation = create_entry(PolicyKind::key_rotation, 9, get_wall_time() - 600s);
  rotation.overlap_s = 600;
  rotation.secret = Secret{1};
  store.merge_entries({&rotation, 1});
  ASSERT_TRUE(wait_until([&] { return store.get_unstepped_time() > rotation.get_time() + 600s; }));
  store.expire_entries(get_wall_time() - 300s);
  EXPECT_FALSE(store.find_entry(PolicyKind::overlap_end, 9));
  store.expire_entries(get_wall_time());
  EXPECT_TRUE(store.find_entry(PolicyKind::overlap_end, 9));
}

TEST(PolicyClockTest, KeepsARotationsAgeAcrossARestartAndItsRunningTimeAcrossAReboot) {
  const TemporaryDirectory directory;
  const auto start_clock = [&](Timestamp now, std::string_view boot_id) {
    write_file_atomically(directory.get_path() / "boot_id", boot_id);
    return std::make_unique<PolicyClock>(directory.get_path() / "clock.v1", kStartTime, now,
                                         directory.get_path() / "boot_id");
  };
  const auto clock = start_clock(Timestamp{5h}, "first");
  clock->record_rotation(9, Timestamp{6h});
  clock->save_state(Timestamp{8h});
  EXPECT_EQ(start_clock(Timestamp{9h}, "first")->find_rotation_time(9), Timestamp{6h});
  start_clock(Timestamp{1h}, "second")->save_state(Timestamp{2h});
  EXPECT_EQ(start_clock(Timestamp{3h}, "second")->find_rotation_time(9), Timestamp{-1h});
  EXPECT_EQ(start_clock(Timestamp{7h}, "third")->find_rotation_time(9), Timestamp{4h});
}

TEST_F(PolicyStoreTest, DeletesAnEntryThatSeveralProcessesHaveHeldForItsRetention) {
  const std::array entries = {create_entry(PolicyKind::session_end, 1, get_wall_time() - 200h),
                              create_entry(PolicyKind::session_end, 2, get_wall_time() - 100h)};
  for (const PolicyEntry& new_entry : entries) {
    PolicyStore store(key_file, table_directory);
    store.expire_entries(std::nullopt);
    EXPECT_FALSE(store.find_entry(PolicyKind::expiry_horizon, 0));
    store.merge_entries({&new_entry, 1});
    store.save_times();
    store.save_table();
    const Timestamp now = get_monotonic_time();
    PolicyClock(table_directory / "clock.v1", get_wall_time(), now).save_state(now + 40h);
  }
  PolicyStore store(key_file, table_directory);
  store.expire_entries(std::nullopt);
  EXPECT_FALSE(store.find_entry(PolicyKind::session_end, 1));
  EXPECT_TRUE(store.find_entry(PolicyKind::session_end, 2));
}

}  // namespace
}  // namespace vuora
