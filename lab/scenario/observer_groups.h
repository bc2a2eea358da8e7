#pragma once

#include "lab/scenario/scenario_keys.h"

namespace vuora {

/// Reads the `observer_*` keys of `table`, which has described `group`. Returns the observers' group, if there are any.
[[nodiscard]] std::optional<Group> read_observer_group(TomlTable& table, Group& group, const Scenario& scenario,
                                                       TraceCache& traces);

/// Appends a result of read_observer_group and its sessions, after the sessions of all observed groups.
void add_observer_group(Scenario& scenario, Group observers);

}  // namespace vuora
