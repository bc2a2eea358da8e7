#pragma once

#include <functional>
#include <vector>

namespace vuora {

/// Runs each task on a thread of its own, waits for all, and rethrows the exception of the first one that failed.
void run_in_parallel(const std::vector<std::function<void()>>& tasks);

/// Calls `handle_index` for each index below `index_count`, in any order, on up to one thread per core.
void run_for_each_index(std::size_t index_count, const std::function<void(std::size_t)>& handle_index);

}  // namespace vuora
