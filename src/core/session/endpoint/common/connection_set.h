#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <boost/iterator/indirect_iterator.hpp>
#include <functional>

#include "core/session/endpoint/common/dial_policy.h"
#include "core/session/endpoint/common/gateway_connection.h"
#include "core/session/endpoint/common/overload_monitor.h"
#include "core/session/endpoint/common/probe_pacer.h"

namespace vuora {

/// How long a connection may take to become ready before the next gateway is dialled. It covers a shift start.
inline constexpr Duration kReadyTimeout = 2s;
/// The same during an interruption, which leaves time for two rounds of dialling. Both grow by the set-up's round
/// trips.
inline constexpr Duration kUrgentReadyTimeout = 500ms;

/// A new session repeats no dial for this long, which spares a gateway the handshakes at a shift start.
inline constexpr Duration kFirstDialRepeatDelay = 1500ms;

/// From this long after its start, a search for the other end also walks through the rest of the ranking.
inline constexpr Duration kWalkDelay = 4s;

/// What a connection is worth to a search. After an `unsuitable` gateway, which answers but cannot take the session, a
/// search dials only those that a gateway has referred it to.
enum class Viability : std::uint8_t { viable, unreachable, unsuitable };

struct SearchPlan {
  std::size_t required_count = 0;
  DialPolicy::Payer payer = DialPolicy::Payer::needed;
  bool may_dial = true;
  std::string_view avoided_zone;  // Its gateways count only if several others have failed, or by a referral.
};

struct SearchResult {
  std::size_t viable_count = 0;
  bool has_met_unsuitable = false;  // Never set in a small fleet.
};

/// One endpoint's connections, at most one open connection for each gateway. It dials them in the order of the ranking.
template <std::derived_from<GatewayConnection> Connection>
class ConnectionSet {
 public:
  /// Bounds a search through gateways that do not answer.
  static constexpr std::size_t kMaxSearchWidth = 10;
  /// A search leaves room for a gateway that it has skipped during a back-off, or that the other end has chosen.
  static constexpr std::size_t kMaxConnectionCount = kMaxSearchWidth + 4;

  /// `io` and `token` must outlive the set.
  ConnectionSet(const EndpointConfig& config, EndpointIo& io, const Token& token)
      : io_(io),
        token_(token),
        local_clock_(config.read_clock_slew),
        policy_(config, Connection::kRole),
        record_dial_(config.record_dial),
        overload_(config.token.claims.session_id) {}

  [[nodiscard]] auto begin() const { return boost::make_indirect_iterator(connections_.begin()); }
  [[nodiscard]] auto end() const { return boost::make_indirect_iterator(connections_.end()); }
  /// Returns whether the end has its primary and one standby, and nothing else.
  [[nodiscard]] bool is_at_rest() const { return policy_.is_at_rest() && connections_.size() == 2; }
  [[nodiscard]] bool is_empty() const { return connections_.empty(); }
  /// Returns the minimum to the gateway that echoed last.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }
  [[nodiscard]] bool is_fleet_unsteady(Timestamp now) const { return overload_.is_unsteady(now); }
  [[nodiscard]] Duration get_tolerance() const { return overload_.get_tolerance(); }
  [[nodiscard]] GatewayRanking& get_ranking() { return policy_.get_ranking(); }
  [[nodiscard]] bool has_busy_gateway() const { return probes_.has_busy_gateway(); }
  [[nodiscard]] ProbePacer& get_probes() { return probes_; }
  [[nodiscard]] const DialPolicy& get_policy() const { return policy_; }

