#pragma once

#include "lab/check/run_records.h"

namespace vuora {

/// How a keyframe compares with the true capacity of its session's link.
enum class KeyframeFit : std::uint8_t {
  fits,           // The link can carry it within the deadline.
  link_too_slow,  // It cannot, but only because the link is under the rate that promise 5 covers.
  too_large,
};

/// Judges `keyframe`, which a gateway discarded, by the scenario's link settings alone.
[[nodiscard]] KeyframeFit judge_keyframe_fit(const RunRecords& run, const SessionRecords& session,
                                             const CapturedRow& keyframe);

}  // namespace vuora
