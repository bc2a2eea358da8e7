#include "core/session/gateway/move_planner.h"

#include "core/protocol/rendezvous.h"

namespace vuora {
namespace {

/// An encoder that its rate target limits offers more than this fraction of its fair share.
constexpr double kLimitedShareFraction = 0.6;
/// Together, such encoders offer more than this fraction of the pacing rate.
constexpr double kSaturatedFraction = 0.8;
/// Longer than the keyframes after a failover take, which moving sessions would only prolong.
constexpr int kMinLimitedSecondCount = 4;
/// A session that has left a loaded or degraded gateway is not balanced for this long, so it cannot move back and
/// forth.
constexpr Duration kBalancingInterval = 31s;
/// Before this part of kHealthWindow has passed since its start, a gateway may not have met any of its host's stalls.
constexpr double kMinObservedFraction = 0.25;
/// Under kDegradedStallFraction, and over the 15% that the network of a healthy virtual machine holds back.
constexpr double kMaxDestinationHeldFraction = 0.2;

}  // namespace

ReservationAnswer MovePlanner::reserve_slot(const MoveRequest& request, std::uint32_t weight, Timestamp now) {
  expire_reservation(kNever);
  // When all gateways stall alike, one of them is the first to become degraded. One that has just started has observed
  // only a part of kHealthWindow, and needs a margin that is wider by the same factor.
  // So does one that has just had its first session, unless the fleet is so small that it may be the only choice.
  const FleetCounts fleet = core_.get_fleet().get_counts();
  const Timestamp start_time = fleet.gateway_count > kMaxSmallFleetSize
                                   ? core_.get_health().get_observation_start_time()
                                   : core_.get_start_time();
  const double observed_fraction = std::min(to_seconds(now - start_time) / to_seconds(kHealthWindow), 1.0);
  const double max_stall_fraction = kDegradedStallFraction * 2 / 3 * observed_fraction * observed_fraction;
  const bool is_healthy = !core_.get_health().is_degraded(now) &&
                          core_.get_uplink().get_health().stall_fraction <= max_stall_fraction &&
                          core_.get_health().compute_held_fraction(now) <= kMaxDestinationHeldFraction;
  if (!is_healthy && request.cause != MoveCause::drain) return {};
  if (request.cause == MoveCause::gateway_degraded && observed_fraction < kMinObservedFraction) return {};
  if (is_balancing_move(request.cause) && core_.get_health().has_recent_degradation(now)) return {};
  const bool lacks_cpu_time = core_.get_uplink().is_batching() || core_.count_usable_slots() == 0;
  // The fair share contains an overload of the uplink, but a lack of CPU time slows all of the gateway's sessions.
  if (lacks_cpu_time && request.cause != MoveCause::drain && request.cause != MoveCause::gateway_degraded) return {};
  const UplinkLoad load = core_.get_load();
  if (request.cause == MoveCause::count && !core_.get_count_balancer().acquire_arrival(
                                               core_.get_active_session_count(), core_.get_fleet().get_counts(), now)) {
    return {};
  }
  if (is_balancing_move(request.cause) && !core_.get_balancer().admit_move(request, weight, load, now)) return {};
  if (!core_.acquire_session_slot()) return {};
  reservation_expiry_time_ = now + kReservationLifetime;
  is_slot_kept_ = false;
  return {.is_granted = true};
}

void MovePlanner::expire_reservation(Timestamp now) {
  if (!reservation_expiry_time_ || now < *reservation_expiry_time_) return;
  reservation_expiry_time_.reset();
  core_.release_session_slot();
}

void MovePlanner::keep_slot(Timestamp expiry_time) {
  reservation_expiry_time_ = expiry_time;
  is_slot_kept_ = true;
}

bool MovePlanner::acquire_slot(const Activate& request, Timestamp now) {
  const MoveCause cause = request.cause;
  if (!request.continuation || is_move(request.continuation->kind)) {
    earliest_balancing_time_ =
        is_balancing_move(cause) || cause == MoveCause::gateway_degraded ? now + kBalancingInterval : now;
  } else {
    // A rerouted session must be free to return, and a stall has lowered the shares of the gateway that it returns to.
    earliest_balancing_time_ = std::max(earliest_balancing_time_, now + kMaxRerouteDuration);
  }
  limited_second_count_ = 0;
  request_expiry_time_ = Timestamp::min();
  if (std::exchange(reservation_expiry_time_, std::nullopt)) return true;
  return (cause != MoveCause::session_start || core_.count_usable_slots() > 0) && core_.acquire_session_slot();
}

std::optional<MoveRequest> MovePlanner::plan_move(const SessionStatus& status, WireRate max_rate, Timestamp now) {
  const UplinkLoad load = core_.get_load();
  const WireRate share_per_weight = core_.get_balancer().record_load(load, now);
  const WireRate share = core_.get_uplink().get_shares().get_sustainable_share(status.weight);
  const bool is_limited = load.offered_rate > load.pacing_rate * kSaturatedFraction &&
                          share < std::min(status.path.drain_rate, max_rate) &&
                          status.offered_rate > share * kLimitedShareFraction;
  limited_second_count_ = std::clamp(limited_second_count_ + (is_limited ? 1 : -1), 0, kMinLimitedSecondCount);
  // The sessions' calls have random phases, which spreads the moves over one second.
  if (core_.is_draining()) return MoveRequest{.cause = MoveCause::drain};
  if (now < earliest_balancing_time_) return std::nullopt;
  const bool needs_rate = limited_second_count_ >= kMinLimitedSecondCount;
  if (!needs_rate && !core_.get_count_balancer().acquire_departure(core_.get_active_session_count(),
                                                                   core_.get_fleet().get_counts(), now)) {
    return std::nullopt;
  }
  // Each move costs handshakes, so a gateway that lacks CPU time asks for one at a time.
  const bool permits_search = needs_rate && core_.get_balancer().acquire_search(now);
  if (needs_rate && !permits_search && core_.get_uplink().is_batching()) return std::nullopt;
  request_expiry_time_ = now + kDestinationSearchTimeout + kReservationLifetime;
  if (!needs_rate) {
    return MoveRequest{
        .cause = MoveCause::count, .offered_rate = std::min(status.offered_rate, max_rate), .permits_search = true};
  }
  const WireRate recent_share = std::min(share_per_weight * status.weight, share);
  return MoveRequest{.cause = recent_share < kCongestedShare ? MoveCause::overload : MoveCause::rebalance,
                     .share = recent_share,
                     .offered_rate = std::min(status.offered_rate, max_rate),
                     .permits_search = permits_search};
}

bool MovePlanner::is_move_expected(Timestamp now) const {
  return now < request_expiry_time_ || core_.is_draining() || core_.get_health().is_degraded(now);
}

}  // namespace vuora
