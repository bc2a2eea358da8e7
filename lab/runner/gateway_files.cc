#include "lab/runner/gateway_files.h"

#include <toml++/toml.h>

#include <sstream>

#include "gateway/data_plane/data_plane.h"
#include "platform/io/address.h"
#include "platform/text/text_file.h"

namespace vuora {
namespace {

toml::array list_members(const ClusterSettings& cluster, const AddressPlan& plan) {
  toml::array members;
  for (const GatewayAddresses& member : plan.run.gateways) {
    members.push_back(toml::table{{"id", member.gateway_id},
                                  {"zone", cluster.get_zone_name(member.gateway_id)},
                                  {"desktop_address", member.desktop_address},
                                  {"client_address", member.client_address},
                                  {"peer_address", plan.control_addresses[member.gateway_id].peer_address}});
  }
  return members;
}

}  // namespace

void write_gateway_config(const std::filesystem::path& run_directory, const ClusterSettings& cluster,
                          const AddressPlan& plan, const ServiceAddresses& services, GatewayId gateway) {
  const NodeId node{ProcessRole::gateway, gateway};
  const GatewayRoute& route = plan.run.relay.gateways[gateway];
  const ControlAddresses& control = plan.control_addresses[gateway];
  toml::table config{
      {"gateway_id", gateway},
      {"zone", cluster.get_zone_name(gateway)},
      {"data_directory", get_node_path(run_directory, node).string()},
      {"key_file", get_key_path(run_directory).string()},
      {"archive", services.archive},
      {"desktop_bind", format_address(route.ports[Role::desktop].gateway_address)},
      {"desktop_advertise", plan.run.gateways[gateway].desktop_address},
      {"client_bind", format_address(route.ports[Role::client].gateway_address)},
      {"client_advertise", plan.run.gateways[gateway].client_address},
      {"peer_bind", format_address(control.peer_bind_address)},
      {"peer_advertise", control.peer_address},
      {"admin_bind", format_address(control.admin_bind_address)},
      {"uplink_mbps", cluster.scheduler.uplink_rate.to_mbps()},
      {"max_sessions", static_cast<std::int64_t>(cluster.max_sessions)},
      {"thread_count", static_cast<std::int64_t>(cluster.thread_count.value_or(std::min(
                           cluster.gateway_core_count.value_or(SIZE_MAX),
                           choose_shard_count(cluster.scheduler.uplink_rate,
                                              std::min(cluster.max_sessions, plan.run.relay.session_hosts.size())))))},
      {"scheduler", get_enum_name(cluster.scheduler.kind)},
      {"debt_policy", get_enum_name(cluster.scheduler.debt_policy)},
      {"estimator", get_enum_name(cluster.transport.estimator)},
      {"repair", get_enum_name(cluster.transport.repair)},
  };
  if (services.etcd_urls.empty()) {
    config.insert("gateways", list_members(cluster, plan));
  } else {
    toml::array endpoints;
    endpoints.insert(endpoints.cend(), services.etcd_urls.begin(), services.etcd_urls.end());
    config.insert("etcd_endpoints", std::move(endpoints));
  }
  std::ostringstream text;
  text << config << '\n';
  write_text_file(get_node_path(run_directory, node, ".toml"), text.str());
}

}  // namespace vuora
