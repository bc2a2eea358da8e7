#pragma once

#include <algorithm>
#include <vector>

#include "support/simulated_run.h"

namespace vuora {

/// Returns the link estimate at each session's last sent frame, indexed by the session id. `run` has one gateway.
inline std::vector<float> read_final_estimates_mbps(const SimulatedRun& run) {
  std::vector<float> estimates_mbps;
  for (const SendRow& row : run.read_rows<SendRow>()) {
    estimates_mbps.resize(std::max(estimates_mbps.size(), std::size_t{row.session_id} + 1));
    if (!row.is_discarded) estimates_mbps[row.session_id] = row.estimate_mbps;
  }
  return estimates_mbps;
}

}  // namespace vuora
