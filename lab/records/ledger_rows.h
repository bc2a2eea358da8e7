#pragma once

#include "core/ledger/connection_history.h"
#include "lab/records/rows.h"

namespace vuora {

/// Returns the `ledger` table of a run whose gateways have all stopped. Each session, epoch and gateway has one row
/// each for `sent`, `delivered` and `in_flight`, and one row for each cause that occurred in the other states.
[[nodiscard]] std::vector<LedgerRow> build_ledger_rows(const LedgerContents& contents);

}  // namespace vuora
