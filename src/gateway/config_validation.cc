#include <fmt/core.h>

#include "core/base/error.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/sql_archive.h"
#include "gateway/directory/etcd_client.h"
#include "gateway/gateway_config.h"
#include "platform/http/http_client.h"
#include "platform/io/address.h"
#include "platform/io/key_file.h"
#include "platform/text/quote_text.h"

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

/// A host name is not resolved, because it may resolve differently on other hosts.
bool is_loopback_literal(const std::string& text) {
  const HostAndPort address = split_address(text);
  const std::optional<SocketAddress> numeric = parse_numeric_address(address);
  return numeric ? is_loopback_address(*numeric) : address.host == "localhost";
}

/// Returns whether a listener on `address` takes the connections to `other`. An IPv6 wildcard includes IPv4.
bool covers_address(const SocketAddress& address, const SocketAddress& other) {
  const bool is_wildcard =
      address.ip == SocketAddress{}.ip && (address.ip_version == IpVersion::v6 || other.ip_version == IpVersion::v4);
  return address == other || (is_wildcard && address.port == other.port);
}

void validate_bind_addresses(const GatewayConfig& config) {
  std::map<std::string, std::string> texts{{"desktop_bind", config.desktop.bind_address},
                                           {"client_bind", config.client.bind_address},
                                           {"peer_bind", config.peer.bind_address},
                                           {"admin_bind", config.admin.bind_address}};
  if (!config.metrics_bind_address.empty()) texts["metrics_bind"] = config.metrics_bind_address;
  std::map<std::string, SocketAddress> addresses;
  for (const auto& setting : texts) {
    validate_setting(setting.first, [&] {
      const SocketAddress address = resolve_address(setting.second);
      require_condition(address.port != 0, "must have a port from 1 to 65535, got " + setting.second);
      for (const auto& [other_key, other] : addresses) {
        require_condition(!covers_address(address, other) && !covers_address(other, address),
                          fmt::format("{} is also used by {}", setting.second, other_key));
      }
      addresses[setting.first] = address;
    });
  }
}

/// Requires that `path`, or else its nearest ancestor that exists, is a directory.
void require_directory_path(std::string_view key, std::filesystem::path path) {
  std::error_code ignored_error;
  while (path.has_relative_path() && !exists(path, ignored_error)) path = path.parent_path();
  require_condition(is_directory(path), fmt::format("{}: {} is not a directory", key, path.string()));
}

void validate_storage_paths(const GatewayConfig& config) {
  const std::filesystem::path data_directory = resolve_storage_path(config.data_directory);
  require_directory_path("data_directory", data_directory);
  if (is_postgres_uri(config.archive)) return;
  const std::filesystem::path archive = resolve_storage_path(config.archive);
  require_condition(!config.archive.ends_with('/'), "archive must name a file, got " + config.archive);
  require_condition(
      *archive.lexically_relative(data_directory).begin() == "..",
      fmt::format(
          "archive must be outside data_directory, because each restores the other; stop the gateway and move {}",
          config.archive));
}

void validate_zone(const std::string& key, const std::string& zone) {
  require_condition(is_valid_zone(zone),
                    fmt::format("{} must have at most {} letters, digits, hyphens, underscores and periods, got {}",
                                key, kMaxZoneSize, quote_text(zone)));
}

void validate_fleet(const GatewayConfig& config) {
  validate_zone("zone", config.core.zone);
  for (const FleetMember& member : config.gateways) {
    const std::string suffix = fmt::format(" of gateway {}", member.addresses.gateway_id);
    validate_advertised_address("desktop_address" + suffix, member.addresses.desktop_address);
    validate_advertised_address("client_address" + suffix, member.addresses.client_address);
    validate_advertised_address("peer_address" + suffix, member.peer_address);
    require_condition(std::ranges::count(config.gateways, member.peer_address, &FleetMember::peer_address) == 1,
                      fmt::format("peer_address{} must be unique, got {} twice", suffix, member.peer_address));
    validate_zone("zone" + suffix, member.zone);
    const FleetMember local = config.get_local_member();
    require_condition(member.addresses.gateway_id != config.core.gateway_id || member.zone == local.zone,
                      fmt::format("the [[gateways]] entry for gateway_id {} must have this gateway's zone {}, got {}",
                                  config.core.gateway_id, quote_text(local.zone), quote_text(member.zone)));
    require_condition(member.addresses.gateway_id != config.core.gateway_id || member == local,
                      fmt::format("the [[gateways]] entry for gateway_id {} must have this gateway's advertised "
                                  "addresses: desktop {}, client {}, peer {}",
                                  config.core.gateway_id, local.addresses.desktop_address,
                                  local.addresses.client_address, local.peer_address));
  }
  // With etcd, the gateway registers itself.
  require_condition(
      config.gateways.empty() || !config.etcd.endpoints.empty() ||
          std::ranges::count(config.gateways, config.get_local_member()) > 0,
      fmt::format("[[gateways]] must include this gateway, whose gateway_id is {}", config.core.gateway_id));
  require_condition(!is_in_fleet(config) || is_loopback_address(config.desktop.bind_address) ||
                        !is_loopback_address(config.peer.bind_address),
                    fmt::format("peer_bind must not be a loopback address while desktop_bind is {}: gateways on "
                                "other hosts could not deliver revocations",
                                config.desktop.bind_address));
  require_condition(!is_in_fleet(config) || is_loopback_address(config.desktop.bind_address) ||
                        is_loopback_literal(config.desktop.get_advertised_address()) ||
                        !is_loopback_literal(config.peer.get_advertised_address()),
                    fmt::format("peer_advertise must not be a loopback address while desktop_advertise is {}: gateways "
                                "on other hosts would call themselves",
                                config.desktop.get_advertised_address()));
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
  const CertificateFiles& browser = config.browser_certificate;
  require_condition(browser.certificate_file.empty() == browser.private_key_file.empty(),
                    "client_certificate_file and client_private_key_file must be set together");
  validate_admin(config.admin);
  validate_etcd(config.etcd);
  validate_bind_addresses(config);
  validate_storage_paths(config);
}

void validate_gateway_files(const GatewayConfig& config) {
  std::ignore = read_key_file(config.key_file);
  HttpServerConfig admin = config.admin;
  std::error_code ignored_error;
  if (exists(config.get_admin_token_file(), ignored_error)) admin.token_file = config.get_admin_token_file();
  validate_server_files(admin);
  const ServerCertificate browser_certificate(config.browser_certificate);
  const EtcdClient etcd_client(config.etcd);  // Reads its files, and does not connect.
  if (is_postgres_uri(config.archive) || !std::filesystem::exists(config.archive)) return;
  try {
    const SqlArchive archive(config.archive, {});
  } catch (const ArchiveError& error) {
    throw InputError(error.what());
  }
}

}  // namespace vuora
