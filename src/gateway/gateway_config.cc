#include "gateway/gateway_config.h"

#include <algorithm>
#include <cstdlib>

#include "core/base/error.h"
#include "gateway/setting.h"
#include "platform/io/address.h"
#include "platform/text/quote_text.h"

namespace vuora {
namespace {

constexpr const char* kSystemConfigFile = "/etc/vuora/gateway.toml";
constexpr GatewayId kMaxGatewayId = std::numeric_limits<GatewayId>::max();

struct Setting {
  std::string key;
  SettingBinding binding;
  std::string description;

  [[nodiscard]] std::string get_flag() const {
    std::string flag = "--" + key;
    std::ranges::replace(flag, '_', '-');
    return flag;
  }

  [[nodiscard]] std::string get_environment_variable() const {
    std::string name = "VUORA_" + key;
    std::ranges::transform(name, name.begin(), [](unsigned char letter) { return std::toupper(letter); });
    return name;
  }

  void apply_text(const std::string& source_name, const std::string& text) const {
    if (binding.parse_text(text)) return;
    throw InputError(fmt::format("{} must be {}, got {}", source_name, binding.valid_values, quote_text(text)));
  }
};

std::vector<Setting> declare_settings(GatewayConfig& config) {
  GatewayCoreConfig& core = config.core;
  return {
      {"gateway_id", bind_number(core.gateway_id, 0, kMaxGatewayId), "Identifier, unique in the fleet"},
      {"zone", bind_string(core.zone), "Failure domain, such as an availability zone or a rack"},
      {"data_directory", bind_path(config.data_directory), "Directory of the ledger log and the policy log"},
      {"key_file", bind_path(config.key_file), "Cluster key file, from `vuora key generate`"},
      {"uplink_mbps", bind_number(config.uplink_mbps, 1, 400'000), "Wire rate of the uplink"},
      {"max_sessions", bind_number(core.max_sessions, 1, 100'000), "Limit on active sessions"},
      {"thread_count", bind_number(core.shard_count, 0, kMaxShardCount), "Workers; 0 selects by capacity"},
      {"handshake_core_count", bind_number(core.handshake_budget.core_count, 0, 64),
       "CPU time for handshakes, in cores; 0 selects a quarter of the cores, at most 2"},

      {"desktop_bind", bind_string(config.desktop.bind_address), "TCP and UDP address for desktops"},
      {"desktop_advertise", bind_string(config.desktop.advertised_address), "Address that desktops connect to"},
      {"client_bind", bind_string(config.client.bind_address), "TCP and UDP address for clients"},
      {"client_advertise", bind_string(config.client.advertised_address), "Address that clients connect to"},
      {"dscp", bind_number(config.dscp, 0, 63), "DSCP of the traffic to clients, such as 34 for AF41"},
      {"client_certificate_file", bind_path(config.browser_certificate.certificate_file),
       "PEM certificate chain for browsers on the client port"},
      {"client_private_key_file", bind_path(config.browser_certificate.private_key_file),
       "PEM private key for browsers on the client port"},
      {"browser_transport", bind_enum(config.browser_transport), "What carries the datagrams of browsers"},
      {"peer_bind", bind_string(config.peer.bind_address), "TCP address for other gateways"},
      {"peer_advertise", bind_string(config.peer.advertised_address), "Address that other gateways connect to"},

      {"admin_bind", bind_string(config.admin.bind_address), "HTTP address of the admin API"},
      {"admin_token_file", bind_path(config.admin.token_file),
       "File with the admin API's bearer token; default: a generated admin.token in the data directory"},
      {"admin_certificate_file", bind_path(config.admin.certificate_file), "PEM certificate chain for HTTPS"},
      {"admin_private_key_file", bind_path(config.admin.private_key_file), "PEM private key for HTTPS"},
      // Lets a remote Prometheus scrape with no admin credentials. Off by default, because it shows load figures to
      // the network. Set it when Prometheus runs on another host. See journal/session-control.md.
      {"metrics_bind", bind_string(config.metrics_bind_address), "Extra HTTP address for metrics and health only"},

      {"etcd_endpoints", bind_strings(config.etcd.endpoints), "URLs of the etcd members"},
      {"etcd_prefix", bind_string(config.etcd.key_prefix), "Key prefix of this fleet in etcd"},
      {"etcd_ca_file", bind_path(config.etcd.tls.ca_file), "PEM certificate authority of etcd"},
      {"etcd_certificate_file", bind_path(config.etcd.tls.certificate_file), "PEM client certificate for etcd"},
      {"etcd_private_key_file", bind_path(config.etcd.tls.private_key_file), "PEM client private key for etcd"},
      {"etcd_user", bind_string(config.etcd.user), "etcd user name"},
      {"etcd_password_file", bind_path(config.etcd.password_file), "File with the password of the etcd user"},

      {"archive", bind_archive_location(config.archive), "SQLite file or postgresql:// URI of the ledger archive"},
      {"log_retention_days", bind_number(config.log_retention_days, 1, 36'500), "Retention of the local ledger log"},
      {"archive_retention_days", bind_number(config.archive_retention_days, 0, 36'500),
       "Retention of the archive; 0 deletes nothing"},

      {"drain_timeout_s", bind_number(config.drain_timeout_s, 0, 3'600), "Time limit for moving sessions away"},
      {"log_level", bind_enum(config.log_level), "Lowest level that is logged"},
      {"log_format", bind_enum(config.log_format), "Format of the log on standard error"},

      {"scheduler", bind_enum(core.scheduler.kind), "Scheduler; change it only to measure"},
      {"debt_policy", bind_enum(core.scheduler.debt_policy), "Handling of missed link time; change it only to measure"},
      {"estimator", bind_enum(core.transport.estimator), "Capacity estimator; change it only to measure"},
      {"repair", bind_enum(core.transport.repair), "Loss repair; change it only to measure"},
  };
}

std::filesystem::path find_config_file(const GatewayConfigSources& sources) {
  if (!sources.config_file.empty()) return sources.config_file;
  if (const char* path = std::getenv("VUORA_CONFIG")) return path;
  return std::filesystem::exists(kSystemConfigFile) ? kSystemConfigFile : "";
}

FleetMember read_member(TomlTable& table) {
  FleetMember member;
  member.addresses.gateway_id = static_cast<GatewayId>(table.read_integer("id", 0, kMaxGatewayId).value_or(0));
  member.addresses.desktop_address = table.read_string("desktop_address").value_or("");
  member.addresses.client_address = table.read_string("client_address").value_or("");
  member.peer_address = table.read_string("peer_address").value_or("");
  member.zone = table.read_string("zone").value_or("");
  table.reject_unknown_keys();
  table.require_keys({"id", "desktop_address", "client_address", "peer_address"});
  return member;
}

std::vector<FleetMember> read_static_members(TomlTable& root) {
  std::vector<FleetMember> members;
  for (TomlTable& table : root.read_tables("gateways")) {
    const FleetMember member = read_member(table);
    const GatewayId id = member.addresses.gateway_id;
    if (std::ranges::any_of(members, [&](const FleetMember& other) { return other.addresses.gateway_id == id; })) {
      table.reject_key("id", fmt::format("must be unique, got {} twice", id));
    }
    members.push_back(member);
  }
  return members;
}

}  // namespace

FleetMember GatewayConfig::get_local_member() const {
  return {{core.gateway_id, desktop.get_advertised_address(), client.get_advertised_address()},
          peer.get_advertised_address(),
          core.zone};
}

std::vector<SettingHelp> list_gateway_settings() {
  GatewayConfig defaults;
  std::vector<SettingHelp> settings;
  for (const Setting& setting : declare_settings(defaults)) {
    settings.push_back({setting.get_flag(), setting.description, setting.binding.default_text});
  }
  return settings;
}

GatewayConfig load_gateway_config(const GatewayConfigSources& sources) {
  GatewayConfig config;
  const std::vector<Setting> settings = declare_settings(config);
  if (const std::filesystem::path path = find_config_file(sources); !path.empty()) {
    TomlTable root = TomlTable::parse_file(path);
    for (const Setting& setting : settings) setting.binding.read_key(root, setting.key);
    config.gateways = read_static_members(root);
    root.reject_unknown_keys();
  }
  for (const Setting& setting : settings) {
    const std::string variable_name = setting.get_environment_variable();
    if (const auto flag = sources.flag_values.find(setting.get_flag()); flag != sources.flag_values.end()) {
      setting.apply_text(flag->first, flag->second);
    } else if (const char* text = std::getenv(variable_name.c_str())) {
      setting.apply_text(variable_name, text);
    }
  }
  config.core.scheduler.uplink_rate = WireRate::from_mbps(config.uplink_mbps);
  return config;
}

AdminClientConfig apply_admin_defaults(AdminClientConfig client, const std::filesystem::path& config_file) {
  if (!client.url.empty()) return client;
  const GatewayConfig config = load_gateway_config({config_file});
  const HttpServerConfig& server = config.admin;
  const auto [host, port] = split_address(server.bind_address);
  const bool is_wildcard = host == "0.0.0.0" || host == "::";
  client.url = (server.certificate_file.empty() ? "http://" : "https://") +
               (is_wildcard ? fmt::format("localhost:{}", port) : server.bind_address);
  if (client.token_file.empty()) client.token_file = config.get_admin_token_file();
  client.tls.pinned_certificate_file = server.certificate_file;
  return client;
}

}  // namespace vuora
