#pragma once

#include "lab/runner/runner.h"
#include "lab/scenario/scenario.h"

namespace vuora {

/// Returns whether every host of the run is this machine's loopback address.
[[nodiscard]] bool is_one_machine(const RunOptions& options);

/// Returns `options.network_mode`, or else the relay unless the run is too large for it or gains nothing from it.
/// Throws InputError if the mode cannot run `scenario`.
[[nodiscard]] NetworkMode choose_network_mode(const Scenario& scenario, const RunOptions& options);

/// Returns whether, without a relay, the clients' sockets could miss datagrams or see them at other times than they
/// left.
[[nodiscard]] bool needs_tap(const Scenario& scenario, const RunOptions& options);

}  // namespace vuora