  /// Call before each round of dials. The end runs `own_lateness` after it was due.
  void update_situation(DialPurpose purpose, const Connection* primary, Duration own_lateness, Timestamp now) {
    overload_.update_state(own_lateness, now);
    DialSituation situation{.purpose = purpose,
                            .overload_start_time = overload_.get_start_time(),
                            .lateness = overload_.get_lateness(),
                            .round_trip = round_trip_,
                            .has_connection = !is_empty(),
                            .has_answering_primary = primary != nullptr && primary->is_responsive()};
    for (Connection& connection : *this) {
      if (connection.is_responsive()) {
        ++situation.answering_count;
        situation.has_prompt_gateway |= !connection.is_overdue();
        situation.has_spare_gateway |= &connection != primary;
        situation.has_counterpart |= connection.reaches_counterpart();
      } else if (is_queued(connection)) {
        ++situation.queued_dial_count;
        if (!situation.has_answering_primary) {
          // Its successor would wait as long, and the gateway may have paid for this one.
          if (policy_.is_fleet_overloaded(now)) connection.prolong_setup(now);
        } else if (!connection.has_opened() && connection.get_parameters().dial_time < overload_.get_start_time()) {
          connection.set_finished();  // When a stalled fleet runs again, it is spared the dials that its stall caused.
        }
      }
    }
    situation.has_spare_gateway &= situation.has_counterpart;
    policy_.set_situation(situation, now);
  }

  /// Replaces the ranking, and resolves its host names, so that a failover does not wait for DNS.
  void set_gateways(std::span<const GatewayAddresses> gateways, Timestamp now) {
    get_ranking().set_gateways(gateways, now);
    std::vector<std::string> addresses;
    for (const GatewayRanking::Entry& entry : get_ranking().get_entries()) addresses.push_back(entry.target.address);
    io_.prefetch_addresses(addresses);
  }

  /// Returns the oldest connection that satisfies `predicate`, or null.
  [[nodiscard]] Connection* find_connection(std::predicate<const Connection&> auto predicate) const {
    for (Connection& connection : *this) {
      if (std::invoke(predicate, connection)) return &connection;
    }
    return nullptr;
  }

  /// Returns the error of the oldest dial that has had the time to complete, if there is one.
  [[nodiscard]] std::optional<ConnectionError> find_dial_error(Timestamp now) const {
    const Connection* slow = find_connection([&](const Connection& connection) {
      return !connection.has_opened() && now - connection.get_parameters().dial_time >= kDialRepeatInterval;
    });
    return slow != nullptr ? io_.get_dial_error(slow->get_parameters().id) : std::nullopt;
  }

  /// Marks the connection to `gateway_id` as needed, and dials it if there is none and the policy permits. Returns
  /// false if its address is unknown.
  bool require_gateway(GatewayId gateway_id, DialPolicy::Payer payer, Timestamp now) {
    Connection* connection = find_gateway({.gateway_id = gateway_id});
    if (connection == nullptr) {
      GatewayRanking::Entry* entry = get_ranking().find_entry({.gateway_id = gateway_id});
      if (entry == nullptr) return false;
      connection = dial_if_permitted(*entry, payer, now);
    }
    if (connection != nullptr) connection->mark_needed(now);
    return true;
  }

  /// Dials down the ranking until `plan.required_count` connections other than `primary` are viable by
  /// `judge_connection`, which is called in rank order, and marks them as needed.
  SearchResult search_ranking(const SearchPlan& plan, const Connection* primary,
                              std::invocable<Connection&> auto judge_connection, Timestamp now) {
    SearchResult result;
    // After a restart of the fleet, a silent end is far more likely to be waiting than to be cut off.
    const std::size_t required_count =
        policy_.has_fleet_restarted(now) ? std::min<std::size_t>(plan.required_count, 2) : plan.required_count;
    std::size_t unviable_count = 0;
    std::size_t failed_count = 0;
    for (GatewayRanking::Entry& entry : get_ranking().get_entries()) {
      if (result.viable_count == required_count || count_needed_connections(now) >= kMaxSearchWidth) break;
      Connection* connection = find_gateway(entry.target);
      const bool is_referred = entry.referral_time > now - kReadyTimeout || entry.invited_time;
      if (is_same_zone(entry.zone, plan.avoided_zone) && failed_count < kMaxFailedOtherZoneCount && !is_referred &&
          !(connection != nullptr && result.has_met_unsuitable)) {
        continue;
      }
      if (connection == nullptr && plan.may_dial && (is_referred || !result.has_met_unsuitable)) {
        const bool is_rationed = is_referred && plan.payer == DialPolicy::Payer::needed;
        connection = dial_if_permitted(entry, is_rationed ? DialPolicy::Payer::prepaid : plan.payer, now);
      }
      if (connection == nullptr && entry.invited_time) ++result.viable_count;
      if (entry.consecutive_failure_count > 0) ++failed_count;
      if (connection == nullptr || connection == primary || connection->is_closing()) continue;
      const Viability viability = judge_connection(*connection);
      if (viability == Viability::viable) {
        ++result.viable_count;
      } else if (!policy_.is_fleet_small()) {
        result.has_met_unsuitable |= viability == Viability::unsuitable;
        if (connection->is_established() && ++unviable_count > kMaxUnviableConnectionCount) {
          connection->mark_rejected();
          continue;
        }
      }
      connection->mark_needed(now);
    }
    return result;
  }

