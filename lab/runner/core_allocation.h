#pragma once

#include <map>
#include <span>

#include "lab/scenario/scenario.h"

namespace vuora {

/// The kernel's numbers of some cores.
using CoreIds = std::vector<int>;

/// How `gateway_core_count` divides one host's cores.
struct CoreAllocation {
  CoreIds rig_cores;
  std::map<GatewayId, CoreIds> gateway_cores;  // Equal to `rig_cores` if the scenario sets no limit.
};

/// Gives each of `gateways` its own part of `cores`. Throws InputError if that leaves none for the rig.
[[nodiscard]] CoreAllocation allocate_cores(CoreIds cores, std::span<const GatewayId> gateways,
                                            std::optional<std::size_t> gateway_core_count);

/// Returns the cores on which the calling thread may run.
[[nodiscard]] CoreIds get_thread_affinity();

/// Confines the calling thread to `cores` while it exists. A process that the thread starts stays confined.
class ScopedAffinity {
 public:
  explicit ScopedAffinity(const CoreIds& cores);
  ScopedAffinity(const ScopedAffinity&) = delete;
  ScopedAffinity& operator=(const ScopedAffinity&) = delete;
  ~ScopedAffinity();

 private:
  CoreIds previous_cores_ = get_thread_affinity();
};

}  // namespace vuora
