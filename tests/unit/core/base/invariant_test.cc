#include "core/base/invariant.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

TEST(InvariantDeathTest, AViolationAbortsAndNamesTheCondition) {
  const int count = 1;
  VUORA_CHECK_INVARIANT(count == 1);
  EXPECT_DEATH(VUORA_CHECK_INVARIANT(count == 2), "invariant_test.cc:[0-9]+: invariant violated: count == 2");
}

TEST(Invariant, ADisabledCheckDoesNotEvaluateItsCondition) {
  int evaluation_count = 0;
  are_invariant_checks_enabled = false;
  VUORA_CHECK_INVARIANT(++evaluation_count == 0);
  are_invariant_checks_enabled = true;
  EXPECT_EQ(evaluation_count, 0);
}

}  // namespace
}  // namespace vuora
