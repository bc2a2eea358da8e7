#pragma once

#include <libpq-fe.h>

#include <map>
#include <mutex>
#include <string>
#include <vector>

namespace vuora {

using PostgresSettings = std::map<std::string, std::string>;

/// Splits one of libpq's comma-separated lists.
[[nodiscard]] std::vector<std::string> split_host_list(const std::string& list);
/// Returns the values by keyword, and frees `options`.
[[nodiscard]] PostgresSettings convert_postgres_options(PQconninfoOption* options);

/// One element of each of libpq's lists `host`, `hostaddr` and `port`. The name or the address may be empty.
struct PostgresHost {
  std::string name;
  std::string address;
  std::string port;

  /// Returns whether `server`, a result of get_connected_host, is this host.
  [[nodiscard]] bool matches_server(const PostgresHost& server) const;
};

/// Returns the hosts that `connection` was given by its settings, the environment or a service file.
[[nodiscard]] std::vector<PostgresHost> list_configured_hosts(PGconn* connection);
[[nodiscard]] PostgresHost get_connected_host(const PGconn* connection);
/// Leaves `settings` unchanged if `hosts` is empty.
void set_hosts(PostgresSettings& settings, const std::vector<PostgresHost>& hosts);

/// Remembers which server of each URI is the primary. libpq tries the servers in order, and waits `connect_timeout` for
/// each silent one. Thread-safe.
class PostgresHostCache {
 public:
  /// Returns all hosts of `uri` with the primary first, or none if the primary is unknown. The primary's name is
  /// resolved, from a cache if DNS is down.
  [[nodiscard]] std::vector<PostgresHost> order_hosts(const std::string& uri);
  /// An empty `configured_hosts` keeps the recorded ones.
  void record_primary(const std::string& uri, std::vector<PostgresHost> configured_hosts, PostgresHost primary);
  void erase_primary(const std::string& uri);

 private:
  struct Entry {
    std::vector<PostgresHost> hosts;
    PostgresHost primary;
  };

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace vuora
