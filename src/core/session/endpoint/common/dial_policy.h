#pragma once

#include "core/protocol/heartbeat.h"
#include "core/session/endpoint/common/dial_budget.h"
#include "core/session/endpoint/common/gateway_ranking.h"

namespace vuora {

/// A client's set-up takes this many round trips: TCP, TLS, the Hello and the path challenge.
inline constexpr int kSetupRoundTripCount = 4;

/// What an end has, which decides how eagerly it dials.
struct DialSituation {
  DialPurpose purpose = DialPurpose::login;
  std::size_t answering_count = 0;
  std::size_t queued_dial_count = 0;             // Those that a host has accepted, and that wait for their gateway.
  std::optional<Timestamp> overload_start_time;  // As in OverloadMonitor, like the next.
  Duration lateness{};
  Duration round_trip{};
  bool has_connection = false;      // In any phase.
  bool has_prompt_gateway = false;  // Its echo is not even overdue.
  bool has_answering_primary = false;
  bool has_counterpart = false;  // At a gateway that answers.
  /// The end is in contact with the other one, and a gateway other than the primary answers.
  bool has_spare_gateway = false;

  [[nodiscard]] std::size_t count_reached_gateways() const { return answering_count + queued_dial_count; }
};

/// Decides whether an end may dial a gateway now: by that gateway's back-off, and by the end's budget.
class DialPolicy {
 public:
  /// Which budget pays for a dial. A `prepaid` one is paced otherwise: by a referral, a walk or the desktop.
  enum class Payer : std::uint8_t { needed, optional, prepaid };

  DialPolicy(const EndpointConfig& config, Role role)
      : ranking_(config, role), budget_(config.token.claims.session_id), role_(role) {}

  [[nodiscard]] GatewayRanking& get_ranking() { return ranking_; }
  /// In a small fleet, an end needs no referrals, and only the total budget.
  [[nodiscard]] bool is_fleet_small() const { return ranking_.get_known_count() <= kMaxSmallFleetSize; }
  /// Returns whether several hosts have reset their connections, and no gateway has answered since.
  [[nodiscard]] bool is_fleet_restarting() const { return is_fleet_restarting_; }
  /// Returns whether the end is still establishing its gateways after such a restart.
  [[nodiscard]] bool has_fleet_restarted(Timestamp now) const { return now < recovery_end_time_; }
  /// Returns whether the fleet restarts, or an earlier dial still waits in a gateway.
  [[nodiscard]] bool is_fleet_unresponsive() const { return is_fleet_restarting_ || situation_.queued_dial_count > 0; }
  /// Returns whether the end's link works, and yet its gateways answer late or not at all.
  [[nodiscard]] bool is_fleet_overloaded(Timestamp now) const;
  [[nodiscard]] bool has_spare_in_large_fleet() const { return situation_.has_spare_gateway && !is_fleet_small(); }
  [[nodiscard]] bool is_at_rest() const {
    return situation_.purpose == DialPurpose::standby && situation_.has_spare_gateway;
  }
  [[nodiscard]] DialPurpose get_purpose() const { return situation_.purpose; }

  void set_situation(const DialSituation& situation, Timestamp now);
  [[nodiscard]] bool permits_dial(const GatewayRanking::Entry& entry, Payer payer, Timestamp now) const;
  /// An optional dial of a gateway whose last one failed is free, because the back-off bounds those.
  void record_dial(GatewayRanking::Entry& entry, Payer payer, Timestamp now);
  /// Returns whether the end may repeat a dial or replace a stream, and if so charges for it.
  [[nodiscard]] bool acquire_repetition(Timestamp now);
  [[nodiscard]] bool is_budget_spent(Timestamp now) const {
    return !budget_.permits_dial(DialBudget::Kind::total, now);
  }
  /// A host has refused a dial, which has cost no gateway anything.
  void refund_dial() { budget_.refund_total_dial(); }
  void record_answer(Timestamp now) { answer_time_ = now; }
  /// The host of `target` has reset or refused a connection.
  void record_reset(const DialTarget& target, Timestamp now);
  void record_busy_gateway(const DialTarget& target, Duration retry_delay, Timestamp now);
  /// `has_busy_gateway` describes the fleet as the end last knew it.
  void record_handshake(bool has_busy_gateway, Timestamp now);

 private:
  /// Returns the time before which another dial would only add to the fleet's load.
  [[nodiscard]] Timestamp get_hold_end_time() const;
  [[nodiscard]] bool is_held(const GatewayRanking::Entry& entry, Payer payer, Timestamp now) const;
  [[nodiscard]] bool is_served() const { return situation_.has_answering_primary && !is_fleet_small(); }
  [[nodiscard]] bool is_served_budget_spent(Timestamp now) const {
    return is_served() && !budget_.permits_dial(DialBudget::Kind::served, now);
  }
  void charge_served(Timestamp now);
  void charge_total(Timestamp now);
  /// Returns whether the total budget applies. In an outage it does not: dials then reach no gateway, and must find its
  /// end.
  [[nodiscard]] bool is_dial_costly(Timestamp now) const;
  [[nodiscard]] bool counts_towards_total(const GatewayRanking::Entry& entry, Payer payer, Timestamp now) const {
    return is_dial_costly(now) && !entry.invited_time && (payer != Payer::prepaid || entry.failure_count > 0);
  }

  GatewayRanking ranking_;
  DialBudget budget_;
  Role role_;
  DialSituation situation_;
  bool is_fleet_restarting_ = false;
  Timestamp restart_time_;
  Timestamp recovery_end_time_ = Timestamp::min();
  Timestamp meeting_end_time_ = Timestamp::min();
  Timestamp restart_meeting_end_time_ = Timestamp::min();
  Timestamp answer_time_ = Timestamp::min();
  Timestamp first_dial_time_ = kNever;
  Timestamp dial_time_ = Timestamp::min();  // Of the latest dial of any kind.
  Timestamp trouble_time_;                  // When the session last lacked a working primary.
  bool has_new_reset_ = false;
};

}  // namespace vuora
