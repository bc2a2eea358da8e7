#include "core/session/endpoint/desktop_search.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

namespace vuora {
namespace {

// A desktop that has a standby activates it within this time.
constexpr Duration kActivationTimeout = 400ms;
// The search covers 2 gateways at the start and 4 after a failure, and doubles at this interval up to 16.
constexpr Duration kWideningInterval = 3s;
constexpr std::int64_t kMaxWidthExponent = 4;
// The shortest intervals of a comparison's echo requests. The longer one spares a thin upstream that has a queue.
constexpr Duration kMinRequestInterval = 8ms;
constexpr Duration kMinQueuedRequestInterval = 25ms;
// Above the jitter that remains in the lowest of a few round trips.
constexpr Duration kMinUpstreamQueueDelay = 30ms;

/// TCP hides a tunnel's losses. A silence under kHealthWindow may be one cut of a flapping link.
bool is_comparable(const ClientSideConnection& connection) {
  const EchoMonitor& echoes = connection.get_echoes();
  return connection.is_established() && !connection.is_tunnelled() && echoes.has_echoed() &&
         echoes.get_unanswered_time() < kHealthWindow;
}

Duration get_min_request_interval(const ClientSideConnection& connection) {
  const Duration queue_delay = connection.get_echoes().get_round_trip() - connection.get_clock().get_min_round_trip();
  return queue_delay > kMinUpstreamQueueDelay ? kMinQueuedRequestInterval : kMinRequestInterval;
}

}  // namespace

bool DesktopSearch::handle_desktop_state(const DesktopState& state, Epoch client_epoch, Timestamp now) {
  const bool is_same_instance = state.instance_id == desktop_.instance_id;
  // A successor continues from `client_epoch`, so it never learns of a later epoch that the client has missed.
  const Epoch min_epoch = std::min(desktop_.epoch, client_epoch);
  if (is_same_instance ? state.version <= desktop_.version : state.epoch < min_epoch) return false;
  for (const GatewayId gateway_id : state.candidates) {
    const bool is_new = std::ranges::count(desktop_.candidates, gateway_id) == 0;
    if (is_new) connections_.get_ranking().clear_failures({.gateway_id = gateway_id}, now);
  }
  desktop_ = state;
  return true;
}

bool DesktopSearch::handle_echo(ClientSideConnection& connection, const ClientEcho& echo, Timestamp arrival_time,
                                Timestamp now) {
  connection.record_gateway_health(echo);
  connection.get_echoes().set_assigned_interval(echo.heartbeat_interval.to_duration());
  const Timestamp send_time = echo.receive_time + echo.hold_time;
  const Duration unanswered_time =
      connection.get_echoes().has_echoed() ? connection.get_echoes().get_unanswered_time() : 0s;
  const bool is_new =
      connections_.handle_echo(connection, {echo.echoed_client_time, echo.receive_time, send_time, arrival_time}, now);
  if (is_new) {
    connection.confirm_upstream_delivery(echo, now);
    if (echo.is_desktop_attached && !connection.is_desktop_attached()) connections_.cancel_parallel_dials(connection);
    connection.set_desktop_attached(echo.is_desktop_attached, unanswered_time, now);
  }
  compare_gateways(now);
  return is_new;
}

void DesktopSearch::compare_gateways(Timestamp now) {
  ProbeSchedule schedule{.start_time = comparison_start_time_.value_or(now)};
  boost::container::small_vector<const ClientSideConnection*, 4> compared_connections;
  for (ClientSideConnection& connection : connections_) {
    const std::optional<ComparisonPlan>& plan = connection.get_requested_plan();
    if (!plan || !is_comparable(connection)) continue;
    ClientSideConnection* reference = connections_.find_connection([&](const ClientSideConnection& other) {
      return &other != &connection && is_comparable(other) && !other.is_degraded();
    });
    if (reference == nullptr) continue;
    connection.get_losses().compare_losses(reference->get_losses(), reference->get_connection_id());
    compared_connections.insert(compared_connections.end(), {&connection, reference});
    const Duration interval = std::max(plan->request_interval.to_duration(), get_min_request_interval(*reference));
    schedule.request_interval = std::min(schedule.request_interval, interval);
    schedule.probe_interval = std::min(schedule.probe_interval, plan->probe_interval.to_duration());
  }
  comparison_start_time_ = compared_connections.empty() ? std::nullopt : std::optional(schedule.start_time);
  for (ClientSideConnection& connection : connections_) {
    const bool is_compared = std::ranges::count(compared_connections, &connection) > 0;
    connection.set_probe_schedule(is_compared ? std::optional(schedule) : std::nullopt);
  }
}

bool DesktopSearch::needs_early_search() const {
  const auto is_late_primary = [](const ClientSideConnection& connection) {
    return connection.is_established() && connection.get_epoch() != 0 &&
           connection.get_echoes().get_unanswered_time() >= kEarlySearchTimeout;
  };
  return connections_.get_round_trip() > kLongRoundTrip && connections_.find_connection(is_late_primary) != nullptr;
}

void DesktopSearch::choose_gateways(bool has_working_primary, Timestamp now) {
  for (const GatewayId gateway_id : desktop_.candidates) connections_.require_gateway(gateway_id, now);
  if (has_working_primary && !needs_early_search()) {
    has_been_active_ = true;
    search_start_time_.reset();
    connections_.get_ranking().set_preferred_gateway(std::nullopt);
    return;
  }
  if (!search_start_time_) {
    search_start_time_ = now;
    connections_.restart_search(now);
  }
  const Duration dial_timeout =
      (has_been_active_ ? kUrgentReadyTimeout : kReadyTimeout) + kSetupRoundTripCount * connections_.get_round_trip();
  const auto is_viable = [&](const ClientSideConnection& connection) {
    const ConnectionParameters& parameters = connection.get_parameters();
    return (connection.is_responsive() && !connection.is_overdue()) ||
           (!parameters.is_retry && now - parameters.dial_time < dial_timeout);
  };
  const std::size_t search_width = compute_search_width(now - *search_start_time_);
  if (search_width == 0) {
    // The standby may be dead too, and a released gateway is not dialled again for seconds.
    for (ClientSideConnection& connection : connections_) connection.mark_needed(now);
  }
  connections_.require_ranked_connections(search_width, nullptr, is_viable, now);
  const bool is_overdue = has_been_active_ || now > *search_start_time_ + kFirstDialRepeatDelay;
  const auto is_working = [&](const ClientSideConnection& connection) {
    // A full or draining gateway reaches the desktop too, but cannot replace the one that carries the session.
    const bool is_candidate =
        desktop_.candidates.empty() || std::ranges::count(desktop_.candidates, connection.get_gateway_id()) > 0;
    return (is_candidate && connection.reaches_peer()) || connection.loses_only_echoes(now);
  };
  if (is_overdue && connections_.find_connection(is_working) == nullptr) connections_.repeat_slow_dials(now);
}

std::size_t DesktopSearch::compute_search_width(Duration search_duration) const {
  if (connections_.find_connection(&ClientSideConnection::reaches_peer) != nullptr) {
    if (desktop_.is_fleet_full) return 2;
    if (has_been_active_ && search_duration < kActivationTimeout && connections_.get_round_trip() <= kLongRoundTrip)
      return 0;
  }
  // A new client may be the successor of one that was streaming, so it does not wait long for a dead gateway.
  if (!has_been_active_ && search_duration < kUrgentReadyTimeout) return 1;
  const std::int64_t exponent = (has_been_active_ ? 2 : 1) + (search_duration / kWideningInterval);
  // A distant client's second standby counts towards the width until it is overdue, which takes a round trip.
  return (std::size_t{1} << std::min(exponent, kMaxWidthExponent)) +
         (connections_.get_round_trip() > kLongRoundTrip ? 1 : 0);
}

}  // namespace vuora
