#pragma once

#include "options.h"

namespace vuora {

/// Plays the scenario's desktops and clients against a running gateway, and prints one `name value` line per figure.
/// Delays are those of the first group. If `interface` is not empty, the last group's shares are measured from the
/// packets that arrive on it.
void run_load(const PeerOptions& options, int gateway_pid, const std::string& interface);

}  // namespace vuora
