#pragma once

#include "gateway/archive/ledger_query.h"
#include "platform/text/table_printer.h"

namespace vuora {

/// Prints one row for each group. CSV and JSON have a column for each counter. `table` shows wire bytes without
/// datagram counts, and lists only the causes that occurred.
void print_ledger_groups(std::ostream& output, TableFormat format, const std::set<GroupColumn>& group_by,
                         const LedgerGroups& groups);

}  // namespace vuora
