#include "gateway/data_plane/worker_assignment.h"

#include <gtest/gtest.h>

#include <numeric>

namespace vuora {
namespace {

TEST(WorkerAssignmentTest, GivesEachWorkerOneOwnerAndAtMostThreeBackupThreads) {
  constexpr std::size_t kWorkerCount = 100;
  for (const std::size_t thread_count : {1, 2, 4, 7, 70}) {
    std::vector<std::size_t> active_indexes(thread_count);
    std::iota(active_indexes.begin(), active_indexes.end(), 0);
    std::vector<std::size_t> owner_counts(kWorkerCount);
    std::vector<std::size_t> backup_counts(kWorkerCount);
    for (const std::size_t thread_index : active_indexes) {
      for (const auto [worker_index, owner_index] : assign_workers(kWorkerCount, active_indexes, thread_index)) {
        EXPECT_EQ(owner_index, worker_index % thread_count);
        ++(owner_index == thread_index ? owner_counts : backup_counts)[worker_index];
      }
    }
    EXPECT_EQ(owner_counts, std::vector<std::size_t>(kWorkerCount, 1));
    EXPECT_EQ(backup_counts, std::vector(kWorkerCount, std::min<std::size_t>(thread_count - 1, 3)));
  }
}

TEST(WorkerAssignmentTest, GivesASuspendedThreadNoWorker) {
  const std::vector<std::size_t> active_indexes{0, 2};
  EXPECT_TRUE(assign_workers(3, active_indexes, 1).empty());
  EXPECT_EQ(assign_workers(3, active_indexes, 2), (std::vector<WorkerAssignment>{{0, 0}, {1, 2}, {2, 0}}));
}

}  // namespace
}  // namespace vuora
