#pragma once

#include "gateway/admin/ledger_routes.h"
#include "gateway/admin/status_report.h"
#include "gateway/peers/fleet.h"
#include "platform/http/http_server.h"

namespace vuora {

/// The local gateway as the status routes see it. Every method is thread-safe.
class ManagedGateway {
 public:
  virtual ~ManagedGateway() = default;

  [[nodiscard]] virtual GatewaySnapshot take_snapshot() = 0;
  /// Returns the members of the policy log, of whose addresses only `peer_address` is set.
  [[nodiscard]] virtual std::vector<FleetMember> list_policy_members() = 0;
  virtual void start_drain() = 0;
  [[nodiscard]] virtual bool is_draining() const = 0;
};

/// The operator's part of the admin API: health, metrics, status and drain. It forwards a request for another gateway
/// over the peer port, so one admin address serves the whole fleet. Thread-safe.
class StatusService {
 public:
  StatusService(ManagedGateway& gateway, Fleet& fleet, const PolicyStore& policy, LedgerRoutes& ledger)
      : gateway_(gateway), fleet_(fleet), policy_(policy), ledger_(ledger) {}

  // The routes refer to this object.
  [[nodiscard]] HttpRoutes create_monitoring_routes(bool are_metrics_public) const;
  [[nodiscard]] HttpRoutes create_status_routes() const;

  [[nodiscard]] PeerReply handle_request(const GatewayRequest& request) const;

 private:
  struct FleetReplies {
    std::vector<Json> documents;              // Each member's reply, or its `gateway_id` and an `error`.
    std::map<GatewayId, std::string> errors;  // Of the unreachable members.
    std::set<SessionId> active_session_ids;
    std::set<SessionId> standby_session_ids;
    std::size_t duplicate_session_count = 0;  // The primaries beyond the first of each session.
  };

  [[nodiscard]] Json list_fleet_sessions(const GatewayRequest& request) const;
  /// Includes those that have left the fleet list without retiring, which may be cut off and still serve sessions.
  [[nodiscard]] std::vector<FleetMember> list_possible_gateways() const;
  [[nodiscard]] PeerReply call_member(const FleetMember& member, const GatewayRequest& request) const;
  [[nodiscard]] Json call_selected_gateway(GatewayOperation operation, const HttpRequest& request) const;
  [[nodiscard]] FleetReplies call_all_members(const GatewayRequest& request) const;
  [[nodiscard]] Json get_session_report(const HttpRequest& request) const;

  ManagedGateway& gateway_;
  Fleet& fleet_;
  const PolicyStore& policy_;
  LedgerRoutes& ledger_;
};

}  // namespace vuora
