#include "admin/status_service.h"

#include <fmt/core.h>

#include "admin/metrics.h"
#include "admin/request_fields.h"
#include "io/clock.h"

namespace vuora {
namespace {

constexpr std::chrono::minutes kDefaultHistory = 1h;
constexpr std::chrono::minutes kMaxHistory = std::chrono::days{31};

HttpResponse create_text_response(int status_code, const char* text) { return {status_code, text, "text/plain"}; }

}  // namespace

HttpRoutes StatusService::create_monitoring_routes(bool are_metrics_public) const {
  const auto get_health = [this](const HttpRequest&) {
    std::ignore = gateway_.take_snapshot();  // Returns only if every worker thread is running.
    return create_text_response(kHttpOk, "ok\n");
  };
  const auto get_readiness = [this](const HttpRequest&) {
    return gateway_.is_draining() ? create_text_response(kHttpUnavailable, "draining\n")
                                  : create_text_response(kHttpOk, "ready\n");
  };
  const auto get_metrics = [this](const HttpRequest&) {
    return HttpResponse{kHttpOk, format_metrics(gateway_.take_snapshot()), "text/plain; version=0.0.4"};
  };
  return {{"GET /healthz", {get_health, true}},
          {"GET /readyz", {get_readiness, true}},
          {"GET /metrics", {get_metrics, are_metrics_public}}};
}

HttpRoutes StatusService::create_status_routes() const {
  const auto create_gateway_route = [this](GatewayOperation operation) {
    return create_json_route(std::bind_front(&StatusService::call_selected_gateway, this, operation));
  };
  const auto get_members = [this](const HttpRequest&) {
    const Json members = describe_members(fleet_.get_members());
    return Json{{"change_time_ns", fleet_.get_change_time().time_since_epoch().count()}, {"members", members}};
  };
  const auto get_fleet = [this](const HttpRequest&) {
    return describe_fleet(call_all_members({GatewayOperation::get_summary}));
  };
  return {{"GET /v1/members", create_json_route(get_members)},
          {"GET /v1/fleet", create_json_route(get_fleet)},
          {"GET /v1/gateways/local", create_gateway_route(GatewayOperation::get_details)},
          {"GET /v1/gateways/{id}", create_gateway_route(GatewayOperation::get_details)},
          {"POST /v1/gateways/local/drain", create_gateway_route(GatewayOperation::start_drain)},
          {"POST /v1/gateways/{id}/drain", create_gateway_route(GatewayOperation::start_drain)},
          {"GET /v1/sessions/{id}", create_json_route(std::bind_front(&StatusService::get_session_report, this))}};
}

PeerReply StatusService::handle_peer_request(const GatewayRequest& request) const {
  return {.json = format_json(run_local_request(request))};
}

bool StatusService::has_available_peer() const {
  return fleet_.call_any_peer([this](const FleetMember& peer) {
    const std::string state = call_member(peer, {GatewayOperation::get_summary}).at("state");
    const std::optional<Availability> availability = parse_enum<Availability>(state);
    if (availability == Availability::full || availability == Availability::draining) {
      throw std::runtime_error("its state is " + state);
    }
  });
}

Json StatusService::run_local_request(const GatewayRequest& request) const {
  if (request.operation == GatewayOperation::start_drain) gateway_.start_drain();
  const GatewaySnapshot snapshot = gateway_.take_snapshot();
  if (request.operation == GatewayOperation::get_details) return describe_gateway(snapshot);
  if (request.operation == GatewayOperation::get_session) return describe_connection(snapshot, request.session_id);
  return summarize_gateway(snapshot);
}

Json StatusService::call_member(const FleetMember& member, const GatewayRequest& request) const {
  if (member.addresses.gateway_id == fleet_.get_local_id()) return run_local_request(request);
  return Json::parse(call_peer(member.peer_address, policy_, request).json);
}

Json StatusService::call_selected_gateway(GatewayOperation operation, const HttpRequest& request) const {
  if (request.path_parameter.empty()) return run_local_request({operation});
  const std::uint64_t gateway_id = parse_parameter("the gateway id", request.path_parameter);
  for (const FleetMember& member : fleet_.get_members()) {
    if (member.addresses.gateway_id != gateway_id) continue;
    try {
      return call_member(member, {operation});
    } catch (const std::exception& error) {
      throw HttpError(kHttpUnavailable, fmt::format("gateway {} is unreachable: {}", gateway_id, error.what()));
    }
  }
  throw HttpError(kHttpNotFound, fmt::format("gateway {} is not in the fleet", gateway_id));
}

std::vector<Json> StatusService::call_all_members(const GatewayRequest& request) const {
  const std::vector<FleetMember> members = fleet_.get_members();
  std::vector<Json> replies(members.size());
  call_members(members, [&](const FleetMember& member) {
    Json& reply = replies[&member - members.data()];
    try {
      reply = call_member(member, request);
    } catch (const std::exception& error) {
      reply = {{"gateway_id", member.addresses.gateway_id}, {"state", "unreachable"}, {"error", error.what()}};
    }
  });
  return replies;
}

Json StatusService::get_session_report(const HttpRequest& request) const {
  const SessionId session_id = parse_parameter("the session id", request.path_parameter);
  std::chrono::minutes history = kDefaultHistory;
  if (request.query.contains("minutes")) {
    history = std::chrono::minutes(parse_parameter("minutes", request.query.at("minutes"), 0, kMaxHistory.count()));
  }
  return describe_session(session_id, call_all_members({GatewayOperation::get_session, session_id}),
                          gateway_.read_session_history(session_id, get_wall_time() - history));
}

}  // namespace vuora
