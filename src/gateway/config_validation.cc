#include <fmt/core.h>

#include "core/base/error.h"
#include "gateway/archive/sql_archive.h"
#include "gateway/directory/etcd_client.h"
#include "gateway/gateway_config.h"
#include "platform/http/http_client.h"
#include "platform/io/address.h"
#include "platform/io/key_file.h"

namespace vuora {
namespace {

void require_condition(bool condition, const std::string& message) {
  if (!condition) throw InputError(message);
}

/// Prefixes the message of an error from `validate_value` with the setting's `key`.
void validate_setting(std::string_view key, const std::function<void()>& validate_value) {
  try {
    validate_value();
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", key, error.what()));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", key, error.what()));
  }
}

void validate_advertised_address(const std::string& key, const std::string& text) {
  validate_setting(key, [&] {
    const HostAndPort address = split_address(text);
    const std::optional<SocketAddress> numeric = parse_numeric_address(address);
    require_condition(address.port != 0 && !(numeric && numeric->ip == SocketAddress{}.ip),
                      fmt::format("must be an address that other hosts can connect to, got {}", text));
  });
}

void validate_listener(const std::string& name, const ListenerConfig& listener) {
  validate_setting(name + "_bind", [&] { std::ignore = resolve_address(listener.bind_address); });
  validate_advertised_address(name + "_advertise", listener.get_advertised_address());
}

bool is_in_fleet(const GatewayConfig& config) { return config.gateways.size() > 1 || !config.etcd.endpoints.empty(); }

void validate_fleet(const GatewayConfig& config) {
  for (const FleetMember& member : config.gateways) {
    const std::string suffix = fmt::format(" of gateway {}", member.addresses.gateway_id);
    validate_advertised_address("desktop_address" + suffix, member.addresses.desktop_address);
    validate_advertised_address("client_address" + suffix, member.addresses.client_address);
    validate_advertised_address("peer_address" + suffix, member.peer_address);
    const FleetMember local = config.get_local_member();
    require_condition(member.addresses.gateway_id != config.core.gateway_id || member == local,
                      fmt::format("the [[gateways]] entry for gateway_id {} must have this gateway's advertised "
                                  "addresses: desktop {}, client {}, peer {}",
                                  config.core.gateway_id, local.addresses.desktop_address,
                                  local.addresses.client_address, local.peer_address));
  }
  require_condition(!is_in_fleet(config) || is_loopback_address(config.desktop.bind_address) ||
                        !is_loopback_address(config.peer.bind_address),
                    fmt::format("peer_bind must not be a loopback address while desktop_bind is {}: gateways on "
                                "other hosts could not deliver revocations",
                                config.desktop.bind_address));
}

void validate_admin(const HttpServerConfig& admin) {
  require_condition(admin.certificate_file.empty() == admin.private_key_file.empty(),
                    "admin_certificate_file and admin_private_key_file must be set together");
  validate_setting("admin_bind", [&] {
    require_condition(
        is_loopback_address(admin.bind_address) || (!admin.token_file.empty() && !admin.certificate_file.empty()),
        admin.bind_address + " is not a loopback address, so it needs admin_token_file and admin_certificate_file");
  });
}

void validate_etcd(const EtcdConfig& etcd) {
  require_condition(etcd.tls.certificate_file.empty() == etcd.tls.private_key_file.empty(),
                    "etcd_certificate_file and etcd_private_key_file must be set together");
  require_condition(etcd.user.empty() == etcd.password_file.empty(),
                    "etcd_user and etcd_password_file must be set together");
  require_condition(etcd.key_prefix.ends_with('/'), "etcd_prefix must end with a slash, got " + etcd.key_prefix);
  for (const std::string& url : etcd.endpoints) {
    validate_setting("etcd_endpoints", [&] { validate_url(url, !etcd.user.empty()); });
  }
}

}  // namespace

void validate_gateway_config(const GatewayConfig& config) {
  require_condition(!config.key_file.empty(), "key_file is required; create one with `vuora key generate FILE`");
  require_condition(!config.data_directory.empty(), "data_directory is required");
  require_condition(!config.archive.empty(), "archive is required: an SQLite file or a postgresql:// URI");
  validate_archive_location(config.archive);
  require_condition(config.archive_retention_days == 0 || config.archive_retention_days >= config.log_retention_days,
                    fmt::format("archive_retention_days must be 0, or at least log_retention_days ({}), because a "
                                "lost log is rebuilt from the archive; got {}",
                                config.log_retention_days, config.archive_retention_days));
  validate_listener("desktop", config.desktop);
  validate_listener("client", config.client);
  validate_listener("peer", config.peer);
  validate_fleet(config);
  validate_admin(config.admin);
  validate_etcd(config.etcd);
  if (config.metrics_bind_address.empty()) return;
  validate_setting("metrics_bind", [&] { std::ignore = resolve_address(config.metrics_bind_address); });
}

void validate_gateway_files(const GatewayConfig& config) {
  std::ignore = read_key_file(config.key_file);
  validate_server_files(config.admin);
  const EtcdClient etcd_client(config.etcd);  // Reads its files, and does not connect.
  if (is_postgres_uri(config.archive) || !std::filesystem::exists(config.archive)) return;
  try {
    const SqlArchive archive(config.archive, {});
  } catch (const ArchiveError& error) {
    throw InputError(error.what());
  }
}

}  // namespace vuora
