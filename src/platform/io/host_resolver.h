#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "core/base/socket_address.h"

namespace vuora {

/// What is known of one host's addresses so far.
struct ResolvedHost {
  /// In the order in which to try them: the IP versions alternate, starting with the preferred one. The ports are 0.
  std::vector<SocketAddress> addresses;
  bool is_pending = false;            // More addresses may follow soon.
  bool is_preferred_pending = false;  // Those would have the preferred IP version.
};

/// A thread-safe cache of host names that never blocks.
///
/// Each IP version is queried separately, and a query that is unanswered is repeated in parallel, because the system's
/// resolver waits 5 s for a lost one. Known addresses are returned at once and refreshed in the background. They stay
/// until an answer replaces them, which is safe because the handshake authenticates the gateway.
class HostResolver {
 public:
  /// Runs on a thread of its own, which may outlive the resolver. Returns no address on failure.
  using LookupFunction = std::function<std::vector<SocketAddress>(const std::string& host, IpVersion ip_version)>;

  explicit HostResolver(LookupFunction look_up) : look_up_(std::move(look_up)) {}

  /// Starts the queries that are due, so call it repeatedly while the result is pending.
  [[nodiscard]] ResolvedHost poll_addresses(const std::string& host, Timestamp now);
  /// Call with the IP version that has won a race. The initial preference is IPv6.
  void set_preferred_version(IpVersion ip_version);

 private:
  struct Query;
  struct Host;

  void start_query(const std::shared_ptr<Host>& host, Query& query, Timestamp now) const;

  LookupFunction look_up_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Host>> hosts_;
  IpVersion preferred_version_ = IpVersion::v6;
};

/// Returns the resolver that the process shares. It calls getaddrinfo.
[[nodiscard]] std::shared_ptr<HostResolver> get_system_resolver();

}  // namespace vuora
