#pragma once

#include "lab/scenario/scenario_keys.h"

namespace vuora {

/// Returns the events of the [[events]] `tables` in time order, with repeats expanded up to the scenario's end.
/// `scenario` already has its duration, cluster and groups.
[[nodiscard]] std::vector<Event> read_events(std::span<TomlTable> tables, const Scenario& scenario, TraceCache& traces);

}  // namespace vuora
