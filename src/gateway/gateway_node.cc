#include "gateway/gateway_node.h"

#include "io/address.h"

namespace vuora {
namespace {

LedgerServiceConfig create_ledger_config(const GatewayConfig& config) {
  LedgerServiceConfig ledger{.gateway_id = config.core.gateway_id,
                             .slot_count = config.core.get_max_connections(),
                             .data_directory = config.data_directory,
                             .archive = config.archive,
                             .log_retention = std::chrono::days{config.log_retention_days}};
  if (config.archive_retention_days > 0) ledger.archive_retention = std::chrono::days{config.archive_retention_days};
  return ledger;
}

DataPlaneConfig create_data_plane_config(const GatewayConfig& config, const TracerFactory& create_tracer) {
  GatewayCoreConfig core = config.core;
  if (core.shard_count == 0) core.shard_count = choose_shard_count(core.scheduler.uplink_rate);
  return {.core = core,
          .desktop_bind_address = resolve_address(config.desktop.bind_address),
          .client_bind_address = resolve_address(config.client.bind_address),
          .create_tracer = create_tracer};
}

}  // namespace

GatewayNode::GatewayNode(GatewayConfig config, const TracerFactory& create_tracer)
    : config_(std::move(config)),
      policy_(config_.key_file),
      ledger_(create_ledger_config(config_)),
      data_plane_(create_data_plane_config(config_, create_tracer), policy_, ledger_.get_sink()) {
  std::vector<GatewayAddresses> gateways;
  for (const FleetMember& member : config_.gateways) gateways.push_back(member.addresses);
  data_plane_.get_core().set_membership(std::move(gateways));
  const auto get_readiness = [this](const HttpRequest&) {
    return HttpResponse{is_draining_ ? kHttpUnavailable : kHttpOk, is_draining_ ? "draining\n" : "ready\n",
                        "text/plain"};
  };
  admin_server_.emplace(config_.admin, HttpRoutes{{"GET /readyz", {get_readiness, true}}});
}

void GatewayNode::start_drain() {
  is_draining_ = true;
  data_plane_.get_core().start_drain();
}

bool GatewayNode::has_drain_destination() const { return config_.gateways.size() > 1; }

}  // namespace vuora
