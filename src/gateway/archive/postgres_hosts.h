#pragma once

#include <libpq-fe.h>

#include <map>
#include <mutex>
#include <string>
#include <vector>

namespace vuora {

using PostgresSettings = std::map<std::string, std::string>;

/// Returns the values by keyword, and frees `options`.
[[nodiscard]] PostgresSettings convert_postgres_options(PQconninfoOption* options);

/// Values of libpq's `host`, `hostaddr` and `port`. libpq ignores an empty one.
struct PostgresHost {
  std::string name;
  std::string address;
  std::string port;
};

/// Remembers which server of each URI is the primary. libpq tries the servers in order, and waits `connect_timeout` for
/// each silent one. Thread-safe.
class PostgresHostCache {
 public:
  /// Returns comma-separated lists of all hosts of `uri`, with the primary first, or empty ones if the primary is
  /// unknown. May block on DNS.
  [[nodiscard]] PostgresHost order_hosts(const std::string& uri);
  /// `ordered_hosts` is the result of order_hosts that `connection` used. It may have failed.
  void record_connection(const std::string& uri, const PostgresHost& ordered_hosts, PGconn* connection);

 private:
  struct Entry {
    std::vector<PostgresHost> hosts;  // In the configured order.
    PostgresHost primary;
  };

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace vuora
