#pragma once

#include "lab/check/exemptions.h"
#include "lab/check/rig_health.h"

namespace vuora {

/// What every check reads: the records, what the promises do not cover, and when the test rig was late.
struct CheckContext {
  /// `records` must outlive the context.
  explicit CheckContext(const RunRecords& records) : run(records), exemptions(compute_exemptions(run)), rig(run) {}

  [[nodiscard]] const ExemptionList& get_exemptions(const SessionRecords& session) const {
    return exemptions.sessions[session.plan.session_id];
  }

  const RunRecords& run;
  ExemptionTable exemptions;
  RigHealth rig;
};

}  // namespace vuora
