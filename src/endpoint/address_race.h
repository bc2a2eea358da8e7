#pragma once

#include <optional>
#include <set>

#include "platform/io/host_resolver.h"

namespace vuora {

/// Decides when a connection attempt starts for each address of one host, as in RFC 8305 ("Happy Eyeballs").
class AddressRace {
 public:
  /// Returns the address to try now, if one is due. No address is returned twice.
  [[nodiscard]] std::optional<SocketAddress> poll_address(const ResolvedHost& host, Timestamp now) {
    const std::optional<SocketAddress> address = find_untried_address(host);
    if (!address) return std::nullopt;
    resolution_deadline_ = std::min(resolution_deadline_, now + kResolutionDelay);
    if (now < next_attempt_time_ || (host.is_preferred_pending && now < resolution_deadline_)) return std::nullopt;
    next_attempt_time_ = now + kConnectionAttemptDelay;
    tried_addresses_.insert(*address);
    return address;
  }

  /// Makes the next attempt due at once.
  void record_failure() { next_attempt_time_ = {}; }

  [[nodiscard]] bool is_exhausted(const ResolvedHost& host) const {
    return !host.is_pending && !find_untried_address(host);
  }
  [[nodiscard]] std::size_t get_attempt_count() const { return tried_addresses_.size(); }

 private:
  // The values that the RFC recommends.
  static constexpr Duration kResolutionDelay = 50ms;
  static constexpr Duration kConnectionAttemptDelay = 250ms;

  [[nodiscard]] std::optional<SocketAddress> find_untried_address(const ResolvedHost& host) const {
    for (const SocketAddress& address : host.addresses) {
      if (!tried_addresses_.contains(address)) return address;
    }
    return std::nullopt;
  }

  std::set<SocketAddress> tried_addresses_;
  Timestamp resolution_deadline_ = kNever;
  Timestamp next_attempt_time_;
};

}  // namespace vuora
