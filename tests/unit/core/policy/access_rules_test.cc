#include "core/policy/access_rules.h"

#include <gmock/gmock.h>

#include <random>

namespace vuora {
namespace {

constexpr WallTime kStartTime{500'000h};
constexpr SessionId kSessionId = 7;

PolicyEntry create_entry(PolicyKind kind, std::uint64_t subject_id, WallTime time, std::uint32_t weight = 0) {
  return {.kind = kind, .subject_id = subject_id, .time_ns = time.time_since_epoch().count(), .weight = weight};
}

ClockTick create_tick(Duration elapsed_duration, WallTime wall_time) {
  return {elapsed_duration, wall_time.time_since_epoch().count()};
}

TEST(PolicyTableTest, ImportsConvergeInAnyOrderAndSurviveASnapshot) {
  std::mt19937 random(1);
  PolicyImport decisions{.accounts = {{"acme", 2}}};
  while (decisions.entries.size() < 2'000) {
    decisions.entries.push_back(create_entry(kEnumValues<PolicyKind>[random() % 5], random() % 100,
                                             kStartTime + std::chrono::seconds(random() % 3), random() % 3));
  }
  std::array<PolicyTable, 4> tables;
  for (PolicyTable& table : std::span(tables).first(2)) {
    std::ranges::shuffle(decisions.entries, random);
    table.apply_changes({decisions});
  }
  ByteVector bytes;
  tables[1].encode_table(bytes);
  ASSERT_TRUE(tables[2].replace_table(bytes, tables[3]));
  EXPECT_EQ(tables[0].export_decisions().entries, tables[2].export_decisions().entries);
  EXPECT_EQ(tables[2].list_accounts(), decisions.accounts);
  tables[2].remove_known_decisions(decisions);
  EXPECT_TRUE(decisions.entries.empty() && decisions.accounts.empty());
}

TEST(PolicyTableTest, LaterChangeGetsTheLaterTimeWhateverItsClock) {
  PolicyTable table;
  table.apply_changes({PolicyImport{{create_entry(PolicyKind::expiry_horizon, 0, kStartTime + 1h)}},
                       create_entry(PolicyKind::session_end, 1, kStartTime + 2h),
                       create_entry(PolicyKind::session_weight, 1, kStartTime),
                       create_entry(PolicyKind::session_revocation, 2, kStartTime)});
  EXPECT_EQ(table.find_entry(PolicyKind::session_weight, 1).value().get_time(), kStartTime + 2h + 1ns);
  EXPECT_GT(table.find_entry(PolicyKind::session_revocation, 2).value().get_time(), kStartTime + 1h);
}

TEST(PolicyTableTest, ExpiresSessionEntriesOnlyByBothClocksAndKeepsKeys) {
  const PolicyEntry revocation = create_entry(PolicyKind::session_revocation, kSessionId, kStartTime);
  PolicyTable table;
  table.apply_changes({create_entry(PolicyKind::key_rotation, 2, kStartTime), revocation,
                       create_tick(72h - 1s, kStartTime + 1'000h), create_tick(1'000h, kStartTime + 72h)});
  EXPECT_EQ(table.count_entries(), 2);
  table.apply_changes({create_tick(0s, kStartTime + 73h), PolicyImport{{revocation}}});
  EXPECT_FALSE(table.find_entry(revocation.kind, kSessionId));
  EXPECT_TRUE(table.find_entry(PolicyKind::key_rotation, 2));
}

TEST(PolicyTableTest, KeepsANewEntryFromAClockThatIsBehind) {
  PolicyTable table;
  table.apply_changes({create_entry(PolicyKind::session_end, 1, kStartTime), create_tick(72h, kStartTime),
                       create_entry(PolicyKind::session_revocation, kSessionId, kStartTime - 24h),
                       create_tick(71h, kStartTime + 100h)});
  EXPECT_TRUE(table.find_entry(PolicyKind::session_revocation, kSessionId));
  table.apply_changes({create_tick(1h, kStartTime + 100h)});
  EXPECT_FALSE(table.find_entry(PolicyKind::session_revocation, kSessionId));
}

TEST(PolicyTableTest, NegativeEntryDoesNotLowerTheExpiryHorizon) {
  PolicyTable table;
  table.apply_changes({PolicyImport{{{.kind = PolicyKind::expiry_horizon, .time_ns = -33}}}});
  EXPECT_EQ(table.find_expiry_horizon(), WallTime{});
}

class AccessRulesTest : public testing::Test {
 protected:
  AccessDecision decide_at(Duration age, Duration issue_delay = {}, std::uint32_t key_id = 1) {
    const TokenClaims claims{.key_id = key_id,
                             .session_id = kSessionId,
                             .weight = 2,
                             .issue_time = kStartTime + issue_delay,
                             .expiry_time = kStartTime + 12h};
    return decide_access(claims, derive_keys(), table, kStartTime + age,
                         is_clock_stepped ? Timestamp{} : Timestamp{age});
  }

  [[nodiscard]] std::vector<KeyState> derive_keys() const { return derive_key_states({{.key_id = 1}}, table, {}); }

  void rotate_key(std::uint32_t key_id, Duration delay, std::uint32_t overlap_s) {
    PolicyEntry entry = create_entry(PolicyKind::key_rotation, key_id, kStartTime + delay);
    entry.overlap_s = overlap_s;
    entry.secret.emplace();
    table.apply_changes({entry});
  }

  PolicyTable table;
  bool is_clock_stepped = true;  // Whether an age passes only on the wall clock.
};

TEST_F(AccessRulesTest, RefusesExpiredTokensAndRemovedKeys) {
  EXPECT_EQ(decide_at(12h - 1ns).refusal, std::nullopt);
  EXPECT_EQ(decide_at(12h).refusal, CloseReason::token_expired);
  EXPECT_EQ(decide_at(0s, 0s, 9).refusal, CloseReason::key_retired);
}

TEST_F(AccessRulesTest, AppliesWeightAndEndOnlyToEarlierTokens) {
  table.apply_changes({create_entry(PolicyKind::session_weight, kSessionId, kStartTime + 1s, 5)});
  EXPECT_EQ(decide_at(1h).weight, 5U);
  EXPECT_EQ(decide_at(1h, 2s).weight, 2U);
  table.apply_changes({create_entry(PolicyKind::session_end, kSessionId, kStartTime + 1s)});
  EXPECT_EQ(decide_at(1h).refusal, CloseReason::session_ended);
  EXPECT_EQ(decide_at(1h, 2s).refusal, std::nullopt);
}

TEST_F(AccessRulesTest, RevokesOneSessionWhateverTheIssuersClock) {
  table.apply_changes({create_entry(PolicyKind::session_revocation, kSessionId + 1, kStartTime)});
  EXPECT_EQ(decide_at(1h).refusal, std::nullopt);
  table.apply_changes({create_entry(PolicyKind::session_revocation, kSessionId, kStartTime)});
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
  table.apply_changes({create_entry(PolicyKind::session_revocation, kSessionId, kStartTime)});
  table.apply_changes({create_tick(72h, kStartTime + 73h)});
  EXPECT_EQ(decide_at(1h).refusal, CloseReason::token_expired);
  EXPECT_EQ(decide_at(1h, 1s).refusal, std::nullopt);
}

TEST_F(AccessRulesTest, EndsAnOverlapFromAFastClockByTheLogsClock) {
  is_clock_stepped = false;
  rotate_key(20, 96h, 100);
  EXPECT_EQ(decide_at(99s).refusal, std::nullopt);
  EXPECT_EQ(decide_at(100s).refusal, CloseReason::key_retired);
  table.apply_changes({create_tick(100s, kStartTime)});
  EXPECT_EQ(decide_at(0s).refusal, CloseReason::key_retired);
  EXPECT_EQ(decide_at(0s, 0s, 20).refusal, std::nullopt);
}

TEST_F(AccessRulesTest, SaturatesTheRetirementTime) {
  rotate_key(20, WallTime::max() - kStartTime, 100);
  EXPECT_EQ(derive_keys().back().retirement_time, WallTime::max());
}

TEST_F(AccessRulesTest, RetiredKeyHandsOverNothingAfterAnEnd) {
  table.apply_changes({create_entry(PolicyKind::session_end, kSessionId, kStartTime)});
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

TEST_F(AccessRulesTest, EndAppliesToAnOfflineTokenFromAFastClockOnceTheLogNamesItsTime) {
  table.apply_changes({create_entry(PolicyKind::session_end, kSessionId, kStartTime)});
  EXPECT_EQ(decide_at(0s, 1h).refusal, std::nullopt);
  table.apply_changes({PolicyImport{{create_entry(PolicyKind::offline_token_end, kSessionId, kStartTime + 1h)}}});
  EXPECT_EQ(decide_at(0s, 1h).refusal, CloseReason::session_ended);
  EXPECT_EQ(decide_at(0s, 1h + 1ns).refusal, std::nullopt);
}

}  // namespace
}  // namespace vuora
