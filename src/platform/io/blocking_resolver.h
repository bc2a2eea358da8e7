#pragma once

#include <thread>

#include "platform/io/clock.h"
#include "platform/io/host_resolver.h"

namespace vuora {

/// Polls the process's HostResolver until `host` is not pending, or for `timeout`.
[[nodiscard]] inline ResolvedHost wait_for_addresses(const std::string& host, Duration timeout) {
  const Timestamp deadline = get_monotonic_time() + timeout;
  while (true) {
    const Timestamp now = get_monotonic_time();
    ResolvedHost result = get_system_resolver()->poll_addresses(host, now);
    if (!result.is_pending || now >= deadline) return result;
    std::this_thread::sleep_for(2ms);
  }
}

}  // namespace vuora
