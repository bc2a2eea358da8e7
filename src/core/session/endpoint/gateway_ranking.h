#pragma once

#include <random>
#include <span>

#include "core/session/endpoint/endpoint_observer.h"

namespace vuora {

/// Returns the rendezvous hash of a session and a gateway. The session prefers the gateway with the highest.
[[nodiscard]] std::uint64_t compute_rendezvous_score(SessionId session_id, GatewayId gateway_id);

/// The fleet in one session's order of preference, followed by the seed addresses, with the back-off of each.
class GatewayRanking {
 public:
  struct Entry {
    DialTarget target;
    std::uint32_t failure_count = 0;
    bool is_member = false;  // In the newest list of the fleet. Seed addresses and former members are not.
    Timestamp retry_time = Timestamp::min();
    std::uint64_t score = 0;
    std::uint64_t list_number = 0;  // Of the last list that had this gateway.
  };

  GatewayRanking(const EndpointConfig& config, Role role);

  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }

  /// Replaces the fleet. An empty list is ignored.
  void set_gateways(std::span<const GatewayAddresses> gateways);
  /// Ranks `gateway_id` ahead of the hash order.
  void set_preferred_gateway(std::optional<GatewayId> gateway_id);
  [[nodiscard]] std::optional<GatewayId> get_preferred_gateway() const { return preferred_gateway_; }

  /// Delays the next dial of `target`, exponentially and with jitter, counted from the failed connection's `dial_time`.
  /// A seed address also moves behind the other seeds.
  void record_failure(const DialTarget& target, Timestamp dial_time);
  /// Clears the failures of `target`, which may be dialled again from `retry_time`.
  void clear_failures(const DialTarget& target, Timestamp retry_time);
  /// Permits an immediate dial of every gateway.
  void cancel_backoff();
  [[nodiscard]] bool is_backing_off(const DialTarget& target, Timestamp now) const;

 private:
  void sort_entries();
  [[nodiscard]] Entry* find_entry(const DialTarget& target);

  SessionId session_id_;
  Role role_;
  std::optional<GatewayId> preferred_gateway_;
  std::vector<Entry> entries_;
  std::uint64_t list_count_ = 0;
  std::minstd_rand jitter_generator_;
};

}  // namespace vuora
