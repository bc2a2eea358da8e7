#include "gateway/admin/status_service.h"

#include <fmt/format.h>

#include "gateway/admin/metrics.h"
#include "gateway/admin/request_fields.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

constexpr std::chrono::minutes kDefaultHistory = 1h;
constexpr std::chrono::minutes kMaxHistory = std::chrono::days{31};
/// A session that has a standby and no primary is starting or moving. A report waits this long for its primary.
constexpr Duration kActivationTimeout = 500ms;

HttpResponse create_text_response(int status_code, const char* text) { return {status_code, text, "text/plain"}; }

bool may_be_running(const std::exception& error) {
  return dynamic_cast<const PeerTimeoutError*>(&error) != nullptr ||
         dynamic_cast<const PeerUnreachableError*>(&error) != nullptr ||
         dynamic_cast<const PeerReplyError*>(&error) != nullptr;
}

}  // namespace

HttpRoutes StatusService::create_monitoring_routes(bool are_metrics_public) const {
  const auto get_health = [this](const HttpRequest&) {
    std::ignore = gateway_.take_snapshot();  // Returns only if every worker thread is running.
    return create_text_response(kHttpOk, "ok\n");
  };
  const auto get_readiness = [this](const HttpRequest&) {
    if (!policy_.is_serving()) return create_text_response(kHttpUnavailable, "waiting for the policy log\n");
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
    const FleetReplies replies = call_all_members({GatewayOperation::get_summary});
    return describe_fleet(replies.documents, replies.duplicate_session_count);
  };
  const auto list_sessions = [this](const HttpRequest& request) {
    GatewayRequest peer_request{GatewayOperation::list_sessions};
    if (request.query.contains("account")) peer_request.account = request.query.at("account");
    return list_fleet_sessions(peer_request);
  };
  return {{"GET /v1/members", create_json_route(get_members)},
          {"GET /v1/fleet", create_json_route(get_fleet)},
          {"GET /v1/gateways/local", create_gateway_route(GatewayOperation::get_details)},
          {"GET /v1/gateways/{id}", create_gateway_route(GatewayOperation::get_details)},
          {"POST /v1/gateways/local/drain", create_gateway_route(GatewayOperation::start_drain)},
          {"POST /v1/gateways/{id}/drain", create_gateway_route(GatewayOperation::start_drain)},
          {"GET /v1/sessions", create_json_route(list_sessions, {"account"})},
          {"GET /v1/sessions/{id}",
           create_json_route(std::bind_front(&StatusService::get_session_report, this), {"minutes"})}};
}

PeerReply StatusService::handle_request(const GatewayRequest& request) const {
  if (request.caller) fleet_.add_unregistered_peer(*request.caller);
  if (request.operation == GatewayOperation::start_drain) gateway_.start_drain();
  const GatewaySnapshot snapshot = gateway_.take_snapshot();
  PeerReply reply;
  switch (request.operation) {
    case GatewayOperation::get_summary:
    case GatewayOperation::start_drain:
      reply.json = format_json(summarize_gateway(snapshot));
      break;
    case GatewayOperation::get_details:
      reply.json = format_json(describe_gateway(snapshot));
      break;
    case GatewayOperation::list_sessions:
      reply.json = format_json(list_active_sessions(snapshot, request.account));
      break;
    case GatewayOperation::get_session:
      reply.json = format_json({{"connection", describe_connection(snapshot, request.session_id)},
                                {"observers", list_observers(snapshot, request.session_id)}});
      break;
  }
  for (const SessionStatus& session : snapshot.status.sessions) {
    if (request.account && request.account != session.account) continue;
    if (session.epoch != 0) {
      reply.active_session_ids.push_back(session.session_id);
    } else if (session.is_desktop_attached && session.is_client_attached) {
      reply.standby_session_ids.push_back(session.session_id);
    }
  }
  return reply;
}

