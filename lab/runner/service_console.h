#pragma once

#include <iosfwd>

#include "lab/scenario/scenario.h"

namespace vuora {

/// Starts a service in `directory` and prints its URLs on one line. Then applies each word of `input`, which is `stop`,
/// `wipe` or `start`, and prints `done` after each. Stops the service at the end of `input`.
void run_service_console(Service kind, const std::filesystem::path& directory, std::istream& input,
                         std::ostream& output);

}  // namespace vuora
