#include "core/session/endpoint/client/desktop_search.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

namespace vuora {
namespace {

// A desktop that has a standby activates it within this time.
constexpr Duration kActivationTimeout = 400ms;
// One that has none has found a slot by then, or has reported a full fleet.
constexpr Duration kPlacementTimeout = 5s;
// A new client searches at two gateways for this long.
constexpr Duration kNarrowSearchDuration = 3s;
constexpr std::size_t kClientSearchWidth = 4;
constexpr Duration kAddressRequestInterval = 500ms;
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
    if (!is_new) continue;
    connections_.get_ranking().clear_failures({.gateway_id = gateway_id}, now);
    address_request_time_ = Timestamp::min();
  }
  desktop_ = state;
  connections_.get_probes().set_base_interval(state.probe_interval.value_or(kProbeHeartbeatInterval));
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
    return connection.is_established() && connection.is_activated() &&
           connection.get_echoes().get_unanswered_time() >= kEarlySearchTimeout;
  };
  return connections_.get_round_trip() > kLongRoundTrip && connections_.find_connection(is_late_primary) != nullptr;
}

ClientSideConnection* DesktopSearch::find_contact() const {
  return connections_.find_connection([](const ClientSideConnection& connection) {
    return connection.reaches_counterpart() && !connection.is_overdue();
  });
}

void DesktopSearch::follow_desktop(Timestamp now) {
  if (connections_.get_policy().is_fleet_restarting()) {
    desktop_.candidates.clear();
    desktop_.contacts.clear();
  }
  ClientSideConnection* contact = find_contact();
  const DialPolicy::Payer payer = contact != nullptr ? DialPolicy::Payer::prepaid : DialPolicy::Payer::needed;
  AddressRequest request;
  for (const std::vector<GatewayId>* gateway_ids : {&desktop_.candidates, &desktop_.contacts}) {
    for (const GatewayId gateway_id : *gateway_ids) {
      if (!connections_.require_gateway(gateway_id, payer, now)) request.gateway_ids.push_back(gateway_id);
    }
  }
  if (request.gateway_ids.empty() || contact == nullptr || now < address_request_time_) return;
  address_request_time_ = now + kAddressRequestInterval + connections_.get_round_trip();
  contact->send_address_request(request);
}

void DesktopSearch::choose_gateways(bool has_working_primary, Timestamp now) {
  follow_desktop(now);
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
  const Duration dial_timeout = (has_been_active_ ? kUrgentReadyTimeout : kReadyTimeout) +
                                kSetupRoundTripCount * (connections_.get_round_trip() + connections_.get_tolerance());
  const auto judge_connection = [&](const ClientSideConnection& connection) {
    const ConnectionParameters& parameters = connection.get_parameters();
    const bool is_viable = (connection.is_responsive() && !connection.is_overdue()) ||
                           (!parameters.is_retry && now - parameters.dial_time < dial_timeout);
    return is_viable ? Viability::viable : Viability::unreachable;
  };
  const Duration duration = now - *search_start_time_;
  const std::size_t search_width = compute_search_width(duration);
  for (ClientSideConnection& connection : connections_) {
    // The standby may be dead too, and a released gateway is not dialled again for seconds.
    if (connection.reaches_counterpart() || (search_width == 0 && !desktop_.is_fleet_full)) connection.mark_needed(now);
  }
  connections_.search_ranking({.required_count = search_width}, nullptr, judge_connection, now);
  if (duration >= kWalkDelay && connections_.find_connection(&ClientSideConnection::reaches_counterpart) == nullptr) {
    connections_.walk_ranking(connections_.compute_walk_interval(duration), now);
  }
  const bool is_overdue = has_been_active_ || now > *search_start_time_ + kFirstDialRepeatDelay;
  const auto is_working = [&](const ClientSideConnection& connection) {
    // A full or draining gateway reaches the desktop too, but cannot replace the one that carries the session.
    const bool is_candidate =
        desktop_.candidates.empty() || std::ranges::count(desktop_.candidates, connection.get_gateway_id()) > 0;
    return (is_candidate && connection.reaches_counterpart()) || connection.loses_only_echoes(now);
  };
  if (is_overdue && connections_.find_connection(is_working) == nullptr) connections_.repeat_slow_dials(now);
}

std::size_t DesktopSearch::compute_search_width(Duration search_duration) const {
  const bool is_distant = connections_.get_round_trip() > kLongRoundTrip;
  if (connections_.find_connection(&ClientSideConnection::reaches_counterpart) != nullptr) {
    if (desktop_.is_fleet_full) return 0;
    const bool is_followed = !connections_.get_policy().is_fleet_small() && find_contact() != nullptr;
    // A distant client has no time to wait for the names.
    if (!(is_distant && has_been_active_) && search_duration < (is_followed ? kPlacementTimeout : kActivationTimeout))
      return 0;
  }
  // A new client may be the successor of one that was streaming, so it does not wait long for a dead gateway.
  if (!has_been_active_ && search_duration < kUrgentReadyTimeout) return 1;
  // A distant client's second standby counts towards the width until it is overdue, which takes a round trip.
  return (has_been_active_ || search_duration >= kNarrowSearchDuration ? kClientSearchWidth : 2) + (is_distant ? 1 : 0);
}

}  // namespace vuora
