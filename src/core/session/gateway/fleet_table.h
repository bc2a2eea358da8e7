#pragma once

#include <atomic>
#include <mutex>

#include "core/protocol/gateway_load.h"
#include "core/protocol/token.h"
#include "core/session/gateway/count_balancer.h"

namespace vuora {

/// What a gateway knows of the fleet, and the part of it that each session learns. No message grows with the fleet, and
/// no change of a load sends one. Thread-safe.
class FleetTable {
 public:
  explicit FleetTable(GatewayId own_id) : own_id_(own_id) {}

  /// An empty list is ignored.
  void set_entries(std::vector<FleetEntry> entries);
  /// Changes with the members and their addresses and zones. It is 0 before the first list.
  [[nodiscard]] std::uint64_t get_member_version() const { return member_version_; }
  [[nodiscard]] FleetCounts get_counts() const;

  [[nodiscard]] Membership create_membership(const TokenClaims& claims) const;
  /// Returns the session's first choices of primary and standby, unless this gateway is one of them.
  [[nodiscard]] std::vector<GatewayAddresses> find_redirect(const TokenClaims& claims) const;
  [[nodiscard]] Referral find_addresses(const AddressRequest& request) const;
  /// Draws gateways in proportion to their room, at a rate in proportion to the fleet's. So one free slot does not
  /// attract every waiting session.
  [[nodiscard]] Referral refer_session(const TokenClaims& claims, const ReferralRequest& request, Timestamp now);

 private:
  [[nodiscard]] GatewayAddresses get_addresses(std::size_t index, Role role) const;
  /// Returns the weight of a gateway in a draw for `need`, which is 0 if it does not qualify.
  [[nodiscard]] double compute_room(std::size_t index, ReferralNeed need) const;
  [[nodiscard]] bool acquire_referral(Timestamp now);

  GatewayId own_id_;
  std::atomic<std::uint64_t> member_version_ = 0;

  mutable std::mutex mutex_;                       // Guards the members below.
  std::vector<GatewayAddresses> gateways_;         // By increasing id.
  std::vector<std::optional<GatewayLoad>> loads_;  // In the same order.
  FleetCounts counts_;
  bool has_peer_load_ = false;
  double referral_rate_ = 1;  // In each second.
  double referral_credit_ = 0;
  std::optional<Timestamp> referral_time_;
  std::uint64_t draw_count_ = 0;
};

}  // namespace vuora