  /// Keeps one more connection, and moves it to the gateway that was dialled longest ago once in each `interval`. So an
  /// end finds the other one if that reaches none of the top-ranked gateways.
  void walk_ranking(Duration interval, Timestamp now) {
    if (policy_.is_fleet_small()) return;
    if (walk_time_ <= now - interval) {
      GatewayRanking::Entry* next = nullptr;
      for (GatewayRanking::Entry& entry : get_ranking().get_entries()) {
        if (!entry.is_member || find_gateway(entry.target) != nullptr) continue;
        if (next == nullptr || entry.dial_time < next->dial_time) next = &entry;
      }
      if (next != nullptr) get_ranking().clear_failures(next->target, now);
      if (next != nullptr && !policy_.is_fleet_unresponsive() &&
          dial_if_permitted(*next, DialPolicy::Payer::prepaid, now) != nullptr) {
        walk_time_ = now;
        walk_target_ = next->target;
      }
    }
    if (Connection* connection = find_gateway(walk_target_)) connection->mark_needed(now);
  }

  /// Returns the interval of a walk in a search that has lasted `duration`. Most such ends just wait for their user.
  [[nodiscard]] Duration compute_walk_interval(Duration duration) const {
    // The ends of a running session have met before, and may be apart only because the fleet is overloaded.
    return std::clamp<Duration>(duration / 8, policy_.get_purpose() == DialPurpose::login ? 1s : 8s, 45s);
  }

  /// Repeats each slow dial in parallel, because TCP repeats a lost SYN only after 1 s, and again after 3 s. A stalled
  /// stream is dialled again for the same reason. A dial that waits in a busy gateway is not repeated.
  void repeat_slow_dials(Timestamp now) {
    if (policy_.is_fleet_restarting()) return;
    for (std::size_t index = 0; index < connections_.size() && connections_.size() < kMaxRepeatingConnectionCount;
         ++index) {
      const ConnectionParameters& slow = connections_[index]->get_parameters();
      boost::container::static_vector<Connection*, kMaxConnectionCount> attempts;
      for (Connection& connection : *this) {
        if (connection.get_parameters().target.is_same_gateway(slow.target)) attempts.push_back(&connection);
      }
      const Duration interval = get_dial_repeat_interval(attempts.size());
      const auto is_overdue = [&](const Connection* connection) {
        const bool is_pending = connection->has_opened()
                                    ? is_stream_stalled(*connection, now)
                                    : !connection->is_closing() && !io_.is_dial_queued(connection->get_parameters().id);
        return is_pending && now - connection->get_parameters().dial_time >= interval;
      };
      if (!std::ranges::all_of(attempts, is_overdue) || get_ranking().is_backing_off(slow.target, now)) continue;
      if (!policy_.acquire_repetition(now)) return;
      // The two oldest attempts stay, because a handshake on a slow path outlasts several intervals.
      if (attempts.size() == kMaxParallelDialCount) attempts[2]->set_finished();
      dial_connection(slow.target, slow.is_retry, now);
    }
  }

