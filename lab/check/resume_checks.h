#pragma once

#include "lab/check/clause.h"
#include "lab/check/distribution.h"
#include "lab/check/rig_health.h"

namespace vuora {

/// How the sessions that one fault hit recovered.
struct FaultRecovery {
  Duration time{};
  Action action = Action::kill_gateway;
  std::string target;         // The gateway or the group.
  Distribution resume_times;  // In milliseconds.
  std::int64_t moved_session_count = 0;
};

/// Returns when every gateway has a fault that satisfies `is_relevant`.
[[nodiscard]] IntervalSet find_fleet_outages(const RunRecords& run, bool (*is_relevant)(const Event&));

/// Judges promise 5, and returns the recoveries in time order.
std::vector<FaultRecovery> check_resumes(const RunRecords& run, const RigHealth& rig, ClauseResults& results);

}  // namespace vuora
