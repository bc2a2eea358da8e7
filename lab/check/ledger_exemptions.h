#pragma once

#include "lab/check/exemptions.h"

namespace vuora {

/// Finds promise 4's rows of the exemption table: the traffic whose fate no surviving node can know.
class LedgerExemptionFinder {
 public:
  /// `run` must outlive the finder.
  explicit LedgerExemptionFinder(const RunRecords& run);

  void add_exemptions(const SessionRecords& session, ExemptionList& list) const;

 private:
  const RunRecords& run_;
  IntervalSet fleet_outages_;  // When no gateway can receive a client's report.
};

}  // namespace vuora