  /// Dials the gateway of `stalled` again, a few times in parallel. The first handshake replaces that stream.
  void redial_gateway(const Connection& stalled, Timestamp now) {
    const DialTarget& target = stalled.get_parameters().target;
    std::size_t attempt_count = 0;
    for (const Connection& connection : *this) {
      if (&connection == &stalled || !connection.get_parameters().target.is_same_gateway(target)) continue;
      if (connection.has_opened() || now - connection.get_parameters().dial_time < kRedialInterval) return;
      ++attempt_count;
    }
    if (attempt_count < kMaxParallelDialCount && connections_.size() < kMaxConnectionCount &&
        policy_.acquire_repetition(now))
      dial_connection(target, true, now);
  }

  /// Dials `target` despite its back-off and its other connections, unless the set is full or the budget spent.
  std::optional<ConnectionHandle> dial_replacement(const DialTarget& target, Timestamp now) {
    if (connections_.size() >= kMaxConnectionCount || !policy_.acquire_repetition(now)) return std::nullopt;
    return dial_connection(target, false, now)->get_parameters().id;
  }

  /// Returns whether a newer stream to the gateway of `stalled` has completed its handshake.
  [[nodiscard]] bool has_replacement(const Connection& stalled) const {
    return find_connection([&](const Connection& connection) {
             return &connection != &stalled && connection.has_opened() && !connection.is_closing() &&
                    connection.get_parameters().target.is_same_gateway(stalled.get_parameters().target);
           }) != nullptr;
  }

  /// Records the handshake of `opened`, and schedules its Hello, which replaces any other connection to its gateway.
  void mark_opened(Connection& opened, Timestamp now) {
    const bool has_predecessor = find_gateway(opened.get_parameters().target)->may_recover(now);
    opened.mark_opened(has_predecessor ? now + kReplacementDelay : now);
    record_result(opened, DialOutcome::opened);
    policy_.record_handshake(probes_.has_busy_gateway(), now);
  }

  /// Finishes `refused`, whose gateway has answered with `refusal`.
  void handle_refusal(Connection& refused, const DialRefusal& refusal, Timestamp now) {
    const bool is_redirect = refusal.reason == RefusalReason::redirect;
    record_result(refused, is_redirect ? DialOutcome::redirected : DialOutcome::busy);
    record_answer(refused, now);
    refused.mark_stream_failed();
    if (!is_redirect) {
      policy_.record_busy_gateway(refused.get_parameters().target, refusal.retry_delay, now);
    } else if (refusal.gateways.empty()) {
      record_failure(refused);
    } else if (get_ranking().get_known_count() == 0) {
      set_gateways(refusal.gateways, now);
    }
  }

  /// Call when the stream of `connection` has failed, before the connection learns of it.
  void record_stream_failure(Connection& connection, ConnectionError error, Timestamp now) {
    record_result(connection, DialOutcome::failed);
    if (connection.is_closing()) return;
    record_failure(connection);
    if (error == ConnectionError::unreachable || error == ConnectionError::connection_closed) {
      policy_.record_reset(connection.get_parameters().target, now);
      if (!connection.has_opened() && connection.get_parameters().purpose != DialPurpose::standby)
        policy_.refund_dial();
    }
  }

  /// Does nothing if the dial of `connection` already has a result.
  void record_result(Connection& connection, DialOutcome result) const {
    const ConnectionParameters& parameters = connection.get_parameters();
    if (connection.mark_dial_ended())
      record_dial_({parameters.target, parameters.purpose, parameters.dial_time, result});
  }

  /// Records a handshake, Welcome or echo on `answered`, which shows the other gateways' connections that this end
  /// works.
  void record_answer(const Connection& answered, Timestamp now) {
    policy_.record_answer(now);
    for (Connection& connection : *this) {
      if (!connection.get_parameters().target.is_same_gateway(answered.get_parameters().target)) {
        connection.get_echoes().record_other_echo(now);
      }
    }
  }

