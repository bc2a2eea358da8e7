#pragma once

// The table `ledger_losses`: the log files that were damaged before their upload. A query of their minutes fails until
// an operator discards the loss.

#include <vector>

#include "core/ledger/archive.h"
#include "gateway/archive/sql_connection.h"

namespace vuora {

struct StoredLogLoss {
  LogLoss loss;
  bool is_discarded = false;
};

[[nodiscard]] std::vector<StoredLogLoss> read_log_losses(SqlConnection& connection);
/// A discarded loss stays discarded, unless `stored` has later minutes.
void store_log_loss(SqlConnection& connection, const StoredLogLoss& stored);
/// Discards the pending losses of a gateway, and returns them.
std::vector<LogLoss> discard_log_losses(SqlConnection& connection, GatewayId gateway_id);

/// Returns a noun phrase.
[[nodiscard]] std::string describe_log_loss(const LogLoss& loss);

}  // namespace vuora