Json StatusService::list_fleet_sessions(const GatewayRequest& request) const {
  if (!fleet_.is_complete() && fleet_.get_member_count() == 1 &&
      gateway_.take_snapshot().policy_member_ids != std::set{fleet_.get_local_id()}) {
    throw HttpError(kHttpUnavailable, "the other gateways are unknown until this one has reached etcd; ask another");
  }
  // The snapshots of one round are not simultaneous, so a session that moves can be missing from all of them.
  FleetReplies replies = call_all_members(request);
  std::vector<Json> lists = replies.documents;
  std::set<SessionId> active_ids = replies.active_session_ids;
  std::set<SessionId> standby_ids = replies.standby_session_ids;
  const Timestamp deadline = get_monotonic_time() + kActivationTimeout;
  for (int round = 1; replies.documents.size() > 1 && replies.errors.empty(); ++round) {
    replies = call_all_members(request);
    std::ranges::copy(replies.documents, std::back_inserter(lists));
    active_ids.merge(replies.active_session_ids);
    if (round == 1) standby_ids.merge(replies.standby_session_ids);
    if (std::ranges::includes(active_ids, standby_ids) || get_monotonic_time() >= deadline) break;
  }
  return merge_session_lists(lists);
}

std::vector<FleetMember> StatusService::list_possible_gateways() const {
  const auto get_id = [](const FleetMember& member) { return member.addresses.gateway_id; };
  std::vector<FleetMember> policy_members = gateway_.list_policy_members();
  std::ranges::sort(policy_members, {}, get_id);
  std::vector<FleetMember> members;
  std::ranges::set_union(fleet_.get_serving_members(), policy_members, std::back_inserter(members), {}, get_id, get_id);
  return members;
}

PeerReply StatusService::call_member(const FleetMember& member, const GatewayRequest& request) const {
  if (member.addresses.gateway_id == fleet_.get_local_id()) return handle_request(request);
  return call_peer(member, policy_, request);
}

Json StatusService::call_selected_gateway(GatewayOperation operation, const HttpRequest& request) const {
  std::ignore = RequestFields(request, {});
  if (request.path_parameter.empty()) return Json::parse(handle_request({operation}).json);
  const std::uint64_t gateway_id = parse_parameter("the gateway id", request.path_parameter);
  for (const FleetMember& member : list_possible_gateways()) {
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
  const std::vector<FleetMember> members = list_possible_gateways();
  FleetReplies replies{.documents = std::vector<Json>(members.size())};
  std::mutex entry_mutex;
  call_members(members, [&](const FleetMember& member) {
    Json& document = replies.documents[&member - members.data()];
    try {
      const PeerReply reply = call_member(member, request);
      document = Json::parse(reply.json);
      const std::scoped_lock lock(entry_mutex);
      for (const SessionId session_id : reply.active_session_ids) {
        if (!replies.active_session_ids.insert(session_id).second) ++replies.duplicate_session_count;
      }
      replies.standby_session_ids.insert(reply.standby_session_ids.begin(), reply.standby_session_ids.end());
    } catch (const std::exception& error) {
      if (!may_be_running(error) && !fleet_.has_member(member.addresses.gateway_id)) {
        document = Json(Json::value_t::discarded);
        return;
      }
      const std::scoped_lock lock(entry_mutex);
      replies.errors[member.addresses.gateway_id] = error.what();
      document = {{"gateway_id", member.addresses.gateway_id}, {"state", "unreachable"}, {"error", error.what()}};
    }
  });
  std::erase_if(replies.documents, std::mem_fn(&Json::is_discarded));
  return replies;
}

Json StatusService::get_session_report(const HttpRequest& request) const {
  const SessionId session_id = parse_parameter("the session id", request.path_parameter);
  std::chrono::minutes duration = kDefaultHistory;
  if (request.query.contains("minutes")) {
    duration = std::chrono::minutes(parse_parameter("minutes", request.query.at("minutes"), 0, kMaxHistory.count()));
  }
  const Timestamp deadline = get_monotonic_time() + kActivationTimeout;
  FleetReplies replies = call_all_members({GatewayOperation::get_session, session_id});
  while (replies.standby_session_ids.contains(session_id) && !replies.active_session_ids.contains(session_id) &&
         replies.errors.empty() && get_monotonic_time() < deadline) {
    replies = call_all_members({GatewayOperation::get_session, session_id});
  }
  const SessionHistory history = ledger_.read_session_history(session_id, get_wall_time() - duration, replies.errors);
  std::vector<Json> connections;
  std::vector<Json> observer_lists;
  for (const Json& document : replies.documents) {
    connections.push_back(document.contains("error") ? document : document.at("connection"));
    if (document.contains("observers")) observer_lists.push_back(document.at("observers"));
  }
  Json report = describe_session(session_id, connections, history.minutes);
  report["observers"] = merge_session_lists(observer_lists).at("sessions");
  if (!history.gaps.empty()) report["history_warning"] = describe_gaps(history.gaps);
  return report;
}

}  // namespace vuora
