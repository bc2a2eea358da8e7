#pragma once

#include <random>
#include <span>

#include "core/protocol/rendezvous.h"
#include "core/session/endpoint/common/endpoint_observer.h"

namespace vuora {

/// The gateways that one end knows, in the session's order of preference and followed by the seed addresses, with the
/// back-off of each.
class GatewayRanking {
 public:
  struct Entry {
    DialTarget target;
    std::string zone;
    bool is_member = false;                  // As far as the end knows. Seed addresses and former members are not.
    std::size_t rank = kRankedGatewayCount;  // In the newest list, if that has it.
    std::uint64_t list_number = 0;           // Of the last list or referral that had this gateway.
    std::uint32_t failure_count = 0;
    std::uint32_t consecutive_failure_count = 0;  // Since its last echo.
    Timestamp retry_time = Timestamp::min();
    /// Replaces `retry_time` while the end can do without this gateway.
    Timestamp relaxed_retry_time = Timestamp::min();
    std::optional<Timestamp> invited_time;    // When the gateway, which was busy, expects the next dial.
    Timestamp reset_time = Timestamp::min();  // When its host last reset or refused a connection.
    Timestamp referral_time = Timestamp::min();
    Timestamp rejection_time = Timestamp::min();
    Timestamp dial_time = Timestamp::min();
  };

  GatewayRanking(const EndpointConfig& config, Role role);

  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }
  [[nodiscard]] std::span<Entry> get_entries() { return entries_; }
  [[nodiscard]] Entry* find_entry(const DialTarget& target);
  /// Counts the former members too, because a fleet's list is short while it recovers from a fault.
  [[nodiscard]] std::size_t get_known_count() const { return known_count_; }

  /// Replaces the ranking with that of `gateways`. An empty list is ignored.
  void set_gateways(std::span<const GatewayAddresses> gateways, Timestamp now);
  /// Adds `gateways` if they are unknown, and ends their back-off.
  void add_referral(std::span<const GatewayAddresses> gateways, Timestamp now);
  /// Ranks `gateway_id` ahead of the hash order.
  void set_preferred_gateway(std::optional<GatewayId> gateway_id);
  [[nodiscard]] std::optional<GatewayId> get_preferred_gateway() const { return preferred_gateway_; }

  /// Delays the next dial of `target`, exponentially and with jitter, counted from the failed connection's `dial_time`.
  /// A seed address also moves behind the other seeds.
  void record_failure(const DialTarget& target, Timestamp dial_time);
  /// Clears the failures of `target`, which may be dialled again from `retry_time`.
  void clear_failures(const DialTarget& target, Timestamp retry_time);
  /// Permits an immediate dial of every gateway that has named no time itself.
  void cancel_backoff();
  [[nodiscard]] bool is_backing_off(const DialTarget& target, Timestamp now) const;

 private:
  Entry& add_member(const GatewayAddresses& gateway);
  /// Also removes the surplus of unranked gateways.
  void sort_entries();
  /// Returns from 0 to `duration`.
  [[nodiscard]] Duration draw_jitter(Duration duration);

  SessionId session_id_;
  std::optional<std::uint32_t> preferred_zone_hash_;
  Role role_;
  std::optional<GatewayId> preferred_gateway_;
  std::vector<Entry> entries_;
  std::size_t known_count_ = 0;
  std::uint64_t list_count_ = 0;
  std::minstd_rand jitter_generator_;
};

}  // namespace vuora