  /// Returns whether the echo is newer than every earlier one on `connection`.
  bool handle_echo(Connection& connection, const ClockOffset::Sample& sample, Timestamp now) {
    const bool was_silent = connection.get_echoes().is_silent();
    const Duration silence = connection.get_echoes().get_silence();
    const bool is_first_echo = !connection.get_echoes().has_echoed();
    if (is_first_echo) {
      connection.set_link_state(link_state_);
      if (auto* entry = get_ranking().find_entry(connection.get_parameters().target))
        entry->consecutive_failure_count = 0;
    }
    if (!connection.handle_echo(sample, now)) return false;
    if (was_silent && !connection.get_echoes().is_silent()) cancel_parallel_dials(connection);
    // A client's first echo has waited for the validation of its path.
    if (!is_first_echo || Connection::kRole == Role::desktop) record_lateness(connection, sample, silence, now);
    record_answer(connection, now);
    round_trip_ = connection.get_clock().get_min_round_trip();
    link_state_ = connection.get_clock().get_link_state();
    return true;
  }

  [[nodiscard]] const ClockOffset::LinkState& get_link_state() const { return link_state_; }
  /// Call before the first echo, with the state that an earlier process has measured.
  void set_link_state(const ClockOffset::LinkState& state) { link_state_ = state; }

  /// Cancels the other connections to the gateway of `opened`, where a second Hello would replace the first connection.
  void cancel_parallel_dials(const Connection& opened) {
    for (Connection& connection : *this) {
      if (&connection != &opened &&
          connection.get_parameters().target.is_same_gateway(opened.get_parameters().target)) {
        connection.set_finished();
      }
    }
  }

  /// Cancels every back-off and every stalled dial, because a gateway may have returned since it was last dialled.
  void restart_search(Timestamp now) {
    if (policy_.is_fleet_overloaded(now)) return;
    get_ranking().cancel_backoff();
    for (Connection& connection : *this) {
      const ConnectionParameters& parameters = connection.get_parameters();
      const bool is_stalled = now - parameters.dial_time >= (parameters.is_retry ? kUrgentReadyTimeout : kReadyTimeout);
      if (connection.get_phase() == ConnectionPhase::dialling && is_stalled) connection.set_finished();
    }
  }

  void record_failure(const Connection& connection) {
    // A long path needs most of promise 5's 2 s for the set-up, so its back-off does not grow.
    const ConnectionParameters& parameters = connection.get_parameters();
    if (round_trip_ > kLongRoundTrip && find_connection(&Connection::is_responsive) == nullptr) {
      get_ranking().clear_failures(parameters.target, parameters.dial_time);
    }
    get_ranking().record_failure(parameters.target, parameters.dial_time);
  }

  /// Closes the connections other than `primary` that have failed or are no longer needed.
  void release_standbys(const Connection* primary, Timestamp now) {
    for (Connection& connection : *this) {
      if (&connection == primary) {
        connection.mark_needed(now);
      } else if (connection.is_established() && connection.get_echoes().has_failed()) {
        record_failure(connection);
        connection.start_close(CloseReason::standby_released, now);
      } else if (!connection.is_closing()) {
        release_if_unneeded(connection, now);
      }
    }
  }

