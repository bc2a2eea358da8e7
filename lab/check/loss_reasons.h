#pragma once

#include "lab/check/run_records.h"

namespace vuora {

struct LostFrame {
  const RunRecords& run;
  const SessionRecords& session;
  const CapturedRow& frame;
  const OutcomeRow& outcome;
  bool has_reference = false;  // It is a keyframe, or the client had decoded its reference.
};

/// Returns the recorded fact that contradicts the client's reason for a loss, which is empty if the reason is true.
[[nodiscard]] std::string_view find_contradiction(const LostFrame& loss);

}  // namespace vuora
