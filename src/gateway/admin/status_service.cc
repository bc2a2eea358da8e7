#include "gateway/admin/status_service.h"

#include <fmt/core.h>

#include "gateway/admin/metrics.h"
#include "gateway/admin/request_fields.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

/// Every gateway adds this much of its own log, because the archive may lag, be down or not be shared. A longer scan
/// could exceed the timeout of a peer's call.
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
    if (!policy_.is_serving()) return create_text_response(kHttpUnavailable, "waiting for the policy table\n");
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
    return describe_fleet(call_all_members({GatewayOperation::get_summary}).documents);
  };
  const auto list_sessions = [this](const HttpRequest& request) {
    GatewayRequest peer_request{GatewayOperation::list_sessions};
    for (const auto& [name, value] : request.query) {
      if (name != "account") throw HttpError(kHttpBadRequest, "the only valid query parameter is account");
      peer_request.account = value;
    }
    return merge_session_lists(call_all_members(peer_request).documents);
  };
  return {{"GET /v1/members", create_json_route(get_members)},
          {"GET /v1/fleet", create_json_route(get_fleet)},
          {"GET /v1/gateways/local", create_gateway_route(GatewayOperation::get_details)},
          {"GET /v1/gateways/{id}", create_gateway_route(GatewayOperation::get_details)},
          {"POST /v1/gateways/local/drain", create_gateway_route(GatewayOperation::start_drain)},
          {"POST /v1/gateways/{id}/drain", create_gateway_route(GatewayOperation::start_drain)},
          {"GET /v1/sessions", create_json_route(list_sessions)},
          {"GET /v1/sessions/{id}", create_json_route(std::bind_front(&StatusService::get_session_report, this))}};
}

PeerReply StatusService::handle_request(const GatewayRequest& request) const {
  switch (request.operation) {
    case GatewayOperation::get_summary:
      break;
    case GatewayOperation::start_drain:
      gateway_.start_drain();
      break;
    case GatewayOperation::get_details:
      return {.json = format_json(describe_gateway(gateway_.take_snapshot()))};
    case GatewayOperation::list_sessions:
      return {.json = format_json(list_active_sessions(gateway_.take_snapshot(), request.account))};
    case GatewayOperation::get_session:
      return {.json = format_json(describe_connection(gateway_.take_snapshot(), request.session_id)),
              .ledger_entries = ledger_.read_session_entries(request.session_id, get_wall_time() - kDefaultHistory)};
  }
  return {.json = format_json(summarize_gateway(gateway_.take_snapshot()))};
}

PeerReply StatusService::call_member(const FleetMember& member, const GatewayRequest& request) const {
  if (member.addresses.gateway_id == fleet_.get_local_id()) return handle_request(request);
  return call_peer(member, policy_, request);
}

Json StatusService::call_selected_gateway(GatewayOperation operation, const HttpRequest& request) const {
  if (request.path_parameter.empty()) return Json::parse(handle_request({operation}).json);
  const std::uint64_t gateway_id = parse_parameter("the gateway id", request.path_parameter);
  for (const FleetMember& member : fleet_.get_members()) {
    if (member.addresses.gateway_id != gateway_id) continue;
    try {
      return Json::parse(call_member(member, {operation}).json);
    } catch (const std::exception& error) {
      throw HttpError(kHttpUnavailable, fmt::format("gateway {} is unreachable: {}", gateway_id, error.what()));
    }
  }
  throw HttpError(kHttpNotFound, fmt::format("gateway {} is not in the fleet", gateway_id));
}

StatusService::FleetReplies StatusService::call_all_members(const GatewayRequest& request) const {
  const std::vector<FleetMember> members = fleet_.get_members();
  FleetReplies replies{.documents = std::vector<Json>(members.size())};
  std::mutex entry_mutex;
  call_members(members, [&](const FleetMember& member) {
    Json& document = replies.documents[&member - members.data()];
    try {
      const PeerReply reply = call_member(member, request);
      document = Json::parse(reply.json);
      const std::scoped_lock lock(entry_mutex);
      std::ranges::copy(reply.ledger_entries, std::back_inserter(replies.ledger_entries));
    } catch (const std::exception& error) {
      document = {{"gateway_id", member.addresses.gateway_id}, {"state", "unreachable"}, {"error", error.what()}};
    }
  });
  return replies;
}

Json StatusService::get_session_report(const HttpRequest& request) const {
  const SessionId session_id = parse_parameter("the session id", request.path_parameter);
  std::chrono::minutes duration = kDefaultHistory;
  if (request.query.contains("minutes")) {
    duration = std::chrono::minutes(parse_parameter("minutes", request.query.at("minutes"), 0, kMaxHistory.count()));
  }
  const FleetReplies replies = call_all_members({GatewayOperation::get_session, session_id});
  const SessionHistory history =
      ledger_.read_session_history(session_id, get_wall_time() - duration, replies.ledger_entries);
  Json report = describe_session(session_id, replies.documents, history.minutes);
  if (!history.archive_error.empty())
    report["history_warning"] = "only the last hour is complete; " + history.archive_error;
  return report;
}

}  // namespace vuora
