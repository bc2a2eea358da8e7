#include "core/session/gateway/handshake_admission.h"

#include <gtest/gtest.h>

#include <map>

namespace vuora {
namespace {

struct DialStormResult {
  EnumArray<DialPurpose, Timestamp> last_admission_times;
  std::size_t refusal_count = 0;
};

/// Starts `dial_count` dials of each purpose at time 0, and repeats each refused one after its retry delay.
DialStormResult run_dial_storm(HandshakeAdmission& admission, SessionId dial_count) {
  std::multimap<Timestamp, std::pair<SessionId, DialPurpose>> dials;
  for (SessionId id = 0; id < dial_count * 3; ++id)
    dials.insert({Timestamp{}, {id, kEnumValues<DialPurpose>[2 - (id % 3)]}});
  DialStormResult result;
  while (!dials.empty()) {
    const auto [now, dial] = *dials.begin();
    dials.erase(dials.begin());
    if (const std::optional<Duration> delay = admission.admit_handshake(dial.first, dial.second, now)) {
      EXPECT_GT(*delay, 0s);
      EXPECT_LE(*delay, kMaxRetryDelay);
      ++result.refusal_count;
      dials.insert({now + *delay, dial});
    } else {
      result.last_admission_times[dial.second] = now;
    }
  }
  return result;
}

std::size_t count_burst_admissions(HandshakeAdmission& admission, DialPurpose purpose, Timestamp now) {
  SessionId count = 0;
  while (!admission.admit_handshake(1'000'000 + count, purpose, now)) ++count;
  return count;
}

TEST(HandshakeAdmissionTest, KeepsPartOfBurstForEarlierPurposes) {
  HandshakeAdmission admission({.core_count = 1, .burst_duration = 1'200 * HandshakeAdmission::kInitialCost}, {});

  EXPECT_EQ(count_burst_admissions(admission, DialPurpose::standby, {}), 601);
  EXPECT_EQ(count_burst_admissions(admission, DialPurpose::login, {}), 300);
  EXPECT_EQ(count_burst_admissions(admission, DialPurpose::resume, {}), 300);
}

TEST(HandshakeAdmissionTest, ServesStormInOrderOfPurposeAtRateOfBudget) {
  const HandshakeBudget budget{.core_count = 0.5, .burst_duration = 500ms};
  HandshakeAdmission admission(budget, {});

  const DialStormResult result = run_dial_storm(admission, 2'000);

  const auto& times = result.last_admission_times;
  EXPECT_LT(times[DialPurpose::resume], times[DialPurpose::login]);
  EXPECT_LT(times[DialPurpose::login], times[DialPurpose::standby]);
  const double budget_seconds = to_seconds(6'000 * HandshakeAdmission::kInitialCost) / budget.core_count;
  const double end_seconds = to_seconds(times[DialPurpose::standby].time_since_epoch());
  EXPECT_GE(end_seconds, budget_seconds - to_seconds(budget.burst_duration));
  EXPECT_LE(end_seconds, budget_seconds * 1.25);
  EXPECT_LE(result.refusal_count, 6'000 * 1.25);
}

TEST(HandshakeAdmissionTest, AdmitsFewerHandshakesWhenEachTakesLonger) {
  HandshakeAdmission admission({.core_count = 1, .burst_duration = 1s}, {});
  for (int count = 0; count < 500; ++count) admission.record_cost(10ms);

  EXPECT_EQ(count_burst_admissions(admission, DialPurpose::resume, {}), 101);
}

TEST(HandshakeAdmissionTest, IgnoresOnePausedHandshake) {
  HandshakeAdmission admission({.core_count = 1, .burst_duration = 1'000 * HandshakeAdmission::kInitialCost}, {});
  admission.record_cost(3s);

  EXPECT_GE(count_burst_admissions(admission, DialPurpose::resume, {}), 800);
}

TEST(HandshakeAdmissionTest, AdmitsLoginsWhileOneSessionFloodsAsResume) {
  HandshakeAdmission admission({}, {});
  for (Timestamp now; now < Timestamp{5s}; now += 10ms) {
    for (int count = 0; count < 200; ++count) std::ignore = admission.admit_handshake(0, DialPurpose::resume, now);
    const SessionId login_id = 1 + (now.time_since_epoch() / 10ms);
    ASSERT_EQ(admission.admit_handshake(login_id, DialPurpose::login, now), std::nullopt);
  }
}

}  // namespace
}  // namespace vuora
