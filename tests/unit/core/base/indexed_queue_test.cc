#include "core/base/indexed_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace vuora {

TEST(IndexedQueueTest, MatchesReferenceModelUnderRandomOperations) {
  std::mt19937 random(7);
  IndexedQueue<unsigned> queue;
  std::map<std::size_t, std::pair<unsigned, int>> expected_entries;  // Key and insertion step, by id.
  for (int step = 0; step < 20'000; ++step) {
    const std::size_t id = random() % 30;
    const unsigned key = random() % 10;
    const unsigned operation = random() % 4;
    if (operation == 0) {
      queue.erase(id);
      expected_entries.erase(id);
    } else if (operation == 1 && !expected_entries.empty()) {
      const auto expected =
          std::ranges::min_element(expected_entries, {}, [](const auto& entry) { return entry.second; });
      ASSERT_EQ(queue.pop(), expected->first);
      expected_entries.erase(expected);
    } else {
      queue.lower_key(id, key);
      auto& entry = expected_entries.try_emplace(id, key, step).first->second;
      entry = std::min(entry, {key, step});
    }
    ASSERT_EQ(queue.empty(), expected_entries.empty());
  }
}

}  // namespace vuora
