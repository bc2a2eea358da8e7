#include "platform/io/host_resolver.h"

#include "platform/io/address.h"
#include "platform/io/os.h"

namespace vuora {
namespace {

constexpr Duration kMinQueryRetryInterval = 100ms;
/// Also the least time between two refreshes of a known host.
constexpr Duration kMaxQueryRetryInterval = 1s;
/// With kMaxQueryRetryInterval, this many span the 10 s after which the system's resolver gives up.
constexpr int kMaxPendingQueryCount = 12;
/// Allows for one lost query.
constexpr int kMaxRefreshQueryCount = 2;
/// After a host's first address, the other IP version is pending for at most this long. Some networks drop all AAAA
/// queries.
constexpr Duration kSecondAnswerTimeout = 1s;

}  // namespace

/// The state of one IP version of one host.
struct HostResolver::Query {
  IpVersion ip_version = IpVersion::v4;
  std::vector<SocketAddress> addresses;
  std::optional<Timestamp> start_time;
  Duration retry_interval{};
  int running_count = 0;
  bool is_answered = false;

  [[nodiscard]] bool is_due(bool is_pending, Timestamp now) const {
    if (running_count >= (is_pending ? kMaxPendingQueryCount : kMaxRefreshQueryCount)) return false;
    return !start_time || now - *start_time >= (is_answered ? kMaxQueryRetryInterval : retry_interval);
  }
};

struct HostResolver::Host {
  explicit Host(std::string host_name) : name(std::move(host_name)) {}

  [[nodiscard]] bool is_pending(const Query& query, Timestamp now) const {
    return !query.is_answered && query.addresses.empty() && now < pending_deadline;
  }

  const std::string name;
  std::mutex mutex;  // Guards the members below.
  Query ipv4{.ip_version = IpVersion::v4};
  Query ipv6{.ip_version = IpVersion::v6};
  Timestamp pending_deadline = kNever;
};

ResolvedHost HostResolver::poll_addresses(const std::string& host, Timestamp now) {
  if (const std::optional<SocketAddress> address = parse_numeric_address({.host = host})) return {{*address}};
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Host>& entry = hosts_[host];
  if (!entry) entry = std::make_shared<Host>(host);
  const std::scoped_lock host_lock(entry->mutex);
  Query& preferred = preferred_version_ == IpVersion::v4 ? entry->ipv4 : entry->ipv6;
  Query& other = preferred_version_ == IpVersion::v4 ? entry->ipv6 : entry->ipv4;
  for (Query* query : {&preferred, &other}) {
    if (query->is_due(entry->is_pending(*query, now), now)) start_query(entry, *query, now);
  }
  ResolvedHost result{.is_pending = entry->is_pending(preferred, now) || entry->is_pending(other, now),
                      .is_preferred_pending = entry->is_pending(preferred, now)};
  for (std::size_t index = 0; index < std::max(preferred.addresses.size(), other.addresses.size()); ++index) {
    for (const Query* query : {&preferred, &other}) {
      if (index < query->addresses.size()) result.addresses.push_back(query->addresses[index]);
    }
  }
  if (!result.addresses.empty())
    entry->pending_deadline = std::min(entry->pending_deadline, now + kSecondAnswerTimeout);
  return result;
}

void HostResolver::set_preferred_version(IpVersion ip_version) {
  const std::scoped_lock lock(mutex_);
  preferred_version_ = ip_version;
}

void HostResolver::start_query(const std::shared_ptr<Host>& host, Query& query, Timestamp now) const {
  const Duration interval = std::exchange(query.is_answered, false) ? 0s : 2 * query.retry_interval;
  query.retry_interval = std::clamp(interval, kMinQueryRetryInterval, kMaxQueryRetryInterval);
  query.start_time = now;
  try {
    start_detached_thread([look_up = look_up_, host, &query] {
      std::vector<SocketAddress> addresses = look_up(host->name, query.ip_version);
      const std::scoped_lock lock(host->mutex);
      --query.running_count;
      query.is_answered = true;
      if (!addresses.empty()) query.addresses = std::move(addresses);
    });
    ++query.running_count;
  } catch (const std::system_error&) {
    query.is_answered = true;  // No thread is available, which counts as a failed query.
  }
}

std::shared_ptr<HostResolver> get_system_resolver() {
  static const auto resolver = std::make_shared<HostResolver>(look_up_addresses);
  return resolver;
}

}  // namespace vuora
