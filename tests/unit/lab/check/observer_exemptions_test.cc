#include <gtest/gtest.h>

#include "lab/check/synthetic_run.h"

namespace vuora {
namespace {

constexpr std::uint32_t kWatchedId = 0;
constexpr std::uint32_t kWatcherId = 1;

/// `session_id` decodes nothing in `freeze`. With `has_grants`, the observer has a grant every 2 s from 3.9 s on.
std::int64_t count_picture_age_violations(std::uint32_t session_id, Interval freeze, bool has_grants) {
  SyntheticRun run(SyntheticRun::format_group("a", 1, "observer_count = 1"), "0,1000,1\n", 20);
  for (const std::uint32_t id : {kWatchedId, kWatcherId}) run.add_stream({.session_id = id, .end = 20s});
  for (OutcomeRow& outcome : run.get_rows<OutcomeRow>()) {
    if (outcome.session_id != session_id || !freeze.contains(outcome.time)) continue;
    outcome.is_shown = outcome.is_decoded = false;
    outcome.reason = LossReason::network_loss;
  }
  for (Duration time = 3900ms; has_grants && time < 20s; time += 2s) {
    run.add_row(ObserverGrantRow{.session_id = kWatcherId, .time = time});
  }
  return run.count_violations(Clause::picture_age);
}

TEST(ObserverExemptionsTest, ExemptsWaitAfterGrant) {
  EXPECT_EQ(count_picture_age_violations(kWatcherId, {4s, 6500ms}, true), 0);
  EXPECT_GT(count_picture_age_violations(kWatcherId, {4s, 6500ms}, false), 0);
}

TEST(ObserverExemptionsTest, RepeatedGrantsExcuseNoFrozenPicture) {
  EXPECT_GT(count_picture_age_violations(kWatcherId, {4s, 8500ms}, true), 0);
  EXPECT_GT(count_picture_age_violations(kWatcherId, {4s, 20s}, true), 0);
}

TEST(ObserverExemptionsTest, GrantsExemptNoUser) {
  EXPECT_GT(count_picture_age_violations(kWatchedId, {4s, 6500ms}, true), 0);
}

}  // namespace
}  // namespace vuora
