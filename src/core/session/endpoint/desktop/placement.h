#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>

#include "core/session/endpoint/desktop/referral_requester.h"

namespace vuora {

/// Returns whether the primary keeps streaming during a move for `cause`, until the destination has reserved a slot.
[[nodiscard]] constexpr bool is_planned_move(MoveCause cause) {
  return cause == MoveCause::drain || cause == MoveCause::gateway_degraded || is_balancing_move(cause);
}

/// The desktop's choice of gateways: which ones to keep as standbys, and which one to activate.
class Placement {
 public:
  struct Decision {
    DesktopSideConnection* destination = nullptr;  // The connection to activate now, if a move is needed and possible.
    bool has_standby = false;
    bool is_fleet_full = false;
    bool knows_free_slot = false;  // Of a gateway that the desktop dials once it has a client.
  };

  /// `seed` must be uniformly distributed.
  Placement(ConnectionSet<DesktopSideConnection>& connections, std::uint64_t seed);

  /// Dials and marks the connections that the session needs. `move_cause` is set while it needs another primary.
  [[nodiscard]] Decision choose_gateways(const DesktopSideConnection* primary, std::optional<MoveCause> move_cause,
                                         Timestamp now);
  void handle_referral(const Referral& referral, Timestamp now) { referrals_.handle_referral(referral, now); }
  /// The wait for the first grant shows how many keyframes the standby's handshakes would compete with.
  void handle_keyframe_grant(Timestamp now);
  /// The next choose_gateways takes any ready gateway, without waiting for a better-ranked one.
  void cancel_wait(Timestamp now);
  /// For a while, the session prefers `gateway_id`, whose stream it has replaced, to every impaired gateway.
  void rejoin_gateway(GatewayId gateway_id, Timestamp now);
  [[nodiscard]] bool is_rejoining(Timestamp now) const { return now < rejoin_deadline_; }
  /// Call when the session has lost or used its standby. Many others then have too, so the next dial is delayed.
  void delay_standby(const DesktopSideConnection& primary, Timestamp now);
  /// Returns whether `connection` is impaired, or one to its gateway has just been impaired or failed.
  [[nodiscard]] bool is_impaired(const DesktopSideConnection& connection, Timestamp now) const;
  /// Lets a balancing move dial further gateways for kDestinationSearchTimeout.
  void permit_search(Timestamp now) { search_deadline_ = now + kDestinationSearchTimeout; }
  /// A distant client takes longer to connect to each gateway.
  void set_client_round_trip(Duration round_trip) { client_round_trip_ = round_trip; }
  [[nodiscard]] bool is_client_distant() const { return client_round_trip_ > kLongRoundTrip; }
  /// Returns the ready connection other than `primary` whose gateway is the best destination of a move for
  /// `move_cause`.
  [[nodiscard]] DesktopSideConnection* find_standby(const DesktopSideConnection* primary,
                                                    std::optional<MoveCause> move_cause, Timestamp now) const;

 private:
  /// Returns how long the primary's gateway waits for a client that replaces its stream.
  [[nodiscard]] Duration get_reconnect_timeout() const;
  /// Returns whether the session would rather stay on its primary than move to `connection` for `cause`.
  [[nodiscard]] bool is_excluded(const DesktopSideConnection& connection, std::optional<MoveCause> cause,
                                 Timestamp now) const;
  [[nodiscard]] bool was_impaired_since(GatewayId gateway_id, Timestamp time) const;
  /// Returns whether `connection` has been congested for so long that the session should keep another standby.
  [[nodiscard]] bool has_lasting_congestion(const DesktopSideConnection& connection, Timestamp now) const;
  /// Returns whether the degraded `standby` may recover before the session needs it, which saves two handshakes.
  [[nodiscard]] bool may_recover(const DesktopSideConnection& standby, const DesktopSideConnection& primary,
                                 Timestamp now) const;
  /// Returns for how long the session keeps a standby that is degraded or not the best-ranked.
  [[nodiscard]] Duration compute_standby_lifetime(std::uint32_t session_count) const;
  /// Returns this session's fixed fraction of `spread`.
  [[nodiscard]] Duration compute_dial_delay(Duration spread) const;
  /// Returns by how much a dial that can wait is delayed. It is 0 unless the primary has very many sessions.
  [[nodiscard]] Duration compute_crowd_delay(std::uint32_t session_count) const;
  /// Narrows the search of a session that leaves the degraded `primary` together with very many others.
  void limit_crowded_search(SearchPlan& plan, const DesktopSideConnection& primary) const;
  void record_impairments(Timestamp now);
  [[nodiscard]] SearchPlan update_search(std::optional<MoveCause> move_cause, bool has_standby, Timestamp now);
  /// Dials and marks standbys or destinations. Sets `top_connection` to the best-ranked viable one.
  SearchResult search_gateways(const SearchPlan& plan, const DesktopSideConnection* primary,
                               std::optional<MoveCause> move_cause, DesktopSideConnection*& top_connection,
                               Timestamp now);
  [[nodiscard]] bool has_client() const;
  /// Returns whether gateways answer, and all of them are full or draining.
  [[nodiscard]] bool lacks_slot_offer() const;
  [[nodiscard]] std::optional<ReferralNeed> find_referral_need(const DesktopSideConnection* primary,
                                                               std::optional<MoveCause> cause, bool lacks_candidate,
                                                               bool has_destination, Timestamp now);
  /// Walks through the ranking in a search that has long been without a result.
  void continue_long_search(bool is_fleet_full, Timestamp now);
  void mark_usable_connections(Timestamp now);
  /// A `viable` connection is ready, or can be expected to be ready soon.
  [[nodiscard]] Viability judge_viability(const DesktopSideConnection& connection, std::optional<MoveCause> move_cause,
                                          Timestamp now) const;
  [[nodiscard]] DesktopSideConnection* choose_destination(MoveCause cause, DesktopSideConnection* top_connection,
                                                          DesktopSideConnection& standby, Timestamp now);

  ConnectionSet<DesktopSideConnection>& connections_;
  ReferralRequester referrals_;
  std::optional<Timestamp> referral_start_time_;
  std::string primary_zone_;  // Of the last primary.
  double dial_order_;  // From 0 to 1: where this session's dial lies among those of sessions that need one together.
  boost::container::flat_map<GatewayId, Timestamp> impairment_times_;
  Timestamp rejoin_deadline_ = Timestamp::min();
  Timestamp replacement_dial_time_ = Timestamp::min();
  Duration client_round_trip_{};
  Timestamp activation_time_;
  Timestamp search_deadline_ = Timestamp::min();
  Timestamp standby_dial_time_ = Timestamp::min();
  std::optional<Timestamp> settle_time_;        // Since when the session has had all the gateways that it needs.
  std::uint32_t rest_session_count_ = 0;        // Of the primary, when that was last so. A restarted gateway has few.
  std::optional<Timestamp> search_start_time_;  // Since when a move has been needed without a standby.
  std::optional<Timestamp> wait_start_time_;    // Since when a move has waited for a better gateway than the standby.
};

}  // namespace vuora
