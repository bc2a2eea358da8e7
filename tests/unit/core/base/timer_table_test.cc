#include "core/base/timer_table.h"

#include <gtest/gtest.h>

#include <random>

namespace vuora {
namespace {

TEST(TimerTableTest, MatchesPlainArrayUnderRandomChanges) {
  std::mt19937 random(1);
  TimerTable table;
  EXPECT_EQ(table.find_earliest_time(), kNever);
  std::vector<Timestamp> times(70, kNever);
  for (int step = 0; step < 2'000; ++step) {
    const std::size_t changed_id = random() % times.size();
    times[changed_id] = random() % 3 == 0 ? kNever : Timestamp{Duration{random() % 100}};
    table.set_time(changed_id, times[changed_id]);
    ASSERT_EQ(table.find_earliest_time(), std::ranges::min(times));

    const Timestamp now{Duration{random() % 100}};
    std::vector<std::size_t> expected_ids;
    for (std::size_t id = 0; id < times.size(); ++id) {
      if (times[id] <= now) expected_ids.push_back(id);
    }
    std::vector<std::size_t> ids;
    table.visit_expired_timers(now, [&](std::size_t id) { ids.push_back(id); });
    ASSERT_EQ(ids, expected_ids);
  }
}

}  // namespace
}  // namespace vuora
