#include "gateway/archive/postgres_hosts.h"

#include <algorithm>
#include <boost/algorithm/string/split.hpp>

#include "platform/io/address.h"
#include "platform/io/blocking_resolver.h"

namespace vuora {
namespace {

constexpr Duration kPrimaryLookupTimeout = 100ms;

std::string apply_default_port(const std::string& port) { return port.empty() ? "5432" : port; }

/// Returns a host for each known address of `host`, or else `host` itself.
std::vector<PostgresHost> expand_host(const PostgresHost& host) {
  std::vector<PostgresHost> hosts;
  for (const SocketAddress& address : wait_for_addresses(host.name, kPrimaryLookupTimeout).addresses) {
    hosts.push_back({host.name, split_address(format_address(address)).host, host.port});
  }
  return hosts.empty() ? std::vector{host} : hosts;
}

}  // namespace

std::vector<std::string> split_host_list(const std::string& list) {
  std::vector<std::string> items;
  boost::split(items, list, [](char character) { return character == ','; });
  return items;
}

PostgresSettings convert_postgres_options(PQconninfoOption* options) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> owner(options, PQconninfoFree);
  PostgresSettings settings;
  for (const PQconninfoOption* option = options; option != nullptr && option->keyword != nullptr; ++option) {
    if (option->val != nullptr) settings[option->keyword] = option->val;
  }
  return settings;
}

bool PostgresHost::matches_server(const PostgresHost& server) const {
  return port == server.port && (address.empty() ? name == server.name : address == server.address);
}

std::vector<PostgresHost> list_configured_hosts(PGconn* connection) {
  PostgresSettings settings = convert_postgres_options(PQconninfo(connection));
  std::vector<std::string> names = split_host_list(settings["host"]);
  std::vector<std::string> addresses = split_host_list(settings["hostaddr"]);
  const std::vector<std::string> ports = split_host_list(settings["port"]);
  std::vector<PostgresHost> hosts(std::max(names.size(), addresses.size()));
  names.resize(hosts.size());
  addresses.resize(hosts.size());
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    hosts[index] = {names[index], addresses[index], apply_default_port(ports[index % ports.size()])};
  }
  return hosts;
}

PostgresHost get_connected_host(const PGconn* connection) {
  return {PQhost(connection), PQhostaddr(connection), apply_default_port(PQport(connection))};
}

void set_hosts(PostgresSettings& settings, const std::vector<PostgresHost>& hosts) {
  if (hosts.empty()) return;
  const auto join_values = [&](std::string PostgresHost::* field) {
    std::string list;
    for (const PostgresHost& host : hosts) list += ',' + host.*field;
    return list.substr(1);
  };
  settings["host"] = join_values(&PostgresHost::name);
  settings["hostaddr"] = join_values(&PostgresHost::address);
  settings["port"] = join_values(&PostgresHost::port);
}

std::vector<PostgresHost> PostgresHostCache::order_hosts(const std::string& uri) {
  std::unique_lock lock(mutex_);
  const Entry entry = entries_[uri];
  lock.unlock();
  const auto is_primary = [&](const PostgresHost& host) { return host.matches_server(entry.primary); };
  std::vector<PostgresHost> hosts;
  for (const PostgresHost& host : entry.hosts) {
    // A Unix socket has no address, and an IPv6 literal would lose its zone.
    const bool needs_lookup = is_primary(host) && host.address.empty() && !entry.primary.address.empty() &&
                              host.name.find(':') == std::string::npos;
    std::ranges::copy(needs_lookup ? expand_host(host) : std::vector{host}, std::back_inserter(hosts));
  }
  std::ranges::stable_partition(hosts, is_primary);
  return hosts;
}

void PostgresHostCache::record_primary(const std::string& uri, std::vector<PostgresHost> configured_hosts,
                                       PostgresHost primary) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[uri];
  entry.primary = std::move(primary);
  if (!configured_hosts.empty()) entry.hosts = std::move(configured_hosts);
}

void PostgresHostCache::erase_primary(const std::string& uri) {
  const std::scoped_lock lock(mutex_);
  entries_.erase(uri);
}

}  // namespace vuora
