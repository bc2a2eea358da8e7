#pragma once

#include <cstddef>

namespace vuora {

/// Raises the soft limit of open descriptors to the hard limit, and returns it. Also grows the descriptor table.
std::size_t raise_descriptor_limit();

/// Returns the number of cores on which the calling thread may run.
[[nodiscard]] unsigned count_available_cores();

/// Stops Linux from delaying the calling thread's timeouts by its default 50 µs. Does nothing elsewhere.
void minimize_timer_slack();

/// Lets the calling thread preempt others as soon as it wakes, on Linux 6.12 or later. Does nothing elsewhere.
void request_short_time_slice();

/// Names the calling thread for `top` and `perf`. Linux keeps 15 characters. Does nothing elsewhere.
void set_thread_name(const char* name);

}  // namespace vuora
