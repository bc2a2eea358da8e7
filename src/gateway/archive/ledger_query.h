#pragma once

#include <set>

#include "gateway/archive/ledger_sources.h"

namespace vuora {

VUORA_ENUM(GroupColumn, account, session, minute, epoch, gateway);

/// A member keeps its default unless the query groups by it.
struct GroupKey {
  std::string account;
  SessionId session_id = 0;
  Minute minute;
  Epoch epoch = 0;
  GatewayId gateway_id = 0;

  auto operator<=>(const GroupKey&) const = default;
};

struct LedgerQuery {
  LedgerSources sources;
  LedgerFilter filter;
  std::set<GroupColumn> group_by;
  WallTime now;
  /// A group takes about 750 bytes.
  std::size_t max_group_count = 1'000'000;
};

using LedgerGroups = std::map<GroupKey, LedgerTotals>;

/// Throws InputError if a source is missing or the time range is empty.
void validate_ledger_query(const LedgerQuery& query);

/// Sums the matching minutes of the matching connections. Throws InputError beyond `query.max_group_count` groups.
[[nodiscard]] LedgerGroups run_ledger_query(const LedgerQuery& query);

}  // namespace vuora
