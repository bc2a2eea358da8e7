#pragma once

#include <functional>

#include "core/ledger/connection_history.h"

namespace vuora {

struct LedgerFilter {
  std::optional<std::string> account;
  std::optional<SessionId> session_id;
  std::optional<GatewayId> gateway_id;
  MinuteRange minutes;
  /// If false, a history may omit entries that do not affect its sum over `minutes`.
  bool needs_every_minute = false;

  [[nodiscard]] bool matches_connection(const LedgerEntry& entry) const {
    return (!account || account == entry.account) && (!session_id || session_id == entry.get_identity().session_id) &&
           (!gateway_id || gateway_id == entry.get_identity().gateway_id);
  }
};

/// The connections whose id has the remainder `index` when divided by `count`, which is a power of two.
struct ConnectionPartition {
  std::size_t index = 0;
  std::size_t count = 1;
};

using HistoryVisitor = std::function<void(ConnectionHistory&)>;

}  // namespace vuora
