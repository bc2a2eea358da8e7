#pragma once

// The JSON documents of the status routes. Each is an object of scalars and of tables, which are arrays of flat
// objects.

#include "core/ledger/connection_history.h"
#include "gateway/admin/gateway_snapshot.h"
#include "platform/text/json_table.h"

namespace vuora {

/// Replaces the Availability as the `state` of a gateway that admits no new session.
inline constexpr std::string_view kCatchingUpState = "catching_up";

[[nodiscard]] std::string_view get_gateway_state(const GatewaySnapshot& snapshot);
/// Returns the gateway's row in the fleet's table.
[[nodiscard]] Json summarize_gateway(const GatewaySnapshot& snapshot);
[[nodiscard]] Json describe_gateway(const GatewaySnapshot& snapshot);
/// Returns the session's state on one gateway, or null if it has no connection there.
[[nodiscard]] Json describe_connection(const GatewaySnapshot& snapshot, SessionId session_id);
/// Lists the active observers of `session_id`, for merge_session_lists.
[[nodiscard]] Json list_observers(const GatewaySnapshot& snapshot, SessionId session_id);

/// `summaries` holds each gateway's summary, or only its `gateway_id` and an `error`.
/// `duplicate_session_count` of their active sessions are older epochs on gateways that were cut off.
[[nodiscard]] Json describe_fleet(const std::vector<Json>& summaries, std::size_t duplicate_session_count = 0);
/// `connections` holds each gateway's result of describe_connection, or only its `gateway_id` and an `error`.
[[nodiscard]] Json describe_session(SessionId session_id, const std::vector<Json>& connections,
                                    const std::vector<MinuteTotals>& history);

struct GatewayCapacity {
  std::size_t active_session_count = 0;
  std::size_t max_sessions = 0;  // 0 for a gateway that is draining, as is `pacing_mbps`.
  double offered_mbps = 0;
  double pacing_mbps = 0;
  std::string zone{};
};

/// Returns how many gateways, whichever they are, can fail while the others have a slot for every session, and uplink
/// for the offered load or for 4 Mbps per session, whichever is less.
[[nodiscard]] std::size_t count_tolerated_failures(const std::vector<GatewayCapacity>& gateways);

/// Returns a row for each zone, with what the other zones lack by the same rule if it fails. The gateways without a
/// zone count as one zone. Returns no row if no gateway has a zone.
[[nodiscard]] Json describe_zones(const std::vector<GatewayCapacity>& gateways);

/// Returns false if a gateway in this summary `state` takes no session, whatever its load.
[[nodiscard]] bool accepts_moves(std::string_view state);

[[nodiscard]] Json list_active_sessions(const GatewaySnapshot& snapshot, const std::optional<std::string>& account);
/// Each of `lists` is from list_active_sessions, or is an unreachable gateway's `gateway_id` and `error`.
[[nodiscard]] Json merge_session_lists(const std::vector<Json>& lists);

}  // namespace vuora
