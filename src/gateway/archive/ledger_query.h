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
  /// A group takes about 800 bytes.
  std::size_t max_group_count = 1'000'000;
  /// With `is_paged`, the result is the first `max_group_count` groups that follow `last_key`.
  bool is_paged = false;
  std::optional<GroupKey> last_key;
  /// Each thread's statement passes over the other threads' rows too, so more of them gain little.
  unsigned max_thread_count = 8;
  /// The gateways whose logs `sources` are known to hold as of now.
  std::set<GatewayId> current_gateway_ids;
};

using LedgerGroups = std::map<GroupKey, LedgerTotals>;

/// Both parse a time as parse_wall_time does, and widen the range to whole minutes.
[[nodiscard]] Minute parse_range_start(const std::string& text, std::string_view name);
[[nodiscard]] Minute parse_range_end(const std::string& text, std::string_view name);

/// Sums the matching minutes of the matching connections. Throws InputError beyond `query.max_group_count` groups.
/// It reports a gap for each end of the time range that lies within missing minutes, and for each LogLoss in it.
[[nodiscard]] LedgerGroups run_ledger_query(const LedgerQuery& query);

}  // namespace vuora
