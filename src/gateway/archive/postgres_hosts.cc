#include "gateway/archive/postgres_hosts.h"

#include <algorithm>
#include <boost/algorithm/string/split.hpp>

#include "platform/io/address.h"

namespace vuora {
namespace {

std::vector<std::string> split_host_list(const std::string& list) {
  std::vector<std::string> items;
  boost::split(items, list, [](char character) { return character == ','; });
  return items;
}

/// Returns whether `host.name` has `host.address` and at least one other address.
bool is_one_of_several_addresses(const PostgresHost& host) {
  std::vector<SocketAddress> addresses;
  for (const IpVersion version : {IpVersion::v4, IpVersion::v6}) {
    std::ranges::copy(look_up_addresses(host.name, version), std::back_inserter(addresses));
  }
  const std::optional<SocketAddress> address = parse_numeric_address({host.address});
  return address && addresses.size() > 1 && std::ranges::count(addresses, *address) > 0;
}

}  // namespace

PostgresSettings convert_postgres_options(PQconninfoOption* options) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> owner(options, PQconninfoFree);
  PostgresSettings settings;
  for (const PQconninfoOption* option = options; option != nullptr && option->keyword != nullptr; ++option) {
    if (option->val != nullptr) settings[option->keyword] = option->val;
  }
  return settings;
}

PostgresHost PostgresHostCache::order_hosts(const std::string& uri) {
  std::unique_lock lock(mutex_);
  std::vector<PostgresHost> hosts = entries_[uri].hosts;
  const PostgresHost primary = entries_[uri].primary;
  lock.unlock();
  if (hosts.empty()) return {};
  const auto is_primary = [&](const PostgresHost& host) {
    return host.port == primary.port &&
           (host.address.empty() ? host.name == primary.name : host.address == primary.address);
  };
  std::ranges::stable_partition(hosts, is_primary);
  if (hosts.front().address.empty() && !primary.address.empty() && is_one_of_several_addresses(primary)) {
    hosts.insert(hosts.begin(), primary);
  }
  PostgresHost lists = hosts.front();
  for (const PostgresHost& host : std::span(hosts).subspan(1)) {
    lists = {lists.name + ',' + host.name, lists.address + ',' + host.address, lists.port + ',' + host.port};
  }
  return lists;
}

void PostgresHostCache::record_connection(const std::string& uri, const PostgresHost& ordered_hosts,
                                          PGconn* connection) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[uri];
  if (PQstatus(connection) != CONNECTION_OK) {
    entry = {};  // The hosts of a service file may have changed.
    return;
  }
  PostgresSettings settings = convert_postgres_options(PQconninfo(connection));
  if (settings["target_session_attrs"] != "read-write" && settings["target_session_attrs"] != "primary") return;
  entry.primary = {PQhost(connection), PQhostaddr(connection), PQport(connection)};
  if (!entry.hosts.empty() || !ordered_hosts.name.empty() || !ordered_hosts.address.empty()) return;
  std::vector<std::string> names = split_host_list(settings["host"]);
  std::vector<std::string> addresses = split_host_list(settings["hostaddr"]);
  std::vector<std::string> ports = split_host_list(settings["port"]);
  const std::size_t host_count = std::max(names.size(), addresses.size());
  names.resize(host_count);
  addresses.resize(host_count);
  for (std::size_t index = 0; index < host_count; ++index) {
    entry.hosts.push_back({names[index], addresses[index], ports[index % ports.size()]});
  }
}

}  // namespace vuora
