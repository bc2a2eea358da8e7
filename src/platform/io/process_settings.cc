#include "platform/io/process_settings.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>

#include <thread>
#ifdef __linux__
#include <sys/prctl.h>
#include <sys/syscall.h>
#endif

#include <algorithm>
#include <cstdint>

#include "platform/io/file_descriptor.h"

namespace vuora {

std::size_t raise_descriptor_limit() {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &limit), "get RLIMIT_NOFILE");
  limit.rlim_cur = limit.rlim_max;
  check_system_call(::setrlimit(RLIMIT_NOFILE, &limit), "set RLIMIT_NOFILE");
  // Once a process has threads, each doubling of its descriptor table blocks for an RCU grace period of 15 to 30 ms.
  constexpr rlim_t kReservedDescriptorCount = 16'384;
  const FileDescriptor highest(
      ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kReservedDescriptorCount) - 1));
  return limit.rlim_cur;
}

unsigned count_available_cores() {
#ifdef __linux__
  cpu_set_t cores;
  check_system_call(::sched_getaffinity(0, sizeof(cores), &cores), "sched_getaffinity");
  return CPU_COUNT(&cores);
#else
  return std::thread::hardware_concurrency();
#endif
}

void minimize_timer_slack() {
#ifdef __linux__
  ::prctl(PR_SET_TIMERSLACK, 1UL);
#endif
}

void request_short_time_slice() {
#ifdef __linux__
  // The kernel's struct sched_attr, whose header conflicts with <sched.h>.
  const struct {
    std::uint32_t size = 48;
    std::uint32_t policy = SCHED_OTHER;
    std::uint64_t flags = 0;
    std::int32_t nice = ::getpriority(PRIO_PROCESS, 0);
    std::uint32_t priority = 0;
    std::uint64_t runtime_ns = 200'000;
    std::uint64_t deadline_ns = 0;
    std::uint64_t period_ns = 0;
  } attributes;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
#endif
}

void set_thread_name([[maybe_unused]] const char* name) {
#ifdef __linux__
  ::prctl(PR_SET_NAME, name);
#endif
}

}  // namespace vuora