  /// Sets the heartbeat interval of each connection, and returns whether any is probed at the full rate. A closing
  /// session probes all.
  bool update_heartbeat_intervals(const Connection* primary, bool is_closing, Timestamp now) {
    const auto needs_probes = [now](const Connection& connection) { return connection.needs_probes(now); };
    const bool is_probing = is_closing || find_connection(needs_probes) != nullptr;
    const bool is_fleet_at_risk =
        !policy_.is_fleet_small() || probes_.has_busy_gateway() || policy_.is_budget_spent(now);
    const bool is_overloaded = policy_.is_fleet_overloaded(now) && !is_closing;
    const bool is_relaxed =
        (probes_.poll_relaxation(is_probing, now) && is_fleet_at_risk && !is_closing) || is_overloaded;
    Duration paced_interval = is_relaxed ? ProbePacer::kMaxInterval : probes_.get_base_interval();
    const Duration overload_interval = is_overloaded ? compute_overload_interval() : Duration{};
    // An answering gateway is the reference for a silent one, so the gaps in its echoes must stay tolerated.
    if (is_overloaded) {
      paced_interval = find_connection(&Connection::is_responsive) != nullptr
                           ? std::clamp(overload_.get_tolerance(), paced_interval, overload_interval)
                           : overload_interval;
    }
    const bool has_working_primary = primary != nullptr && primary->reaches_counterpart();
    const bool is_probing_all = is_probing && (is_closing || !has_working_primary || needs_probes(*primary));
    // Only the standby's echoes show whether the lateness of a primary is the whole fleet's.
    const bool needs_reference =
        has_working_primary && !is_overloaded && primary->get_echoes().get_lateness() >= kOverloadLateness / 2;
    const bool has_overdue_echo = is_probing && find_connection(&Connection::is_overdue) != nullptr;
    for (Connection& connection : *this) {
      const Duration assigned_interval = connection.get_echoes().get_assigned_interval();
      const Duration standby_interval = get_standby_heartbeat_interval(needs_reference ? 0ns : assigned_interval);
      Duration interval = get_primary_heartbeat_interval(connection.get_echoes().get_round_trip(), assigned_interval);
      if (has_overdue_echo) interval = std::max(kReferenceHeartbeatInterval, paced_interval);
      if (has_working_primary && &connection != primary) interval = standby_interval;
      if (is_overloaded && &connection == primary) interval = overload_interval;
      if (is_overloaded && &connection != primary)
        interval = has_working_primary ? standby_interval : kStandbyHeartbeatInterval;
      const bool is_probed = is_probing_all || connection.is_overdue() || !connection.get_echoes().has_echoed();
      // Only repeated probes distinguish lost datagrams from a failure. A gateway that answers late needs none.
      const EchoMonitor& echoes = connection.get_echoes();
      const bool may_lose_probes = Connection::kRole == Role::client && !is_relaxed &&
                                   (!echoes.has_echoed() || (echoes.is_overdue() && !echoes.is_last_echo_late()));
      const Duration probe_interval = may_lose_probes || is_closing ? kProbeHeartbeatInterval : paced_interval;
      connection.set_heartbeat_interval(is_probed ? probe_interval : interval);
      connection.set_probing(probe_interval, is_probed && !is_relaxed);
      connection.get_echoes().set_tolerance(overload_.get_tolerance());
      connection.get_echoes().set_own_lateness(overload_.get_own_lateness());
    }
    return is_probing && !is_relaxed;
  }

  void erase_finished_connections() {
    std::erase_if(connections_,
                  [](const auto& connection) { return connection->get_phase() == ConnectionPhase::finished; });
  }

 private:
  // The top-ranked gateways stay connected even when they cannot take the session: a restarted counterpart dials them
  // first.
  static constexpr std::size_t kMaxUnviableConnectionCount = 2;
  // While a standby's echo is overdue, the primary's echoes at this interval show that the endpoint's own link works.
  static constexpr Duration kReferenceHeartbeatInterval = 125ms;
  // Promise 5's limit has passed by then anyway.
  static constexpr Duration kMinCommonSilence = 2s;
  // Promise 5 covers an access link with this much queue.
  static constexpr Duration kMaxAccessQueueDelay = 250ms;
  // No end sends heartbeats less often at rest.
  static constexpr Duration kMinOverloadInterval = 470ms;
  // Keeps a connection through a brief disagreement between the two ends.
  static constexpr Duration kReleaseDelay = 1s;
  // Limits the handshakes that a session costs a full fleet.
  static constexpr Duration kReleasedBackoff = 10s;
  // While it has another standby, an end tries each gateway that it has rejected at most this often.
  static constexpr Duration kRejectedBackoff = 10min;
  // This many failures make it likely that only the primary's zone is left.
  static constexpr std::size_t kMaxFailedOtherZoneCount = 3;
  // The two round trips of a handshake on a long path. It doubles after the first repetition.
  static constexpr Duration kDialRepeatInterval = 300ms;
  // While the ends are in contact at another gateway, a silent one has probably failed.
  static constexpr Duration kSlowDialRepeatInterval = 3s;
  // A handshake within a data center that takes this long has lost a segment.
  static constexpr Duration kRedialInterval = 100ms;
  // For one gateway, which admits eight streams of a session.
  static constexpr std::size_t kMaxParallelDialCount = 5;
  // TCP has retransmitted three times by then, and waits as long again before each further attempt.
  static constexpr Duration kStalledStreamTimeout = 1500ms;
  // The path challenge and the echo, and the loss of each.
  static constexpr int kFirstEchoRoundTripCount = 5;
  // After an outage or a pause, a silent connection that is intact has this long to echo before a new one replaces it.
  static constexpr Duration kReplacementDelay = 250ms;
  // A search with this many connections has enough alternatives without repeating a dial.
  static constexpr std::size_t kMaxRepeatingConnectionCount = 8;

