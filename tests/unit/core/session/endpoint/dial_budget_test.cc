#include "core/session/endpoint/common/dial_budget.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

/// Returns the number of dials that an end makes in two minutes if it dials whenever it may.
int count_permitted_dials(DialBudget::Kind kind, bool is_costly) {
  DialBudget budget(7);
  int dial_count = 0;
  for (Timestamp now{1h}; now < Timestamp{1h} + 2min; now += 25ms) {
    for (; budget.permits_dial(kind, now); ++dial_count) {
      budget.charge_dial(kind, now);
      if (is_costly) budget.back_off(now);
    }
  }
  return dial_count;
}

TEST(DialBudgetTest, BoundsEachKindOfDial) {
  EXPECT_NEAR(count_permitted_dials(DialBudget::Kind::needed, false), 94, 12);
  EXPECT_NEAR(count_permitted_dials(DialBudget::Kind::needed, true), 21, 3);
  EXPECT_EQ(count_permitted_dials(DialBudget::Kind::optional, false), 6);
  EXPECT_EQ(count_permitted_dials(DialBudget::Kind::total, false), 30);
}

}  // namespace
}  // namespace vuora
