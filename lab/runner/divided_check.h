#pragma once

#include "lab/process/port_allocator.h"
#include "lab/runner/host_group.h"
#include "lab/runner/runner.h"
#include "lab/scenario/scenario.h"

namespace vuora {

/// Returns `options.check_mode`, or else whether the hosts' records are too large to check on one. Every host calls it.
[[nodiscard]] CheckMode choose_check_mode(HostGroup& hosts, const RunOptions& options, const Scenario& scenario,
                                          const std::filesystem::path& run_directory);

/// Sends this host's records to the hosts that have gateways. Each of those checks its own gateways and their sessions,
/// and the first stores the merged results and gathers the other files. Every host calls it. `write_ledger` writes the
/// `ledger` table during the transfer, and may use `hosts`.
void run_divided_check(HostGroup& hosts, const RunOptions& options, const Scenario& scenario,
                       const std::filesystem::path& run_directory, const ClusterKey& key, PortAllocator& ports,
                       bool is_tapped, const std::function<void()>& write_ledger);

}  // namespace vuora
