#include "core/session/endpoint/desktop/placement.h"

namespace vuora {
namespace {

// How long a new or restarted end waits for a better-ranked gateway than the first that is ready.
constexpr Duration kStartWaitTimeout = 300ms;
// Covers a stream that starts with three consecutive retransmission timeouts.
constexpr Duration kRejoinTimeout = 2500ms;
// A new desktop dials one gateway, and a second only after this long, which saves handshakes at a shift start.
constexpr Duration kFirstDialTimeout = 1200ms;
// The next standby is dialled at most this long after an activation, when a busy gateway has sent its keyframes.
constexpr Duration kMinStandbyDelay = 300ms;
constexpr Duration kStandbyDelaySpread = 500ms;
// After a gateway's failure, the survivors' sessions replace their standbys at random times, this far apart on average.
constexpr Duration kStandbyDialInterval = 3ms;
constexpr Duration kMaxStandbyDialSpread = 3s;
// On a gateway with more sessions than this, the dials that can wait leave the CPU time to the resuming sessions.
constexpr std::uint32_t kMinCrowdedSessionCount = 500;
constexpr Duration kMinCrowdDelay = 1500ms;
constexpr Duration kCrowdDelaySpread = 8s;
// The keyframes after a failover congest a gateway for less time.
constexpr Duration kMinCongestionDuration = 1s;
// On a gateway with this many sessions, one that has a standby replaces it only after a while, and at a random time.
constexpr std::uint32_t kMinCostlyStandbyCount = 100;
constexpr Duration kMinStandbyLifetime = kRecoveryDelay + (2 * kHealthWindow);
constexpr Duration kStandbyLifetimeSpread = 30s;
constexpr std::size_t kInitialSearchWidth = 2;
constexpr std::size_t kUrgentSearchWidth = 4;
// A gateway's change of availability reaches the others within this time.
constexpr Duration kLoadSpreadDuration = 800ms;
// Referrals that have led to no slot for this long name gateways that have failed or filled.
constexpr Duration kSlotSearchTimeout = 3s;
// In case its gateways do not know of a free slot, a session without one tries another gateway at this interval.
constexpr Duration kFullFleetWalkInterval = 3min;
// A session that has met this many degraded, congested or refusing gateways assumes that the whole fleet is alike.
constexpr std::size_t kMaxImpairedGatewayCount = 3;

Duration get_wait_timeout(MoveCause cause) {
  const bool is_start = cause == MoveCause::session_start || cause == MoveCause::client_changed ||
                        cause == MoveCause::client_disconnected || cause == MoveCause::desktop_restarted;
  return is_start ? kStartWaitTimeout : Duration{};
}

bool is_available(const DesktopSideConnection& connection) {
  return connection.get_availability() == Availability::available;
}

bool offers_session_slot(const DesktopSideConnection& connection) {
  return connection.is_responsive() && connection.has_session_slot();
}

}  // namespace

Placement::Placement(ConnectionSet<DesktopSideConnection>& connections, std::uint64_t seed)
    : connections_(connections),
      referrals_(connections),
      dial_order_(to_seconds(Duration{seed % kStandbyDelaySpread.count()}) / to_seconds(kStandbyDelaySpread)) {}

bool Placement::is_impaired(const DesktopSideConnection& connection, Timestamp now) const {
  return connection.is_impaired(now) || was_impaired_since(connection.get_gateway_id(), now - kHealthWindow);
}

bool Placement::was_impaired_since(GatewayId gateway_id, Timestamp time) const {
  const auto entry = impairment_times_.find(gateway_id);
  return entry != impairment_times_.end() && entry->second > time;
}

bool Placement::is_excluded(const DesktopSideConnection& connection, std::optional<MoveCause> cause,
                            Timestamp now) const {
  if (!cause) return false;
  if (is_balancing_move(*cause) && was_impaired_since(connection.get_gateway_id(), now - kRecoveryDelay)) return true;
  return is_planned_move(*cause) &&
         (connection.get_reservation().is_refused() || (cause != MoveCause::drain && is_impaired(connection, now)));
}

void Placement::record_impairments(Timestamp now) {
  for (const DesktopSideConnection& connection : connections_) {
    if (connection.get_echoes().has_failed() || (connection.is_established() && connection.is_impaired(now)))
      impairment_times_[connection.get_gateway_id()] = now;
  }
}

bool Placement::has_lasting_congestion(const DesktopSideConnection& connection, Timestamp now) const {
  return connection.is_responsive() && connection.get_availability() == Availability::congested &&
         connection.get_availability_age(now) >= kMinCongestionDuration + compute_dial_delay(kMaxStandbyDialSpread);
}

bool Placement::may_recover(const DesktopSideConnection& standby, const DesktopSideConnection& primary,
                            Timestamp now) const {
  return !primary.is_impaired(now) && !primary.get_gateway_health().is_comparing_loss &&
         standby.get_availability_age(now) < compute_standby_lifetime(standby.get_gateway_health().session_count);
}

Duration Placement::compute_standby_lifetime(std::uint32_t session_count) const {
  return session_count < kMinCostlyStandbyCount ? 0s : kMinStandbyLifetime + compute_dial_delay(kStandbyLifetimeSpread);
}

Duration Placement::compute_dial_delay(Duration spread) const { return from_seconds(to_seconds(spread) * dial_order_); }

void Placement::delay_standby(const DesktopSideConnection& primary, Timestamp now) {
  if (now < replacement_dial_time_ + kMaxStandbyDialSpread) return;
  const std::uint32_t session_count = std::max(primary.get_gateway_health().session_count, rest_session_count_);
  const Duration spread = std::min(session_count * kStandbyDialInterval, kMaxStandbyDialSpread);
  replacement_dial_time_ = now + std::max(compute_crowd_delay(session_count), compute_dial_delay(spread));
}

Duration Placement::compute_crowd_delay(std::uint32_t session_count) const {
  if (session_count <= kMinCrowdedSessionCount || client_round_trip_ > kShortRoundTrip) return {};
  return kMinCrowdDelay + compute_dial_delay(kCrowdDelaySpread);
}

void Placement::limit_crowded_search(SearchPlan& plan, const DesktopSideConnection& primary) const {
  if (compute_crowd_delay(std::max(primary.get_gateway_health().session_count, rest_session_count_)) == 0ns) return;
  plan.required_count = 1;
  // Within a few echoes the standby is ready again, or silent, or shows an overload that dials would prolong.
  plan.may_dial = connections_.find_connection([&](const DesktopSideConnection& standby) {
    return &standby != &primary && standby.has_client() && standby.is_overdue();
  }) == nullptr;
}

Placement::Decision Placement::choose_gateways(const DesktopSideConnection* primary,
                                               std::optional<MoveCause> move_cause, Timestamp now) {
  for (DesktopSideConnection& connection : connections_) connection.get_reservation().expire_state(move_cause, now);
  record_impairments(now);
  if (primary != nullptr) {
    rejoin_deadline_ = Timestamp::min();
    if (const auto* entry = connections_.get_ranking().find_entry(primary->get_parameters().target))
      primary_zone_ = entry->zone;
  }
  // Without a standby, only a nearby client resumes in time, and no gray failure can be judged.
  if (primary != nullptr &&
      (is_client_distant() || primary->needs_probes(now) || primary->get_gateway_health().is_comparing_loss))
    replacement_dial_time_ = std::min(replacement_dial_time_, now);
  mark_usable_connections(now);
  DesktopSideConnection* standby = find_standby(primary, move_cause, now);
  const bool has_standby = standby != nullptr || (move_cause && is_planned_move(*move_cause) &&
                                                  find_standby(primary, std::nullopt, now) != nullptr);
  SearchPlan plan = update_search(move_cause, has_standby, now);
  if (primary != nullptr && move_cause == MoveCause::gateway_degraded) limit_crowded_search(plan, *primary);
  DesktopSideConnection* top_connection = nullptr;
  const SearchResult result = search_gateways(plan, primary, move_cause, top_connection, now);
  if (move_cause || primary == nullptr || !has_standby || result.viable_count < plan.required_count) {
    settle_time_.reset();
  } else if (!settle_time_) {
    settle_time_ = now;
  }
  if (settle_time_) rest_session_count_ = primary->get_gateway_health().session_count;
  const bool lacks_candidate =
      plan.may_dial && result.has_met_unsuitable && result.viable_count < (move_cause ? 1 : plan.required_count);
  const std::optional<ReferralNeed> need =
      find_referral_need(primary, move_cause, lacks_candidate, standby != nullptr, now);
  referrals_.update_request(need, primary, primary_zone_, now);
  if (standby != nullptr && (top_connection == nullptr || !top_connection->is_ready(now))) standby->mark_needed(now);

  if (move_cause && standby != nullptr) {
    activation_time_ = now;
    standby_dial_time_ = now + kMinStandbyDelay + compute_dial_delay(kStandbyDelaySpread);
    return {.destination = choose_destination(*move_cause, top_connection, *standby, now), .has_standby = true};
  }
  wait_start_time_.reset();
  const bool has_searched =
      connections_.get_policy().is_fleet_small() || referrals_.has_empty_answer() ||
      (need == ReferralNeed::slot && now - search_start_time_.value_or(now) >= kSlotSearchTimeout);
  const bool is_fleet_full = move_cause && has_searched &&
                             (result.viable_count == 0 || need == ReferralNeed::future_slot) && lacks_slot_offer();
  continue_long_search(is_fleet_full && has_client(), now);
  return {
      .has_standby = has_standby, .is_fleet_full = is_fleet_full, .knows_free_slot = referrals_.knows_future_slot()};
}

bool Placement::has_client() const {
  return connections_.find_connection(&DesktopSideConnection::reaches_counterpart) != nullptr;
}

bool Placement::lacks_slot_offer() const {
  return connections_.find_connection(&DesktopSideConnection::is_responsive) != nullptr &&
         connections_.find_connection(offers_session_slot) == nullptr;
}

std::optional<ReferralNeed> Placement::find_referral_need(const DesktopSideConnection* primary,
                                                          std::optional<MoveCause> cause, bool lacks_candidate,
                                                          bool has_destination, Timestamp now) {
  // If the standby has just become impaired too, so may the others, and the gateways need time to tell each other.
  const auto is_impaired_standby = [&](const DesktopSideConnection& connection) {
    if (connection.is_degraded() && connection.get_availability_age(now) > kHealthWindow + kLoadSpreadDuration)
      return false;
    return &connection != primary && connection.is_responsive() &&
           (connection.is_degraded() || connection.has_stalled(now) || connection.get_reservation().is_refused());
  };
  if (cause != MoveCause::gateway_degraded || connections_.find_connection(is_impaired_standby) == nullptr) {
    referral_start_time_.reset();
  } else if (!referral_start_time_) {
    referral_start_time_ = now + kLoadSpreadDuration;
  }
  if (connections_.get_policy().is_fleet_small() || now < referral_start_time_) return std::nullopt;
  if (!has_client())
    return primary == nullptr && lacks_slot_offer() ? std::optional(ReferralNeed::future_slot) : std::nullopt;
  if (!lacks_candidate) return std::nullopt;
  if (!cause) return ReferralNeed::standby;
  if (cause == MoveCause::count) return ReferralNeed::fewer_sessions;
  const bool may_stay = is_planned_move(*cause) && cause != MoveCause::drain;
  return may_stay || has_destination ? ReferralNeed::healthy_slot : ReferralNeed::slot;
}

SearchResult Placement::search_gateways(const SearchPlan& plan, const DesktopSideConnection* primary,
                                        std::optional<MoveCause> move_cause, DesktopSideConnection*& top_connection,
                                        Timestamp now) {
  std::size_t impaired_count = 0;
  const auto judge_connection = [&](DesktopSideConnection& connection) {
    const bool is_refused = is_excluded(connection, move_cause, now);
    if (move_cause && is_balancing_move(*move_cause) && is_refused && !connection.is_degraded()) {
      return now >= search_deadline_ ? Viability::viable : Viability::unsuitable;
    }
    // A congested primary starts searches itself, at a rate that an overloaded fleet can bear.
    const bool is_congested = !move_cause && primary != nullptr &&
                              primary->get_availability() != Availability::congested &&
                              has_lasting_congestion(connection, now);
    const bool is_degraded =
        connection.is_degraded() && (move_cause || primary == nullptr || !may_recover(connection, *primary, now));
    if (is_congested ||
        (connection.is_responsive() && (is_degraded || (is_refused && move_cause != MoveCause::drain)))) {
      return ++impaired_count >= kMaxImpairedGatewayCount ? Viability::viable : Viability::unsuitable;
    }
    const Viability viability = judge_viability(connection, move_cause, now);
    if (viability == Viability::viable && top_connection == nullptr) top_connection = &connection;
    return viability;
  };
  return connections_.search_ranking(plan, primary, judge_connection, now);
}

void Placement::continue_long_search(bool is_fleet_full, Timestamp now) {
  if (!search_start_time_) return;
  // The two ends may have met at a gateway that is low in the ranking and has no slot.
  if (DesktopSideConnection* contact = connections_.find_connection(&DesktopSideConnection::reaches_counterpart))
    contact->mark_needed(now);
  const Duration duration = now - *search_start_time_;
  if (is_fleet_full) {
    if (duration >= kFullFleetWalkInterval) connections_.walk_ranking(kFullFleetWalkInterval, now);
  } else if (duration >= kWalkDelay) {
    connections_.walk_ranking(connections_.compute_walk_interval(duration), now);
  }
}

void Placement::handle_keyframe_grant(Timestamp now) {
  standby_dial_time_ = std::min(standby_dial_time_, now + (now - activation_time_));
}

void Placement::rejoin_gateway(GatewayId gateway_id, Timestamp now) {
  connections_.get_ranking().set_preferred_gateway(gateway_id);
  rejoin_deadline_ = now + kRejoinTimeout;
}

void Placement::cancel_wait(Timestamp now) { wait_start_time_ = now - get_reconnect_timeout(); }

Duration Placement::get_reconnect_timeout() const {
  return kStartWaitTimeout + (kSetupRoundTripCount * client_round_trip_);
}

DesktopSideConnection* Placement::find_standby(const DesktopSideConnection* primary,
                                               std::optional<MoveCause> move_cause, Timestamp now) const {
  const auto get_preference = [&](const DesktopSideConnection& connection) {
    // The first probes after a cut still confirm datagrams from before it.
    const bool is_delivering =
        move_cause == MoveCause::client_report && connection.has_delivered_since(now - kUrgentReadyTimeout / 2);
    return std::tuple(is_delivering, connection.get_reservation().is_open(), !connection.is_degraded(),
                      is_available(connection));
  };
  DesktopSideConnection* standby = nullptr;
  for (DesktopSideConnection& connection : connections_) {
    if (&connection == primary || !connection.is_ready(now) || is_excluded(connection, move_cause, now)) continue;
    // A client in trouble probes all its gateways, so it is also cut off from one that has not heard it just now.
    if (move_cause == MoveCause::client_report && !connection.has_delivered_since(now - kUrgentReadyTimeout)) continue;
    if (standby == nullptr || get_preference(connection) > get_preference(*standby)) standby = &connection;
  }
  return standby;
}

SearchPlan Placement::update_search(std::optional<MoveCause> move_cause, bool has_standby, Timestamp now) {
  if (!move_cause || has_standby || is_balancing_move(*move_cause)) {
    search_start_time_.reset();
    // A distant client can connect within promise 5's 2 s only if no segment is lost, so it keeps a second standby.
    const std::size_t standby_count = is_client_distant() ? 2 : 1;
    if (move_cause) return {.required_count = standby_count};
    // A failure changes the ranking again when the gateway's lease ends.
    const Timestamp upgrade_time =
        has_standby && settle_time_ ? *settle_time_ + compute_standby_lifetime(rest_session_count_) : Timestamp::min();
    return {.required_count = standby_count,
            .payer = DialPolicy::Payer::optional,
            .may_dial = now >= std::max({standby_dial_time_, replacement_dial_time_, upgrade_time}),
            .avoided_zone = primary_zone_};
  }
  if (!search_start_time_) {
    search_start_time_ = now;
    connections_.restart_search(now);
  }
  const Duration duration = now - *search_start_time_;
  if (move_cause == MoveCause::session_start) {
    if (duration < kFirstDialTimeout) return {.required_count = 1};
    const bool is_wide = duration >= kWalkDelay && connections_.get_policy().is_fleet_small();
    return {.required_count = is_wide ? kMaxSmallFleetSize : kInitialSearchWidth};
  }
  // The desktop cannot see which gateways the client can reach, so none of them counts as failed.
  if (move_cause == MoveCause::client_report && duration >= kUrgentReadyTimeout)
    return {.required_count = kUrgentSearchWidth + 2};
  const bool is_waiting = get_wait_timeout(*move_cause) > Duration{} && duration < kUrgentReadyTimeout;
  return {.required_count = is_waiting ? kInitialSearchWidth : kUrgentSearchWidth};
}

void Placement::mark_usable_connections(Timestamp now) {
  const bool is_client_absent = !has_client();
  for (DesktopSideConnection& connection : connections_) {
    if (connection.is_ready(now) || (is_client_absent && connection.is_responsive() && connection.has_session_slot()))
      connection.mark_usable(now);
  }
}

Viability Placement::judge_viability(const DesktopSideConnection& connection, std::optional<MoveCause> move_cause,
                                     Timestamp now) const {
  if (connection.get_echoes().is_silent() || connection.is_reported_failed(now)) return Viability::unreachable;
  const bool needs_bandwidth = move_cause == MoveCause::session_start;
  const bool is_preferred = connection.get_gateway_id() == connections_.get_ranking().get_preferred_gateway();
  if (!connection.has_session_slot() || (needs_bandwidth && !is_available(connection) && !is_preferred)) {
    // Until the ends are in contact, any gateway serves for their meeting.
    return has_client() || connections_.get_policy().is_fleet_small() ? Viability::unsuitable : Viability::viable;
  }
  const bool is_urgent = move_cause && !needs_bandwidth && !is_balancing_move(*move_cause);
  const Duration timeout = (is_urgent ? kUrgentReadyTimeout : kReadyTimeout) +
                           (kSetupRoundTripCount * (client_round_trip_ + connections_.get_tolerance()));
  return connection.get_usable_time() > now - timeout ? Viability::viable : Viability::unreachable;
}

DesktopSideConnection* Placement::choose_destination(MoveCause cause, DesktopSideConnection* top_connection,
                                                     DesktopSideConnection& standby, Timestamp now) {
  if (is_rejoining(now)) {
    DesktopSideConnection* previous = connections_.find_connection([&](const DesktopSideConnection& connection) {
      return connection.is_established() &&
             connection.get_gateway_id() == connections_.get_ranking().get_preferred_gateway();
    });
    if (previous != nullptr && previous->is_ready(now)) return previous;
    if (is_impaired(standby, now) && (previous == nullptr || previous->has_session_slot())) return nullptr;
  }
  if (get_wait_timeout(cause) == Duration{}) return &standby;
  if (!wait_start_time_) wait_start_time_ = now;
  if (top_connection == nullptr) {
    return referrals_.is_awaiting_answer() && now - *wait_start_time_ < kStartWaitTimeout ? nullptr : &standby;
  }
  const bool is_preferred = top_connection->get_gateway_id() == connections_.get_ranking().get_preferred_gateway();
  Duration timeout = cause == MoveCause::client_disconnected ? get_reconnect_timeout() : get_wait_timeout(cause);
  if ((is_preferred || standby.is_degraded()) && cause == MoveCause::session_start) timeout = kReadyTimeout;
  if (now - *wait_start_time_ >= timeout) return &standby;
  return top_connection->is_ready(now) ? top_connection : nullptr;
}

}  // namespace vuora
