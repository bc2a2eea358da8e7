#pragma once

#include <map>

#include "core/session/gateway/gateway_core_config.h"
#include "core/session/gateway/gateway_limits.h"
#include "gateway/admin/admin_client.h"
#include "gateway/directory/etcd_config.h"
#include "gateway/directory/fleet_member.h"
#include "gateway/webtransport/browser_transport.h"
#include "platform/http/http_server.h"
#include "platform/http/server_certificate.h"

namespace vuora {

VUORA_ENUM(LogLevel, debug, info, warning, error);
VUORA_ENUM(LogFormat, json, text);

struct ListenerConfig {
  std::string bind_address;
  std::string advertised_address;  // Empty selects `bind_address`.

  [[nodiscard]] const std::string& get_advertised_address() const {
    return advertised_address.empty() ? bind_address : advertised_address;
  }
};

/// The settings of a gateway. `declare_settings` in gateway_config.cc describes each one.
struct GatewayConfig {
  GatewayCoreConfig core{.shard_count = 0, .handshake_budget = {.core_count = 0}};
  double uplink_mbps = core.scheduler.uplink_rate.to_mbps();
  std::filesystem::path data_directory;
  std::filesystem::path key_file;

  ListenerConfig desktop{"127.0.0.1:7400"};
  ListenerConfig client{"127.0.0.1:7401"};
  ListenerConfig peer{"127.0.0.1:7402"};
  HttpServerConfig admin{"127.0.0.1:7403"};
  std::string metrics_bind_address;
  int dscp = 0;
  CertificateFiles browser_certificate;
  BrowserTransport browser_transport = BrowserTransport::webtransport;

  std::vector<FleetMember> gateways;
  EtcdConfig etcd;

  std::string archive;
  int log_retention_days = 30;
  int archive_retention_days = 0;

  double drain_timeout_s = to_seconds(kDefaultDrainTimeout);
  LogLevel log_level = LogLevel::info;
  LogFormat log_format = LogFormat::json;

  [[nodiscard]] FleetMember get_local_member() const;

  /// Returns `admin.token_file`, or else the file in `data_directory` that the gateway generates.
  [[nodiscard]] std::filesystem::path get_admin_token_file() const {
    return admin.token_file.empty() && !data_directory.empty() ? data_directory / "admin.token" : admin.token_file;
  }
};

struct SettingHelp {
  std::string flag;  // Such as --uplink-mbps.
  std::string description;
  std::string default_text;
};

[[nodiscard]] std::vector<SettingHelp> list_gateway_settings();

struct GatewayConfigSources {
  /// Empty selects $VUORA_CONFIG, or else /etc/vuora/gateway.toml if it exists.
  std::filesystem::path config_file;
  std::map<std::string, std::string> flag_values;  // By SettingHelp::flag.
};

/// Applies the file, then the VUORA_* environment variables, then the flags. Throws InputError for an unknown key or
/// a value that is out of range.
[[nodiscard]] GatewayConfig load_gateway_config(const GatewayConfigSources& sources);

/// Throws InputError if a required setting is missing, or if settings conflict or would expose a secret.
void validate_gateway_config(const GatewayConfig& config);

/// Throws InputError if a key, token, password or certificate file is unreadable or invalid.
void validate_gateway_files(const GatewayConfig& config);

/// If `client.url` is empty, fills the empty members from the local gateway's configuration.
[[nodiscard]] AdminClientConfig apply_admin_defaults(AdminClientConfig client,
                                                     const std::filesystem::path& config_file);

}  // namespace vuora
