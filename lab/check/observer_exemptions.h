#pragma once

#include "lab/check/exemptions.h"

namespace vuora {

/// Adds what an observer cannot have because its encoder serves the user. `user_list` is the observed group's.
/// It adds nothing for any other session.
void add_observer_exemptions(const RunRecords& run, const SessionRecords& session, const ExemptionList& user_list,
                             ExemptionList& list);

}  // namespace vuora
