#pragma once

#include <ctime>

#include "core/base/time.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

/// Returns the user and system time on the CPU clock of a thread or process.
[[nodiscard]] inline Duration read_cpu_time(clockid_t clock) {
  timespec time{};
  check_system_call(::clock_gettime(clock, &time), "read CPU clock");
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace vuora
