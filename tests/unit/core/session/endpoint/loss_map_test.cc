#include "core/session/endpoint/common/loss_map.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

namespace vuora {
namespace {

TEST(LossMapTest, MatchesPerIndexModel) {
  std::mt19937 generator(1);
  LossMap losses;
  std::map<FrameIndex, LossReason> expected_reasons;
  for (FrameIndex base_index = 0; base_index < 3'000; base_index += 3) {
    const FrameIndex first_index = base_index + (generator() % 100);
    const FrameIndex end_index = first_index + (generator() % 8);
    const auto reason = static_cast<LossReason>(generator() % 3);
    losses.add_range(first_index, end_index, reason);
    for (FrameIndex index = first_index; index < end_index; ++index) expected_reasons.try_emplace(index, reason);
    losses.erase_before(base_index);
    expected_reasons.erase(expected_reasons.begin(), expected_reasons.lower_bound(base_index));

    std::map<FrameIndex, LossReason> listed_reasons;
    for (const LossNotice& notice : losses.list_notices()) {
      for (FrameIndex index = notice.first_index; index < notice.get_end_index(); ++index) {
        ASSERT_TRUE(listed_reasons.try_emplace(index, notice.reason).second);
        ASSERT_EQ(losses.find_reason(index), notice.reason);
      }
    }
    ASSERT_EQ(listed_reasons, expected_reasons);
    ASSERT_EQ(losses.find_reason(base_index).has_value(), expected_reasons.contains(base_index));
  }
}

TEST(LossMapTest, KeepsEveryIndexWhenFull) {
  LossMap losses;
  for (FrameIndex index = 0; index < 5'000; ++index) {
    losses.add_range(index, index + 1, index % 2 == 0 ? LossReason::no_gateway : LossReason::encoder_skipped);
  }

  EXPECT_EQ(losses.list_notices().size(), LossMap::kMaxRangeCount);
  EXPECT_EQ(losses.find_reason(0), LossReason::unknown);
  EXPECT_EQ(losses.find_reason(4'999), LossReason::encoder_skipped);
}

TEST(LossMapTest, KnownBugForgetsTheOldestReasonsWhenFull) {
  LossMap losses;
  for (FrameIndex index = 0; index <= LossMap::kMaxRangeCount; ++index) {
    losses.add_range(index, index + 1, index % 2 == 0 ? LossReason::no_gateway : LossReason::encoder_skipped);
  }

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(losses.find_reason(0), LossReason::no_gateway), "find_reason");
}

}  // namespace
}  // namespace vuora
