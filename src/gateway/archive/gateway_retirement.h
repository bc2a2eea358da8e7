#pragma once

// The table `ledger_retirements`: the runs that an operator has declared lost for good. Queries do without whatever
// such a gateway had not uploaded, until it runs again.

#include "core/protocol/types.h"
#include "gateway/archive/sql_connection.h"

#include <map>

namespace vuora {

/// Returns, for each retired gateway, a number that none of its runs had exceeded by then.
[[nodiscard]] std::map<GatewayId, std::uint64_t> read_retirements(SqlConnection& connection);
void write_retirement(SqlConnection& connection, GatewayId gateway_id, std::uint64_t run_number);

}  // namespace vuora