  /// Returns whether a host has accepted the dial of `connection`, which now waits for its gateway. Outside an
  /// overload, a Welcome without an echo shows a fault of the path.
  [[nodiscard]] bool is_queued(const Connection& connection) const {
    if (connection.is_established()) return overload_.get_start_time() && !connection.get_echoes().has_echoed();
    return !connection.is_closing() && (connection.has_opened() || io_.is_dial_queued(connection.get_parameters().id));
  }

  /// `silence` is what the echo in `sample` has ended.
  void record_lateness(Connection& connection, const ClockOffset::Sample& sample, Duration silence, Timestamp now) {
    const Duration hold_time = sample.gateway_send_time - sample.gateway_receive_time;
    const Duration delay = now - sample.local_send_time - connection.get_clock().get_min_round_trip();
    // The kernels tell when a client's datagrams arrived. A gateway holds a desktop's echo on purpose.
    constexpr bool kIsClient = Connection::kRole == Role::client;
    Duration lateness = kIsClient ? hold_time + (now - sample.local_receive_time)
                                  : std::max(delay - hold_time, connection.get_counterpart_lateness());
    // A stalled fleet resumes unevenly.
    for (Connection& other : *this) {
      const Duration common_silence = std::min(silence, other.get_echoes().get_silence());
      if (common_silence < kMinCommonSilence) continue;
      other.get_echoes().record_lateness(common_silence, {}, now);
      lateness = std::max(lateness, common_silence);
    }
    connection.get_echoes().record_lateness(lateness, kIsClient ? delay - kMaxAccessQueueDelay : Duration{}, now);
    update_common_lateness(now);
    for (Connection& other : *this) other.get_echoes().set_tolerance(overload_.get_tolerance());
  }

  /// Returns the heartbeat interval in an overload. With about one heartbeat under way, the ends offer a fleet less the
  /// further it is behind. A longer interval would miss promise 5's 2 s after a pause.
  [[nodiscard]] Duration compute_overload_interval() const {
    std::optional<Duration> silence;
    for (const Connection& connection : *this) {
      if (connection.is_established() && connection.get_echoes().has_echoed())
        silence = std::min(silence.value_or(Duration::max()), connection.get_echoes().get_silence());
    }
    return std::clamp(std::max(overload_.get_lateness(), silence.value_or(0s)), kMinOverloadInterval,
                      kStandbyHeartbeatInterval);
  }

  /// Takes the lateness that two gateways share, or that of the only one.
  void update_common_lateness(Timestamp now) {
    boost::container::static_vector<Duration, kMaxConnectionCount> values;
    for (const Connection& connection : *this) {
      if (connection.is_established() && connection.get_echoes().has_lateness_sample())
        values.push_back(connection.get_echoes().get_lateness());
    }
    std::ranges::sort(values, std::greater{});
    const bool is_shared = values.size() > 1;
    if (!values.empty()) overload_.set_common_lateness(values[is_shared ? 1 : 0], is_shared, now);
  }

  [[nodiscard]] Duration get_dial_repeat_interval(std::size_t attempt_count) const {
    if (attempt_count > 1 && policy_.has_spare_in_large_fleet()) return kSlowDialRepeatInterval;
    if (round_trip_ <= kLongRoundTrip) return attempt_count == 1 ? kDialRepeatInterval : 2 * kDialRepeatInterval;
    // A long path leaves no time to notice that a handshake has lost a segment, so two run at once.
    return attempt_count == 1 ? kProbeHeartbeatInterval : std::max(kDialRepeatInterval, round_trip_);
  }

