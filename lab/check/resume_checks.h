#pragma once

#include "lab/check/check_context.h"
#include "lab/check/distribution.h"

namespace vuora {

/// How the sessions that one fault hit recovered.
struct FaultRecovery {
  Duration time{};
  Action action = Action::kill_gateway;
  bool is_gray = false;
  std::string target;                      // The gateway or the group.
  Distribution resume_times;               // In milliseconds.
  std::int64_t repeated_sample_count = 0;  // Of `resume_times`: those after a session's first interruption.
  std::int64_t moved_session_count = 0;
};

/// Judges resume_keyframe, keyframe_size and session_start for one session.
void check_keyframes(const CheckContext& context, const SessionRecords& session, ClauseResults& results);

/// Judges resume_time, and returns the recoveries from each gateway's faults, and then those from the endpoints'.
std::vector<std::vector<FaultRecovery>> check_resumes(const CheckContext& context, ClauseResults& results);

}  // namespace vuora
