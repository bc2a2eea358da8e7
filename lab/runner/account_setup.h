#pragma once

#include "lab/runner/host_group.h"
#include "lab/runner/run_plan.h"
#include "lab/scenario/scenario.h"

namespace vuora {

/// Stores the scenario's accounts through the admin API, and returns when this host's gateways have them all.
/// Every host must call it, once its gateways are ready.
void configure_accounts(const std::filesystem::path& run_directory, const Scenario& scenario, const RunPlan& plan,
                        HostGroup& hosts);

}  // namespace vuora