  [[nodiscard]] static bool is_stream_stalled(const Connection& connection, Timestamp now) {
    // A cut that follows the handshake leaves the Hello to TCP's retransmissions.
    if (connection.get_phase() == ConnectionPhase::dialling)
      return connection.get_hello_delay(now) >= kStalledStreamTimeout;
    // On a slow path or host, a new connection would need as long as this one for its first echo.
    const Duration first_echo_timeout =
        connection.get_echoes().has_echoed() ? 0s : kFirstEchoRoundTripCount * connection.get_hello_delay(now);
    return connection.is_established() &&
           connection.get_stall_duration(now) >= std::max(kStalledStreamTimeout, first_echo_timeout);
  }

  [[nodiscard]] std::size_t count_needed_connections(Timestamp now) const {
    return std::count_if(begin(), end(),
                         [now](const Connection& connection) { return connection.get_needed_time() == now; });
  }

  /// Returns the oldest connection to `target`, which stands for its parallel dials.
  [[nodiscard]] Connection* find_gateway(const DialTarget& target) const {
    return find_connection(
        [&](const Connection& connection) { return connection.get_parameters().target.is_same_gateway(target); });
  }

  void release_if_unneeded(Connection& connection, Timestamp now) {
    const ConnectionParameters& parameters = connection.get_parameters();
    const Duration unneeded_duration = now - find_gateway(parameters.target)->get_needed_time();
    if (unneeded_duration < kReleaseDelay) {
      // When a stalled fleet runs again, it is spared the dials that its stall caused.
      const bool is_obsolete =
          parameters.purpose == DialPurpose::resume && policy_.get_purpose() == DialPurpose::standby;
      if (is_obsolete && !connection.has_opened() && unneeded_duration > 0ns && !policy_.is_fleet_small())
        connection.set_finished();
      return;
    }
    // The first is usually the seed's, which a slow start releases just before it would become the standby.
    const Duration backoff = std::exchange(has_released_standby_, true) ? kReleasedBackoff : Duration{};
    get_ranking().clear_failures(parameters.target, now + backoff);
    GatewayRanking::Entry* entry = get_ranking().find_entry(parameters.target);
    if (entry != nullptr && connection.is_rejected()) {
      entry->rejection_time = now;
      entry->relaxed_retry_time = now + kRejectedBackoff;
    }
    connection.start_close(CloseReason::standby_released, now);
  }

  Connection* dial_if_permitted(GatewayRanking::Entry& entry, DialPolicy::Payer payer, Timestamp now) {
    if (connections_.size() >= kMaxConnectionCount || !policy_.permits_dial(entry, payer, now)) return nullptr;
    if (!entry.target.gateway_id && find_connection(&Connection::is_established) != nullptr) return nullptr;
    if (!entry.is_member && payer != DialPolicy::Payer::prepaid &&
        find_connection(&Connection::is_responsive) != nullptr)
      return nullptr;
    policy_.record_dial(entry, payer, now);
    return dial_connection(entry.target, entry.failure_count > 0, now);
  }

  Connection* dial_connection(const DialTarget& target, bool is_retry, Timestamp now) {
    const DialRequest request{.purpose = policy_.get_purpose(),
                              .accepts_redirect = get_ranking().get_known_count() == 0 && !target.gateway_id};
    io_.open_connection(++last_connection_handle_, target.address, token_, request);
    connections_.push_back(std::make_unique<Connection>(
        ConnectionParameters{io_, local_clock_, last_connection_handle_, target, is_retry, now, request.purpose}));
    return connections_.back().get();
  }

  EndpointIo& io_;
  const Token& token_;
  UnslewedClock local_clock_;
  DialPolicy policy_;
  std::function<void(const DialRecord&)> record_dial_;
  OverloadMonitor overload_;
  ProbePacer probes_;
  DialTarget walk_target_;
  Timestamp walk_time_ = Timestamp::min();
  std::vector<std::unique_ptr<Connection>> connections_;
  ConnectionHandle last_connection_handle_ = 0;
  Duration round_trip_{};
  bool has_released_standby_ = false;
  ClockOffset::LinkState link_state_;  // Of the connection that echoed last.
};

}  // namespace vuora
