#include "lab/runner/core_allocation.h"

#include <fmt/core.h>
#include <sched.h>

#include "core/base/error.h"
#include "platform/io/file_descriptor.h"

namespace vuora {
namespace {

int set_thread_affinity(const CoreIds& cores) {
  cpu_set_t mask{};
  for (const int core : cores) CPU_SET(core, &mask);
  return ::sched_setaffinity(0, sizeof(mask), &mask);
}

}  // namespace

CoreAllocation allocate_cores(CoreIds cores, std::span<const GatewayId> gateways,
                              std::optional<std::size_t> gateway_core_count) {
  const std::size_t reserved_count = gateway_core_count.value_or(0) * gateways.size();
  if (reserved_count >= cores.size()) {
    throw InputError(
        fmt::format("cluster.gateway_core_count = {} needs {} cores for this host's gateways and at least 1 for the "
                    "rig, but the host has {}",
                    gateway_core_count.value_or(0), reserved_count, cores.size()));
  }
  CoreAllocation allocation;
  for (const GatewayId gateway : gateways) {
    const auto assigned_cores = std::span(cores).last(gateway_core_count.value_or(cores.size()));
    allocation.gateway_cores[gateway].assign(assigned_cores.begin(), assigned_cores.end());
    cores.resize(cores.size() - gateway_core_count.value_or(0));
  }
  allocation.rig_cores = std::move(cores);
  return allocation;
}

CoreIds get_thread_affinity() {
  cpu_set_t mask;
  check_system_call(::sched_getaffinity(0, sizeof(mask), &mask), "sched_getaffinity");
  CoreIds cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) cores.push_back(core);
  }
  return cores;
}

ScopedAffinity::ScopedAffinity(const CoreIds& cores) {
  check_system_call(set_thread_affinity(cores), "sched_setaffinity");
}

ScopedAffinity::~ScopedAffinity() { set_thread_affinity(previous_cores_); }

}  // namespace vuora
